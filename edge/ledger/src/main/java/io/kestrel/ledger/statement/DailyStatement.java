package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.record.RecordedCutoff;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import java.math.BigInteger;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A day of each holding: its opening balance, its entries and its closing balance. */
public final class DailyStatement {
    /** In place of an account's number. */
    public static final int EVERY_ACCOUNT = 0;

    /** Groups close one after the other, and each must have passed the results at which the others closed. */
    private static final int MOST_CLOSINGS = 3;

    private final GroupDay.Day day;
    private final Consumer<Line> out;
    private boolean gaveLines;

    /** Has every group write a {@link Change.Closed}, and waits until the record has them. */
    @FunctionalInterface
    public interface Closer {
        /** Returns why it could not, or empty. */
        String close();
    }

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
            BigInteger balance) {}

    public DailyStatement(LocalDate date, ZoneId zone, Instant now, Consumer<Line> out) {
        this.day = new GroupDay.Day(
                date.atStartOfDay(zone).toInstant().toEpochMilli(),
                date.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli(),
                now.toEpochMilli());
        this.out = out;
    }

    /** From the record as it is. */
    public String write(RecordSource record, int omsGroups, int account) {
        return write(record, omsGroups, account, () -> "order management was not asked to close it");
    }

    /** With no daybook. */
    public String write(RecordSource ledgers, int omsGroups, int account, Closer closer) {
        return write(ledgers, List.of(), omsGroups, account, closer);
    }

    /**
     * Gives the lines by account and asset, in the order in which they were applied, once all of them have been read.
     * The groups first write a closing, if the day needs one. Throws a {@link KestrelException}, having given no line, unless
     * the record then proves a finished day complete, or another day's opening.
     *
     * @return why a day that is not over stops short of what has been posted, or empty
     */
    public String write(RecordSource ledgers, List<Daybook> daybooks, int omsGroups, int account, Closer closer) {
        List<Supplier<String>> ways = new ArrayList<>();
        boolean wholeMinutes = day.startMs() % Draft.MINUTE_MS == 0 && day.endMs() % Draft.MINUTE_MS == 0;
        ways.add(() -> RecordView.withAny(
                ledgers, wholeMinutes ? daybooks : List.of(), omsGroups, readings -> write(readings, account, closer)));
        // A restore may leave out rows with which the day had been proved, since it could not see them. The day then
        // stays what it was
        // before that restore. Generations run one after another, so two of them cannot disagree about a midnight.
        for (RecordedCutoff restore : day.isFinished() ? restoresAfterTheDay(ledgers) : List.<RecordedCutoff>of()) {
            int groupsThen = restore.omsGroupsBefore(ledgers, omsGroups);
            if (groupsThen > restore.omsGroups()) {
                // The later views would give the day without the groups that this restore has overlooked.
                ways.clear();
            }
            ways.add(() -> write(
                    () -> RecordView.before(restore.generation(), ledgers, groupsThen),
                    account,
                    () -> "a restore has followed it"));
        }
        return writeTheFirstOf(ways);
    }

    /** Newest first, and whether or not a later one hides it. */
    private List<RecordedCutoff> restoresAfterTheDay(RecordSource ledgers) {
        return IntStream.iterate(
                        CountedRecord.newestGeneration(ledgers),
                        generation -> generation > 1,
                        generation -> generation - 1)
                .mapToObj(generation -> RecordedCutoff.read(ledgers, generation))
                .flatMap(Optional::stream)
                .takeWhile(restore -> restore.timeMs() >= day.endMs())
                .toList();
    }

    /** If none proves the day, it fails as the first did. */
    private String writeTheFirstOf(List<Supplier<String>> ways) {
        List<RuntimeException> refusals = new ArrayList<>();
        gaveLines = false;
        for (Supplier<String> way : ways) {
            try {
                return way.get();
            } catch (KestrelException | IllegalArgumentException refusal) {
                if (gaveLines) {
                    throw refusal;
                }
                refusals.add(refusal);
            }
        }
        throw refusals.get(0);
    }

    private String write(Supplier<RecordView> readings, int account, Closer closer) {
        RecordView reading = readings.get();
        List<Outline> first = reading.outlines;
        boolean close = day.isFinished() && !first.stream().allMatch(group -> group.isClosedThrough(day.endMs()));
        for (int closings = 0; ; close = true) {
            String refusal = "";
            if (close) {
                closings++;
                refusal = closer.close();
                reading = readings.get();
            }
            boolean last = !refusal.isEmpty() || closings == MOST_CLOSINGS;
            // A group that has closed in the same second does not do so again.
            boolean fresh =
                    reading.outlines.stream().allMatch(group -> group.hasClosedSince(first.get(group.group - 1)));
            Attempt attempt = writeUnlessInDoubt(reading, account, last || fresh);
            String cause = attempt.doubt + (refusal.isEmpty() ? "" : "; " + refusal);
            if (attempt.written) {
                return attempt.doubt.isEmpty() ? "" : cause;
            }
            if (last) {
                throw new KestrelException("the day cannot be proved complete: " + cause);
            }
        }
    }

    private record Attempt(boolean written, String doubt) {}

    private Attempt writeUnlessInDoubt(RecordView reading, int account, boolean mayStopShort) {
        List<Outline> outlines = reading.outlines;
        var openings = new Balances();
        try (SortedEntries entries = new SortedEntries()) {
            Consumer<Movement> earlier = only(account, entry -> openings.add(entry.holding(), entry.units()));
            List<Replay> takers = outlines.size() == 1 ? List.of() : reading.ends();
            List<GroupDay> groups = outlines.stream()
                    .map(group -> new GroupDay(
                            reading, group, day, without(group, takers), earlier, only(account, entries::add)))
                    .toList();
            groups.forEach(group -> group.read(account));
            if (groups.stream().noneMatch(GroupDay::hasBegun)) {
                throw new IllegalArgumentException("the ledger has no balances from before " + firstOpening(outlines));
            }
            for (GroupDay group : groups) {
                String doubt = group.doubt();
                if (!doubt.isEmpty()) {
                    return new Attempt(false, doubt);
                }
            }
            String shortfall = groups.stream().anyMatch(GroupDay::stopsShort)
                    ? "it stops before the latest entries, as the record does not yet prove their balances"
                    : "";
            if (!shortfall.isEmpty() && !mayStopShort) {
                return new Attempt(false, shortfall);
            }
            if (account != EVERY_ACCOUNT && outlines.stream().noneMatch(group -> group.knows(account))) {
                throw new IllegalArgumentException("the ledger has no funds of account " + account + ", on any day");
            }
            gaveLines = true;
            for (long holding : holdings(openings, entries)) {
                write(holding, openings.get(holding), entries, groups);
            }
            return new Attempt(true, shortfall);
        } catch (SQLException e) {
            throw SortedEntries.failure(e);
        }
    }

    private static List<Replay> without(Outline group, List<Replay> replays) {
        return replays.stream().filter(replay -> replay.group() != group.group).toList();
    }

    private static Consumer<Movement> only(int account, Consumer<Movement> entries) {
        return entry -> {
            if (account == EVERY_ACCOUNT || Movement.account(entry.holding()) == account) {
                entries.accept(entry);
            }
        };
    }

    private static Instant firstOpening(List<Outline> outlines) {
        return Instant.ofEpochMilli(outlines.stream()
                .mapToLong(group -> group.periods.get(0).start.timeMs())
                .min()
                .orElseThrow());
    }

    private static long[] holdings(Balances openings, SortedEntries entries) {
        return Stream.concat(openings.holdings(), entries.holdings().stream())
                .mapToLong(Long::longValue)
                .sorted()
                .distinct()
                .toArray();
    }

    private static PeriodAccounts holder(int account, List<GroupDay> groups) {
        return groups.stream()
                .map(GroupDay::accounts)
                .filter(accounts -> accounts != null && accounts.period.accounts.contains(account))
                .findFirst()
                .orElseThrow();
    }

    private void write(long holding, BigInteger opening, SortedEntries entries, List<GroupDay> groups)
            throws SQLException {
        int account = Movement.account(holding);
        BigInteger balance = opening;
        Movement entry = entries.next(holding);
        Asset asset = (entry == null ? holder(account, groups) : entry.accounts()).asset(Movement.asset(holding));
        out.accept(midnight(account, asset, day.startMs(), "opening", balance));
        for (; entry != null; entry = entries.next(holding)) {
            asset = entry.accounts().asset(Movement.asset(holding));
            Movement.Reason reason = entry.reason().get();
            balance = balance.add(BigInteger.valueOf(entry.units()));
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
        out.accept(midnight(account, asset, day.endMs(), "closing", balance));
    }

    private static Line midnight(int account, Asset asset, long timeMs, String kind, BigInteger balance) {
        return new Line(account, asset, Instant.ofEpochMilli(timeMs), kind, "", "", "", "", "", 0, balance);
    }
}
