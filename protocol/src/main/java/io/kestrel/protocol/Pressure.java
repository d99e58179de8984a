package io.kestrel.protocol;

/** How near a stream is to its disk budget, and so what the venue still takes. */
public enum Pressure {
    NONE,
    CANCEL_ONLY,
    FULL
}
