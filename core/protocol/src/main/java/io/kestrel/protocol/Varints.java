package io.kestrel.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Varints of up to four bytes, handled as one little-endian word. A loop over the bytes would end at a place that the
 * processor often guesses wrong. The wide methods do the same for eight bytes, for sequences and IDs, which outgrow four.
 */
public final class Varints {
    /** The room that writing any one number needs. */
    public static final int MAX_BYTES = 10;

    /** Values below 2 to this power fit. */
    public static final int BITS = 28;

    private static final int MORE = 0x80808080;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long WIDE_MORE = 0x8080808080808080L;
    private static final VarHandle WIDE_WORDS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Varints() {}

    /** Makes a number near zero a small one that is not negative: 0, -1, 1 and -2 become 0, 1, 2 and 3. */
    public static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    public static long unzigzag(long value) {
        return value >>> 1 ^ -(value & 1);
    }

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
        // Adding the upper bits to themselves opens a gap of one bit below them, and adding them thrice one of two.
        int spread = value + (value & -0x4000) * 3;
        spread += spread & 0x3F803F80;
        int zeros = Integer.numberOfLeadingZeros(spread | 1);
        WORDS.set(bytes, at, spread | 0x808080 >>> (zeros & 24));
        return at + Integer.BYTES - (zeros >>> 3);
    }

    /** The same for any number. */
    public static int put(byte[] bytes, int at, long value) {
        return value >>> BITS == 0 ? put(bytes, at, (int) value) : putByBytes(bytes, at, value);
    }

    /** The same for a number that nearly always fits one byte. */
    static int putSmall(byte[] bytes, int at, int value) {
        if (value >>> 7 != 0) {
            return putByBytes(bytes, at, value);
        }
        bytes[at] = (byte) value;
        return at + 1;
    }

    private static int putByBytes(byte[] bytes, int start, long value) {
        int at = start;
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
            bytes[at++] = (byte) (value | 0x80);
        }
        bytes[at] = (byte) value;
        return at + 1;
    }

    public static long wideWordAt(byte[] bytes, int at) {
        return (long) WIDE_WORDS.get(bytes, at);
    }

    public static int wideBytes(long word) {
        return (Long.numberOfTrailingZeros(~word & WIDE_MORE) >>> 3) + 1;
    }

    public static long decodeWide(long word) {
        long ends = ~word & WIDE_MORE;
        long own = word & (ends ^ (ends - 1));
        long pairs = (own & 0x007F007F007F007FL) | (own & 0x7F007F007F007F00L) >>> 1;
        long fours = (pairs & 0x00003FFF00003FFFL) | (pairs & 0x3FFF00003FFF0000L) >>> 2;
        return (fours & 0xFFFFFFFL) | (fours >>> Integer.SIZE) << BITS;
    }

    static int putWide(byte[] bytes, int at, long value) {
        if (value >>> (2 * BITS) != 0) {
            return putByBytes(bytes, at, value);
        }
        long spread = (value & 0xFFFFFFFL) | (value >>> BITS) << Integer.SIZE;
        spread += (spread & 0x0FFFC0000FFFC000L) * 3;
        spread += spread & 0x3F803F803F803F80L;
        int zeros = Long.numberOfLeadingZeros(spread | 1);
        WIDE_WORDS.set(bytes, at, spread | (WIDE_MORE >>> 8) >>> (zeros & 56));
        return at + Long.BYTES - (zeros >>> 3);
    }
}
