package io.kestrel.requests;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import java.math.BigInteger;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/** One instrument's book after all that matching did up to a time. Each order-management group adds the orders of its own accounts. */
public final class PastBook {
    private record Name(long account, long request) {}

    private static final class Order {
        boolean buy;
        long price;
        long open;
        boolean arrived = true;
        boolean waits;

        /** It has had a later result, which a census with a slow clock would include. */
        boolean isFinal;

        /** It was sent by the time, and no receipt has been seen. */
        boolean isPending;

        /** Its receipt may be in a part that does not name it. */
        boolean isUnsure;
    }

    private final Instrument instrument;
    private final long timeMs;
    private final Map<Name, Order> orders = new HashMap<>();

    /** Rows through this time count, in the stretch that is being read. Before the date was last set, all do. */
    private long countedMs;

    public PastBook(Instrument instrument, long timeMs) {
        this.instrument = instrument;
        this.timeMs = timeMs;
    }

    public Instrument instrument() {
        return instrument;
    }

    /**
     * Reads from the last census before the time, until nothing earlier can follow.
     *
     * @param drain called if the record ends first. It returns once the record has all that matching has done, or else throws
     * @param lostNothing whether the restore that began a generation is proved to have lost nothing
     */
    public void add(RequestRecord record, Runnable drain, IntPredicate lostNothing) {
        add(record, drain, lostNothing, generation -> false);
    }

    /** {@code keptResults} says whether that restore is proved to go on from a state that had every result through the time. */
    public void add(RequestRecord record, Runnable drain, IntPredicate lostNothing, IntPredicate keptResults) {
        Chain chain = record.chain(Point.START, 0);
        Optional<Point> dated = censusIn(record, chain);
        Point set = DateSettings.lastBy(timeMs, chain, placeOf(dated.orElse(Point.START), chain));
        if (DateSettings.mayHaveSkipped(timeMs, chain, set)) {
            throw new NotRecordedException(
                    "the date was set back across " + Instant.ofEpochMilli(timeMs)
                            + " and later set again, and the record of requests does not say whether it reached that time in between");
        }
        Optional<Point> census = censusBefore(set, chain).or(() -> dated);
        Point start = census.isPresent() ? census.get() : laterFounding(chain);
        if (census.isEmpty() && !hasEarlierRowFrom(record, chain, 0)) {
            requireNoEarlierRowLost(chain);
            return;
        }
        Point judgedFrom = start.isBefore(set) ? set : start;
        int end = endOfNeeded(chain, judgedFrom);
        if (end < 0) {
            drain.run();
            chain = record.chain(Point.START, 0);
            end = endOfNeeded(chain, judgedFrom);
        }
        List<Stretch> all = chain.stretches;
        int first = placeOf(start, chain);
        if (first == all.size() || start.isBefore(all.get(first).start())) {
            throw new NotRecordedException("the record of requests lacks the census that the book at "
                    + Instant.ofEpochMilli(timeMs) + " is rebuilt from" + record.unlessSilent());
        }
        int last = end < 0 ? all.size() : end;
        requireWhole(chain, first, last);
        requireAfterRestore(chain, first, lostNothing);
        Optional<NotRecordedException> ifAReceiptIsDue =
                requireNoResultLost(chain, first, last, lostNothing, keptResults);
        if (last < all.size() && isRestoredSince(start, all.get(last)) && hasEarlierRowFrom(record, chain, last)) {
            throw new NotRecordedException(Instant.ofEpochMilli(timeMs)
                    + " is after a restore by matching's clock, but before it by order management's");
        }
        long dueBefore = receiptsDue();
        var filter = new Question.Filter(0, instrument.id());
        var counted = new CountedRows();
        for (int at = first; at < all.size() && at <= last && !isRestoredSince(start, all.get(at)); at++) {
            Stretch stretch = all.get(at);
            countedMs = stretch.start().isBefore(set) ? Long.MAX_VALUE : timeMs;
            if (at > first && chain.summary(stretch.first()).cut().isEmpty()) {
                doubtPending();
            }
            if (at > first && stretch.life() != all.get(at - 1).life()) {
                counted.clear();
            }
            record.scan(stretch, PartTable.REQUESTS, filter, row -> onRequest(row, counted));
            if (stretch.overlaps()) {
                doubtPending();
            }
            record.scan(stretch, PartTable.RESULTS, filter, row -> onEvent(row, counted));
            if (!counted.comeFirst()) {
                throw new NotRecordedException("matching's date has gone back across " + Instant.ofEpochMilli(timeMs)
                        + ", and the record of requests does not say when; ask for a later time");
            }
        }
        if (ifAReceiptIsDue.isPresent() && receiptsDue() > dueBefore) {
            throw ifAReceiptIsDue.get();
        }
        if (orders.values().stream().anyMatch(order -> order.isUnsure && order.isPending && order.open > 0)) {
            throw new NotRecordedException(
                    "the record of requests does not say whether an order had reached its book at "
                            + Instant.ofEpochMilli(timeMs));
        }
    }

