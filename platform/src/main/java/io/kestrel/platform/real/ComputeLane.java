package io.kestrel.platform.real;

import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.Knobs;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A {@link ComputeWorker} on a thread of its own. */
final class ComputeLane implements ComputeWorker {
    /** Waking this thread, and then the loop, takes about this long in a virtual machine. */
    private static final LongSupplier HAND_OFF_US = Knobs.of("handoff", 300);

    private static final LongSupplier FOLLOWERS_US = Knobs.of("fhandoff", 300);

    /** While work is queued up, the next job follows within a wake-up of the loop. */
    private static final LongSupplier LINGER_US = Knobs.of("linger", 0);

    private final EventLoop loop;
    private final Thread thread;
    private final Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();
    private long started;
    private volatile long ended;

    ComputeLane(String name, EventLoop loop) {
        this.loop = loop;
        thread = new Thread(() -> loop.guard(this::work), name);
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public <T> void call(Callable<T> job, Consumer<T> done) {
        long number = ++started;
        jobs.add(() -> {
            try {
                T result = job.call();
                ended = number;
                loop.execute(() -> done.accept(result));
            } catch (Exception failure) {
                loop.fail(failure);
            }
        });
        LockSupport.unpark(thread);
    }

    @Override
    public boolean isIdle() {
        return ended == started;
    }

    @Override
    public void await() {
        while (!isIdle()) {
            if (!thread.isAlive()) {
                throw new IllegalStateException(thread.getName() + " has stopped");
            }
            Thread.yield();
        }
    }

    @Override
    public long handOffNs() {
        return (Knobs.leading ? HAND_OFF_US : FOLLOWERS_US).getAsLong() * 1000;
    }

    /** Lets the thread end, once its loop has. */
    void finish() {
        LockSupport.unpark(thread);
    }

    private void work() {
        for (long workedNs = System.nanoTime(); loop.isRunning(); ) {
            Runnable job = jobs.poll();
            if (job != null) {
                job.run();
                workedNs = System.nanoTime();
            } else if (System.nanoTime() - workedNs >= (Knobs.leading ? LINGER_US.getAsLong() : 0) * 1000) {
                LockSupport.park();
            } else if (Pace.YIELDS.getAsLong() == 1) {
                Thread.yield();
            }
        }
    }
}
