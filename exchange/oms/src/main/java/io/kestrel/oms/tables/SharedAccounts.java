package io.kestrel.oms.tables;

import io.kestrel.protocol.Feature;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/**
 * Which accounts are shared, and each one's floor: the date through which it takes no ID that it does not remember. Every ID that has been
 * decided is either in {@link RequestIds} or not above the floor, whatever the clocks do. See journal/shared-accounts.md.
 */
public final class SharedAccounts {
    private static final int SHARED = 0;
    private static final int FLOOR_MS = 1;
    private static final int RECENT_IDS = 2;
    private static final int BYTES = 3;
    private static final int WORDS = 4;

    private final LongArray bySlot;

    /** The floor that the latest restore or forced admission has set for every account. */
    private final LongArray recoveryFloorMs;

    /** By slot: the highest floor that an operator has lowered. */
    private final LongArray loweredFromMs;

    private final VenueTable venue;

    SharedAccounts(Memory sinceRules7, Memory sinceRules8, VenueTable venue) {
        this.venue = venue;
        loweredFromMs = sinceRules8.array(0);
        bySlot = sinceRules7.array(0);
        recoveryFloorMs = sinceRules7.array(1);
    }

    public boolean isShared(int slot) {
        return get(slot, SHARED) != 0;
    }

    public void setShared(int slot, boolean shared) {
        bySlot.grow((slot + 1) * WORDS);
        bySlot.set(slot * WORDS + SHARED, shared ? 1 : 0);
        raiseFloor(slot, recoveryFloorMs());
    }

    public long floorMs(int slot) {
        return get(slot, FLOOR_MS);
    }

    public void raiseFloor(int slot, long timeMs) {
        if (timeMs > floorMs(slot)) {
            bySlot.grow((slot + 1) * WORDS);
            bySlot.set(slot * WORDS + FLOOR_MS, timeMs);
        }
    }

    /** Only a date that has been set back leaves a floor beyond what a recovery would set now. */
    public void forgetFuture(int slot, long timeMs) {
        if (floorMs(slot) > timeMs + RequestId.MOST_AHEAD_MS) {
            if (venue.has(Feature.KEEPING_FUTURE_IDS)) {
                loweredFromMs.grow(slot + 1);
                loweredFromMs.set(slot, Math.max(loweredFromMs(slot), floorMs(slot)));
            }
            bySlot.set(slot * WORDS + FLOOR_MS, timeMs);
        }
    }

    /** IDs through this date may have been used and forgotten, although they are above the floor. */
    public long loweredFromMs(int slot) {
        return slot < loweredFromMs.length() ? loweredFromMs.get(slot) : 0;
    }

    public long recoveryFloorMs() {
        return recoveryFloorMs.get(0);
    }

    /** The lost entries may have decided any ID that could have been taken until now. */
    public void onRecovery(long timeMs) {
        recoveryFloorMs.set(0, Math.max(recoveryFloorMs(), timeMs + RequestId.MOST_AHEAD_MS));
        for (int slot = 1; slot < bySlot.length() / WORDS; slot++) {
            raiseFloor(slot, recoveryFloorMs());
        }
    }

    long recentIds(int slot) {
        return get(slot, RECENT_IDS);
    }

    void countRecentIds(int slot, int change) {
        bySlot.add(slot * WORDS + RECENT_IDS, change);
    }

    /** What its IDs and their orders take of the notes' room. */
    long bytes(int slot) {
        return get(slot, BYTES);
    }

    void countBytes(int slot, int change) {
        bySlot.add(slot * WORDS + BYTES, change);
    }

    private long get(int slot, int word) {
        return slot * WORDS < bySlot.length() ? bySlot.get(slot * WORDS + word) : 0;
    }
}
