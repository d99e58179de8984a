package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Positions;
import io.kestrel.stream.apply.Rehearsal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Admits a member of a group that has lost its majority, unless the rest of the cluster shows that it lacks entries. */
public final class Survivor {
    private static final Duration CALL = Duration.ofSeconds(30);
    private static final Duration REHEARSAL = Duration.ofMinutes(10);
    private static final int STARTS_LIVES_SINCE_RULES = 8;

    private final Cluster cluster;
    private final String name;
    private final String group;
    private final Wiring wiring;
    private final boolean readsStandby;
    private final LostPlaces lost;
    private final Consumer<String> report;

    /** What others hold, by the name to give in a message. */
    private final Map<String, Positions> others = new TreeMap<>();

    /** The tail of the group's changes, if they were published further than the member has them. */
    private List<NodeStatus.Input> givenUp = List.of();

    private LostExchanges exchanges;
    private RecordedTails recorded = new RecordedTails();

    /** The members whose logs end in entries that a later leader has replaced. */
    private final Set<String> forked = new HashSet<>();

    /** The keys that the rest of the cluster knows to be revoked. */
    private final Set<Identity> revoked = new LinkedHashSet<>();

    /** The broker keys whose first logons are among the lost changes, or known to another group. */
    private final Set<Identity> claims = new LinkedHashSet<>();

    public Survivor(Cluster cluster, String name, Consumer<String> report) {
        this(cluster, name, true, LostPlaces.NONE, report);
    }

    /** {@code readsStandby} is false if a standby site is lost too. */
    public Survivor(Cluster cluster, String name, boolean readsStandby, LostPlaces lost, Consumer<String> report) {
        this.lost = lost;
        this.readsStandby = readsStandby;
        this.cluster = cluster;
        this.name = name;
        this.group = cluster.config().node(name).group();
        this.wiring = new Wiring(cluster.config());
        this.report = report;
        exchanges = new LostExchanges(cluster, false, List.of());
    }

    public void admit() throws IOException {
        examine();
        ClusterStatus status = cluster.status();
        collectRevocations(status);
        // Only a member that is prepared here can be the first to lead.
        List<NodeState> prepared = status.group(group).stream()
                .filter(member -> member.name().equals(name) || mayLeadFirst(member))
                .toList();
        prepared.forEach(member -> prepare(member.name()));
        cluster.replica(name).control(NodeMessage.ForceAdmission::new, CALL);
        // It is stored by the time that the member says so.
        if (!Await.until(CALL, () -> !cluster.node(name).status(CALL).role().equals("recovering"))) {
            throw new KestrelException(name + " has not stored its admission");
        }
        report.accept(name + " is admitted");
    }

    /** A log that can beat the survivor's has all that the survivor saw committed, but may end in entries that never were. Its bans are kept either way. */
    private boolean mayLeadFirst(NodeState member) {
        NodeStatus status = member.replica();
        if (status == null) {
            return false;
        }
        boolean agrees = true;
        if (status.lastIndex() > 0 && !tails().isEmpty()) {
            Rehearsal.Findings findings = rehearse(cluster, member.name(), tails());
            findings.bans().forEach(this::keep);
            agrees = agrees(findings);
            if (agrees) {
                noteFork(member.name(), findings);
            }
        }
        if (!agrees) {
            report.accept(member.name() + " will not lead: its log gives other messages than were published."
                    + " If no leader is elected, stop it and empty its folder");
        }
        return agrees;
    }

    /** Its last reports have numbers under which traders may hold others, so holding no more of them proves nothing. */
    private void noteFork(String member, Rehearsal.Findings findings) {
        if (Streams.kind(group).equals("oms")
                && recorded.forksFrom(Streams.source(group), findings)
                && forked.add(member)) {
            report.accept(member
                    + "'s log ends in entries that a later leader has replaced. If it leads, they take effect, and every trader of "
                    + group + " is told that reports were lost.");
        }
    }

    private boolean agrees(Rehearsal.Findings member) {
        return member.contradicted().isEmpty() && !exchanges.areContradictedBy(member.positions());
    }

