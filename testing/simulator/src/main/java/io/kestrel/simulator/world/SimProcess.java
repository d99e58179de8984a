package io.kestrel.simulator.world;

import io.kestrel.platform.Address;
import io.kestrel.platform.Agent;
import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.HostTimes;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Network;
import io.kestrel.platform.Platform;
import io.kestrel.platform.ThreadTimes;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a host's program. A turn of its loop takes the waiting callbacks, runs the duty cycles, then sends. */
final class SimProcess implements Platform, Network {
    private static final long LONGEST_WAKE_UP_NS = 100 * World.MICROS;

    /** Where the process accepts connections. */
    record Port(int maxFrameBytes, Link.Listener listener) {}

    private final Map<Class<?>, Object> shared = new HashMap<>();
    private final World world;
    private final SimHost host;
    private final RandomGenerator random;
    private final List<DutyCycle> cycles = new ArrayList<>();
    private final List<SimAgent> agents = new ArrayList<>();
    private final List<SimWorker> workers = new ArrayList<>();
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    private final Set<SimLink> links = new LinkedHashSet<>();
    private final List<SimLink> unflushed = new ArrayList<>();
    private final Map<Address, Port> ports = new HashMap<>();
    private final Runnable turn = this::turn;
    private final Runnable tick = this::tick;
    private boolean alive = true;
    private boolean halting;
    private boolean paused;
    private boolean turnScheduled;
    private long lastTurnNs;
    private boolean inTurn;
    private long busyUntilNs;
    private long wakeByNs = Long.MAX_VALUE;

    SimProcess(World world, SimHost host) {
        this.world = world;
        this.host = host;
        this.random = world.random().split();
    }

    @Override
    public long nanoTime() {
        if (inTurn && host.stepNs() > 0) {
            spend(host.stepNs());
        }
        return host.nanoTime() + Math.max(0, busyUntilNs - world.nowNs());
    }

    @Override
    public long epochMillis() {
        return host.epochMillis();
    }

    @Override
    public ThreadTimes loopTimes() {
        return host.loopTimes();
    }

