package io.kestrel.state;

/** A growable array of longs. */
public final class LongArray extends Region {
    LongArray() {}

    public int length() {
        return words();
    }

    public long get(int index) {
        return read(index);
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

    /** Makes the array at least this long. New words are zero. */
    public void grow(int minLength) {
        growTo(minLength);
    }
}
