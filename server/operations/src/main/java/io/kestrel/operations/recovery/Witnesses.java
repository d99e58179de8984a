package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.operations.standby.Keeper;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Streams;
import io.kestrel.requests.Matched;
import io.kestrel.requests.RecordTail;
import io.kestrel.requests.RequestSource;
import io.kestrel.stream.Positions;
import io.kestrel.stream.apply.Rehearsal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Asks the other groups, Kafka and the ledgers, the standby site's too, what they hold, to compare a survivor with. Silence never counts as holding nothing. */
final class Witnesses {
    private static final Duration CALL = Duration.ofSeconds(30);
    private static final Duration LOADING = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final String name;
    private final String group;
    private final boolean readsStandby;
    private final LostPlaces lost;
    private final Consumer<String> report;
    private final Map<String, Positions> others = new TreeMap<>();
    private final List<KeyBans> bans = new ArrayList<>();
    private final RecordedTails recorded = new RecordedTails();

    /** Of the members of groups without a leader. */
    private final Map<String, Long> sequences = new TreeMap<>();

    /** Asks one group. */
    private interface Question {
        void ask(ClusterStatus status, String other) throws IOException;
    }

    Witnesses(Cluster cluster, String survivor, boolean readsStandby, LostPlaces lost, Consumer<String> report) {
        this.readsStandby = readsStandby;
        this.lost = lost;
        this.cluster = cluster;
        this.name = survivor;
        this.group = cluster.config().node(survivor).group();
        this.report = report;
    }

    RecordedTails recorded() {
        return recorded;
    }

    /** What each holds, by the name to give in a message. */
    Map<String, Positions> ask(ClusterStatus status) throws IOException {
        for (String other : cluster.config().replicatedGroups()) {
            if (!Streams.kind(other).equals(Streams.kind(group))) {
                askThroughAnElection(status, other, this::askGroup);
            }
        }
        for (NodeConfig ledger : Ledgers.all(cluster.config())) {
            askLedger(status, ledger);
        }
        if (readsStandby && StandbyLedger.exists(cluster)) {
            askStandby(status);
        }
        if (!cluster.config().kafka().isEmpty()) {
            askKafka();
        }
        if (Streams.kind(group).equals("matching")) {
            others.forEach((holder, held) -> held.inputs().forEach(input -> requireSenderHolds(status, holder, input)));
        }
        return others;
    }

    /**
     * A line for each thing that a record of requests has of matching, and that the survivor's admission would lose. A survivor of
     * order management lacks what no member of a matching group has, since matching has all that it was told.
     */
    List<String> recordedBeyond(ClusterStatus status, Rehearsal.Findings own) {
        if (Streams.kind(group).equals("matching")) {
            return recorded.beyond(Streams.source(group), matchedBy(group, own.positions(), own.sequence()));
        }
        List<String> lines = new ArrayList<>();
        for (String matching : new Wiring(cluster.config()).ofKind("matching")) {
            if (others.containsKey(matching)) {
                continue;
            }
            List<NodeState> members = status.group(matching).stream()
                    .filter(member -> others.containsKey(member.name()))
                    .toList();
            Matched held = members.stream()
                    .map(member -> matchedBy(
                            matching,
                            requireNonNull(others.get(member.name())),
                            requireNonNull(sequences.get(member.name()))))
                    .reduce(Matched.NOTHING, Matched::max);
            List<String> lacking = recorded.beyond(Streams.source(matching), held);
            if (!lacking.isEmpty()) {
                Survivor.requireThisRelease(cluster, members, "cannot say which requests it has accepted");
            }
            lacking.forEach(line -> lines.add(line + ", and no member of " + matching + " has"));
        }
        return lines;
    }

    private static Matched matchedBy(String matching, Positions held, long sequence) {
        return new Matched(
                sequence,
                held.output(Streams.results(Streams.source(matching))).last().id());
    }

    /** What the other order-management groups hold against keys. Each may be the last to know of a revocation or a claim. */
    List<KeyBans> askForBans(ClusterStatus status) throws IOException {
        for (String other : new Wiring(cluster.config()).ofKind("oms")) {
            if (!other.equals(group)) {
                askThroughAnElection(status, other, this::askForBans);
            }
        }
        return bans;
    }

