package io.kestrel.operations.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Trade;
import io.kestrel.stream.MemoryOutbox;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LastPricesTest {
    private static final int TRADES = 250_000;
    private static final long AFTER_RESTORE = Generations.start(5);

    @Test
    void eachInstrumentsLastTradeIsFoundHoweverFarBack() {
        Map<Integer, Trade> found = LastPrices.lastTrades(record(), "trades-1", TRADES, Set.of(1, 2, 3));

        assertThat(found).containsOnlyKeys(1, 2);
        assertThat(found).extractingByKeys(1, 2).extracting(last -> last.price).containsExactly(7L, (long) TRADES);
    }

    @Test
    void aTradeThatARestoreMayHaveUndoneGivesNoPrice() {
        assertThat(LastPrices.lastTrades(record(), "trades-1", AFTER_RESTORE, Set.of(1, 2, 3)))
                .isEmpty();
    }

    private static RecordSource record() {
        MemoryOutbox trades = new MemoryOutbox();
        Trade trade = new Trade();
        for (int id = 1; id <= TRADES; id++) {
            trade.instrument = id <= 7 ? 1 : 2;
            trade.price = id;
            trade.write(trades.begin());
            trades.end();
        }
        Block all = trades.block();
        return (stream, afterId) -> afterId < TRADES
                ? new Piece.Held(Blocks.slice(all, afterId, TRADES))
                : new Piece.Missing(new Gap(all.last(), new Position(AFTER_RESTORE, 0), Gap.Cause.RESTORE));
    }
}
