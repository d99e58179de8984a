package io.kestrel.oms.tables;

import io.kestrel.protocol.shared.RequestId;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/**
 * Proves that a cancel is new although its ID is below the account's floor, which other accounts' traffic can bring within 15 s of the
 * present. A cancel is new if its order has had none, and a cancel-all if it is dated later than every earlier one.
 */
public final class LateCancels {
    /** Nothing is proved through this date: earlier rules noted no cancels, and an ID may have been cancelled itself. Zero at first. */
    private static final int UNNOTED_MS = 0;

    private static final int CANCEL_ALL_MS = 1;
    private static final int WORDS = 2;

    private final SharedAccounts accounts;
    private final SharedOrders orders;
    private final LongArray bySlot;

    LateCancels(Memory sinceRules8, SharedAccounts accounts, SharedOrders orders) {
        this.accounts = accounts;
        this.orders = orders;
        bySlot = sinceRules8.array(0);
    }

    /** Call it before any other method, for each ID that is not remembered. */
    public void onNewId(int slot, long timeMs) {
        bySlot.grow((slot + 1) * WORDS);
        if (bySlot.get(slot * WORDS + UNNOTED_MS) == 0) {
            boolean hasHadIds = accounts.bytes(slot) != 0 || accounts.floorMs(slot) != 0;
            bySlot.set(slot * WORDS + UNNOTED_MS, hasHadIds ? timeMs + RequestId.MOST_AHEAD_MS : 1);
        }
    }

    /** {@code order} is its target's row in {@link SharedOrders}. */
    public boolean isNewCancel(int slot, RequestId id, int order) {
        return wouldBeNoted(slot, id) && orders.isOpen(order) && !orders.hasHadCancel(order);
    }

    public boolean isNewCancelAll(int slot, RequestId id) {
        return wouldBeNoted(slot, id) && id.timeMs() > bySlot.get(slot * WORDS + CANCEL_ALL_MS);
    }

    public void onCancel(int order) {
        if (orders.isOpen(order)) {
            orders.noteCancel(order);
        }
    }

    /** Also for an unknown ID that a cancel names, since that may be a cancel-all's. */
    public void onCancelAll(int slot, RequestId id) {
        bySlot.set(slot * WORDS + CANCEL_ALL_MS, Math.max(id.timeMs(), bySlot.get(slot * WORDS + CANCEL_ALL_MS)));
    }

    /** The ID may be that of a cancel, which must then stay out for good. */
    public void onCancelledAhead(int slot, RequestId id) {
        bySlot.set(slot * WORDS + UNNOTED_MS, Math.max(id.timeMs(), bySlot.get(slot * WORDS + UNNOTED_MS)));
    }

    private boolean wouldBeNoted(int slot, RequestId id) {
        return id.timeMs() > Math.max(bySlot.get(slot * WORDS + UNNOTED_MS), accounts.recoveryFloorMs());
    }
}