    private void askForBans(ClusterStatus status, String other) throws IOException {
        if (status.leader(other).isPresent()) {
            OmsClient leader =
                    cluster.venue().groups().get(Streams.source(other) - 1).within(CALL);
            bans.add(KeyBans.askedOf(query -> leader.query(query, OmsReply.class)));
            return;
        }
        for (NodeState member : membersToRehearse(status, other)) {
            List<KeyBans> found =
                    Survivor.rehearse(cluster, member.name(), List.of()).bans();
            if (found.isEmpty()) {
                throw new KestrelException(member.name() + " runs an earlier release, which cannot say without a leader"
                        + " which keys are revoked. Restart it on this one");
            }
            bans.addAll(found);
        }
        // Its members may have lost entries too.
        var published =
                new LostChanges(new Remains(cluster, false), Streams.changes(Streams.source(other)), 0, Long.MAX_VALUE);
        bans.add(new KeyBans(List.copyOf(published.revoked()), List.copyOf(published.claims())));
    }

    /** A trade comes from a result. Only the order management that settled it can show that the survivor has that result. */
    private void requireSenderHolds(ClusterStatus status, String holder, NodeStatus.Input input) {
        String stream = input.name();
        if (!Streams.kind(stream).equals("trades")) {
            return;
        }
        String oms = "oms-" + Streams.source(stream);
        long heldId = status.group(oms).stream()
                .flatMap(member -> Stream.ofNullable(others.get(member.name())))
                .mapToLong(member -> member.output(stream).last().id())
                .max()
                .orElse(Long.MAX_VALUE);
        // A group with a leader has all its trades, and may have made more since it was asked.
        if (!others.containsKey(oms) && input.tail().id() > heldId) {
            throw new KestrelException(holder + " has " + stream + ", "
                    + Wiring.range(heldId, input.tail().id())
                    + ", which the members of " + oms + " lack, so nothing shows that " + name
                    + " has their results. Start a member that has them, or restore the cluster from a backup.");
        }
    }

    private void askLedger(ClusterStatus status, NodeConfig ledger) throws IOException {
        List<NodeStatus.Input> tails = new ArrayList<>();
        try {
            for (String stream : Ledgers.streams(cluster.config())) {
                if (Ledgers.posting(cluster.config(), stream).contains(ledger)) {
                    tails.add(tailAt(stream, LedgerRecord.endIn(cluster, ledger, stream)));
                }
            }
            others.put(ledger.name(), new Positions(tails, List.of(), List.of(), 0));
            for (int oms = 1; oms <= cluster.config().groups("oms"); oms++) {
                var record = new RecordedRequests(cluster, oms);
                askRecord(
                        status,
                        ledger.name(),
                        oms,
                        record.copies().get(record.possibleHolders().indexOf(ledger)));
            }
        } catch (KestrelException e) {
            requireNamedLost(ledger.name(), Map.of(ledger.name(), String.valueOf(e.getMessage())));
        }
    }

    /** Its changes are compared apart, since it needs no bus to get them. */
    private void askStandby(ClusterStatus status) throws IOException {
        String ledger = Keeper.ledgerAmong(cluster.config().sites().waiting()).name();
        List<NodeStatus.Input> tails = new ArrayList<>();
        try (StandbyLedger standby = StandbyLedger.open(cluster, true)) {
            try {
                for (int oms = 1; oms <= cluster.config().groups("oms"); oms++) {
                    tails.add(tailAt(Streams.trades(oms), LedgerRecord.endIn(standby.rows(), Streams.trades(oms))));
                    askRecord(status, ledger, oms, standby.requests(oms));
                }
            } catch (KestrelException e) {
                throw StandbyLedger.unread(cluster, e);
            }
        }
        others.put(ledger, new Positions(tails, List.of(), List.of(), 0));
    }

    /** A ledger that has just started gets time to find its files. */
    private void askRecord(ClusterStatus status, String ledger, int oms, RequestSource copy) throws IOException {
        var held = new Recorded.Point(cluster.config().generation() * Epoch.FIRST_LIFE, committedRequests(status, oms));
        Optional<RecordTail> shown = Await.value(LOADING, () -> {
            try {
                return Optional.of(RecordTail.of(copy, held));
            } catch (KestrelException e) {
                return Optional.empty();
            }
        });
        recorded.add(ledger, oms, shown.orElseGet(() -> RecordTail.of(copy, held)));
    }

