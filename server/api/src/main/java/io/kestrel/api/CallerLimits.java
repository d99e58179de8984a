package io.kestrel.api;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Each caller's share: a rate, twice that in a burst, and a few calls at once. For any thread. */
final class CallerLimits {
    static final int CALLS_AT_ONCE = 4;

    /** The one that has been quiet longest is forgotten. */
    private static final int MOST_CALLERS = 100_000;

    private static final long BURST_NS = 2_000_000_000;

    private final long gapNs;
    private final Map<Object, Share> shares = new LinkedHashMap<>(16, 0.75f, true);

    /** Each has its own calls at once, so that those which wait for a lost group keep out no order, and orders no cancel. */
    enum Kind {
        CANCEL,
        ORDER,
        OTHER
    }

    /** The calls of one kind that a caller has open. */
    static final class Open {
        private int count;
    }

    /** One caller's. */
    private static final class Share {
        /** When its calls so far would have been spread out at the rate. */
        private long paidUpNs;

        private final Map<Kind, Open> open = new EnumMap<>(Kind.class);
    }

    CallerLimits(int callsASecond) {
        gapNs = 1_000_000_000L / callsASecond;
    }

    /** Counts a call of a key's identity or of an address, or refuses it. */
    synchronized Open admit(Object caller, Kind kind, long nowNs) {
        Share share = shares.get(caller);
        if (share == null) {
            share = new Share();
            share.paidUpNs = nowNs;
            shares.put(caller, share);
            if (shares.size() > MOST_CALLERS) {
                shares.remove(shares.keySet().iterator().next());
            }
        }
        long aheadNs = Math.max(0, share.paidUpNs - nowNs) + gapNs;
        if (aheadNs > BURST_NS) {
            throw new Refusal(429, "a caller may make " + 1_000_000_000L / gapNs + " calls a second");
        }
        Open open = share.open.computeIfAbsent(kind, first -> new Open());
        if (open.count == CALLS_AT_ONCE) {
            throw new Refusal(429, "a caller may have " + CALLS_AT_ONCE + " calls at once");
        }
        share.paidUpNs = nowNs + aheadNs;
        open.count++;
        return open;
    }

    synchronized void onDone(Open open) {
        open.count--;
    }
}