    /** A slow clock may have dated any row before the time, up to the first part that passes it. */
    private void requireNoEarlierRowLost(Chain chain) {
        for (Chain.Hole hole : chain.holes()) {
            if (chain.stretches.subList(0, hole.next()).stream().noneMatch(stretch -> passes(chain, stretch))) {
                throw hole.refusal();
            }
        }
    }

    /** Under the fifth rules, only matching's first row after a restore shows which of its times came after that. */
    private void requireAfterRestore(Chain chain, int first, IntPredicate lostNothing) {
        int generation = Generations.of(chain.stretches.get(first).start().id());
        int restoredAt = (int) chain.stretches.stream()
                .takeWhile(stretch -> Generations.of(stretch.start().id()) < generation)
                .count();
        if (generation == 1 || chain.matchedBefore(restoredAt) != 0 || lostNothing.test(generation)) {
            return;
        }
        for (Stretch stretch : chain.stretches.subList(restoredAt, chain.stretches.size())) {
            Long firstMs = chain.firstMatchedMs(stretch).get(instrument.matchingGroup());
            if (firstMs != null && firstMs <= timeMs) {
                return;
            } else if (firstMs != null) {
                break;
            }
        }
        throw new NotRecordedException("the record of requests does not say whether " + Instant.ofEpochMilli(timeMs)
                + " is before or after a restore by matching's clock; ask for a time after that group's next order");
    }

    /** If matching's clock is behind, a founding or a restore is followed by rows of earlier times than its own. */
    private boolean hasEarlierRowFrom(RequestRecord record, Chain chain, int first) {
        for (Stretch stretch : chain.stretches.subList(first, chain.stretches.size())) {
            if (hasRowOfMatching(record, stretch, rowMs -> rowMs <= timeMs)) {
                return true;
            } else if (passes(chain, stretch)) {
                return false;
            }
        }
        return false;
    }

    /** How many orders a receipt would put on the book. Triggers come that way too. */
    private long receiptsDue() {
        return orders.values().stream()
                .filter(order -> order.open > 0 && (order.isPending || order.waits))
                .count();
    }

    /** Whether the state that a generation was restored from had a result after the time. Rows have no IDs, so only whole parts show that. */
    public boolean isPassedIn(RequestRecord record, int generation) {
        Chain chain = record.chain(Point.START, timeMs);
        Point kept = chain.stretches.stream()
                .filter(stretch -> Generations.of(stretch.start().id()) == generation)
                .map(stretch -> chain.summary(stretch.first()).goesOnFrom())
                .findFirst()
                .filter(point -> Generations.of(point.id()) < generation)
                .orElse(Point.START);
        return chain.stretches.stream()
                .anyMatch(stretch -> stretch.life() == kept.life()
                        && !kept.isBefore(stretch.end())
                        && passes(chain, stretch)
                        && hasOwnLaterResult(record, stretch));
    }

    /** A promotion ends a life with results of a generation of its own, which may be later than some that it lost. */
    private boolean hasOwnLaterResult(RequestRecord record, Stretch stretch) {
        boolean[] found = {false};
        record.scan(
                stretch,
                PartTable.RESULTS,
                Question.Filter.ALL,
                row -> found[0] |= Results.RESULT_ID.isIn(row)
                        && Results.MATCHING_GROUP.of(row) == instrument.matchingGroup()
                        && Results.TIME.of(row) > timeMs
                        && Generations.of(Results.RESULT_ID.of(row))
                                <= Generations.of(stretch.end().id()));
        return found[0];
    }

    private boolean passes(Chain chain, Stretch stretch) {
        return chain.passes(stretch, instrument.matchingGroup(), timeMs);
    }

    /** From the start of one stretch through that of another, and around the time itself. */
    private void requireWhole(Chain chain, int first, int last) {
        for (Chain.Hole hole : chain.holes()) {
            if (hole.next() > first && (hole.next() <= last || hole.firstMs() <= timeMs)) {
                throw hole.refusal();
            }
        }
        for (Stretch stretch : chain.stretches.subList(0, Math.min(last + 1, chain.stretches.size()))) {
            if (stretch.life() >= chain.stretches.get(first).life() && chain.isForked(stretch)) {
                throw new NotRecordedException("the record of requests has two courses of events from some time after "
                        + Instant.ofEpochMilli(stretch.firstMs()) + " until a forced admission");
            }
        }
    }

