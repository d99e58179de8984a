package io.kestrel.operations.recovery;

import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that a backup lacks, or may. It stays empty only if order management's own logs, the bus and every reader agree
 * on where each stream ends. The bus alone proves nothing, since it may have lost its tail.
 */
final class Loss {
    private final Cluster cluster;
    private final Wiring wiring;
    private final Backup backup;
    private final Remains remains;
    private final StandbyLedger standby;
    private final List<String> lines = new ArrayList<>();
    private final Set<Identity> revoked = new LinkedHashSet<>();
    private final Set<Identity> claims = new LinkedHashSet<>();

    /** By changes stream, the entries of its group's history that the bus or a ledger has shown. */
    private final Map<String, Set<LostChanges.Entry>> published = new HashMap<>();

    private long closedMs;

    Loss(Cluster cluster, Backup backup, Remains remains, StandbyLedger standby) {
        this.standby = standby;
        this.cluster = cluster;
        this.wiring = new Wiring(cluster.config());
        this.backup = backup;
        this.remains = remains;
        wiring.groups().stream()
                .filter(group -> !backup.manifest().groups().contains(group))
                .forEach(group -> add(group + ": all of it, as it is younger than the backup"));
    }

    boolean isNothing() {
        return lines.isEmpty();
    }

    String describe() {
        return lines.stream().map(line -> "\n  " + line).collect(Collectors.joining());
    }

    /** The keys that anything which has outlived the backup knows to be revoked. */
    List<Identity> revoked() {
        return List.copyOf(revoked);
    }

    /** The broker keys that it knows to have claimed their accounts. */
    List<Identity> claims() {
        return List.copyOf(claims);
    }

    /** The latest time through which any of them knows days to have been closed. */
    long closedMs() {
        return closedMs;
    }

    void add(String line) {
        lines.add(line);
    }

    /** A stream that nothing but the ledgers can speak for. */
    void compareWithoutBus(String stream, long postedId) throws IOException {
        long savedId = savedEnd(stream).id();
        add(stream + ": whatever was published after ID " + savedId
                + (postedId > savedId ? "; a ledger has posted through " + postedId : ""));
        if (Streams.kind(stream).equals("changes")) {
            addChanges(stream, savedId, postedId);
        }
        addTradesAtStandby(stream, Math.max(savedId, postedId));
    }

    /** Returns where the stream ends on the bus. */
    Position compare(String stream, BusCall.Cursors bus, long postedId) throws IOException {
        Position saved = savedEnd(stream);
        Position tail = cluster.isAwaitingFirstMessage(stream, saved.id()) ? saved : bus.tail();
        // A reader that waits at the start of a generation has not seen anything there.
        long seenId = bus.consumers().stream()
                .mapToLong(BusCall.Cursor::id)
                .reduce(Generations.isStart(postedId) ? 0 : postedId, Math::max);
        long knownId = Math.max(saved.id(), seenId);
        if (Streams.kind(stream).equals("changes")) {
            addChanges(stream, saved.id(), Math.max(tail.id(), knownId));
        } else if (tail.id() > saved.id()) {
            add(stream + ": " + Wiring.range(saved.id(), tail.id()) + describeHolders(bus, saved.id()));
        }
        addTradesAtStandby(stream, Math.max(tail.id(), knownId));
        if (tail.id() < knownId) {
            add(stream + ": whatever followed ID " + saved.id() + ". Nothing proves how much, because the bus has lost "
                    + Wiring.range(tail.id(), knownId));
        } else if (tail.id() == saved.id() && !tail.equals(saved)) {
            add(stream + ": the bus has other messages than the backup through ID " + tail.id());
        }
        return tail;
    }

