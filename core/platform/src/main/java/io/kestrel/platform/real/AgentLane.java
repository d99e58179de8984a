package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Agent;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Link;
import io.kestrel.platform.real.cores.Urgency;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Agent} on a thread of its own. It stands in for the loop by taking the loop's lock, which it never holds during
 * a job. It waits for the attended socket in a poller of its own, so a frame wakes it and not the loop.
 */
final class AgentLane implements Agent {
    private static final Duration FINISH = Duration.ofSeconds(10);

    /** Longer than a follower's loop needs to send an entry's reports. A core that sleeps is slow to wake. */
    private static final long SPIN_NS = 150_000;

    private final EventLoop loop;
    private final ReentrantLock lock;
    private final Unwritten unwritten;
    private final Thread thread;
    private final WatchedThread steps;
    private final ManualIoEventLoop poller;
    private final Queue<Callable<Runnable>> jobs = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();
    private final Runnable runCallbacks = this::runCallbacks;
    private DutyCycle errand = nowNs -> true;
    private long readNs;
    private volatile boolean finishing;

    /** Changed under the lock. */
    private volatile @Nullable SocketBytes attended;

    // Used only by the agent's thread.
    private @Nullable SocketBytes watched;
    private @Nullable IoRegistration watch;

    AgentLane(String name, EventLoop loop, ReentrantLock lock, Unwritten unwritten) {
        this.loop = loop;
        this.lock = lock;
        this.unwritten = unwritten;
        steps = loop.watch(WatchedThread.URGENT_LIMIT_NS);
        thread = new FastThreadLocalThread(this::run, name);
        poller = new ManualIoEventLoop(thread, EpollIoHandler.newFactory()) {
            @Override
            protected boolean canBlock() {
                return jobs.isEmpty() && !isWatchOutdated() && !finishing;
            }
        };
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public <T> void call(Callable<T> job, Consumer<T> done) {
        jobs.add(() -> {
            T result = job.call();
            return () -> done.accept(result);
        });
        poller.wakeup();
    }

    @Override
    public void setErrand(DutyCycle newErrand) {
        errand = newErrand;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void attend(@Nullable Link link) {
        SocketBytes next = link == null ? null : ((TcpLink) link).wire();
        SocketBytes last = attended;
        if (next != last) {
            if (last != null) {
                last.leaveToAgent(false);
            }
            attended = next;
            poller.wakeup();
        }
    }

    @Override
    @SuppressWarnings("LockNotBeforeTry")
    public void aside(Runnable work) {
        lock.unlock();
        try {
            work.run();
        } finally {
            lock.lock();
        }
    }

    /** Called by the loop before its cycles, so that an agent which is held up hides no frame from them for long. */
    void readIfNeglected(long nowNs) {
        if (nowNs - readNs >= DutyCycle.TICK_NS / 2) {
            read(nowNs);
        }
    }

    /** Waits for the queued jobs. The loop has ended, and has let go of its lock. */
    void finish() {
        finishing = true;
        poller.wakeup();
        try {
            thread.join(FINISH.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (thread.isAlive()) {
            loop.log("a worker is still busy " + FINISH.toSeconds() + " s after its loop closed");
        }
    }

    private void run() {
        Urgency.LOG.assume();
        try {
            while (!finishing || !jobs.isEmpty()) {
                Callable<Runnable> job = jobs.poll();
                if (job != null) {
                    steps.begin(System.nanoTime());
                    callbacks.add(job.call());
                } else {
                    poller.run(0);
                    steps.begin(System.nanoTime());
                }
                standIn();
                steps.end(System.nanoTime());
            }
        } catch (Throwable failure) {
            // No later job runs, since it may assume that this one worked.
            loop.execute(() -> loop.fail(failure));
        } finally {
            var unused = poller.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            while (!poller.isTerminated()) {
                poller.runNow();
            }
        }
    }

    private void standIn() {
        if (attended != null || watched != null) {
            takeLock();
        } else if (callbacks.isEmpty()) {
            return;
        } else if (!lock.tryLock()) {
            // The loop is awake, and the next job need not wait for it.
            loop.execute(runCallbacks);
            return;
        }
        boolean needsLoop = false;
        try {
            watchAttended();
            needsLoop = loop.isRunning() && takeTurn();
        } catch (Throwable failure) {
            // Still under the lock, so that the loop never sees what has been left half done.
            loop.fail(failure);
        } finally {
            lock.unlock();
        }
        if (needsLoop) {
            loop.execute(runCallbacks);
        }
    }

    private boolean takeTurn() {
        runCallbacks();
        read(System.nanoTime());
        boolean needsLoop = errand.run(System.nanoTime());
        needsLoop |= loop.isRunning() && unwritten.writeSome();
        SocketBytes wire = attended;
        if (wire != null && !isWatchOutdated()) {
            // During a job the loop reads, so a slow disk holds up no heartbeat.
            wire.leaveToAgent(jobs.isEmpty());
        }
        return needsLoop;
    }

    private void takeLock() {
        for (long startNs = System.nanoTime(); !lock.tryLock(); Thread.onSpinWait()) {
            if (System.nanoTime() - startNs > SPIN_NS) {
                lock.lock();
                return;
            }
        }
    }

    private void runCallbacks() {
        for (Runnable done = callbacks.poll(); done != null; done = callbacks.poll()) {
            done.run();
        }
    }

    private void read(long nowNs) {
        SocketBytes wire = attended;
        if (wire != null) {
            readNs = nowNs;
            wire.onReady(true, false);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isWatchOutdated() {
        return watched != attended;
    }

    /** Under the lock, so the socket cannot be closed meanwhile. One that is closed later leaves the poller by itself. */
    private void watchAttended() {
        if (!isWatchOutdated()) {
            return;
        }
        if (watch != null) {
            watch.cancel();
            watch = null;
        }
        watched = attended;
        if (watched != null && watched.isOpen()) {
            watch = requireNonNull(poller.register(new Bell(watched)).getNow());
            watch.submit(EpollIoOps.EPOLLIN);
        }
    }

    /** Only ends the wait. The socket stays the loop's to close. */
    private record Bell(FileDescriptor fd) implements EpollIoHandle {
        @Override
        public void handle(IoRegistration registration, IoEvent event) {}

        @Override
        public void close() {}
    }
}
