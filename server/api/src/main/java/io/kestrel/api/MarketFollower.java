package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.record.TradeSearch;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Feeds the {@link MarketHistory} from the record, which unlike the bus has every trade and needs no consumer's cursor. */
final class MarketFollower {
    private static final int MOST_TRADES_AT_ONCE = 100_000;
    private static final long STALE_NS = 10_000_000_000L;

    /** No group has this number, so its cursor keeps the {@link StandingTrades#mark} that the history was filled under. */
    private static final int MARK = 0;

    private final MarketHistory history;
    private final Supplier<Undone> restores;
    private volatile long levelNs = System.nanoTime() - STALE_NS;
    private volatile String cause = "reading the ledgers' trades";

    private final VenueDate date = new VenueDate();
    private volatile long latestTradeMs;
    private final AtomicInteger clearings = new AtomicInteger();
    private final LossDates lossDates = new LossDates();

    MarketFollower(MarketHistory history, Supplier<Undone> restores) {
        this.restores = restores;
        this.history = history;
    }

    /** Asks for the venue's date, unless it has a recent answer. It may block. */
    void learnDate(Supplier<OmsReply.Date> group) {
        long sentNs = System.nanoTime();
        try {
            if (!date.isRecent(sentNs)) {
                date.onAnswer(group.get().timeMs(), sentNs, System.nanoTime());
            }
        } catch (KestrelException refusal) {
            // Either the next step fails too, or the upgrade from 0.7.0 is not finished.
        }
    }

    /**
     * The time for a span that is to reach the present: the venue's date, or this host's until the eighth rules give that. Throws if the
     * last trade that was read is from much later.
     */
    long nowMs() {
        long nowMs = date.at(System.nanoTime()).orElseGet(System::currentTimeMillis);
        if (latestTradeMs > nowMs + MarketHistory.MINUTE_MS) {
            throw new KestrelException(
                    "the latest trade is from the future, so this host's clock or the venue's is wrong");
        }
        return Math.max(nowMs, latestTradeMs);
    }

    /** Why the history is not of the last few seconds; empty if it is. Any thread may ask. */
    String trouble() {
        return System.nanoTime() - levelNs < STALE_NS ? "" : cause;
    }

    /** An answer from the history. Throws if that was not whole and of the last few seconds throughout. Any thread may ask. */
    <T> T whileCurrent(Supplier<T> answer) {
        int before = clearings.get();
        String trouble = trouble();
        if (!trouble.isEmpty()) {
            throw new KestrelException(trouble);
        }
        T value = answer.get();
        if (clearings.get() != before) {
            throw new KestrelException("reading the ledgers' trades again");
        }
        return value;
    }

    /** Throws if lost rows may be a matching group's trades of that span, or their busts. Ask once those have been read. */
    void requireWhole(int matchingGroup, Span asked) {
        for (LostRows lost : history.lost()) {
            Span between = lost.areTrades() ? history.around(lost, matchingGroup) : new Span(0, Long.MAX_VALUE);
            long lastMs = Math.max(between.firstMs(), Math.min(between.lastMs(), lossDates.followedAtMs(lost)));
            // Nothing bounds them from below: a bust may be of any earlier trade, and the date may have been set back.
            if (new Span(0, lastMs).overlaps(asked)) {
                throw new Refusal(
                        409,
                        "no ledger has " + lost + ", which may be " + (lost.areTrades() ? "trades" : "busts of trades")
                                + " of any time"
                                + (lastMs == Long.MAX_VALUE ? "" : " up to " + Instant.ofEpochMilli(lastMs))
                                + ". Ask for later times, or restore the record from a backup that has those rows");
            }
        }
    }

