package io.kestrel.requests;

import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.Recorded.SizedBy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds what an account's closed market buys asked for and spent. An order's last row says neither, and its lots may only stand for
 * its cash. It reads each part at most once, so use one for a whole page.
 */
public final class MarketBuys {
    /**
     * Amounts are in ticks times lots.
     *
     * @param cash zero if it named none
     * @param sizedBy empty if the record does not say
     * @param spent empty if the record lacks some of its fills
     */
    public record Terms(long cash, Optional<SizedBy> sizedBy, OptionalLong spent) {}

    private record Fills(long lots, long cost) {
        static final Fills NONE = new Fills(0, 0);

        Fills plus(Fills other) {
            return new Fills(lots + other.lots, cost + other.cost);
        }
    }

    private final RequestRecord record;
    private final Question.Filter filter;
    private final Map<Stretch, Map<Long, long[]>> requests = new HashMap<>();
    private final Map<Stretch, Map<Long, Fills>> fills = new HashMap<>();
    private @Nullable List<Stretch> all;

    MarketBuys(RequestRecord record, int account) {
        this.record = record;
        filter = new Question.Filter(account, 0);
    }

    /** Whether a row of {@link Results} is a market buy's. */
    public static boolean isOne(long[] result) {
        return Results.SIDE.of(result) == RequestTable.BUY && !Results.ORDER_PRICE.isIn(result);
    }

    /** Empty if the record lacks the request. Since a restore may reuse a number, the search goes back from the order's last row. */
    Optional<Terms> of(long[] last, Stretch closedIn) {
        long number = Results.REQUEST.of(last);
        long filled = Results.FILLED.of(last);
        Fills found = Fills.NONE;
        for (Stretch stretch = closedIn; stretch != null; stretch = before(stretch)) {
            if (found.lots < filled) {
                found = found.plus(fills.computeIfAbsent(stretch, this::fillsIn).getOrDefault(number, Fills.NONE));
            }
            long[] request = requests.computeIfAbsent(stretch, this::requestsIn).get(number);
            if (request != null) {
                return Optional.of(new Terms(
                        RequestTable.PRICE.of(request),
                        RequestTable.sizedBy(request),
                        found.lots == filled ? OptionalLong.of(found.cost) : OptionalLong.empty()));
            }
        }
        return Optional.empty();
    }

    /** Null at the start of the record, or at a gap in a life. */
    private @Nullable Stretch before(Stretch stretch) {
        if (all == null) {
            all = record.chain(Point.START, 0).stretches;
        }
        return all.stream()
                .filter(other ->
                        !stretch.start().isBefore(other.end()) && other.start().isBefore(stretch.start()))
                .reduce((earlier, later) -> later)
                .filter(last -> last.life() != stretch.life() || last.end().equals(stretch.start()))
                .orElse(null);
    }

    private Map<Long, long[]> requestsIn(Stretch stretch) {
        Map<Long, long[]> found = new HashMap<>();
        record.scan(stretch, PartTable.REQUESTS, filter, row -> {
            if (RequestTable.TYPE.isIn(row) && RequestTable.usesItsNumber(row)) {
                found.put(RequestTable.REQUEST.of(row), row);
            }
        });
        return found;
    }

    private Map<Long, Fills> fillsIn(Stretch stretch) {
        Map<Long, Fills> found = new HashMap<>();
        record.scan(stretch, PartTable.RESULTS, filter, row -> {
            if (Results.kindOf(row) == OrderEvent.Kind.FILL && isOne(row)) {
                long lots = Results.QUANTITY.of(row);
                found.merge(Results.REQUEST.of(row), new Fills(lots, lots * Results.PRICE.of(row)), Fills::plus);
            }
        });
        return found;
    }
}
