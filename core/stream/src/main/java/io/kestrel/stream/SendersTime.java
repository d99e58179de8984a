package io.kestrel.stream;

/** The receiver's time as the sender of a stream with deadlines reckons it. Zero stands for none. */
public interface SendersTime {
    SendersTime NONE = new SendersTime() {};

    /** Goes with each block of messages: see {@link Machine#beforeBlock}. None is sent while it is negative. */
    default long leastMs() {
        return 0;
    }

    /** Goes with each empty block, so that the receiver can correct it before a message depends on it. */
    default long presumedMs() {
        return 0;
    }
}
