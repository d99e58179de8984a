package io.kestrel.lab.tape;

import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** Finds a request's row by its account and number. */
public final class TapeIndex {
    public static final int ABSENT = -1;

    private final Int2ObjectHashMap<IntArrayList> rowsByAccount = new Int2ObjectHashMap<>();

    public TapeIndex(Tape tape) {
        for (int row = 0; row < tape.rows(); row++) {
            rowsByAccount
                    .computeIfAbsent(tape.account(row), (int account) -> new IntArrayList())
                    .addInt(row);
        }
    }

    public int row(long account, long number) {
        IntArrayList rows = rowsByAccount.get((int) account);
        return rows == null || number < 1 || number > rows.size() ? ABSENT : rows.getInt((int) number - 1);
    }

    /** The accounts on the tape, in order. */
    public int[] accounts() {
        return rowsByAccount.keySet().stream()
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
    }

    /** How many requests an account has, which is also its last number. */
    public int requests(int account) {
        IntArrayList rows = rowsByAccount.get(account);
        return rows == null ? 0 : rows.size();
    }
}
