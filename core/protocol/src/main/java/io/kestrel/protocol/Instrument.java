package io.kestrel.protocol;

/**
 * A market in which asset {@code base} is bought with asset {@code quote}. The engine counts whole ticks and lots. People
 * read a price as ticks times {@code tick} and a quantity as lots times {@code lot}.
 *
 * @param symbol 1 to 32 letters, digits or {@code . _ / -}, unique in the venue
 * @param tick a positive plain decimal, such as {@code 0.01}
 * @param lot likewise
 * @param base if it and the quote are both zero, the asset with the instrument's own number
 */
public record Instrument(
        int id,
        String symbol,
        String tick,
        String lot,
        int matchingGroup,
        @Since(2) int base,
        @Since(2) int quote) {
    public static final int MAX_ID = 1_000_000;
    public static final int MAX_MATCHING_GROUP = 255;

    public Instrument {
        base = base == 0 && quote == 0 ? id : base;
    }

    /** Trades asset {@code id} against asset 0. */
    public Instrument(int id, String symbol, String tick, String lot, int matchingGroup) {
        this(id, symbol, tick, lot, matchingGroup, id, 0);
    }

    public Instrument withSymbol(String other) {
        return new Instrument(id, other, tick, lot, matchingGroup, base, quote);
    }

    public Instrument withAssets(int otherBase, int otherQuote) {
        return new Instrument(id, symbol, tick, lot, matchingGroup, otherBase, otherQuote);
    }

    /** Whether it trades the asset of its own number against asset 0, as a tape's instruments do. */
    public boolean hasDefaultAssets() {
        return base == id && quote == 0;
    }
}
