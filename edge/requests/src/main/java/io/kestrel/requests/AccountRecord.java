package io.kestrel.requests;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.requests.parquet.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the record of requests has about one account. */
public record AccountRecord(RequestRecord record, int account) {
    /** A page of closed orders asks the ledgers for rows at most this often. */
    private static final int SCANS_A_PAGE = 128;

    private static final int SCAN_ROWS = 1_024;

    /**
     * Where a page of closed orders starts: after so many of the account's rows in the part that follows a point.
     *
     * @param listed by matching group, the result of the last closing so far. A promotion settles again what the lost site had settled
     *     after the kept moment, and only this shows which of those closings the reader has had
     */
    public record Cursor(long fromMs, Point after, int rows, Map<Integer, Long> listed) {
        private static final int PLACE_NUMBERS = 4;

        public static Cursor from(long timeMs) {
            return new Cursor(timeMs, Point.START, 0, Map.of());
        }

        public static Cursor parse(String text) {
            if (!text.matches("([0-9]{1,18}-){3}[0-9]{1,9}(-[0-9]{1,3}-[0-9]{1,18}){0,255}")) {
                throw new IllegalArgumentException("'after' must be the 'next' of an earlier page");
            }
            long[] said =
                    Stream.of(text.split("-", -1)).mapToLong(Long::parseLong).toArray();
            Map<Integer, Long> listed = new TreeMap<>();
            for (int at = PLACE_NUMBERS; at < said.length; at += 2) {
                listed.put((int) said[at], said[at + 1]);
            }
            return new Cursor(said[0], new Point(said[1], said[2]), (int) said[3], listed);
        }

        private Cursor at(Stretch stretch, int rowsBefore) {
            return new Cursor(fromMs, stretch.start(), rowsBefore, listed);
        }

        private boolean hasPassed(long[] closing) {
            return Results.RESULT_ID.of(closing) <= listed.getOrDefault(groupOf(closing), 0L);
        }

        private Cursor having(long[] closing) {
            Map<Integer, Long> more = new TreeMap<>(listed);
            more.put(groupOf(closing), Results.RESULT_ID.of(closing));
            return new Cursor(fromMs, after, rows, more);
        }

        private static int groupOf(long[] row) {
            return (int) Results.MATCHING_GROUP.of(row);
        }

        @Override
        public String toString() {
            var text = new StringBuilder(fromMs + "-" + after.life() + "-" + after.id() + "-" + rows);
            listed.forEach((group, resultId) ->
                    text.append('-').append(group).append('-').append(resultId));
            return text.toString();
        }
    }

    /** An order's last row of {@link Results}, and for a market buy its terms, unless the record lacks them. */
    @SuppressWarnings("ArrayRecordComponent") // As every row is.
    public record Closed(long[] row, Optional<MarketBuys.Terms> marketBuy) {}

    /** Oldest first. */
    public record Page(List<Closed> orders, Cursor next, boolean more) {
        public List<long[]> rows() {
            return orders.stream().map(Closed::row).toList();
        }
    }

    /** Visits the rows from one time through another. Without a first time, it starts where the record does. */
    public void read(PartTable table, OptionalLong fromMs, long toMs, Consumer<long[]> visitor) {
        long firstMs = fromMs.orElse(0);
        Column time = table == PartTable.REQUESTS ? RequestTable.TIME : Results.TIME;
        Chain chain = record.whole(
                Point.START,
                account,
                table,
                firstMs,
                toMs,
                fromMs.isEmpty() ? RequestRecord.Start.ANYWHERE : RequestRecord.Start.FOUNDING);
        for (int at = 0; at < chain.stretches.size(); at++) {
            if (chain.stretches.get(at).mayHaveRows(firstMs, toMs)) {
                int place = at;
                var later = new Acceptances(chain, at);
                var resends = new LateResends(record, filter(), chain.stretches.get(at));
                record.scan(chain.stretches.get(at), table, filter(), row -> {
                    if (time.isIn(row)
                            ? time.of(row) >= firstMs && time.of(row) <= toMs
                            : takesUndated(chain, place, firstMs, toMs)) {
                        if (table == PartTable.REQUESTS && RequestTable.OUTCOME.of(row) == RequestTable.PENDING) {
                            later.complete(row);
                        }
                        if (table == PartTable.RESULTS || !resends.contains(row)) {
                            visitor.accept(row);
                        }
                    }
                });
            }
        }
    }

