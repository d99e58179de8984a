package io.kestrel.protocol;

/**
 * Instrument {@code id} trades asset {@code id} against asset 0. The engine counts whole ticks and lots, and a fill
 * costs ticks times lots units of asset 0. People read a price as ticks times {@code tick} and a quantity as lots times
 * {@code lot}, so one unit of asset 0 is worth {@code tick} times {@code lot} of the quote currency.
 *
 * @param symbol 1 to 32 letters, digits or {@code . _ / -}, unique in the venue
 * @param tick a positive plain decimal, such as {@code 0.01}
 * @param lot likewise
 */
public record Instrument(int id, String symbol, String tick, String lot, int matchingGroup) {
    public static final int MAX_ID = 1_000_000;
    public static final int MAX_MATCHING_GROUP = 255;
}
