package io.kestrel.platform.real;

import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.real.cores.Urgency;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A {@link ComputeWorker} on a thread of its own. */
final class ComputeLane implements ComputeWorker {
    /** A thread that wakes may be queued for a tick of the scheduler, which is this long. See journal/seating.md. */
    private static final long HAND_OFF_NS = 4_000_000;

    /** A thread that sleeps comes back to a cold cache, and often queues for a core. See journal/applying-in-a-cluster.md. */
    private static final long LINGER_NS = 2_000_000;

    private final EventLoop loop;
    private final Thread thread;
    private final WatchedThread steps;
    private final Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();
    private long started;
    private volatile long ended;
    private volatile boolean lingers;

    ComputeLane(String name, EventLoop loop) {
        this.loop = loop;
        steps = loop.watch(WatchedThread.URGENT_LIMIT_NS);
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
    @SuppressWarnings("ThreadPriorityCheck") // The worker may be queued on this very core.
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
        return HAND_OFF_NS;
    }

    @Override
    public void linger(boolean lingering) {
        lingers = lingering && Urgency.hasSpareCores();
    }

    /** Lets the thread end, once its loop has. */
    void finish() {
        LockSupport.unpark(thread);
    }

    private void work() {
        while (loop.isRunning()) {
            Runnable job = jobs.poll();
            if (job != null) {
                steps.begin(System.nanoTime());
                job.run();
                steps.end(System.nanoTime());
                pollForNext();
            } else {
                LockSupport.park();
            }
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // The loop, which it has just woken, may be queued on this very core.
    private void pollForNext() {
        for (long startNs = System.nanoTime(); lingers && jobs.isEmpty() && System.nanoTime() - startNs < LINGER_NS; ) {
            Thread.yield();
        }
    }
}
