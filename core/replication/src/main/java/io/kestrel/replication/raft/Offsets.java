package io.kestrel.replication.raft;

/** What a time can be, as the least and the most that it is ahead of this host's monotonic clock. */
record Offsets(long leastMs, long mostMs) {
    static Offsets exactly(long offsetMs) {
        return new Offsets(offsetMs, offsetMs);
    }

    long nearestTo(long offsetMs) {
        return Math.max(leastMs, Math.min(mostMs, offsetMs));
    }

    /** What the later of two times can be. */
    Offsets later(Offsets others) {
        return new Offsets(Math.max(leastMs, others.leastMs), Math.max(mostMs, others.mostMs));
    }

    /** How far the others lie ahead of these, or behind them. Zero if they overlap. */
    long distanceTo(Offsets others) {
        return Math.max(0, others.leastMs - mostMs) + Math.min(0, others.mostMs - leastMs);
    }

    /** Those of the others that are nearest: the overlap, or else one end. */
    Offsets nearestOf(Offsets others) {
        return new Offsets(others.nearestTo(leastMs), others.nearestTo(mostMs));
    }
}
