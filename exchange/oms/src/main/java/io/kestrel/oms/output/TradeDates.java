package io.kestrel.oms.output;

/**
 * How one matching group's time, which dates its trades, has compared with this group's in the entries that this process has applied.
 * It is no part of the state, so the machine may decide nothing by it.
 */
public final class TradeDates {
    private long agreedSequence;
    private long agreedMs;
    private long aheadSequence;
    private long aheadMs;
    private long aheadByMs;

    /** The end of the last receipt whose time was this group's too. */
    public long agreedSequence() {
        return agreedSequence;
    }

    /** When that was, by this group's time. */
    public long agreedMs() {
        return agreedMs;
    }

    /** Of the last fill that was dated ahead of this group's time. */
    public long aheadSequence() {
        return aheadSequence;
    }

    /** When that came, by this group's time. */
    public long aheadMs() {
        return aheadMs;
    }

    public long aheadByMs() {
        return aheadByMs;
    }

    public void onFill(long sequence, long theirMs, long ownMs) {
        if (theirMs - ownMs > Closings.MAX_SKEW_MS) {
            aheadSequence = sequence;
            aheadMs = ownMs;
            aheadByMs = theirMs - ownMs;
        }
    }

    void onReceipt(long lastSequence, long theirMs, long ownMs) {
        if (Math.abs(theirMs - ownMs) <= Closings.MAX_SKEW_MS) {
            agreedSequence = lastSequence;
            agreedMs = ownMs;
        }
    }
}
