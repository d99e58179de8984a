package io.kestrel.protocol;

/** A matching group has committed the next {@code count} orders of one order-management group, in a row. */
public record Receipt(int omsGroup, long firstSequence, int count) {
    public static final Codec<Receipt> CODEC = Codec.of(Receipt.class);
}
