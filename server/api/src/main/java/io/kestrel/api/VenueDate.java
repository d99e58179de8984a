package io.kestrel.api;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An order-management group's date, run on from its answers by the monotonic clock. For any thread. */
final class VenueDate {
    /** The date may be set meanwhile. */
    private static final long LIFE_NS = 2_000_000_000;

    /** The date was at least this when the answer came. */
    private record Reading(long dateMs, long heardNs) {
        long at(long nowNs) {
            return dateMs + TimeUnit.NANOSECONDS.toMillis(nowNs - heardNs);
        }
    }

    private volatile @Nullable Reading reading;

    /** The group read its date at some moment of the call. So a slow answer spoils no earlier reading that fits it. */
    synchronized void onAnswer(long dateMs, long sentNs, long heardNs) {
        long latestMs = dateMs + TimeUnit.NANOSECONDS.toMillis(heardNs - sentNs);
        long heldMs = at(heardNs).orElse(dateMs);
        reading = new Reading(heldMs > latestMs ? dateMs : Math.max(dateMs, heldMs), heardNs);
    }

    boolean isRecent(long nowNs) {
        Reading latest = reading;
        return latest != null && nowNs - latest.heardNs < LIFE_NS;
    }

    /** Empty before the first answer. */
    OptionalLong at(long nowNs) {
        Reading latest = reading;
        return latest == null ? OptionalLong.empty() : OptionalLong.of(latest.at(nowNs));
    }
}
