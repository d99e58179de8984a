package io.kestrel.protocol.machine;

import io.kestrel.protocol.Bust;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import io.kestrel.protocol.TradingState;
import java.util.List;

/**
 * A message of an orders stream that is no request. It has a sequence and a receipt like one. Before its fifth
 * rules, a matching group passes over it.
 */
public sealed interface Directive {
    Codec<Directive> CODEC = Codec.of(Directive.class);

    /** Every tag ends in these bits, which are no {@link io.kestrel.protocol.Action}'s. */
    int TAG_BITS = 7;

    /** In the first byte of a forwarded request: its order is to be pulled if its order-management group falls silent. */
    int PROTECTED = 1 << 7;

    /**
     * Asks for the state of an instrument, or of all for 0, and is answered with a {@link Notice.State}. It undoes no change
     * that another group has made after {@code seenVersion}, except that a restriction which is new to matching undoes any easing.
     *
     * @param place its number among all that its sender has sent to this group
     * @param command the same in every copy, if one command has asked through several groups
     */
    @Tag(TAG_BITS)
    record SetState(int instrument, TradingState state, long seenVersion, long place, long command)
            implements Directive {
        /** As the command: the state has come from another matching group, and so is never new. */
        public static final long PASSED_ON = 0;

        /** As the command: no other group has a copy, so it is always new. */
        public static final long ALONE = 1;

        /** How many commands matching remembers. A copy of an older one counts as new, which can only close a book. */
        public static final int KEPT_COMMANDS = 1_024;
    }

    /**
     * The same for a state that its sender had before matching could know of it. It always applies, but eases nothing.
     *
     * @param settings from the first order-management group, for matching to keep and to tell the others. They ride on a question,
     *     which a group under older rules answers all the same. A question about the venue that has none is told all that are kept,
     *     and every state
     */
    @Tag(1 << 3 | TAG_BITS)
    record Restrict(
            int instrument,
            TradingState state,
            long place,
            @Since(6) List<Settings> settings) implements Directive {
        public Restrict(int instrument, TradingState state, long place) {
            this(instrument, state, place, List.of());
        }

        /** One that restricts nothing changes neither the state nor its version, and is sent for its answer. */
        public boolean onlyAsks() {
            return state == TradingState.OPEN;
        }
    }

    /** Has the effect of {@link #PROTECTED} on an account's earlier orders. */
    @Tag(2 << 3 | TAG_BITS)
    record Protect(int account, long throughRequest) implements Directive {}

    // These come only from the first order-management group, so they need no versions.

    /**
     * A reference of zero leaves the one that the book has. Orders that are beyond the new {@link io.kestrel.protocol.Band} are cancelled.
     *
     * @param former at most one book whose reference this one takes
     * @param lastPrice for a book that has none, or zero. The stops that it has reached enter
     */
    @Tag(3 << 3 | TAG_BITS)
    record SetBand(
            int instrument,
            int bps,
            long reference,
            @Since(6) List<Former> former,
            @Since(6) long lastPrice) implements Directive {
        public SetBand(int instrument, int bps, long reference) {
            this(instrument, bps, reference, List.of(), 0);
        }
    }

    /** An instrument that has given its symbol to one with another tick. */
    record Former(int instrument, String tick, String nextTick) {}

    /** The end of an auction uncrosses the book, as soon as neither a state nor the post-only phase bars that. */
    @Tag(4 << 3 | TAG_BITS)
    record SetPhase(int instrument, Phase phase) implements Directive {}

    /** Cancels every order of an instrument. */
    @Tag(5 << 3 | TAG_BITS)
    record ClearBook(int instrument) implements Directive {}

    /** Its sender has reserved its part of a bust, or has refused to. */
    @Tag(6 << 3 | TAG_BITS)
    record BustVote(Bust bust, Bust.Status status) implements Directive {}

    /** Only to a group under the sixth rules, which passes it to the call's other party. */
    @Tag(7 << 3 | TAG_BITS)
    record Relay(RollCall call) implements Directive {}

    /** Looks at a message of an orders stream without reading it. */
    static boolean isOne(Reader message) {
        return message.remaining() > 0 && (message.buffer().getByte(message.position()) & TAG_BITS) == TAG_BITS;
    }
}