    /**
     * What a life did after its last recorded row may have been lost with it, and so may earlier results that had yet to come.
     *
     * @return the refusal, if only receipts may be lost
     */
    private Optional<NotRecordedException> requireNoResultLost(
            Chain chain, int first, int lastNeeded, IntPredicate lostNothing, IntPredicate keptResults) {
        List<Stretch> all = chain.stretches;
        int next = first;
        while (next < all.size() && all.get(next).life() == all.get(first).life()) {
            next++;
        }
        if (next == all.size()) {
            return Optional.empty();
        }
        long recordedMs =
                chain.lastDated(next - 1).map(last -> last.part().lastMs()).orElse(0L);
        int generation = Generations.of(all.get(next).start().id());
        boolean restored = isRestoredSince(all.get(first).start(), all.get(next));
        if ((timeMs < recordedMs && lastNeeded < next) || (restored && lostNothing.test(generation))) {
            return Optional.empty();
        }
        var refusal = new NotRecordedException(
                "a restore or forced admission may have lost what came after " + Instant.ofEpochMilli(recordedMs)
                        + ", or was still to come from matching, before any ledger had recorded it");
        if (chain.summary(all.get(next).first()).goesOnFrom().life()
                        == all.get(first).life()
                && keptResults.test(generation)) {
            return Optional.of(refusal);
        }
        throw refusal;
    }

    /** Only after a cut does a receipt name the requests of earlier parts. */
    private void doubtPending() {
        orders.values().forEach(order -> order.isUnsure |= order.isPending);
    }

    private static boolean isRestoredSince(Point start, Stretch stretch) {
        return Generations.of(stretch.start().id()) > Generations.of(start.id());
    }

    /** The lots at each price, best first. */
    public NavigableMap<Long, BigInteger> levels(boolean buy) {
        NavigableMap<Long, BigInteger> levels = new TreeMap<>();
        orders.values().stream()
                .filter(order -> order.buy == buy && order.open > 0 && order.arrived && !order.waits)
                .forEach(order -> levels.merge(order.price, BigInteger.valueOf(order.open), BigInteger::add));
        return buy ? levels.descendingMap() : levels;
    }

