package io.kestrel.protocol;

import org.agrona.DirectBuffer;

/**
 * Consecutive messages of a stream, each prefixed with its length in one byte. The first has ID
 * {@code after.id() + 1} and previous-ID {@code after.id()}.
 */
public record Block(Position after, Position last, DirectBuffer messages) {
    public static Block of(Position after, int count, DirectBuffer messages) {
        return new Block(
                after, new Position(after.id() + count, Checksum.extend(after.checksum(), messages)), messages);
    }

    public long count() {
        return last.id() - after.id();
    }

    /** Whether the messages are whole, as many as the IDs say, and match the checksum. */
    public boolean isIntact() {
        return after.id() >= 0
                && count() >= 0
                && countIn(messages) == count()
                && Checksum.extend(after.checksum(), messages) == last.checksum();
    }

    /** How many length-prefixed messages there are, or -1 if the last is cut short. */
    public static long countIn(DirectBuffer messages) {
        int at = 0;
        long count = 0;
        for (; at < messages.capacity(); count++) {
            at += 1 + (messages.getByte(at) & 0xFF);
        }
        return at == messages.capacity() ? count : -1;
    }

    /** A block that outlives the frame it came in. */
    public Block copy() {
        return new Block(after, last, Writer.copyOf(messages));
    }
}
