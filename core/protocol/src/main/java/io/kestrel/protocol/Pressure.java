package io.kestrel.protocol;

/** How near a stream is to its disk budget, and so what the venue still takes. */
public enum Pressure {
    NONE,
    CANCEL_ONLY,
    FULL;

    public Pressure worse(Pressure other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
