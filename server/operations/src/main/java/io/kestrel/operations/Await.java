package io.kestrel.operations;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Polls, on a thread that may block: often at first, and less often as the wait goes on. */
public final class Await {
    private static final long FIRST_POLL_NS = 2_000_000;
    private static final long LAST_POLL_NS = 100_000_000;

    private Await() {}

    /** A condition that may need files or the network. */
    @FunctionalInterface
    public interface Condition {
        boolean holds() throws IOException;
    }

    /** A search that may need files or the network. */
    @FunctionalInterface
    public interface Search<T> {
        Optional<T> find() throws IOException;
    }

    /** Whether the condition came to hold in time. */
    public static boolean until(Duration timeout, Condition condition) throws IOException {
        return value(timeout, () -> condition.holds() ? Optional.of(true) : Optional.empty())
                .isPresent();
    }

    /** The first thing found, or nothing once the time is up. */
    public static <T> Optional<T> value(Duration timeout, Search<T> search) throws IOException {
        long startNs = System.nanoTime();
        while (true) {
            Optional<T> found = search.find();
            long waitedNs = System.nanoTime() - startNs;
            if (found.isPresent()
                    || waitedNs > timeout.toNanos()
                    || Thread.currentThread().isInterrupted()) {
                return found;
            }
            LockSupport.parkNanos(Math.min(FIRST_POLL_NS + waitedNs / 8, LAST_POLL_NS));
        }
    }
}
