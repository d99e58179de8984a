package io.kestrel.cli.process;

import io.kestrel.gateway.session.Sessions;
import io.kestrel.platform.DutyCycle;

/** Tells other threads whether a gateway's loop is trading in earnest. */
final class RequestRate implements DutyCycle {
    private static final long WINDOW_NS = 100_000_000;

    /** About a tenth of what a loop can take. */
    private static final long BUSY_REQUESTS = 400;

    private final Sessions sessions;
    private long windowNs;
    private long windowRequests;
    private volatile boolean high;

    RequestRate(Sessions sessions, long nowNs) {
        this.sessions = sessions;
        this.windowNs = nowNs;
    }

    boolean isHigh() {
        return high;
    }

    @Override
    public boolean run(long nowNs) {
        if (nowNs - windowNs >= WINDOW_NS) {
            high = sessions.requests() - windowRequests >= BUSY_REQUESTS;
            windowNs = nowNs;
            windowRequests = sessions.requests();
        }
        return false;
    }
}
