package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Says whether a hole may have an account's rows of some times. Requests have order management's time, and results have matching's
 * and may come late. So a row of one table bounds nothing in the other.
 */
record HoleTimes(RequestRecord record, Chain chain, Chain.Hole hole, int account) {
    boolean mayHave(PartTable table, long fromMs, long toMs) {
        if (table == PartTable.REQUESTS) {
            return hole.lastMs() >= fromMs && (hole.firstMs() <= toMs || !followsRequestsThrough(toMs));
        }
        return (hole.lastMs() >= fromMs || lastResultMs() >= fromMs)
                && (hole.firstMs() <= toMs || !followsResultsThrough(toMs));
    }

    private boolean followsRequestsThrough(long timeMs) {
        boolean[] later = {false};
        for (int at = hole.last(); at >= 0 && !later[0]; at--) {
            Stretch stretch = chain.stretches.get(at);
            if (!stretch.mayHaveRows(timeMs + 1, Long.MAX_VALUE)) {
                return false;
            } else if (chain.summary(stretch.last()).cut().stream().anyMatch(cut -> cut.timeMs() > timeMs)) {
                return true;
            }
            record.scan(
                    stretch,
                    PartTable.REQUESTS,
                    Question.Filter.ALL,
                    row -> later[0] |= RequestTable.TIME.of(row) > timeMs);
        }
        return later[0];
    }

    private boolean followsResultsThrough(long timeMs) {
        return awaitedGroups().stream()
                .allMatch(group -> chain.stretches.subList(0, hole.last() + 1).stream()
                        .anyMatch(stretch -> chain.passes(stretch, group, timeMs)));
    }

    /** The matching groups in which the account had an order at the last census before the hole, or has had a request since. */
    private Set<Integer> awaitedGroups() {
        Set<Integer> groups = new HashSet<>();
        var own = new Question.Filter(account, 0);
        Point census = Point.START;
        for (int at = hole.last(); at >= 0; at--) {
            Stretch stretch = chain.stretches.get(at);
            record.scan(stretch, PartTable.REQUESTS, own, row -> groups.add((int) RequestTable.MATCHING_GROUP.of(row)));
            record.scan(stretch, PartTable.RESULTS, own, row -> groups.add((int) Results.MATCHING_GROUP.of(row)));
            var censuses = chain.summary(stretch.last()).censuses();
            if (census.equals(Point.START) && !censuses.isEmpty()) {
                census = new Point(stretch.life(), censuses.get(0).afterId());
            }
            if (!census.isBefore(stretch.start())) {
                break;
            }
        }
        // A refused request went to none.
        groups.remove(0);
        return groups;
    }

    /** No result in the hole is later. Unless a cut says when that was, only a later row of every matching group does. */
    private long lastResultMs() {
        Set<Integer> groups = Set.of();
        Map<Integer, Long> firstMs = new HashMap<>();
        for (int at = hole.next(); at < chain.stretches.size(); at++) {
            if (chain.matchedBefore(at) != 0) {
                return chain.matchedBefore(at);
            }
            groups = at == hole.next() ? record.matchingGroups() : groups;
            chain.firstMatchedMs(chain.stretches.get(at)).forEach(firstMs::putIfAbsent);
            if (!groups.isEmpty() && firstMs.keySet().containsAll(groups)) {
                return Collections.max(firstMs.values());
            }
        }
        return Long.MAX_VALUE;
    }
}
