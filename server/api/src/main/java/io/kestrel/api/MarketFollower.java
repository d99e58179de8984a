package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.Gap;
import io.kestrel.ledger.Piece;
import io.kestrel.ledger.RecordSource;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Feeds the {@link MarketHistory} from the record, which unlike the bus has every trade and needs no consumer's cursor. */
final class MarketFollower {
    private static final int MOST_TRADES_AT_ONCE = 100_000;
    private static final long STALE_NS = 10_000_000_000L;

    private final MarketHistory history;
    private volatile long levelNs = System.nanoTime() - STALE_NS;
    private volatile String cause = "reading the ledgers' trades";

    MarketFollower(MarketHistory history) {
        this.history = history;
    }

    /** Why the history is not of the last few seconds; empty if it is. Any thread may ask. */
    String trouble() {
        return System.nanoTime() - levelNs < STALE_NS ? "" : cause;
    }

    /** Returns whether more is due at once. */
    boolean step(Supplier<RecordSource> record, int omsGroups) {
        long startNs = System.nanoTime();
        try {
            boolean more = false;
            for (int group = 1; group <= omsGroups; group++) {
                more |= follow(record.get(), group);
            }
            cause = "reading the ledgers' trades";
            levelNs = more ? levelNs : startNs;
            return more;
        } catch (KestrelException e) {
            cause = String.valueOf(e.getMessage());
            return false;
        }
    }

    private boolean follow(RecordSource record, int group) {
        String stream = Streams.trades(group);
        Position first = history.cursor(group);
        Position last = first;
        List<Trade> trades = new ArrayList<>();
        long postedId = record.lastId(stream);
        while (last.id() < postedId && trades.size() < MOST_TRADES_AT_ONCE) {
            Piece piece = record.read(stream, last.id());
            if (piece instanceof Piece.Held held) {
                if (!held.block().after().equals(last)) {
                    // The file is from another history.
                    history.clear();
                    return true;
                }
                decode(held, trades);
                last = held.block().last();
            } else if (piece instanceof Piece.Missing missing
                    && missing.gap().cause() != Gap.Cause.DAMAGED
                    && missing.unanswered().isEmpty()) {
                last = missing.gap().to();
            } else {
                throw new KestrelException("no ledger that answers supplies ID " + (last.id() + 1) + " of " + stream);
            }
        }
        if (!last.equals(first)) {
            history.add(group, trades, last);
        }
        return last.id() < postedId;
    }

    /** A trade of 0.1.0 has no time. */
    private static void decode(Piece.Held held, List<Trade> trades) {
        var message = new Reader();
        for (Reader all = new Reader().wrap(held.block().messages()); all.nextMessage(message); ) {
            Trade trade = new Trade().read(message);
            if (trade.timeMs != 0) {
                trades.add(trade);
            }
        }
    }
}
