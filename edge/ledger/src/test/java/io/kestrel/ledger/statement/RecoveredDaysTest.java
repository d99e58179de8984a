package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.CutoffPlanner;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores any backup, promotes any cut, and gives any rows to any of three ledgers, which lag, lose rows and fall silent. Whatever
 * happens, a day that prints is the same as when it first did, and each of its balances is one that the account had. Once the rows are
 * back, every day that ever printed prints again.
 */
class RecoveredDaysTest {
    private static final long BEGIN_MS = LocalDate.parse("2027-01-04").toEpochDay() * Draft.DAY_MS + 1_000;
    private static final int HOUR_MS = 3_600_000;
    private static final int STEPS = 250;

    @TempDir
    Path folder;

    /** The later ones have each found a fault. */
    static IntStream seeds() {
        return IntStream.concat(IntStream.range(0, 24), IntStream.of(77, 79, 151, 228, 459));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDayIsTrueOrFailsAndNeverChanges(int seed) throws IOException {
        new Run(seed, folder).run();
    }

    private record Day(LocalDate date, ZoneOffset zone) {}

    /** A backup, or a standby's cut. */
    private record Saved(ModelVenue.State state, ModelLedger rows) {}

    static final class Run {
        private final Random random;
        private final Path folder;
        private final ModelVenue venue;
        private final List<ModelLedger> ledgers;
        private final List<Saved> backups = new ArrayList<>();
        private final List<Saved> cuts = new ArrayList<>();
        private final Map<Day, List<DailyStatement.Line>> printed = new LinkedHashMap<>();

        /** Whether the first restore is one of 0.6.0, and the gaps that it has stored. */
        private final boolean startsOld;

        private final Map<String, Gap> oldGaps = new HashMap<>();

        Run(int seed, Path folder) {
            this.folder = folder;
            random = new Random(seed);
            venue = new ModelVenue(1 + seed % 3, BEGIN_MS, random);
            startsOld = seed % 4 == 3;
            ledgers = Stream.of("a", "b", "c")
                    .map(name -> new ModelLedger(venue, folder.resolve(name)))
                    .toList();
        }

        void run() throws IOException {
            backups.add(save());
            cuts.add(save());
            for (int step = 0; step < STEPS; step++) {
                venue.nowMs += 1 + random.nextInt(HOUR_MS);
                step(any(ledgers));
            }

            returnAllRows(false);
            if (!startsOld) {
                assertThatUndoneRowsAreHidden();
            }
            List<Day> refused =
                    printed.keySet().stream().filter(day -> !check(day)).toList();
            // Rows inside an old gap prove the days before it, but make the restore's own day fail.
            returnAllRows(true);
            assertThat(refused).as("days that have printed").allMatch(day -> startsOld && check(day));
        }

        private void step(ModelLedger ledger) throws IOException {
            int choice = random.nextInt(100);
            if (choice < 12) {
                venue.transfer();
            } else if (choice < 28) {
                venue.match();
            } else if (choice < 46) {
                String stream = any(venue.streams);
                ledger.post(
                        stream,
                        random.nextInt(8) == 0 ? 1 + random.nextInt(2) : 0,
                        venue.lastId(stream) - random.nextInt(2));
            } else if (choice < 49) {
                venue.settleAll();
                backups.add(save());
            } else if (choice < 53) {
                cuts.add(save());
            } else if (choice < 56) {
                recover();
            } else if (choice < 57) {
                venue.forceAdmission();
            } else if (choice < 59) {
                empty(ledger);
            } else if (choice < 63) {
                ledger.copy(any(backups).rows);
            } else if (choice < 68) {
                ledger.copy(any(ledgers));
            } else if (choice < 72) {
                ledger.silent = !ledger.silent && random.nextBoolean();
            } else if (choice < 73) {
                ledger.restart();
            } else if (choice < 80) {
                ledger.keepDaybook(random.nextBoolean());
            } else {
                ZoneOffset zone = ZoneOffset.ofHours(6 * random.nextInt(4) - 6);
                long agoMs = random.nextLong(random.nextBoolean() ? venue.nowMs - BEGIN_MS : 2 * Draft.DAY_MS);
                check(new Day(dateOf(venue.nowMs - agoMs, zone), zone));
            }
        }

        private void empty(ModelLedger ledger) {
            ledger.empty();
            if (random.nextBoolean()) {
                ledger.deleteDaybook();
            }
        }

        private Saved save() {
            var rows = new ModelLedger(venue, folder);
            rows.postAll();
            ledgers.forEach(rows::copy);
            return new Saved(venue.save(), rows);
        }

        private void recover() {
            venue.nowMs += random.nextInt(8 * HOUR_MS);
            if (startsOld && venue.generation() == 1) {
                restoreAsRelease060(any(backups));
            } else if (random.nextInt(3) == 0) {
                promote(random.nextInt(4) == 0 ? any(cuts) : cuts.get(cuts.size() - 1));
            } else {
                restore(any(backups));
            }
        }

        private void restore(Saved backup) {
            List<ModelLedger> seen =
                    ledgers.stream().filter(ledger -> random.nextInt(3) > 0).toList();
            int luck = random.nextInt(4);
            if (luck == 0) {
                venue.settleAll();
                seen.forEach(ModelLedger::postAll);
            }
            Map<String, Long> lastIds = new HashMap<>();
            if (luck < 3) {
                venue.streams.forEach(stream -> lastIds.put(stream, venue.lastId(stream)));
            }
            var ends = new CutoffPlanner.Ends(lastIds, luck < 2 && venue.isAtRest());
            Cutoff cutoff = CutoffPlanner.ofRestore(new Copies(seen), backup.state.ends, ends, venue.generation() + 1L);
            seen.forEach(ledger -> ledger.copy(backup.rows));
            venue.restore(backup.state, cutoff.ranges());
        }

        private void promote(Saved cut) {
            ModelLedger standby = any(ledgers);
            standby.copy(cut.rows);
            venue.settleInterim(cut.state);
            standby.postAll();
            Map<String, Long> keptIds = new HashMap<>();
            cut.state.ends.forEach((stream, end) -> keptIds.put(stream, end.id()));
            Map<String, Long> interimIds = new HashMap<>();
            venue.streams.forEach(stream -> interimIds.put(stream, venue.lastId(stream)));
            interimIds.values().removeIf(Generations::isStart);
            venue.restore(
                    venue.state,
                    CutoffPlanner.ofPromotion(keptIds, interimIds, venue.generation() + 1L)
                            .ranges());
        }

        /** Either with all the rows, or onto lost disks. */
        private void restoreAsRelease060(Saved backup) {
            boolean proved = random.nextBoolean();
            venue.settleAll();
            Saved kept = proved ? save() : backup;
            Gap.Cause cause = proved ? Gap.Cause.RESTORE : Gap.Cause.UNPROVED;
            kept.state.ends.forEach((stream, end) ->
                    oldGaps.put(stream, new Gap(end, new Position(Generations.start(2), 0), cause)));
            for (ModelLedger ledger : ledgers) {
                empty(ledger);
                ledger.copy(kept.rows);
                oldGaps.forEach(ledger::addOldGap);
            }
            venue.restore(backup.state, List.of());
        }

        private void returnAllRows(boolean exceptInOldGaps) {
            for (ModelLedger ledger : ledgers) {
                ledger.silent = false;
                ledger.empty();
                for (String stream : venue.streams) {
                    Gap old = exceptInOldGaps ? oldGaps.get(stream) : null;
                    Set<Long> ids = venue.rows(stream).keySet();
                    ledger.add(
                            stream,
                            ids.stream()
                                    .filter(id -> old == null
                                            || id <= old.from().id()
                                            || id > old.to().id())
                                    .toList());
                }
                oldGaps.forEach(ledger::addOldGap);
            }
        }

        private void assertThatUndoneRowsAreHidden() {
            RecordSource standing = CountedRecord.withoutUndone(ledgers.get(0));
            for (String stream : venue.streams) {
                List<Long> ids = new ArrayList<>();
                standing.forEach(
                        stream, 0, Long.MAX_VALUE, row -> ids.add(row.last().id()));
                assertThat(ids)
                        .as("the rows of %s that stand", stream)
                        .isEqualTo(venue.state.ancestry.getOrDefault(stream, List.of()));
            }
        }

        /** Returns whether it printed. */
        private boolean check(Day day) {
            Optional<List<DailyStatement.Line>> lines = statement(day);
            for (DailyStatement.Line line : lines.orElse(List.of())) {
                var balance = new ModelVenue.Balance(
                        line.account(),
                        line.asset().id(),
                        line.reference(),
                        line.balance().longValueExact());
                boolean beforeFunds =
                        line.kind().equals("opening") && line.time().toEpochMilli() < BEGIN_MS;
                assertThat(beforeFunds || venue.hasHad(balance))
                        .as("a true balance: %s", line)
                        .isTrue();
            }
            if (lines.isPresent() && day.date.isBefore(dateOf(venue.nowMs, day.zone))) {
                assertThat(lines.get())
                        .as("unchanged: %s", day)
                        .isEqualTo(printed.computeIfAbsent(day, first -> lines.get()));
            }
            return lines.isPresent();
        }

        private Optional<List<DailyStatement.Line>> statement(Day day) {
            List<ModelLedger> answering =
                    ledgers.stream().filter(ledger -> !ledger.silent).toList();
            var record = new Copies(
                    ledgers.stream().<RecordSource>map(ledger -> ledger::answer).toList());
            DailyStatement.Closer closer = () -> {
                if (random.nextBoolean()) {
                    venue.settleAll();
                }
                venue.closeDays();
                answering.forEach(ModelLedger::postAll);
                return "";
            };
            List<Daybook> daybooks = random.nextBoolean() ? List.copyOf(answering) : List.of();
            List<DailyStatement.Line> lines = new ArrayList<>();
            try {
                new DailyStatement(day.date, day.zone, Instant.ofEpochMilli(venue.nowMs), lines::add)
                        .write(record, daybooks, venue.groups, DailyStatement.EVERY_ACCOUNT, closer);
                return Optional.of(lines);
            } catch (KestrelException | IllegalArgumentException refusal) {
                assertThat(lines).as("lines before %s", refusal).isEmpty();
                return Optional.empty();
            }
        }

        private <T> T any(List<T> all) {
            return all.get(random.nextInt(all.size()));
        }

        private static LocalDate dateOf(long timeMs, ZoneOffset zone) {
            return LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), zone);
        }
    }
}
