package io.kestrel.operations.standby;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.operations.recovery.RecordFile;
import io.kestrel.protocol.LogPiece;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.log.Envelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A group's log at the standby site. A file beside it says how far it has ever been synced, which tells lost entries from a write that a
 * power cut has torn. One thread writes, and any may read.
 */
final class KeptLog {
    /** The log is damaged, and nothing says how far it went. */
    private static final long UNKNOWN = Long.MAX_VALUE;

    record Synced(long index) {}

    private static final Envelope<Synced> SYNCED = new Envelope<>(Synced.class);

    final Reel<LogPiece> pieces;

    private final String group;
    private final Path syncedFile;
    private volatile long lastIndex;
    private volatile long onceSyncedIndex;
    private long lastTerm;

    KeptLog(TwinFile copy, String group) throws IOException {
        this.group = group;
        pieces = Reel.ofLog(copy.resolve("log-" + group));
        syncedFile = copy.first().resolve("synced-" + group);
    }

    /** The last entry that is synced and can be read. */
    long lastIndex() {
        return lastIndex;
    }

    /** That of the last entry when the log was opened. */
    long lastTerm() {
        return lastTerm;
    }

    /** Finds how far the log can be read after a snapshot's entry. Nothing is cut off. */
    void open(long snapshotIndex, long snapshotTerm) throws IOException {
        long index = snapshotIndex;
        lastTerm = snapshotTerm;
        Reel<LogPiece>.Cursor cursor = pieces.new Cursor();
        for (LogPiece next = cursor.find(index); next != null; next = cursor.find(index)) {
            index = next.lastIndex();
            lastTerm = next.lastTerm();
        }
        pieces.syncAfter(0);
        lastIndex = index;
        try {
            onceSyncedIndex = RecordFile.read(syncedFile, Synced.class).index;
        } catch (IOException | IllegalArgumentException missingOrDamaged) {
            onceSyncedIndex = pieces.mayGoBeyond(index) ? UNKNOWN : index;
        }
    }

    /** Cuts off what cannot be read, so that the group's leader can supply it again. Until then it still counts as lost. */
    void resume() throws IOException {
        writeSynced(Math.max(onceSyncedIndex, lastIndex));
        pieces.resume(lastIndex);
        pieces.goOnAfter(lastIndex);
        pieces.syncAfter(0);
    }

    /** Durably adds pieces, which may be empty. */
    void append(List<LogPiece> more) throws IOException {
        for (LogPiece piece : more) {
            pieces.append(piece);
        }
        pieces.syncAfter(more.get(0).afterIndex());
        long index = pieces.end();
        boolean whole = lacksAnUnknownRest() && more.get(more.size() - 1).end() == LogPiece.End.NOTHING_YET;
        long syncedIndex = whole ? index : Math.max(onceSyncedIndex, index);
        writeSynced(syncedIndex);
        lastIndex = index;
        onceSyncedIndex = syncedIndex;
    }

    /** Only a leader that has nothing more to give can end this. */
    boolean lacksAnUnknownRest() {
        return onceSyncedIndex == UNKNOWN;
    }

    /** Names the entries that were synced, and so may have been confirmed, and that neither copy has now. */
    Optional<String> loss() {
        long lostIndex = onceSyncedIndex;
        long keptIndex = lastIndex;
        return lostIndex <= keptIndex
                ? Optional.empty()
                : Optional.of("the log of " + group + " is damaged, and lacks its entries from " + (keptIndex + 1)
                        + (lostIndex == UNKNOWN ? " on" : " to " + lostIndex));
    }

    /** In place, which takes one sync. The record lies within a sector, and what follows it is not read. */
    private void writeSynced(long index) throws IOException {
        if (Files.exists(syncedFile)) {
            Files.write(
                    syncedFile, Writer.copyOf(SYNCED.seal(new Synced(index))).byteArray(), WRITE, DSYNC);
        } else {
            RecordFile.write(syncedFile, Synced.class, new Synced(index));
        }
    }
}
