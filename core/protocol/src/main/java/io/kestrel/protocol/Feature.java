package io.kestrel.protocol;

/**
 * What each version of the rules has added. A state machine asks for a feature by name before it decides, writes or answers in a new way,
 * so that old logs replay to the same bytes. Released versions are frozen: a new feature takes the newest.
 */
public enum Feature {
    CLOSING_DAYS(3, "closing days"),

    KEEPING_CONSUMERS(4, "keeping consumers"),

    STORING_SAVES(5, "storing saves together"),
    DESCRIBING_ORDERS(5, "describing orders"),
    RECORD_OF_REQUESTS(5, "the record of requests"),
    RESTRICTING_BOOKS(5, "restricting the books"),

    ASKING_FOR_TIME(6, "asking for matching's time"),
    CALLING_THE_ROLL(6, "calling the other groups"),
    COMPLETING_CLAIMS(6, "completing a claim"),
    COPYING_CLAIMS(6, "copying a claim"),
    DEADLINES_BY_TICK(7, "judging deadlines by the tick"),
    LISTING_STOPS(7, "listing stops with their prices"),
    BOUNDING_MARKET_BUYS(7, "bounding what a market buy freezes"),
    GUESSED_DATES(7, "marking the date as a guess"),
    EXPIRING_BY_LATEST_DATE(7, "expiring orders by the latest possible date"),
    SHARED_ACCOUNTS(7, "sharing an account"),
    NAMING_THE_FINEST_LOT(7, "naming the finest lot in a refusal"),
    SHEDDING(7, "shedding requests in an overload"),
    RECORDING_SIZED_BY(7, "recording whether a market buy named a quantity"),

    FINDING_NUMBERED_ORDERS(8, "finding a numbered order by its client order ID"),
    CANCELLING_BY_SYMBOL(8, "following a symbol that has moved with a shared cancel-all"),
    TAKING_LATE_CANCELS(8, "taking a first cancel whose ID is below the floor"),
    JUDGING_KEYS_OF_QUERIES(8, "judging a trader's key with each query"),
    RETURNING_PAST_BATCHES(8, "taking the login of a protected account ahead of the batches"),
    DISCOUNTING_CLOSED_IDS(8, "leaving the IDs of closed orders out of the room for recent ones"),
    KEEPING_FUTURE_IDS(8, "remembering an ID until its date has come"),
    RECORDING_SET_DATES(8, "recording where the date was set"),
    RECEIVERS_PRESSURE(8, "logging a receiver's pressure apart from the group's own"),
    REPEATING_CEILINGS(8, "telling a group that has lost receipts the price ceilings again"),
    ;

    private final int since;
    private final String description;

    Feature(int since, String description) {
        this.since = since;
        this.description = description;
    }

    /** The version of the rules that brought it. */
    public int since() {
        return since;
    }

    public boolean isIn(long rulesVersion) {
        return rulesVersion >= since;
    }

    /** Why a call that needs it cannot enter a log under earlier rules. */
    public String refusal() {
        return description + " needs version " + since + " of the rules";
    }
}
