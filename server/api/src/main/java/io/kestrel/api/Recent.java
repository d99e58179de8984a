package io.kestrel.api;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An answer that callers share for a while, so that no number of them adds to the cluster's work. A failure is shared too. */
final class Recent<T> {
    private final long lifeNs;
    private final Supplier<T> source;
    private @Nullable Supplier<T> outcome;
    private long askedNs;
    private long fetchedNs;
    private volatile @Nullable T latest;

    Recent(Duration life, Supplier<T> source) {
        lifeNs = life.toNanos();
        this.source = source;
    }

    synchronized T get() {
        return outcome == null || System.nanoTime() - fetchedNs > lifeNs ? fresh() : outcome.get();
    }

    /** The last answer that was no failure, however old. It never waits. */
    Optional<T> latest() {
        return Optional.ofNullable(latest);
    }

    /** One that was asked for no sooner than a moment. */
    synchronized T askedAfter(long momentNs) {
        return outcome == null || askedNs - momentNs < 0 ? fresh() : outcome.get();
    }

    synchronized T fresh() {
        askedNs = System.nanoTime();
        try {
            T value = source.get();
            latest = value;
            outcome = () -> value;
        } catch (RuntimeException e) {
            outcome = () -> {
                throw e;
            };
        }
        fetchedNs = System.nanoTime();
        return outcome.get();
    }
}
