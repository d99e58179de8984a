package io.kestrel.fix;

import java.util.function.LongSupplier;

/**
 * Says when to answer a trader's Logout. Every request before it must have come and be applied first. The trader then gets
 * a moment to confirm its messages, so that a reset need repeat nothing.
 */
final class Farewell {
    /** Engines commonly wait 2 s for the answer. */
    private static final long PATIENCE_NS = 1_000_000_000;

    private static final long GAP_PATIENCE_NS = 2_000_000_000;

    private final SessionStore store;
    private final LongSupplier probe;
    private boolean waiting;
    private long sinceNs;
    private long probedIndex;
    private int missingSequence;
    private long missingSinceNs;

    /** {@code probe} asks the trader to confirm every message, and returns the index of the last. */
    Farewell(SessionStore store, LongSupplier probe) {
        this.store = store;
        this.probe = probe;
    }

    /** Whether the trader has stopped filling a gap before its Logout, so that the connection must end with no answer. */
    boolean isInVain(int logoutSequence, boolean allApplied, long nowNs) {
        int next = store.getNextTargetMsgSeqNum();
        if (next != missingSequence || !allApplied) {
            missingSequence = next;
            missingSinceNs = nowNs;
        }
        return next <= logoutSequence && nowNs - missingSinceNs >= GAP_PATIENCE_NS;
    }

    boolean isDue(int logoutSequence, boolean allApplied, long nowNs) {
        if (!allApplied || store.getNextTargetMsgSeqNum() <= logoutSequence) {
            waiting = false;
            return false;
        }
        if (!waiting) {
            waiting = true;
            sinceNs = nowNs;
            probedIndex = store.isAllConfirmed() ? 0 : probe.getAsLong();
        }
        return !store.hasUnconfirmedBefore(probedIndex + 1) || nowNs - sinceNs >= PATIENCE_NS;
    }
}
