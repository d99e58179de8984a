package io.kestrel.requests;

import static io.kestrel.requests.TestCopy.AWAY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that are stopped, damaged and lost. */
final class RecorderTest {
    private static final long DAY_MS = 86_400_000;

    @TempDir
    Path folder;

    private final TestVenue venue = new TestVenue(1, 5);

    @Test
    void goesOnAfterATornWriteAndMakesTheSameFiles() throws IOException {
        for (int round = 0; round < 8; round++) {
            venue.trade(120);
            TestCopy torn = copy("torn").catchUp();
            torn.recorder.close();
            try (Stream<Path> files = Files.list(torn.shelf.folder);
                    FileChannel spool = FileChannel.open(
                            files.filter(file -> file.toString().endsWith(Part.SPOOL))
                                    .findAny()
                                    .orElseThrow(),
                            StandardOpenOption.WRITE)) {
                spool.truncate(spool.size() * round / 8);
            }
        }
        assertSame(copy("torn").catchUp(), copy("sound").catchUp());
    }

    @Test
    void recordsSyncsAndAnswersWhileSealingLags() throws IOException {
        venue.trade(1_500);
        TestCopy sound = copy("sound").catchUp();
        var shelf = new Shelf(folder.resolve("slow"), "cluster", 1);
        List<Runnable> stalled = new ArrayList<>();
        Recorder slow = spoolAll(shelf, stalled);
        assertThat(slow.durable()).isEqualTo(Recorded.Point.START);
        slow.sync();
        assertThat(slow.durable()).isEqualTo(sound.recorder.end());
        for (RequestSource source : List.of(shelf.source(), copy("slow").shelf.stopped())) {
            assertThat(TestCopy.rows(new RequestRecord(List.of(source)), 1, PartTable.REQUESTS))
                    .containsExactlyElementsOf(sound.rows(1, PartTable.REQUESTS));
        }
        var record = new RequestRecord(List.of(shelf.source()));
        assertThatThrownBy(() -> record.awaitSealed(slow.end(), Duration.ZERO)).hasMessageContaining("yet to seal");

        stalled.forEach(job -> new Thread(job).start());
        slow.close();
        record.awaitSealed(slow.end(), Duration.ZERO);
        assertSame(copy("slow").catchUp(), sound);
    }

    @ParameterizedTest
    @ValueSource(strings = {"torn", "gone", "whole"})
    void aPowerCutAmongUnsyncedSpoolsLeavesNoGap(String fate) throws IOException {
        venue.trade(1_500);
        Shelf shelf = copy("cut").shelf;
        spoolAll(shelf, new ArrayList<>());
        Path second = shelf.after(Recorded.Point.START, 0).toList().get(1).fileIn(shelf.folder, PartTable.REQUESTS);
        byte[] bytes = Files.readAllBytes(second);
        if (fate.equals("torn")) {
            Files.write(second, Arrays.copyOf(bytes, bytes.length - 1));
        } else if (fate.equals("gone")) {
            Files.delete(second);
        }
        assertSame(copy("cut").catchUp(), copy("sound").catchUp());
    }

    @Test
    void syncedSpoolsOutliveTheLossOfAnEarlierOne() throws IOException {
        venue.trade(1_500);
        TestCopy sound = copy("sound").catchUp();
        Shelf shelf = copy("hurt").shelf;
        spoolAll(shelf, new ArrayList<>()).sync();
        venue.trim(1);
        Files.delete(shelf.after(Recorded.Point.START, 0).toList().get(1).fileIn(shelf.folder, PartTable.REQUESTS));
        TestCopy hurt = copy("hurt").catchUp();
        assertThat(hurt.shelf.sealedParts()).hasSize(sound.shelf.sealedParts().size() - 1);
        assertThat(hurt.curate(1, venue.timeMs).gap()).contains("lacks");
        assertThat(hurt.curate(1, venue.timeMs, sound.shelf.source()).gap()).isEmpty();
        assertSame(hurt, sound);
    }

