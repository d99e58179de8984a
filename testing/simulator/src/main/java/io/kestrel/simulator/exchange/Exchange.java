package io.kestrel.simulator.exchange;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.gateway.Gateway;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import io.kestrel.simulator.check.FinalAudit;
import io.kestrel.simulator.check.SimInstrument;
import io.kestrel.simulator.check.TraderTranscript;
import io.kestrel.simulator.check.Violation;
import io.kestrel.simulator.check.Violation.Rule;
import io.kestrel.simulator.check.Wiretap;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.Positions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A whole exchange in one world, with its promises checked as it runs. Scenarios and random faults both drive it. */
public final class Exchange {
    /** Simulated time for anything that a healthy exchange is asked to do. */
    private static final long PATIENCE_NS = 20 * World.SECONDS;

    private static final long RESUME_WITHIN_NS = 5 * World.SECONDS;
    private static final long POLL_NS = 10 * World.MILLIS;
    private static final long RICH = 1_000_000_000;

    /** Of each asset, enough for a few orders. */
    private static final List<Long> POOR = List.of(6_000L, 2_000L, 150L);

    private final World world;
    private final ExchangeSize shape;
    private final Map<String, Group> groups = new LinkedHashMap<>();
    private final List<SimReplica> replicas = new ArrayList<>();
    private final List<SimHost> gateways = new ArrayList<>();
    private final List<OmsChange.Movement> deposits = new ArrayList<>();
    private final Wiretap wiretap;
    private final Traders traders;
    private final SettlingConsumer settlement;
    private final Operator operator;
    private final SettingChanges settings;
    private final ReplicaWatch watch;

    /** Creates the hosts and formats their disks. Nothing runs until {@link #open}. */
    public Exchange(World world, ExchangeSize shape) {
        this(world, shape, Sites.ONE);
    }

    /** The sites are only in the cluster's file. */
    public Exchange(World world, ExchangeSize shape, Sites sites) {
        this(world, shape, plain -> plain.with(plain.nodes(), sites));
    }

    /** A ledger that {@code edit} adds to the cluster's file never runs. */
    public Exchange(World world, ExchangeSize shape, UnaryOperator<ClusterConfig> edit) {
        this.world = world;
        this.shape = shape;
        ClusterConfig config = edit.apply(shape.config("simulated"));
        for (NodeConfig node : config.nodes()) {
            if (node.isReplica()) {
                SimReplica replica = new SimReplica(world, config, node);
                replicas.add(replica);
                groups.computeIfAbsent(node.group(), name -> new Group(name, new ArrayList<>()))
                        .replicas()
                        .add(replica);
            } else if (node.group().equals(NodeConfig.LEDGER)) {
                world.addHost(node.name(), (platform, disk, scratchpad) -> {});
            } else {
                Key key = SimKeys.of(Scope.GATEWAY, node.name());
                gateways.add(world.addHost(
                        node.name(),
                        (platform, disk, scratchpad) ->
                                new Gateway(platform, config, node.name(), key, caller -> false)));
            }
        }
        wiretap = new Wiretap(world, replicas.stream().collect(Collectors.toMap(SimReplica::host, SimReplica::group)));
        traders = new Traders(world, config);
        settlement = new SettlingConsumer(world, config, shape.busStreams());
        operator = new Operator(world, config);
        settings = new SettingChanges(operator);
        watch = new ReplicaWatch(world, replicas, wiretap, settlement, shape.tuning());
    }

    public World world() {
        return world;
    }

    public ExchangeSize shape() {
        return shape;
    }

    public Group group(String name) {
        return requireNonNull(groups.get(name), name);
    }

    public List<Group> groups() {
        return List.copyOf(groups.values());
    }

    public List<Group> groups(String kind) {
        return groups.values().stream()
                .filter(group -> Streams.kind(group.name()).equals(kind))
                .toList();
    }

    public List<SimReplica> replicas() {
        return replicas;
    }

    public List<SimHost> gateways() {
        return gateways;
    }

    public Traders traders() {
        return traders;
    }

    public SettlingConsumer settlement() {
        return settlement;
    }

    public Operator operator() {
        return operator;
    }

    public SettingChanges settings() {
        return settings;
    }

    public Wiretap wiretap() {
        return wiretap;
    }

    /** Shows each running replica's status many times a second. */
    public void onSample(Consumer<NodeStatus> listener) {
        watch.onSample(listener);
    }

