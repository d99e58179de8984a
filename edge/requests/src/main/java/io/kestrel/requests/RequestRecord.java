package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** One group's record of requests, put together from whichever copies answer. For one thread. */
public final class RequestRecord {
    private static final long POLL_NS = 20_000_000;

    /** Where a record that starts after the first time that is wanted may do so. */
    public enum Start {
        /** Only where its group did. */
        FOUNDING,
        /** Or wherever the upgrade that began it or the retention has left it, if every copy answers. */
        ANYWHERE
    }

    /** The one that last answered comes first. */
    private final List<RequestSource> copies;

    /** The first copy to have listed each spool. Another copy's spool of that name may be of another branch. */
    private final Map<Part, RequestSource> holders = new HashMap<>();

    /** What any copy has given as its {@link LifeEnds}. */
    private final NavigableSet<Point> lifeEnds = new TreeSet<>();

    private String silence = "";

    /** The record lacks something unless it reaches this. */
    private Point awaited = Point.START;

    public RequestRecord(List<RequestSource> copies) {
        this.copies = new ArrayList<>(copies);
    }

    /** Waits until a copy has the stream up to a point. */
    public void await(Point end, Duration patience) {
        long startNs = System.nanoTime();
        var question = new Question.ListParts(new Point(end.life(), end.id() - 1), 0);
        while (end.life() != 0) {
            try {
                ask(
                        question,
                        answer -> Question.Parts.CODEC.decode(answer).parts().stream()
                                .findFirst()
                                .orElseThrow(() -> new KestrelException("the ledgers are behind: none has recorded ID "
                                        + end.id() + " of the requests")));
                expect(end);
                return;
            } catch (KestrelException e) {
                if (System.nanoTime() - startNs > patience.toNanos()) {
                    throw e;
                }
                LockSupport.parkNanos(POLL_NS);
            }
        }
    }

    /** From now on, it is a gap if the copies that answer stop short of a point. */
    void expect(Point end) {
        awaited = end;
    }

    /** Waits until every part that ends before a point is sealed, for as long as that gets on. */
    public void awaitSealed(Point end, Duration patience) {
        await(end, patience);
        long fewest = Long.MAX_VALUE;
        for (long movedNs = System.nanoTime(); fewest > 0; LockSupport.parkNanos(POLL_NS)) {
            long left = list(Point.START, Long.MAX_VALUE).stream()
                    .filter(part -> !part.sealed() && part.end().isBefore(end))
                    .count();
            if (left < fewest) {
                fewest = left;
                movedNs = System.nanoTime();
            } else if (System.nanoTime() - movedNs > patience.toNanos()) {
                throw new KestrelException("a ledger has yet to seal " + left + " parts of the requests");
            }
        }
    }

    /**
     * The record after a point, proved to have every row of an account in a table between two times.
     *
     * @throws NotRecordedException if it may lack one
     */
    Chain whole(Point after, int account, PartTable table, long fromMs, long toMs, Start start) {
        for (long listedFromMs = fromMs; ; listedFromMs = 0) {
            Chain chain = chain(after, listedFromMs);
            if (listedFromMs != 0
                    && (chain.stretches.stream().map(Stretch::life).distinct().count() > 1
                            || (table == PartTable.RESULTS
                                    && !chain.stretches.isEmpty()
                                    && chain.matchedBefore(0) == 0))) {
                // A life may go on from a point long before the last one's end. And where no cut bounds the earlier
                // results,
                // listing their parts is the cheapest way to rule out a hole.
                continue;
            }
            Optional<Chain.Hole> hole = chain.holes().stream()
                    .filter(one -> !(start == Start.ANYWHERE && hasHeardAll() && isBeforeAll(one, chain)))
                    .filter(one -> new HoleTimes(this, chain, one, account).mayHave(table, fromMs, toMs))
                    .findFirst();
            if (hole.isEmpty()) {
                if (start == Start.FOUNDING && after.equals(Point.START) && isStart(chain) && startMs(chain) > fromMs) {
                    throw new NotRecordedException(
                            "the record of requests starts at " + Instant.ofEpochMilli(startMs(chain)));
                }
                return chain;
            } else if (listedFromMs == 0) {
                throw hole.get().refusal();
            }
            // The parts that were not listed may fill it.
        }
    }

    private static boolean isBeforeAll(Chain.Hole hole, Chain chain) {
        return hole.next() == 0 && !chain.stretches.isEmpty();
    }

    private static boolean isStart(Chain chain) {
        return chain.holesBefore(0).findAny().isEmpty();
    }

    /** All that it lacks from a time on, apart from what came before the upgrade that began it. */
    public List<RecordGap> gaps(long fromMs) {
        return chain(Point.START, 0).holes().stream()
                .filter(hole -> hole.lastMs() >= fromMs)
                .map(Chain.Hole::gap)
                .toList();
    }

