package io.kestrel.lab.check;

import static java.util.Objects.requireNonNull;

import io.kestrel.lab.csv.Table;
import io.kestrel.lab.tape.Tape;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Checks that each fill is a trade exactly once, with the same terms and in the order of its results. */
final class Settlement {
    private final Tape tape;
    private final RunRecord record;
    private final Map<Integer, int[]> causes;

    Settlement(Tape tape, RunRecord record, Map<Integer, int[]> causes) {
        this.tape = tape;
        this.record = record;
        this.causes = causes;
    }

    void check() {
        record.omsGroups().forEach(this::checkChain);
        record.matchingGroups().forEach(this::checkFills);
    }

    private void checkChain(int omsGroup) {
        Table trades = record.trades(omsGroup);
        long lastId = 0;
        for (Table.Cursor cursor = trades.cursor(); cursor.next(); lastId++) {
            long[] trade = cursor.row;
            if (trade[TradeRow.ID] != lastId + 1 || trade[TradeRow.PREV_ID] != lastId) {
                throw new BrokenPromiseException(
                        Streams.trades(omsGroup) + ": after ID " + lastId + " comes " + trades.line(trade));
            }
            if (!causes.containsKey((int) trade[TradeRow.GROUP])) {
                throw new BrokenPromiseException(
                        Streams.trades(omsGroup) + ": " + trades.line(trade) + " names an unknown group");
            }
        }
    }

    /** Merges the trade streams: each fill must be the next trade from its group in one of them. */
    private void checkFills(int group) {
        List<Head> heads =
                record.omsGroups().stream().map(oms -> new Head(oms, group)).toList();
        int[] causeRows = requireNonNull(causes.get(group));
        Request taker = new Request();
        Trade trade = new Trade();
        for (Table.Cursor cursor = record.results(group).cursor(); cursor.next(); ) {
            long[] fill = cursor.row;
            if (ResultRow.is(fill, Result.Kind.FILL)) {
                tape.get(causeRows[(int) fill[ResultRow.PREV_ID]], taker);
                trade.matchingGroup = group;
                trade.resultId = fill[ResultRow.ID];
                trade.instrument = taker.instrument;
                trade.buyer = taker.buy ? taker.account : (int) fill[ResultRow.MAKER_ACCOUNT];
                trade.seller = taker.buy ? (int) fill[ResultRow.MAKER_ACCOUNT] : taker.account;
                trade.price = fill[ResultRow.PRICE];
                trade.quantity = fill[ResultRow.QUANTITY];
                headAt(heads, trade).take(trade);
            }
        }
        for (Head head : heads) {
            if (head.more) {
                throw head.broken("has no fill, is doubled or is out of order");
            }
        }
    }

    private static Head headAt(List<Head> heads, Trade trade) {
        for (Head head : heads) {
            if (head.more && head.cursor.row[TradeRow.RESULT_ID] <= trade.resultId) {
                return head;
            }
        }
        throw new BrokenPromiseException("fill " + trade.resultId + " of " + Streams.results(trade.matchingGroup)
                + " has no trade, or its trade is out of order");
    }

    /** The next trade in one stream that comes from one matching group. */
    private final class Head {
        private final int omsGroup;
        private final int matchingGroup;
        private final Table.Cursor cursor;
        private final long[] expected = new long[TradeRow.COLUMNS.size()];
        private boolean more;

        Head(int omsGroup, int matchingGroup) {
            this.omsGroup = omsGroup;
            this.matchingGroup = matchingGroup;
            cursor = record.trades(omsGroup).cursor();
            advance();
        }

        void take(Trade trade) {
            TradeRow.fill(expected, cursor.row[TradeRow.PREV_ID], trade, cursor.row[TradeRow.SEEN_US]);
            if (!Arrays.equals(expected, cursor.row)) {
                throw broken("should be " + record.trades(omsGroup).line(expected));
            }
            advance();
        }

        BrokenPromiseException broken(String evidence) {
            return new BrokenPromiseException(
                    Streams.trades(omsGroup) + ": " + record.trades(omsGroup).line(cursor.row) + " " + evidence);
        }

        private void advance() {
            do {
                more = cursor.next();
            } while (more && cursor.row[TradeRow.GROUP] != matchingGroup);
        }
    }
}
