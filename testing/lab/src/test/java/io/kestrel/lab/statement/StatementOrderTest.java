package io.kestrel.lab.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.AccountHistory;
import io.kestrel.ledger.statement.AccountHistory.Cursor;
import io.kestrel.ledger.statement.Bookkeeper;
import io.kestrel.ledger.statement.DailyStatement;
import io.kestrel.ledger.statement.DailyStatement.Line;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Trade;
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
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Trades for some days under wrong clocks, with groups and ledgers that lag, and reads each day as it ends. */
class StatementOrderTest {
    private static final int ACCOUNTS = 6;
    private static final int INSTRUMENTS = 2;
    private static final int DAYS = 4;
    private static final long DAY_MS = 86_400_000;
    private static final LocalDate FIRST = LocalDate.parse("2027-01-04");

    private Random random = new Random(0);
    private Floor floor = new Floor(0, 0);
    private int groups;
    private int matchingGroups;
    private long nowMs;
    private final long[] lastRequests = new long[ACCOUNTS + 1];

    /** By account, the references of its entries in the quote asset, as order management applied them. */
    private final Map<Integer, List<String>> applied = new TreeMap<>();

    @TempDir
    Path folder;

    /** A ledger that keeps daybooks, how far it has posted each stream, and what decides that. */
    private final List<Bookkeeper> keepers = new ArrayList<>();

    private final Map<String, Long> postedIds = new HashMap<>();
    private Random posting = new Random(0);
    private int playedVolumes;

    private final List<String> polled = new ArrayList<>();
    private Cursor pollsFrom = Cursor.from(FIRST.toEpochDay() * DAY_MS);
    private boolean polls;
    private boolean keptBack;

    @ParameterizedTest(name = "{0} x {1} groups, rules {2}, seed {3}")
    @CsvSource({
        "1,2,3,1",
        "2,1,3,2",
        "2,2,3,3",
        "2,2,3,4",
        "3,2,3,5",
        "3,2,3,6",
        "1,2,2,7",
        "2,1,2,8",
        "2,2,2,9",
        "3,2,2,10"
    })
    void daysListWhatWasAppliedInItsOrderAndNeverChange(int omsGroups, int matchers, int rules, long seed) {
        random = new Random(seed);
        posting = new Random(-seed);
        polls = rules > 2;
        open(omsGroups, matchers, rules);
        IntStream.rangeClosed(1, groups)
                .forEach(group -> keepers.add(new Bookkeeper(List.of(folder), group, 40, this::readPosted)));
        Map<LocalDate, List<Line>> printed = new HashMap<>();
        for (int day = 0; day < DAYS; day++) {
            LocalDate date = FIRST.plusDays(day);
            while (nowMs < date.plusDays(1).toEpochDay() * DAY_MS) {
                step();
            }
            floor.timeMs = nowMs;
            if (day == 1) {
                IntStream.rangeClosed(1, groups).forEach(group -> floor.change(group, new OmsChange.SetRules(3)));
            }
            for (int reading = 0; reading < 10; reading++) {
                readBehindTheBus(date, printed);
            }
        }

        Map<Integer, List<String>> listed = new TreeMap<>();
        nowMs += DAY_MS;
        floor.timeMs = nowMs;
        settleAll();
        for (int day = 0; day <= DAYS + 1; day++) {
            List<Line> lines = read(FIRST.plusDays(day), floor.ledger(stream -> 0));
            assertThat(lines).isEqualTo(printed.getOrDefault(FIRST.plusDays(day), lines));
            assertThat(lines).allMatch(line -> line.balance().signum() >= 0);
            lines.stream()
                    .filter(line -> line.asset().id() == 0 && line.units() != 0)
                    .forEach(line -> note(listed, line.account(), line.reference()));
        }
        assertThat(printed).isNotEmpty();
        if (rules > 2) {
            assertPagedAsApplied();
        }
        assertThat(playedVolumes).isGreaterThan(100);
        assertThat(applied.values()).allMatch(references -> references.size() > 50);
        if (rules == 2 && groups > 1) {
            // That record does not say where a fill that another group published came among the other entries.
            applied.values().forEach(references -> references.sort(null));
            listed.values().forEach(references -> references.sort(null));
        }
        assertThat(listed).isEqualTo(applied);
    }

