package io.kestrel.warmup;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Trades on a {@link PracticeVenue}, beside a node that is already at work. See journal/warm-up.md. */
public final class WarmUp {
    /** Enough to load and link the code of trading and of a failover, which would be half of a first failover's time. */
    private static final int FIRST_REQUESTS = 500;

    private static final int ROUND_REQUESTS = 2_000;
    private static final int ROUND_TEXT_WAVES = 12;
    /** A change of leader that meets compiled code shows the compiler what it had left out. */
    private static final int HANDOVER_ROUND = 15;

    private static final long WINDOW_NS = 1_000_000_000;
    private static final long REST_NS = 100_000_000;
    /** The compilers' time in a window, below which they have only rare code left. */
    private static final long QUIET_MS = 400;

    private final PracticeVenue venue;
    private final BooleanSupplier nodeIsBusy;
    private int rounds;

    private WarmUp(PracticeVenue venue, BooleanSupplier nodeIsBusy) {
        this.venue = venue;
        this.nodeIsBusy = nodeIsBusy;
    }

    /**
     * Trades through a failover, and then until the compilers are all but idle or {@code limit} has passed.
     *
     * @param kind that of the node's group. A gateway's failovers are those of order management, and it also has FIX and WebSocket traders
     * @param severalGroups whether the real cluster has more than one of order management or of matching, which takes other code
     * @param nodeIsBusy whether to leave the processor to real work, which has its own code compiled
     * @return how many trades were made
     * @throws KestrelException if the practice has failed, which does the node no harm
     */
    public static long run(Path folder, String kind, boolean severalGroups, Duration limit, BooleanSupplier nodeIsBusy)
            throws IOException {
        long endNs = System.nanoTime() + limit.toNanos();
        boolean gateway = kind.equals(NodeConfig.GATEWAY);
        try (PracticeVenue venue = new PracticeVenue(folder, gateway ? "oms" : kind, severalGroups ? 2 : 1)) {
            venue.trade(FIRST_REQUESTS);
            venue.failOver(FIRST_REQUESTS);
            if (gateway) {
                venue.admitTextTraders();
                venue.tradeInText();
            }
            if (!limit.isZero()) {
                // The first collection copies all that start-up made, so it should come before the node can be leading.
                System.gc();
                new WarmUp(venue, nodeIsBusy).practiseUntil(endNs);
            }
            venue.dismissTextTraders();
            return venue.trades();
        }
    }

    private void practiseUntil(long endNs) throws IOException {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        while (System.nanoTime() - endNs < 0) {
            long beforeMs = compilers.getTotalCompilationTime();
            boolean unbroken = practiseFor(Math.min(WINDOW_NS, endNs - System.nanoTime()));
            if (unbroken && rounds > HANDOVER_ROUND && compilers.getTotalCompilationTime() - beforeMs < QUIET_MS) {
                return;
            }
        }
    }

    /** Returns whether it never had to give way to the node. */
    private boolean practiseFor(long lengthNs) throws IOException {
        boolean unbroken = true;
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < lengthNs; ) {
            if (nodeIsBusy.getAsBoolean()) {
                unbroken = false;
                LockSupport.parkNanos(REST_NS);
            } else if (++rounds == HANDOVER_ROUND) {
                venue.handBack();
            } else {
                venue.trade(ROUND_REQUESTS);
                for (int wave = 0; wave < ROUND_TEXT_WAVES; wave++) {
                    venue.tradeInText();
                }
            }
        }
        return unbroken;
    }
}
