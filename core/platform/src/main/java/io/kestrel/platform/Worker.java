package io.kestrel.platform;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs blocking jobs off the loop, one at a time and in order. Callers bound how many they queue. */
public interface Worker {
    /** Runs {@code job}, then gives its result to {@code done} on the loop. A job that throws stops the process. */
    <T> void call(Callable<T> job, Consumer<T> done);

    default void run(Job job, Runnable done) {
        call(
                () -> {
                    job.run();
                    return true;
                },
                ignored -> done.run());
    }

    /** Blocking work without a result. */
    @FunctionalInterface
    interface Job {
        void run() throws IOException;
    }
}