    private void open(int omsGroups, int matchers, int rules) {
        groups = omsGroups;
        matchingGroups = matchers;
        floor = new Floor(groups, matchers);
        nowMs = FIRST.toEpochDay() * DAY_MS + 1;
        floor.timeMs = nowMs;
        List<Instrument> instruments = IntStream.rangeClosed(1, INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, "I" + id, "1", "1", (id - 1) % matchers + 1))
                .toList();
        for (int group = 1; group <= groups; group++) {
            floor.change(group, new OmsChange.SetRules(rules));
            floor.change(group, new OmsChange.SetSupplyCap(Long.MAX_VALUE / groups));
            floor.change(group, new OmsChange.ListInstruments(instruments));
            floor.change(group, new OmsChange.AddAccounts(new AccountRange(group, ACCOUNTS, groups)));
        }
        IntStream.rangeClosed(1, ACCOUNTS)
                .forEach(account ->
                        floor.submit(groupOf(account), batch -> Submission.login(batch, account, 1, 1, 1, 0)));
    }

    /** The ledger posts one stream as far as it goes, or nearly, and its daybooks follow. */
    private void post() {
        int group = 1 + posting.nextInt(groups);
        String stream = posting.nextInt(3) == 0 ? Streams.changes(group) : Streams.trades(group);
        postedIds.merge(stream, floor.ledger(unused -> 0).lastId(stream) - posting.nextInt(2), Math::max);
        keepers.forEach(keeper -> assertThatCode(() -> keeper.step(groups)).doesNotThrowAnyException());
    }

    private Piece readPosted(String stream, long afterId) {
        long lastId = Math.max(0, postedIds.getOrDefault(stream, 0L));
        return afterId < lastId && floor.ledger(unused -> 0).read(stream, afterId) instanceof Piece.Held held
                ? held.through(lastId)
                : new Piece.End(lastId, "");
    }

    private DirectBuffer askDaybook(int group, Daybook.Question question) {
        playedVolumes += question instanceof Daybook.GetEvents ? 1 : 0;
        return keepers.get(group - 1).shelf().answer(question);
    }

    /** It fails in the same way, too. */
    private void assertSameThroughDaybook(LocalDate date, RecordSource ledger) {
        int account = posting.nextInt(ACCOUNTS + 1);
        ZoneOffset zone = ZoneOffset.ofHoursMinutes(posting.nextInt(3), 30 * posting.nextInt(2));
        List<List<Object>> outcomes = new ArrayList<>();
        for (List<Daybook> daybooks : List.of(List.<Daybook>of(), List.<Daybook>of(this::askDaybook))) {
            List<Object> lines = new ArrayList<>();
            try {
                new DailyStatement(date, zone, Instant.ofEpochMilli(nowMs), lines::add)
                        .write(ledger, daybooks, groups, account, () -> "it is not asked");
            } catch (KestrelException | IllegalArgumentException unproved) {
                lines.add(unproved.getClass());
            }
            outcomes.add(lines);
        }
        assertThat(outcomes.get(1)).isEqualTo(outcomes.get(0));
    }

    /** Account 1 has been polling for its fills all along, and the others start now. */
    private void assertPagedAsApplied() {
        for (int account = 1; account <= ACCOUNTS; account++) {
            List<String> fills = account == 1 ? polled : new ArrayList<>();
            Cursor next = account == 1 ? pollsFrom : Cursor.from((FIRST.toEpochDay() - 400) * DAY_MS);
            for (int before = -1; before < fills.size(); ) {
                before = fills.size();
                next = pageFills(account, next, fills, this::close);
            }
            assertThat(fills).isEqualTo(fillsOf(account));
        }
        if (!fillsOf(2).isEmpty()) {
            long slowMs = (FIRST.toEpochDay() - 400) * DAY_MS;
            var slow =
                    new AccountHistory(floor.ledger(stream -> 0), List.of(this::askDaybook), groups, () -> "", slowMs);
            assertThatThrownBy(() -> slow.page(2, AccountHistory.Fill.class, Cursor.from(slowMs), 10))
                    .hasMessageContaining("clock");
        }
    }

    private List<String> ownFillsOfFirstAccount() {
        List<String> fills = new ArrayList<>();
        Reader message = new Reader();
        floor.ledger(stream -> 0).forEach(Streams.trades(1), 0, Long.MAX_VALUE, block -> {
            for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                Trade trade = new Trade().read(message);
                if (trade.buyer == 1 || trade.seller == 1) {
                    fills.add(trade.id().toString());
                }
            }
        });
        return fills;
    }

    private List<String> fillsOf(int account) {
        return applied.getOrDefault(account, List.of()).stream()
                .filter(reference -> !reference.startsWith("t"))
                .toList();
    }

    private Cursor pageFills(int account, Cursor from, List<String> fills, DailyStatement.Closer closer) {
        var history = new AccountHistory(floor.ledger(stream -> 0), List.of(this::askDaybook), groups, closer, nowMs);
        for (Cursor next = from; ; ) {
            AccountHistory.Page<AccountHistory.Fill> page;
            try {
                page = history.page(account, AccountHistory.Fill.class, next, 1 + posting.nextInt(20));
                keptBack = false;
            } catch (KestrelException unproved) {
                assertThat(unproved).hasMessageContaining("it is not asked");
                keptBack = true;
                return next;
            }
            page.items().forEach(fill -> fills.add(fill.id().toString()));
            next = Cursor.parse(page.next().toString());
            if (!page.more()) {
                return next;
            }
        }
    }

    private void step() {
        if (polls && posting.nextInt(30) == 0) {
            pollsFrom = pageFills(1, pollsFrom, polled, () -> "it is not asked");
            // The ledger has all the fills that its own group has published, so only a failure may keep one back.
            assertThat(keptBack || polled.containsAll(ownFillsOfFirstAccount())).isTrue();
        }
        if (posting.nextInt(5) == 0) {
            post();
        }
        if (posting.nextInt(40) == 0) {
            assertSameThroughDaybook(
                    LocalDate.ofEpochDay(nowMs / DAY_MS - posting.nextInt(2)), floor.ledger(stream -> 0));
        }
        nowMs += 1 + random.nextInt(120_000);
        floor.timeMs = nowMs + (random.nextInt(200) == 0 ? errorMs() : 0);
        floor.skewMs = random.nextInt(200) == 0 ? errorMs() : random.nextInt(1_000_000) - 500_000;
        int account = 1 + random.nextInt(ACCOUNTS);
        int matchingGroup = 1 + random.nextInt(matchingGroups);
        switch (random.nextInt(6)) {
            case 0 -> transfer(account);
            case 1 -> floor.match(groupOf(account), matchingGroup);
            case 2 -> settle(groupOf(account), matchingGroup);
            default -> order(account);
        }
    }

    private long errorMs() {
        return (random.nextBoolean() ? 2 : 365) * (random.nextBoolean() ? DAY_MS : -DAY_MS);
    }

    /** Small, so that funds are spent as soon as they arrive. */
    private void transfer(int account) {
        int asset = random.nextInt(INSTRUMENTS + 1);
        long units = (random.nextInt(3) == 0 ? -1 : 1) * (asset == 0 ? 40L : 3L);
        String key = "t" + nowMs;
        var transfer = new OmsChange.Transfer(key, List.of(new OmsChange.Movement(account, asset, units)));
        if (floor.change(groupOf(account), transfer) instanceof OmsReply.Done && asset == 0) {
            note(applied, account, key);
        }
    }

    private void order(int account) {
        var request = new Request();
        request.account = account;
        request.number = ++lastRequests[account];
        request.action = Action.NEW;
        request.instrument = 1 + random.nextInt(INSTRUMENTS);
        request.buy = random.nextBoolean();
        request.price = 10;
        request.quantity = 1L + random.nextInt(3);
        floor.submit(groupOf(account), batch -> Submission.request(batch, 1, request));
    }

    private void settle(int group, int matchingGroup) {
        floor.settle(group, matchingGroup);
        Reader message = new Reader();
        for (Block block : floor.news(Streams.reports(group), this)) {
            for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                Report report = new Report().read(message);
                if (report.kind == Report.Kind.FILL) {
                    note(applied, report.account, report.tradeId().toString());
                }
            }
        }
    }

    private void settleAll() {
        for (int group = 1; group <= groups; group++) {
            for (int matchingGroup = 1; matchingGroup <= matchingGroups; matchingGroup++) {
                settle(group, matchingGroup);
            }
        }
    }

    /** A reading may fail, but all that succeed agree. Time passes between them. */
    private void readBehindTheBus(LocalDate date, Map<LocalDate, List<Line>> printed) {
        Map<String, Integer> lags = new HashMap<>();
        try {
            List<Line> lines =
                    read(date, floor.ledger(stream -> lags.computeIfAbsent(stream, unused -> random.nextInt(8) / 6)));
            assertThat(lines).isEqualTo(printed.computeIfAbsent(date, unused -> lines));
        } catch (KestrelException unproved) {
            assertThat(unproved).hasMessageMatching("the day cannot be proved complete.*|no ledger .* yet");
        }
        IntStream.range(0, 10).forEach(unused -> step());
        floor.timeMs = nowMs;
    }

    private List<Line> read(LocalDate date, RecordSource ledger) {
        List<Line> lines = new ArrayList<>();
        new DailyStatement(date, ZoneOffset.UTC, Instant.ofEpochMilli(nowMs), lines::add)
                .write(ledger, groups, DailyStatement.EVERY_ACCOUNT, this::close);
        assertSameThroughDaybook(date, floor.ledger(stream -> 0));
        return lines;
    }

    private String close() {
        nowMs += 1_000;
        floor.timeMs = nowMs;
        for (int group = 1; group <= groups; group++) {
            if (!(floor.command(group, new OmsCall.CloseDays(nowMs)) instanceof OmsReply.DaysClosed)) {
                return "refused";
            }
        }
        return "";
    }

    private int groupOf(int account) {
        return (account - 1) % groups + 1;
    }

    private static void note(Map<Integer, List<String>> references, int account, String reference) {
        references.computeIfAbsent(account, unused -> new ArrayList<>()).add(reference);
    }
}
