package io.kestrel.platform.real;

import io.kestrel.platform.Worker;
import io.kestrel.platform.real.cores.Urgency;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link Worker} on a thread of its own. */
final class Lane implements Worker {
    private static final long FINISH_SECONDS = 10;

    private final EventLoop loop;
    private final ExecutorService thread;
    private final WatchedThread jobs;
    private boolean failed;
    private boolean abandoned;

    Lane(String name, EventLoop loop, Urgency urgency, WatchedThread jobs) {
        this.jobs = jobs;
        this.loop = loop;
        thread = Executors.newSingleThreadExecutor(urgency.daemons(name));
        // A thread inherits its starter's cores. Later, that could be the one core that is kept for a leader's loop.
        thread.execute(() -> {});
    }

    @Override
    public <T> void call(Callable<T> job, Consumer<T> done) {
        thread.execute(() -> {
            // A later job may assume that the earlier ones worked, as a rename assumes the sync before it.
            if (failed) {
                return;
            }
            jobs.begin(System.nanoTime());
            try {
                T result = job.call();
                jobs.end(System.nanoTime());
                loop.execute(() -> done.accept(result));
            } catch (Throwable failure) {
                failed = true;
                loop.execute(() -> loop.fail(failure));
            }
        });
    }

    /** For how long the job in progress has run, unless it is expected to block. */
    long jobNs() {
        long sinceNs = jobs.startNs();
        return sinceNs == WatchedThread.IDLE || abandoned ? 0 : System.nanoTime() - sinceNs;
    }

    void abandonAtClose() {
        abandoned = true;
    }

    /** Waits for the queued jobs. It does not interrupt them, which would close the files that they use. */
    void finish() {
        if (abandoned) {
            thread.shutdownNow();
            return;
        }
        thread.shutdown();
        try {
            if (!thread.awaitTermination(FINISH_SECONDS, TimeUnit.SECONDS)) {
                loop.log("a worker is still busy " + FINISH_SECONDS + " s after its loop closed");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
