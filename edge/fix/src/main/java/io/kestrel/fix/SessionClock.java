package io.kestrel.fix;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;

/**
 * One connection's time. Messages are stamped by the wall clock. Silences, and the age of the trader's messages, are
 * measured by a clock that agreed with it at the logon and has run steadily since, so a step ends no session.
 */
final class SessionClock {
    private static final ThreadLocal<SessionClock> IN_USE = ThreadLocal.withInitial(SessionClock::ofSystem);

    static {
        // The library has one source of time for the whole process.
        SystemTime.setTimeSource(new SystemTimeSource() {
            @Override
            public long getTime() {
                return IN_USE.get().steadyMs();
            }

            @Override
            public long getTimeFromNanos() {
                return IN_USE.get().nanoTime.getAsLong();
            }

            @Override
            public LocalDateTime getNow() {
                return LocalDateTime.ofInstant(Instant.ofEpochMilli(wallMsInUse()), ZoneOffset.UTC);
            }
        });
    }

    private final LongSupplier wallMs;
    private final LongSupplier nanoTime;
    private final long startMs;
    private final long startNs;

    SessionClock(LongSupplier wallMs, LongSupplier nanoTime) {
        this.wallMs = wallMs;
        this.nanoTime = nanoTime;
        this.startMs = wallMs.getAsLong();
        this.startNs = nanoTime.getAsLong();
    }

    static SessionClock ofSystem() {
        return new SessionClock(System::currentTimeMillis, System::nanoTime);
    }

    static long wallMsInUse() {
        return IN_USE.get().wallMs();
    }

    long wallMs() {
        return wallMs.getAsLong();
    }

    /** The library reads this clock on this thread, until another is used. */
    void use() {
        IN_USE.set(this);
    }

    long steadyMs() {
        return steadyMsAt(nanoTime.getAsLong());
    }

    long steadyMsAt(long timeNs) {
        return startMs + Math.floorDiv(timeNs - startNs, 1_000_000);
    }

    long nanoTimeAt(long steadyMs) {
        return startNs + TimeUnit.MILLISECONDS.toNanos(steadyMs - startMs);
    }
}
