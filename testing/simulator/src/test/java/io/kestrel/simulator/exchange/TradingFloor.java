package io.kestrel.simulator.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Caller;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderLoop;
import io.kestrel.client.TraderOptions;
import io.kestrel.client.TraderSession;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A simulated exchange with many accounts, a gateway whose counters a test can read, and a host for its traders. */
final class TradingFloor {
    static final Address WATCHED = new Address("watched", 1);
    static final Address OTHER = new Address("gateway-1", 1);
    static final int FIRST_ACCOUNT = 101;
    static final int ACCOUNTS = 1_000;

    final World world;
    final Exchange exchange;
    final ClusterConfig usual;
    final SimHost gatewayHost;
    final SimHost desk;

    private @Nullable Gateway gateway;
    private @Nullable Platform gatewayPlatform;
    private @Nullable Platform platform;
    private @Nullable TraderLoop loop;

    /** Odd accounts are in the first group, and with two groups even ones are in the second. */
    TradingFloor(int omsGroups, long reportRetentionBytes) {
        this(omsGroups, reportRetentionBytes, 1L << 30);
    }

    TradingFloor(int omsGroups, long reportRetentionBytes, long budgetBytes) {
        this(omsGroups, reportRetentionBytes, budgetBytes, 7);
    }

    TradingFloor(int omsGroups, long reportRetentionBytes, long budgetBytes, long seed) {
        this(omsGroups, reportRetentionBytes, budgetBytes, seed, 100);
    }

    static TradingFloor withElectionTimeoutMs(long timeoutMs) {
        return new TradingFloor(1, 1L << 30, 1L << 30, 7, timeoutMs);
    }

    private TradingFloor(
            int omsGroups, long reportRetentionBytes, long budgetBytes, long seed, long electionTimeoutMs) {
        world = new World(seed);
        Tuning tuning = new Tuning(
                electionTimeoutMs, 256 << 10, 1 << 20, 16 << 10, 64 << 10, 100, budgetBytes, reportRetentionBytes);
        ExchangeSize shape = new ExchangeSize(3, omsGroups, 1, 1, tuning);
        exchange = new Exchange(world, shape);
        usual = shape.config("simulated");
        List<NodeConfig> nodes = new ArrayList<>(usual.nodes());
        nodes.add(new NodeConfig("watched", NodeConfig.GATEWAY, WATCHED, Path.of("watched")));
        ClusterConfig config =
                ClusterConfig.of(usual.id(), ExchangeSize.INSTRUMENTS, ExchangeSize.ACCOUNTS, tuning, nodes);
        gatewayHost = world.addHost("watched", (started, disk, scratchpad) -> {
            gatewayPlatform = started;
            gateway = new Gateway(started, config, "watched", SimKeys.of(Scope.NODE, "watched"), caller -> false);
        });
        desk = world.addHost("desk", (started, disk, scratchpad) -> {
            platform = started;
            TraderLoop sessions = new TraderLoop(started);
            loop = sessions;
            started.add(sessions::poll);
        });
        exchange.open();
        for (int group = 1; group <= omsGroups; group++) {
            AccountRange range = new AccountRange(FIRST_ACCOUNT + group - 1, FIRST_ACCOUNT + ACCOUNTS - 1, omsGroups);
            List<OmsChange.Movement> funds = IntStream.rangeClosed(range.first(), range.last())
                    .filter(range::contains)
                    .boxed()
                    .flatMap(account -> Stream.of(
                            new OmsChange.Movement(account, 0, 1L << 40), new OmsChange.Movement(account, 1, 1L << 30)))
                    .toList();
            change(group, new OmsChange.AddAccounts(range));
            change(group, new OmsChange.Transfer("floor", funds));
        }
    }

    TradingFloor() {
        this(1, 1L << 30);
    }

    Sessions sessions() {
        return requireNonNull(gateway).sessions();
    }

    TraderLoop loop() {
        return requireNonNull(loop);
    }

    long gatewayNs() {
        return requireNonNull(gatewayPlatform).nanoTime();
    }

    long scans() {
        return requireNonNull(gateway).sessions().scans();
    }

    void limitReadingAhead(long bytes) {
        requireNonNull(gateway).readingAheadInto(new MemoryPool(bytes));
    }

    Readings readings() {
        Readings readings = new Readings();
        requireNonNull(gateway).sessions().measure(readings);
        return readings;
    }

    void change(int omsGroup, OmsChange change) {
        exchange.operator().change(omsGroup, change);
        await("the change is made", exchange.operator()::isIdle);
    }

    /** Leaves the first group no room for a further account's requests. */
    void fillResendWindows() {
        logOn(FIRST_ACCOUNT + 2, WATCHED).session.close();
        change(1, new OmsChange.SetCapacity(Capacity.RESEND_WINDOWS, 1, false));
    }