    /**
     * Returns whether more is due at once.
     *
     * @param unreadGroups says which groups there are beyond {@code omsGroups}, if any
     */
    boolean step(Supplier<ProvedRecord> record, int omsGroups, Supplier<Optional<String>> unreadGroups) {
        long startNs = System.nanoTime();
        try {
            Optional<String> unread = unreadGroups.get();
            if (unread.isPresent()) {
                cause = unread.get();
                levelNs = startNs - STALE_NS;
                return false;
            }
            Undone undone = restores.get();
            ProvedRecord source = record.get();
            var standing = new StandingTrades(source.endingAsAwaited(Cutoff.STREAM), undone);
            if (!history.cursor(MARK).equals(standing.mark())
                    || !history.lost().stream().allMatch(lost -> lost.areStillLostIn(standing.rows))) {
                startAgain();
                history.add(MARK, List.of(), standing.mark());
            }
            boolean more = false;
            for (int group = 1; group <= omsGroups; group++) {
                more |= followTrades(source, standing, group);
                more |= followBusts(source, standing, group, omsGroups);
            }
            for (LostRows lost : history.lost()) {
                long readId = history.cursor(-Streams.source(lost.stream())).id();
                lossDates.seek(lost, standing.rows, readId);
            }
            cause = source.lack().isEmpty() ? "reading the ledgers' trades" : source.lack();
            levelNs = more || !source.lack().isEmpty() ? levelNs : startNs;
            return more;
        } catch (KestrelException e) {
            cause = String.valueOf(e.getMessage());
            return false;
        }
    }

    private void startAgain() {
        levelNs = System.nanoTime() - STALE_NS;
        clearings.incrementAndGet();
        history.clear();
        lossDates.clear();
    }

    private boolean followTrades(ProvedRecord source, StandingTrades standing, int group) {
        String stream = Streams.trades(group);
        Set<Long> doubted = new HashSet<>();
        return follow(
                standing.rows,
                stream,
                source.await(stream),
                group,
                (id, message) -> {
                    Optional<Trade> trade = tradeIn(message).filter(one -> standing.mayStand(group, one));
                    trade.filter(one -> standing.isInDoubt(group, id, one))
                            .ifPresent(one -> doubted.add(MarketHistory.listingOf(one)));
                    return trade;
                },
                (trades, last) -> {
                    doubted.forEach(history::doubt);
                    history.add(group, trades, last);
                    if (!trades.isEmpty()) {
                        latestTradeMs = trades.get(trades.size() - 1).timeMs;
                    }
                });
    }

    private boolean followBusts(ProvedRecord source, StandingTrades standing, int group, int omsGroups) {
        String stream = Streams.changes(group);
        return follow(
                standing.rows,
                stream,
                source.await(stream),
                -group,
                (id, message) -> bustIn(message)
                        .filter(bust -> !standing.undone.includes(bust))
                        .map(Bust::trade),
                (busts, last) -> {
                    busts.forEach(trade -> bust(standing, omsGroups, trade));
                    history.add(-group, List.of(), last);
                });
    }

    private void bust(StandingTrades standing, int omsGroups, Trade trade) {
        List<KestrelException> doubts = new ArrayList<>();
        List<KestrelException> gone = new ArrayList<>();
        Runnable onShortfall = () -> {
            if (!doubts.isEmpty()) {
                throw doubts.get(0);
            }
            if (!gone.isEmpty()) {
                // The ledgers have lost trades since they were added, so only a new file can note that.
                startAgain();
                throw gone.get(0);
            }
        };
        history.bust(trade, onShortfall, (candle, visitor) -> {
            for (int group = 1; group <= omsGroups; group++) {
                int each = group;
                long addedId = history.cursor(group).id();
                new TradeSearch(through(standing.rows, addedId, doubts::add, gone::add), group, trade.matchingGroup)
                        .forEach(candle.firstId(), candle.lastId(), addedId, other -> {
                            if (standing.mayStand(each, other)) {
                                visitor.accept(other);
                            }
                        });
            }
        });
    }