    /** Where the last census begins that holds at the time, in the life that the group was then in. */
    private Optional<Point> censusIn(RequestRecord record, Chain chain) {
        List<Part> all = chain.stretches.stream()
                .flatMap(stretch -> stretch.parts().stream())
                .toList();
        long life = 0;
        for (int at = all.size() - 1; at >= 0 && all.get(at).life() >= life; at--) {
            Summary summary = all.get(at).firstMs() > timeMs ? null : chain.summary(all.get(at));
            if (summary != null && summary.startMs() <= timeMs) {
                life = summary.part().isDated() ? summary.part().life() : life;
                for (Recorded.Counted census : summary.censuses()) {
                    var start = new Point(summary.part().life(), census.afterId());
                    if (census.matchingGroup() == instrument.matchingGroup()
                            && census.timeMs() <= timeMs
                            && !followsLaterRows(record, chain, start, census.matchedMs())) {
                        return Optional.of(start);
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** The last that has ended before a point in its life, whatever its time. */
    private Optional<Point> censusBefore(Point set, Chain chain) {
        for (int at = placeOf(set, chain) - 1;
                at >= 0 && chain.stretches.get(at).life() == set.life();
                at--) {
            for (Recorded.Counted census :
                    chain.summary(chain.stretches.get(at).last()).censuses()) {
                if (census.matchingGroup() == instrument.matchingGroup()) {
                    return Optional.of(new Point(set.life(), census.afterId()));
                }
            }
        }
        return Optional.empty();
    }

    /** If matching's clock is ahead, a census has the effects of rows that are dated after it. */
    private boolean followsLaterRows(RequestRecord record, Chain chain, Point census, long matchedMs) {
        int first = placeOf(census, chain);
        // A cut that has matching's time leaves a census without one only for a group that has never answered.
        if (matchedMs == 0 ? first < chain.stretches.size() && chain.matchedBefore(first) != 0 : matchedMs <= timeMs) {
            return false;
        }
        // A row that is later than what follows it has the time of a clock that has since been set back.
        long nextMs = chain.stretches.stream()
                .skip(first)
                .mapToLong(stretch -> chain.summary(stretch.last()).reachedMs(instrument.matchingGroup()))
                .filter(reachedMs -> reachedMs > 0)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        if (timeMs < matchedMs && matchedMs <= nextMs) {
            return true;
        }
        for (int at = first - 1; at >= 0 && nextMs > timeMs; at--) {
            Stretch stretch = chain.stretches.get(at);
            if (hasRowOfMatching(record, stretch, rowMs -> timeMs < rowMs && rowMs <= nextMs)) {
                return true;
            } else if (stretch.lastMs() <= timeMs
                    && chain.summary(stretch.last()).reachedMs(instrument.matchingGroup()) > 0) {
                return false;
            }
        }
        return false;
    }

    private boolean hasRowOfMatching(RequestRecord record, Stretch stretch, LongPredicate time) {
        var filter = new Question.Filter(0, instrument.id());
        boolean[] found = {false};
        record.scan(
                stretch,
                PartTable.REQUESTS,
                filter,
                row -> found[0] |= RequestTable.SEQUENCE.isIn(row) && time.test(matchedMs(row)));
        record.scan(
                stretch,
                PartTable.RESULTS,
                filter,
                row -> found[0] |= !Results.isCensus(row) && time.test(Results.TIME.of(row)));
        return found[0];
    }

    private static long matchedMs(long[] request) {
        return RequestTable.TIME.of(request) + RequestTable.MATCHED_AFTER_MS.of(request);
    }

    /** That of the first stretch which ends after a point. */
    private static int placeOf(Point point, Chain chain) {
        return (int) chain.stretches.stream()
                .takeWhile(stretch -> !point.isBefore(stretch.end()))
                .count();
    }

    /** A group that was founded after the time by its own clock may yet have had orders by matching's. */
    private Point laterFounding(Chain chain) {
        Summary first = chain.stretches.isEmpty()
                ? null
                : chain.summary(chain.stretches.get(0).first());
        if (first == null || first.startMs() <= timeMs || !first.isFounding()) {
            throw new NotRecordedException(
                    "the record of requests does not say which orders were open at " + Instant.ofEpochMilli(timeMs)
                            + (first == null || !first.part().isDated()
                                    ? ""
                                    : "; it starts at " + Instant.ofEpochMilli(first.startMs())));
        }
        return first.part().start();
    }

    /** The place of the stretch that shows that nothing up to the time can follow, or -1. */
    private int endOfNeeded(Chain chain, Point start) {
        for (int at = 0; at < chain.stretches.size(); at++) {
            Stretch stretch = chain.stretches.get(at);
            if (start.isBefore(stretch.end()) && (isRestoredSince(start, stretch) || passes(chain, stretch))) {
                return at;
            }
        }
        return -1;
    }

    private void onRequest(long[] row, CountedRows counted) {
        boolean arrived = RequestTable.SEQUENCE.isIn(row) && matchedMs(row) <= countedMs;
        if (RequestTable.SEQUENCE.isIn(row) && RequestTable.INSTRUMENT.of(row) == instrument.id()) {
            counted.onReceipt(RequestTable.SEQUENCE.of(row), arrived);
        }
        if (RequestTable.SIDE.isIn(row) && (arrived || RequestTable.OUTCOME.of(row) == RequestTable.PENDING)) {
            Order order = new Order();
            order.buy = RequestTable.SIDE.of(row) == RequestTable.BUY;
            order.price = RequestTable.PRICE.of(row);
            order.open = RequestTable.QUANTITY.of(row);
            order.waits = RequestTable.STOP_PRICE.isIn(row);
            order.arrived = arrived;
            order.isPending = !arrived && RequestTable.TIME.of(row) <= countedMs;
            orders.put(new Name(RequestTable.ACCOUNT.of(row), RequestTable.REQUEST.of(row)), order);
        } else if (RequestTable.SIDE.isIn(row) && RequestTable.SEQUENCE.isIn(row)) {
            // A census may find it on its way.
            orders.computeIfAbsent(
                            new Name(RequestTable.ACCOUNT.of(row), RequestTable.REQUEST.of(row)), unseen -> new Order())
                    .arrived = false;
        }
    }

    private void onEvent(long[] row, CountedRows counted) {
        var name = new Name(Results.ACCOUNT.of(row), Results.REQUEST.of(row));
        Order order = orders.computeIfAbsent(name, unseen -> new Order());
        OrderEvent.Kind kind = Results.kindOf(row);
        order.isPending &= kind != OrderEvent.Kind.ACCEPTED;
        boolean counts = Results.TIME.of(row) <= countedMs;
        if (Results.RESULT_ID.isIn(row) && Results.INSTRUMENT.of(row) == instrument.id()) {
            counted.onResult(Results.RESULT_ID.of(row), counts);
        }
        if (!counts) {
            order.isFinal |= Results.RESULT_ID.isIn(row);
        } else if (kind == OrderEvent.Kind.TRIGGERED) {
            order.waits = false;
        } else if (!order.isFinal) {
            order.buy = Results.SIDE.of(row) == RequestTable.BUY;
            order.price = Results.ORDER_PRICE.of(row);
            order.open = Results.OPEN.of(row);
            order.arrived |= kind == OrderEvent.Kind.ACCEPTED;
            order.waits |= kind == OrderEvent.Kind.WAITING;
        }
        if (order.open == 0 && order.arrived && !order.isFinal) {
            orders.remove(name);
        }
    }
}
