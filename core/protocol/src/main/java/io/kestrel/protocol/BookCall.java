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
    record Page(
            long streamId,
            List<Level> levels,
            boolean more,
            @Since(5) Standing standing) {
        public static final Codec<Page> CODEC = Codec.of(Page.class);

        public Page(long streamId, List<Level> levels, boolean more) {
            this(streamId, levels, more, Standing.PLAIN);
        }
    }

    /** How a book trades now. The state is the stricter of its own and the venue's. The reference is the last trade's price, or an operator's, or zero. */
    record Standing(TradingState state, Phase phase, int bandBps, long reference) {
        public static final Standing PLAIN = new Standing(TradingState.OPEN, Phase.CONTINUOUS, 0, 0);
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
