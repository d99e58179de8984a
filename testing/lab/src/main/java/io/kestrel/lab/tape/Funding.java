package io.kestrel.lab.tape;

/**
 * What is deposited before a tape plays.
 *
 * @param quote of asset 0, for each account on the tape
 * @param base of asset i, for each account that names instrument i on the tape
 */
public record Funding(long quote, long base) {
    /** Enough that no generated order is refused. */
    public static final Funding AMPLE = new Funding(1_000_000_000_000L, 1_000_000_000L);

    public Funding {
        if (quote < 0 || base < 0) {
            throw new IllegalArgumentException("--quote and --base must not be negative");
        }
    }

    public long of(int asset) {
        return asset == 0 ? quote : base;
    }
}
