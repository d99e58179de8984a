package io.kestrel.simulator.world;

import io.kestrel.platform.Agent;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Link;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker that stands in for its loop. The seed decides how soon it wakes, whether it finds the loop's lock free, and
 * whether it gets in between the loop's callbacks and cycles, or before or after work that is done aside.
 */
final class SimAgent implements Agent {
    private static final long LONGEST_WAKE_UP_NS = 100 * World.MICROS;

    private final World world;
    private final SimProcess process;
    private final SimWorker worker;
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    private DutyCycle errand = nowNs -> true;
    private @Nullable SimLink attended;
    private int jobs;
    private boolean waking;

    private long readNs;

    SimAgent(World world, SimProcess process) {
        this.world = world;
        this.process = process;
        this.worker = new SimWorker(world, process, "log", this::onFinished);
    }

    @Override
    public <T> void call(Callable<T> job, Consumer<T> done) {
        jobs++;
        worker.call(job, done);
    }

    @Override
    public void setErrand(DutyCycle newErrand) {
        errand = newErrand;
    }

    @Override
    public void attend(@Nullable Link link) {
        if (attended != null && !attended.equals(link)) {
            attended.leaveTo(null);
        }
        attended = (SimLink) link;
        if (attended != null) {
            attended.leaveTo(this);
        }
    }

    @Override
    public void aside(Runnable work) {
        cutIn();
        work.run();
        cutIn();
    }

    /** A frame has come by the attended link. During a job it is the loop's to read. */
    void wake() {
        if (jobs > 0) {
            process.post(this::read);
        } else if (!waking) {
            waking = true;
            world.after(process.random().nextLong(LONGEST_WAKE_UP_NS), () -> {
                waking = false;
                if (jobs == 0) {
                    standIn();
                } else {
                    process.post(this::read);
                }
            });
        }
    }

    /** Called by the loop between its callbacks and its cycles. */
    void beforeCycles() {
        cutIn();
        if (world.nowNs() - readNs >= DutyCycle.TICK_NS / 2) {
            read();
        }
    }

    private void onFinished(Runnable done) {
        jobs--;
        callbacks.add(done);
        if (attended == null && process.random().nextInt(4) == 0) {
            process.post(this::runCallbacks);
        } else {
            standIn();
        }
    }

    private void standIn() {
        if (!process.standIn(this::takeTurn)) {
            process.post(this::runCallbacks);
            process.post(this::read);
        }
    }

    private void cutIn() {
        if (jobs == 0 && process.random().nextInt(waking ? 2 : 16) == 0) {
            takeTurn();
        }
    }

    private void takeTurn() {
        runCallbacks();
        read();
        if (errand.run(process.nanoTime())) {
            process.post(() -> {});
        }
        process.flushLinks();
    }

    private void runCallbacks() {
        while (!callbacks.isEmpty()) {
            callbacks.remove().run();
        }
    }

    private void read() {
        if (attended != null) {
            readNs = world.nowNs();
            attended.readAll();
        }
    }
}
