package io.kestrel.gateway.session.listing;

import io.kestrel.protocol.Instrument;

/** Listings with no order-management group behind them, so they must not be refreshed. */
public final class FixedListings {
    private FixedListings() {}

    @SuppressWarnings("NullAway")
    public static Listings of(Instrument instrument) {
        Listings listings = new Listings(null);
        listings.add(Listed.of(instrument));
        return listings;
    }
}