    /** Starts every process, and sets the venue up as {@code kestrel up} does. Account 1 is often short of funds. */
    public void open() {
        replicas.forEach(replica -> replica.host().start());
        operator.host().start();
        for (String stream : shape.busStreams()) {
            operator.register(stream, SettlingConsumer.NAME);
            if (Streams.kind(stream).equals("results")) {
                forEachOms(oms -> operator.register(stream, "oms-" + oms));
            }
        }
        await("the consumers are registered", operator::isIdle);
        List<Instrument> instruments = SimInstrument.ALL.stream()
                .map(market -> market.listing(shape.matchingGroups()))
                .toList();
        forEachOms(oms -> {
            operator.change(oms, new OmsChange.SetSupplyCap(Long.MAX_VALUE / shape.omsGroups()));
            SimInstrument.ASSETS.forEach(asset -> operator.change(oms, new OmsChange.AddAsset(asset, false)));
            operator.change(oms, new OmsChange.ListInstruments(instruments));
            operator.change(
                    oms, new OmsChange.AddAccounts(new AccountRange(oms, ExchangeSize.ACCOUNTS, shape.omsGroups())));
        });
        await("the venue is set up", operator::isIdle);
        for (int account = 1; account <= ExchangeSize.ACCOUNTS; account++) {
            for (int asset = 0; asset < SimInstrument.ASSETS.size(); asset++) {
                deposit(account, asset, account > 1 ? RICH : POOR.get(asset));
            }
        }
        await("the accounts are funded", operator::isIdle);
        world.hosts().forEach(SimHost::start);
    }

    /** Starts a deposit to the account that is short of funds. It is resent until it is answered. */
    public void topUp() {
        deposit(
                1,
                world.random().nextInt(SimInstrument.ASSETS.size()),
                1 + world.random().nextInt(100));
    }

    /** Starts a query, which must see every report that had been sent to a gateway by now. */
    public void query() {
        int oms = 1 + world.random().nextInt(shape.omsGroups());
        long sentId = wiretap.stream(Streams.reports(oms)).highestId();
        operator.callOms(oms, new OmsCall.GetVenue(), OmsReply.Venue.class, venue -> {
            if (venue.lastReportId() < sentId) {
                throw new Violation(Rule.FRESH_QUERIES, "after report " + sentId + " was sent, a query saw " + venue);
            }
        });
    }

    /** A freshly formatted disk of the same node in another cluster. */
    public SimDisk.Backup diskOfAnotherCluster(SimReplica replica) {
        SimHost stranger = new World(0).addHost(replica.name(), (platform, disk, scratchpad) -> {});
        SimReplica.format(shape.config("another"), stranger);
        return stranger.disk().backup();
    }

    /** Sends requests a few at a time, and returns once all are answered. */
    public void trade(int requests) {
        for (int left = requests; left > 0; left -= 5) {
            traders.send(Math.min(left, 5));
            world.runFor(2 * World.MILLIS);
        }
        await("every request is answered", () -> traders.unanswered() == 0);
    }

    /** Sends requests until no refusal shows that a stream is still near its budget. */
    public void awaitTrading() {
        await("the venue takes new orders", () -> {
            long refusals = traders.pressureRefusals();
            trade(20);
            return traders.pressureRefusals() == refusals;
        });
    }

    /** Waits for leaders, and then gives their streams the promised time to flow. */
    public void awaitOutput() {
        await("every group has a leader", () -> leaders().size() == groups.size());
        await(
                "every stream flows",
                RESUME_WITHIN_NS,
                () -> leaders().stream()
                        .flatMap(status -> status.outputs().stream())
                        .allMatch(output -> output.stuck().isEmpty()));
    }

    public SimReplica awaitLeader(Group group) {
        await(group.name() + " has a leader", () -> group.leader().isPresent());
        return group.leader().orElseThrow();
    }

    /** Runs until the condition holds, and fails with every node's status if it does not in good time. */
    public void await(String what, BooleanSupplier condition) {
        await(what, PATIENCE_NS, condition);
    }

    private void await(String what, long limitNs, BooleanSupplier condition) {
        for (long endNs = world.nowNs() + limitNs; !condition.getAsBoolean(); world.runFor(POLL_NS)) {
            if (world.nowNs() >= endNs) {
                replicas.forEach(replica -> world.trace()
                        .event(
                                replica.name(),
                                replica.status().map(NodeStatus::toString).orElse("is down")));
                throw new Violation(Rule.PROGRESS, "waited in vain until " + what);
            }
        }
    }

    /** Gives no further order an expiry, and lets those pass that have been given. */
    public void endExpiries() {
        traders.endExpiries();
        world.runFor(Traders.LONGEST_LIFE_MS * World.MILLIS);
    }

    /** Waits until everything sent has had all its effects, then checks them all. Every process must be running. */
    public FinalAudit drainAndAudit() {
        await("every request and deposit is answered", () -> traders.unanswered() == 0 && operator.isIdle());
        await("every replica is level and every stream is consumed", this::isDrained);
        return audit(() -> areConsumed(List.of("orders", "receipts", "results")::contains));
    }

    /** The same while the bus is away. What it would have carried is read from its senders. */
    public void auditWithoutTheBus() {
        await("every request and deposit is answered", () -> traders.unanswered() == 0 && operator.isIdle());
        BooleanSupplier isSettled =
                () -> areConsumed(List.of("orders", "receipts")::contains) && hasSettledEveryResult();
        await("every result is settled", () -> isSettled.getAsBoolean() && !hasOrdersToExpire());
        audit(() -> isSettled.getAsBoolean() && hasReadUnpublished());
    }

