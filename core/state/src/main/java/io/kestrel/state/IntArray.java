package io.kestrel.state;

/** A growable array of ints, for the heads of lists. */
public final class IntArray extends Region {
    public IntArray(Memory memory, int length) {
        memory.add(this, (length + 1) / 2);
    }

    /** Always even. */
    public int length() {
        return 2 * words();
    }

    public int get(int index) {
        return Fields.getInt(addressOf(index >> 1), index & 1);
    }

    /** For a {@link Prefetcher}. */
    public long lineOf(int index) {
        return addressOf(index >> 1);
    }

    public void set(int index, int value) {
        putInt(editAt(index >> 1, 1), index & 1, value);
    }

    /** Makes the array at least this long. New ints are zero. */
    public void grow(int minLength) {
        growTo((minLength + 1) / 2);
    }
}
