package io.kestrel.simulator.world;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Disk;
import io.kestrel.platform.HostTimes;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scratchpad;
import io.kestrel.platform.ThreadTimes;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine that runs one program. Its disk outlives a power cut; its page cache and scratchpad outlive only a crash. */
public final class SimHost {
    /** What a process does when it starts. */
    @FunctionalInterface
    public interface Program {
        void start(Platform platform, Disk disk, Scratchpad scratchpad) throws IOException;
    }

    private static final long FIRST_EPOCH_MILLIS = 1_800_000_000_000L;

    private final World world;
    private final String name;
    private final int index;
    private final Program program;
    private final SimDisk disk;
    private final SimScratchpad scratchpad = new SimScratchpad(this);
    private @Nullable SimProcess process;
    private Predicate<Throwable> expectedStops = failure -> false;
    private Runnable onStop = () -> {};
    private boolean powered = true;
    private long awakeSinceNs;
    private ThreadTimes counted = new ThreadTimes(1, 0);
    private long countedNs;
    private int processorPercent = 100;
    private HostTimes hostCounted = new HostTimes(1, 0);
    private long hostCountedNs;
    private int withheldPercent;
    private long clockOriginNs;
    private long wallOffsetMillis = FIRST_EPOCH_MILLIS;
    private boolean clockHasJumped;
    private boolean hasBeenSlow;
    private long stepNs;
    private int computingSlowdown = 1;
    private boolean computing;
    private int writesUntilHalt;
    private boolean haltCutsPower;

    SimHost(World world, String name, int index, Program program) {
        this.world = world;
        this.name = name;
        this.index = index;
        this.program = program;
        this.disk = new SimDisk(world, this);
        this.clockOriginNs = newClockOrigin();
    }

    public String name() {
        return name;
    }

    public SimDisk disk() {
        return disk;
    }

