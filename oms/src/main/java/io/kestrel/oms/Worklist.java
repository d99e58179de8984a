package io.kestrel.oms;

import io.kestrel.state.HashIndex;

/**
 * What some messages of a batch will need from one table. A message follows several pointers into gigabytes, and a cache
 * miss takes some 200 ns alone but under 10 ns among many. So each step is taken for all of the messages in one tight
 * loop, with no branch on what it reads. Findings are only hints, which whoever uses them checks.
 */
final class Worklist {
    /** The most messages at a time. */
    static final int MESSAGES = 128;

    /** Hashes, and then the records that they lead to. A fill concerns two orders. */
    final int[] keys = new int[2 * MESSAGES + 1];

    /** Which message each is for. */
    final int[] owners = new int[keys.length];

    private final int[] homes = new int[keys.length];
    int size;

    /** {@code wanted} is 1 or 0, so that choosing takes no branch. */
    void addIf(int wanted, int key, int owner) {
        keys[size] = key;
        owners[size] = owner;
        size += wanted;
    }

    /** Reads each hash's place in an index. Add the result into a field, or the compiler drops the reads. */
    long touch(HashIndex index) {
        for (int at = 0; at < size; at++) {
            homes[at] = index.home(keys[at]);
        }
        long sum = 0;
        for (int at = 0; at < size; at++) {
            sum += index.touch(homes[at]);
        }
        return sum;
    }

    /** After {@link #touch}, turns each hash into its likely record. */
    void resolve(HashIndex index) {
        for (int at = 0; at < size; at++) {
            keys[at] = index.firstRecord(homes[at], keys[at]);
        }
    }

    static int isNonZero(long value) {
        return (int) ((value | -value) >>> 63);
    }
}
