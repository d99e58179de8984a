package io.kestrel.client;

import org.agrona.collections.MutableLong;

/**
 * Notices a lost gateway sooner than heartbeats would, but only while requests are unanswered, so that an idle
 * connection costs nothing. It counts its own ticks, so a pause of this process is not taken for the gateway's silence.
 *
 * <p>A frame on any of the loop's connections to that gateway is a sign of life. In a flood of reports one connection of
 * thousands can wait a second for its turn, and logging all of those on again would take many more.
 */
final class Watchdog implements Runnable {
    private static final long TICK_NS = 150_000_000;

    /** Longer than a failover, so that one does not make every trader ask. */
    private static final int PROBE_TICKS = 2;

    private static final int LOST_TICKS = 6;

    private final TraderLoop loop;
    private final GatewayConnection connection;
    private final MutableLong gatewayFrames;
    private long noticedFrames;
    private boolean running;
    private int silentTicks;

    Watchdog(TraderLoop loop, GatewayConnection connection, MutableLong gatewayFrames) {
        this.loop = loop;
        this.connection = connection;
        this.gatewayFrames = gatewayFrames;
    }

    void onRequestsSent() {
        if (!running) {
            running = true;
            silentTicks = 0;
            noticedFrames = gatewayFrames.get();
            tickLater();
        }
    }

    void heard() {
        gatewayFrames.increment();
    }

    @Override
    public void run() {
        running = connection.awaitsAnswers();
        silentTicks = gatewayFrames.get() == noticedFrames ? silentTicks + 1 : 0;
        noticedFrames = gatewayFrames.get();
        if (running && silentTicks == LOST_TICKS) {
            connection.lose("nothing was heard, even after a probe");
        } else if (running) {
            if (silentTicks == PROBE_TICKS) {
                connection.probe();
            }
            tickLater();
        }
    }

    private void tickLater() {
        loop.timers.about(loop.platform.nanoTime() + TICK_NS, this);
    }
}
