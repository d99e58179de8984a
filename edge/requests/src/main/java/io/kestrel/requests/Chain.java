package io.kestrel.requests;

import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The one rule for whether the record is whole. Every part goes on from a point: the one that its cut names, or else its own start.
 * Another part must reach that point, under the same leader. Wherever none does, there is a {@link Hole}. So there is where no part
 * reaches one of the {@link LifeEnds}.
 *
 * <p>Only IDs and leaders' marks find holes. Times merely say which questions a hole concerns. See journal/record-as-one-chain.md.
 */
final class Chain {
    /**
     * What is missing before a stretch.
     *
     * @param last the place of the stretch that it follows, or -1
     * @param next the stretch's place. It is one past the last if the record stops short of its end
     * @param firstMs with {@code lastMs}, the times that it certainly concerns. {@link HoleTimes} knows of others
     */
    record Hole(RecordGap gap, int last, int next, long firstMs, long lastMs) {
        NotRecordedException refusal() {
            return new NotRecordedException(gap.text());
        }
    }

    final List<Stretch> stretches = new ArrayList<>();

    private final RequestRecord record;
    private final Point after;
    private final Point end;
    private final Map<Part, Summary> summaries = new HashMap<>();

    /** It should go from one point at least to another. {@code parts} are all that any copy has. */
    Chain(RequestRecord record, Point after, Point end, List<Part> parts) {
        this.record = record;
        this.after = after;
        this.end = end;
        long lastLife = parts.stream().mapToLong(Part::life).reduce(end.life(), Math::max);
        List<Part> shared = new ArrayList<>();
        for (Part part : parts.stream()
                .distinct()
                .filter(part -> !(isStray(part.start()) && record.isEmpty(part)))
                .sorted(Comparator.comparing(Part::start)
                        .thenComparing(Part::lastId, Comparator.reverseOrder())
                        .thenComparing(Part::sealed, Comparator.reverseOrder()))
                .toList()) {
            if (!shared.isEmpty() && shared.stream().noneMatch(part::overlaps)) {
                stretches.add(new Stretch(shared));
                shared = new ArrayList<>();
            }
            // Only a life that has ended can have two branches.
            if (shared.stream()
                    .noneMatch(kept -> kept.contains(part)
                            && (part.life() == lastLife || summary(kept).holds(summary(part))))) {
                shared.add(part);
            }
        }
        if (!shared.isEmpty()) {
            stretches.add(new Stretch(shared));
        }
    }

    Summary summary(Part part) {
        return summaries.computeIfAbsent(part, record::describe);
    }

    List<Hole> holes() {
        return IntStream.rangeClosed(0, stretches.size())
                .boxed()
                .flatMap(this::holesBefore)
                .toList();
    }

    Stream<Hole> holesBefore(int at) {
        Point reached = at == 0 ? after : stretches.get(at - 1).end();
        if (at == stretches.size()) {
            return reached.isBefore(end) ? Stream.of(missingIds(at - 1, end, at)) : Stream.empty();
        }
        Stretch next = stretches.get(at);
        List<Hole> holes = new ArrayList<>();
        if (reached.isBefore(next.start())) {
            Point needed = goesOnFrom(at);
            int last = lastThatStartsBefore(needed, at);
            if (reached.isBefore(needed)) {
                if (record.hadRows(reached, next.start()) || !isEmptyTail(at)) {
                    holes.add(missingIds(at - 1, next.start(), at));
                }
            } else if (last >= 0 && stretches.get(last).end().isBefore(needed)) {
                // A restore has gone back to an earlier life than the last.
                holes.add(missingIds(last, next.start(), at));
            } else if (record.hadRows(reached, next.start())) {
                holes.add(missingIds(at - 1, next.start(), at));
            }
        }
        for (Part part : next.parts()) {
            // Where one part simply ends and the next begins, they are of one log.
            if (next.overlaps() || !part.start().equals(reached)) {
                otherBranch(summary(part), at).ifPresent(holes::add);
            }
        }
        return holes.stream();
    }

