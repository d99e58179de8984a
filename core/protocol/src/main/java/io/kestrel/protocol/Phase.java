package io.kestrel.protocol;

/** How an instrument matches the orders that its {@link TradingState} lets in. The order of the constants is the wire format. */
public enum Phase {
    CONTINUOUS,
    /** Every order is post-only. */
    POST_ONLY,
    /** Orders rest even if they cross, and trade at one price when the auction ends. */
    AUCTION
}
