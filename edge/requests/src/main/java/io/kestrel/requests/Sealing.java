package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A {@link Recorder}'s full spools, which other threads turn into Parquet. Several may be worked on at once, but they are installed in
 * their order, so a sealed part never follows a spool that a power cut could tear. For the recorder's thread.
 */
final class Sealing {
    /** Some 8 GB. Beyond it the recorder waits, and the stream grows instead. */
    private static final int MOST_WAITING = 256;

    /** A part takes about 50 MiB of heap while it is sealed, and all together get a quarter. */
    private static final int THREADS = (int) Math.min(
            Runtime.getRuntime().availableProcessors(),
            Math.max(1, Runtime.getRuntime().maxMemory() / (200 << 20)));

    static final Executor SHARED_THREADS = Executors.newFixedThreadPool(THREADS, work -> {
        var thread = new Thread(work, "seal-requests");
        thread.setDaemon(true);
        return thread;
    });

    private record Job(Spool spool, CompletableFuture<?> sealed) {}

    private final Shelf shelf;
    private final Executor threads;
    private final Consumer<Point> onSealed;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private volatile boolean abandoning;

    /** The threads must start their tasks in order. */
    Sealing(Shelf shelf, Executor threads, Consumer<Point> onSealed) {
        this.shelf = shelf;
        this.threads = threads;
        this.onSealed = onSealed;
    }

    void add(Spool spool) throws IOException {
        Runnable awaitTurn = jobs.isEmpty() ? () -> {} : jobs.getLast().sealed::join;
        jobs.addLast(new Job(spool, CompletableFuture.runAsync(() -> seal(spool, awaitTurn), threads)));
        collect();
    }

    /** Oldest first. */
    Stream<Spool> waiting() {
        return jobs.stream().map(Job::spool);
    }

    /** Deletes the spools that have been sealed. Throws if one could not be, until {@link #abandon}. */
    void collect() throws IOException {
        while (jobs.size() > MOST_WAITING
                || (!jobs.isEmpty() && jobs.getFirst().sealed.isDone())) {
            awaitNext();
        }
    }

    void awaitAll() throws IOException {
        while (!jobs.isEmpty()) {
            awaitNext();
        }
    }

    void awaitNext() throws IOException {
        Job job = jobs.peekFirst();
        if (job == null) {
            return;
        }
        try {
            job.sealed.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error) {
                throw e;
            }
            throw new IOException(job.spool.file + " cannot be sealed: " + e.getCause(), e);
        }
        jobs.removeFirst();
        onSealed.accept(job.spool.part().end());
        shelf.removeSpooled(job.spool.part());
        job.spool.close();
        Files.delete(job.spool.file);
    }

    /** Leaves the spools on the disk. No thread touches the shelf afterwards. */
    void abandon() throws IOException {
        abandoning = true;
        jobs.forEach(job -> job.sealed.handle((done, failure) -> true).join());
        abandoning = false;
        while (!jobs.isEmpty()) {
            jobs.removeFirst().spool.close();
        }
    }

    private void seal(Spool spool, Runnable awaitTurn) {
        if (abandoning) {
            throw new CancellationException();
        }
        try {
            shelf.seal(spool.file, spool.last().id(), awaitTurn);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
