package io.kestrel.protocol;

/** What operators have set for one instrument, apart from its {@link TradingState}. A band of zero is none. */
public record MarketRules(Sizes sizes, int bandBps, Phase phase, boolean delisted) {
    public static final MarketRules NONE = new MarketRules(Sizes.ANY, 0, Phase.CONTINUOUS, false);
}
