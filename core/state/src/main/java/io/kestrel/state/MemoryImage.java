package io.kestrel.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.replication.Image;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Copies arrays while they change. Each is swept from its end down. The first write to a line that the sweep has not
 * reached saves that line, and the sweep then steps over it. So every word is in the image once, with the value that it
 * had at the start, and what waits to be read can never exceed the state itself.
 *
 * <p>The bytes are little-endian: the format, the machine's layout and the number of arrays; each array's length,
 * digest and header; then runs (array, first index, count, words) in any order until every word has come.
 *
 * <p>An image of changes also has each array's parity. Its runs are the changed lines, after a {@link #NEWER} mark and
 * before an {@link #END} mark. It is read with the runs of all images since the last whole one before them.
 */
final class MemoryImage implements Image {
    static final int WHOLE_FORMAT = 1;
    static final int CHANGES_FORMAT = 2;
    private static final int HEAD_BYTES = 3 * Integer.BYTES;
    private static final int ARRAY_HEAD_BYTES = Integer.BYTES + 2 * Long.BYTES;

    /** So a small state, such as the simulator's, takes the same paths as a large one. */
    private static final long ALWAYS_FEW_BYTES = 96 << 10;

    // The heads of runs that have no words.
    static final long NEWER = 0;
    static final long END = 1;

    private final Layouts layouts;
    private final SavedRuns backlog;
    private final ArrayDeque<Shadow> unswept = new ArrayDeque<>();
    private final boolean hasFewChanges;
    private ByteBuffer head;
    private boolean narrowed;
    private boolean marked;
    private int runBytes;

    MemoryImage(Layouts layouts) {
        this.layouts = layouts;
        backlog = layouts.backlog;
        layouts.arrays().forEach(array -> unswept.add(requireNonNull(array.shadow)));
        if (!backlog.isEmpty() || unswept.stream().anyMatch(Shadow::isCopying)) {
            throw new IllegalStateException("the previous image has not been read to its end");
        }
        head = head(WHOLE_FORMAT);
        long changedBytes = 0;
        boolean sameArrays = true;
        int place = 0;
        for (Shadow shadow : unswept) {
            changedBytes += shadow.changedBytes();
            sameArrays &= shadow.wasAt(place);
            shadow.start(place++);
        }
        long words = layouts.arrays().stream().mapToLong(Region::words).sum();
        hasFewChanges = sameArrays && changedBytes < Math.max(ALWAYS_FEW_BYTES, words * Long.BYTES / 2);
    }

    private ByteBuffer head(int format) {
        List<Region> arrays = layouts.arrays();
        ByteBuffer bytes = ByteBuffer.allocate(HEAD_BYTES + arrays.size() * (ARRAY_HEAD_BYTES + Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        bytes.putInt(format).putInt(layouts.current()).putInt(arrays.size());
        for (Region array : arrays) {
            bytes.putInt(array.words()).putLong(layouts.digestOf(array)).putLong(array.header());
            if (format == CHANGES_FORMAT) {
                bytes.putLong(array.parity);
            }
        }
        return bytes.flip();
    }

    @Override
    public boolean hasFewChanges() {
        return hasFewChanges;
    }

    @Override
    public void narrow() {
        narrowed = true;
        head = head(CHANGES_FORMAT);
        unswept.forEach(Shadow::narrow);
    }

    @Override
    public boolean writeTo(ByteBuffer chunk) {
        ByteBuffer out = chunk.slice().order(ByteOrder.LITTLE_ENDIAN);
        runBytes = 0;
        if (narrowed && !hasRuns()) {
            chunk.put(out.putLong(END).flip());
            return false;
        }
        int headBytes = Math.min(head.remaining(), out.remaining());
        out.put(head.slice(head.position(), headBytes));
        head.position(head.position() + headBytes);
        if (out.remaining() >= Long.BYTES) {
            writeRuns(out);
        }
        runBytes = out.position() - headBytes;
        chunk.position(chunk.position() + out.position());
        return narrowed || head.hasRemaining() || hasRuns();
    }

    private void writeRuns(ByteBuffer out) {
        if (narrowed && !marked) {
            marked = true;
            out.putLong(NEWER);
        }
        backlog.drainTo(out);
        while (backlog.isEmpty() && !unswept.isEmpty() && out.remaining() >= Shadow.LEAST_ROOM_BYTES) {
            if (!unswept.element().sweep(out)) {
                unswept.remove();
            }
        }
        if (!hasRuns()) {
            backlog.shrink();
        }
    }

    private boolean hasRuns() {
        return !backlog.isEmpty() || !unswept.isEmpty();
    }

    @Override
    public int runBytes() {
        return runBytes;
    }
}
