package io.kestrel.state;

import io.kestrel.platform.real.Urgency;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import org.agrona.UnsafeApi;

/**
 * One block from the C allocator. A background thread touches the pages just ahead of those in use, because the first
 * touch of a huge page can stall a virtual machine for 10 ms. The thread changes no byte, so the state stays
 * deterministic.
 */
final class Allocation implements Runnable {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final long PAGE_BYTES = 4 << 10;
    static final long AHEAD_BYTES = 4 * HUGE_PAGE_BYTES;
    private static final Executor TOUCHER = Executors.newSingleThreadExecutor(task -> {
        Thread thread = new Thread(task, "page-toucher");
        thread.setDaemon(true);
        return thread;
    });

    /** Fair, so that growing waits for one page at most. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private long start;
    private long size;

    /** Used only by the owner. */
    private long requestedBytes;

    long start() {
        return start;
    }

    void resize(long bytes) {
        lock.lock();
        try {
            start = UnsafeApi.reallocateMemory(start, bytes);
            size = bytes;
        } finally {
            lock.unlock();
        }
    }

    /** The first {@code usedBytes} are in use. */
    void touchAhead(long usedBytes) {
        // A small array that has stopped growing should not cost several huge pages.
        touch(usedBytes, usedBytes + Math.min(AHEAD_BYTES, 4 * usedBytes));
    }

    /** In the background. Pages that an earlier call has asked for are left out. */
    void touch(long fromBytes, long wanted) {
        requestedBytes = Math.max(requestedBytes, fromBytes & -HUGE_PAGE_BYTES);
        for (;
                requestedBytes < wanted && requestedBytes + HUGE_PAGE_BYTES <= size + PAGE_BYTES;
                requestedBytes += HUGE_PAGE_BYTES) {
            long from = requestedBytes;
            TOUCHER.execute(() -> touchPage(from));
        }
    }

    /** Frees the block. */
    @Override
    public void run() {
        resize(0);
        requestedBytes = 0;
    }

    private void touchPage(long from) {
        lock.lock();
        try {
            for (long at = from; at < Math.min(from + HUGE_PAGE_BYTES, size - Long.BYTES); at += PAGE_BYTES) {
                UnsafeApi.getAndAddLong(null, start + at, 0);
            }
        } finally {
            lock.unlock();
        }
    }
}
