package io.kestrel.node.oms;

import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Which orders one matching group's receipts confirm, ahead of the state machine. A receipt says only "your next n", so this counts
 * along an unbroken run of blocks from one leader, and takes the count's start from the machine once that has applied one of them.
 */
final class ReceiptPlace {
    static final long UNKNOWN = -1;

    private static final int MOST_KEPT = 64;

    private record End(long receiptId, long counted) {}

    private final Epoch epoch;
    private final Deque<End> ends = new ArrayDeque<>();
    private Position tail;
    private long counted;
    private long startId = UNKNOWN;

    ReceiptPlace(Epoch epoch, Position after) {
        this.epoch = epoch;
        this.tail = after;
    }

    boolean isFollowedBy(Epoch sender, Position after) {
        return epoch.equals(sender) && tail.equals(after);
    }

    /** Counts a receipt. Returns the ID in the orders stream after which its orders lie, or {@link #UNKNOWN}. */
    long pass(int orders) {
        counted += orders;
        return startId == UNKNOWN ? UNKNOWN : startId + counted - orders;
    }

    void onBlockEnd(Position last) {
        tail = last;
        if (startId == UNKNOWN) {
            ends.addLast(new End(last.id(), counted));
            if (ends.size() > MOST_KEPT) {
                ends.removeFirst();
            }
        }
    }

    /** Whether {@link #onApplied} could tell it something new. */
    boolean isSought() {
        return !ends.isEmpty();
    }

    /** The machine has applied the receipts through one ID, and they confirm the orders through the other. */
    void onApplied(long receiptId, long answeredId) {
        for (End end : ends) {
            if (end.receiptId == receiptId) {
                startId = answeredId - end.counted;
                ends.clear();
                return;
            }
        }
    }
}
