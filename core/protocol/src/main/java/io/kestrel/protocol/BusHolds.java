package io.kestrel.protocol;

/**
 * The consumers that a new built-in bus registers for itself, on each of the venue's streams. They never commit, so
 * nothing is trimmed until the commands that they are named after have retired them.
 */
public final class BusHolds {
    /** Retired once the bus's own log has the venue's revocations and its own consumers. */
    public static final String SETUP = "kestrel-setup";

    /** Retired once the consumers of the bus that this one replaces are registered again, or if there was none. */
    public static final String REPAIR = "kestrel-repair-bus";

    private BusHolds() {}

    public static boolean isHold(String consumer) {
        return consumer.equals(SETUP) || consumer.equals(REPAIR);
    }
}
