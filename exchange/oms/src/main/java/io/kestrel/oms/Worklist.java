package io.kestrel.oms;

import io.kestrel.state.HashIndex;
import io.kestrel.state.Prefetcher;

/** Some of a batch's messages, and what each will need from one table. */
final class Worklist {
    /** Hashes, and then the records that they lead to. A fill concerns two orders. */
    final int[] keys = new int[2 * Run.MESSAGES + 1];

    /** Which message each is for. */
    final int[] owners = new int[keys.length];

    private final int[] homes = new int[keys.length];
    int size;

    /** Lists each hash's place in an index. */
    void locate(HashIndex index, Prefetcher lines) {
        for (int at = 0; at < size; at++) {
            homes[at] = index.home(keys[at]);
            lines.add(index.lineOf(homes[at]));
        }
    }

    /** After {@link #locate}, turns each hash into its likely record. */
    void resolve(HashIndex index) {
        for (int at = 0; at < size; at++) {
            keys[at] = index.firstRecord(homes[at], keys[at]);
        }
    }

    static int isNonZero(long value) {
        return (int) ((value | -value) >>> 63);
    }
}
