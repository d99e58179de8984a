package io.kestrel.protocol;

/** What an instrument, the venue or an account may do. The strictest of the three applies to a request. */
public enum TradingState {
    OPEN,
    /** Only cancel, reduce and cancel_all are taken. */
    CANCEL_ONLY,
    /** Every request is refused. Open orders stay. */
    HALTED;

    public boolean isStricterThan(TradingState other) {
        return compareTo(other) > 0;
    }

    public TradingState stricter(TradingState other) {
        return isStricterThan(other) ? this : other;
    }
}