    /**
     * Release 0.7.0 cut a part before it began a restored group's life, if the date was a guess. That part has the old life's number and
     * the new life's IDs, and usually only a census.
     */
    static boolean isStray(Point point) {
        return point.life() > 0 && Generations.of(point.id()) > point.life() / Epoch.FIRST_LIFE;
    }

    /** A cut that follows a stray part does not say where the old life was left. That life must at least reach the leader that the cut names. */
    private Point goesOnFrom(int at) {
        Summary first = summary(stretches.get(at).first());
        Point named = first.goesOnFrom();
        if (first.cut().isEmpty() || !isStray(named)) {
            return named;
        }
        long ledMs = first.cut().get(0).ledMs();
        int last = lastThatStartsBefore(named, at);
        for (int old = last; old >= 0 && stretches.get(old).life() == named.life(); old--) {
            if (stretches.get(old).parts().stream().map(this::summary).anyMatch(part -> part.mayReach(ledMs))) {
                return stretches.get(last).end();
            }
        }
        return named;
    }

    /** Whether its parts are of different logs, so that its rows are not those of one course of events. */
    boolean isForked(Stretch stretch) {
        return stretch.overlaps()
                && stretch.parts().stream()
                        .anyMatch(one -> stretch.parts().stream()
                                .anyMatch(other -> summary(one).forksFrom(summary(other))));
    }

    /** Whether no receipt or result of a matching group through a time can follow the stretch. */
    boolean passes(Stretch stretch, int matchingGroup, long timeMs) {
        return stretch.lastMs() > timeMs && summary(stretch.last()).reachedMs(matchingGroup) > timeMs;
    }

    /**
     * By matching group, the earliest time by its own clock that a stretch shows. Nothing of that group's before the stretch is later,
     * whether the record has it or not.
     */
    Map<Integer, Long> firstMatchedMs(Stretch stretch) {
        Map<Integer, Long> firstMs = new HashMap<>();
        record.scan(stretch, PartTable.REQUESTS, Question.Filter.ALL, row -> {
            if (RequestTable.SEQUENCE.isIn(row) && RequestTable.TIME.isIn(row)) {
                long matchedMs = RequestTable.TIME.of(row) + RequestTable.MATCHED_AFTER_MS.of(row);
                firstMs.merge((int) RequestTable.MATCHING_GROUP.of(row), matchedMs, Math::min);
            }
        });
        record.scan(stretch, PartTable.RESULTS, Question.Filter.ALL, row -> {
            if (Results.RESULT_ID.isIn(row)) {
                firstMs.merge((int) Results.MATCHING_GROUP.of(row), Results.TIME.of(row), Math::min);
            }
        });
        summary(stretch.last()).censuses().stream()
                .filter(census -> census.matchedMs() != 0)
                .forEach(census -> firstMs.merge(census.matchingGroup(), census.matchedMs(), Math::min));
        return firstMs;
    }

    /** No result before a stretch is later, by the cut that begins it. Zero if that does not say, as under the fifth rules. */
    long matchedBefore(int at) {
        return summary(stretches.get(at).first()).cut().stream()
                .mapToLong(Recorded.Cut::matchedMs)
                .findFirst()
                .orElse(0);
    }

    /** No row before a stretch is later. */
    long latestBefore(int at) {
        for (Stretch stretch : stretches.subList(at, stretches.size())) {
            Summary summary = summary(stretch.first());
            if (!summary.cut().isEmpty()) {
                return summary.startMs();
            }
            // The times of results are matching's, and bound nothing here.
            long[] earliestMs = {
                summary.leaders().stream().mapToLong(Recorded.Led::timeMs).min().orElse(Long.MAX_VALUE)
            };
            record.scan(stretch, PartTable.REQUESTS, Question.Filter.ALL, row -> {
                if (RequestTable.TIME.isIn(row)) {
                    earliestMs[0] = Math.min(earliestMs[0], RequestTable.TIME.of(row));
                }
            });
            if (earliestMs[0] != Long.MAX_VALUE) {
                return earliestMs[0];
            }
        }
        return Long.MAX_VALUE;
    }