    List<OmsReply.Order> orders(int account) {
        List<OmsReply.Order> orders = new ArrayList<>();
        exchange.operator()
                .callOms(
                        1,
                        new OmsCall.GetOpenOrders(account, 0),
                        OmsReply.OpenOrders.class,
                        page -> orders.addAll(page.orders()));
        await("the orders are read", exchange.operator()::isIdle);
        return orders;
    }

    void await(String what, BooleanSupplier condition) {
        exchange.await(what, condition);
    }

    Seat logOn(int account, Address... gateways) {
        return logOn(account, TraderOptions.DEFAULT, gateways);
    }

    Seat logOn(int account, TraderOptions options, Address... gateways) {
        Seat seat = open(account, options, gateways);
        await("account " + account + " is logged on", seat.session::isLoggedOn);
        return seat;
    }

    /** Its requests wait out any fault, unless the test has chosen a deadline. */
    Seat open(int account, TraderOptions given, Address... gateways) {
        TraderOptions options = given.deadlineMs() == Request.DEFAULT_DEADLINE_MS ? given.withoutDeadline() : given;
        return new Seat(listener ->
                requireNonNull(loop).open(List.of(gateways), SimKeys.of(Scope.TRADE, "" + account), options, listener));
    }

    /** Connects to the watched gateway without a client. */
    Raw connect(Key key) {
        return connect(key, WATCHED);
    }

    Raw connect(Key key, Address gateway) {
        Raw raw = new Raw();
        requireNonNull(platform).network().connect(gateway, key, raw);
        await("the link is open", () -> raw.link != null);
        return raw;
    }

    /** Sends a command from a process of the test's own, until it is answered. */
    static void callOnce(Platform platform, List<Member> members, Key key, OmsCall command) {
        Caller caller = new Caller(platform, members, key);
        platform.add(nowNs -> {
            caller.poll(nowNs);
            return false;
        });
        caller.call(false, OmsCall.CODEC.encode(command), new Caller.Answer() {
            @Override
            public void onReply(DirectBuffer body) {}

            @Override
            public void onRejected(String cause) {
                throw new AssertionError(cause);
            }
        });
    }

    /** A client's session, and all that it has heard. */
    static final class Seat implements TraderListener {
        final TraderSession session;
        final List<Report.Kind> reports = new ArrayList<>();
        final List<Outcome> answers = new ArrayList<>();
        final List<String> disconnects = new ArrayList<>();
        final List<TraderMessage.Snapshot> snapshots = new ArrayList<>();
        long lostAfter = -1;
        long lastSequence;
        int sent;

        @Nullable
        CloseCause end;

        @SuppressWarnings("NullAway") // Callbacks come later.
        private Seat(Function<TraderListener, TraderSession> open) {
            session = open.apply(this);
        }

        void order(int count, boolean buy, TimeInForce tif) {
            sent += count;
            for (int i = 0; i < count; i++) {
                assertThat(session.send(request(buy, tif))).isPositive();
            }
        }

        @Override
        public void onReport(Report report) {
            reports.add(report.kind);
        }

        @Override
        public void onAnswer(Report answer) {
            answers.add(answer.outcome);
            lastSequence = answer.sequence;
        }

        @Override
        public void onReportsLost(long afterReport) {
            lostAfter = afterReport;
        }

        @Override
        public void onSnapshot(TraderMessage.Snapshot part) {
            snapshots.add(part);
        }

        @Override
        public void onDisconnected(String cause) {
            disconnects.add(cause);
        }

        @Override
        public void onEnded(CloseCause cause, String detail) {
            end = cause;
        }
    }

    /** A bare link, and all that has come on it. */
    static final class Raw implements Link.Listener {
        final List<TraderMessage> messages = new ArrayList<>();
        final List<Long> reportNumbers = new ArrayList<>();
        final List<Report> unnumbered = new ArrayList<>();
        private @Nullable Link link;

        Link link() {
            return requireNonNull(link);
        }

        void send(TraderMessage message) {
            link().send(TraderMessage.CODEC.encode(message));
        }

        @Override
        public void onOpen(Link opened) {
            link = opened;
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame) {
            Reader in = new Reader().wrap(frame);
            int tag = in.u8();
            if (tag == TraderMessage.GROUP_REPORTS) {
                in.count();
            } else if (tag != TraderMessage.REPORTS) {
                messages.add(TraderMessage.CODEC.decode(frame));
                return;
            }
            in.varint();
            for (Reader report = new Reader(); in.nextMessage(report); ) {
                Report read = new Report().read(report);
                reportNumbers.add(read.number);
                if (!read.kind.isNumbered()) {
                    unnumbered.add(read);
                }
            }
        }

        @Override
        public void onClose(Link from, String cause) {}
    }

    /** One lot of instrument 1 at a price where buys and sells meet. */
    static Request request(boolean buy, TimeInForce tif) {
        Request request = new Request();
        request.instrument = 1;
        request.buy = buy;
        request.tif = tif;
        request.price = 100;
        request.quantity = 1;
        return request;
    }
}
