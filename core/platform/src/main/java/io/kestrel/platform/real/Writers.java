package io.kestrel.platform.real;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.concurrent.ManyToManyConcurrentArrayQueue;

/**
 * Shares the writing of sockets among the loops of one process. With thousands of sockets it is most of a loop's work, and
 * a loop on a slow core would fall ever further behind while its sibling rests. Spare threads join in when a loop is far
 * behind. Waking them sooner makes answers quicker and trades slower: see journal/gateway-writes.md.
 */
public final class Writers implements AutoCloseable {
    private static final int QUEUED_BATCHES = 1 << 10;

    /** A spare thread is woken for each so many links that wait on one loop, which are about 3 ms of work. */
    private static final int LINKS_PER_THREAD = 256;

    private final ManyToManyConcurrentArrayQueue<WriteBatch> queue =
            new ManyToManyConcurrentArrayQueue<>(QUEUED_BATCHES);
    private final List<Thread> spares;

    /** A bit for each spare thread. One sets its own as it sleeps, and whoever clears it wakes it. */
    private final AtomicInteger asleep = new AtomicInteger();

    private volatile boolean closed;

    public Writers(String name, int spareThreads) {
        if (spareThreads < 0 || spareThreads > Integer.SIZE) {
            throw new IllegalArgumentException(
                    "there can be 0 to " + Integer.SIZE + " spare threads, not " + spareThreads);
        }
        spares = IntStream.range(0, spareThreads)
                .mapToObj(i -> new Thread(() -> work(1 << i), name + "." + i))
                .toList();
        for (Thread thread : spares) {
            thread.setDaemon(true);
            thread.start();
        }
    }

    /** Ends the spare threads. The loops go on sharing. */
    @Override
    public void close() {
        closed = true;
        spares.forEach(LockSupport::unpark);
    }

    /** The caller must {@link #help} until its batch is written, since nobody else need come for it. */
    void add(WriteBatch batch, int linksBehindIt) {
        if (!queue.offer(batch)) {
            batch.write();
        }
        int sleepers = asleep.get();
        int awake = spares.size() - Integer.bitCount(sleepers);
        if (sleepers != 0
                && linksBehindIt >= (awake + 1) * LINKS_PER_THREAD
                && asleep.compareAndSet(sleepers, sleepers & (sleepers - 1))) {
            LockSupport.unpark(spares.get(Integer.numberOfTrailingZeros(sleepers)));
        }
    }

    /** Writes the oldest batch, and returns whether there was one. */
    boolean help() {
        WriteBatch batch = queue.poll();
        if (batch != null) {
            batch.write();
        }
        return batch != null;
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private void work(int bit) {
        while (!closed) {
            if (help()) {
                // Linux often queues a thread that wakes, such as a replica's, behind this one for milliseconds.
                Thread.yield();
            } else {
                sleep(bit);
            }
        }
    }

    private void sleep(int bit) {
        asleep.getAndAdd(bit);
        if (!queue.isEmpty()) {
            asleep.getAndAccumulate(~bit, (sleepers, others) -> sleepers & others);
        }
        while ((asleep.get() & bit) != 0 && !closed) {
            LockSupport.park();
        }
    }
}
