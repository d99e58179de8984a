package io.kestrel.replication.folder;

import io.kestrel.platform.Disk;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.LogPiece;
import io.kestrel.replication.Image;
import io.kestrel.replication.digest.Agreement;
import io.kestrel.replication.digest.CheckEntry;
import io.kestrel.replication.log.LogEntry;
import io.kestrel.replication.snapshot.Framer;
import io.kestrel.replication.snapshot.Snapshot;
import io.kestrel.replication.snapshot.SnapshotFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/** Applies a group's snapshot and committed log outside the group, and compares its state with the logged digests. For one thread. */
public final class Mirror {
    private static final int CHECKS_KEPT = 256;

    /** What the log is applied to. */
    public interface State {
        /** Returns false, having changed nothing, if the command must wait. */
        boolean apply(long index, long timeMs, DirectBuffer command);

        long digest();

        Image image();

        void restore(InputStream image) throws IOException;
    }

    /** The state is not the one that a majority of the group had. */
    public static final class WrongStateException extends IOException {
        WrongStateException(long index) {
            super("its state differs from the group's at entry " + index);
        }
    }

    private final State state;
    private final LogEntry entry = new LogEntry();
    private final NavigableMap<Long, Long> digests = new TreeMap<>();
    private long index;
    private long term;
    private long timeMs;

    public Mirror(State state) {
        this.state = state;
    }

    public long index() {
        return index;
    }

    public long term() {
        return term;
    }

    public long timeMs() {
        return timeMs;
    }

    public void load(Disk.File snapshot) throws IOException {
        SnapshotFile.Opened opened = SnapshotFile.open(snapshot);
        state.restore(opened.image());
        index = opened.head().index();
        term = opened.head().term();
        timeMs = opened.head().timeMs();
    }

    /** Applies what is new in a piece, up to the first command that must wait. */
    public void follow(LogPiece piece) throws IOException {
        for (int at = 0; at < piece.entries().capacity(); at += entry.size()) {
            if (entry.wrap(piece.entries(), at).index() <= index) {
                continue;
            }
            if (entry.index() != index + 1 || !entry.isIntact(piece.salt())) {
                throw new IOException("entry " + (index + 1) + " is damaged or missing");
            }
            if (entry.type() != LogEntry.COMMAND) {
                check(CheckEntry.in(entry).confirmed());
            } else if (!state.apply(index + 1, entry.timeMs(), entry.payload())) {
                return;
            }
            index++;
            term = entry.term();
            timeMs = entry.timeMs();
        }
    }

    /** Visits a piece's commands that have not been applied, with their times. */
    public void forEachUnapplied(LogPiece piece, ObjLongConsumer<DirectBuffer> commands) {
        for (int at = 0; at < piece.entries().capacity(); at += entry.size()) {
            if (entry.wrap(piece.entries(), at).index() > index && entry.type() == LogEntry.COMMAND) {
                commands.accept(entry.payload(), entry.timeMs());
            }
        }
    }

    /** A snapshot file of the state as it is now, in chunks that are each valid until the next. Applying may go on between them. */
    public Iterator<ByteBuffer> snapshot() {
        var framer = new Framer(0);
        ByteBuffer room = ByteBuffer.allocate(SnapshotFile.CHUNK_BYTES);
        Snapshot head =
                new Snapshot("", 1, index, term, timeMs, List.of(), Agreement.Confirmed.NONE, false, Lineage.NONE);
        Deque<Image> parts =
                new ArrayDeque<>(List.of(Image.of(SnapshotFile.headOf(head)), state.image(), end -> false));
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !parts.isEmpty();
            }

            @Override
            public ByteBuffer next() {
                room.clear();
                // Only the last chunk is empty.
                while (room.position() == 0 && !parts.isEmpty()) {
                    if (!parts.getFirst().writeTo(room)) {
                        parts.removeFirst();
                    }
                }
                return framer.plain(room.flip());
            }
        };
    }

    private void check(Agreement.Confirmed logged) throws WrongStateException {
        if (digests.getOrDefault(logged.index(), logged.digest()) != logged.digest()) {
            throw new WrongStateException(logged.index());
        }
        digests.put(index + 1, state.digest());
        if (digests.size() > CHECKS_KEPT) {
            digests.pollFirstEntry();
        }
    }
}
