package io.kestrel.replication.digest;

/**
 * This node's {@linkplain io.kestrel.replication.StateMachine#quickDigest quick digest} after each of its recent entries. The thread that applies
 * commands writes beyond the last that the loop has collected, and the loop reads up to it.
 */
public final class Trail {
    /** More than the entries of the longest stretch, so that the two threads never meet. */
    private static final int KEPT = 1 << 13;

    private final long[] digests = new long[2 * KEPT];
    private long afterIndex;
    private long lastIndex;
    private long throughIndex;

    public void record(long index, long digest) {
        digests[slotOf(index)] = digest;
    }

    void onApplied(long commandIndex) {
        lastIndex = commandIndex;
        throughIndex = commandIndex;
    }

    /** A peer's snapshot may end at a check, and its digest then comes under that index. */
    void onCheck(long index, long digest) {
        record(index, digest);
        throughIndex = index;
    }

    /** Forgets the entries after {@code index}, of which the last command is {@code commandIndex}. */
    void rewindTo(long index, long commandIndex) {
        lastIndex = commandIndex;
        throughIndex = index;
    }

    void restartAt(long index, long digest) {
        restartAfter(index - 1);
        record(index, digest);
        onApplied(index);
    }

    void restartAfter(long index) {
        afterIndex = index;
        lastIndex = 0;
        throughIndex = 0;
    }

    /** The last command that is wholly applied. Before the first, it is the end of an agreed snapshot, or 0. */
    public long lastIndex() {
        return lastIndex;
    }

    public long lastDigest() {
        return digestAt(lastIndex);
    }

    /** The last entry of any kind that has a digest here. */
    long throughIndex() {
        return throughIndex;
    }

    boolean has(long index) {
        return index <= throughIndex && index > Math.max(afterIndex, throughIndex - KEPT);
    }

    public long digestAt(long index) {
        return digests[slotOf(index)];
    }

    private static int slotOf(long index) {
        return (int) index & (2 * KEPT - 1);
    }
}
