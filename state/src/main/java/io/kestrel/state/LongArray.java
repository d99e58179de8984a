package io.kestrel.state;

import static java.util.Objects.requireNonNull;

import java.lang.ref.Cleaner;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * A growable array of longs outside the heap, so the collector never copies it. It starts on a cache line, and can also
 * be read as twice as many ints. It is one block from the C allocator, which grows a large block by remapping its pages
 * and backs only those that have been touched.
 */
public final class LongArray {
    /** So that the index of every int fits in an int. */
    public static final int MAX_LENGTH = Integer.MAX_VALUE / 2;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int ZEROING_STEP_WORDS = 512;
    private static final Cleaner CLEANER = Cleaner.create();

    private final Allocation allocation = new Allocation();
    private long address;
    private int length;
    private int zeroedWords;
    private int capacity;

    long digest;

    /** While an image is being read, it still needs the words below this index. */
    int uncopiedWords;

    MemoryImage.@Nullable Part imagePart;

    LongArray() {
        CLEANER.register(this, allocation);
    }

    public int length() {
        return length;
    }

    public long get(int index) {
        return UnsafeApi.getLong(addressOf(index));
    }

    public void set(int index, long value) {
        long at = addressOf(index);
        beforeWrite(index, value);
        UnsafeApi.putLong(at, value);
    }

    /** Returns the new value. */
    public long add(int index, long amount) {
        long value = get(index) + amount;
        set(index, value);
        return value;
    }

    public int getInt(int intIndex) {
        return UnsafeApi.getInt(addressOfInt(intIndex));
    }

    public void setInt(int intIndex, int value) {
        long at = addressOfInt(intIndex);
        beforeWrite(intIndex >>> 1, value);
        UnsafeApi.putInt(at, value);
    }

    /** How many of these words are at most {@code key}, without a branch. The key is negative and no word is positive. */
    int countAtMost(int index, int count, long key) {
        long start = addressOf(index + count - 1) - bytes(count - 1);
        long above = 0;
        for (int at = 0; at < count; at++) {
            above += (key - UnsafeApi.getLong(start + bytes(at))) >>> 63;
        }
        return count - (int) above;
    }

    int countIntsAtMost(int intIndex, int count, int key) {
        long start = addressOfInt(intIndex + count - 1) - (count - 1L) * Integer.BYTES;
        int above = 0;
        for (int at = 0; at < count; at++) {
            above += (key - UnsafeApi.getInt(start + (long) at * Integer.BYTES)) >>> 31;
        }
        return count - above;
    }

    /** Makes the array at least this long. New words are zero. */
    public void grow(int minLength) {
        if (minLength > zeroedWords) {
            reserve(minLength);
            int end = Math.min(capacity, minLength + ZEROING_STEP_WORDS);
            UnsafeApi.setMemory(address + bytes(zeroedWords), bytes(end - zeroedWords), (byte) 0);
            zeroedWords = end;
        }
        length = Math.max(length, minLength);
    }

    /** Grows without zeroing, for a caller that then writes every word. */
    void growUnzeroed(int minLength) {
        reserve(minLength);
        zeroedWords = Math.max(zeroedWords, minLength);
        length = Math.max(length, minLength);
    }

    long touchedBytes() {
        return bytes(zeroedWords);
    }

    void copyTo(int index, int count, MutableDirectBuffer to, int offset) {
        to.boundsCheck(offset, count * Long.BYTES);
        long from = address + bytes(Objects.checkFromIndexSize(index, count, length));
        UnsafeApi.copyMemory(null, from, to.byteArray(), to.addressOffset() + offset, bytes(count));
    }

    void copyFrom(int index, int count, DirectBuffer from) {
        from.boundsCheck(0, count * Long.BYTES);
        long to = address + bytes(Objects.checkFromIndexSize(index, count, length));
        UnsafeApi.copyMemory(from.byteArray(), from.addressOffset(), null, to, bytes(count));
    }

    private void beforeWrite(int index, long value) {
        if (index < uncopiedWords) {
            requireNonNull(imagePart).beforeWrite(index);
        }
        digest = Long.rotateLeft(digest, 7) + (value + index) * 0x9E3779B97F4A7C15L;
    }

    private long addressOf(int index) {
        return address + bytes(Objects.checkIndex(index, length));
    }

    private long addressOfInt(int intIndex) {
        return address + (long) Objects.checkIndex(intIndex, 2 * length) * Integer.BYTES;
    }

    private void reserve(int words) {
        if (words <= capacity) {
            return;
        }
        if (words > MAX_LENGTH) {
            throw new IllegalStateException("an array of state has reached its limit of " + MAX_LENGTH + " words");
        }
        int larger = (int) Math.min(MAX_LENGTH, 2L * words);
        long padding = address - allocation.start;
        allocation.start = UnsafeApi.reallocateMemory(allocation.start, bytes(larger) + CACHE_LINE_BYTES);
        capacity = larger;
        address = (allocation.start + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
        if (address != allocation.start + padding) {
            UnsafeApi.copyMemory(allocation.start + padding, address, touchedBytes());
        }
    }

    private static long bytes(int words) {
        return (long) words * Long.BYTES;
    }

    private static final class Allocation implements Runnable {
        volatile long start;

        @Override
        public void run() {
            UnsafeApi.freeMemory(start);
        }
    }
}