    /** Names what an order-management group has done since the backup, and the bus does not show. */
    void compare(String group, LastWord.@Nullable Heard now, Map<String, Position> tails) throws IOException {
        if (now != null) {
            revoked.addAll(now.revoked());
            claims.addAll(now.claims());
            closedMs = Math.max(closedMs, now.closedMs());
        }
        String doubt = now == null ? "its data folders on this machine cannot elect a leader" : doubtAbout(group);
        if (now == null || !doubt.isEmpty()) {
            add(group + ": any orders, transfers and revocations since " + backup.time()
                    + " that are not named here. Nothing proves that there are none, because " + doubt);
            addUnpublished(group, now == null ? List.of() : now.refusals().history());
            return;
        }
        lines.addAll(now.refusals().lines());
        addUnpublished(group, now.refusals().history());
        Positions then = backup.positionsOf(group);
        for (String stream : wiring.outputsOf(group)) {
            Position own = now.positions().output(stream).last();
            Position tail = tails.get(stream);
            if (Streams.kind(stream).equals("orders")) {
                compareEnds(stream, then.output(stream).last(), own, "are orders, cancels and amends");
            } else if (tail != null) {
                compareEnds(stream, tail, own, group + " could not publish");
            }
        }
        // An expiry needs no order, so nothing else may show it.
        for (String stream : wiring.inputsOf(group)) {
            long settledId = now.positions().received(stream).id();
            Position tail = tails.get(stream);
            long knownId = tail == null
                    ? settledId
                    : Math.max(tail.id(), savedEnd(stream).id());
            if (settledId > knownId && !Generations.isStart(settledId)) {
                add(stream + ": " + Wiring.range(knownId, settledId) + ", which " + group
                        + " has settled and the bus lacks");
            }
        }
    }

    Position savedEnd(String stream) throws IOException {
        return backup.positionsOf(wiring.senderOf(stream)).output(stream).last();
    }

    private void compareEnds(String stream, Position known, Position own, String which) {
        if (own.id() > known.id()) {
            add(stream + ": " + Wiring.range(known.id(), own.id()) + ", which " + which);
        } else if (!own.equals(known)) {
            add(stream + ": whatever followed ID " + known.id() + ", which its sender's data folders do not reach");
        }
    }

    private void addTradesAtStandby(String stream, long knownId) {
        long lastId = standby.lastId(stream);
        if (Streams.kind(stream).equals("trades") && lastId > knownId && !Generations.isStart(lastId)) {
            add(stream + ": " + Wiring.range(knownId, lastId) + ", which only the standby site has posted");
        }
    }

    private void addChanges(String stream, long afterId, long lastId) throws IOException {
        addChanges(stream, new LostChanges(remains.or(standby), stream, afterId, lastId));
        addChanges(stream, standby.changesAfter(stream, Math.max(afterId, lastId)));
    }

    private void addChanges(String stream, LostChanges changes) {
        lines.addAll(changes.lines());
        published.computeIfAbsent(stream, first -> new HashSet<>()).addAll(changes.entries());
        revoked.addAll(changes.revoked());
        claims.addAll(changes.claims());
        closedMs = Math.max(closedMs, changes.closedMs());
    }

    /** Refusals are never published, and other entries were not while the bus was away. */
    private void addUnpublished(String group, List<OmsReply.AuditEntry> history) {
        Set<LostChanges.Entry> shown = published.getOrDefault(Streams.changes(Streams.source(group)), Set.of());
        for (boolean refused : new boolean[] {false, true}) {
            history.stream()
                    .filter(entry -> refused
                            ? !entry.error().isEmpty()
                            : entry.error().isEmpty()
                                    && !shown.contains(new LostChanges.Entry(entry.number(), entry.timeMs())))
                    .limit(LostChanges.MOST_NAMED)
                    .forEach(entry -> add(group + ": entry " + entry.number() + (refused ? ", which was refused" : "")
                            + LostChanges.describe(entry.timeMs(), entry.by().subject(), entry.action())));
        }
    }

    /** Why a group's streams may not show all that it has done since the backup; empty if they do. */
    private String doubtAbout(String group) {
        String changes = Streams.changes(Streams.source(group));
        if (cluster.config().generation() != backup.manifest().generation()) {
            return "it has been restored since";
        }
        boolean predatesChanges = backup.manifest().groups().contains(group)
                && backup.manifest().streams().stream()
                        .noneMatch(saved -> saved.name().equals(changes));
        return predatesChanges ? "the backup is from 0.1.0, which published no changes; see kestrel history" : "";
    }

    private static String describeHolders(BusCall.Cursors bus, long savedId) {
        long trimmedId = bus.trimmed().id();
        long tailId = bus.tail().id();
        return ", of which the bus "
                + (trimmedId < tailId
                        ? "still holds " + Wiring.range(Math.max(trimmedId, savedId), tailId)
                        : "holds none")
                + bus.consumers().stream()
                        .filter(reader -> reader.id() > savedId)
                        .map(reader -> "; " + reader.consumer() + " has consumed through " + reader.id())
                        .collect(Collectors.joining());
    }
}
