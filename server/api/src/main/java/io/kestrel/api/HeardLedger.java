package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.Daybook;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A ledger that is waited for only once. After a call has run out of time, the next ones fail alike and at once, until it has answered
 * {@link #lastIdAsync}, which every reading asks of all ledgers without waiting for all. For any thread.
 */
final class HeardLedger implements RecordSource, Daybook {
    private final RecordSource rows;
    private final Daybook daybook;
    private final Function<String, CompletableFuture<Long>> lastId;
    private final long slowNs;
    private volatile @Nullable KestrelException silence;

    /** A failure that takes less than {@code slow} is a refusal, and is not kept. */
    HeardLedger(RecordSource rows, Daybook daybook, Function<String, CompletableFuture<Long>> lastId, Duration slow) {
        this.rows = rows;
        this.daybook = daybook;
        this.lastId = lastId;
        this.slowNs = slow.toNanos();
    }

    CompletableFuture<Long> lastIdAsync(String stream) {
        return lastId.apply(stream).thenApply(id -> {
            silence = null;
            return id;
        });
    }

    @Override
    public Piece read(String stream, long afterId) {
        return unlessSilent(() -> rows.read(stream, afterId));
    }

    @Override
    public DirectBuffer ask(int omsGroup, Question question) {
        return unlessSilent(() -> daybook.ask(omsGroup, question));
    }

    private <T> T unlessSilent(Supplier<T> call) {
        KestrelException earlier = silence;
        if (earlier != null) {
            throw new KestrelException(String.valueOf(earlier.getMessage()), earlier);
        }
        long startNs = System.nanoTime();
        try {
            return call.get();
        } catch (KestrelException e) {
            if (System.nanoTime() - startNs >= slowNs) {
                silence = e;
            }
            throw e;
        }
    }
}
