package io.kestrel.protocol.machine;

import io.kestrel.protocol.Bust;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import io.kestrel.protocol.TradingState;
import java.util.List;

/** What a matching group tells an order-management group. It follows a {@link Receipt} for no orders, in the same message. */
public sealed interface Notice {
    Codec<Notice> CODEC = Codec.of(Notice.class);

    /**
     * The state of an instrument, or for 0 the one that applies to all of the group's.
     *
     * @param version the sequence at which it was set, or zero
     * @param answers the place of the receiver's {@link Directive} that this answers, or zero
     * @param settings at most one, of the same instrument
     * @param calls at most one. It rides here because an older group can read no new kind of notice
     * @param ceiling at most one: a price that no market buy of the instrument is expected to pay, or zero if there is none
     */
    @Tag(1)
    record State(
            int instrument,
            TradingState state,
            long version,
            long answers,
            @Since(6) List<Settings> settings,
            @Since(6) List<RollCall> calls,
            @Since(7) List<Long> ceiling)
            implements Notice {
        public State with(Settings kept) {
            return new State(instrument, state, version, answers, List.of(kept), calls, ceiling);
        }

        public State with(RollCall call) {
            return new State(instrument, state, version, answers, settings, List.of(call), ceiling);
        }

        public State withCeiling(long price) {
            return new State(instrument, state, version, answers, settings, calls, List.of(price));
        }
    }

    /** The group follows directives from here on, and has passed over any earlier ones. */
    @Tag(2)
    record Started() implements Notice {}

    /** The receiver has been silent, and its protected orders are cancelled under the sequence before the receipt's first. */
    @Tag(3)
    record Pulled() implements Notice {}

    /** The receiver has mistaken the time, which the receipt gives. Only to a group that has the sixth rules. */
    @Tag(10)
    record Time(boolean overestimated) implements Notice {}

    /** A forced admission has lost the receiver's latest questions, with the settings on them. Only under the sixth rules. */
    @Tag(20)
    record QuestionsLost() implements Notice {}

    /** The last price has reached a stop's, so that it has entered its book on these terms. */
    @Tag(9)
    record Triggered(
            int account,
            long request,
            @Since(6) int instrument,
            @Since(6) boolean buy,
            @Since(6) long price,
            @Since(6) long lots)
            implements Notice {}

    /** To the seller's group, that the buyer's has reserved its part. Otherwise the outcome, to each group that has reserved. */
    @Tag(4)
    record BustStep(Bust bust, Bust.Status status) implements Notice {}
}