    /** Whether any copy that answers has been told to {@link #accept} a gap. */
    public boolean hasAccepted(RecordGap gap) {
        return copies.stream().anyMatch(copy -> {
            try {
                return Question.Verdict.CODEC
                        .decode(copy.ask(new Question.IsAccepted(gap)))
                        .yes();
            } catch (KestrelException away) {
                return false;
            }
        });
    }

    /** Has every copy note that a gap needs no alarm. Readers still fail on it. */
    public void accept(RecordGap gap) {
        copies.forEach(copy -> copy.ask(new Question.Accept(gap)));
    }

    /**
     * When the group was restored or forcibly admitted, if that may have lost rows from between two times before any ledger had them.
     *
     * @param matchingGroups how many give results that are wanted. Those may come long after their times
     */
    public List<Long> lossesMs(long fromMs, long toMs, int matchingGroups) {
        Chain chain = chain(Point.START, fromMs);
        List<Stretch> all = chain.stretches;
        List<Long> lossesMs = new ArrayList<>();
        for (int first = 0, at = 1; at < all.size(); at++) {
            if (all.get(at).life() != all.get(first).life()) {
                List<Stretch> life = all.subList(first, at);
                boolean isPast = life.stream()
                        .anyMatch(one -> one.lastMs() > toMs && one.last().sealed());
                // A promotion begins two lives, and loses nothing between them.
                if ((!isPast || !hasResultsThrough(chain, life, toMs, matchingGroups))
                        && !chain.summary(life.get(0).first()).isInterim()) {
                    lossesMs.add(chain.latestBefore(at));
                }
                if (isPast) {
                    break;
                }
                first = at;
            }
        }
        lossesMs.removeIf(timeMs -> timeMs < fromMs || timeMs == Long.MAX_VALUE);
        return lossesMs;
    }

    /** No row from before a life is later. It is empty if the group had no request until then, and the record has none. */
    public OptionalLong latestBefore(long life) {
        if (life <= Epoch.FIRST_LIFE) {
            return OptionalLong.empty();
        }
        Chain chain = chain(Point.START, 0);
        int at = (int) chain.stretches.stream()
                .takeWhile(stretch -> stretch.life() < life)
                .count();
        boolean first = at == 0 && !chain.stretches.isEmpty() && isStart(chain);
        return first ? OptionalLong.empty() : OptionalLong.of(chain.latestBefore(at));
    }

    /** Whether it shows that none of so many matching groups has a result through a time that is still to come. */
    public boolean hasResultsThrough(long timeMs, int matchingGroups) {
        Chain chain = chain(Point.START, timeMs);
        Point set = DateSettings.lastBy(timeMs, chain, 0);
        List<Stretch> sinceSet = chain.stretches.stream()
                .filter(stretch -> set.isBefore(stretch.end()))
                .toList();
        return hasResultsThrough(chain, sinceSet, timeMs, matchingGroups);
    }

    private static boolean hasResultsThrough(Chain chain, List<Stretch> stretches, long timeMs, int matchingGroups) {
        return stretches.stream()
                        .filter(stretch -> stretch.lastMs() > timeMs)
                        .flatMap(stretch -> chain.summary(stretch.last()).reached().stream())
                        .filter(reached -> reached.timeMs() > timeMs)
                        .map(Summary.Reached::matchingGroup)
                        .distinct()
                        .limit(matchingGroups)
                        .count()
                == matchingGroups;
    }

    /** Whether every copy has answered so far. */
    public boolean hasHeardAll() {
        return silence.isEmpty();
    }

    /** The time before which the record lacks requests that the group may have had. Zero if it has them all. */
    public long startMs() {
        return Math.min(startMs(chain(Point.START, 0)), System.currentTimeMillis());
    }

    private static long startMs(Chain chain) {
        return chain.stretches.isEmpty()
                        || chain.summary(chain.stretches.get(0).first()).isFounding()
                ? 0
                : chain.latestBefore(0);
    }

    /** Those that any census has counted. It asks about every part. */
    Set<Integer> matchingGroups() {
        Chain chain = chain(Point.START, 0);
        return chain.stretches.stream()
                .flatMap(stretch -> chain.summary(stretch.last()).censuses().stream())
                .map(Recorded.Counted::matchingGroup)
                .collect(Collectors.toSet());
    }

    Chain chain(Point after, long fromMs) {
        return new Chain(this, after, awaited, list(after, fromMs));
    }

    /** Whether a copy knows of a part with requests or results that ends after one point and no later than another. */
    boolean hadRows(Point after, Point through) {
        Point end = lifeEnds.higher(after);
        return end != null && !through.isBefore(end);
    }

    /** What to add to the words for a gap. */
    String unlessSilent() {
        return silence.isEmpty() ? "" : ", unless a ledger has it that does not answer: " + silence;
    }