    @Test
    void aFailureToSealIsReportedAtEachStepUntilItIsMended() throws IOException {
        venue.trade(1_500);
        TestCopy blocked = copy("blocked");
        Path day =
                Files.createFile(Files.createDirectories(blocked.shelf.folder).resolve("2027-01-15"));
        assertThatThrownBy(blocked::catchUp).hasMessageContaining("cannot be sealed");
        for (int step = 0; step < 3; step++) {
            assertThatThrownBy(() -> blocked.recorder.step(venue.upstream(1), List.of()))
                    .hasMessageContaining("cannot be sealed");
        }
        Files.delete(day);
        assertSame(blocked.catchUp(), copy("sound").catchUp());
    }

    @Test
    void aCopyThatCannotWriteStillGivesWhatItHas() throws IOException {
        venue.trade(500);
        TestCopy full = copy("full").catchUp();
        List<long[]> rows = full.rows(1, PartTable.REQUESTS);
        Files.createFile(full.shelf.folder.resolve("2027-01-16"));
        venue.timeMs += 86_400_000;
        venue.trade(1_000);
        assertThatThrownBy(() -> full.catchUp().catchUp()).hasMessageContaining("cannot be sealed");

        for (TestCopy failing : List.of(full, copy("full"))) {
            assertThatThrownBy(failing::catchUp).hasMessageContaining("cannot be sealed");
            assertThat(failing.rows(1, PartTable.REQUESTS)).startsWith(rows.toArray(long[][]::new));
        }
    }

    @Test
    void soIsOneThatComesBeforeTheNextSpoolIsBegun() throws IOException {
        venue.trade(1_500);
        Shelf shelf = copy("blocked").shelf;
        Files.createFile(Files.createDirectories(shelf.folder).resolve("2027-01-15"));
        var sealers = new AtomicReference<Executor>(Runnable::run);
        var recorder = new Recorder(
                shelf, Long.MAX_VALUE, work -> requireNonNull(sealers.get()).execute(work));
        assertThatThrownBy(() -> {
                    while (recorder.end().id() < venue.stream("requests-1").lastId()) {
                        recorder.step(venue.upstream(1), List.of());
                    }
                })
                .hasMessageContaining("cannot be sealed");

        sealers.set(CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS));

