package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Backfill;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.requests.Curator;
import io.kestrel.requests.Recorder;
import io.kestrel.requests.Shelf;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Fills the standby site's first ledger, which does not run, from a copy's own output. What came before that is read from the serving
 * site's ledgers. Its steps block. For one thread.
 */
final class FarRecord implements Closeable {
    private static final long MOST_UNSYNCED_BYTES = 256 << 20;
    private static final long SYNC_NS = 3_000_000_000L;

    /** For another thread, which closes it if it has used it. */
    final FarMender mender;

    private final Copy copy;
    private final List<LedgerClient> ledgers;
    private final Copies history;
    private final Map<String, Backfill> tables = new TreeMap<>();
    private final Map<String, Recorder> recorders = new TreeMap<>();
    private final Map<String, Stretches> sources = new HashMap<>();
    private long syncedNs = System.nanoTime();

    /** Without the serving site. */
    FarRecord(Copy copy, NodeConfig ledger, Database database, String cluster) {
        this(copy, ledger, database, cluster, List.of(), group -> () -> {
            throw new KestrelException("the serving site is not asked");
        });
    }

    /** {@code dates} gives, for a group's number, the means to ask its leader for the date. */
    FarRecord(
            Copy copy,
            NodeConfig ledger,
            Database database,
            String cluster,
            List<LedgerClient> ledgers,
            IntFunction<Supplier<OmsReply.Date>> dates) {
        this.copy = copy;
        this.ledgers = ledgers;
        history = new Copies(ledgers);
        mender = new FarMender(new Tables(database, cluster), ledgers);
        for (Copy.Part part : copy.ofKind("oms")) {
            int group = Streams.source(part.group);
            for (String stream : List.of(Streams.trades(group), Streams.changes(group))) {
                tables.put(stream, new Backfill(database, cluster, stream));
                mender.addRows(stream);
            }
            var shelf = new Shelf(ledger.dataDir(), cluster, group);
            var recorder = new Recorder(shelf, MOST_UNSYNCED_BYTES);
            recorders.put(Streams.requests(group), recorder);
            mender.addFiles(
                    Streams.requests(group),
                    new Curator(shelf, ledger.requestRetentionDays(), System::currentTimeMillis, dates.apply(group)),
                    recorder);
        }
    }

    /** Takes each stream a little further. Returns whether any could go on at once. A {@link KestrelException} says that only the serving ledgers could give it more. */
    boolean step() throws IOException, SQLException {
        boolean differs = differsFromTheCopy();
        return step(!differs && changesHaveJoined(), !differs);
    }

    private boolean step(boolean posts, boolean copiesChanges) throws IOException, SQLException {
        boolean more = false;
        KestrelException silence = null;
        boolean syncs = System.nanoTime() - syncedNs >= SYNC_NS;
        syncedNs = syncs ? System.nanoTime() : syncedNs;
        for (String stream : new TreeSet<>(copy.streams().keySet())) {
            if (isRecorded(stream)) {
                Stretches source = sourceOf(stream);
                Position before = endOf(stream);
                long beforeId = before.id();
                long wantedId = source.reel.end();
                if (source.has(before)) {
                    if (posts && source.hasAfter(beforeId)) {
                        post(stream, source.after(beforeId));
                    }
                } else if ((isChanges(stream) ? copiesChanges : posts)
                        && (beforeId < source.reel.start() || endsInAnEarlierLife(stream))) {
                    try {
                        copyHistory(stream, source.reel.start());
                    } catch (KestrelException e) {
                        silence = e;
                    }
                }
                long afterId = endOf(stream).id();
                more |= beforeId < afterId && (afterId < wantedId || !posts);
                Recorder recorder = recorders.get(stream);
                if (recorder != null && (syncs || afterId == beforeId)) {
                    recorder.sync();
                }
                copy.recordedIds.put(
                        stream, recorder == null ? afterId : recorder.durable().id());
            }
        }
        if (silence != null && !more) {
            throw silence;
        }
        return more;
    }

    /** Takes each stream as far as it can go. */
    void finish() throws IOException, SQLException {
        for (boolean more = true; more; ) {
            more = step(true, true);
        }
    }

