package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.util.Comparator;
import java.util.List;

/**
 * Parts that share IDs, in the order of their starts. Nearly always it is one. Parts overlap if a copy began at a trim point and
 * what came before was found later, or if the survivor of a forced admission had other messages under recorded IDs.
 */
record Stretch(List<Part> parts) {
    Part first() {
        return parts.get(0);
    }

    /** The one that reaches furthest. */
    Part last() {
        return parts.stream().max(Comparator.comparing(Part::end)).orElseThrow();
    }

    Point start() {
        return first().start();
    }

    Point end() {
        return last().end();
    }

    long life() {
        return first().life();
    }

    long firstMs() {
        return parts.stream().mapToLong(Part::firstMs).min().orElseThrow();
    }

    long lastMs() {
        return parts.stream().mapToLong(Part::lastMs).max().orElseThrow();
    }

    boolean overlaps() {
        return parts.size() > 1;
    }

    boolean mayHaveRows(long fromMs, long toMs) {
        return parts.stream().anyMatch(part -> !part.isDated() || (part.firstMs() <= toMs && part.lastMs() >= fromMs));
    }
}