    /** The last part through a stretch that has any time in it. */
    Optional<Summary> lastDated(int through) {
        for (int at = through; at >= 0; at--) {
            Summary summary = summary(stretches.get(at).last());
            if (summary.part().isDated()) {
                return Optional.of(summary);
            }
        }
        return Optional.empty();
    }

    private Hole missingIds(int last, Point to, int next) {
        Point from = last < 0 ? after : stretches.get(last).end();
        Optional<Summary> before = lastDated(last);
        long lastMs = latestBefore(next);
        return new Hole(
                new RecordGap(
                        from,
                        to,
                        "the record of requests lacks "
                                + (from.life() == 0 ? "everything" : "what came after ID " + from.id() + " and")
                                + " before "
                                + (lastMs == Long.MAX_VALUE ? "ID " + (to.id() + 1) : Instant.ofEpochMilli(lastMs + 1))
                                + record.unlessSilent()),
                last,
                next,
                before.map(summary -> summary.part().lastMs()).orElse(0L),
                lastMs);
    }

    /**
     * Whether the rest of a life has no request or result, and lies beyond the point that the next life goes on from. The record then
     * ends before it, as far as any reader can tell. A restore's proof leaves that on an emptied ledger.
     */
    private boolean isEmptyTail(int at) {
        List<Stretch> tail = stretches.subList(at, stretches.size()).stream()
                .takeWhile(stretch -> stretch.life() == stretches.get(at).life())
                .toList();
        if (at == 0 || at + tail.size() == stretches.size()) {
            return false;
        }
        Point needed = goesOnFrom(at + tail.size());
        return !stretches.get(at - 1).end().isBefore(needed)
                && tail.stream().flatMap(stretch -> stretch.parts().stream()).allMatch(record::isEmpty);
    }

    /** The survivor of a forced admission applies entries that had never been committed, and others may be recorded under their IDs. */
    private Optional<Hole> otherBranch(Summary next, int at) {
        if (next.cut().isEmpty()) {
            return Optional.empty();
        }
        Recorded.Cut cut = next.cut().get(0);
        Point needed = cut.before();
        int last = lastThatStartsBefore(needed, at + 1);
        // A restore starts a generation, and goes on from committed entries alone.
        if (last < 0
                || isStray(needed)
                || Generations.of(needed.id()) != Generations.of(next.part().afterId())) {
            return Optional.empty();
        }
        List<Summary> before =
                stretches.get(last).parts().stream().map(this::summary).toList();
        boolean justCutShort = needed.life() == cut.life()
                && stretches.get(last).end().isBefore(needed)
                && before.stream().allMatch(part -> part.ledMs(needed.id()) <= cut.ledMs());
        if (justCutShort || before.stream().anyMatch(part -> part.leadsTo(cut))) {
            return Optional.empty();
        }
        // The logs agreed where a part began under the survivor's last leader, or before it.
        Summary agreed = before.get(0);
        while (last > 0 && agreed.ledMs(0) != cut.ledMs() && agreed.startMs() > cut.ledMs()) {
            agreed = summary(stretches.get(--last).first());
        }
        long firstMs = agreed.part().firstMs();
        return Optional.of(new Hole(
                new RecordGap(
                        needed,
                        next.part().start(),
                        "the record of requests lacks what the survivor of a forced admission had, from some time between "
                                + Instant.ofEpochMilli(firstMs) + " and " + Instant.ofEpochMilli(cut.timeMs() + 1)),
                last,
                at,
                firstMs,
                cut.timeMs()));
    }

    /** Among the first so many stretches, and of the point's life. It is -1 if there is none. */
    private int lastThatStartsBefore(Point point, int count) {
        int at = count - 1;
        while (at >= 0 && !stretches.get(at).start().isBefore(point)) {
            at--;
        }
        return at >= 0 && stretches.get(at).life() == point.life() ? at : -1;
    }
}
