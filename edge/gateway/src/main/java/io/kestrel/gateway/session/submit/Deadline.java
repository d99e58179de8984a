package io.kestrel.gateway.session.submit;

/**
 * A deadline in a group's time, as a port stores it for a later session. See {@link LogClock#carryOver}.
 *
 * @param timeMs zero for none
 * @param sinceMs when its time began to run, or zero if that is not known
 */
public record Deadline(long timeMs, long sinceMs) {
    public static final Deadline NONE = new Deadline(0, 0);
}
