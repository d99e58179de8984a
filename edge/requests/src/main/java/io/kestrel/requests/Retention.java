package io.kestrel.requests;

import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Says where the record must begin, to answer every question about a time and all later ones. */
final class Retention {
    private Retention() {}

    /**
     * The start of the census that the books of that time are rebuilt from, or of the record if no census had ended by then. No part that
     * ends there or earlier has a row of that time or a later one.
     *
     * @param parts in the order of their ends
     */
    static Point start(Stream<Part> parts, long keptFromMs, Function<Part, Summary> describer) {
        Map<Integer, Point> byMatchingGroup = new HashMap<>();
        Point start = Point.START;
        long life = 0;
        for (Part part : parts.takeWhile(part -> part.lastMs() < keptFromMs).toList()) {
            if (part.life() != life) {
                life = part.life();
                byMatchingGroup.clear();
            }
            for (Recorded.Counted census : describer.apply(part).censuses()) {
                if (census.timeMs() <= keptFromMs) {
                    byMatchingGroup.put(census.matchingGroup(), new Point(life, census.afterId()));
                }
            }
            start = byMatchingGroup.values().stream()
                    .min(Comparator.naturalOrder())
                    .orElse(start);
        }
        return start;
    }
}