    /** The record need not be read through this ID, as a member that is compared anyway has applied it. */
    private long committedRequests(ClusterStatus status, int oms) {
        return status.group("oms-" + oms).stream()
                .filter(member -> !member.group().equals(group) || member.name().equals(name))
                .flatMap(member -> Stream.ofNullable(member.replica()))
                .mapToLong(member -> Positions.of(member)
                        .output(Streams.requests(oms))
                        .last()
                        .id())
                .max()
                .orElse(0);
    }

    private void requireNamedLost(String witness, Map<String, String> silent) {
        String names = String.join(", ", silent.keySet());
        lost.requireAmong(
                silent,
                name + " must be compared with " + witness + ". Start " + names
                        + ", on an empty folder where the disk is lost.");
        report.accept("CANNOT BE KNOWN: what was only on " + names
                + ". Empty the folder of a lost node before it runs again.");
    }

    /** A member refuses to rehearse once it knows of a leader, which shows as one only when it has applied its log. */
    private void askThroughAnElection(ClusterStatus status, String other, Question question) throws IOException {
        try {
            question.ask(status, other);
        } catch (KestrelException e) {
            if (!String.valueOf(e.getMessage()).endsWith(other + " has a leader")) {
                throw e;
            }
            question.ask(
                    Await.value(
                                    CALL,
                                    () -> Optional.of(cluster.status())
                                            .filter(now -> now.leader(other).isPresent()))
                            .orElseThrow(() -> new KestrelException(
                                    "the leader of " + other + " does not answer yet; run this again", e)),
                    other);
        }
    }

    /** A group with no leader has not applied its log. Whatever input is in that log, its sender had committed. */
    private void askGroup(ClusterStatus status, String other) {
        status.leader(other)
                .ifPresentOrElse(
                        leader ->
                                others.put(other, withoutGuests(other, Positions.of(requireNonNull(leader.replica())))),
                        () -> membersToRehearse(status, other).forEach(this::askMember));
    }

    private void askMember(NodeState member) {
        Rehearsal.Findings found = Survivor.rehearse(cluster, member.name(), List.of());
        others.put(member.name(), withoutGuests(member.group(), found.positions()));
        sequences.put(member.name(), found.sequence());
    }

    private List<NodeState> membersToRehearse(ClusterStatus status, String other) {
        List<NodeState> answering = status.group(other).stream()
                .filter(member -> member.replica() != null)
                .toList();
        if (answering.isEmpty()) {
            throw new KestrelException(
                    "no member of " + other + " answers, and " + name + " must be compared with it; start one");
        }
        requireEveryLog(other, status.group(other));
        return answering;
    }

    /** A majority is not enough: an entry that only a silent member has can still be committed. */
    private void requireEveryLog(String other, List<NodeState> members) {
        Map<String, String> silent = new TreeMap<>();
        members.stream()
                .filter(member -> member.replica() == null)
                .forEach(member -> silent.put(member.name(), "it does not answer, and " + other + " has no leader"));
        if (!silent.isEmpty()) {
            requireNamedLost(other, silent);
        }
    }

    /** A publish key may have given its stream the name of one that never goes to the bus. */
    private static Positions withoutGuests(String holder, Positions held) {
        Predicate<String> own = stream -> !Streams.kind(holder).equals("bus") || !BusCall.isGuestStream(stream);
        return new Positions(
                held.inputs().stream().filter(input -> own.test(input.name())).toList(),
                held.outputs().stream()
                        .filter(output -> own.test(output.stream()))
                        .toList(),
                held.revoked(),
                0);
    }

    private void askKafka() {
        List<NodeStatus.Input> tails = new ArrayList<>();
        List<Positions.Output> held = new ArrayList<>();
        for (String stream : cluster.config().publishedStreams()) {
            BusCall.Cursors topic = cluster.bus().call(new BusCall.Describe(stream), CALL);
            tails.add(tailAt(stream, topic.tail()));
            held.add(new Positions.Output(stream, topic.trimmed(), topic.tail()));
        }
        others.put("Kafka", new Positions(tails, held, List.of(), 0));
    }

    static NodeStatus.Input tailAt(String stream, Position position) {
        return new NodeStatus.Input(stream, position, new Epoch("", 0, 0), 0);
    }
}
