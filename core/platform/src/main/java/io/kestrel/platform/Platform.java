package io.kestrel.platform;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything that a program may ask of the world. One thread, the loop, makes every call and receives every callback,
 * unless an {@link Agent} stands in for it. So programs need no locks and run unchanged in the simulator.
 * An exception that escapes a callback or a worker's job
 * stops the process.
 */
public interface Platform {
    /** Monotonic time. It keeps running while the process is frozen. */
    long nanoTime();

    /** Wall-clock time, which may jump either way. */
    long epochMillis();

    /** What the scheduler has counted for the loop. It may take some microseconds. */
    default ThreadTimes loopTimes() {
        return ThreadTimes.UNKNOWN;
    }

    /** What the kernel has counted for the whole machine. It may take some tens of microseconds. */
    default HostTimes hostTimes() {
        return HostTimes.UNKNOWN;
    }

    RandomGenerator random();

    Network network();

    /** A new lane for blocking work, independent of the others. It may have to give way to threads that orders wait for. */
    Worker worker(String name);

    /** For how long the job has run that has held up one of the {@linkplain #worker workers} the longest, or 0. */
    default long longestJobNs() {
        return 0;
    }

    /** A new thread for brief jobs that orders wait for. */
    default Agent agent(String name) {
        return worker(name)::call;
    }

    /** A new thread that shares the loop's computing. */
    ComputeWorker computeWorker(String name);

    /** The one object of a type that all loops of this program share, made on first use. Any thread may ask. */
    default <T> T shared(Class<T> type, Supplier<T> maker) {
        return maker.get();
    }

    /** Adds a duty cycle. Cycles run in the order in which they were added. */
    void add(DutyCycle cycle);

    /** Has the duty cycles run again by this time, and not only at the next tick. It holds until they next run. */
    default void wakeBy(long deadlineNs) {}

    /** Records an event for the operator. Not for anything that happens on every order. */
    void log(String event);
}
