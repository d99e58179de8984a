package io.kestrel.protocol;

import java.util.Locale;

/** How order management answers a request or a login. The order of the constants is the wire format. */
public enum Outcome {
    ACCEPTED,

    // Refusals, which use up the request's number and change nothing else.
    INSUFFICIENT_FUNDS,
    UNKNOWN_INSTRUMENT,
    INVALID_PRICE,
    INVALID_QUANTITY,
    CANCEL_ONLY,
    HALTED,
    ACCOUNT_STOPPED,
    RATE_LIMITED,
    TOO_MANY_ORDERS,
    /** A stream's disk budget, or the account's share of a table, is used up, or the request was shed in an overload. */
    OVERLOADED,

    // Numbering errors, which use up no number.
    /** The number is below 1, or was used before the resend window. Its answer is among the numbered reports. */
    TOO_OLD,
    SKIPS_AHEAD,
    OTHER_CONTENT,

    // Why a login is refused or a session ends.
    UNKNOWN_ACCOUNT,
    REVOKED_KEY,
    /** A later login has taken over. */
    FENCED,
    /** The gateway's lease ran out. */
    GATEWAY_LOST,

    /** A refusal: an amend may be good till cancelled or post-only, and nothing else. */
    INVALID_TIF,
    /** A refusal: an order, or an amend that counts as one, has come after its deadline. */
    EXPIRED,
    /** A refusal: a cancel or reduce has come after its deadline or been shed, and has no open order to act on. */
    NOT_OPEN,
    // Refusals by the instrument's Sizes.
    TOO_SMALL,
    TOO_LARGE,
    /** A refusal: the request's options, stop price or expiry do not go with its action or its time in force. */
    INVALID_OPTIONS;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name in records and text protocols, such as {@code insufficient_funds}. */
    public String label() {
        return label;
    }
}
