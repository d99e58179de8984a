package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.RemoteClock;

/**
 * How far a trader's steady clock is behind this process's monotonic one. A reading counts as having come at the earliest moment
 * that it can have, so no wait in this gateway lengthens a deadline. One that has waited on its way cannot either, once another has
 * shown a smaller lag. Until the first reading every deadline has passed.
 */
public final class TraderClock {
    /** Both bounds are let out a little faster than two clocks drift apart: about 250 parts in a million. */
    private static final int DRIFT_SHIFT = 12;

    /** A lag, and when it was noted. */
    private static final class Bound {
        long lagMs;
        long notedMs;

        long at(long nowMs) {
            return lagMs + (Math.max(0, nowMs - notedMs) >> DRIFT_SHIFT);
        }

        void set(long newLagMs, long nowMs) {
            lagMs = newLagMs;
            notedMs = nowMs;
        }
    }

    /** The greatest lag that a reading had at its earliest arrival, and the least at its latest. */
    private final Bound earliest = new Bound();

    private final Bound latest = new Bound();
    private boolean known;

    /** The reading reached the socket between {@code arrivedNs} and now. */
    public void onReading(long readingMs, long arrivedNs, long nowNs) {
        long nowMs = RemoteClock.millisOf(nowNs);
        long leastMs = RemoteClock.millisOf(arrivedNs) - readingMs;
        if (!known || leastMs >= earliest.at(nowMs)) {
            earliest.set(leastMs, nowMs);
        }
        if (!known || nowMs - readingMs <= latest.at(nowMs)) {
            latest.set(nowMs - readingMs, nowMs);
        }
        known = true;
    }

    /** How long it is from now until the trader's clock shows this time. */
    public long millisUntil(long timeMs, long nowNs) {
        long nowMs = RemoteClock.millisOf(nowNs);
        return known ? timeMs + Math.min(earliest.at(nowMs), latest.at(nowMs)) - nowMs : -1;
    }
}
