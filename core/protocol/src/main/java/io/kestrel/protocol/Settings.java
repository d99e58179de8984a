package io.kestrel.protocol;

/**
 * What every order-management group must have alike. The first group decides it, and numbers each change. It reaches the others
 * through matching and through commands, and they keep the highest version, so the order in which copies arrive does not matter.
 */
public sealed interface Settings {
    Codec<Settings> CODEC = Codec.of(Settings.class);

    /** Zero for the venue. */
    int instrument();

    long version();

    @Tag(1)
    record OfMarket(int instrument, long version, MarketRules rules) implements Settings {}

    /**
     * The fees and limits are those of accounts that have none of their own.
     *
     * @param lacksLastPrices books have traded under rules that kept no last price, and await {@link OmsChange.SeedLastPrices}
     */
    @Tag(2)
    record OfVenue(
            long version,
            FeeRates fees,
            int ordersPerSecond,
            int openOrders,
            boolean reportsTransfers,
            boolean lacksLastPrices)
            implements Settings {
        @Override
        public int instrument() {
            return 0;
        }
    }
}
