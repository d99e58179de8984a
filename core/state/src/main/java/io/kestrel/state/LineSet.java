package io.kestrel.state;

import java.util.Arrays;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** A bit for each 64-byte line of an array. With a {@link java.util.BitSet}, applying took a sixth longer. */
final class LineSet {
    static final int LINE_WORDS = 8;
    static final int LINE_SHIFT = 3;
    private static final int WORD_SHIFT = 6;
    private static final long FIRST_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    long[] bits = new long[0];

    /** Negative unless some {@link #bits} are sure to have the lines of these words, of which the first must be within their room. */
    static int surplus(long[] bits, int index, int count) {
        int first = index >>> LINE_SHIFT;
        long found = UnsafeApi.getLong(bits, FIRST_OFFSET + (long) (first >>> WORD_SHIFT) * Long.BYTES) >>> first;
        return Long.numberOfTrailingZeros(~found)
                - (((index & (LINE_WORDS - 1)) + count + LINE_WORDS - 1) >>> LINE_SHIFT);
    }

    /** Leaves it empty, with room for so many lines. */
    void reset(int lines) {
        if (bits.length > lines >>> WORD_SHIFT) {
            Arrays.fill(bits, 0);
        } else {
            bits = new long[lengthFor(lines)];
        }
    }

    /** So that a growing array seldom needs a new one. */
    private static int lengthFor(int lines) {
        return (lines >>> WORD_SHIFT) * 9 / 8 + 1;
    }

    boolean has(int line) {
        return (bits[line >>> WORD_SHIFT] & (1L << line)) != 0;
    }

    void add(int line) {
        bits[line >>> WORD_SHIFT] |= 1L << line;
    }

    /** Makes room if need be. */
    void addRange(int from, int end) {
        if (bits.length <= end >>> WORD_SHIFT) {
            bits = Arrays.copyOf(bits, lengthFor(end));
        }
        for (int line = from; line < end; line = (line | (Long.SIZE - 1)) + 1) {
            bits[line >>> WORD_SHIFT] |= (-1L >>> -Math.min(end - line, Long.SIZE)) << line;
        }
    }

    /** The highest line below {@code end} that this lacks and the other has, or -1. Null stands for all lines. */
    int highestLackingOf(@Nullable LineSet other, int end) {
        for (int line = end - 1; line >= 0; line = (line & -Long.SIZE) - 1) {
            int at = line >>> WORD_SHIFT;
            long found = (~bits[at] & (other == null ? -1 : other.bits[at])) << ~line;
            if (found != 0) {
                return line - Long.numberOfLeadingZeros(found);
            }
        }
        return -1;
    }
}
