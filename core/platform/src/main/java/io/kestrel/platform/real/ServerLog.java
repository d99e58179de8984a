package io.kestrel.platform.real;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Writes events to standard error from its own thread, so that a stuck disk or pipe cannot stop a loop. */
final class ServerLog {
    private static final int MAX_WAITING_EVENTS = 4096;
    private static final long LAST_WORDS_NS = 1_000_000_000;
    static final ServerLog INSTANCE = new ServerLog();

    private record Event(Instant at, String text) {}

    private final BlockingQueue<Event> waiting = new ArrayBlockingQueue<>(MAX_WAITING_EVENTS);
    private final AtomicLong unwritten = new AtomicLong();
    private final AtomicLong dropped = new AtomicLong();

    private ServerLog() {
        Thread writer = new Thread(this::writeAll, "log");
        writer.setDaemon(true);
        writer.start();
        Runtime.getRuntime().addShutdownHook(new Thread(this::awaitWritten));
    }

    void add(String event) {
        offer(oneLine(event));
    }

    /** Stops the process without its shutdown hooks, which might act on broken state. */
    void halt(Throwable failure) {
        try {
            StringWriter trace = new StringWriter();
            failure.printStackTrace(new PrintWriter(trace));
            awaitWritten();
            offer(Thread.currentThread().getName() + " stops the process: " + trace);
            awaitWritten();
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** Keeps text from a peer from forging a line or driving a terminal. */
    static String oneLine(String text) {
        return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", "?");
    }

    private void offer(String text) {
        unwritten.incrementAndGet();
        if (!waiting.offer(new Event(Instant.now(), text))) {
            unwritten.decrementAndGet();
            dropped.incrementAndGet();
        }
    }

    private void awaitWritten() {
        for (long startNs = System.nanoTime(); unwritten.get() > 0 && System.nanoTime() - startNs < LAST_WORDS_NS; ) {
            LockSupport.parkNanos(100_000);
        }
    }

    private void writeAll() {
        try {
            while (true) {
                Event event = waiting.take();
                System.err.println(event.at() + " " + event.text());
                if (waiting.isEmpty() && dropped.get() > 0) {
                    System.err.println(
                            event.at() + " the log fell behind and dropped " + dropped.getAndSet(0) + " events");
                }
                unwritten.decrementAndGet();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
