package io.kestrel.client;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Turns a future into a blocking call. */
public final class Waiting {
    private Waiting() {}

    /** The future's value, or the exception that it failed with. */
    public static <T> T forResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new KestrelException(e.toString(), e);
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    static KestrelException interrupted(InterruptedException e) {
        Thread.currentThread().interrupt();
        return new KestrelException("interrupted while waiting for the cluster", e);
    }
}