        assertThatThrownBy(() -> recorder.step(venue.upstream(1), List.of())).hasMessageContaining("cannot be sealed");
    }

    private Recorder spoolAll(Shelf shelf, List<Runnable> stalled) throws IOException {
        var recorder = new Recorder(shelf, Long.MAX_VALUE, stalled::add);
        recorder.take(venue.stream("requests-1").after(0, Integer.MAX_VALUE));
        assertThat(stalled).hasSizeGreaterThan(3);
        return recorder;
    }

    @Test
    void aCopyThatIsEmptyOrOldIsRebuiltFromAnother() throws IOException {
        venue.trade(300);
        copy("old").catchUp().recorder.close();
        venue.trade(900);
        TestCopy whole = copy("whole").catchUp();
        venue.trim(1);
        venue.trade(10);
        for (String name : List.of("old", "empty")) {
            TestCopy rebuilt = copy(name).catchUp(AWAY, whole.shelf.source());
            assertThat(rebuilt.curate(1, venue.timeMs, AWAY).gap()).contains("lacks");
            assertThat(rebuilt.curate(1, venue.timeMs, AWAY, whole.shelf.source())
                            .gap())
                    .isEmpty();
            assertSame(rebuilt, whole.catchUp());
        }
    }

    @Test
    void aCopyIsRebuiltWithoutTheGroupToo() throws IOException {
        venue.trade(600);
        TestCopy whole = copy("whole").catchUp();
        TestCopy empty = copy("empty");
        while (empty.recorder.copyNext(List.of(AWAY, whole.shelf.source()))) {
            assertThat(whole.recorder.end()).isGreaterThanOrEqualTo(empty.recorder.durable());
        }
        assertSame(empty, whole);
    }

    @Test
    void whatIsTrimmedBecomesAGapOnlyOnceEveryCopyHasSaidThatItLacksIt() {
        venue.trade(300);
        TestCopy copy = copy("a").catchUp();
        long beforeMs = venue.timeMs;
        venue.trade(300);
        venue.trim(1);
        long afterMs = venue.timeMs;
        venue.trade(300);
        assertThatThrownBy(() -> copy.catchUp(AWAY))
                .isInstanceOf(Recorder.Stranded.class)
                .hasMessageContaining("ledger-3");

        var account = new AccountRecord(copy.catchUp().record(), 1);
        assertThatThrownBy(() -> copy.rows(1, PartTable.REQUESTS)).isInstanceOf(NotRecordedException.class);
        assertThatThrownBy(() ->
                        account.read(PartTable.REQUESTS, OptionalLong.of(beforeMs + 100), beforeMs + 200, row -> {}))
                .isInstanceOf(NotRecordedException.class);
        List<long[]> rows = new ArrayList<>();
        account.read(PartTable.REQUESTS, OptionalLong.empty(), beforeMs - 20, rows::add);
        account.read(PartTable.REQUESTS, OptionalLong.of(afterMs + 20), Long.MAX_VALUE, rows::add);
        assertThat(rows)
                .map(RequestTable.TIME::of)
                .isEqualTo(venue.sent.stream()
                        .filter(sent -> sent.getKey().account == 1)
                        .map(Map.Entry::getValue)
                        .filter(timeMs -> timeMs <= beforeMs - 20 || timeMs >= afterMs + 20)
                        .toList());
    }

    @Test
    void damageAnywhereInAFileIsNeverReadAndIsMended() throws IOException {
        venue.trade(600);
        TestCopy sound = copy("sound").catchUp();
        TestCopy hurt = copy("hurt").catchUp();
        var random = new SplittableRandom(1);
        for (int round = 0; round < 40; round++) {
            PartTable table = round % 2 == 0 ? PartTable.REQUESTS : PartTable.RESULTS;
            Path file = hurt.files(table).get(0);
            byte[] bytes = Files.readAllBytes(file);
            bytes[round < 8 ? bytes.length - 1 - round : random.nextInt(bytes.length)] ^=
                    (byte) (1 << random.nextInt(8));
            Files.write(file, bytes);
            assertThat(TestCopy.rows(new RequestRecord(List.of(hurt.shelf.source(), sound.shelf.source())), 1, table))
                    .containsExactlyElementsOf(sound.rows(1, table));
            assertThat(hurt.curate(1, venue.timeMs, sound.shelf.source()).gap()).isEmpty();
            assertSame(hurt, sound);
        }
    }

    @Test
    void oldPartsGoOnlyWhenBothClocksSaySoAndAreNotCopiedBack() throws IOException {
        long startMs = venue.timeMs;
        for (int day = 0; day < 6; day++) {
            // Enough for the next day to begin with a census.
            venue.trade(400);
            venue.drain();
            venue.timeMs += DAY_MS;
        }
        TestCopy whole = copy("whole").catchUp();
        TestCopy copy = copy("a").catchUp();
        copy.curate(2, startMs);
        copy.curate(10, startMs + 5_000 * DAY_MS);
        assertSame(copy, whole);

        assertThat(copy.curate(2, venue.timeMs, whole.shelf.source())).isEqualTo(Curator.Findings.NONE);
        assertThat(copy.shelf.sealedParts().stream().filter(part -> part.lastMs() < startMs + DAY_MS))
                .isEmpty();
        assertThat(copy.shelf.folder.resolve("2027-01-15")).doesNotExist();
        assertThatThrownBy(() -> copy.rows(1, PartTable.REQUESTS)).hasMessageContaining("lacks everything before");
        List<long[]> rows = new ArrayList<>();
        new AccountRecord(copy.record(), 1)
                .read(PartTable.REQUESTS, OptionalLong.of(venue.timeMs - 3 * DAY_MS), Long.MAX_VALUE, rows::add);
        assertThat(rows).isNotEmpty();
    }

    @Test
    void nothingGoesByADateThatTheGroupDoesNotVouchFor() throws IOException {
        venue.trade(400);
        venue.drain();
        long trueMs = venue.timeMs;
        for (int day = 0; day < 2; day++) {
            venue.timeMs += 40 * DAY_MS;
            venue.trade(400);
            venue.drain();
        }
        TestCopy whole = copy("whole").catchUp();
        TestCopy copy = copy("a").catchUp();

        copy.curate(30, venue.timeMs, () -> new OmsReply.Date(venue.timeMs, "it is a guess"));
        assertSame(copy, whole);
        copy.curate(30, venue.timeMs, () -> {
            throw new KestrelException("no leader answered");
        });
        assertSame(copy, whole);
        // After set-time, on a host whose clock has not been mended.
        copy.curate(30, venue.timeMs, () -> new OmsReply.Date(trueMs, ""));
        assertSame(copy, whole);

        copy.curate(30, venue.timeMs);
        assertThat(copy.shelf.sealedParts()).noneMatch(part -> part.isDated() && part.lastMs() <= trueMs);
    }

    @Test
    void aJumpIsNotMendedWhileAPeerThatMayHaveItsPartsFails() throws IOException {
        venue.trade(600);
        TestCopy whole = copy("whole").catchUp();
        venue.trim(1);
        venue.trade(300);
        TestCopy emptied = copy("emptied").catchUp(whole.catchUp().shelf.source());
        var curator = new Curator(emptied.shelf, 10, () -> venue.timeMs, venue::date);

        assertThat(curator.step(List.of(TestCopy.AWAY), emptied.recorder).gap()).isNotEmpty();
        assertThat(curator.isBehind()).isTrue();

        for (int step = 0; step < 3; step++) {
            curator.step(List.of(TestCopy.AWAY, whole.shelf.source()), emptied.recorder);
        }
        assertThat(curator.isBehind()).isFalse();
        assertSame(emptied, whole);
    }

    @Test
    void aDiskIsShortOnceItLacksRoomForSevenDaysLikeTheLast() {
        venue.trade(600);
        TestCopy copy = copy("a").catchUp();
        long bytes = Stream.of(PartTable.values())
                .flatMap(table -> copy.files(table).stream())
                .mapToLong(file -> file.toFile().length())
                .sum();
        var curator = new Curator(copy.shelf, 10, () -> venue.timeMs, venue::date);
        assertThat(curator.shortage(7 * bytes)).isEmpty();
        assertThat(curator.shortage(7 * bytes - 1)).contains("the last day's requests took");
        venue.timeMs += DAY_MS;
        assertThat(curator.shortage(0)).isEmpty();
    }

    @Test
    void theFolderOfAnotherClusterIsLeftAloneAndIsNoCopy() throws IOException {
        venue.trade(300);
        copy("a").catchUp().recorder.close();
        var foreign = new Recorder(new Shelf(folder.resolve("a"), "other", 1), 0);
        assertThatThrownBy(() -> foreign.step(venue.upstream(1), List.of()))
                .hasMessageContaining("belongs to cluster cluster");
        assertThat(foreign.durable()).isEqualTo(Recorded.Point.START);
    }

    private TestCopy copy(String name) {
        return new TestCopy(venue, folder.resolve(name), 1);
    }

    private static void assertSame(TestCopy actual, TestCopy expected) {
        assertThat(actual.shelf.sealedParts()).isNotEmpty().isEqualTo(expected.shelf.sealedParts());
        for (PartTable table : PartTable.values()) {
            assertThat(actual.files(table))
                    .zipSatisfy(
                            expected.files(table),
                            (own, other) -> assertThat(own).hasSameBinaryContentAs(other));
            assertThat(actual.rows(1, table)).containsExactlyElementsOf(expected.rows(1, table));
        }
    }
}