    public Scratchpad scratchpad() {
        return scratchpad;
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    /** The world's time as the process sees it, which is later during a slow turn. */
    public long seenNs() {
        return process == null ? world.nowNs() : Math.max(world.nowNs(), process.slowUntilNs());
    }

    /** Its monotonic clock at that time. */
    public long seenNanoTime() {
        return clockOriginNs + seenNs();
    }

    /** How long the process has been running without a freeze, and at full speed. A slow turn can outlast its cause. */
    public long awakeForNs() {
        long sinceNs = process == null ? awakeSinceNs : Math.max(awakeSinceNs, process.slowUntilNs());
        return stepNs > 0 ? 0 : Math.max(0, world.nowNs() - sinceNs);
    }

    /** Runs after each stop, whatever its cause. */
    public void onStop(Runnable action) {
        onStop = action;
    }

    /** Lets these exceptions stop the process. Any other that was not injected ends the whole run. */
    public void expectStops(Predicate<Throwable> expected) {
        expectedStops = expected;
    }

    /** Starts the program, unless it is running. */
    public void start() {
        if (process == null) {
            note("starts");
            awakeSinceNs = world.nowNs();
            powered = true;
            SimProcess started = new SimProcess(world, this);
            process = started;
            started.boot(() -> program.start(started, disk.root(), scratchpad));
        }
    }

    /** Kills the process. Its peers learn of it, although perhaps much later. */
    public void crash() {
        if (process != null) {
            note("crashes");
            stop();
        }
    }

    /** Stops the machine without a word to its peers. Of what was not synced, any part may survive. */
    public void cutPower() {
        note("loses power");
        powered = false;
        disk.losePower();
        scratchpad.clear();
        clockOriginNs = newClockOrigin();
        stop();
    }

    /** Arranges a crash or power cut in the middle of whatever code makes that many more changes to storage. */
    public void haltAfterWrites(int writes, boolean cutsPower) {
        writesUntilHalt = writes;
        haltCutsPower = cutsPower;
    }

    public void cancelHalt() {
        writesUntilHalt = 0;
    }

    /** Freezes the process as SIGSTOP does, which its peers learn of. */
    public void stopBySignal() {
        if (process != null) {
            List.copyOf(process.links()).forEach(SimLink::interrupt);
        }
        pause();
    }

    /** Freezes it in silence, as a stalled machine does. */
    public void pause() {
        if (process != null && !process.isPaused()) {
            note("freezes");
            process.setPaused(true);
        }
    }

    public void resume() {
        if (process != null && process.isPaused()) {
            note("wakes");
            awakeSinceNs = world.nowNs();
            process.setPaused(false);
        }
    }

    /** As after the whole machine was suspended for so long. Call it while the process is frozen. */
    public void holdMonotonicClockBack(long ns) {
        note("has lost " + ns + " ns of its monotonic clock");
        clockOriginNs -= ns;
    }

    /** Work takes no time, unless this is set. Then all that lies between two readings of the clock takes so long. */
    public void setStepNs(long ns) {
        note(ns > 0 ? "has a slow processor" : "has a quick processor again");
        stepNs = ns;
        hasBeenSlow |= ns > 0;
        awakeSinceNs = world.nowNs();
    }

    /** Has the scheduler count the loop as always ready, and running for this part of the time. That alone slows nothing. */
    public void setProcessorPercent(int percent) {
        note("gets " + percent + "% of a processor");
        counted = loopTimes();
        countedNs = world.nowNs();
        processorPercent = percent;
    }

    ThreadTimes loopTimes() {
        long sinceNs = world.nowNs() - countedNs;
        long runNs = sinceNs * processorPercent / 100;
        return new ThreadTimes(counted.runNs() + runNs, counted.waitNs() + sinceNs - runNs);
    }

    /** Has the kernel count this part of the machine's time as withheld by its host. That alone slows nothing. */
    public void setWithheldPercent(int percent) {
        note("has " + percent + "% of its time withheld");
        hostCounted = hostTimes();
        hostCountedNs = world.nowNs();
        withheldPercent = percent;
    }

    HostTimes hostTimes() {
        long sinceNs = world.nowNs() - hostCountedNs;
        long withheldNs = sinceNs * withheldPercent / 100;
        return new HostTimes(hostCounted.given() + sinceNs - withheldNs, hostCounted.withheld() + withheldNs);
    }

    /** Makes the turn that is under way take this much longer. */
    public void spend(long ns) {
        requireNonNull(process).spend(ns);
    }

    public void jumpWallClock(long millis) {
        note("has its clock moved by " + millis + " ms");
        wallOffsetMillis += millis;
        clockHasJumped = true;
    }

    public boolean hasKeptTrueTime() {
        return !clockHasJumped && !hasBeenSlow;
    }

    /** Within a turn, the steady clock of a slow processor runs ahead of all others. */
    public boolean hasBeenSlow() {
        return hasBeenSlow;
    }

    @Override
    public String toString() {
        return name;
    }

    int index() {
        return index;
    }

    /** A step of a compute worker, such as the applying thread, takes this many times as long as another. */
    public void setComputingSlowdown(int times) {
        computingSlowdown = times;
    }

    long compute(LongSupplier job) {
        computing = true;
        try {
            return job.getAsLong();
        } finally {
            computing = false;
        }
    }

    long stepNs() {
        return computing ? stepNs * computingSlowdown : stepNs;
    }

    boolean isPowered() {
        return powered;
    }

    @Nullable
    SimProcess process() {
        return process;
    }

    long nanoTime() {
        return clockOriginNs + world.nowNs();
    }

    /** As if its clock had never jumped. */
    public long trueEpochMillis() {
        return FIRST_EPOCH_MILLIS + world.nowNs() / World.MILLIS;
    }

    public long epochMillis() {
        return wallOffsetMillis + world.nowNs() / World.MILLIS;
    }

    public void note(String event) {
        world.trace().event(name, "* " + event);
    }

    /** Whether the process dies during this change to storage, in which case the caller does part of it and halts. */
    boolean haltsDuringWrite() {
        if (process != null && process.isHalting()) {
            throw new Halt(); // A dead process runs no finally blocks.
        }
        return process != null && writesUntilHalt > 0 && --writesUntilHalt == 0;
    }

    Halt halt() {
        requireNonNull(process).setHalting();
        return new Halt();
    }

    void onEscape(Throwable failure, boolean halting) {
        if (halting && haltCutsPower) {
            cutPower();
        } else if (halting) {
            crash();
        } else if (InjectedIoException.caused(failure) || expectedStops.test(failure)) {
            note("stops itself: " + failure.getMessage());
            stop();
        } else {
            throw new AssertionError(name + " failed: " + failure, failure);
        }
    }

    private void stop() {
        SimProcess stopped = process;
        process = null;
        writesUntilHalt = 0;
        if (stopped != null) {
            stopped.die();
            onStop.run();
        }
    }

    private long newClockOrigin() {
        return world.spread(World.SECONDS, 1_000_000 * World.SECONDS) - world.nowNs();
    }

    /** Unwinds the code that was running when its process died. */
    static final class Halt extends Error {
        Halt() {
            super("the process is dead", null, false, false);
        }
    }
}
