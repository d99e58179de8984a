package io.kestrel.gateway.session.submit;

/**
 * A deadline in a log's time, with what {@link LogClock#carryOver} needs at any gateway to follow the steps of that time.
 *
 * @param timeMs zero for none
 * @param sinceMs when its time began to run, or zero if that is not known
 * @param index of the entry whose time it goes by, or likewise zero
 */
public record Deadline(long timeMs, long sinceMs, long index) {
    public static final Deadline NONE = new Deadline(0, 0, 0);
}
