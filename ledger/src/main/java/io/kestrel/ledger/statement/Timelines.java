package io.kestrel.ledger.statement;

import org.agrona.collections.Long2ObjectHashMap;

/** A {@link Timeline} for each stream and each group whose clocks date it. */
final class Timelines {
    private final Long2ObjectHashMap<Timeline> timelines = new Long2ObjectHashMap<>();

    Timeline ofChanges(int omsGroup) {
        return ofTrades(omsGroup, 0);
    }

    Timeline ofTrades(int omsGroup, int matchingGroup) {
        return timelines.computeIfAbsent((long) omsGroup << Integer.SIZE | matchingGroup, key -> new Timeline());
    }

    /** See {@link Timeline#settle}. */
    boolean settle(long nowMs) {
        boolean moved = false;
        for (Timeline timeline : timelines.values()) {
            moved |= timeline.settle(nowMs);
        }
        return moved;
    }
}
