package io.kestrel.state;

import io.kestrel.replication.Image;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.agrona.BufferUtil;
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
    private static final int LINE_WORDS = 8;
    private static final int ARRAY_HEAD_BYTES = Integer.BYTES + 2 * Long.BYTES;
    private static final int RUN_HEAD_BYTES = 2 * Short.BYTES + Integer.BYTES;
    private static final int LINE_RUN_BYTES = RUN_HEAD_BYTES + LINE_WORDS * Long.BYTES;
    private static final int MAX_RUN_WORDS = 8192;

    private static final int PIECE_BYTES = 4096;

    // A longer backlog waits outside the heap, which is not sized for a copy of the state.
    private static final int MAX_HEAP_PIECES = 64;
    private static final int DIRECT_PIECE_BYTES = 64 << 10;

    private final ArrayDeque<ByteBuffer> pieces = new ArrayDeque<>();
    private final ArrayDeque<Part> unswept = new ArrayDeque<>();
    private final UnsafeBuffer view = new UnsafeBuffer();
    /** Of the first piece. */
    private int writtenBytes;

    MemoryImage(int layoutVersion, List<Region> arrays) {

        room(PIECE_BYTES).putInt(FORMAT_VERSION).putInt(layoutVersion).putInt(arrays.size());
        for (Region array : arrays) {
            if (array.uncopiedWords != 0) {
                throw new IllegalStateException("the previous image has not been read to its end");
            }
            room(ARRAY_HEAD_BYTES).putInt(array.words()).putLong(array.digest).putLong(array.header);
            unswept.add(new Part(unswept.size(), array));
        }
    }

    @Override
    public boolean writeTo(ByteBuffer chunk) {
        ByteBuffer out = chunk.slice().order(ByteOrder.LITTLE_ENDIAN);
        while (!pieces.isEmpty() && out.hasRemaining()) {
            ByteBuffer piece = pieces.element();
            int bytes = Math.min(piece.position() - writtenBytes, out.remaining());
            out.put(piece.slice(writtenBytes, bytes));
            writtenBytes += bytes;
            if (writtenBytes == piece.position()) {
                BufferUtil.free(pieces.remove());
                writtenBytes = 0;
            }
        }
        while (pieces.isEmpty() && !unswept.isEmpty() && out.remaining() >= LINE_RUN_BYTES) {
            if (!unswept.element().sweep(out)) {
                unswept.remove();
            }
        }
        chunk.position(chunk.position() + out.position());
        return !pieces.isEmpty() || !unswept.isEmpty();
    }

    private ByteBuffer room(int bytes) {
        if (pieces.isEmpty() || pieces.getLast().remaining() < bytes) {
            ByteBuffer piece = pieces.size() < MAX_HEAP_PIECES
                    ? ByteBuffer.allocate(PIECE_BYTES)
                    : ByteBuffer.allocateDirect(DIRECT_PIECE_BYTES);
            pieces.add(piece.order(ByteOrder.LITTLE_ENDIAN));
        }
        return pieces.getLast();
    }

    /** One array's share of the image. */
    final class Part {
        private final int number;
        private final Region array;
        private final BitSet savedLines;

        private Part(int number, Region array) {
            this.number = number;
            this.array = array;
            savedLines = new BitSet(array.words() / LINE_WORDS + 1);
            array.uncopiedWords = array.words();
            array.imagePart = this;
        }

        void beforeWrite(int index, int count) {
            int end = Math.min(index + count, array.uncopiedWords);
            for (int line = index / LINE_WORDS; line * LINE_WORDS < end; line++) {
                save(line);
            }
        }

        private void save(int line) {
            if (!savedLines.get(line)) {
                savedLines.set(line);
                int first = line * LINE_WORDS;
                writeRun(first, Math.min(LINE_WORDS, array.uncopiedWords - first), room(LINE_RUN_BYTES));
            }
        }

        /** Copies the highest run that is still needed, or returns false if there is none. */
        private boolean sweep(ByteBuffer out) {
            int line = savedLines.previousClearBit(Math.floorDiv(array.uncopiedWords - 1, LINE_WORDS));
            if (line < 0) {
                array.uncopiedWords = 0;
                array.imagePart = null;
                return false;
            }
            int end = Math.min(array.uncopiedWords, (line + 1) * LINE_WORDS);
            int lines = (out.remaining() - RUN_HEAD_BYTES) / (LINE_WORDS * Long.BYTES);
            int lowest = Math.max(line + 1 - lines, line & -(MAX_RUN_WORDS / LINE_WORDS));
            while (line > lowest && !savedLines.get(line - 1)) {
                line--;
            }
            array.uncopiedWords = line * LINE_WORDS;
            writeRun(array.uncopiedWords, end - array.uncopiedWords, out);
            return true;
        }

        private void writeRun(int first, int count, ByteBuffer out) {
            out.putShort((short) number).putShort((short) count).putInt(first);
            view.wrap(out);
            array.copyTo(first, count, view, out.position());
            out.position(out.position() + count * Long.BYTES);
        }
    }

    static void restore(InputStream image, int layoutVersion, List<Region> arrays) throws IOException {
        DataInputStream in = new DataInputStream(image);
        ByteBuffer buffer = ByteBuffer.allocate(MAX_RUN_WORDS * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        read(in, buffer, 3 * Integer.BYTES);
        expect("format version", buffer.getInt(), FORMAT_VERSION);
        expect("layout version", buffer.getInt(), layoutVersion);
        expect("array count", buffer.getInt(), arrays.size());
        UnsafeBuffer words = new UnsafeBuffer(buffer);
        long missingWords = 0;
        for (Region array : arrays) {
            read(in, buffer, ARRAY_HEAD_BYTES);
            int length = buffer.getInt();
            array.growUnzeroed(length);
            expect("array length", length, array.words());
            array.digest = buffer.getLong();
            array.header = buffer.getLong();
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
            missingWords -= count;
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