    /** If one stream's rows are not the copy's, the others get nothing from it, or an older copy's promotion would join two histories. */
    boolean mayHaveAnotherHistory() throws IOException, SQLException {
        return differsFromTheCopy() || !changesHaveJoined();
    }

    /** Changes that end before the copy starts are known to be of its history only once the serving ledgers' have led from them to it. */
    private boolean changesHaveJoined() throws IOException, SQLException {
        for (String stream : tables.keySet()) {
            if (isChanges(stream)
                    && copy.streams().containsKey(stream)
                    && !sourceOf(stream).has(endOf(stream))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isChanges(String stream) {
        return Streams.kind(stream).equals("changes");
    }

    private boolean differsFromTheCopy() throws IOException, SQLException {
        for (String stream : copy.streams().keySet()) {
            if (tables.containsKey(stream)) {
                Position end = endOf(stream);
                if (end.id() >= sourceOf(stream).reel.start()
                        && !sourceOf(stream).has(end)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Says why the ledger and the copy together do not make the whole record up to the cut, or nothing. */
    String flaw() throws IOException, SQLException {
        for (String stream : new TreeSet<>(copy.streams().keySet())) {
            if (isRecorded(stream) && !sourceOf(stream).has(endOf(stream))) {
                long id = endOf(stream).id();
                Reel<Block> reel = sourceOf(stream).reel;
                return id < reel.start() || id > reel.end() || endsInAnEarlierLife(stream)
                        ? "its ledger has " + stream + " through ID " + id + " of " + reel.end()
                        : "its ledger cannot be filled: it has other messages of " + stream
                                + " than the cluster through ID " + id;
            }
        }
        return "";
    }

    boolean isRecorded(String stream) {
        return tables.containsKey(stream) || recorders.containsKey(stream);
    }

    Position endOf(String stream) throws IOException, SQLException {
        Recorder recorder = recorders.get(stream);
        if (recorder == null) {
            return table(stream).cursor();
        }
        // This has it read its files.
        recorder.copyNext(List.of());
        return recorder.last();
    }

    /** The block must start where the stream ends. */
    void post(String stream, Block block) throws IOException, SQLException {
        Recorder recorder = recorders.get(stream);
        if (recorder == null) {
            table(stream).post(block);
        } else {
            recorder.take(block);
        }
    }

    /** It does nothing if the stream is there already. */
    void jump(String stream, Position to) throws IOException, SQLException {
        Recorder recorder = recorders.get(stream);
        if (recorder == null) {
            table(stream).skipTo(to);
        } else {
            recorder.jump(to);
        }
    }

    @Override
    public void close() throws IOException {
        tables.values().forEach(Backfill::close);
        for (Recorder recorder : recorders.values()) {
            recorder.sync();
            recorder.close();
        }
    }

    private Stretches sourceOf(String stream) {
        return sources.computeIfAbsent(
                stream, first -> new Stretches(requireNonNull(copy.streams().get(stream))));
    }

    /** A forced admission uses the requests' IDs again. The serving ledgers find where the two logs part, so the new life's start is copied from them. */
    private boolean endsInAnEarlierLife(String stream) {
        Recorder recorder = recorders.get(stream);
        return recorder != null && recorder.end().life() < copy.part(Copy.senderOf(stream)).life;
    }

    private void copyHistory(String stream, long lastId) throws IOException, SQLException {
        Recorder recorder = recorders.get(stream);
        if (recorder != null) {
            recorder.copyNext(ledgers.stream()
                    .map(ledger -> ledger.requests(Streams.source(stream)))
                    .toList());
            return;
        }
        Piece piece = history.read(stream, endOf(stream).id());
        if (piece instanceof Piece.Held held) {
            table(stream).post(held.through(lastId).block());
        } else if (!piece.unanswered().isEmpty()) {
            throw new KestrelException("it waits for a ledger that has " + stream + ": " + piece.unanswered());
        } else if (piece instanceof Piece.Missing missing && missing.gap().cause() != Gap.Cause.DAMAGED) {
            table(stream).passOver(missing);
        }
    }

    private Backfill table(String stream) {
        return requireNonNull(tables.get(stream));
    }
}
