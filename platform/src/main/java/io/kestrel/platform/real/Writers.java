package io.kestrel.platform.real;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.concurrent.ManyToManyConcurrentArrayQueue;

/**
 * Threads that write to sockets for the loops of one process. With thousands of sockets, writing is most of a loop's work
 * and comes in bursts. The loops take batches from the same queue, so a thread is woken only for what they would be slow
 * to reach, and one that wakes late delays nothing.
 */
public final class Writers {
    private static final int QUEUED_BATCHES = 1 << 10;

    /** A thread is woken for each so many batches that wait. */
    private static final int BATCHES_PER_THREAD = 3;

    private final ManyToManyConcurrentArrayQueue<WriteBatch> queue =
            new ManyToManyConcurrentArrayQueue<>(QUEUED_BATCHES);
    private final List<Thread> threads;

    /** A bit for each thread. One sets its own as it sleeps, and whoever clears it wakes it. */
    private final AtomicInteger asleep = new AtomicInteger();

    /** The threads last as long as the process. */
    public Writers(String name, int count) {
        if (count < 0 || count > Integer.SIZE) {
            throw new IllegalArgumentException("there can be 0 to " + Integer.SIZE + " writers, not " + count);
        }
        threads = IntStream.range(0, count)
                .mapToObj(i -> new Thread(() -> work(1 << i), name + "-" + i))
                .toList();
        for (Thread thread : threads) {
            thread.setDaemon(true);
            thread.start();
        }
    }

    /** The caller must {@link #help} until its batch is written, since no thread may wake for it. */
    void add(WriteBatch batch) {
        if (!queue.offer(batch)) {
            batch.write();
        }
    }

    boolean hasQueued() {
        return !queue.isEmpty();
    }

    /** Writes the oldest batch, or else makes way: the thread that has the last one may be queued on this very core. */
    @SuppressWarnings("ThreadPriorityCheck")
    void help() {
        if (!writeNext()) {
            Thread.yield();
        }
    }

    boolean writeNext() {
        WriteBatch batch = queue.poll();
        if (batch != null) {
            batch.write();
        }
        return batch != null;
    }

    void wakeIfBehind(int links) {
        int sleepers = asleep.get();
        int awake = threads.size() - Integer.bitCount(sleepers);
        if (sleepers != 0
                && links >= (awake + 1) * Variant.get("wake", 256)
                && asleep.compareAndSet(sleepers, sleepers & (sleepers - 1))) {
            LockSupport.unpark(threads.get(Integer.numberOfTrailingZeros(sleepers)));
        }
    }

    private void work(int bit) {
        while (true) {
            if (writeNext()) {
                if (Variant.get("wy", 1) > 0) {
                    Thread.yield();
                }
            } else {
                asleep.getAndAdd(bit);
                while ((asleep.get() & bit) != 0) {
                    LockSupport.park();
                }
            }
        }
    }
}
