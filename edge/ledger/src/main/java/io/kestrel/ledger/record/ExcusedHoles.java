package io.kestrel.ledger.record;

import io.kestrel.protocol.Generations;
import java.util.ArrayList;
import java.util.List;

/**
 * The gaps that a restore by 0.6.0 or earlier excused in the middle of a generation. It wrote no cutoff, and its stored jump stands in
 * for one only together with these. So they go wherever that jump's cause goes, and a copy with rows in them may not have the cause.
 */
public final class ExcusedHoles {
    private ExcusedHoles() {}

    /** One copy's gap, with the holes that belong to it among all that copy's gaps. */
    public static Piece.Missing attach(Gap gap, String unanswered, List<Gap> all) {
        List<Gap> holes = gap.isOldJump()
                ? all.stream()
                        .filter(hole -> hole.isExcusedHole() && precedes(hole, gap))
                        .toList()
                : List.of();
        return new Piece.Missing(gap, unanswered, holes);
    }

    /** Whether the jump ends the generation that a hole is in. */
    public static boolean precedes(Gap hole, Gap jump) {
        return Generations.of(hole.to().id()) == Generations.of(jump.from().id());
    }

    /** Whether every ID of some holes is in the others. */
    public static boolean areAmong(List<Gap> holes, List<Gap> others) {
        return ids(common(holes, others)) == ids(holes);
    }

    /** What two copies both lack. Rows that any ledger had at the restore counted. */
    static List<Gap> common(List<Gap> holes, List<Gap> others) {
        List<Gap> common = new ArrayList<>();
        for (Gap hole : holes) {
            for (Gap other : others) {
                var both = new Gap(
                        hole.from().id() > other.from().id() ? hole.from() : other.from(),
                        hole.to().id() < other.to().id() ? hole.to() : other.to(),
                        hole.cause());
                if (both.from().id() < both.to().id()) {
                    common.add(both);
                }
            }
        }
        return common;
    }

    private static long ids(List<Gap> gaps) {
        return gaps.stream().mapToLong(gap -> gap.to().id() - gap.from().id()).sum();
    }
}
