package io.kestrel.replication;

import io.kestrel.platform.Allowance;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Platform;

/**
 * Spreads what a snapshot writes over time, since the log's syncs queue behind it. The rate rises as it goes on, so that a
 * gigabyte takes 6 s and ten take 25. See journal/background-writes.md.
 */
public final class WritePace {
    private static final double FIRST_NS_PER_BYTE = 10;
    private static final double DOUBLING_NS = 4e9;

    private final Platform platform;
    private final long startNs;
    private final Allowance allowance;
    private boolean hurried;

    public WritePace(Platform platform) {
        this.platform = platform;
        startNs = platform.nanoTime();
        allowance = new Allowance(startNs, DutyCycle.TICK_NS, Integer.MAX_VALUE);
    }

    /** Somebody is waiting, so the rest goes at full speed. */
    public void hurry() {
        hurried = true;
    }

    /** Whether so little has lately been written that time is about to be lost. */
    public boolean isBehind() {
        return hurried || allowance.savedNs(platform.nanoTime()) >= DutyCycle.TICK_NS * 4 / 5;
    }

    public boolean allowsMore() {
        return hurried || !allowance.isSpent(platform.nanoTime());
    }

    public void onWrite(int bytes) {
        long nowNs = platform.nanoTime();
        allowance.spend(nowNs, (long) (bytes * FIRST_NS_PER_BYTE / (1 + (nowNs - startNs) / DOUBLING_NS)));
    }
}
