package io.kestrel.state;

/** A growable array of longs. */
public final class LongArray extends Region {
    private static final int MOST_COUNT_WORDS = 2048;

    LongArray() {}

    @Override
    boolean holdsCounts() {
        return super.holdsCounts() || words() <= MOST_COUNT_WORDS;
    }

    public int length() {
        return words();
    }

    public long get(int index) {
        return read(index);
    }

    /** Zero beyond the end. The index is not negative. */
    public long getOrZero(long index) {
        return index < words() ? read((int) index) : 0;
    }

    /** For a {@link Prefetcher}. */
    public long lineOf(int index) {
        return addressOf(index);
    }

    public void set(int index, long value) {
        write(index, value);
    }

    /** Returns the new value. */
    public long add(int index, long amount) {
        long value = read(index) + amount;
        write(index, value);
        return value;
    }

    /** The address of some words for {@link #putLong}, as from {@link Pool#edit}. */
    public long edit(int index, int count) {
        addressOf(index + count - 1);
        return editAt(index, count);
    }

    /** Makes the array at least this long. New words are zero. */
    public void grow(int minLength) {
        growTo(minLength);
    }
}
