package io.kestrel.client;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.TraderMessage;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One side's heartbeats on a connection. It counts its own ticks rather than reading the clock, so a pause of this
 * process is not taken for the peer's silence.
 */
public final class Pulse implements Runnable {
    /** A stopped pulse stays among the timers until its next tick. */
    private static final int LONGEST_TICK_MS = 5_000;

    private final Platform platform;
    private final Timers timers;
    private final long tickNs;
    private final int ticksPerInterval;

    private Runnable beat;
    private Consumer<String> onSilence;
    private int unheardTicks;
    private int unsentTicks;
    private long tickedNs;
    private BooleanSupplier excused = () -> false;
    private boolean stopped;

    public Pulse(Platform platform, Timers timers, int intervalMs, Runnable beat, Consumer<String> onSilence) {
        this.platform = platform;
        this.timers = timers;
        this.ticksPerInterval = Math.max(2, (intervalMs + LONGEST_TICK_MS - 1) / LONGEST_TICK_MS);
        this.tickNs = TimeUnit.MILLISECONDS.toNanos(intervalMs) / ticksPerInterval;
        this.beat = beat;
        this.onSilence = onSilence;
        this.tickedNs = platform.nanoTime();
        // At a random phase, so that connections which start together do not beat together.
        timers.about(platform.nanoTime() + platform.random().nextLong(tickNs + 1), this);
    }

    public void heard() {
        unheardTicks = 0;
    }

    public void sent() {
        unsentTicks = 0;
    }

    /** While this side does not read, and nothing else shows that the peer has gone, its silence means nothing. */
    public void excuseSilenceWhile(BooleanSupplier condition) {
        excused = condition;
    }

    /** Lets go of the connection too. */
    public void stop() {
        stopped = true;
        beat = () -> {};
        onSilence = cause -> {};
        excused = () -> false;
    }

    /** One tick, for the timer. */
    @Override
    public void run() {
        if (stopped) {
            return;
        }
        unheardTicks = excused.getAsBoolean() ? 0 : unheardTicks + 1;
        if (unheardTicks > TraderMessage.SILENT_HEARTBEATS * ticksPerInterval) {
            onSilence.accept("nothing was heard for " + TraderMessage.SILENT_HEARTBEATS + " heartbeat intervals");
            return;
        }
        // On a saturated loop ticks come late, and the peer's patience does not stretch with them.
        long nowNs = platform.nanoTime();
        boolean late = nowNs - tickedNs > tickNs + tickNs / 2;
        tickedNs = nowNs;
        if (++unsentTicks >= ticksPerInterval || late) {
            unsentTicks = 0;
            beat.run();
        }
        timers.about(nowNs + tickNs, this);
    }
}
