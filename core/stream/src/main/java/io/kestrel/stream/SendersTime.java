package io.kestrel.stream;

/** The time that a stream's deadlines go by. It goes with each block: see {@link Machine#beforeBlock}. */
public interface SendersTime {
    SendersTime NONE = () -> 0;

    /** Zero for a stream with no deadlines. */
    long timeMs();

    /** Whether it is order management's tick. Otherwise it is what the sender takes the receiver's date to be. */
    default boolean isTick() {
        return false;
    }

    /** The sender's date, which the receiver's follows. */
    default long dateMs() {
        return 0;
    }

    /** How much later than that it may be. */
    default long doubtMs() {
        return 0;
    }

    /** Each of the receiver's answers says whether it disputes that date. */
    default void onAnswer(boolean disputesDate) {}
}
