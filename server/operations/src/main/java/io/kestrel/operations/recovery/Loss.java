package io.kestrel.operations.recovery;

import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.requests.Reach;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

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

    /** By group, the last trade that a change which has been read comes after. */
    private final Map<Integer, Long> datedTradeIds = new HashMap<>();

    private long closedMs;
    private long lastTimeMs;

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

    /** The latest date that any of them shows. */
    long lastTimeMs() {
        return lastTimeMs;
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

    /**
     * Names what the data folders show, and the bus does not. Call it after every stream has been compared.
     *
     * @param tails where the bus's streams end; empty if it is lost
     */
    void compare(Verdict verdict, Map<String, Position> tails) throws IOException {
        verdict.folders()
                .forEach(folder -> revoked.addAll(folder.answers().bans().revoked()));
        for (String group : wiring.ofKind("matching")) {
            List<Identity> saved = backup.positionsOf(group).revoked();
            for (Evidence folder : verdict.of(group)) {
                folder.bans().revoked().stream()
                        .filter(key -> !saved.contains(key) && revoked.add(key))
                        .forEach(key -> add(group + ": the revocation of " + key));
            }
        }
        revoked.addAll(verdict.bans().revoked());
        claims.addAll(verdict.bans().claims());
        closedMs = Math.max(closedMs, verdict.closedMs());
        lastTimeMs = Math.max(lastTimeMs, verdict.lastTimeMs());
        for (String group : wiring.ofKind("oms")) {
            compareOms(group, verdict, tails);
        }
        // What matching has kept to itself is no loss, but it may be all that is left of what traders saw.
        for (String group : isNothing() ? List.<String>of() : wiring.ofKind("matching")) {
            String results = Streams.results(Streams.source(group));
            long settledId = wiring.ofKind("oms").stream()
                    .mapToLong(oms -> verdict.receivedId(oms, results))
                    .reduce(keptId(results, tails), Math::max);
            addRange(results, settledId, verdict.writtenId(group, results), group + " has written and the bus lacks");
        }
    }

    /** The backup or the bus has a stream through this ID. */
    long keptId(String stream, Map<String, Position> tails) throws IOException {
        return Math.max(
                savedEnd(stream).id(),
                tails.getOrDefault(stream, Position.START).id());
    }

    private void compareOms(String group, Verdict verdict, Map<String, Position> tails) throws IOException {
        String doubt = doubtAbout(group).isEmpty() ? verdict.doubt(group) : doubtAbout(group);
        if (!doubt.isEmpty()) {
            add(group + ": any orders, trades, transfers and revocations since " + backup.time()
                    + " that are not named here. Nothing proves that there are none, because " + doubt);
            long recordedMs = verdict.recorded().getOrDefault(group, Reach.NONE).lastMs();
            if (recordedMs > backup.manifest().timeMs()) {
                add(Streams.requests(Streams.source(group)) + ": the ledgers have recorded requests and results up to "
                        + Instant.ofEpochMilli(recordedMs) + "; kestrel requests lists them");
            }
            addTimeOfLastTrade(Streams.source(group), tails);
        }
        List<Evidence> folders = verdict.of(group);
        folders.stream()
                .limit(1)
                .forEach(latest -> lines.addAll(latest.answers().sinceBackup().lines()));
        addUnpublished(
                group,
                folders.stream()
                        .flatMap(folder -> folder.answers().sinceBackup().history().stream())
                        .distinct()
                        .toList());
        for (String stream : wiring.outputsOf(group)) {
            boolean ofOrders = Streams.kind(stream).equals("orders");
            if (!ofOrders && !Ledgers.isRecorded(stream)) {
                continue;
            }
            long writtenId = verdict.writtenId(group, stream);
            if (ofOrders) {
                long takenId = verdict.receivedId("matching-" + Streams.destination(stream), stream);
                addRange(stream, savedEnd(stream).id(), Math.max(writtenId, takenId), "are orders, cancels and amends");
            } else if (tails.isEmpty()) {
                addRange(
                        stream,
                        Math.max(savedEnd(stream).id(), remains.postedId(stream)),
                        writtenId,
                        group + " has written and no ledger has");
            } else {
                addRange(stream, keptId(stream, tails), writtenId, group + " could not publish");
            }
            Position known = ofOrders ? savedEnd(stream) : tails.get(stream);
            Position own =
                    doubt.isEmpty() ? folders.get(0).positions().output(stream).last() : null;
            if (own != null && known != null && own.id() <= known.id() && !own.equals(known)) {
                add(stream + ": whatever followed ID " + known.id() + ", which its sender's data folders do not reach");
            }
        }
        // An expiry needs no order, so nothing else may show it.
        for (String stream : wiring.inputsOf(group)) {
            if (Streams.kind(stream).equals("results")) {
                addRange(
                        stream,
                        keptId(stream, tails),
                        verdict.receivedId(group, stream),
                        group + " has settled and the bus lacks");
            }
        }
    }

    /** One that a change follows may have a false date, which an operator has corrected since. */
    private void addTimeOfLastTrade(int group, Map<String, Position> tails) throws IOException {
        String stream = Streams.trades(group);
        long knownId = Math.max(keptId(stream, tails), remains.postedId(stream));
        long lastId = Math.max(knownId, standby.lastId(stream));
        if (lastId > Math.max(savedEnd(stream).id(), datedTradeIds.getOrDefault(group, 0L))) {
            LaterMessages holder = lastId > knownId ? standby : remains;
            holder.read(stream, lastId - 1, lastId, block -> {
                Reader message = new Reader();
                new Reader().wrap(block.messages()).nextMessage(message);
                lastTimeMs = Math.max(lastTimeMs, new Trade().read(message).timeMs);
            });
        }
    }

    Position savedEnd(String stream) throws IOException {
        return backup.positionsOf(wiring.senderOf(stream)).output(stream).last();
    }

    private void addRange(String stream, long afterId, long lastId, String which) {
        if (lastId > afterId && !Generations.isStart(lastId)) {
            long firstId = Math.max(afterId, Generations.start(Generations.of(lastId)));
            add(stream + ": " + Wiring.range(firstId, lastId) + ", which " + which);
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
        lastTimeMs = Math.max(lastTimeMs, changes.lastTimeMs());
        datedTradeIds.merge(Streams.source(stream), changes.afterTradeId(), Math::max);
    }

    /** Refusals are never published, and other entries were not while the bus was away. */
    private void addUnpublished(String group, List<OmsReply.AuditEntry> history) {
        Set<LostChanges.Entry> shown = published.getOrDefault(Streams.changes(Streams.source(group)), Set.of());
        for (boolean refused : new boolean[] {false, true}) {
            long named = 0;
            long unnamed = 0;
            for (OmsReply.AuditEntry entry : history) {
                if (entry.error().isEmpty() == refused
                        || (!refused && shown.contains(new LostChanges.Entry(entry.number(), entry.timeMs())))) {
                    continue;
                }
                if (named < LostChanges.MOST_NAMED || (!refused && LostChanges.isBan(entry.action()))) {
                    named++;
                    add(group + ": entry " + entry.number() + (refused ? ", which was refused" : "")
                            + LostChanges.describe(entry.timeMs(), entry.by().subject(), entry.action()));
                } else {
                    unnamed++;
                }
            }
            if (unnamed > 0) {
                add(group + ": " + unnamed + (refused ? " more refusals" : " more changes that were not published"));
            }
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