    /** Says what the member is seen to lack and what cannot be known, and throws if it may not be admitted. Changes nothing. */
    public void examine() throws IOException {
        NodeClient node = cluster.replica(name);
        ClusterStatus status = cluster.status(Duration.ofSeconds(5));
        if (status.leader(group).isPresent()) {
            throw new KestrelException(group + " has a leader, which admits members as they catch up");
        }
        requireThisRelease(cluster, followersOf(status), "cannot apply the entry that starts " + group + "'s new life");
        if (Streams.kind(group).equals("bus")) {
            // It holds only copies of what senders have committed, so it can be behind but never wrong.
            report.accept(
                    "Senders will refill the bus. If it is behind a trim point, or has lost consumers, run repair-bus.");
        } else {
            requireNoBetterMember(status, node.status(CALL));
            Witnesses witnesses = new Witnesses(cluster, name, readsStandby, lost, report);
            others.putAll(witnesses.ask(status));
            recorded = witnesses.recorded();
            Positions own = requireNothingMissing(status, witnesses);
            if (Streams.kind(group).equals("oms")) {
                lostChanges(own).forEach(change -> report.accept("WILL BE LOST: " + change));
                if (!revoked.isEmpty()) {
                    report.accept("The keys that these revoked stay revoked.");
                }
                if (!exchanges.all().isEmpty()) {
                    report.accept("Trading states stay as matching has them, even those that a lost change has set.");
                }
                witnesses.askForBans(status).forEach(this::keep);
                describeUnseenLoss(status, own);
            }
        }
    }

    /** The running nodes that apply the group's log. */
    private List<NodeState> followersOf(ClusterStatus status) {
        boolean kept = !Streams.kind(group).equals("bus");
        return status.nodes().stream()
                .filter(node -> node.replica() != null)
                .filter(node ->
                        node.group().equals(group) || (kept && node.config().isKeeper()))
                .toList();
    }

    static void requireThisRelease(Cluster cluster, List<NodeState> nodes, String fault) {
        for (NodeState node : nodes) {
            Rules rules = Rules.CODEC.decode(cluster.node(node.name()).control(NodeMessage.GetRules::new, CALL));
            if (rules.known() < STARTS_LIVES_SINCE_RULES) {
                throw new KestrelException(
                        node.name() + " runs an earlier release, which " + fault + ". Restart it on this one");
            }
        }
    }

    private void keep(KeyBans bans) {
        revoked.addAll(bans.revoked());
        claims.addAll(bans.claims());
    }

    /** Every order-management group is told of every revocation. For a survivor of that kind, they have all been asked. */
    private void collectRevocations(ClusterStatus status) {
        others.values().forEach(other -> revoked.addAll(other.revoked()));
        for (String oms : Streams.kind(group).equals("oms") ? List.<String>of() : wiring.ofKind("oms")) {
            if (status.leader(oms).isPresent()) {
                revoked.addAll(cluster.venue()
                        .groups()
                        .get(Streams.source(oms) - 1)
                        .within(CALL)
                        .revocations());
            } else if (others.isEmpty()) {
                report.accept(oms + " has no leader to say which keys are revoked; run setup once it has one");
            }
        }
    }

    private void prepare(String member) {
        NodeClient node = cluster.node(member);
        if (!givenUp.isEmpty() || !exchanges.all().isEmpty() || !claims.isEmpty()) {
            node.control(call -> new NodeMessage.GoOnFrom(call, givenUp, exchanges.all(), List.copyOf(claims)), CALL);
        }
        node.control(call -> new NodeMessage.KeepRevoked(call, List.copyOf(revoked), forked.contains(member)), CALL);
    }

    /** A majority that is admitted elects among itself, and would overwrite a longer log outside it. */
    private void requireNoBetterMember(ClusterStatus status, NodeStatus own) {
        Map<Boolean, List<NodeStatus>> byVote = status.group(group).stream()
                .flatMap(member -> Stream.ofNullable(member.replica()))
                .filter(member -> !member.name().equals(name))
                .collect(Collectors.partitioningBy(member -> !member.role().equals("recovering")));
        List<NodeStatus> voters = requireNonNull(byVote.get(true));
        long heldIndex = voters.stream().mapToLong(NodeStatus::lastIndex).reduce(own.lastIndex(), Math::max);
        for (NodeStatus other : requireNonNull(byVote.get(false))) {
            if (other.lastIndex() > heldIndex
                    && 2 * (voters.size() + 1) > own.members().size()) {
                throw new KestrelException(other.name() + " holds entries through " + other.lastIndex()
                        + ", and the majority that " + name + " would complete only through " + heldIndex + ". Force "
                        + other.name() + " first; if that is refused, stop it.");
            }
        }
    }

