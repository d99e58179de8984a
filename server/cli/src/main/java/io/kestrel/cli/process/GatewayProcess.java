package io.kestrel.cli.process;

import io.kestrel.client.RevokedKeys;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.operations.process.HostResources;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Reserve;
import io.kestrel.platform.real.Writers;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a gateway: loops for the binary protocol, and {@link TextPorts}. */
final class GatewayProcess {
    private static final int MAX_LOOPS = 4;
    private static final int FEW_ACCOUNTS = 100;
    private static final int ACCOUNTS_PER_LOOP = 5_000;

    /** Fewer traders than this on each gateway make no crowd when one is lost. */
    private static final int CROWD_ACCOUNTS = 1_000;

    private final NodeStart start;
    private final RevokedKeys revoked;
    private final Writers writers;
    private final MemoryPool heldFrames = new MemoryPool(Runtime.getRuntime().maxMemory() / 8);
    private final AtomicBoolean allPortsOpen = new AtomicBoolean();

    private GatewayProcess(NodeStart start, int loops) {
        this.start = start;
        this.revoked = start.followRevocations();
        this.writers = new Writers(start.node().name() + ".w", loops);
    }

    static void run(NodeStart start) throws IOException {
        String name = start.node().name();
        int loops = (int) loopCount(start.config(), start.node());
        GatewayProcess process = new GatewayProcess(start, loops);
        List<RequestRate> rates = new CopyOnWriteArrayList<>();
        if (wantsReserve(start.config()) && coresForLoops(start.config(), start.node()) > loops) {
            // It listens first, and so does the accepting too.
            EventLoop reserve = start.loop().sibling(name + "." + loops);
            Reserve.appoint(reserve, () -> rates.stream().anyMatch(RequestRate::isHigh));
            Sessions sessions = process.serveOn(reserve);
            reserve.execute(() -> reserve.add(nowNs -> {
                reserve.doze(sessions.isEmpty());
                return false;
            }));
        }
        for (int i = 0; i < loops; i++) {
            EventLoop loop = i == 0 ? start.loop() : start.loop().sibling(name + "." + i);
            RequestRate rate = new RequestRate(process.serveOn(loop), loop.nanoTime());
            rates.add(rate);
            loop.execute(() -> loop.add(rate));
        }
        // A few FIX sessions can fill a loop, so their loops do not depend on the number of accounts.
        TextPorts.open(start, affordableLoops(start.config(), start.node()));
        process.allPortsOpen.set(true);
        start.serve(process.revoked);
    }

    private Sessions serveOn(EventLoop loop) {
        loop.execute(() -> loop.shareWrites(writers));
        Sessions sessions = loop.call(() -> new Gateway(loop, start.config(), start.node().name(), start.key(), revoked::contains)
                .knowingRevocationsWhile(revoked::isCurrent)
                .startingUntil(allPortsOpen::get)
                .readingAheadInto(heldFrames)
                .sessions());
        loop.execute(() -> loop.add(nowNs -> {
            loop.pace(sessions.pollIntervalNs());
            return false;
        }));
        start.probes().add(loop, sessions::measure);
        start.watch().onGrowth(loop, sessions::onGrowth);
        return sessions;
    }

    private static boolean wantsReserve(ClusterConfig config) {
        int gateways = config.members(NodeConfig.GATEWAY).size();
        return gateways > 1 && config.accounts() / gateways >= CROWD_ACCOUNTS;
    }

    /** Sending is most of a loop's work and grows with its traders. Each further loop is more batches for the leader. */
    private static long loopCount(ClusterConfig config, NodeConfig node) {
        long accounts = config.accounts() / config.members(NodeConfig.GATEWAY).size();
        // A few busy traders can fill a loop, so a host of its own always gets two.
        boolean shared = config.nodesBeside(node) > 1;
        long wanted = accounts <= FEW_ACCOUNTS && shared ? 1 : Math.max(2, (accounts - 1) / ACCOUNTS_PER_LOOP + 1);
        return Math.min(wanted, affordableLoops(config, node));
    }

    private static long affordableLoops(ClusterConfig config, NodeConfig node) {
        return Math.max(1, Math.min(MAX_LOOPS, coresForLoops(config, node)));
    }

    private static long coresForLoops(ClusterConfig config, NodeConfig node) {
        long gateways = config.members(NodeConfig.GATEWAY).stream()
                .filter(gateway ->
                        gateway.address().host().equals(node.address().host()))
                .count();
        long spareCores = HostResources.local().cores() - (config.nodesBeside(node) - gateways);
        return (spareCores * 2 / 3 + 1) / gateways;
    }
}
