package io.kestrel.gateway.session;

import io.kestrel.platform.Allowance;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Outcome;

/**
 * How often one account may log on, and cause work that leads to nothing. It outlives the account's connections. An
 * account that is over its share waits, because a refusal would be one more report to keep.
 */
final class AccountShare {
    private static final long SECOND_NS = 1_000_000_000;
    private static final long LOGON_NS = SECOND_NS / 50;
    private static final long WASTE_NS = SECOND_NS / 1_000;

    private final Platform platform;
    private final Allowance logons;
    private final Allowance waste;

    AccountShare(Platform platform) {
        this.platform = platform;
        this.logons = new Allowance(platform.nanoTime(), 2 * SECOND_NS, SECOND_NS);
        this.waste = new Allowance(platform.nanoTime(), 5 * SECOND_NS, 2 * SECOND_NS);
    }

    /** Counts a logon and returns zero, or returns how long it must wait before it asks again. */
    long admitLogon() {
        long nowNs = platform.nanoTime();
        long waitNs = logons.waitNs(nowNs);
        if (waitNs == 0) {
            logons.spend(nowNs, LOGON_NS);
        }
        return waitNs;
    }

    void onWaste() {
        waste.spend(platform.nanoTime(), WASTE_NS);
    }

    boolean isWasteful() {
        return waste.isSpent(platform.nanoTime());
    }

    /** Whether a refusal is the trader's own doing, rather than the venue's. */
    static boolean isOwnFault(Outcome refusal) {
        return refusal != Outcome.CANCEL_ONLY && refusal != Outcome.HALTED && refusal != Outcome.OVERLOADED;
    }
}
