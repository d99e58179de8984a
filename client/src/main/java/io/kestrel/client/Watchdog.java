package io.kestrel.client;

/**
 * Notices a lost gateway sooner than heartbeats would, but only while requests are unanswered, so that an idle
 * connection costs nothing. It counts its own ticks, so a pause of this process is not taken for the gateway's silence.
 */
final class Watchdog implements Runnable {
    private static final long TICK_NS = 150_000_000;

    /** Longer than a failover, so that one does not make every trader ask. */
    private static final int PROBE_TICKS = 2;

    private static final int LOST_TICKS = 6;

    private final TraderLoop loop;
    private final GatewayConnection connection;
    private boolean running;
    private int silentTicks;

    Watchdog(TraderLoop loop, GatewayConnection connection) {
        this.loop = loop;
        this.connection = connection;
    }

    void onRequestsSent() {
        if (!running) {
            running = true;
            silentTicks = 0;
            tickLater();
        }
    }

    /** The tick that is under way does not count. */
    void heard() {
        silentTicks = -1;
    }

    @Override
    public void run() {
        running = connection.awaitsAnswers();
        if (running && ++silentTicks == LOST_TICKS) {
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
