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
    private long backlogSinceNs;
    private long behindSinceNs;
    private long resumedNs;
    private long shedNs;
    private int turnsBehind;
    private boolean backlogHadTurn;

    Lag(Overload overload, long nowNs) {
        this.overload = overload;
        openedNs = nowNs;
        resumedNs = shedNs = nowNs - Overload.STANDING_NS;
    }

    /** A request has had to wait, where none did. If the trader has only just been read again, it had waited before. */
    void onBacklog(long nowNs) {
        backlogSinceNs = nowNs;
        backlogHadTurn = false;
        if (nowNs - resumedNs > PATIENCE_NS) {
            behindSinceNs = nowNs;
            turnsBehind = 0;
        }
    }

    void onTurn() {
        backlogHadTurn = true;
        turnsBehind = Math.min(LEAST_TURNS, turnsBehind + 1);
    }

    void onResumed(long nowNs) {
        resumedNs = nowNs;
    }

    void onShed(long nowNs) {
        shedNs = nowNs;
    }

    boolean isBeingShed(long nowNs) {
        return overload.isOn() && nowNs - shedNs < Overload.STANDING_NS;
    }

    /** Whether a backlog, which is not empty, is to be shed now. */
    boolean isOverdue(int backlogBytes, long nowNs) {
        if (isBeingShed(nowNs)) {
            return (backlogHadTurn && nowNs - backlogSinceNs >= PATIENCE_NS) || backlogBytes >= PILE_BYTES;
        }
        return overload.explainsLag()
                && turnsBehind == LEAST_TURNS
                && nowNs - behindSinceNs >= Overload.STANDING_NS
                && nowNs - openedNs >= NEWCOMER_NS;
    }
}
