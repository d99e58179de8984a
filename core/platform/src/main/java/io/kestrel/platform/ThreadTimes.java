package io.kestrel.platform;

/** How long a thread has ever run, and has been ready to run but waited for a processor. */
public record ThreadTimes(long runNs, long waitNs) {
    public static final ThreadTimes UNKNOWN = new ThreadTimes(0, 0);
}
