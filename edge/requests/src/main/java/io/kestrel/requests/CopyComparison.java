package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Has copies of one group's record read all their sealed parts, and compares the stream's checksum at the end of each. */
public final class CopyComparison {
    private record Seen(String holder, Summary summary) {}

    private final Map<Point, Seen> ends = new HashMap<>();
    private final List<String> faults = new ArrayList<>();

    /** Returns how many parts it has. */
    public int add(String holder, RequestSource copy) {
        List<Part> all = RequestRecord.partsOf(copy, Point.START, 0);
        long lastLife = all.stream().mapToLong(Part::life).max().orElse(0);
        List<Part> parts = all.stream().filter(Part::sealed).toList();
        for (Part part : parts) {
            String ids = "IDs " + (part.afterId() + 1) + " to " + part.lastId();
            if (!Question.Verdict.CODEC
                    .decode(copy.ask(new Question.IsSound(part)))
                    .yes()) {
                faults.add(holder + " has a damaged file for " + ids + ", and now copies it again if it can");
                continue;
            }
            Summary summary = RequestRecord.describe(copy, part);
            Seen other = ends.putIfAbsent(summary.part().end(), new Seen(holder, summary));
            // The two branches of a life that ended in a forced admission may happen to end alike.
            if (other != null
                    && !other.summary.last().equals(summary.last())
                    && (part.life() == lastLife
                            || other.summary.ledMs(part.lastId()) == summary.ledMs(part.lastId()))) {
                faults.add(other.holder + " and " + holder + " differ in " + ids);
            }
        }
        return parts.size();
    }

    public List<String> faults() {
        return faults;
    }
}
