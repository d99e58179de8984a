package io.kestrel.requests;

import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the last parts of one copy of a record of requests show. In a bus outage nothing else outside the groups shows that.
 *
 * @param matched by matching group
 */
public record RecordTail(Map<Integer, Matched> matched, List<Recorded.Led> leaders) {
    /**
     * From the parts of a point's life and of later ones that go beyond its ID. A forced admission uses IDs again, so any of those lives
     * may. Throws a {@link io.kestrel.client.KestrelException} if one cannot be read.
     */
    public static RecordTail of(RequestSource copy, Point held) {
        var tail = new RecordTail(new TreeMap<>(), new ArrayList<>());
        var record = new RequestRecord(List.of(copy));
        List<Part> parts = RequestRecord.partsOf(copy, new Point(held.life(), 0), 0);
        for (Part part : parts) {
            boolean isBeyond = part.lastId() > held.id();
            // A log that has missed an admission may have applied other messages under these IDs.
            if (isBeyond || part.equals(parts.get(parts.size() - 1))) {
                tail.leaders.addAll(record.describe(part).leaders());
            }
            if (isBeyond) {
                var stretch = new Stretch(List.of(part));
                record.scan(
                        stretch,
                        PartTable.REQUESTS,
                        Question.Filter.ALL,
                        row -> tail.note(RequestTable.MATCHING_GROUP.of(row), RequestTable.SEQUENCE.of(row), 0));
                record.scan(
                        stretch,
                        PartTable.RESULTS,
                        Question.Filter.ALL,
                        row -> tail.note(
                                Results.MATCHING_GROUP.of(row), Results.SEQUENCE.of(row), Results.RESULT_ID.of(row)));
            }
        }
        return tail;
    }

    private void note(long matchingGroup, long sequence, long resultId) {
        if (sequence != 0 || resultId != 0) {
            matched.merge((int) matchingGroup, new Matched(sequence, resultId), Matched::max);
        }
    }
}
