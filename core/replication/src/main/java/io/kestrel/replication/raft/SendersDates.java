package io.kestrel.replication.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The dates that other groups have lately given in their calls to this leader. */
final class SendersDates {
    private static final long FORGET_AFTER_MS = 3_000;

    /** {@code doubtMs} is how much later the sender thinks that it may be. */
    private record Told(Offsets date, long doubtMs, long heardMs) {}

    private final Map<String, Told> bySender = new HashMap<>();

    void put(String sender, Offsets date, long doubtMs, long nowMs) {
        bySender.put(sender, new Told(date, doubtMs, nowMs));
    }

    void forgetSilent(long nowMs) {
        bySender.values().removeIf(told -> nowMs - told.heardMs > FORGET_AFTER_MS);
    }

    void clear() {
        bySender.clear();
    }

    /** The latest of the dates that lie within so much of another. */
    Optional<Offsets> latestNear(Offsets other, long withinMs) {
        Offsets latest = null;
        for (Told told : bySender.values()) {
            if (Math.abs(other.distanceTo(told.date)) <= withinMs) {
                latest = latest == null ? told.date : latest.later(told.date);
            }
        }
        return Optional.ofNullable(latest);
    }

    /** How far the date that is furthest from another lies ahead of it, or behind it. */
    long furthestFrom(Offsets other) {
        long furthestMs = 0;
        for (Told told : bySender.values()) {
            long distanceMs = other.distanceTo(told.date);
            furthestMs = Math.abs(distanceMs) > Math.abs(furthestMs) ? distanceMs : furthestMs;
        }
        return furthestMs;
    }

    /** The latest that the date can be, by this offset or by any sender. */
    long latestOffsetMs(long ownMs) {
        long latestMs = ownMs;
        for (Told told : bySender.values()) {
            latestMs = Math.max(latestMs, told.date.nearestTo(ownMs) + told.doubtMs);
        }
        return latestMs;
    }
}
