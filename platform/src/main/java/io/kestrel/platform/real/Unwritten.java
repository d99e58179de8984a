package io.kestrel.platform.real;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The links of one loop that have output, and the order in which they are written. Work goes onward by the links that the
 * loop dialled, so those come first. Its callers are written a few at a time, so that answering thousands does not hold
 * up their next requests.
 */
final class Unwritten {
    private static final int CALLERS_PER_TURN = 12;

    /** Enough to keep the writers busy while the loop reads. Links that wait behind these still gather frames. */
    private static final int BATCHES = 24;

    private final ArrayDeque<TcpLink> dialled = new ArrayDeque<>();
    private final ArrayDeque<TcpLink> callers = new ArrayDeque<>();
    private final ArrayDeque<TcpLink> unhurried = new ArrayDeque<>();
    private final ArrayDeque<WriteBatch> spare = new ArrayDeque<>();
    private final List<WriteBatch> lent = new ArrayList<>();
    private @Nullable Writers writers;

    Runnable help = Thread::yield;

    void shareWith(Writers shared) {
        writers = shared;
        help = shared::help;
        for (int i = 0; i < BATCHES; i++) {
            spare.add(new WriteBatch(shared));
        }
    }

    void add(TcpLink link) {
        (link.isDialled() ? dialled : callers).add(link);
    }

    void addUnhurried(TcpLink link) {
        unhurried.add(link);
    }

    /** Writes what even a turn with no time to spare must. Returns whether any are left. */
    boolean writeSome() {
        settle();
        lend(dialled);
        while (!dialled.isEmpty()) {
            dialled.remove().flush();
        }
        // A few join in every turn, so that a loop with no time to spare still gets round to them all.
        for (int left = 1 + unhurried.size() / 1024; left > 0 && !unhurried.isEmpty(); left--) {
            unhurried.remove().hurry();
        }
        lend(callers);
        if (writers != null && !lent.isEmpty()) {
            writers.help();
        } else {
            for (int left = CALLERS_PER_TURN + callers.size() / 256; left > 0 && !callers.isEmpty(); left--) {
                callers.remove().flush();
            }
        }
        return !isEmpty();
    }

    /** Writes more, until a time. Returns whether any are left. */
    boolean writeUntil(long deadlineNs) {
        while (!isEmpty() && System.nanoTime() - deadlineNs < 0) {
            writeNext();
        }
        if (Variant.get("ly", 0) > 0) {
            Thread.yield();
        }
        return !isEmpty();
    }

    void helpUntil(long deadlineNs) {
        while (writers != null && System.nanoTime() - deadlineNs < 0 && writers.writeNext()) {}
    }

    void writeAll() {
        while (!isEmpty()) {
            writeNext();
        }
    }

    private void writeNext() {
        settle();
        while (callers.size() <= WriteBatch.WRITES && !unhurried.isEmpty()) {
            unhurried.remove().hurry();
        }
        lend(callers);
        if (!dialled.isEmpty()) {
            dialled.remove().flush();
        } else if (writers != null && !lent.isEmpty() && (callers.isEmpty() || writers.hasQueued())) {
            writers.help();
        } else if (!callers.isEmpty()) {
            callers.remove().flush();
        }
    }

    private boolean isEmpty() {
        return dialled.isEmpty() && callers.isEmpty() && unhurried.isEmpty() && lent.isEmpty();
    }

    private void lend(ArrayDeque<TcpLink> links) {
        while (writers != null && links.size() > WriteBatch.WRITES && lent.size() < Variant.get("depth", 12) && Variant.get("lend", 1) > 0) {
            WriteBatch batch = spare.removeLast();
            while (!batch.isFull() && !links.isEmpty()) {
                links.remove().flushInto(batch);
            }
            lent.add(batch);
            writers.add(batch);
            writers.wakeIfBehind(links.size());
        }
    }

    private void settle() {
        for (int i = lent.size() - 1; i >= 0; i--) {
            if (lent.get(i).isWritten()) {
                WriteBatch batch = lent.remove(i);
                batch.settle();
                spare.add(batch);
            }
        }
    }
}
