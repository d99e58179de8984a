package io.kestrel.replication.digest;

/**
 * This node's {@linkplain io.kestrel.replication.StateMachine#quickDigest quick digest} after each of its recent commands. The thread that applies
 * them writes beyond the last that was delivered, and the loop reads up to it.
 */
public final class Trail {
    /** More than the entries of the longest stretch, so that the two threads never meet. */
    private static final int KEPT = 1 << 13;

    private final long[] digests = new long[2 * KEPT];
    private long afterIndex;
    private long lastIndex;

    public void record(long index, long digest) {
        digests[slotOf(index)] = digest;
    }

    void onDelivered(long commandIndex) {
        lastIndex = commandIndex;
    }

    void restartAfter(long index) {
        afterIndex = index;
        lastIndex = 0;
    }

    /** The last command that is wholly applied, or 0 if none has been since a snapshot was loaded. */
    public long lastIndex() {
        return lastIndex;
    }

    public long lastDigest() {
        return digestAt(lastIndex);
    }

    boolean has(long commandIndex) {
        return commandIndex <= lastIndex && commandIndex > Math.max(afterIndex, lastIndex - KEPT);
    }

    public long digestAt(long commandIndex) {
        return digests[slotOf(commandIndex)];
    }

    private static int slotOf(long index) {
        return (int) index & (2 * KEPT - 1);
    }
}
