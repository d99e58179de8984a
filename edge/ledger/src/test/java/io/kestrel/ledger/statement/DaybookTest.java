package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.database.Histories;
import io.kestrel.ledger.files.SealedFile;
import io.kestrel.ledger.files.Sealer;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.Trade;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement through a daybook is the one from the record alone, for a small part of the reading. */
class DaybookTest {
    private static final LocalDate FIRST = LocalDate.parse("2027-01-04");
    private static final int ACCOUNTS = 2_000;
    private static final int TRADES_A_DAY = 10_000;
    private static final int VOLUME_EVENTS = 3_000;
    private static final int ACCOUNT = 7;

    @TempDir
    Path folder;

    private final List<Change> changes = new ArrayList<>();
    private final List<Trade> trades = new ArrayList<>();
    private final Random random = new Random(1);
    private RecordSource posted = Histories.sourceOf(Map.of());
    private Bookkeeper keeper = new Bookkeeper(List.of(), 1, 0, posted);
    private long nowMs = FIRST.toEpochDay() * Draft.DAY_MS;
    private long messagesRead;
    private long bytesAnswered;

    @BeforeEach
    void start() {
        open(Change.Cause.START);
        restartKeeper();
    }

    @Test
    void aDayCostsTheSameHoweverMuchCameBeforeAndAfter() throws IOException {
        tradeFor(3);
        assertSame(1, ZoneOffset.UTC, ACCOUNT);
        long bytes = bytesAnswered;

        tradeFor(27);
        for (int day : new int[] {1, 28}) {
            assertSame(day, ZoneOffset.UTC, ACCOUNT);
            assertThat(messagesRead).as("only to compare checksums").isEqualTo(2);
            assertThat(bytesAnswered).isBetween(bytes * 2 / 3, bytes * 3 / 2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Z", "+05:45", "-11:00", "+01:00:30"})
    void anyZonesDayIsTheSameForOneAccountTheHouseAndAll(String zone) throws IOException {
        tradeFor(3);
        for (int account : new int[] {ACCOUNT, AccountRange.houseOf(1), DailyStatement.EVERY_ACCOUNT}) {
            assertSame(1, ZoneOffset.of(zone), account);
        }
    }

    @Test
    void verifyStartsFromTheLastBalancesAndStillNamesAnEarlierRestore() throws IOException {
        tradeFor(2);
        open(Change.Cause.RESTORE);
        tradeFor(2);

        messagesRead = 0;
        RecordedBalances whole = RecordedBalances.read(posted, 1);
        RecordedBalances quick = RecordedBalances.read(this::counted, List.of(this::ask), 1);

        assertThat(quick.corrections()).hasSize(1).isEqualTo(whole.corrections());
        assertThat(balancesOf(quick)).hasSizeGreaterThan(ACCOUNTS).isEqualTo(balancesOf(whole));
        assertThat(messagesRead).isLessThan(2L * TRADES_A_DAY);
    }

    @Test
    void aDepositThatIsPostedAfterTheTradesThatFollowItTakesThemBack() throws IOException {
        tradeFor(1);
        trade(100);
        change(new Change.Transferred("late", 0, 1, ACCOUNT, 0, 5));
        trade(2 * VOLUME_EVENTS);
        Change late = changes.remove(changes.size() - 1);
        post();
        keepUp();
        assertThat(catalogue().last().end().tradeId()).isEqualTo(trades.size());

        changes.add(late);
        nowMs += Draft.DAY_MS;
        close();
        post();
        assertSame(1, ZoneOffset.UTC, ACCOUNT);

        keepUp();
        assertSame(1, ZoneOffset.UTC, ACCOUNT);
        assertThat(messagesRead).isEqualTo(2);
    }

    @Test
    void aDamagedVolumeChangesNoStatementAndIsWrittenAgain() throws IOException {
        tradeFor(3);
        for (String kind : List.of("2027-01-05.*volume", "2027-01-04.*balances")) {
            Path file = files().filter(path -> path.getFileName().toString().matches(kind))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[3] ^= 1;
            Files.write(file, bytes);

            assertSame(1, ZoneOffset.UTC, ACCOUNT);
            assertThat(messagesRead).isGreaterThan(TRADES_A_DAY);

            keepUp();
            assertSame(1, ZoneOffset.UTC, ACCOUNT);
            assertThat(messagesRead).isEqualTo(2);
        }
    }

    @Test
    void aRestartGoesOnFromTheLastVolumeAndAStoppedLedgersFilesServeToo() throws IOException {
        tradeFor(5);
        messagesRead = 0;
        restartKeeper();
        keepUp();
        assertThat(messagesRead).isLessThan(2L * VOLUME_EVENTS);

        DaybookVolumes stored = DaybookVolumes.stored(List.of(folder), 1);
        List<Object> expected = statement(4, ZoneOffset.UTC, ACCOUNT, List.of());
        assertThat(statement(4, ZoneOffset.UTC, ACCOUNT, List.of((group, question) -> stored.answer(question))))
                .isEqualTo(expected);
        assertThat(messagesRead).isLessThan(2L * VOLUME_EVENTS);
    }

    @Test
    void aDaybookOfAnotherHistoryIsNotUsedAndIsReplaced() throws IOException {
        tradeFor(2);
        trades.forEach(trade -> trade.quantity++);
        post();
        assertSame(1, ZoneOffset.UTC, ACCOUNT);

        restartKeeper();
        keepUp();
        assertSame(1, ZoneOffset.UTC, ACCOUNT);
        assertThat(messagesRead).isEqualTo(2);
    }

    @Test
    void readersDoNotDisturbWhatTheBookkeeperKnows() throws IOException {
        for (int id = 2; id <= 2_000; id++) {
            change(new Change.Listed(new Instrument(id, "I" + id, "1", "1", 1, 1, 0), Terms.PLAIN));
        }
        tradeFor(1);
        var outline = new Outline(1);
        outline.extend(posted, trades.size(), Long.MAX_VALUE);
        DirectBuffer whole = outline.encode();
        var shelf = new DaybookVolumes(List.of(folder), 1);
        shelf.startEdition(1, Volumes.in(List.of(folder), 1), outline, List.of(), List.of());

        // A reader's turn may come at any point of the bookkeeper's.
        List<Change.Listed> seen = new ArrayList<>();
        for (Change.Listed listed : outline.periods.get(0).listings.values()) {
            seen.add(listed);
            if (seen.size() == 1_000) {
                DirectBuffer answer = shelf.answer(new Daybook.GetCatalogue(Long.MAX_VALUE));
                assertThat(Daybook.Catalogue.CODEC.decode(answer).outline()).isEqualByComparingTo(whole);
            }
        }
        assertThat(seen.size()).isEqualTo(2_000);
    }

    @Test
    void volumesOfRelease050AreNotReadAndAreWrittenAgain() throws IOException {
        tradeFor(3);
        List<Path> volumes =
                files().filter(path -> path.toString().endsWith("volume")).toList();
        for (Path volume : volumes) {
            dropRevision(volume);
        }
        assertThatThrownBy(() ->
                        DaybookVolumes.stored(List.of(folder), 1).answer(new Daybook.GetCatalogue(Long.MAX_VALUE)))
                .hasMessageContaining("not ready");

        messagesRead = 0;
        restartKeeper();
        keepUp();
        assertThat(messagesRead).isGreaterThan(3L * TRADES_A_DAY);
        assertSame(1, ZoneOffset.UTC, ACCOUNT);
        assertThat(messagesRead).isEqualTo(2);
    }

    @Test
    void theDaybookOfALedgerThatStillRuns050IsNotUsed() throws IOException {
        tradeFor(1);
        assertThat(Shortcut.open(this::ask, 1, 1, CountedRecord.forStatements(posted)))
                .isPresent();
        assertThat(Shortcut.open(
                        (group, question) -> Daybook.Catalogue.CODEC.encode(catalogue(), 5),
                        1,
                        1,
                        CountedRecord.forStatements(posted)))
                .isEmpty();
    }

    /** It is the trailer's last byte. */
    private static void dropRevision(Path volume) throws IOException {
        long size = Files.size(volume);
        int end = (int) (size - (size + 4095) / 4096 * Integer.BYTES) - 2 * Long.BYTES;
        try (var old = new SealedFile(volume);
                var rewritten = new Sealer(volume)) {
            int trailer = (int) old.read(end, Long.BYTES).getLong(0);
            rewritten.write(old.read(0, trailer));
            rewritten.seal(old.read(trailer, end - trailer - 1));
        }
    }

    @Test
    void rowsThatTurnUpInAGapAreTakenIn() throws IOException {
        trade(9_000);
        open(Change.Cause.RESTORE);
        trade(100);
        nowMs += Draft.DAY_MS;
        close();
        post();
        RecordSource whole = posted;
        var gap = new Gap(new Position(4096, 0), new Position(8192, 0), Gap.Cause.RESTORE);
        posted = (stream, afterId) -> stream.equals("trades-1") && afterId >= 4096 && afterId < 8192
                ? new Piece.Missing(gap)
                : whole.read(stream, afterId);
        keepUp();
        assertThat(catalogue().absences()).hasSize(1);
        // The trades behind the gap have no known balances, until the opening.
        for (List<Daybook> daybooks : List.of(List.<Daybook>of(), List.<Daybook>of(this::ask))) {
            assertThatThrownBy(() -> statement(0, ZoneOffset.UTC, ACCOUNT, daybooks))
                    .hasMessageContaining("the balances depend on IDs 4,097 to 8,192 of trades-1");
        }
        assertSame(1, ZoneOffset.UTC, ACCOUNT);

        posted = whole;
        assertSame(0, ZoneOffset.UTC, ACCOUNT);
        keeper.checkGaps();
        keepUp();
        assertThat(catalogue().absences()).isEmpty();
        assertSame(0, ZoneOffset.UTC, ACCOUNT);
    }

    @Test
    void aQuestionAboutWhatIsNotThereIsRefusedAndCostsNoVolume() throws IOException {
        tradeFor(1);
        Daybook.Catalogue all = catalogue();
        long edition = all.edition();
        int last = all.last().number();
        for (Daybook.Question question : List.of(
                new Daybook.FindStart(edition + 1, 1, 0, 1),
                new Daybook.FindStart(edition, last, 0, 1),
                new Daybook.GetBalances(edition, -1, 0, 1),
                new Daybook.GetEvents(edition, 0, 1, 0, last + 1, 1),
                new Daybook.GetEvents(edition, 0, 3, 0, 3, 1),
                new Daybook.GetEvents(edition, 0, last, all.last().bytes() - 1, last, Integer.MAX_VALUE))) {
            assertThatThrownBy(() -> ask(1, question)).isInstanceOf(KestrelException.class);
        }
        keepUp();
        assertThat(catalogue().edition()).isEqualTo(edition);
    }

    private void assertSame(int day, ZoneOffset zone, int account) {
        List<Object> expected = statement(day, zone, account, List.of());
        assertThat(statement(day, zone, account, List.of(this::ask)))
                .hasSizeGreaterThan(2)
                .isEqualTo(expected);
    }

    private List<Object> statement(int day, ZoneOffset zone, int account, List<Daybook> daybooks) {
        messagesRead = 0;
        bytesAnswered = 0;
        List<Object> lines = new ArrayList<>();
        new DailyStatement(FIRST.plusDays(day), zone, Instant.ofEpochMilli(nowMs), lines::add)
                .write(this::counted, daybooks, 1, account, () -> "order management is away");
        return lines;
    }

    private Piece counted(String stream, long afterId) {
        Piece piece = posted.read(stream, afterId);
        messagesRead += piece instanceof Piece.Held held ? held.block().count() : 0;
        return piece;
    }

    private DirectBuffer ask(int group, Daybook.Question question) {
        var answer = keeper.shelf().answer(question);
        bytesAnswered += answer.capacity();
        return answer;
    }

    private Daybook.Catalogue catalogue() {
        return Daybook.Catalogue.CODEC.decode(ask(1, new Daybook.GetCatalogue(Long.MAX_VALUE)));
    }

    private static List<String> balancesOf(RecordedBalances books) {
        List<String> all = new ArrayList<>();
        books.forEachBalance(1, (account, asset, units) -> all.add(account + " " + asset + " " + units));
        all.sort(null);
        return all;
    }

    private Stream<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("daybook-1"))) {
            return files.sorted().toList().stream();
        }
    }

