package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Agent;
import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.HostTimes;
import io.kestrel.platform.Network;
import io.kestrel.platform.Platform;
import io.kestrel.platform.ThreadTimes;
import io.kestrel.platform.Worker;
import io.kestrel.platform.real.cores.NativeThreads;
import io.kestrel.platform.real.cores.Urgency;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Platform}: one thread that reads sockets, runs the duty cycles and then writes. Other threads may use
 * only {@link #execute}, {@link #call}, {@link #sibling}, {@link #log} and {@link #close}.
 */
public final class EventLoop implements Platform, Executor, AutoCloseable {
    private static final long BLOCK = 0;
    private static final long DO_NOT_BLOCK = -1;
    private static final long TASK_SLICE_NS = 1_000_000;
    private static final long NO_TASKS = -1;
    private static final long PAUSE_NS = 2 * DutyCycle.TICK_NS;

    /** A millisecond costs half a core more, and a tenth of one some 4% of the wait: see journal/idle-cores.md. */
    private static final long LINGER_NS = 300_000;

    /** Soon enough for a link's probes, and for a reader to ask a member that seems late before it leaves it. */
    static final long DOZING_TICK_NS = 5 * DutyCycle.TICK_NS;

    /** The duty cycles run again after this many sockets, however many more are ready. */
    private static final int READS_PER_TURN = 256;

    private final Host host;
    private final int readsPerTurn;
    private final Thread thread;
    private final ManualIoEventLoop io;
    private final TcpNetwork network;
    private final BooleanSupplier helpSiblings;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final List<DutyCycle> cycles = new ArrayList<>();
    private final List<Lane> lanes = new CopyOnWriteArrayList<>();
    private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    private volatile Map<Class<?>, Object> shared = new ConcurrentHashMap<>();
    private volatile boolean running = true;
    private final Retirements retirements = new Retirements(this);
    private final Pace pace = new Pace();
    private long readNs = System.nanoTime();
    private long unreadSinceNs = readNs;
    private long writtenNs = readNs;
    private volatile boolean failed;
    private boolean lingers;
    private long tickNs;
    private Future<?> ticks = CompletableFuture.completedFuture(true);
    private long wakeByNs = readNs;
    private boolean hasDeadline;
    private final List<AgentLane> agents = new ArrayList<>();
    private final List<Runnable> watches = new CopyOnWriteArrayList<>();
    private final WatchedThread watched;

    /** Held by whichever thread runs the program. The loop lets go while it waits, so that its agent can stand in. */
    private final ReentrantLock lock = new ReentrantLock();

    /** What the loops of one program share. Only a server has keys to check. */
    record Host(
            @Nullable KeyCheck keys,
            Tls tls,
            long handshakeMs,
            ListeningSockets ports,
            Consumer<String> log,
            Consumer<Throwable> fatal,
            @Nullable StallWatch stalls) {}

    private EventLoop(String name, Host host, int readsPerTurn) {
        this.host = host;
        this.readsPerTurn = readsPerTurn;
        thread = new FastThreadLocalThread(this::run, name);
        thread.setDaemon(host.keys() == null);
        io = new ManualIoEventLoop(
                thread, EpollIoHandler.newFactory(readsPerTurn, DefaultSelectStrategyFactory.INSTANCE));
        network = new TcpNetwork(this, host);
        helpSiblings = network.unwritten::helpSiblings;
        watched = watch(WatchedThread.URGENT_LIMIT_NS);
    }

    /** Starts a loop that logs to standard error, and halts the process with status 1 if an exception escapes. */
    public static EventLoop server(String name, KeyCheck keys, Tls tls) {
        // The detector takes a stack trace for one buffer in 128.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        ServerLog log = ServerLog.INSTANCE;
        return start(
                name,
                new Host(
                        keys,
                        tls,
                        Handshake.LIMIT_MS,
                        new ListeningSockets(),
                        log::add,
                        log::halt,
                        new StallWatch(log::add)));
    }

    /** Starts a loop that can listen. If an exception escapes, it goes to {@code fatal} and the loop ends. */
    public static EventLoop server(
            String name, KeyCheck keys, Tls tls, Consumer<String> log, Consumer<Throwable> fatal) {
        return start(name, new Host(keys, tls, Handshake.LIMIT_MS, new ListeningSockets(), log, fatal, null));
    }

    /** Starts a loop, on a daemon thread, that only connects. It logs to {@link System.Logger} at debug level. */
    public static EventLoop client(String name, Tls tls, Consumer<Throwable> fatal) {
        return client(name, tls, READS_PER_TURN, fatal);
    }

    /** The same, for a program whose sending must not wait behind more than this many sockets' input. */
    public static EventLoop client(String name, Tls tls, int readsPerTurn, Consumer<Throwable> fatal) {
        Consumer<String> log = event -> System.getLogger("io.kestrel").log(System.Logger.Level.DEBUG, event);
        return start(
                name, new Host(null, tls, Handshake.LIMIT_MS, new ListeningSockets(), log, fatal, null), readsPerTurn);
    }

    /** Starts another loop with these settings. Siblings that listen on one address take its connections in turn. */
    public EventLoop sibling(String name) {
        EventLoop sibling = start(name, host);
        sibling.shared = shared;
        return sibling;
    }

    @Override
    public <T> T shared(Class<T> type, Supplier<T> maker) {
        return type.cast(shared.computeIfAbsent(type, absent -> maker.get()));
    }

    static EventLoop start(String name, Host host) {
        return start(name, host, READS_PER_TURN);
    }

    private static EventLoop start(String name, Host host, int readsPerTurn) {
        EventLoop loop = new EventLoop(name, host, readsPerTurn);
        loop.thread.start();
        return loop;
    }

    /** Runs a task on the loop, before its next duty cycles. Callers bound how many wait. An ended loop drops it. */
    @Override
    public void execute(Runnable task) {
        try {
            io.execute(() -> guard(task));
        } catch (RejectedExecutionException e) {
            if (running) {
                throw e;
            }
        }
    }

    /** Runs a task on the loop and waits for it; this is how a program is built. What it throws goes to the caller. */
    public <T extends @Nullable Object> T call(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable attempt = () -> {
            try {
                result.complete(task.call());
            } catch (IOException e) {
                result.completeExceptionally(new UncheckedIOException(e.getMessage(), e));
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        };
        if (io.inEventLoop()) {
            attempt.run();
        } else {
            execute(attempt);
        }
        try {
            CompletableFuture.anyOf(result, ended).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        if (!result.isDone()) {
            throw new IllegalStateException("the loop " + thread.getName() + " has ended");
        }
        return result.join();
    }

    /**
     * Makes the loop rest this long between polls, unless it is quiet or has work left. With thousands of links, being woken for each
     * frame costs both ends more than the frame does. Called on the loop.
     */
    public void pace(long intervalNs) {
        pace.set(intervalNs);
    }

    /**
     * Has a paced loop spin through its rests once it is a quarter busy, yielding to any thread that wants its core. On a busy
     * machine, a loop that sleeps is sometimes late by tens of milliseconds. Called on the loop.
     */
    public void keepCoreWhileBusy() {
        pace.keepCoreWhileBusy();
    }

    /** Has this loop and the others with these writers help each other to write many sockets. Called once, on the loop. */
    public void shareWrites(Writers writers) {
        network.unwritten.shareWith(writers);
    }

    /**
     * Has connections to this machine come from another of its loopback addresses. Linux is slow to find a free port once
     * one address has 14,000 connections to a server. Called on the loop.
     */
    public void dialLoopbackFrom(Inet4Address source) {
        network.dialLoopbackFrom(source);
    }

    /** Has the loop go on polling for a moment before it sleeps, which saves a wake-up at most events. Called on the loop. */
    public void linger(boolean lingering) {
        lingers = lingering;
    }

    /**
     * Has a loop that nobody's timers depend on tick less often. Events wake it as soon as ever. A tick costs a virtual machine
     * some 50 us, and a cluster has dozens of such loops. Called on the loop.
     */
    public void doze(boolean dozing) {
        long wantedNs = dozing ? DOZING_TICK_NS : DutyCycle.TICK_NS;
        if (wantedNs != tickNs) {
            tickNs = wantedNs;
            ticks.cancel(false);
            // A deadline that stays put between ticks saves setting the timer before every wait.
            ticks = io.scheduleWithFixedDelay(() -> {}, 0, tickNs, TimeUnit.NANOSECONDS);
        }
    }

    /** When a poll last left no socket unread. Called on the loop. */
    public long unreadSinceNs() {
        return unreadSinceNs;
    }

    /** When a turn last ended with all output offered to its sockets. Called on the loop. */
    public long writtenNs() {
        return writtenNs;
    }

    /** Waits until the loop has been closed or has failed. */
    public void awaitEnd() {
        ended.join();
    }

    /**
     * Writes what the sockets will take, closes them and lets the workers finish, with no further callbacks. Waits for
     * that, unless it is called on the loop.
     */
    @Override
    public void close() {
        running = false;
        if (!io.inEventLoop()) {
            io.wakeup();
            awaitEnd();
        }
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long epochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public ThreadTimes loopTimes() {
        return NativeThreads.ownTimes();
    }

    @Override
    public HostTimes hostTimes() {
        return NativeThreads.hostTimes();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public Worker worker(String name) {
        return lane(name, watch(WatchedThread.BACKGROUND_LIMIT_NS));
    }

    @Override
    public long longestJobNs() {
        long longestNs = 0;
        for (int i = 0; i < lanes.size(); i++) {
            longestNs = Math.max(longestNs, lanes.get(i).jobNs());
        }
        return longestNs;
    }

    @Override
    public Agent agent(String name) {
        AgentLane agent = new AgentLane(thread.getName() + "-" + name, this, lock, network.unwritten);
        agents.add(agent);
        return agent;
    }

    @Override
    public void wakeBy(long deadlineNs) {
        wakeByNs = byDeadline(deadlineNs);
        hasDeadline = true;
    }

    /** For jobs that write nothing and may block for long. Closing the loop does not wait for them. */
    Worker abandonedWorker(String name) {
        Lane lane = lane(name, new WatchedThread(Long.MAX_VALUE));
        lane.abandonAtClose();
        return lane;
    }

    private Lane lane(String name, WatchedThread jobs) {
        Lane lane = new Lane(thread.getName() + "-" + name, this, Urgency.BACKGROUND, jobs);
        lanes.add(lane);
        return lane;
    }

    /** A node logs the thread's steps that pass the limit, for as long as this loop runs. */
    WatchedThread watch(long limitNs) {
        WatchedThread steps = new WatchedThread(limitNs);
        if (host.stalls() != null) {
            watches.add(host.stalls().watch(steps));
        }
        return steps;
    }

    /**
     * For this loop and its siblings. Call it once the program is built, since loading its data is no stall.
     *
     * @param ofWorkers false for a program whose workers may rest or wait within a job
     */
    public void logStalls(boolean ofWorkers) {
        requireNonNull(host.stalls(), "only a node's loops are watched").start(ofWorkers);
    }

    @Override
    public ComputeWorker computeWorker(String name) {
        ComputeLane lane = new ComputeLane(thread.getName() + "-" + name, this);
        var unused = ended.thenRun(lane::finish);
        return lane;
    }

    @Override
    public void add(DutyCycle cycle) {
        cycles.add(cycle);
    }

    @Override
    public void log(String event) {
        host.log().accept(thread.getName() + " " + event);
    }

    /** The count of this loop's and its siblings' accepted connections, which other protocols' ports must share. */
    public Admissions admissions() {
        return host.ports().admissions();
    }

    /** How this loop and its siblings check keys. Any thread may use it. */
    public KeyCheck keys() {
        return requireNonNull(host.keys(), "a client's loop cannot listen");
    }

    /** Other protocols' connections must join these too. Used on the loop. */
    public Retirements retirements() {
        return retirements;
    }

    /** For channels with other protocols. Their events run on this thread, and the duty cycles run after them. */
    public io.netty.channel.EventLoop netty() {
        return io;
    }

    /** Whether the calling thread is the loop, or its agent standing in. */
    boolean isCurrent() {
        return io.inEventLoop() || lock.isHeldByCurrentThread();
    }

    /** Passes on a socket's event, which comes while the loop has let go of its lock. */
    void onReady(TcpSocket socket, boolean readable, boolean writable) {
        lock.lock();
        try {
            socket.onReady(readable, writable);
        } catch (Throwable failure) {
            fail(failure);
        } finally {
            lock.unlock();
        }
    }

    boolean isRunning() {
        return running;
    }

    /** Ends the loop. Netty would log the exception and carry on, so every call into a program must lead here. */
    synchronized void fail(Throwable failure) {
        if (running) {
            failed = true;
            running = false;
            host.fatal().accept(failure);
        }
    }

    /** Runs a callback of a channel from {@link #netty}, so that an exception stops the program like any other. */
    public void guard(Runnable task) {
        try {
            if (running) {
                task.run();
            }
        } catch (Throwable failure) {
            fail(failure);
        }
    }

    private void run() {
        lock.lock();
        try {
            doze(false);
            for (boolean busy = false; running; ) {
                busy = turn(busy);
            }
        } catch (Throwable failure) {
            fail(failure);
        } finally {
            release();
        }
    }

    private boolean turn(boolean busy) {
        long polledNs = nanoTime();
        if (!busy) {
            pace.rest(helpSiblings);
        }
        int events = !busy && lingers ? pollUntil(byDeadline(polledNs + LINGER_NS)) : 0;
        if (events == 0) {
            events = poll(busy || pace.isSpinning() ? DO_NOT_BLOCK : waitNs());
        }
        boolean inputLeft = events >= readsPerTurn;
        // However long the rest of a turn takes, input that waits gets a third of the time.
        while (inputLeft && busy && nanoTime() - polledNs < (polledNs - readNs) / 2) {
            inputLeft = poll(DO_NOT_BLOCK) >= readsPerTurn;
        }
        long nowNs = nanoTime();
        readNs = nowNs;
        if (!inputLeft) {
            unreadSinceNs = nowNs;
        }
        pace.onPolled(nowNs, events, inputLeft);
        if (nowNs - polledNs > PAUSE_NS) {
            // Heartbeats that arrived during a pause must be heard before anyone looks at the clock.
            poll(DO_NOT_BLOCK);
            nowNs = nanoTime();
        }
        for (int i = 0; i < agents.size(); i++) {
            agents.get(i).readIfNeglected(nowNs);
        }
        hasDeadline = false;

        boolean workLeft = inputLeft;
        for (int i = 0; i < cycles.size() && running; i++) {
            workLeft |= cycles.get(i).run(nowNs);
        }
        boolean outputLeft = true;
        if (!running && !failed) {
            network.unwritten.writeAll();
        } else if (running && !(inputLeft && network.unwritten.leaveToSiblings())) {
            outputLeft = network.unwritten.writeSome() && network.unwritten.writeUntil(pace.nextPollNs());
            workLeft |= outputLeft;
        }
        long endNs = nanoTime();
        if (!outputLeft) {
            writtenNs = endNs;
        }
        pace.onWorked(nowNs, endNs);
        watched.begin(endNs);
        return workLeft;
    }

    @SuppressWarnings({"ThreadPriorityCheck", "LockNotBeforeTry"})
    private int pollUntil(long deadlineNs) {
        int events = poll(DO_NOT_BLOCK);
        while (events == 0 && nanoTime() - deadlineNs < 0) {
            // A thread that this loop has just woken, such as the log's, is often queued on this very core.
            lock.unlock();
            Thread.yield();
            lock.lock();
            events = poll(DO_NOT_BLOCK);
        }
        return events;
    }

    private long byDeadline(long timeNs) {
        return hasDeadline && wakeByNs - timeNs < 0 ? wakeByNs : timeNs;
    }

    private long waitNs() {
        if (!hasDeadline) {
            return BLOCK;
        }
        long leftNs = wakeByNs - nanoTime();
        return leftNs > 0 ? leftNs : DO_NOT_BLOCK;
    }

    /** Returns how many sockets and tasks it has dealt with. */
    @SuppressWarnings("LockNotBeforeTry")
    private int poll(long waitNs) {
        int events;
        lock.unlock();
        try {
            events = io.run(waitNs, NO_TASKS);
        } finally {
            lock.lock();
        }
        return events + io.runNonBlockingTasks(TASK_SLICE_NS);
    }

    private void release() {
        try {
            watches.forEach(Runnable::run);
            network.close();
            var unused = io.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            while (!io.isTerminated()) {
                io.runNow();
            }
            lock.unlock();
            agents.forEach(AgentLane::finish);
            lanes.forEach(Lane::finish);
        } finally {
            ended.complete(null);
        }
    }
}