    /** A stream that ends at an ID, and tells {@code doubts} of each gap before that which some ledger may yet fill, and {@code gone} of the others. */
    private static RecordSource through(
            RecordSource record, long lastId, Consumer<KestrelException> doubts, Consumer<KestrelException> gone) {
        return (stream, afterId) -> {
            if (afterId >= lastId) {
                return new Piece.End(lastId, "");
            }
            Piece piece = record.read(stream, afterId);
            if (piece instanceof Piece.End) {
                throw unsupplied(stream, afterId, piece);
            }
            if (piece instanceof Piece.Missing) {
                (isGone(piece) ? gone : doubts).accept(unsupplied(stream, afterId, piece));
            }
            return piece;
        };
    }

    /** Whether it is a gap that no ledger can fill. */
    private static boolean isGone(Piece piece) {
        return piece instanceof Piece.Missing missing
                && missing.gap().cause() != Gap.Cause.DAMAGED
                && missing.unanswered().isEmpty();
    }

    private static KestrelException unsupplied(String stream, long afterId, Piece piece) {
        return new KestrelException("no ledger that answers supplies ID " + (afterId + 1) + " of " + stream
                + (piece.unanswered().isEmpty() ? "" : ", and another may have it: " + piece.unanswered()));
    }

    private boolean follow(
            CountedRecord record,
            String stream,
            long postedId,
            int cursor,
            BiFunction<Long, Reader, Optional<Trade>> decoder,
            BiConsumer<List<Trade>, Position> then) {
        Position first = history.cursor(cursor);
        Position last = first;
        List<Trade> trades = new ArrayList<>();
        if (!record.hides(stream, postedId, first.id())) {
            throw new KestrelException("the ledgers have yet to reach ID " + first.id() + " of " + stream);
        }
        while (last.id() < postedId && trades.size() < MOST_TRADES_AT_ONCE) {
            Piece piece = record.read(stream, last.id());
            if (isOfAnotherHistory(record, stream, last, piece)) {
                startAgain();
                return true;
            } else if (piece instanceof Piece.Held held) {
                var message = new Reader();
                long id = held.block().after().id();
                for (Reader all = new Reader().wrap(held.block().messages()); all.nextMessage(message); ) {
                    decoder.apply(++id, message).ifPresent(trades::add);
                }
                last = held.block().last();
            } else if (piece instanceof Piece.Missing missing && isGone(missing)) {
                if (LostRows.areIn(missing.gap(), stream, record)) {
                    then.accept(trades, last);
                    trades = new ArrayList<>();
                    history.lose(
                            new LostRows(stream, last.id(), missing.gap().to().id()));
                }
                last = missing.gap().to();
            } else {
                throw unsupplied(stream, last.id(), piece);
            }
        }
        if (!last.equals(first)) {
            then.accept(trades, last);
        }
        return last.id() < postedId;
    }

    /** What lies within a jump to a new generation was given up, unless another ledger still has it. */
    private static boolean isOfAnotherHistory(RecordSource record, String stream, Position last, Piece next) {
        if (Generations.isStart(last.id())) {
            // No row is before it, and a cutoff gives it no checksum.
            return false;
        }
        if (next instanceof Piece.Missing missing
                && missing.gap().isJump()
                && !missing.gap().from().equals(last)) {
            return !record.positionAt(stream, last.id()).orElse(last).equals(last);
        }
        return next instanceof Piece.Held held && !held.block().after().equals(last);
    }

    /** A trade of 0.1.0 has no time. */
    private static Optional<Trade> tradeIn(Reader message) {
        return Optional.of(new Trade().read(message)).filter(trade -> trade.timeMs != 0);
    }

    /** One of a bust's movements stands for it. */
    private static Optional<Bust> bustIn(Reader message) {
        return Change.CODEC.read(message).event() instanceof Change.Transferred moved
                ? moved.reversal().stream()
                        .filter(one -> one.buy() && one.part() == Change.Part.PAYMENT)
                        .map(Change.Reversal::bust)
                        .findFirst()
                : Optional.empty();
    }
}
