package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.CutoffPlanner;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of the wrong answers that {@link RecoveredDaysTest} has found, in a few steps. */
class LostRowsTest {
    private static final LocalDate MONDAY = LocalDate.parse("2027-01-04");
    private static final String CHANGES = "changes-1";

    @TempDir
    Path folder;

    private ModelVenue venue = venueOf(1);

    @Test
    void anOpeningThatHasLostItsStartTakesNoTradesFromTheDaysBefore() {
        trade();
        nextDay();
        List<DailyStatement.Line> monday = statement(whole(), MONDAY);
        long startId = venue.lastId(CHANGES) + 1;
        venue.forceAdmission();
        nextDay();

        assertThat(statement(without((stream, id) -> stream.equals(CHANGES) && id == startId), MONDAY))
                .anyMatch(line -> line.kind().equals("buy"))
                .isEqualTo(monday);
    }

    @Test
    void norDoesItAddItsBalancesToTheDaysAfterTheNextOpening() {
        long startId = venue.lastId(CHANGES) + 1;
        venue.forceAdmission();
        venue.forceAdmission();
        nextDay();
        nextDay();

        assertThat(statement(without((stream, id) -> stream.equals(CHANGES) && id == startId), MONDAY.plusDays(1)))
                .isEqualTo(statement(whole(), MONDAY.plusDays(1)));
    }

    @Test
    void aDaybookThatHasOutlivedItsRowsDoesNotMakeUpAnEmptyDay() throws IOException {
        long openedId = venue.lastId(CHANGES);
        trade();
        venue.closeDays();
        long closedId = venue.lastId(CHANGES);
        var ledger = new ModelLedger(venue, folder);
        ledger.post(CHANGES, 0, closedId);
        ledger.keepDaybook(true);

        venue.forceAdmission();
        venue.nowMs += Draft.DAY_MS;
        venue.transfer();
        nextDay();
        ledger.empty();
        ledger.copy(without((stream, id) -> id > openedId && id <= closedId));

        List<DailyStatement.Line> tuesday = statement(whole(), MONDAY.plusDays(1));
        assertThat(statement(ledger, List.of(ledger), MONDAY.plusDays(1))).isEqualTo(tuesday);
        for (int step = 0; step < 2; step++) {
            ledger.keepDaybook(false);
            assertThat(statement(ledger, List.of(ledger), MONDAY.plusDays(1))).isEqualTo(tuesday);
        }
    }

    @Test
    void aMakersDayFailsWhileTheTakersGroupLacksItsTrade() {
        venue = venueOf(2);
        venue.match(3, 1);
        venue.settleAll();
        venue.nowMs += 1;
        venue.forceAdmission(2);
        nextDay();
        nextDay();

        assertThatThrownBy(() -> statement(without((stream, id) -> stream.equals("trades-2")), MONDAY.plusDays(1)))
                .hasMessageContaining("trades-2");
    }

    @Test
    void theDaysBeforeThatTradeStillPrint() {
        venue = venueOf(2);
        nextDay();
        nextDay();
        venue.match(3, 1);
        venue.match(3, 1);
        nextDay();

        assertThat(statement(without((stream, id) -> stream.equals("trades-2") && id == 1), MONDAY.plusDays(1)))
                .isEqualTo(statement(whole(), MONDAY.plusDays(1)));
    }

    @Test
    void aRestoresDayFailsWithoutItsCutoffAndSaysWhatToDo() {
        ModelVenue.State backup = venue.save();
        venue.transfer();
        restoreBlindly(backup);
        nextDay();

        assertThat(statement(whole(), MONDAY))
                .noneMatch(line -> line.reference().equals("k0"));
        assertThatThrownBy(() -> statement(without((stream, id) -> id == Generations.start(2) + 2), MONDAY))
                .hasMessageContaining("which of that counts")
                .hasMessageContaining("restore the record");
    }

    @Test
    void aGroupThatARestoreOverlookedIsInTheDaysBeforeItAndNotInItsOwn() {
        venue = venueOf(2);
        ModelVenue.State backup = venue.save();
        venue.match(3, 1);
        nextDay();
        List<DailyStatement.Line> monday = statement(whole(), MONDAY);
        Map<String, Position> known = new HashMap<>(backup.ends);
        known.keySet().removeIf(stream -> stream.endsWith("2"));
        venue.match(3, 4);
        venue.settleAll();
        venue.restore(
                backup,
                CutoffPlanner.ofRestore(whole(), known, new CutoffPlanner.Ends(Map.of(), false), 2)
                        .ranges());
        nextDay();

        assertThat(statement(whole(), MONDAY)).isEqualTo(monday);
        assertThat(statement(whole(), MONDAY.plusDays(1)))
                .isNotEmpty()
                .isEqualTo(statement(
                        without((stream, id) -> stream.endsWith("2") && id <= Generations.start(2)),
                        MONDAY.plusDays(1)));
    }

