package io.kestrel.operations;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Polls for a condition, on a thread that may block. */
public final class Await {
    private static final long POLL_NS = 10_000_000;

    private Await() {}

    /** A condition that may need files or the network. */
    @FunctionalInterface
    public interface Condition {
        boolean holds() throws IOException;
    }

    /** Whether the condition came to hold in time. */
    public static boolean until(Duration timeout, Condition condition) throws IOException {
        long startNs = System.nanoTime();
        while (!condition.holds()) {
            if (System.nanoTime() - startNs > timeout.toNanos()
                    || Thread.currentThread().isInterrupted()) {
                return false;
            }
            LockSupport.parkNanos(POLL_NS);
        }
        return true;
    }
}
