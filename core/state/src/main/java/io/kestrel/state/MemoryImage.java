package io.kestrel.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.replication.Image;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Copies arrays while they change. Each is swept from its end down. The first write to a line that the sweep has not
 * reached saves that line, and the sweep then steps over it. So every word is in the image once, with the value that it
 * had at the start, and what waits to be read can never exceed the state itself.
 *
 * <p>The bytes are little-endian: the format, the machine's layout and the number of arrays; each array's length,
 * digest and header; then runs (array, first index, count, words) in any order until every word has come.
 */
final class MemoryImage implements Image {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_RUN_WORDS = Shadow.MAX_RUN_WORDS;
    private static final int ARRAY_HEAD_BYTES = Integer.BYTES + 2 * Long.BYTES;
    private static final int RUN_HEAD_BYTES = 2 * Short.BYTES + Integer.BYTES;

    private final ByteBuffer head;
    private final SavedRuns backlog;
    private final ArrayDeque<Shadow> unswept = new ArrayDeque<>();

    MemoryImage(Layouts layouts) {
        List<Region> arrays = layouts.arrays();
        backlog = layouts.backlog;
        head = ByteBuffer.allocate(3 * Integer.BYTES + arrays.size() * ARRAY_HEAD_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        head.putInt(FORMAT_VERSION).putInt(layouts.current()).putInt(arrays.size());
        if (!backlog.isEmpty() || arrays.stream().anyMatch(array -> array.uncopiedWords != 0)) {
            throw new IllegalStateException("the previous image has not been read to its end");
        }
        for (Region array : arrays) {
            head.putInt(array.words()).putLong(layouts.digestOf(array)).putLong(array.header());
            Shadow shadow = requireNonNull(array.shadow);
            shadow.start(unswept.size());
            unswept.add(shadow);
        }
        head.flip();
    }

    @Override
    public boolean writeTo(ByteBuffer chunk) {
        ByteBuffer out = chunk.slice().order(ByteOrder.LITTLE_ENDIAN);
        int headBytes = Math.min(head.remaining(), out.remaining());
        out.put(head.slice(head.position(), headBytes));
        head.position(head.position() + headBytes);
        backlog.drainTo(out);
        while (backlog.isEmpty() && !unswept.isEmpty() && out.remaining() >= Shadow.LEAST_ROOM_BYTES) {
            if (!unswept.element().sweep(out)) {
                unswept.remove();
            }
        }
        chunk.position(chunk.position() + out.position());
        boolean more = head.hasRemaining() || !backlog.isEmpty() || !unswept.isEmpty();
        if (!more) {
            backlog.shrink();
        }
        return more;
    }

    static void restore(InputStream image, Layouts layouts) throws IOException {
        DataInputStream in = new DataInputStream(image);
        ByteBuffer buffer = ByteBuffer.allocate(MAX_RUN_WORDS * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        read(in, buffer, 3 * Integer.BYTES);
        expect("format version", buffer.getInt(), FORMAT_VERSION);
        int layout = buffer.getInt();
        if (layout < layouts.current() || layout > layouts.newest()) {
            throw new IOException("the image's layout version is " + layout + ", but this program reads "
                    + layouts.current() + " to " + layouts.newest());
        }
        layouts.start(layout);
        List<Region> arrays = layouts.arrays();
        expect("array count", buffer.getInt(), arrays.size());
        UnsafeBuffer words = new UnsafeBuffer(buffer);
        long missingWords = 0;
        for (Region array : arrays) {
            read(in, buffer, ARRAY_HEAD_BYTES);
            int length = buffer.getInt();
            array.growUnzeroed(length);
            expect("array length", length, array.words());
            array.chosenDigest = buffer.getLong();
            array.fullDigest = array.chosenDigest;
            array.setHeader(buffer.getLong());
            array.parity = 0;
            missingWords += length;
        }
        while (missingWords > 0) {
            read(in, buffer, RUN_HEAD_BYTES);
            int number = buffer.getChar();
            int count = buffer.getChar();
            int first = buffer.getInt();
            if (number >= arrays.size()
                    || first < 0
                    || first % MAX_RUN_WORDS + count > MAX_RUN_WORDS
                    || first > arrays.get(number).words() - count) {
                throw new IOException("the image has " + count + " words at " + first + " of array " + number
                        + ", which is outside the state");
            }
            read(in, buffer, count * Long.BYTES);
            arrays.get(number).copyFrom(first, count, words);
            arrays.get(number).parity ^= arrays.get(number).parityOf(first, count);
            missingWords -= count;
        }
        if (Checks.ON) {
            arrays.forEach(array -> array.checks().onRestored((int) array.header()));
        }
    }

    private static void read(DataInputStream in, ByteBuffer buffer, int bytes) throws IOException {
        in.readFully(buffer.array(), buffer.arrayOffset(), bytes);
        buffer.clear().limit(bytes);
    }

    private static void expect(String what, int found, int expected) throws IOException {
        if (found != expected) {
            throw new IOException("the image's " + what + " is " + found + ", but this program needs " + expected);
        }
    }
}
