package io.kestrel.protocol;

/** The accounts {@code first}, {@code first + stride} and so on, up to {@code last} at most. */
public record AccountRange(int first, int last, int stride) {
    public static final int MAX_ACCOUNT = 16_000_000;

    public boolean contains(int account) {
        return account >= first && account <= last && (account - first) % stride == 0;
    }
}
