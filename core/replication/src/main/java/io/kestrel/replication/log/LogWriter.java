package io.kestrel.replication.log;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the log and the ballot on a thread of its own. While it syncs one batch the loop fills the next, so the thread
 * goes straight on, whatever the loop is doing.
 */
final class LogWriter {
    private record Piece(Segment.Slot slot, int from, int to) {}

    /** What is synced together. The worker reads only the ballot and the pieces, which never change once it has them. */
    static final class Batch {
        final Ballot ballot;
        final List<Runnable> actions = new ArrayList<>(0);
        long lastIndex;
        long lastSerial;

        private final boolean ballotIsNew;
        private final List<Piece> pieces = new ArrayList<>(1);

        private Batch(Ballot ballot, boolean ballotIsNew) {
            this.ballot = ballot;
            this.ballotIsNew = ballotIsNew;
        }

        private void add(Segment segment) {
            int from = segment.flushed;
            if (from > 0 && !pieces.isEmpty()) {
                from = pieces.remove(pieces.size() - 1).from;
            }
            pieces.add(new Piece(segment.slot, from, segment.filled));
            segment.flushed = segment.filled;
        }
    }

    private final Disk disk;
    private final Worker worker;
    private final Witness witness;
    private final Consumer<Batch> onSynced;

    /** Guarded by this. */
    private @Nullable Batch filling;

    /** Used only by the worker. */
    private Disk.@Nullable Appender openFile;

    LogWriter(Disk disk, Worker worker, Witness witness, Consumer<Batch> onSynced) {
        this.disk = disk;
        this.worker = worker;
        this.witness = witness;
        this.onSynced = onSynced;
    }

    /**
     * Hands over what is new in the log, and returns the batch that it has joined. A ballot that differs from the last call's
     * may come only while no batch is under way.
     */
    Batch write(Log log, Ballot ballot, boolean ballotIsNew) {
        Batch batch;
        boolean joined;
        synchronized (this) {
            joined = filling != null;
            batch = filling != null ? filling : new Batch(ballot, ballotIsNew);
            filling = batch;
            for (Segment segment : log.unflushed()) {
                if (segment.flushed < segment.filled) {
                    batch.add(segment);
                }
                batch.lastSerial = segment.header.serial();
            }
        }
        batch.lastIndex = log.lastIndex();
        if (!joined) {
            worker.call(this::writeNext, onSynced);
        }
        return batch;
    }

    private Batch writeNext() throws IOException {
        Batch batch;
        synchronized (this) {
            batch = requireNonNull(filling);
            filling = null;
        }
        try {
            if (batch.ballotIsNew) {
                batch.ballot.write(disk);
            }
            for (Piece piece : batch.pieces) {
                append(piece);
            }
        } catch (Disk.FailedSync e) {
            witness.withdraw();
            throw e;
        }
        return batch;
    }

    private void append(Piece piece) throws IOException {
        if (piece.from == 0) {
            if (openFile != null) {
                openFile.close();
            }
            openFile = disk.createLog(piece.slot.file());
        }
        requireNonNull(openFile).append(piece.slot.memory().slice(piece.from, piece.to - piece.from));
        if (piece.from == 0) {
            disk.syncFolder();
        }
    }
}
