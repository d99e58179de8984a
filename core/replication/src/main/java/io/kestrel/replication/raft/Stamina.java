package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.platform.ProcessorShare;
import java.util.Arrays;

/**
 * Whether this node computes much more slowly than another. Both signs compare like with like, so an overload that slows every
 * member shows in neither: what share of a processor the loop gets, and how long the same log takes to apply.
 */
final class Stamina {
    /** Of all the time. A leader that applies for less keeps up, however slow it is. */
    private static final int LABOURING_PERCENT = 50;

    private static final int TIMES_SLOWER = 3;

    final ProcessorShare share;

    private final ReplayCost cost;

    /** The parts of the latest readings' time that went on applying. */
    private final int[] applyingPercents = new int[4];

    private int oldest;
    private long readNs;
    private long spentNs;

    Stamina(Platform platform, ReplayCost cost) {
        this.share = new ProcessorShare(platform);
        this.cost = cost;
        this.readNs = platform.nanoTime();
    }

    void poll(long nowNs) {
        if (share.poll(nowNs)) {
            long percent = 100 * (cost.spentNs() - spentNs) / Math.max(1, nowNs - readNs);
            applyingPercents[oldest] = (int) Math.min(100, percent);
            oldest = (oldest + 1) % applyingPercents.length;
            spentNs = cost.spentNs();
            readNs = nowNs;
        }
    }

    /** At its busiest of late, and at least 1. */
    int applyingPercent() {
        return Math.max(1, Arrays.stream(applyingPercents).max().orElseThrow());
    }

    boolean isShortOfTime() {
        return share.isStarved() || share.hasPoorHost();
    }

    boolean getsMuchMoreTime(PeerMessage.Fitness follower) {
        return share.isOutdoneBy(follower.processorPercent()) || share.hasPoorerHostThan(follower.processorPercent());
    }

    boolean isLabouring() {
        return leastApplyingPercent() >= LABOURING_PERCENT;
    }

    /** Ask only about a follower that has kept up. */
    boolean isMuchQuicker(PeerMessage.Fitness follower) {
        return follower.applyingPercent() > 0 && TIMES_SLOWER * follower.applyingPercent() <= leastApplyingPercent();
    }

    private int leastApplyingPercent() {
        int least = 100;
        for (int percent : applyingPercents) {
            least = Math.min(least, percent);
        }
        return least;
    }
}
