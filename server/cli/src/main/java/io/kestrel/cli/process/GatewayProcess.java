package io.kestrel.cli.process;

import io.kestrel.client.RevokedKeys;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.operations.process.HostResources;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Writers;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a gateway: loops for the binary protocol, and {@link TextPorts}. */
final class GatewayProcess {
    private static final int MAX_LOOPS = 4;
    private static final int FEW_ACCOUNTS = 100;
    private static final int ACCOUNTS_PER_LOOP = 5_000;

    private GatewayProcess() {}

    static void run(NodeStart start) throws IOException {
        String name = start.node().name();
        RevokedKeys revoked = start.followRevocations();
        long loops = loopCount(start.config(), start.node());
        Writers writers = new Writers(name + ".w", (int) loops);
        MemoryPool heldFrames = new MemoryPool(Runtime.getRuntime().maxMemory() / 8);
        AtomicBoolean allPortsOpen = new AtomicBoolean();
        for (int i = 0; i < loops; i++) {
            EventLoop loop = i == 0 ? start.loop() : start.loop().sibling(name + "." + i);
            loop.execute(() -> loop.shareWrites(writers));
            Gateway gateway = loop.call(() -> new Gateway(loop, start.config(), name, start.key(), revoked::contains)
                    .knowingRevocationsWhile(revoked::isCurrent)
                    .startingUntil(allPortsOpen::get)
                    .readingAheadInto(heldFrames));
            loop.execute(() -> loop.add(nowNs -> {
                loop.pace(gateway.sessions().pollIntervalNs());
                return false;
            }));
            start.probes().add(loop, gateway.sessions()::measure);
            start.watch().onGrowth(loop, gateway.sessions()::onGrowth);
        }
        // A few FIX sessions can fill a loop, so their loops do not depend on the number of accounts.
        TextPorts.open(start, affordableLoops(start.config(), start.node()));
        allPortsOpen.set(true);
        start.serve(revoked);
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
        long gateways = config.members(NodeConfig.GATEWAY).stream()
                .filter(gateway ->
                        gateway.address().host().equals(node.address().host()))
                .count();
        long spareCores = HostResources.local().cores() - (config.nodesBeside(node) - gateways);
        return Math.max(1, Math.min(MAX_LOOPS, (spareCores * 2 / 3 + 1) / gateways));
    }
}
