package io.kestrel.monitoring;

import io.kestrel.protocol.metrics.Readings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a process's loops from another thread. Each loop measures itself between two cycles, so it needs no locks. */
public final class Probes {
    static final Duration DEADLINE = Duration.ofSeconds(1);

    private final List<Probe> probes = new ArrayList<>();

    /** Call it before the probes are served. */
    public Probes add(Executor loop, Consumer<Readings> measure) {
        probes.add(new Probe(loop, measure));
        return this;
    }

    /** The sum of all loops, or nothing if one misses the deadline: a part would look like counters that had fallen. */
    Optional<Readings> read() {
        List<CompletableFuture<Readings>> answers =
                probes.stream().map(Probe::ask).toList();
        boolean inTime = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> true)
                .completeOnTimeout(false, DEADLINE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (!inTime) {
            return Optional.empty();
        }
        Readings sum = new Readings();
        answers.forEach(answer -> sum.addAll(answer.join()));
        return Optional.of(sum);
    }

    private static final class Probe {
        /** Anyone may ask for health, and must not be able to keep a loop busy with it. */
        private static final long REUSE_NS = 50_000_000;

        private final Executor loop;
        private final Consumer<Readings> measure;
        private @Nullable CompletableFuture<Readings> latest;
        private long askedNs;

        Probe(Executor loop, Consumer<Readings> measure) {
            this.loop = loop;
            this.measure = measure;
        }

        /** A stuck loop is asked once, however many callers come. */
        synchronized CompletableFuture<Readings> ask() {
            if (latest == null || (latest.isDone() && System.nanoTime() - askedNs > REUSE_NS)) {
                askedNs = System.nanoTime();
                latest = CompletableFuture.supplyAsync(
                        () -> {
                            Readings readings = new Readings();
                            measure.accept(readings);
                            return readings;
                        },
                        loop);
            }
            return latest;
        }
    }
}