    private List<String> lostChanges(Positions own) throws IOException {
        String stream = Streams.changes(Streams.source(group));
        List<String> lines = new ArrayList<>();
        try (StandbyLedger standby = StandbyLedger.open(cluster, readsStandby)) {
            lines.addAll(lostPublished(stream, own, standby));
            LostChanges later = standby.changesAfter(
                    stream,
                    givenUp.isEmpty()
                            ? commonId(standby, standby.lastId(stream), stream, own)
                            : givenUp.get(0).tail().id());
            lines.addAll(later.lines());
            revoked.addAll(later.revoked());
            claims.addAll(later.claims());
        }
        return lines;
    }

    /** No other group acts on a change, so the member can go on without it, from the published tail and a new opening. */
    private List<String> lostPublished(String stream, Positions own, StandbyLedger standby) throws IOException {
        long heldId = own.output(stream).last().id();
        givenUp = others.values().stream()
                .flatMap(other -> other.inputs().stream())
                .filter(input -> input.name().equals(stream) && input.tail().id() > heldId)
                .max(Comparator.comparingLong(input -> input.tail().id()))
                .stream()
                .toList();
        if (givenUp.isEmpty()) {
            return List.of();
        }
        Remains remains = new Remains(cluster, false);
        long commonId = commonId(remains, givenUp.get(0).tail().id(), stream, own);
        LostChanges lost = new LostChanges(
                remains.or(standby), stream, commonId, givenUp.get(0).tail().id());
        revoked.addAll(lost.revoked());
        claims.addAll(lost.claims());
        if (commonId < heldId && isBusBehind(stream, heldId)) {
            // The member would refill the bus with those before it has gone on from the published tail.
            throw new KestrelException(name + " may have other messages than were published in " + stream + ", "
                    + Wiring.range(commonId, heldId) + ", which the bus has lost. Try another member of " + group
                    + ", or restore the cluster from a backup.");
        }
        return lost.lines();
    }

    private long commonId(LaterMessages theirs, long theirLastId, String stream, Positions own) throws IOException {
        Positions.Output applied = Positions.of(cluster.node(name).status(CALL)).output(stream);
        if (theirLastId < applied.last().id()) {
            // Nothing can be compared there, so the search starts earlier.
            applied = new Positions.Output(stream, applied.trimmed(), applied.trimmed());
        }
        return new CommonPast(theirs, stream)
                .lastId(applied, own.output(stream).last(), probes -> contradicted(stream, probes));
    }

    private boolean isBusBehind(String stream, long id) {
        return others.entrySet().stream()
                .filter(other -> Ledgers.all(cluster.config()).stream()
                        .noneMatch(ledger -> ledger.name().equals(other.getKey())))
                .allMatch(other -> other.getValue().received(stream).id() < id);
    }

    private List<Position> contradicted(String stream, List<Position> probes) {
        return rehearse(
                        cluster,
                        name,
                        probes.stream()
                                .map(probe -> Witnesses.tailAt(stream, probe))
                                .toList())
                .contradicted()
                .stream()
                .map(NodeStatus.Input::tail)
                .toList();
    }

    /** What others have received of the group's streams. */
    private List<NodeStatus.Input> tails() {
        return others.values().stream()
                .flatMap(other -> other.inputs().stream())
                .filter(input -> wiring.outputsOf(group).contains(input.name()))
                .toList();
    }

