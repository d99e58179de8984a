package io.kestrel.ledger.statement;

import io.kestrel.protocol.Change.SettledThrough;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far a {@link Replay} has come.
 *
 * @param seenTradeId it may have placed makers' fills for coming before this trade, so no later change may precede that
 * @param periods how many have begun
 * @param closings how many it has passed
 */
record Place(
        long changeId,
        long tradeId,
        long seenTradeId,
        int periods,
        int closings,
        boolean marked,
        List<SettledThrough> settled,
        List<Taken> taken) {
    static final Place START = new Place(0, 0, 0, 0, 0, false, List.of(), List.of());

    /** Up to this ID, another group's trades have no fill of this matching group that is still to be placed. */
    record Taken(int matchingGroup, int omsGroup, long tradeId) {}

    long takenThrough(int matchingGroup, int omsGroup) {
        return taken.stream()
                .filter(one -> one.matchingGroup == matchingGroup && one.omsGroup == omsGroup)
                .mapToLong(Taken::tradeId)
                .sum();
    }

    static List<SettledThrough> listOf(Map<Long, Long> results) {
        return results.entrySet().stream()
                .map(result -> new SettledThrough(result.getKey().intValue(), result.getValue()))
                .toList();
    }

    static Map<Long, Long> mapOf(List<SettledThrough> results) {
        var map = new HashMap<Long, Long>();
        results.forEach(result -> map.put((long) result.matchingGroup(), result.resultId()));
        return map;
    }
}
