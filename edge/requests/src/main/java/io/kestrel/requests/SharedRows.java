package io.kestrel.requests;

import io.kestrel.requests.parquet.Column;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Compares one table of two sealed parts that share IDs. Rows have no IDs, but each account's are in the stream's order, so those of the
 * later part must go on from some row of the earlier.
 */
final class SharedRows {
    /** A part, and a copy that has it. */
    record Held(RequestSource copy, Part part) {}

    private final PartTable table;
    private final boolean startAlike;
    private final boolean laterEndsInside;
    private final Cursor earlier;
    private final Cursor later;

    SharedRows(PartTable table, Held one, Held other) {
        boolean oneIsEarlier = one.part.afterId() < other.part.afterId() || one.part.contains(other.part);
        this.table = table;
        startAlike = one.part.afterId() == other.part.afterId();
        laterEndsInside = one.part.contains(other.part) || other.part.contains(one.part);
        earlier = new Cursor(oneIsEarlier ? one : other);
        later = new Cursor(oneIsEarlier ? other : one);
    }

    boolean agree() {
        while (later.hasRow()) {
            if (!agreeOn(later.account())) {
                return false;
            }
        }
        return true;
    }

    private boolean agreeOn(long account) {
        earlier.skipThrough(account - 1);
        while (!startAlike && earlier.isAt(account) && !haveOneName(earlier.rows.element(), later.rows.element())) {
            earlier.rows.remove();
        }
        while (earlier.isAt(account) && later.isAt(account)) {
            if (!areAlike(earlier.rows.remove(), later.rows.remove())) {
                return false;
            }
        }
        boolean leftOver = (laterEndsInside ? later : earlier).isAt(account);
        later.skipThrough(account);
        return !leftOver;
    }

    private boolean hasName(long[] row) {
        return table == PartTable.REQUESTS ? RequestTable.usesItsNumber(row) : Results.RESULT_ID.isIn(row);
    }

    private boolean haveOneName(long[] one, long[] other) {
        List<Column> name = table == PartTable.REQUESTS
                ? List.of(RequestTable.REQUEST)
                : List.of(Results.RESULT_ID, Results.MATCHING_GROUP, Results.REQUEST, Results.KIND);
        return name.stream().allMatch(column -> column.of(one) == column.of(other));
    }

    private boolean areAlike(long[] one, long[] other) {
        return table == PartTable.REQUESTS
                ? RequestTable.refusalIn(one).isPresent()
                                == RequestTable.refusalIn(other).isPresent()
                        && RequestTable.merge(one, other)
                : Arrays.equals(one, other);
    }

    /** A part's rows, by account. Unless both parts start alike, only those whose names show where they belong. */
    private final class Cursor {
        final Deque<long[]> rows = new ArrayDeque<>();
        private final Held held;
        private int read;
        private boolean more = true;

        Cursor(Held held) {
            this.held = held;
        }

        boolean hasRow() {
            while (rows.isEmpty() && more) {
                Question.Rows page = new RequestRecord(List.of(held.copy))
                        .scan(new Question.Scan(held.part, table, Question.Filter.ALL, read, Question.Scan.MOST_ROWS));
                read += page.count();
                more = page.count() == Question.Scan.MOST_ROWS;
                page.decode(table).stream()
                        .filter(row -> startAlike || hasName(row))
                        .forEach(rows::add);
            }
            return !rows.isEmpty();
        }

        long account() {
            return RequestTable.ACCOUNT.of(rows.element());
        }

        boolean isAt(long account) {
            return hasRow() && account() == account;
        }

        void skipThrough(long account) {
            while (hasRow() && account() <= account) {
                rows.remove();
            }
        }
    }
}
