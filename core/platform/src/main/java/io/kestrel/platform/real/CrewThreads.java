package io.kestrel.platform.real;

import io.kestrel.platform.Crew;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Crew} of real threads. A job takes about as long as waking one, so they poll between jobs that follow each other closely. That
 * costs cores, so they are offered only while one thread would be too busy. See journal/partitions.md.
 */
public final class CrewThreads implements Crew, AutoCloseable {
    /** With fewer, handing over and merging cost more than sharing saves. */
    private static final int LEAST_MESSAGES = Integer.getInteger("crew.least", 128);

    private static final long POLL_NS = Long.getLong("crew.poll", 300_000);
    private static final long WINDOW_NS = 20_000_000;

    /** The percentage of a window that must have gone into applying, on all threads together. */
    private static final int BUSY_PERCENT = Integer.getInteger("crew.busy", 60);

    /** Each change moves the state to other cores' caches. */
    private static final long HOLD_NS = 200_000_000;

    private static volatile int allowed = 1;

    private final String name;
    private final int most;
    private final @Nullable Helper[] helpers = new Helper[MOST_THREADS];

    /** A bit for each part that nobody has begun. */
    private final AtomicInteger unclaimed = new AtomicInteger();

    private final AtomicInteger unfinished = new AtomicInteger();
    private Job job = part -> false;
    private volatile @Nullable Throwable failure;
    private volatile boolean closed;

    private long windowStartNs = System.nanoTime();
    private long spentNs;
    private volatile long busyUntilNs = windowStartNs;

    public CrewThreads(String name, int most) {
        this.name = name;
        this.most = most;
    }

    CrewThreads(String name) {
        this(name, allowed);
    }

    /** How many threads may apply a log in this process, the first included. Until this is called, only that one may. */
    public static void allow(int threads) {
        allowed = Integer.getInteger("crew.threads", threads);
    }

    /** Has a loop's machines share their work half of the time, with no further thread, so that the code for it is compiled. Call it first. */
    public static void practiseOn(EventLoop loop) {
        var unused = loop.shared(Practice.class, () -> new Practice(true));
    }

    record Practice(boolean isOn) {
        Crew crewInPlaceOf(Crew real) {
            return isOn ? Crew.seeded(new SplittableRandom(1), Math.min(2, allowed)) : real;
        }
    }

    /** The caller has spent this long applying, jobs included. */
    public void onApplied(long ns) {
        spentNs += ns;
        long nowNs = System.nanoTime();
        if (nowNs - windowStartNs >= WINDOW_NS) {
            if (spentNs * 100 >= (nowNs - windowStartNs) * BUSY_PERCENT) {
                busyUntilNs = nowNs + HOLD_NS;
            }
            windowStartNs = nowNs;
            spentNs = 0;
        }
    }

    /** Any thread may ask. */
    boolean isAtWork() {
        return most > 1 && System.nanoTime() - busyUntilNs < 0;
    }

    @Override
    public int threadsFor(int messages) {
        return messages >= LEAST_MESSAGES && isAtWork() ? most : 1;
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // A helper may be queued on this very core.
    public void run(int parts, Job next) {
        job = next;
        unfinished.set(parts - 1);
        unclaimed.set((1 << parts) - 2);
        for (int part = 1; part < parts; part++) {
            helper(part).wake();
        }
        long startNs = System.nanoTime();
        finish(0);
        // The other parts are about as long, and one thread would have had them too.
        spentNs += (System.nanoTime() - startNs) * (parts - 1) / 2;
        // A helper that is asleep, or has no core, holds nobody up.
        for (int part = parts - 1; part > 0; part--) {
            finishIfUnclaimed(part);
        }
        while (unfinished.get() != 0) {
            Thread.yield();
        }
        if (failure != null) {
            throw new IllegalStateException("a part of a job has failed", failure);
        }
    }

    @Override
    public void close() {
        closed = true;
        for (Helper helper : helpers) {
            if (helper != null) {
                LockSupport.unpark(helper.thread);
            }
        }
    }

    private Helper helper(int part) {
        Helper helper = helpers[part];
        if (helper == null) {
            helpers[part] = helper = new Helper(part);
            helper.thread.start();
        }
        return helper;
    }

    private boolean isUnclaimed(int part) {
        return (unclaimed.get() & 1 << part) != 0;
    }

    private boolean finishIfUnclaimed(int part) {
        for (int parts; ((parts = unclaimed.get()) & 1 << part) != 0; ) {
            if (unclaimed.compareAndSet(parts, parts & ~(1 << part))) {
                finish(part);
                unfinished.decrementAndGet();
                return true;
            }
        }
        return false;
    }

    private void finish(int part) {
        try {
            while (job.advance(part)) {}
        } catch (RuntimeException | Error e) {
            failure = e;
        }
    }

    /** It takes the same part of every job, whose state stays in its cache. */
    private final class Helper implements Runnable {
        private final int part;
        private final Thread thread;
        private volatile boolean asleep;

        Helper(int part) {
            this.part = part;
            thread = new Thread(this, name + "." + part);
            thread.setDaemon(true);
        }

        void wake() {
            if (asleep) {
                asleep = false;
                LockSupport.unpark(thread);
            }
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck") // It gives its core to whoever needs one.
        public void run() {
            for (long workedNs = System.nanoTime(); !closed; ) {
                if (finishIfUnclaimed(part)) {
                    workedNs = System.nanoTime();
                } else if (System.nanoTime() - workedNs < POLL_NS) {
                    Thread.yield();
                } else {
                    asleep = true;
                    if (!isUnclaimed(part)) {
                        LockSupport.park();
                    }
                    asleep = false;
                    workedNs = System.nanoTime();
                }
            }
        }
    }
}
