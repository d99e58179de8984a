package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.AccountHistory.Cursor;
import io.kestrel.ledger.statement.AccountHistory.Page;
import io.kestrel.protocol.Generations;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class ProvedRecordTest {
    private static final String STREAM = "trades-1";
    private static final Page<String> EMPTY = new Page<>(List.of(), Cursor.from(0), false);
    private static final Page<String> LAST = new Page<>(List.of("a fill"), Cursor.from(1), false);

    @Test
    void itWaitsForALedgerToCatchUp() {
        var posted = new AtomicLong();
        var record = new ProvedRecord(
                List.of(ledger(() -> 0), ledger(posted::incrementAndGet)), stream -> 3, Duration.ofMinutes(1));

        assertThat(record.await(STREAM)).isEqualTo(3);
        assertThat(record.vouchFor(EMPTY)).isEqualTo(EMPTY);
    }

    @Test
    void noPageIsTheLastWhileTheLedgersThatAnswerAreBehind() {
        var record =
                new ProvedRecord(List.of(ledger(() -> 0), ledger(ProvedRecordTest::away)), stream -> 3, Duration.ZERO);

        record.await(STREAM);

        assertThat(record.vouchFor(LAST)).isEqualTo(new Page<>(LAST.items(), LAST.next(), true));
        assertThatThrownBy(() -> record.vouchFor(EMPTY)).hasMessageContaining("has posted ID 3 of trades-1");
    }

    @Test
    void norWhileOrderManagementIsAway() {
        var record = new ProvedRecord(List.of(ledger(() -> 3)), stream -> away(), Duration.ZERO);

        assertThat(record.await(STREAM)).isEqualTo(3);
        assertThatThrownBy(() -> record.vouchFor(EMPTY)).hasMessage("it is away");
    }

    @Test
    void aJumpToANewGenerationNeedNotHaveBeenPosted() {
        var record = new ProvedRecord(List.of(ledger(() -> 3)), stream -> Generations.start(2), Duration.ZERO);

        record.await(STREAM);

        assertThat(record.lack()).isEmpty();
    }

    @Test
    void aReadingFailsIfTheLedgerThatProvedItDies() {
        var posted = new AtomicLong(3);
        var record = new ProvedRecord(
                List.of(ledger(() -> 1), ledger(() -> posted.get() > 0 ? posted.get() : away())),
                stream -> 3,
                Duration.ZERO);
        record.await(STREAM);
        posted.set(0);

        assertThatThrownBy(() -> record.read(STREAM, 1)).hasMessageContaining("a ledger had ID 3");
    }

    private static long away() {
        throw new KestrelException("it is away");
    }

    private static ProvedRecord.Ledger ledger(LongSupplier postedId) {
        RecordSource rows = (stream, afterId) -> new Piece.End(postedId.getAsLong(), "");
        return new ProvedRecord.Ledger(
                rows, stream -> CompletableFuture.completedFuture(stream).thenApply(rows::lastId));
    }
}
