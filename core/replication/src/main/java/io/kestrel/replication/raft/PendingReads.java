package io.kestrel.replication.raft;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** What is to be read from the machine just after certain entries. The {@link Applier} ends a stretch at each. */
final class PendingReads {
    private record Read(long index, long serial, BooleanSupplier wanted, Runnable action) {}

    private final Queue<Read> reads =
            new PriorityQueue<>(Comparator.comparingLong(Read::index).thenComparingLong(Read::serial));
    private long serial;
    private int sweptSize;

    void add(long index, BooleanSupplier wanted, Runnable action) {
        if (reads.size() > 2 * sweptSize) {
            reads.removeIf(read -> !read.wanted.getAsBoolean());
            sweptSize = reads.size();
        }
        reads.add(new Read(index, serial++, wanted, action));
    }

    long nextIndex() {
        return reads.isEmpty() ? Long.MAX_VALUE : reads.element().index;
    }

    void runNext() {
        Read next = reads.remove();
        if (next.wanted.getAsBoolean()) {
            next.action.run();
        }
    }
}
