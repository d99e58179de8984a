package io.kestrel.platform;

/** Tells a link that is slowly bringing a long frame from one that is silent. */
public final class Trickle {
    private int seenBytes;

    /** Whether part of a frame has come since the last call. */
    public boolean hasMoved(Link link) {
        int before = seenBytes;
        seenBytes = link.arrivingBytes();
        return seenBytes > 0 && seenBytes != before;
    }
}
