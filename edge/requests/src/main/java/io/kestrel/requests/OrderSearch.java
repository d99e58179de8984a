package io.kestrel.requests;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.Recorded.SizedBy;
import io.kestrel.protocol.shared.ClosedOrder;
import io.kestrel.protocol.shared.OrderFees;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.RequestName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds a shared account's order that order management has forgotten, and which is therefore not open. It needs no index: the ID's date
 * says where the request lies, and the order's last result has the ID and all its totals.
 *
 * @param lost the results that restores have passed over
 */
public record OrderSearch(RequestRecord record, RequestName name, List<OmsReply.LostResults> lost) {
    /** One call reads the results of so many parts. */
    static final int MOST_SCANS = 128;

    private static final CancelReason[] REASONS = CancelReason.values();

    public sealed interface Finding {}

    /** No request was decided under the ID. */
    public record Absent() implements Finding {}

    /** It was a request of another kind, such as a cancel or an amend. */
    public record NoOrder(Outcome outcome) implements Finding {}

    public record Refused(long request, Outcome outcome) implements Finding {}

    public record Closed(long request, ClosedOrder order, OrderFees fees) implements Finding {}

    /** It was entered, but a restore or a forced admission has lost that. */
    public record Undone() implements Finding {}

    /** It was still open at this point. */
    public record OpenAt(Point next) implements Finding {}

    /**
     * Reads the record from a point on.
     *
     * @param after {@link Point#START}, or that of an earlier {@link OpenAt}
     * @throws NotRecordedException if the answer may lie in a gap
     */
    public Finding find(Point after) {
        long fromMs = Math.max(1, name.id().timeMs() - RequestId.MOST_AHEAD_MS);
        long toMs = name.id().timeMs() + RequestId.MOST_AGE_MS;
        for (Stretch stretch : record.chain(Point.START, fromMs).stretches) {
            Optional<long[]> request = stretch.mayHaveRows(fromMs, toMs)
                    ? rowIn(stretch, PartTable.REQUESTS, this::isItsRequest)
                    : Optional.empty();
            if (request.isPresent()) {
                return follow(request.get(), stretch.start(), after, fromMs);
            }
        }
        record.whole(Point.START, name.account(), PartTable.REQUESTS, fromMs, toMs, RequestRecord.Start.FOUNDING);
        return new Absent();
    }

    private Finding follow(long[] request, Point entered, Point after, long fromMs) {
        long action = RequestTable.ACTION.of(request);
        if (action != Columns.code(Action.NEW) && action != Columns.code(Action.REPLACE)) {
            return new NoOrder(RequestTable.refusalIn(request).orElse(Outcome.ACCEPTED));
        }
        Optional<Outcome> refusal = RequestTable.refusalIn(request);
        if (refusal.isPresent()) {
            return new Refused(RequestTable.REQUEST.of(request), refusal.get());
        }
        int scans = 0;
        for (Stretch stretch : record.chain(entered.isBefore(after) ? after : entered, 0).stretches) {
            if (scans++ == MOST_SCANS) {
                return new OpenAt(stretch.start());
            }
            Optional<long[]> last = rowIn(stretch, PartTable.RESULTS, this::isItsLastResult);
            if (last.isPresent()) {
                return closed(request, last.get());
            }
        }
        record.whole(entered, name.account(), PartTable.RESULTS, fromMs, Long.MAX_VALUE, RequestRecord.Start.FOUNDING);
        return new Undone();
    }

    private Optional<long[]> rowIn(Stretch stretch, PartTable table, Predicate<long[]> wanted) {
        List<long[]> found = new ArrayList<>();
        record.scan(stretch, table, new Question.Filter(name.account(), 0), row -> {
            if (wanted.test(row)) {
                found.add(row);
            }
        });
        return found.stream().findFirst();
    }

    private boolean isItsRequest(long[] row) {
        return name.id().equals(new RequestId(RequestTable.ID_HIGH.of(row), RequestTable.ID_LOW.of(row)));
    }

    private boolean isItsLastResult(long[] row) {
        return name.id().equals(Results.idOf(row)) && !Results.isAmong(row, lost);
    }

    private static Closed closed(long[] request, long[] last) {
        var order = new ClosedOrder(
                (int) Results.INSTRUMENT.of(last),
                Results.SIDE.of(last) == RequestTable.BUY,
                Results.ORDER_PRICE.of(last),
                Results.FILLED.of(last),
                Results.IMPROVEMENT.of(last),
                Results.kindOf(last) == OrderEvent.Kind.FILL ? 0 : Results.QUANTITY.of(last),
                REASONS[(int) Math.max(0, Results.REASON.of(last) - 1)],
                RequestTable.sizedBy(request).equals(Optional.of(SizedBy.CASH)),
                Results.TIME.of(last));
        return new Closed(
                Results.REQUEST.of(last), order, new OrderFees(Results.FEE.of(last), Results.REBATE.of(last)));
    }
}