    private void restartKeeper() {
        keeper = new Bookkeeper(List.of(folder), 1, VOLUME_EVENTS, this::counted);
    }

    private void keepUp() throws IOException {
        for (int step = 0; step < 3; step++) {
            keeper.step(1);
        }
    }

    private void post() {
        posted = Histories.sourceOf(
                Map.of("changes-1", Histories.changes(changes), "trades-1", Histories.trades(trades)));
    }

    private void tradeFor(int days) throws IOException {
        for (int day = 0; day < days; day++) {
            trade(TRADES_A_DAY / 2);
            change(new Change.Transferred("day " + nowMs, 0, 1, ACCOUNT, 0, 100));
            trade(TRADES_A_DAY / 2);
            close();
        }
        post();
        keepUp();
    }

    private void trade(int count) {
        for (int i = 0; i < count; i++) {
            var trade = new Trade();
            trade.timeMs = nowMs;
            trade.generation = 1;
            trade.matchingGroup = 1;
            trade.resultId = trades.size() + 1L;
            trade.instrument = 1;
            trade.buyer = i % 50 == 0 ? ACCOUNT : 1 + random.nextInt(ACCOUNTS);
            trade.seller = 1 + random.nextInt(ACCOUNTS);
            trade.price = 100L + random.nextInt(10);
            trade.quantity = 100L + random.nextInt(10);
            trade.takerBuys = random.nextBoolean();
            trade.takerFee = random.nextInt(3);
            trade.makerFee = random.nextInt(2) - trade.takerFee;
            trades.add(trade);
            nowMs += Draft.DAY_MS / TRADES_A_DAY;
        }
    }

    private void open(Change.Cause cause) {
        change(new Change.OpeningStarted(cause));
        change(new Change.SettledThrough(1, trades.size()));
        change(new Change.AssetDefined(Asset.named(0, "USD", 2)));
        change(new Change.Listed(new Instrument(1, "A-USD", "1", "1", 1, 1, 0), new Terms(1, 1, false)));
        for (int account = 1; account <= ACCOUNTS; account++) {
            change(new Change.OpeningBalance(account, 0, 1L << 40));
            change(new Change.OpeningBalance(account, 1, 1L << 30));
        }
        change(new Change.OpeningEnded(2L * ACCOUNTS));
    }

    private void close() {
        changes.add(new Change(nowMs, trades.size(), 0, new Change.Operated("oms", ""), List.of(new Change.Closed())));
    }

    private void change(Change.Event event) {
        changes.add(new Change(nowMs, trades.size(), 0, event));
    }
}
