package io.kestrel.node.common;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * How far each ledger's key has asked that something be released. One key may be in an intruder's hands, so only what enough of them
 * ask for is done. Ledgers ask again, so a new leader can start with no votes.
 */
public final class LedgerVotes<T extends Comparable<T>> {
    private final Map<String, T> byLedger = new HashMap<>();

    /** Returns the furthest point that {@code needed} ledgers now ask for. */
    public Optional<T> cast(String ledger, T through, int needed) {
        byLedger.put(ledger, through);
        return byLedger.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(needed - 1L)
                .findFirst();
    }
}
