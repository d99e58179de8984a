package io.kestrel.oms.tables;

import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Report;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The traders' own IDs of open orders and of pending amends, by slot and request. Order management only repeats them. */
public final class ClientOrderIds {
    /** A row with its part of the index. They count as notes. */
    static final int BYTES_EACH = 120;

    private static final int LENGTH = 0;
    private static final int TEXT = 1;

    /** Beside the length, in a row that was made under the sixth rules. */
    private static final long COUNTED = 1L << Integer.SIZE;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final Table ids;

    /** By slot: how many of the account's rows are {@link #COUNTED}. */
    private final Table counts;

    private final VenueTable venue;

    ClientOrderIds(Memory memory, Memory sinceRules6, VenueTable venue) {
        this.venue = venue;
        counts = new Table(sinceRules6, 1);
        ids = new Table(memory, TEXT + Addendum.MAX_ID_BYTES / Long.BYTES);
    }

    long bytes() {
        return (long) ids.size() * BYTES_EACH;
    }

    /** What one account holds, leaving out its IDs from before the sixth rules. */
    long bytesOf(int slot) {
        return counts.get(counts.find(slot, 0), 0) * BYTES_EACH;
    }

    /** At least seven more bytes follow the ID in the array. */
    public void add(int slot, long request, byte[] from, int start, int length) {
        int row = ids.findOrInsert(slot, request);
        setLength(slot, row, length);
        for (int at = 0; at < length; at += Long.BYTES) {
            long mask = -1L >>> (Byte.SIZE * Math.max(0, at + Long.BYTES - length));
            ids.set(row, TEXT + at / Long.BYTES, (long) WORDS.get(from, start + at) & mask);
        }
    }

    /** Like {@link #add}, but kept apart until {@link #moveToAnswer}, since an amend's order may close before that. */
    public void addForAnswer(int slot, long amend, byte[] from, int start, int length) {
        add(slot, -amend, from, start, length);
    }

    public Report moveToAnswer(int slot, long request, Report answer) {
        int row = ids.find(slot, -request);
        copyRow(row, answer);
        if (row != Pool.NONE) {
            removeRow(slot, row);
        }
        return answer;
    }

    void remove(int slot, long request) {
        int row = ids.find(slot, request);
        if (row != Pool.NONE) {
            removeRow(slot, row);
        }
    }

    private void setLength(int slot, int row, int length) {
        if (venue.hasRules6() && (ids.get(row, LENGTH) & COUNTED) == 0) {
            counts.add(counts.findOrInsert(slot, 0), 0, 1);
        }
        ids.set(row, LENGTH, venue.hasRules6() ? length | COUNTED : length);
    }

    private void removeRow(int slot, int row) {
        if ((ids.get(row, LENGTH) & COUNTED) != 0) {
            int count = counts.find(slot, 0);
            if (counts.add(count, 0, -1) == 0) {
                counts.remove(count);
            }
        }
        ids.remove(row);
    }

    /** If the amend has an ID, its order takes it. */
    void onAmended(int slot, long order, long amend) {
        int from = ids.find(slot, amend);
        if (from != Pool.NONE) {
            int to = ids.findOrInsert(slot, order);
            setLength(slot, to, (int) ids.get(from, LENGTH));
            for (int field = TEXT; field < TEXT + Addendum.MAX_ID_BYTES / Long.BYTES; field++) {
                ids.set(to, field, ids.get(from, field));
            }
            removeRow(slot, from);
        }
    }

    public Report copy(int slot, long request, Report into) {
        return copyRow(ids.find(slot, request), into);
    }

    private Report copyRow(int row, Report into) {
        int length = (int) ids.get(row, LENGTH);
        byte[] bytes = into.roomForClientOrderId(length);
        for (int at = 0; at < length; at += Long.BYTES) {
            WORDS.set(bytes, at, ids.get(row, TEXT + at / Long.BYTES));
        }
        return into;
    }
}
