package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.AccountHistory.Page;
import io.kestrel.protocol.Generations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The record for one reading, held against what order management has written. That a ledger has no more proves nothing: it may be
 * behind, cut off from the bus, or not post that stream at all. For one thread.
 */
final class ProvedRecord implements RecordSource {
    private static final long POLL_NS = 50_000_000;

    /** {@code lastId} asks how far it has posted a stream, and always ends. */
    record Ledger(RecordSource rows, Function<String, CompletableFuture<Long>> lastId) {}

    private record Reach(long lastId, Copies copies) {}

    private final List<Ledger> ledgers;
    private final ToLongFunction<String> writtenId;
    private final long deadlineNs;
    private final Copies anyOrder;
    private final Map<String, Reach> reached = new HashMap<>();
    private String lack = "";

    /** @param writtenId where order management's stream ends; it throws a {@link KestrelException} if that is not known */
    ProvedRecord(List<Ledger> ledgers, ToLongFunction<String> writtenId, Duration patience) {
        this.ledgers = ledgers;
        this.writtenId = writtenId;
        deadlineNs = System.nanoTime() + patience.toNanos();
        anyOrder = new Copies(ledgers.stream().map(Ledger::rows).toList());
    }

    /** Why a stream that has been awaited may lack something that had been written by then; empty if none does. */
    String lack() {
        return lack;
    }

    /** A page that was read from it, which says that there is no more only if nothing is lacking. */
    <T> Page<T> vouchFor(Page<T> page) {
        if (lack.isEmpty() || page.more()) {
            return page;
        }
        if (page.items().isEmpty()) {
            throw new KestrelException(lack);
        }
        return new Page<>(page.items(), page.next(), true);
    }

    /** Waits until some ledger has all that has been written, or else notes the {@link #lack}. Returns how far it has posted. */
    long await(String stream) {
        long wantedId = 0;
        try {
            wantedId = writtenId.applyAsLong(stream);
        } catch (KestrelException e) {
            lack = String.valueOf(e.getMessage());
        }
        // No message has the ID at which a generation starts, and on Kafka that jump is posted only with the next one.
        wantedId = Generations.isStart(wantedId) ? 0 : wantedId;
        Map<Ledger, Long> posted = askAll(stream, wantedId);
        if (posted.isEmpty()) {
            throw new KestrelException("no ledger says how far it has posted " + stream);
        }
        List<Ledger> furthestFirst = ledgers.stream()
                .sorted(Comparator.comparingLong(ledger -> -posted.getOrDefault(ledger, -1L)))
                .toList();
        long lastId = posted.getOrDefault(furthestFirst.get(0), 0L);
        if (lastId < wantedId) {
            lack = "no ledger that answers has posted ID " + wantedId + " of " + stream
                    + ", so see whether the ledgers and the bus are up";
        }
        reached.put(
                stream,
                new Reach(
                        lastId,
                        new Copies(furthestFirst.stream().map(Ledger::rows).toList())));
        return lastId;
    }

    /** Awaits a stream, and gives a source that says how far that was without asking every ledger again. */
    RecordSource endingAsAwaited(String awaited) {
        var end = new Piece.End(await(awaited), "");
        return (stream, afterId) -> stream.equals(awaited) && afterId == Long.MAX_VALUE ? end : read(stream, afterId);
    }

    /** Fails where it would end before what has been awaited, as when that ledger has died since. */
    @Override
    public Piece read(String stream, long afterId) {
        Reach reach = reached.getOrDefault(stream, new Reach(0, anyOrder));
        Piece piece = reach.copies.read(stream, afterId);
        if (piece instanceof Piece.End end && end.lastId() < reach.lastId) {
            throw new KestrelException("a ledger had ID " + reach.lastId + " of " + stream + ", but now none has");
        }
        return piece;
    }

    /** Asks all at once, so that a silent one delays nothing. Past the deadline, any answer will do. */
    private Map<Ledger, Long> askAll(String stream, long wantedId) {
        Map<Ledger, Long> posted = new HashMap<>();
        Map<Ledger, CompletableFuture<Long>> calls = new HashMap<>();
        Set<Ledger> failed = new HashSet<>();
        var answers = new Semaphore(0);
        List<Ledger> idle = new ArrayList<>(ledgers);
        for (long askNs = System.nanoTime(); ; ) {
            if (System.nanoTime() - askNs >= 0) {
                askNs = System.nanoTime() + POLL_NS;
                idle.forEach(ledger -> calls.put(ledger, ledger.lastId.apply(stream)));
                idle.stream().map(calls::get).forEach(call -> {
                    var unused = call.whenComplete((id, failure) -> answers.release());
                });
                idle.clear();
            }
            pause(answers, askNs - System.nanoTime());
            for (Ledger ledger : ledgers) {
                CompletableFuture<Long> call = calls.get(ledger);
                if (call != null && call.isDone()) {
                    calls.remove(ledger);
                    idle.add(ledger);
                    if (!call.isCompletedExceptionally()) {
                        posted.put(ledger, call.join());
                    } else {
                        failed.add(ledger);
                    }
                }
            }
            boolean late = System.nanoTime() - deadlineNs >= 0;
            if (posted.values().stream().anyMatch(id -> id >= wantedId)
                    || (posted.isEmpty() ? failed.size() == ledgers.size() : late)) {
                return posted;
            }
        }
    }

    private static void pause(Semaphore answers, long mostNs) {
        try {
            var unused = answers.tryAcquire(mostNs, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KestrelException("interrupted while waiting for the ledgers", e);
        }
    }
}
