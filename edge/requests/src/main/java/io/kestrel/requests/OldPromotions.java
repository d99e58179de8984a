package io.kestrel.requests;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Recorded.Point;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Up to release 0.7.0, a promotion wrote its rows at the end of the old life, under IDs that the lost site had used too. That site's parts
 * would pass for longer copies and replace them. So such a life takes nothing from another copy beyond the start of its last part.
 */
final class OldPromotions {
    private final Shelf shelf;
    private final Map<Long, Long> lastAllowedIds = new HashMap<>();

    OldPromotions(Shelf shelf) {
        this.shelf = shelf;
    }

    /** Whether the shelf may take a part that ends there. */
    boolean allows(Point end) {
        return end.id() <= lastAllowedIds.computeIfAbsent(end.life(), this::lastAllowedId);
    }

    private long lastAllowedId(long life) {
        return RequestRecord.pagesOf(shelf.source(), new Point(life, 0), 0)
                .takeWhile(part -> part.life() == life)
                .filter(part -> !Chain.isStray(part.start()))
                .reduce((earlier, later) -> later)
                .filter(this::hasResultOfALaterGeneration)
                .map(Part::afterId)
                .orElse(Long.MAX_VALUE);
    }

    private boolean hasResultOfALaterGeneration(Part part) {
        boolean[] found = {false};
        new RequestRecord(List.of(shelf.source()))
                .scan(
                        new Stretch(List.of(part)),
                        PartTable.RESULTS,
                        Question.Filter.ALL,
                        row -> found[0] |= Generations.of(Results.RESULT_ID.of(row)) > Generations.of(part.lastId()));
        return found[0];
    }
}