    /** All that any copy has. */
    private List<Part> list(Point after, long fromMs) {
        List<Part> all = new ArrayList<>();
        for (RequestSource copy : List.copyOf(copies)) {
            try {
                Question.Parts first = page(copy, after, fromMs);
                lifeEnds.addAll(first.lifeEnds());
                List<Part> parts = pagesFrom(copy, first).toList();
                parts.stream().filter(part -> !part.sealed()).forEach(part -> holders.putIfAbsent(part, copy));
                all.addAll(parts);
            } catch (KestrelException e) {
                silence = String.valueOf(e.getMessage());
                if (copies.size() == 1) {
                    throw e;
                }
                copies.remove(copy);
            }
        }
        return all;
    }

    static List<Part> partsOf(RequestSource copy, Point after, long fromMs) {
        return pagesOf(copy, after, fromMs).toList();
    }

    /** It asks for a page only once that is needed. */
    static Stream<Part> pagesOf(RequestSource copy, Point after, long fromMs) {
        return pagesFrom(copy, page(copy, after, fromMs));
    }

    static Stream<Part> pagesFrom(RequestSource copy, Question.Parts first) {
        return Stream.iterate(
                        first,
                        page -> !page.parts().isEmpty(),
                        page -> page.more()
                                ? page(
                                        copy,
                                        page.parts()
                                                .get(page.parts().size() - 1)
                                                .end(),
                                        0)
                                : Question.Parts.NONE)
                .flatMap(page -> page.parts().stream());
    }

    static Question.Parts page(RequestSource copy, Point after, long fromMs) {
        return Question.Parts.CODEC.decode(copy.ask(new Question.ListParts(after, fromMs)));
    }

    static Summary describe(RequestSource copy, Part part) {
        return Summary.CODEC.decode(copy.ask(new Question.Describe(part)));
    }

    Summary describe(Part part) {
        return askAbout(part, new Question.Describe(part), Summary.CODEC::decode, Summary::part);
    }

    Question.Rows scan(Question.Scan scan) {
        return askAbout(scan.part(), scan, Question.Rows.CODEC::decode, Question.Rows::part);
    }

    /** Whether a part has no request and no result. */
    boolean isEmpty(Part part) {
        boolean[] empty = {
            scan(new Question.Scan(part, PartTable.REQUESTS, Question.Filter.ALL, 0, 1))
                            .count()
                    == 0
        };
        if (empty[0]) {
            scan(part, PartTable.RESULTS, Question.Filter.ALL, row -> empty[0] &= Results.isCensus(row));
        }
        return empty[0];
    }

    /** Visits a stretch's rows once each. */
    void scan(Stretch stretch, PartTable table, Question.Filter filter, Consumer<long[]> visitor) {
        if (!stretch.overlaps()) {
            scan(stretch.first(), table, filter, visitor);
            return;
        }
        var merged = new MergedRows(table);
        for (Part part : stretch.parts()) {
            merged.beginPart();
            scan(part, table, filter, merged::add);
        }
        merged.rows().forEach(visitor);
    }

    /** Visits a part's rows once each, and then perhaps some that the part has gained since it was listed. */
    private void scan(Part listed, PartTable table, Question.Filter filter, Consumer<long[]> visitor) {
        // A spool that has been sealed between two pages has more rows. For one account they come last, and otherwise
        // anywhere.
        boolean mayShift = !listed.sealed() && filter.account() == 0;
        List<Question.Rows> held = new ArrayList<>();
        Part part = listed;
        for (int skip = 0; ; ) {
            Question.Rows page = scan(new Question.Scan(part, table, filter, skip, Question.Scan.MOST_ROWS));
            boolean shifted = mayShift && skip > 0 && !page.part().equals(part);
            part = page.part();
            held.add(page);
            skip = shifted ? 0 : skip + page.count();
            boolean done = !shifted && page.count() < Question.Scan.MOST_ROWS;
            if (done || !mayShift) {
                held.forEach(rows -> rows.decode(table).forEach(visitor));
            }
            if (done) {
                return;
            } else if (shifted || !mayShift) {
                held.clear();
            }
        }
    }

    /** A ledger of 0.5.0 answers from any part that has the IDs, which may have rows of other stretches too. */
    private <T> T askAbout(Part named, Question question, Function<DirectBuffer, T> decoder, Function<T, Part> read) {
        Collections.rotate(copies, -Math.max(0, copies.indexOf(holders.get(named))));
        return ask(question, bytes -> {
            T answer = decoder.apply(bytes);
            Part part = read.apply(answer);
            if (!part.start().equals(named.start()) || (named.sealed() && part.lastId() != named.lastId())) {
                throw new KestrelException("it no longer has that part of the record");
            }
            return answer;
        });
    }

    private <T> T ask(Question question, Function<DirectBuffer, T> decoder) {
        // The copy that fails last may never have had the part.
        Set<String> causes = new LinkedHashSet<>();
        for (int tried = 1; ; tried++) {
            try {
                return decoder.apply(copies.get(0).ask(question));
            } catch (KestrelException e) {
                causes.add(String.valueOf(e.getMessage()));
                if (tried == copies.size()) {
                    throw causes.size() == 1 ? e : new KestrelException(String.join("; ", causes), e);
                }
                Collections.rotate(copies, -1);
            }
        }
    }
}