    @Test
    void aPromotionsInterimTradeDoesNotEndADay() {
        venue.nowMs += Draft.DAY_MS;
        venue.matchUnsettled(1, 2);
        ModelVenue.State cut = venue.save();
        venue.settleInterim(cut);
        Map<String, Long> keptIds = new HashMap<>();
        cut.ends.forEach((stream, end) -> keptIds.put(stream, end.id()));
        Map<String, Long> interimIds = Map.of("trades-1", venue.lastId("trades-1"));
        venue.restore(
                venue.state, CutoffPlanner.ofPromotion(keptIds, interimIds, 3).ranges());
        nextDay();

        assertThatThrownBy(() -> statement(whole(), MONDAY)).hasMessageContaining("the record may lack entries");
    }

    @Test
    void anOldRestoresDayFailsWhileALedgerHasRowsInsideItsGap() {
        ModelVenue.State backup = venue.save();
        ModelLedger restored = whole();
        venue.transfer();
        ModelLedger returned = whole();
        venue.restore(backup, List.of());
        nextDay();
        var start = new Position(Generations.start(2), 0);
        backup.ends.forEach((stream, end) -> restored.addOldGap(stream, new Gap(end, start, Gap.Cause.UNPROVED)));
        restored.postAll();

        assertThat(statement(restored, MONDAY))
                .noneMatch(line -> line.reference().equals("k0"));
        assertThatThrownBy(() -> statement(new Copies(List.of(restored, returned)), MONDAY))
                .hasMessageContaining("empty any ledger");
    }

    @Test
    void pagesGoOnAfterAFillThatARestoreHasLeftOut() {
        ModelVenue.State backup = venue.save();
        trade();
        AccountHistory.Cursor next = fills(AccountHistory.Cursor.from(0)).next();
        assertThat(next.afterName()).isNotEmpty();
        restoreBlindly(backup);
        trade();

        AccountHistory.Page<AccountHistory.Fill> page = fills(next);

        assertThat(page.items()).extracting(fill -> fill.id().generation()).containsExactly(2);
        assertThat(fills(page.next()).items()).isEmpty();
    }

    private static ModelVenue venueOf(int groups) {
        return new ModelVenue(groups, MONDAY.toEpochDay() * Draft.DAY_MS + 1_000, new Random(1));
    }

    private void trade() {
        venue.match(1, 2);
        venue.settleAll();
    }

    private void nextDay() {
        venue.settleAll();
        venue.nowMs += Draft.DAY_MS;
        venue.closeDays();
    }

    private void restoreBlindly(ModelVenue.State backup) {
        var unheard = new CutoffPlanner.Ends(Map.of(), false);
        venue.restore(
                backup,
                CutoffPlanner.ofRestore(without((stream, id) -> true), backup.ends, unheard, 2)
                        .ranges());
    }

    private ModelLedger whole() {
        return without((stream, id) -> false);
    }

    private ModelLedger without(BiPredicate<String, Long> lost) {
        var ledger = new ModelLedger(venue, folder);
        for (String stream : venue.streams) {
            ledger.add(
                    stream,
                    venue.rows(stream).keySet().stream()
                            .filter(id -> !lost.test(stream, id))
                            .toList());
            ledger.skipTo(stream, venue.lastId(stream));
        }
        return ledger;
    }

    private AccountHistory.Page<AccountHistory.Fill> fills(AccountHistory.Cursor from) {
        long fromMs = Math.max(from.timeMs(), MONDAY.toEpochDay() * Draft.DAY_MS);
        return new AccountHistory(whole(), List.of(), 1, () -> "", venue.nowMs)
                .page(1, AccountHistory.Fill.class, new AccountHistory.Cursor(fromMs, from.afterName()), 10);
    }

    private List<DailyStatement.Line> statement(RecordSource record, LocalDate day) {
        return statement(record, List.of(), day);
    }

    private List<DailyStatement.Line> statement(RecordSource record, List<Daybook> daybooks, LocalDate day) {
        List<DailyStatement.Line> lines = new ArrayList<>();
        new DailyStatement(day, ZoneOffset.UTC, Instant.ofEpochMilli(venue.nowMs), lines::add)
                .write(record, daybooks, venue.groups, DailyStatement.EVERY_ACCOUNT, () -> "order management is away");
        return lines;
    }
}
