package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.Gap;
import io.kestrel.ledger.RecordSource;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Every account's balances, worked out from the record alone.
 *
 * <p>A balance is its group's last opening, plus the later transfers and trades. Where an opening differs from what
 * came before it, the difference is an entry too, so that an account's entries always add up to its balance.
 */
public final class Books {
    private final RecordSource record;
    private final Timelines timelines;
    private final Consumer<Entry> entries;
    private final List<List<Period>> groups = new ArrayList<>();
    private final Int2ObjectHashMap<List<Period>> periodsOfAccount = new Int2ObjectHashMap<>();
    private final List<Correction> corrections = new ArrayList<>();

    /** An opening after a loss, and how many holdings it states otherwise than the record before it does. */
    public record Correction(int omsGroup, Instant time, String cause, long holdings) {}

    /** Takes one holding's units. */
    @FunctionalInterface
    public interface BalanceVisitor {
        void visit(int account, int asset, long units);
    }

    private Books(RecordSource record, Timelines timelines, Consumer<Entry> entries) {
        this.timelines = timelines;
        this.record = record;
        this.entries = entries;
    }

    /** Throws a {@link KestrelException} if the record lacks something that the present balances depend on. */
    public static Books read(RecordSource record, int omsGroups) {
        return read(record, omsGroups, Long.MAX_VALUE, new Timelines(), entry -> {});
    }

    /** Visits every entry, in no order. The record must have all that the balances at {@code endMs} depend on. */
    static Books read(RecordSource record, int omsGroups, long endMs, Timelines timelines, Consumer<Entry> entries) {
        var books = new Books(record, timelines, entries);
        // Trading may go on, so the trades end first: the listings and deposits that they need came before them.
        long[] lastTradeIds = IntStream.rangeClosed(1, omsGroups)
                .mapToLong(group -> record.lastId(Streams.trades(group)))
                .toArray();
        for (int group = 1; group <= omsGroups; group++) {
            books.readChanges(group, endMs);
        }
        for (int group = 1; group <= omsGroups; group++) {
            books.readTrades(group, lastTradeIds[group - 1], endMs);
        }
        for (int group = 1; group <= omsGroups; group++) {
            books.enterOpenings(group);
        }
        return books;
    }

    /** Visits the holdings that are not zero. */
    public void forEachBalance(int omsGroup, BalanceVisitor visitor) {
        last(groups.get(omsGroup - 1))
                .closing
                .forEachLong((holding, units) -> visitor.visit(Entry.account(holding), Entry.asset(holding), units));
    }

    /** Returns a holding's units and strikes it off, so that a comparison is left with those it has not met. */
    public long takeBalance(int omsGroup, int account, int asset) {
        return last(groups.get(omsGroup - 1)).closing.remove(Entry.holding(account, asset));
    }

    public List<Correction> corrections() {
        return corrections;
    }

    /** When the first balances were stated. */
    long startMs() {
        return groups.stream()
                .mapToLong(periods -> periods.get(0).start.timeMs())
                .min()
                .orElseThrow();
    }

    boolean knows(int account) {
        return periodsOfAccount.containsKey(account);
    }

    /** The asset under its latest name, unless a restore after that moment has given its number to another. */
    Asset asset(int account, int asset, long beforeMs) {
        Asset found = null;
        for (Period period : requireNonNull(periodsOfAccount.get(account))) {
            if (period.assets.containsKey(asset) && (found == null || period.start.timeMs() < beforeMs)) {
                found = period.assets.get(asset);
            }
        }
        return found == null ? Asset.named(asset, "", 0) : found;
    }