    @Override
    public HostTimes hostTimes() {
        return host.hostTimes();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public <T> T shared(Class<T> type, Supplier<T> maker) {
        return type.cast(shared.computeIfAbsent(type, absent -> maker.get()));
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public Worker worker(String name) {
        SimWorker worker = new SimWorker(world, this, name, this::post);
        workers.add(worker);
        return worker;
    }

    @Override
    public long longestJobNs() {
        long longestNs = 0;
        for (int i = 0; i < workers.size(); i++) {
            longestNs = Math.max(longestNs, workers.get(i).jobNs());
        }
        return longestNs;
    }

    @Override
    public Agent agent(String name) {
        SimAgent agent = new SimAgent(world, this);
        agents.add(agent);
        return agent;
    }

    @Override
    public void wakeBy(long deadlineNs) {
        long atNs = world.nowNs() + Math.max(0, deadlineNs - host.nanoTime());
        if (atNs < wakeByNs) {
            wakeByNs = atNs;
            world.after(atNs - world.nowNs(), () -> {
                if (wakeByNs <= world.nowNs()) {
                    wake();
                }
            });
        }
    }

    @Override
    public ComputeWorker computeWorker(String name) {
        return new SimComputeWorker(world, this);
    }

    @Override
    public void add(DutyCycle cycle) {
        cycles.add(cycle);
    }

    @Override
    public void log(String event) {
        world.trace().event(host.name(), event);
    }

    @Override
    public void listen(Address address, int maxFrameBytes, Link.Listener listener) {
        ports.put(address, new Port(maxFrameBytes, listener));
    }

    @Override
    public Link connect(Address address, Key key, Link.Listener listener) {
        return SimLink.dial(world, this, address, key.identity(), listener);
    }

    SimHost host() {
        return host;
    }

    @Nullable
    Port port(Address address) {
        return ports.get(address);
    }

    Set<SimLink> links() {
        return links;
    }

    void spend(long ns) {
        busyUntilNs = Math.max(busyUntilNs, world.nowNs()) + ns;
    }

    /** When its last slow turn ends. The world sees all of a turn at its start. */
    long slowUntilNs() {
        return busyUntilNs;
    }

    boolean isAlive() {
        return alive;
    }

    boolean isHalting() {
        return halting;
    }

    void setHalting() {
        halting = true;
    }

    boolean isPaused() {
        return paused;
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        wake();
    }

    void boot(Worker.Job program) {
        guard(program);
        wake();
        world.after(DutyCycle.TICK_NS, tick);
    }

    /** Queues a callback for the next turn of the loop. */
    void post(Runnable callback) {
        callbacks.add(callback);
        wake();
    }

    void flushAfterTurn(SimLink link) {
        unflushed.add(link);
        wake();
    }

    /** Runs the process's own code, and stops the process if anything escapes. */
    void guard(Worker.Job code) {
        try {
            code.run();
        } catch (IOException | RuntimeException | SimHost.Halt failure) {
            host.onEscape(failure, halting);
        }
    }

    /** Runs code on another thread than the loop, and returns how long it took. */
    long runAside(Worker.Job code) {
        long loopBusyUntilNs = busyUntilNs;
        boolean loopInTurn = inTurn;
        busyUntilNs = world.nowNs();
        inTurn = true;
        guard(code);
        long tookNs = busyUntilNs - world.nowNs();
        busyUntilNs = loopBusyUntilNs;
        inTurn = loopInTurn;
        return tookNs;
    }

    /** Runs an agent's turn in place of the loop, unless the process is frozen or its loop is busy. Returns whether it has. */
    boolean standIn(Runnable agentsTurn) {
        if (!alive || paused || world.nowNs() < busyUntilNs) {
            return false;
        }
        boolean wasScheduled = turnScheduled;
        turnScheduled = true; // It sends for itself.
        inTurn = true;
        guard(agentsTurn::run);
        inTurn = false;
        turnScheduled = wasScheduled;
        if (!callbacks.isEmpty()) {
            wake();
        }
        return true;
    }

    void flushLinks() {
        unflushed.forEach(SimLink::flush);
        unflushed.clear();
    }

    void die() {
        alive = false;
        List.copyOf(links).forEach(SimLink::orphan);
        callbacks.clear();
    }

    private void wake() {
        if (!turnScheduled) {
            turnScheduled = true;
            long busyNs = Math.max(0, busyUntilNs - world.nowNs());
            world.after(busyNs + world.random().nextLong(World.MICROS, LONGEST_WAKE_UP_NS), turn);
        }
    }

    private void tick() {
        if (alive) {
            if (world.nowNs() - lastTurnNs >= DutyCycle.TICK_NS) {
                runLoop();
            }
            world.after(lastTurnNs + DutyCycle.TICK_NS - world.nowNs(), tick);
        }
    }

    private void turn() {
        turnScheduled = false;
        runLoop();
    }

    private void runLoop() {
        lastTurnNs = world.nowNs();
        if (alive && !paused && world.nowNs() < busyUntilNs) {
            wake();
        } else if (alive && !paused) {
            inTurn = true;
            guard(this::runCallbacksAndCycles);
            inTurn = false;
        }
    }

    private void runCallbacksAndCycles() {
        boolean wasScheduled = turnScheduled;
        turnScheduled = true; // What this turn sends needs no further one.
        for (int waiting = callbacks.size(); waiting > 0; waiting--) {
            callbacks.remove().run();
        }
        agents.forEach(SimAgent::beforeCycles);
        wakeByNs = Long.MAX_VALUE;
        boolean busy = false;
        for (int i = 0; i < cycles.size(); i++) {
            busy |= cycles.get(i).run(nanoTime());
        }
        flushLinks();
        turnScheduled = wasScheduled;
        if (busy || !callbacks.isEmpty()) {
            wake();
        }
    }
}
