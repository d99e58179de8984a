package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.statement.AccountHistory.Cursor;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A venue's date goes wrong and is set, from its founding on, while readers on right or wrong clocks print days and follow pages. A reader
 * may be refused until the clocks are mended. What it has been given must stand.
 */
class AnswersStandTest {
    private static final LocalDate FIRST = LocalDate.parse("2027-01-04");
    private static final long MINUTE_MS = Draft.MINUTE_MS;
    private static final int STEPS = 120;

    @TempDir
    Path folder;

    private final Map<LocalDate, List<DailyStatement.Line>> printed = new TreeMap<>();
    private final List<Follower> followers = new ArrayList<>();
    private Random random = new Random();
    private ModelVenue venue = new ModelVenue(1, 0, random);
    private ModelLedger ledger = new ModelLedger(venue, Path.of(""));

    /** How far the date is ahead of the true time. Meanwhile it is a guess or disputed, so no day is closed. */
    private long errorMs;

    private long closedMs;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("answers.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void printedDaysNeverChangeAndPagesGiveEachEntryOnce(long seed) throws IOException {
        random = new Random(seed);
        errorMs = random.nextInt(3) == 0 ? anError() : 0;
        venue = new ModelVenue(1 + (int) (seed % 2), startOf(FIRST) + random.nextLong(Draft.DAY_MS) + errorMs, random);
        ledger = new ModelLedger(venue, folder);
        for (int account = 1; account <= 2 * venue.groups; account++) {
            followers.add(new Follower(account, AccountHistory.Fill.class));
            followers.add(new Follower(account, AccountHistory.Transfer.class));
        }
        for (int step = 0; step < STEPS; step++) {
            venue.nowMs += 1 + random.nextInt(1_000);
            step();
        }
        setTime();
        // Beyond any date that was too near for a closing to overrule.
        venue.nowMs += 2 * Draft.DAY_MS;
        venue.settleAll();
        assertThat(close()).isEmpty();
        assertThatAllStands();
    }

    private void step() throws IOException {
        long readerMs = venue.nowMs - (random.nextBoolean() ? errorMs : 0);
        switch (random.nextInt(16)) {
            case 0, 1, 2 -> venue.match();
            case 3, 4 -> venue.transfer();
            case 5 -> venue.nowMs += random.nextLong(40 * MINUTE_MS);
            case 6 -> venue.nowMs += random.nextLong(Draft.DAY_MS);
            case 7 -> {
                long moreMs = anError();
                errorMs += moreMs;
                venue.nowMs += moreMs;
            }
            case 8, 9 -> setTime();
            case 10 -> {
                ledger.postAll();
                ledger.keepDaybook(false);
            }
            case 11, 12 -> print(dayOf(readerMs).minusDays(1), readerMs);
            default -> followers.stream().filter(any -> random.nextBoolean()).forEach(one -> one.follow(readerMs));
        }
    }

    private long anError() {
        return random.nextLong(1, random.nextBoolean() ? 30 : 2_000) * MINUTE_MS;
    }

    private void setTime() {
        if (errorMs != 0) {
            venue.nowMs -= errorMs;
            errorMs = 0;
            close();
        }
    }

    private String close() {
        if (errorMs != 0) {
            return "its date is in doubt";
        }
        venue.settleAll();
        if (closedMs != venue.nowMs) {
            closedMs = venue.nowMs;
            venue.closeDays();
        }
        ledger.postAll();
        return "";
    }

    private void print(LocalDate day, long readerMs) {
        try {
            List<DailyStatement.Line> lines = statement(day, readerMs);
            assertThat(printed.computeIfAbsent(day, first -> lines))
                    .as("%s", day)
                    .isEqualTo(lines);
        } catch (KestrelException | IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageMatching("the day cannot be proved.*|the ledger has no balances.*");
        }
    }

    private List<DailyStatement.Line> statement(LocalDate day, long readerMs) {
        ledger.postAll();
        List<DailyStatement.Line> lines = new ArrayList<>();
        new DailyStatement(day, ZoneOffset.UTC, Instant.ofEpochMilli(readerMs), lines::add)
                .write(ledger, daybooks(), venue.groups, DailyStatement.EVERY_ACCOUNT, this::close);
        return lines;
    }

    private void assertThatAllStands() {
        printed.forEach((day, lines) ->
                assertThat(statement(day, venue.nowMs)).as("%s", day).isEqualTo(lines));
        printed.clear();
        FIRST.datesUntil(dayOf(venue.nowMs)).forEach(day -> print(day, venue.nowMs));
        List<DailyStatement.Line> all =
                printed.values().stream().flatMap(List::stream).toList();

        // Each day opens with what the entries of the earlier ones come to.
        Map<List<Object>, BigInteger> balances = new HashMap<>();
        for (DailyStatement.Line line : all) {
            assertThat(balances.merge(
                            List.of(line.account(), line.asset()), BigInteger.valueOf(line.units()), BigInteger::add))
                    .as("%s", line)
                    .isEqualTo(line.balance());
        }
        for (Follower follower : followers) {
            assertThat(follower.follow(venue.nowMs)).isTrue();
            assertThat(follower.references)
                    .as("%s of account %d", follower.kind.getSimpleName(), follower.account)
                    .isEqualTo(all.stream()
                            .filter(follower::wants)
                            .map(DailyStatement.Line::reference)
                            .distinct()
                            .toList());
        }
    }

    private List<Daybook> daybooks() {
        return random.nextBoolean() ? List.of(ledger) : List.of();
    }

    private static long startOf(LocalDate day) {
        return day.toEpochDay() * Draft.DAY_MS;
    }

    private static LocalDate dayOf(long timeMs) {
        return LocalDate.ofEpochDay(timeMs / Draft.DAY_MS);
    }

    /** A client that follows {@code next}. */
    private final class Follower {
        final int account;
        final Class<? extends AccountHistory.Item> kind;
        final List<String> references = new ArrayList<>();
        private Cursor next = Cursor.from(startOf(FIRST));

        Follower(int account, Class<? extends AccountHistory.Item> kind) {
            this.account = account;
            this.kind = kind;
        }

        /** Returns whether it has come to the end. */
        boolean follow(long readerMs) {
            ledger.postAll();
            var history = new AccountHistory(ledger, daybooks(), venue.groups, AnswersStandTest.this::close, readerMs);
            for (int pages = 0; pages < STEPS; pages++) {
                AccountHistory.Page<? extends AccountHistory.Item> page;
                try {
                    page = history.page(account, kind, next, 1 + random.nextInt(3));
                } catch (KestrelException refusal) {
                    return false;
                }
                page.items()
                        .forEach(item -> references.add(
                                item instanceof AccountHistory.Fill fill
                                        ? fill.id().toString()
                                        : ((AccountHistory.Transfer) item).key()));
                next = Cursor.parse(page.next().toString());
                if (!page.more()) {
                    return true;
                }
            }
            return false;
        }

        boolean wants(DailyStatement.Line line) {
            return line.account() == account
                    && line.asset().id() == 0
                    && (kind == AccountHistory.Fill.class ? List.of("buy", "sell") : List.of("deposit", "withdrawal"))
                            .contains(line.kind());
        }
    }
}
