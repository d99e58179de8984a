package io.kestrel.state;

import static java.util.Objects.requireNonNull;

import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An array of longs that grows a page at a time, so growing never copies more than one page. */
public final class LongArray {
    static final int PAGE_SHIFT = 15;
    static final int PAGE_WORDS = 1 << PAGE_SHIFT;
    private static final int MIN_WORDS = 8;

    private long[][] pages = {new long[MIN_WORDS]};
    private long capacity = MIN_WORDS;
    private int length;

    long digest;

    /** While an image is being read, it still needs the words below this index. */
    int uncopiedWords;

    MemoryImage.@Nullable Part imagePart;

    LongArray() {}

    public int length() {
        return length;
    }

    public long get(int index) {
        return pages[index >>> PAGE_SHIFT][index & (PAGE_WORDS - 1)];
    }

    public void set(int index, long value) {
        if (index < uncopiedWords) {
            requireNonNull(imagePart).beforeWrite(index);
        }
        pages[index >>> PAGE_SHIFT][index & (PAGE_WORDS - 1)] = value;
        digest = Long.rotateLeft(digest, 7) + (value + index) * 0x9E3779B97F4A7C15L;
    }

    /** Returns the new value. */
    public long add(int index, long amount) {
        long value = get(index) + amount;
        set(index, value);
        return value;
    }

    /** Makes the array at least this long. New words are zero. */
    public void grow(int minLength) {
        length = Math.max(length, minLength);
        while (capacity < length) {
            if (capacity < PAGE_WORDS) {
                capacity *= 2;
                pages[0] = Arrays.copyOf(pages[0], (int) capacity);
            } else {
                int page = (int) (capacity >>> PAGE_SHIFT);
                if (page == pages.length) {
                    pages = Arrays.copyOf(pages, 2 * page);
                }
                pages[page] = new long[PAGE_WORDS];
                capacity += PAGE_WORDS;
            }
        }
    }

    long bytes() {
        return capacity * Long.BYTES;
    }

    /** Copies words of one page out. */
    void copyTo(int index, int count, LongBuffer to) {
        to.put(pages[index >>> PAGE_SHIFT], index & (PAGE_WORDS - 1), count);
    }

    /** Copies words of one page in. */
    void copyFrom(int index, int count, LongBuffer from) {
        from.get(pages[index >>> PAGE_SHIFT], index & (PAGE_WORDS - 1), count);
    }
}
