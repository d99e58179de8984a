package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has copies of one group's record read all their sealed parts. It compares those that end alike by the stream's checksum there. It
 * compares the rows of any that share IDs, unless their files are the same.
 */
public final class CopyComparison {
    private record Seen(String holder, RequestSource copy, Summary summary, long fingerprint) {
        Part part() {
            return summary.part();
        }

        SharedRows.Held rows() {
            return new SharedRows.Held(copy, part());
        }
    }

    private record Files(Part part, long fingerprint) {}

    private final Map<Point, Seen> ends = new HashMap<>();
    private final Map<Files, Seen> distinct = new LinkedHashMap<>();
    private final List<String> faults = new ArrayList<>();
    private long lastLife;

    /** Returns how many parts it has. */
    public int add(String holder, RequestSource copy) {
        List<Part> all = RequestRecord.partsOf(copy, Point.START, 0);
        lastLife = all.stream().mapToLong(Part::life).reduce(lastLife, Math::max);
        List<Part> parts = all.stream().filter(Part::sealed).toList();
        List<Seen> sound = new ArrayList<>();
        for (Part part : parts) {
            Question.Verdict verdict = Question.Verdict.CODEC.decode(copy.ask(new Question.IsSound(part)));
            if (!verdict.yes()) {
                faults.add(holder + " has a damaged file for " + sharedIds(part, part)
                        + ", and now copies it again if it can");
                continue;
            }
            var seen = new Seen(holder, copy, RequestRecord.describe(copy, part), verdict.fingerprint());
            sound.add(seen);
            Seen other = ends.putIfAbsent(seen.part().end(), seen);
            if (other != null && !other.summary.last().equals(seen.summary.last()) && areOfOneLog(other, seen)) {
                faults.add(difference(other, seen));
            }
        }
        sound.forEach(seen -> distinct.putIfAbsent(new Files(seen.part(), seen.fingerprint), seen));
        return parts.size();
    }

    /** It reads the rows of parts that overlap, and throws if their copies have gone away since they were added. */
    public List<String> faults() {
        List<String> all = new ArrayList<>(faults);
        List<Seen> open = new ArrayList<>();
        for (Seen next : distinct.values().stream()
                .sorted(Comparator.comparing(seen -> seen.part().start()))
                .toList()) {
            open.removeIf(seen -> !seen.part().overlaps(next.part()));
            open.stream()
                    // If they end at one ID with other checksums, that has been said.
                    .filter(seen -> seen.part().lastId() != next.part().lastId()
                            || seen.summary.last().equals(next.summary.last()))
                    .filter(seen -> areOfOneLog(seen, next) && !rowsAgree(seen, next))
                    .forEach(seen -> all.add(difference(seen, next)));
            open.add(next);
        }
        return all;
    }

    /** A life that ended in a forced admission may have two branches. */
    private boolean areOfOneLog(Seen one, Seen other) {
        long id = Math.min(one.part().lastId(), other.part().lastId());
        return one.part().life() == lastLife || one.summary.ledMs(id) == other.summary.ledMs(id);
    }

    private static boolean rowsAgree(Seen one, Seen other) {
        return Stream.of(PartTable.values()).allMatch(table -> new SharedRows(table, one.rows(), other.rows()).agree());
    }

    private static String difference(Seen one, Seen other) {
        return Stream.of(one.holder, other.holder).sorted().collect(Collectors.joining(" and ")) + " differ in "
                + sharedIds(one.part(), other.part());
    }

    private static String sharedIds(Part one, Part other) {
        return "IDs " + (Math.max(one.afterId(), other.afterId()) + 1) + " to "
                + Math.min(one.lastId(), other.lastId());
    }
}
