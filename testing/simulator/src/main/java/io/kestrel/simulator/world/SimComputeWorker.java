package io.kestrel.simulator.world;

import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.DutyCycle;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * A process's second thread. The seed decides which jobs are handed to it, and when each starts. A job runs at one
 * instant, and the worker stays busy for a while, in which the loop must not look at what the job has changed.
 */
final class SimComputeWorker implements ComputeWorker {
    private static final long LONGEST_WAKE_UP_NS = 150 * World.MICROS;

    private static final long LONGEST_JOB_NS = 200 * World.MICROS;

    private final World world;
    private final SimProcess process;
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    /** The share of stretches that its loop hands over. */
    private final double handOffChance;

    private boolean stepping;
    private long busyUntilNs;

    SimComputeWorker(World world, SimProcess process) {
        this.world = world;
        this.process = process;
        this.handOffChance = process.random().nextInt(4) / 2.0;
    }

    @Override
    public <T> void call(Callable<T> job, Consumer<T> done) {
        jobs.add(() -> {
            T result = SimWorker.resultOf(job);
            callbacks.add(() -> done.accept(result));
        });
        if (!stepping) {
            stepping = true;
            world.after(process.random().nextLong(LONGEST_WAKE_UP_NS), this::step);
        }
    }

    @Override
    public boolean isIdle() {
        return jobs.isEmpty() && world.nowNs() >= busyUntilNs;
    }

    @Override
    public void await() {
        if (!isIdle()) {
            while (!jobs.isEmpty()) {
                runNext();
            }
            if (process.host().stepNs() > 0) {
                process.spend(Math.max(0, busyUntilNs - world.nowNs()));
            }
            busyUntilNs = world.nowNs();
        }
    }

    /** A slow processor hands everything over, as a real one would. */
    @Override
    public long handOffNs() {
        return hangs() || process.host().stepNs() > 0 || process.random().nextDouble() < handOffChance
                ? 0
                : Long.MAX_VALUE;
    }

    private boolean hangs() {
        return process.host().disk().hangs("apply");
    }

    private void step() {
        if (!process.isAlive()) {
            return;
        }
        if (process.isPaused() || hangs()) {
            world.after(DutyCycle.TICK_NS, this::step);
            return;
        }
        while (!callbacks.isEmpty()) {
            process.post(callbacks.remove());
        }
        stepping = !jobs.isEmpty();
        if (stepping) {
            runNext();
            world.after(busyUntilNs - world.nowNs() + process.random().nextLong(LONGEST_WAKE_UP_NS), this::step);
        }
    }

    private void runNext() {
        Job job = jobs.remove();
        busyUntilNs = Math.max(busyUntilNs, world.nowNs())
                + process.host().compute(() -> process.runAside(job))
                + process.random().nextLong(LONGEST_JOB_NS);
    }
}
