package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a record of requests shows one matching group to have come. In a bus outage nothing else outside the groups shows that.
 *
 * @param sequence of the last request that it accepted or acted on
 */
public record Matched(long sequence, long resultId) {
    public static final Matched NOTHING = new Matched(0, 0);

    /**
     * By matching group, from the parts of a point's life and of later ones that go beyond its ID. A forced admission uses IDs again,
     * so any of those lives may. Throws a {@link io.kestrel.client.KestrelException} if one cannot be read.
     */
    public static Map<Integer, Matched> beyond(RequestSource copy, Point held) {
        Map<Integer, Matched> found = new TreeMap<>();
        var record = new RequestRecord(List.of(copy));
        for (Part part : RequestRecord.partsOf(copy, held, 0)) {
            if (part.lastId() > held.id()) {
                var stretch = new Stretch(List.of(part));
                record.scan(
                        stretch,
                        PartTable.REQUESTS,
                        Question.Filter.ALL,
                        row -> note(found, RequestTable.MATCHING_GROUP.of(row), RequestTable.SEQUENCE.of(row), 0));
                record.scan(
                        stretch,
                        PartTable.RESULTS,
                        Question.Filter.ALL,
                        row -> note(
                                found,
                                Results.MATCHING_GROUP.of(row),
                                Results.SEQUENCE.of(row),
                                Results.RESULT_ID.of(row)));
            }
        }
        return found;
    }

    public Matched max(Matched other) {
        return new Matched(Math.max(sequence, other.sequence), Math.max(resultId, other.resultId));
    }

    private static void note(Map<Integer, Matched> found, long matchingGroup, long sequence, long resultId) {
        if (sequence != 0 || resultId != 0) {
            found.merge((int) matchingGroup, new Matched(sequence, resultId), Matched::max);
        }
    }
}
