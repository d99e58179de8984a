package io.kestrel.feed;

import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import java.util.ArrayDeque;
import java.util.Queue;

/** One loop's copy of the instruments. However many connections wait for it to be refreshed, it asks ten times a second. */
final class Directory {
    private static final long GAP_NS = 100_000_000;
    private static final long PATIENCE_NS = 3_000_000_000L;
    private static final long OUTDATED_NS = 10_000_000_000L;

    /** Hears once whether the copy now has all that was listed before it asked. */
    interface Waiter {
        void onRefreshed(boolean fresh);
    }

    private record Wait(Waiter waiter, long sinceNs) {}

    final Listings listings;

    private final AnyGroup groups;
    private final Queue<Wait> waits = new ArrayDeque<>();
    private boolean refreshing;
    private long askedNs;
    private volatile boolean outdated;

    Directory(Platform platform, ClusterConfig config, Key key) {
        groups = new AnyGroup(platform, config, key);
        listings = new Listings(groups);
        askedNs = platform.nanoTime() - GAP_NS;
    }

    void onGrowth(ClusterConfig grown) {
        groups.onGrowth(grown);
    }

    /** Whether any symbol may have gone to another instrument long since. Any thread may ask. */
    boolean isOutdated() {
        return outdated;
    }

    /** {@link Listed#UNKNOWN} while the copy is outdated. */
    Listed of(String symbol) {
        return outdated ? Listed.UNKNOWN : listings.of(symbol);
    }

    boolean mayBeStale(String symbol) {
        return outdated || listings.mayBeStale(symbol);
    }

    void refresh(Waiter waiter, long nowNs) {
        waits.add(new Wait(waiter, nowNs));
    }

    boolean poll(long nowNs) {
        groups.poll(nowNs);
        listings.poll(nowNs);
        if (!outdated && groups.waitedNs(nowNs) > OUTDATED_NS) {
            outdated = true;
            listings.refresh(() -> outdated = false);
        }
        release(nowNs - PATIENCE_NS, false);
        if (!waits.isEmpty() && !refreshing && nowNs - askedNs >= GAP_NS) {
            refreshing = true;
            askedNs = nowNs;
            listings.refresh(() -> {
                refreshing = false;
                outdated = false;
                release(nowNs, true);
            });
        }
        return false;
    }

    private void release(long beforeNs, boolean fresh) {
        while (!waits.isEmpty() && waits.element().sinceNs - beforeNs <= 0) {
            waits.remove().waiter.onRefreshed(fresh);
        }
    }
}
