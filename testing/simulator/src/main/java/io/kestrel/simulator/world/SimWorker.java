package io.kestrel.simulator.world;

import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * A worker lane. A job waits out the disk's latency and then runs at one instant, so what it writes stays at risk for
 * the whole wait. Only {@link SimHost#haltAfterWrites} interrupts it.
 */
final class SimWorker implements Worker {
    private static final long LONGEST_HANDOVER_NS = 200 * World.MICROS;

    private final World world;
    private final SimProcess process;
    private final String name;
    private final Consumer<Runnable> handBack;
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();
    private long lastHandoverNs;
    private long jobStartNs;

    /** {@code handBack} gets the callback of each job that has ended. */
    SimWorker(World world, SimProcess process, String name, Consumer<Runnable> handBack) {
        this.name = name;
        this.handBack = handBack;
        this.world = world;
        this.process = process;
    }

    @Override
    public <T> void call(Callable<T> job, Consumer<T> done) {
        jobs.add(() -> {
            T result = resultOf(job);
            lastHandoverNs =
                    Math.max(lastHandoverNs, world.nowNs() + world.random().nextLong(LONGEST_HANDOVER_NS));
            world.after(lastHandoverNs - world.nowNs(), () -> handBack.accept(() -> done.accept(result)));
        });
        if (jobs.size() == 1) {
            awaitDisk();
        }
    }

    long jobNs() {
        return jobs.isEmpty() ? 0 : world.nowNs() - jobStartNs;
    }

    private void awaitDisk() {
        jobStartNs = world.nowNs();
        world.after(process.host().disk().drawLatencyNs(), this::runNext);
    }

    private void runNext() {
        if (!process.isAlive()) {
            return;
        }
        if (process.isPaused()
                || process.host().disk().isStuck()
                || process.host().disk().hangs(name)) {
            world.after(DutyCycle.TICK_NS, this::runNext);
            return;
        }
        process.guard(jobs.element());
        jobs.remove();
        if (!jobs.isEmpty()) {
            awaitDisk();
        }
    }

    static <T> T resultOf(Callable<T> job) throws IOException {
        try {
            return job.call();
        } catch (IOException | RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