    private void readChanges(int group, long endMs) {
        List<Period> periods = new ArrayList<>();
        groups.add(periods);
        String stream = Streams.changes(group);
        Reader message = new Reader();
        List<Gap> gaps = record.forEach(stream, 0, Long.MAX_VALUE, block -> {
            long id = block.after().id();
            for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                Change change = Change.CODEC.read(message);
                long bookedMs = timelines.ofChanges(group).bookedMs(++id, change.timeMs());
                apply(periods, id, new Change(bookedMs, change.afterTradeId(), change.number(), change.event()));
            }
        });
        requireHarmless(stream, gaps, periods, period -> period.startId, endMs);
        if (periods.isEmpty() || !last(periods).opened) {
            throw notYet("the opening balances of oms-" + group);
        }
    }

    private void apply(List<Period> periods, long id, Change change) {
        Change.Event event = change.event();
        if (event instanceof Change.OpeningStarted started) {
            // A group that starts again has been restored from a backup of 0.1.0.
            boolean again = started.cause() == Change.Cause.START && !periods.isEmpty();
            periods.add(new Period(id, change, again ? Change.Cause.RESTORE : started.cause()));
        }
        if (periods.isEmpty()) {
            // The opening before this change is in a gap.
            return;
        }
        Period period = last(periods);
        if (event instanceof Change.SettledThrough settled && settled.resultId() != 0) {
            period.settledThrough.put(settled.matchingGroup(), settled.resultId());
        } else if (event instanceof Change.AssetDefined defined) {
            period.assets.put(defined.asset().id(), defined.asset());
        } else if (event instanceof Change.Listed listed) {
            period.listings.put(listed.instrument().id(), listed);
        } else if (event instanceof Change.OpeningBalance balance) {
            periodsOfAccount.put(balance.account(), periods);
            Period.add(period.opening, Entry.holding(balance.account(), balance.asset()), balance.units());
            Period.add(period.closing, Entry.holding(balance.account(), balance.asset()), balance.units());
        } else if (event instanceof Change.OpeningEnded) {
            period.opened = true;
        } else if (event instanceof Change.Transferred moved) {
            periodsOfAccount.put(moved.account(), periods);
            var reason = new Entry.Reason(moved.units() < 0 ? Entry.Kind.WITHDRAWAL : Entry.Kind.DEPOSIT, moved.key());
            enter(period, change.timeMs(), moved.account(), moved.asset(), moved.units(), () -> reason);
        }
    }

    private void readTrades(int group, long lastId, long endMs) {
        Trade trade = new Trade();
        Reader message = new Reader();
        List<Gap> gaps = record.forEach(Streams.trades(group), 0, lastId, block -> {
            for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                trade.read(message);
                if (trade.timeMs != 0) {
                    trade.timeMs =
                            timelines.ofTrades(group, trade.matchingGroup).bookedMs(trade.resultId, trade.timeMs);
                }
                settle(trade, true);
                settle(trade, false);
            }
        });
        requireHarmless(
                Streams.trades(group), gaps, groups.get(group - 1), period -> period.start.afterTradeId(), endMs);
    }

    /** Each side is settled by the group that holds it, whichever stream has the trade. */
    private void settle(Trade trade, boolean buys) {
        int account = buys ? trade.buyer : trade.seller;
        List<Period> periods = periodsOfAccount.get(account);
        if (periods == null) {
            if (groups.stream().noneMatch(group -> group.get(0).follows(trade))) {
                throw notYet("the funds of account " + account + " in trade " + trade.id());
            }
            return;
        }
        for (int at = periods.size() - 1; at >= 0; at--) {
            Period period = periods.get(at);
            if (!period.follows(trade)) {
                settle(period, trade, buys, account);
                return;
            }
        }
    }

    private void settle(Period period, Trade trade, boolean buys, int account) {
        Change.Listed listed = period.listings.get(trade.instrument);
        if (listed == null) {
            if (period == last(requireNonNull(periodsOfAccount.get(account)))) {
                throw notYet("the listing of instrument " + trade.instrument + " in trade " + trade.id());
            }
            // The listing was lost before it was published, and the next opening makes up for the trade.
            return;
        }
        Instrument instrument = listed.instrument();
        long sign = buys ? 1 : -1;
        Supplier<Entry.Reason> reason = () -> new Entry.Reason(
                buys ? Entry.Kind.BUY : Entry.Kind.SELL,
                trade.id().toString(),
                instrument.symbol(),
                times(trade.price, instrument.tick()),
                times(trade.quantity, instrument.lot()),
                trade.timeMs == 0 ? "" : Long.toString(buys ? trade.buyerRequest : trade.sellerRequest));
        long base = trade.quantity * listed.terms().baseUnits();
        long quote = trade.price * trade.quantity * listed.terms().quoteUnits();
        enter(period, trade.timeMs, account, instrument.base(), sign * base, reason);
        enter(period, trade.timeMs, account, instrument.quote(), -sign * quote, reason);
    }

    /** Nothing is dated before the opening that it follows, whatever another group's clock said. */
    private void enter(Period period, long timeMs, int account, int asset, long units, Supplier<Entry.Reason> reason) {
        Period.add(period.closing, Entry.holding(account, asset), units);
        entries.accept(new Entry(Math.max(timeMs, period.start.timeMs()), account, asset, units, reason));
    }

    private void enterOpenings(int group) {
        Long2LongHashMap before = new Long2LongHashMap(0);
        for (Period period : groups.get(group - 1)) {
            Long2LongHashMap differences = period.opening;
            before.forEachLong((holding, units) -> Period.add(differences, holding, -units));
            var reason = new Entry.Reason(period.kind, "");
            differences.forEachLong((holding, units) -> entries.accept(new Entry(
                    period.start.timeMs(), Entry.account(holding), Entry.asset(holding), units, () -> reason)));
            if (period.kind != Entry.Kind.BROUGHT_FORWARD) {
                corrections.add(new Correction(
                        group,
                        Instant.ofEpochMilli(period.start.timeMs()),
                        period.kind == Entry.Kind.RESTORE ? "restore" : "forced admission",
                        differences.size()));
            }
            before = period.closing;
        }
    }

    /** A gap does no harm once an opening has followed it. What a jump passes over was undone, if it ever existed. */
    private static void requireHarmless(
            String stream, List<Gap> gaps, List<Period> periods, ToLongFunction<Period> idOf, long endMs) {
        for (Gap gap : gaps) {
            if (!gap.isJump()
                    && periods.stream()
                            .noneMatch(period ->
                                    idOf.applyAsLong(period) >= gap.to().id() && period.start.timeMs() < endMs)) {
                throw new KestrelException("the balances depend on " + gap.range() + " of " + stream
                        + ", which no ledger that could be read has");
            }
        }
    }

    private static KestrelException notYet(String what) {
        return new KestrelException("no ledger that could be read has posted " + what + " yet");
    }

    private static String times(long count, String step) {
        return new BigDecimal(step).multiply(BigDecimal.valueOf(count)).toPlainString();
    }

    private static Period last(List<Period> periods) {
        return periods.get(periods.size() - 1);
    }
}
