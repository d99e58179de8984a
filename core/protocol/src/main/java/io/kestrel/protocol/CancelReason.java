package io.kestrel.protocol;

import java.util.Locale;

/** Why an order was cancelled. The order of the constants is the wire format. */
public enum CancelReason {
    /** By a cancel, a replace, a reduce, an amend or a mass cancel. Before the fifth rules, also for any other reason. */
    REQUESTED,
    /** What an immediate order could not trade. */
    UNFILLED,
    /** It would have traded on arrival, and either it or the market is post-only. */
    POST_ONLY,
    SELF_TRADE,
    /** It reached the book after a halt or cancel-only. */
    HALTED,
    /** It reached the book after its request's deadline. */
    DEADLINE,
    PRICE_BAND,
    /** By cancel-on-disconnect. */
    DISCONNECT,
    OPERATOR,
    EXPIRED,
    /** An immediate order has come in an auction, or to a post-only market. */
    MARKET_PHASE,
    /** What is left of a market buy's cash pays for no further lot. */
    CASH_SPENT;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name in records and text protocols, such as {@code self_trade}. */
    public String label() {
        return label;
    }
}
