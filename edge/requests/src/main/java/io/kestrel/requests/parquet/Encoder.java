package io.kestrel.requests.parquet;

import io.kestrel.protocol.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * One column of a row group, in Parquet's encodings. Every width is rounded up to whole bytes. That is quicker to write, and leaves the
 * compressor bytes that mean the same from one value to the next.
 */
final class Encoder {
    static final int BATCH_ROWS = Long.SIZE;
    static final int DELTA_BLOCK = 512;
    private static final int DICTIONARY_RANGE = 1 << 16;
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Where one page at a time is made. */
    static final class Scratch {
        private final byte[] page = new byte[(ParquetWriter.GROUP_ROWS + DELTA_BLOCK) * (Long.BYTES + 1)];
        private final char[] codes = new char[DICTIONARY_RANGE];
    }

    private final long absent;
    private final byte[] page;
    private final ByteBuffer out;
    private final char[] codes;
    private final long[] values = new long[ParquetWriter.GROUP_ROWS + 1];
    private final byte[] presence = new byte[ParquetWriter.GROUP_ROWS / Byte.SIZE];
    private int rows;
    private int entries;

    // Of the values that are not null.
    int count;
    long least;
    long most;

    /** All columns of a file share one {@link Scratch}. */
    Encoder(long absent, Scratch scratch) {
        this.absent = absent;
        page = scratch.page;
        out = ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
        codes = scratch.codes;
        clear();
    }

    void clear() {
        rows = 0;
        count = 0;
        least = Long.MAX_VALUE;
        most = Long.MIN_VALUE;
    }

    /** Adds a column of {@link #BATCH_ROWS} rows, or of fewer if they are the row group's last. */
    void take(long[][] batch, int rowCount, int column) {
        long bits = 0;
        if (count > 0 || hasAny(batch, rowCount, column)) {
            int kept = count;
            for (int row = 0; row < rowCount; row++) {
                long value = batch[row][column];
                long present = ((value ^ absent) | -(value ^ absent)) >>> 63;
                values[kept] = value;
                kept += (int) present;
                bits |= present << row;
            }
            widenRange(kept);
            count = kept;
        }
        LONGS.set(presence, rows / Byte.SIZE, bits);
        rows += rowCount;
    }

    private boolean hasAny(long[][] batch, int rowCount, int column) {
        long differences = 0;
        for (int row = 0; row < rowCount; row++) {
            differences |= batch[row][column] ^ absent;
        }
        return differences != 0;
    }

    private void widenRange(int end) {
        long low = least;
        long high = most;
        for (int at = count; at < end; at++) {
            low = Math.min(low, values[at]);
            high = Math.max(high, values[at]);
        }
        least = low;
        most = high;
    }

    boolean fitsDictionary() {
        return count > 0 && Long.compareUnsigned(most - least, DICTIONARY_RANGE) < 0;
    }

    int entries() {
        return entries;
    }

    /** Each of these returns the same buffer, which is filled up to its position. */
    ByteBuffer dictionary(List<String> labels) {
        int range = (int) (most - least) + 1;
        Arrays.fill(codes, 0, range, (char) 0);
        for (int at = 0, end = range == 1 ? 1 : count; at < end; at++) {
            codes[(int) (values[at] - least)] = 1;
        }
        out.clear();
        entries = 0;
        for (int offset = 0; offset < range; offset++) {
            if (codes[offset] != 0) {
                codes[offset] = (char) entries++;
                if (labels.isEmpty()) {
                    out.putLong(least + offset);
                } else {
                    byte[] text = labels.get((int) least + offset - 1).getBytes(StandardCharsets.UTF_8);
                    out.putInt(text.length).put(text);
                }
            }
        }
        return out;
    }

    /** Follows {@link #dictionary}. */
    ByteBuffer codes() {
        levels();
        int bytes = entries > 1 << Byte.SIZE ? 2 : 1;
        out.put((byte) (bytes * Byte.SIZE));
        if (entries == 1) {
            varint(count * 2L);
            return out.put((byte) 0);
        }
        int groups = (count + 7) / 8;
        varint(groups * 2L + 1);
        int start = out.position();
        for (int at = 0; at < count; at++) {
            char code = codes[(int) (values[at] - least)];
            if (bytes == 1) {
                page[start + at] = (byte) code;
            } else {
                CHARS.set(page, start + 2 * at, code);
            }
        }
        return padded(start + count * bytes, start + groups * 8 * bytes);
    }

    ByteBuffer plain() {
        levels();
        out.asLongBuffer().put(values, 0, count);
        return out.position(out.position() + count * Long.BYTES);
    }

    ByteBuffer deltas() {
        levels();
        varint(DELTA_BLOCK);
        varint(1);
        varint(count);
        varint(Varints.zigzag(values[0]));
        for (int first = 1; first < count; first += DELTA_BLOCK) {
            deltaBlock(first, Math.min(count, first + DELTA_BLOCK));
        }
        return out;
    }

    private void deltaBlock(int first, int end) {
        long signs = 0;
        long sizes = 0;
        for (int at = first; at < end; at++) {
            long delta = values[at] - values[at - 1];
            signs |= delta;
            sizes |= delta ^ (delta >> 63);
        }
        int bytes = (Long.SIZE - Long.numberOfLeadingZeros(sizes) + (signs < 0 ? 1 : 0) + 7) / Byte.SIZE;
        long floor = signs < 0 ? -1L << (bytes * Byte.SIZE - 1) : 0;
        varint(Varints.zigzag(floor));
        int start = out.put((byte) (bytes * Byte.SIZE)).position();
        for (int at = first; at < end; at++) {
            LONGS.set(page, start + (at - first) * bytes, values[at] - values[at - 1] - floor);
        }
        padded(start + (end - first) * bytes, start + DELTA_BLOCK * bytes);
    }

    private ByteBuffer padded(int from, int to) {
        Arrays.fill(page, from, to, (byte) 0);
        return out.position(to);
    }

    /** Begins a page with the rows that are not null. */
    private void levels() {
        out.clear().putInt(0);
        if (count == 0 || count == rows) {
            varint(rows * 2L);
            out.put((byte) (count == 0 ? 0 : 1));
        } else {
            int groups = (rows + 7) / 8;
            varint(groups * 2L + 1);
            out.put(presence, 0, groups);
        }
        out.putInt(0, out.position() - Integer.BYTES);
    }

    private void varint(long value) {
        out.position(Varints.put(page, out.position(), value));
    }
}
