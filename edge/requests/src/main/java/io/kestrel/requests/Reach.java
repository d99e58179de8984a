package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.util.List;

/**
 * How far one copy of a record of requests goes. It is written from order management's followers, so in a bus outage it may be ahead
 * of every other part of its ledger.
 *
 * @param lastMs the latest time in its last part that has any; zero if none has
 */
public record Reach(Point end, long lastMs) {
    public static final Reach NONE = new Reach(Point.START, 0);

    /** By its parts that end after a point. Throws a {@link io.kestrel.client.KestrelException} if they cannot be read. */
    public static Reach of(RequestSource copy, Point after) {
        List<Part> parts = RequestRecord.partsOf(copy, after, 0);
        long lastMs = 0;
        for (int at = parts.size() - 1; at >= 0 && lastMs == 0; at--) {
            Part part = parts.get(at);
            lastMs = (part.sealed() ? part : RequestRecord.describe(copy, part).part()).lastMs();
        }
        return new Reach(parts.stream().map(Part::end).max(Point::compareTo).orElse(Point.START), lastMs);
    }

    public Reach orFurther(Reach other) {
        return end.isBefore(other.end) ? other : this;
    }
}