    /** Only a gateway that has run since can have seen reports that reached no other group and no record. */
    private void describeUnseenLoss(ClusterStatus status, Positions own) {
        String reports = Streams.reports(Streams.source(group));
        long heldId = own.output(reports).last().id();
        for (NodeState gateway : status.group(NodeConfig.GATEWAY)) {
            long seenId = gateway.role().equals("serving")
                    ? Positions.of(cluster.node(gateway.name()).status(CALL))
                            .received(reports)
                            .id()
                    : 0;
            if (seenId > heldId) {
                report.accept(
                        "WILL BE LOST: " + reports + ": " + Wiring.range(heldId, seenId) + ", reports that "
                                + gateway.name()
                                + " has seen. Another member may hold them. They are logons or refusals, or if matching has lost entries too, perhaps accepted orders and fills.");
            }
        }
        report.accept(
                "CANNOT BE KNOWN: whether " + name
                        + " has the last logons, refusals and FIX sequence numbers, which no other group sees, and any transfer, revocation or other change that the lost members had yet to publish. Afterwards compare \"kestrel history\" with your own records and repeat what is missing; a transfer is safe to repeat under its ID. A bust may end again by itself, so repeat it only with \"kestrel bust\", never with transfers. A trader that holds lost reports will be told so.");
    }

    /** Returns where its log leads. */
    private Positions requireNothingMissing(ClusterStatus status, Witnesses witnesses) throws IOException {
        Rehearsal.Findings own = rehearse(cluster, name, tails());
        requireEveryGroupInTheFile(own.positions());
        exchanges = Streams.kind(group).equals("oms")
                ? LostExchanges.find(cluster, Streams.source(group), own, others)
                : LostExchanges.findForMatching(cluster, Streams.source(group), own, others);
        List<String> missing = new ArrayList<>();
        others.forEach((other, theirs) -> {
            for (String stream : wiring.outputsOf(group)) {
                long producedId = own.positions().output(stream).last().id();
                long receivedId = theirs.received(stream).id();
                if (receivedId > producedId && !Streams.kind(stream).equals("changes") && !exchanges.cover(stream)) {
                    missing.add(stream + ": " + Wiring.range(producedId, receivedId) + ", which " + other
                            + " has received");
                }
            }
            for (String stream : wiring.inputsOf(group)) {
                long receivedId = own.positions().received(stream).id();
                long trimmedId = theirs.output(stream).trimmed().id();
                if (trimmedId > receivedId && !exchanges.cover(stream)) {
                    missing.add(
                            stream + ": " + Wiring.range(receivedId, trimmedId) + ", which " + other + " has trimmed");
                }
            }
            theirs.inputs().stream()
                    .filter(own.contradicted()::contains)
                    .forEach(input -> missing.add(input.name() + ": its log gives other messages than " + other
                            + " has through ID " + input.tail().id()));
        });
        missing.addAll(witnesses.recordedBeyond(status, own));
        if (!missing.isEmpty()) {
            missing.addAll(Streams.kind(group).equals("oms") ? lostChanges(own.positions()) : List.of());
            throw new KestrelException(name + " lacks committed entries:\n  " + String.join("\n  ", missing)
                    + "\nIt is not admitted, because it would give those IDs to other messages. Try another member of "
                    + group + (cluster.config().sites().hasStandby() ? ", promote the standby site" : "")
                    + ", or restore the cluster from a backup.");
        }
        report.accept(name + " holds every order, result and trade that " + String.join(", ", others.keySet())
                + " have had from " + group);
        noteFork(name, own);
        return own.positions();
    }

    /** A group that an old file lacks would not be asked what it has received. */
    private void requireEveryGroupInTheFile(Positions own) {
        Set<String> known = wiring.wires().stream().map(Wiring.Wire::stream).collect(Collectors.toSet());
        Stream.concat(Stream.of(own), others.values().stream())
                .flatMap(held -> held.inputs().stream())
                .filter(input -> input.tail().id() > 0 && !known.contains(input.name()))
                .findFirst()
                .ifPresent(input -> {
                    throw new KestrelException("the cluster has the stream " + input.name()
                            + ", whose group this copy of its file lacks; copy the current file here");
                });
    }

    static Rehearsal.Findings rehearse(Cluster cluster, String member, List<NodeStatus.Input> tails) {
        return Rehearsal.Findings.CODEC.decode(
                cluster.node(member).control(call -> new NodeMessage.Rehearse(call, tails), REHEARSAL));
    }
}
