package io.kestrel.requests;

import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Says whether a hole may have an account's rows of some times. Requests have order management's time, and results have matching's
 * and may come late. So a row of one table bounds nothing in the other.
 */
record HoleTimes(RequestRecord record, Chain chain, Chain.Hole hole, int account) {
    private static final int SAMPLED_ROWS = 1_024;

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

    /** No result in the hole is later. The next cut says so, but one of the fifth rules leaves only the nearest receipts to go by. */
    private long lastResultMs() {
        for (int at = hole.next(); at < chain.stretches.size(); at++) {
            for (Recorded.Cut cut :
                    chain.summary(chain.stretches.get(at).first()).cut()) {
                if (cut.matchedMs() != 0) {
                    return cut.matchedMs();
                }
                OptionalLong aheadMs = aheadMs(at == hole.next() ? hole.last() : at - 1, at);
                if (aheadMs.isPresent()) {
                    return hole.lastMs() + aheadMs.getAsLong();
                }
            }
        }
        return Long.MAX_VALUE;
    }

    /** The most that matching's clocks can be ahead, by the receipts of two stretches. */
    private OptionalLong aheadMs(int one, int other) {
        return IntStream.of(one, other)
                .filter(at -> at >= 0 && at < chain.stretches.size())
                .mapToObj(at -> new Question.Scan(
                        chain.stretches.get(at).first(), PartTable.REQUESTS, Question.Filter.ALL, 0, SAMPLED_ROWS))
                .flatMap(sample -> record.scan(sample).decode(PartTable.REQUESTS).stream())
                .filter(row -> RequestTable.TIME.isIn(row) && RequestTable.SEQUENCE.isIn(row))
                .mapToLong(RequestTable.MATCHED_AFTER_MS::of)
                .max();
    }
}
