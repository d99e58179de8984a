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
    private static final int TICKS_PER_INTERVAL = 2;

    private final Platform platform;
    private final Timers timers;
    private final long tickNs;
    private final Runnable beat;
    private final Consumer<String> onSilence;

    private int unheardTicks;
    private int unsentTicks;
    private long tickedNs;
    private BooleanSupplier excused = () -> false;
    private boolean stopped;

    public Pulse(Platform platform, Timers timers, int intervalMs, Runnable beat, Consumer<String> onSilence) {
        this.platform = platform;
        this.timers = timers;
        this.tickNs = TimeUnit.MILLISECONDS.toNanos(intervalMs) / TICKS_PER_INTERVAL;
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

    public void stop() {
        stopped = true;
    }

    /** One tick, for the timer. */
    @Override
    public void run() {
        if (stopped) {
            return;
        }
        unheardTicks = excused.getAsBoolean() ? 0 : unheardTicks + 1;
        if (unheardTicks > TraderMessage.SILENT_HEARTBEATS * TICKS_PER_INTERVAL) {
            onSilence.accept("nothing was heard for " + TraderMessage.SILENT_HEARTBEATS + " heartbeat intervals");
            return;
        }
        // On a saturated loop ticks come late, and the peer's patience does not stretch with them.
        long nowNs = platform.nanoTime();
        boolean late = nowNs - tickedNs > tickNs + tickNs / 2;
        tickedNs = nowNs;
        if (++unsentTicks >= TICKS_PER_INTERVAL || late) {
            unsentTicks = 0;
            beat.run();
        }
        timers.about(nowNs + tickNs, this);
    }
}