    /** A part that starts in the middle of a batch lacks that batch's time, which lies between those before and after. */
    private static boolean takesUndated(Chain chain, int at, long fromMs, long toMs) {
        long earliestMs =
                chain.lastDated(at - 1).map(before -> before.part().firstMs()).orElse(0L);
        long latestMs = chain.latestBefore(chain.stretches.get(at).overlaps() ? at + 1 : at);
        if (fromMs <= earliestMs && latestMs <= toMs) {
            return true;
        } else if (toMs < earliestMs || latestMs < fromMs) {
            return false;
        }
        throw new NotRecordedException("the record of requests lacks the time of a request after ID "
                + chain.stretches.get(at).start().id() + "; ask for a wider range");
    }

    /** {@code lost} are the results that recoveries have undone. A promotion's are left out, since its cutoff counts none of them. */
    public Page closedOrders(Cursor from, int limit, List<OmsReply.LostResults> lost) {
        List<Closed> closed = new ArrayList<>();
        var marketBuys = new MarketBuys(record, account);
        Cursor next = from;
        int scans = 0;
        Chain chain = record.whole(
                from.after, account, PartTable.RESULTS, from.fromMs, Long.MAX_VALUE, RequestRecord.Start.FOUNDING);
        List<OmsReply.LostResults> uncounted = lost.stream()
                .filter(range -> chain.stretches.stream()
                        .anyMatch(stretch -> stretch.start().id() == range.throughId() && isInterim(chain, stretch)))
                .toList();
        for (Stretch stretch : chain.stretches) {
            int skip = stretch.start().equals(from.after) ? from.rows : 0;
            for (boolean more = stretch.mayHaveRows(from.fromMs, Long.MAX_VALUE); more; ) {
                next = next.at(stretch, skip);
                if (scans++ == SCANS_A_PAGE) {
                    return new Page(closed, next, true);
                }
                List<long[]> rows = resultsOf(stretch, skip);
                for (long[] row : rows) {
                    if (Results.closes(row)
                            && Results.TIME.of(row) >= from.fromMs
                            && !Results.isAmong(row, uncounted)
                            && !(next.hasPassed(row) && isInterim(chain, stretch))) {
                        if (closed.size() == limit) {
                            return new Page(closed, next, true);
                        }
                        closed.add(new Closed(
                                row, MarketBuys.isOne(row) ? marketBuys.of(row, stretch) : Optional.empty()));
                        // One result can close two of an account's orders.
                        next = isInterim(chain, stretch) ? next : next.having(row);
                    }
                    next = next.at(stretch, ++skip);
                }
                more = rows.size() >= SCAN_ROWS;
            }
        }
        return new Page(closed, next, false);
    }

    private static boolean isInterim(Chain chain, Stretch stretch) {
        return chain.summary(stretch.first()).isInterim();
    }

    private List<long[]> resultsOf(Stretch stretch, int skip) {
        if (!stretch.overlaps()) {
            return record.scan(new Question.Scan(stretch.first(), PartTable.RESULTS, filter(), skip, SCAN_ROWS))
                    .decode(PartTable.RESULTS);
        }
        List<long[]> all = new ArrayList<>();
        record.scan(stretch, PartTable.RESULTS, filter(), all::add);
        return all.subList(Math.min(skip, all.size()), all.size());
    }

    private Question.Filter filter() {
        return new Question.Filter(account, 0);
    }

    /** Finds the sequences of a part's pending requests, in its results or later ones. */
    private final class Acceptances {
        private final Map<Long, long[]> byRequest = new HashMap<>();
        private final Iterator<Stretch> unread;

        Acceptances(Chain chain, int first) {
            // After a restore, a request's number may be another's. A promotion's interim life has no requests of its
            // own.
            int[] generation = {
                Generations.of(chain.stretches.get(first).start().id())
            };
            unread = chain.stretches.subList(first, chain.stretches.size()).stream()
                    .takeWhile(stretch -> {
                        int own = Generations.of(stretch.start().id());
                        if (own != generation[0] && isInterimAfter(chain.summary(stretch.first()), generation[0])) {
                            generation[0] = own;
                        }
                        return own == generation[0];
                    })
                    .iterator();
        }

        private static boolean isInterimAfter(Summary part, int generation) {
            return part.isInterim() && Generations.of(part.goesOnFrom().id()) == generation;
        }

        void complete(long[] request) {
            while (!byRequest.containsKey(RequestTable.REQUEST.of(request)) && unread.hasNext()) {
                record.scan(unread.next(), PartTable.RESULTS, filter(), row -> {
                    if (Results.kindOf(row) == OrderEvent.Kind.ACCEPTED) {
                        byRequest.put(Results.REQUEST.of(row), row);
                    }
                });
            }
            long[] found = byRequest.get(RequestTable.REQUEST.of(request));
            if (found != null) {
                RequestTable.accept(
                        request, Results.MATCHING_GROUP.of(found), Results.SEQUENCE.of(found), Results.TIME.of(found));
            }
        }
    }
}
