package io.kestrel.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Varints of up to four bytes, handled as one little-endian word. A loop over the bytes would end at a place that the
 * processor often guesses wrong.
 */
public final class Varints {
    /** Values below 2 to this power fit. */
    public static final int BITS = 28;

    private static final int MORE = 0x80808080;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Varints() {}

    public static int wordAt(byte[] bytes, int at) {
        return (int) WORDS.get(bytes, at);
    }

    /** The length of the varint that starts a word, or five if it goes on beyond the word. */
    public static int bytes(int word) {
        return (Integer.numberOfTrailingZeros(~word & MORE) >>> 3) + 1;
    }

    public static int decode(int word) {
        int ends = ~word & MORE;
        int own = word & (ends ^ (ends - 1));
        int pairs = (own & 0x007F007F) | (own & 0x7F007F00) >>> 1;
        return (pairs & 0x3FFF) | (pairs >>> 16) << 14;
    }

    /** Overwrites four bytes, and returns where the varint ends. */
    public static int put(byte[] bytes, int at, int value) {
        // Adding the upper bits to themselves opens a gap of one bit below them.
        int spread = value + (value & -0x80);
        spread += spread & -0x8000;
        spread += spread & -0x800000;
        int lastByteShift = (Integer.numberOfLeadingZeros(spread | 1) ^ 31) & 24;
        WORDS.set(bytes, at, spread | (MORE & ((1 << lastByteShift) - 1)));
        return at + (lastByteShift >>> 3) + 1;
    }
}
