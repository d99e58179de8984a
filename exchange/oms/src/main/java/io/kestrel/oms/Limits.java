package io.kestrel.oms;

/** The optional limits on an account's orders. For cancels see {@link IdleRequests}. */
record Limits(Accounts accounts, Venue venue) {
    static final long SECOND_MS = 1_000;

    int ordersPerSecond(int slot) {
        return limit(slot, Accounts.RATE_LIMIT, Venue.RATE_LIMIT);
    }

    int openOrders(int slot) {
        return limit(slot, Accounts.ORDER_LIMIT, Venue.ORDER_LIMIT);
    }

    private int limit(int slot, int accountField, int venueField) {
        return (int)
                (accounts.has(slot, Accounts.OWN_LIMITS) ? accounts.detail(slot, accountField) : venue.get(venueField));
    }

    /** False if the account at this address certainly has none. */
    boolean mayApplyTo(long accountAddress) {
        return Accounts.hasAny(accountAddress, Accounts.OWN_LIMITS)
                || (venue.get(Venue.RATE_LIMIT) | venue.get(Venue.ORDER_LIMIT)) != 0;
    }

    boolean hasTooManyOrders(int slot) {
        int limit = openOrders(slot);
        return limit != 0 && accounts.getInt(slot, Accounts.OPEN_ORDERS) >= limit;
    }

    boolean isTooFast(int slot, long timeMs) {
        int limit = ordersPerSecond(slot);
        return limit != 0 && ordersInSecond(slot, timeMs) >= limit;
    }

    void countOrder(int slot, long timeMs) {
        if (ordersPerSecond(slot) != 0) {
            accounts.setDetail(slot, Accounts.RATE_COUNT, ordersInSecond(slot, timeMs) + 1);
            accounts.setDetail(slot, Accounts.RATE_SECOND, timeMs / SECOND_MS);
        }
    }

    private long ordersInSecond(int slot, long timeMs) {
        return accounts.detail(slot, Accounts.RATE_SECOND) == timeMs / SECOND_MS
                ? accounts.detail(slot, Accounts.RATE_COUNT)
                : 0;
    }
}
