package io.kestrel.protocol;

import java.math.BigInteger;
import java.util.List;
import org.agrona.DirectBuffer;

/** Market data calls to a matching group. Each is answered with a {@link Page}. */
public sealed interface BookCall {
    Codec<BookCall> CODEC = Codec.of(BookCall.class);

    int instrument();

    /** The command: has the group write an instrument's {@link BookChange}s for the next {@link #LEASE_MS}. */
    @Tag(120)
    record Watch(int instrument) implements BookCall {
        public static final long LEASE_MS = 180_000;
    }

    /** The query: one side's next levels behind a price, or from the best if it is 0. */
    @Tag(121)
    record GetLevels(int instrument, boolean buy, long afterPrice) implements BookCall {}

    /** Whole levels, best first, as they stood when the group's book stream ended at {@code streamId}. With no levels and {@code more}, ask again: a very crowded price is still being added up. */
    record Page(long streamId, List<Level> levels, boolean more) {
        public static final Codec<Page> CODEC = Codec.of(Page.class);
    }

    /** The lots at one price may pass 63 bits. {@code highLots} counts in units of 2^63. */
    record Level(long price, long highLots, long lowLots) {
        public BigInteger lots() {
            return BigInteger.valueOf(highLots).shiftLeft(Long.SIZE - 1).add(BigInteger.valueOf(lowLots));
        }
    }

    /** Tells these calls from a matching group's others. */
    static boolean isOne(DirectBuffer body) {
        return body.capacity() > 0 && (body.getByte(0) == 120 || body.getByte(0) == 121);
    }
}