    /** Whether order management's leaders have applied all that matching's have made. */
    public boolean hasSettledEveryResult() {
        List<Positions> readers = positionsOfLeaders("oms");
        List<Positions> senders = positionsOfLeaders("matching");
        return readers.size() == shape.omsGroups()
                && senders.size() == shape.matchingGroups()
                && senders.stream()
                        .flatMap(sender -> sender.outputs().stream())
                        .filter(output -> Streams.kind(output.stream()).equals("results"))
                        .allMatch(results -> readers.stream()
                                .allMatch(oms -> oms.received(results.stream()).equals(results.last())));
    }

    private List<Positions> positionsOfLeaders(String kind) {
        return groups(kind).stream()
                .flatMap(group -> group.leader().flatMap(SimReplica::status).stream())
                .map(Positions::of)
                .toList();
    }

    private boolean hasReadUnpublished() {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (Group group : Stream.concat(groups("oms").stream(), groups("matching").stream())
                .toList()) {
            SimReplica sender = awaitLeader(group);
            for (NodeStatus.Output output : sender.status().orElseThrow().outputs()) {
                long afterId = output.trimmed().id();
                if (shape.busStreams().contains(output.name()) && output.last().id() > afterId) {
                    reads.add(operator.read(
                            sender, output.name(), afterId, output.last().id()));
                }
            }
        }
        await("the senders are read", operator::isIdle);
        return reads.stream().noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    private FinalAudit audit(BooleanSupplier isAtRest) {
        watch.sample();
        List<OmsReply.Balance> balances = new ArrayList<>();
        List<OmsReply.Account> accounts = new ArrayList<>();
        forEachOms(oms -> {
            operator.callOms(
                    oms, OmsCall.GetBalances.all(), OmsReply.Balances.class, page -> balances.addAll(page.balances()));
            operator.callOms(
                    oms, new OmsCall.GetAccounts(0), OmsReply.Accounts.class, page -> accounts.addAll(page.accounts()));
        });
        await("the balances are read", operator::isIdle);
        List<TraderTranscript> records = traders.records();
        await(
                "every report has arrived",
                () -> accounts.stream()
                        .filter(account -> account.account() <= ExchangeSize.ACCOUNTS)
                        .allMatch(account -> records.get(account.account() - 1).lastReport() == account.lastReport()));
        // Order management may have sent a directive of its own accord meanwhile.
        await("matching has answered all that it was sent", isAtRest);
        FinalAudit audit = new FinalAudit(wiretap, records, shape.omsGroups());
        audit.check(shape.matchingGroups(), deposits, balances);
        return audit;
    }

    private List<NodeStatus> leaders() {
        return groups.values().stream()
                .flatMap(group -> group.leader().flatMap(SimReplica::status).stream())
                .toList();
    }

    private boolean isDrained() {
        return groups.values().stream().allMatch(Group::isLevel) && !hasOrdersToExpire() && areConsumed(kind -> true);
    }

    private boolean areConsumed(Predicate<String> kinds) {
        List<NodeStatus> leaders = leaders();
        List<NodeStatus.Input> inputs =
                leaders.stream().flatMap(status -> status.inputs().stream()).toList();
        return leaders.stream()
                .flatMap(status -> status.outputs().stream())
                .filter(output -> kinds.test(Streams.kind(output.name())))
                .allMatch(output -> isConsumed(output, inputs));
    }

    private boolean hasOrdersToExpire() {
        return replicas.stream()
                .anyMatch(replica -> replica.machine() instanceof MatchingMachine matching && matching.hasExpiries());
    }

    private boolean isConsumed(NodeStatus.Output output, List<NodeStatus.Input> inputs) {
        String stream = output.name();
        int readingGroups = switch (Streams.kind(stream)) {
            case "orders", "receipts", "trades", "changes", "guest" -> 1;
            case "results" -> shape.omsGroups() + 1;
            default -> 0;
        };
        long finished = inputs.stream()
                .filter(input -> input.name().equals(stream) && input.tail().equals(output.last()))
                .count();
        boolean settled = !shape.busStreams().contains(stream)
                || settlement.committedId(stream) == output.last().id();
        return output.last().id() == 0 || (finished == readingGroups && settled);
    }

    private void deposit(int account, int asset, long amount) {
        OmsChange.Movement movement = new OmsChange.Movement(account, asset, amount);
        deposits.add(movement);
        operator.change(
                (account - 1) % shape.omsGroups() + 1,
                new OmsChange.Transfer("deposit-" + deposits.size(), List.of(movement)));
    }

    private void forEachOms(IntConsumer action) {
        IntStream.rangeClosed(1, shape.omsGroups()).forEach(action);
    }
}
