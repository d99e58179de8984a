package io.kestrel.gateway.session.submit;

import org.agrona.collections.LongArrayQueue;

/**
 * How much a loop may have unconfirmed. Cancels stand in the leader's queue too, so while that queue stands, the window shrinks until it only
 * keeps the leader busy. The rest waits in the backlogs, which take turns.
 */
final class Window {
    /** The wait in the leader that it aims at. */
    static final int LEADERS_WAIT_MS = 15;

    private static final int LEAST_BYTES = 8 << 10;

    /** Shed requests are quick to apply, and take this part of their size from a window that has shrunk. */
    private static final int SHED_PARTS = 16;

    private final int mostBytes;
    private int bytes;

    /** It changes once for each round trip, which ends when so much has ever been confirmed. */
    private long resizesAtBytes;

    /** For each unconfirmed run: where it ends among all that was ever submitted, and then how much of it is not counted. */
    private final LongArrayQueue runs = new LongArrayQueue();

    private long uncountedBytes;

    Window(int mostBytes) {
        this.mostBytes = mostBytes;
        bytes = mostBytes;
    }

    boolean hasRoom(int usedBytes) {
        return usedBytes < mostBytes && usedBytes - uncountedBytes < bytes;
    }

    boolean isRoomy(int usedBytes) {
        return usedBytes < bytes / 4;
    }

    void onShed(int runBytes, long everSubmittedBytes) {
        int uncounted = runBytes - runBytes / SHED_PARTS;
        runs.addLong(everSubmittedBytes);
        runs.addLong(uncounted);
        uncountedBytes += uncounted;
    }

    /** Call it once the bytes have been taken off. */
    void onConfirmed(int confirmedBytes, int waitedMs, boolean queueStands, Unconfirmed unconfirmed) {
        if (!queueStands) {
            bytes = mostBytes;
        } else if (unconfirmed.everConfirmedBytes() > resizesAtBytes) {
            resizesAtBytes = unconfirmed.everConfirmedBytes() + unconfirmed.bytes();
            resize(waitedMs, (int) Math.min(bytes, unconfirmed.bytes() + confirmedBytes - uncountedBytes));
        }
        while (!runs.isEmpty() && runs.peekLong() <= unconfirmed.everConfirmedBytes()) {
            runs.pollLong();
            uncountedBytes -= runs.pollLong();
        }
    }

    private void resize(int waitedMs, int usedBytes) {
        if (waitedMs <= LEADERS_WAIT_MS) {
            bytes = Math.min(mostBytes, bytes + bytes / 8);
        } else {
            bytes = Math.max(LEAST_BYTES, usedBytes - usedBytes / (waitedMs > 4 * LEADERS_WAIT_MS ? 2 : 8));
        }
    }
}
