package io.kestrel.ledger.statement;

import io.kestrel.ledger.RecordSource;
import io.kestrel.protocol.Asset;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/** A day of each holding: its opening balance, its entries and its closing balance. */
public final class DailyStatement {
    /** In place of an account's number. */
    public static final int EVERY_ACCOUNT = 0;

    private final long startMs;
    private final long endMs;
    private final long nowMs;
    private final Consumer<Line> out;
    private final Long2LongHashMap openings = new Long2LongHashMap(0);

    /**
     * One line. The reference is a trade's ID or a transfer's key, and the four fields after it are a trade's.
     *
     * @param units what the entry moves; zero in an opening or closing line
     * @param balance in units, after the entry
     */
    public record Line(
            int account,
            Asset asset,
            Instant time,
            String kind,
            String reference,
            String instrument,
            String price,
            String quantity,
            String order,
            long units,
            long balance) {}

    public DailyStatement(LocalDate day, ZoneId zone, Instant now, Consumer<Line> out) {
        this.startMs = day.atStartOfDay(zone).toInstant().toEpochMilli();
        this.endMs = day.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli();
        // A reader that asks for a day which has not begun may have the wrong clock itself.
        this.nowMs = now.toEpochMilli() < startMs ? Long.MAX_VALUE : now.toEpochMilli();
        this.out = out;
    }

    /** Gives the lines by account, asset and time, once the whole record has been read. For one use. */
    public void write(RecordSource record, int omsGroups, int account) {
        Timelines timelines = new Timelines();
        if (!write(record, omsGroups, account, timelines, () -> timelines.settle(nowMs))) {
            openings.clear();
            write(record, omsGroups, account, timelines, () -> false);
        }
    }

    /** Gives no lines, and returns false, if the entries turn out to be misdated. */
    private boolean write(
            RecordSource record, int omsGroups, int account, Timelines timelines, BooleanSupplier misdated) {
        try (SortedEntries day = new SortedEntries()) {
            Books books = Books.read(record, omsGroups, endMs, timelines, entry -> {
                if (entry.timeMs() >= endMs || (account != EVERY_ACCOUNT && entry.account() != account)) {
                    return;
                }
                if (entry.timeMs() < startMs) {
                    Period.add(openings, Entry.holding(entry.account(), entry.asset()), entry.units());
                } else {
                    day.add(entry);
                }
            });
            if (misdated.getAsBoolean()) {
                return false;
            }
            if (endMs <= books.startMs()) {
                throw new IllegalArgumentException(
                        "the ledger has no balances from before " + Instant.ofEpochMilli(books.startMs()));
            }
            if (account != EVERY_ACCOUNT && !books.knows(account)) {
                throw new IllegalArgumentException("the ledger has no funds of account " + account + ", on any day");
            }
            for (long holding : holdings(day)) {
                write(books, holding, day);
            }
            return true;
        } catch (SQLException e) {
            throw SortedEntries.failure(e);
        }
    }

    private long[] holdings(SortedEntries day) {
        return Stream.concat(openings.keySet().stream(), day.holdings().stream())
                .mapToLong(Long::longValue)
                .sorted()
                .distinct()
                .toArray();
    }

    private void write(Books books, long holding, SortedEntries day) throws SQLException {
        int account = Entry.account(holding);
        Asset asset = books.asset(account, Entry.asset(holding), endMs);
        long balance = openings.get(holding);
        out.accept(new Line(account, asset, Instant.ofEpochMilli(startMs), "opening", "", "", "", "", "", 0, balance));
        for (Entry entry = day.next(holding); entry != null; entry = day.next(holding)) {
            Entry.Reason reason = entry.reason().get();
            balance += entry.units();
            out.accept(new Line(
                    account,
                    asset,
                    Instant.ofEpochMilli(entry.timeMs()),
                    reason.kind().name().toLowerCase(Locale.ROOT),
                    reason.reference(),
                    reason.instrument(),
                    reason.price(),
                    reason.quantity(),
                    reason.order(),
                    entry.units(),
                    balance));
        }
        out.accept(new Line(account, asset, Instant.ofEpochMilli(endMs), "closing", "", "", "", "", "", 0, balance));
    }
}
