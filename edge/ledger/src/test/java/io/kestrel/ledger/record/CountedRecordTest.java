package io.kestrel.ledger.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.database.Histories;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Trade;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A restore's cutoff counts five trades. */
class CountedRecordTest {
    private static final String TRADES = "trades-1";
    private static final long SECOND = Generations.start(2);

    @Test
    void aBlockThatGoesBeyondTheCutoffEndsThere() {
        assertThat(withTrades(7).read(TRADES, 0))
                .isInstanceOfSatisfying(
                        Piece.Held.class,
                        held -> assertThat(held.block().last().id()).isEqualTo(5));
    }

    @Test
    void rowsThatEndBeforeTheCutoffLackTheRest() {
        assertThat(withTrades(3).read(TRADES, 3))
                .isInstanceOfSatisfying(
                        Piece.Missing.class,
                        missing -> assertThat(missing.gap())
                                .isEqualTo(new Gap(new Position(3, 0), new Position(5, 0), Gap.Cause.LOST)));
    }

    private static CountedRecord withTrades(int count) {
        Block opening = Histories.changes(
                Generations.founding(2),
                List.of(
                        new Change(1, SECOND, 0, new Change.OpeningStarted(Change.Cause.RESTORE, 1)),
                        new Change(1, SECOND, 0, new Cutoff.Range(TRADES, 5, SECOND, Cutoff.Kind.UNKNOWN).line())));
        return CountedRecord.forStatements(Histories.sourceOf(
                Map.of(Cutoff.STREAM, opening, TRADES, Histories.trades(Collections.nCopies(count, new Trade())))));
    }
}
