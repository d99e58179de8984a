package io.kestrel.warmup;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Bus;
import io.kestrel.client.Chain;
import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.client.StreamReader;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.fix.FixServer;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.gateway.text.TextMemory;
import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.OpenFiles;
import io.kestrel.platform.real.Tls;
import io.kestrel.platform.real.Writers;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Streams;
import io.kestrel.websocket.WebSocketServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A small exchange inside this process, made of the production classes on real loops, sockets and files. It is given
 * nothing of the real cluster, and makes its own ID and secret, so neither can reach the other. A fault in it is an
 * exception from its methods, which block.
 */
final class PracticeVenue implements Closeable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(2);
    private static final String CONSUMER = "practice";
    private static final String TRADES = Streams.trades(1);
    private static final int HANDOVER_REQUESTS = 100;
    private static final int TEXT_TRADERS = 12;
    private static final int ACCOUNTS = PracticeTraders.ACCOUNTS + TEXT_TRADERS;
    private static final int MOST_TEXT_WAVE = 16;
    private static final long FUNDS = 1L << 44;
    /** Small enough for every second to have its segments, trims and snapshots. */
    private static final Tuning TUNING = new Tuning(200, 1 << 20, 1 << 20, 64 << 10, 256 << 10, 50, 64 << 20, 1 << 20);

    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final Deque<Closeable> opened = new ArrayDeque<>();
    private final Map<String, PracticeReplica> replicas = new HashMap<>();
    /** Has all but the member that will crash. With a loop for each node, most of the time would go to wake-ups. */
    private final EventLoop loop;

    private final EventLoop doomedLoop;
    private final List<Member> ownGroup;
    private final ClusterConfig config;
    private final Connections connections;
    private final Bus bus;
    private final StreamReader trades;
    private final PracticeTraders traders;
    private final List<PracticeTextTrader> textTraders = new ArrayList<>();
    private final PracticeFlow textFlow = new PracticeFlow();
    private long lastTradeId;

    /**
     * The first group of {@code kind} has three members, and the others one. All files go in {@code folder}.
     *
     * @param groups how many there are of order management, and of matching
     */
    PracticeVenue(Path folder, String kind, int groups) throws IOException {
        try {
            // The kernel picks a port on one loopback address, and holding it keeps others off its twins on the next.
            int port = own(new ServerSocket(0, 1, InetAddress.getByName("127.0.3.1")))
                    .getLocalPort();
            config = ClusterConfig.of(
                    UUID.randomUUID().toString(), 0, 0, TUNING, nodes(folder, kind + "-1", groups, port));
            ownGroup = config.members(kind + "-1");
            for (NodeConfig node : config.nodes()) {
                if (node.isReplica()) {
                    replicas.put(node.name(), own(new PracticeReplica(config, node, key(Scope.NODE, node.name()))));
                }
            }
            loop = newLoop("practice");
            doomedLoop = newLoop("practice-doomed");
            for (NodeConfig node : config.nodes()) {
                start(node);
            }
            connections = new Connections(key(Scope.ADMIN, Identity.RECOVERY.subject()), Tls.NONE);
            own(connections::close);
            bus = connections.bus(stream -> config.members("bus-1"));
            for (int group = 1; group <= groups; group++) {
                openMarket(group, groups);
            }
            trades = bus.read(TRADES, Chain.after(0));
            traders = loop.call(() -> {
                var made = new PracticeTraders(
                        loop, config.gatewayAddresses().get(0), account -> key(Scope.TRADE, Integer.toString(account)));
                loop.add(made);
                return made;
            });
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns once this many more requests have been answered. */
    void trade(int requests) {
        traders.send(requests);
        long startNs = System.nanoTime();
        do {
            requireInTime(startNs);
            Block block = trades.poll(POLL);
            lastTradeId = block == null ? lastTradeId : block.last().id();
        } while (!traders.areAnswered());
        bus.call(new BusCall.Commit(TRADES, CONSUMER, lastTradeId), PATIENCE);
    }

    /** Opens a FIX and a WebSocket port, and logs traders on at both. */
    void admitTextTraders() throws IOException {
        int port = config.gatewayAddresses().get(0).port();
        Address fix = new Address("127.0.3.101", port);
        Address json = new Address("127.0.3.102", port);
        loop.call(() -> {
            var sessions = new Sessions(loop, config, key(Scope.NODE, NodeConfig.GATEWAY + "-a"));
            var server = new TextServer(
                    loop, sessions, TextMemory.of(Runtime.getRuntime().maxMemory(), OpenFiles.limit()));
            loop.add(server::poll);
            FixServer.listen(List.of(server), fix, Tls.NONE);
            WebSocketServer.listen(
                    List.of(server),
                    any -> subscriber -> {
                        throw new IllegalStateException("nobody subscribes in a practice");
                    },
                    json,
                    Tls.NONE);
            return server;
        });
        // Netty binds in a task of its own, which this one follows.
        loop.call(() -> true);
        for (int account = PracticeTraders.ACCOUNTS + 1; account <= ACCOUNTS; account++) {
            String key = Keys.format(key(Scope.TRADE, Integer.toString(account)));
            textTraders.add(own(
                    account % 2 == 0
                            ? new PracticeFixTrader(fix, account, key)
                            : new PracticeJsonTrader(json, account, key)));
        }
    }

    /** Each of those, if there are any, sends a few requests and waits for their answers. */
    void tradeInText() throws IOException {
        for (PracticeTextTrader trader : textTraders) {
            trader.send(textFlow, 1 + ThreadLocalRandom.current().nextInt(MOST_TEXT_WAVE));
        }
        for (PracticeTextTrader trader : textTraders) {
            trader.awaitAnswers();
        }
    }

    void dismissTextTraders() throws IOException {
        for (PracticeTextTrader trader : textTraders) {
            trader.logOut();
        }
    }

    /** Crashes a leader while requests are under way, trades without it, and brings it back. It can be done once. */
    void failOver(int requests) {
        handBack();
        traders.send(requests);
        doomedLoop.close();
        trade(requests);
        requireNonNull(replicas.get(ownGroup.get(0).name())).startOn(loop);
    }

    /** Has the first of the group of three lead. An heir that is behind is refused, so this asks until it is done. */
    void handBack() {
        Member heir = ownGroup.get(0);
        for (long startNs = System.nanoTime(); !leads(heir); trade(HANDOVER_REQUESTS)) {
            requireInTime(startNs);
            for (Member member : ownGroup) {
                var unused = connections
                        .node(member)
                        .controlAsync(call -> new NodeMessage.TransferLeadership(call, heir.name()), PATIENCE);
            }
        }
    }

    /** How many trades its consumer has read from its bus. */
    long trades() {
        return lastTradeId;
    }

    @Override
    public void close() throws IOException {
        while (!opened.isEmpty()) {
            opened.pop().close();
        }
    }

    private static List<NodeConfig> nodes(Path folder, String ownGroup, int groups, int port) {
        List<String> names = new ArrayList<>(List.of("bus-1", NodeConfig.GATEWAY));
        for (int group = groups; group >= 1; group--) {
            names.addAll(0, List.of("oms-" + group, "matching-" + group));
        }
        List<NodeConfig> nodes = new ArrayList<>();
        for (String group : names) {
            for (int i = 0; i < (group.equals(ownGroup) ? 3 : 1); i++) {
                String name = group + "-" + (char) ('a' + i);
                Address address = new Address("127.0.3." + (nodes.size() + 2), port);
                nodes.add(new NodeConfig(name, group, address, folder.resolve(name)));
            }
        }
        return nodes;
    }

    private void start(NodeConfig node) throws IOException {
        PracticeReplica replica = replicas.get(node.name());
        if (replica != null) {
            replica.format();
            replica.startOn(node.member().equals(ownGroup.get(0)) ? doomedLoop : loop);
        } else {
            loop.execute(() -> loop.shareWrites(new Writers("practice", 0)));
            loop.call(() -> new Gateway(loop, config, node.name(), key(Scope.NODE, node.name()), identity -> false));
        }
    }

    private boolean leads(Member member) {
        return connections.node(member).status(PATIENCE).role().equals("leader");
    }

    private void requireInTime(long startNs) {
        Throwable cause = failure.get();
        if (cause != null) {
            throw new KestrelException(cause.toString(), cause);
        } else if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
            throw new KestrelException("the private exchange has stood still for " + PATIENCE.toSeconds() + " s");
        }
    }

    private void openMarket(int omsGroup, int groups) {
        for (int matching = 1; matching <= groups; matching++) {
            bus.call(new BusCall.Register(Streams.results(matching), "oms-" + omsGroup), PATIENCE);
        }
        bus.call(new BusCall.Register(Streams.trades(omsGroup), CONSUMER), PATIENCE);
        List<Instrument> instruments = new ArrayList<>();
        List<OmsChange.Movement> deposits = new ArrayList<>();
        for (int asset = 0; asset <= PracticeFlow.INSTRUMENTS; asset++) {
            if (asset > 0) {
                instruments.add(new Instrument(asset, "I" + asset, "1", "1", 1 + asset % groups));
            }
            for (int account = omsGroup; account <= ACCOUNTS; account += groups) {
                deposits.add(new OmsChange.Movement(account, asset, FUNDS));
            }
        }
        List<OmsClient> all = IntStream.rangeClosed(1, groups)
                .mapToObj(group -> connections.oms(config.members("oms-" + group)))
                .toList();
        OmsClient oms = all.get(omsGroup - 1);
        oms.change(new OmsChange.ListInstruments(instruments));
        oms.change(new OmsChange.SetSupplyCap(Long.MAX_VALUE / groups));
        oms.change(new OmsChange.AddAccounts(new AccountRange(omsGroup, ACCOUNTS, groups)));
        oms.transfer(new OmsChange.Transfer(CONSUMER + omsGroup, deposits), all);
    }

    private EventLoop newLoop(String name) {
        EventLoop made =
                EventLoop.server(name, keys, Tls.NONE, event -> {}, cause -> failure.compareAndSet(null, cause));
        own(made::close);
        return made;
    }

    private Key key(Scope scope, String subject) {
        return keys.issue(new Identity(scope, subject, 1));
    }

    private <T extends Closeable> T own(T resource) {
        opened.push(resource);
        return resource;
    }
}
