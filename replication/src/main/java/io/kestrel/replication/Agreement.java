package io.kestrel.replication;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Compares the members' digests at each check entry. A node whose state a majority contradicts must stop. */
final class Agreement {
    private static final int CHECKS_KEPT = 256;

    private final String self;
    private final Membership membership;
    private final NavigableMap<Long, Map<String, Long>> digests = new TreeMap<>();
    private long confirmedIndex;
    private long disputedIndex;
    private long contradictedIndex;

    Agreement(String self, Membership membership) {
        this.self = self;
        this.membership = membership;
    }

    /** The last check at which a majority had this node's digest. */
    long confirmedIndex() {
        return confirmedIndex;
    }

    /** Whether some member has differed since then, so that it is not yet known who is right. */
    boolean isDisputed() {
        return disputedIndex > confirmedIndex;
    }

    /** A check at which a majority agreed on another digest, or 0. */
    long contradictedIndex() {
        return contradictedIndex;
    }

    void record(String member, long index, long digest) {
        Map<String, Long> reports = digests.computeIfAbsent(index, key -> new HashMap<>());
        reports.put(member, digest);
        Long own = reports.get(self);
        if (own != null) {
            if (!reports.values().stream().allMatch(own::equals)) {
                disputedIndex = Math.max(disputedIndex, index);
            }
            if (Collections.frequency(reports.values(), own) >= membership.majority()) {
                confirmedIndex = Math.max(confirmedIndex, index);
            } else if (reports.values().stream()
                    .anyMatch(other -> Collections.frequency(reports.values(), other) >= membership.majority())) {
                contradictedIndex = index;
            }
        }
        if (digests.size() > CHECKS_KEPT) {
            digests.pollFirstEntry();
        }
    }
}
