package io.kestrel.gateway.session.submit;

/**
 * How long one trader's requests have been waiting for their turns. Turns are equal, so a trader that an {@link Overload} has kept
 * behind for a whole second sends more than its share. It is then heavy, and what its turns do not take in time is shed.
 */
final class Lag {
    private static final long MILLI_NS = 1_000_000;

    /** How long a heavy trader's requests wait for their turns, and so how long a cancel waits behind them. */
    private static final long PATIENCE_NS = 50 * MILLI_NS;

    /** So much at once comes from a pile in the trader's socket, and has waited there. */
    private static final int PILE_BYTES = 32 << 10;

    /** A trader that logs on may bring all that it could not send to a gateway which has failed. */
    private static final long NEWCOMER_NS = 5_000 * MILLI_NS;

    /** A wait without so many turns says nothing of the trader. */
    private static final int LEAST_TURNS = 4;

    private final Overload overload;
    private final long openedNs;
    private final Excuse excuse;
    private Excuse.Stall knownStall;
    private long backlogSinceNs;
    private long behindSinceNs;
    private long resumedNs;
    private long shedNs;
    private int turnsBehind;

    Lag(Overload overload, long nowNs) {
        this.overload = overload;
        openedNs = nowNs;
        resumedNs = shedNs = nowNs - Overload.STANDING_NS;
        excuse = new Excuse(nowNs);
        knownStall = overload.lastStall();
    }

    /** A request has had to wait, where none did. If the trader has only just been read again, it had waited before. */
    void onBacklog(long nowNs) {
        backlogSinceNs = nowNs;
        if (nowNs - resumedNs > PATIENCE_NS) {
            behindSinceNs = nowNs;
            turnsBehind = 0;
        }
    }

    void onTurn() {
        turnsBehind = Math.min(LEAST_TURNS, turnsBehind + 1);
    }

    void onResumed(long nowNs) {
        resumedNs = nowNs;
    }

    /** The whole backlog is to be shed, so what is left then will have come later. */
    void onOverdue(long nowNs) {
        backlogSinceNs = nowNs;
    }

    void onShed(long nowNs) {
        shedNs = nowNs;
    }

    boolean isBeingShed(long nowNs) {
        if (!overload.isOn()) {
            return false;
        }
        noticeStall();
        return nowNs - shedNs < Overload.STANDING_NS;
    }

    /** A fault within an overload makes no light trader heavy, and no heavy one light. */
    private void noticeStall() {
        Excuse.Stall stall = overload.lastStall();
        if (!stall.equals(knownStall)) {
            knownStall = stall;
            if (stall.startNs() - shedNs >= Overload.STANDING_NS) {
                excuse.onStall(stall, behindSinceNs);
            } else if (shedNs - stall.startNs() < stall.lengthNs()) {
                shedNs = stall.startNs() + stall.lengthNs();
            }
        }
    }

    /** Whether a backlog, which is not empty, is to be shed now. One that its next turn would take whole is within the trader's share. */
    boolean isOverdue(int beyondTurnBytes, long nowNs) {
        if (isBeingShed(nowNs)) {
            return (beyondTurnBytes > 0 && nowNs - backlogSinceNs >= PATIENCE_NS) || beyondTurnBytes >= PILE_BYTES;
        }
        return overload.explainsLag()
                && turnsBehind == LEAST_TURNS
                && nowNs - behindSinceNs >= Overload.STANDING_NS
                && excuse.hasBeenOverFor(Overload.STANDING_NS, nowNs)
                && nowNs - openedNs >= NEWCOMER_NS;
    }
}
