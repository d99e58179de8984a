package io.kestrel.requests;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The rows of a {@link Stretch}, with those that several of its parts have given once. A row has no ID, so it is known by its values. */
final class MergedRows {
    private record Name(long account, long request) {}

    private final PartTable table;
    private final List<long[]> rows = new ArrayList<>();

    /** The rows of earlier parts that the present one has not repeated. */
    private final Map<Name, List<long[]>> unrepeated = new HashMap<>();

    MergedRows(PartTable table) {
        this.table = table;
    }

    void beginPart() {
        unrepeated.clear();
        rows.forEach(row -> unrepeated
                .computeIfAbsent(nameOf(row), unseen -> new ArrayList<>())
                .add(row));
    }

    void add(long[] row) {
        for (Iterator<long[]> earlier =
                        unrepeated.getOrDefault(nameOf(row), List.of()).iterator();
                earlier.hasNext(); ) {
            long[] known = earlier.next();
            if (table == PartTable.REQUESTS ? RequestTable.merge(known, row) : Arrays.equals(known, row)) {
                earlier.remove();
                return;
            }
        }
        rows.add(row);
    }

    List<long[]> rows() {
        return rows;
    }

    private Name nameOf(long[] row) {
        return new Name(
                RequestTable.ACCOUNT.of(row),
                (table == PartTable.REQUESTS ? RequestTable.REQUEST : Results.REQUEST).of(row));
    }
}
