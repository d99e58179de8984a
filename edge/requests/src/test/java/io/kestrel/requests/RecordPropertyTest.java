package io.kestrel.requests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.Request;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three ledgers and their backups under every kind of event, against a plain list of what was sent. Each answer is exact or an error,
 * and no row leaves a copy unless a fault or the retention takes it.
 */
final class RecordPropertyTest {
    private static final int ACCOUNT = 1;
    private static final int EVENTS = 120;
    private static final int RETENTION_DAYS = 3;
    private static final long HOUR_MS = 3_600_000;

    private record Row(long timeMs, long request) {}

    @TempDir
    Path folder;

    private SplittableRandom random = new SplittableRandom(0);
    private TestVenue venue = new TestVenue(0, 5);
    private final List<TestCopy> ledgers = new ArrayList<>();
    private final List<Shelf> backups = new ArrayList<>();

    /** Of each group, and spared every fault. */
    private final List<TestCopy> witnesses = new ArrayList<>();

    /** The cluster lost these, so they are in the record only if a ledger had read them. */
    private final Set<Row> lost = new HashSet<>();

    /** By ledger, what it has had since its last fault. */
    private final List<Set<Row>> held = new ArrayList<>();

    /** Sound files that have been read since the last fault. */
    private final Map<Path, List<Row>> sealedRows = new HashMap<>();

    private int answers;
    private int folders;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("record.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void answersAreExactOrErrorsAndNoHeldRowGoes(long seed) throws IOException {
        random = new SplittableRandom(seed);
        venue = new TestVenue(seed, 5 + (int) seed % 2);
        IntStream.rangeClosed(1, TestVenue.GROUPS)
                .forEach(group -> witnesses.add(new TestCopy(venue, folder.resolve("witness"), group)));
        for (int ledger = 0; ledger < 3; ledger++) {
            ledgers.add(open(ledger).catchUp());
            held.add(Set.of());
        }
        for (int event = 0; event < EVENTS; event++) {
            venue.trade(random.nextInt(12));
            witnesses.forEach(TestCopy::catchUp);
            stage(random.nextInt(ledgers.size()));
            for (int ledger = 0; ledger < ledgers.size(); ledger++) {
                Set<Row> now = rowsOn(ledgers.get(ledger).shelf);
                assertThat(now).as("ledger %d after event %d", ledger, event).containsAll(due(held.get(ledger)));
                held.set(ledger, now);
            }
            ask();
        }
        assertThat(answers).isGreaterThan(EVENTS / 10);
        assertAllMeet();
        for (TestCopy copy : Stream.concat(ledgers.stream(), witnesses.stream()).toList()) {
            copy.recorder.close();
        }
    }

    private void stage(int number) throws IOException {
        TestCopy ledger = ledgers.get(number);
        switch (random.nextInt(20)) {
            case 0 -> venue.command(1, new OmsCall.SealRequests());
            case 1 -> {
                venue.drain();
                venue.timeMs += random.nextLong(40 * HOUR_MS);
            }
            case 2 -> venue.elect();
            case 3, 4 -> {
                catchUp(ledger);
                catchUp(ledgers.get(random.nextInt(ledgers.size())));
                venue.trim(1);
            }
            case 5 -> restart(number, () -> {});
            case 6 -> harm(number);
            case 7 -> moveADay(number);
            case 8, 9, 10 -> curate(ledger, peersOf(ledger));
            case 11 -> backUp();
            case 12 -> {
                if (!backups.isEmpty()) {
                    restore(backups.get(random.nextInt(backups.size())), number);
                }
            }
            case 13 -> recover(ledger);
            case 14 -> ledger.recorder.copyNext(List.of(peersOf(ledger)));
            default -> catchUp(ledger);
        }
        for (TestCopy each : ledgers) {
            each.recorder.sync();
            each.recorder.awaitSealing();
        }
    }

    private void catchUp(TestCopy ledger) {
        try {
            ledger.catchUp(peersOf(ledger));
        } catch (Recorder.Stranded waitsForOneThatIsAway) {
            assertThat(ledger.recorder.end()).isLessThan(end());
        }
    }

    private void curate(TestCopy ledger, RequestSource... peers) throws IOException {
        var curator = new Curator(ledger.shelf, RETENTION_DAYS, () -> venue.timeMs, venue::date);
        do {
            curator.step(List.of(peers), ledger.recorder);
        } while (curator.canCatchUp());
    }

    /** One file is lost or damaged, or else the disks of some ledgers are. */
    private void harm(int number) throws IOException {
        sealedRows.clear();
        List<Path> files = Stream.of(PartTable.values())
                .flatMap(table -> ledgers.get(number).files(table).stream())
                .toList();
        if (files.isEmpty() || random.nextBoolean()) {
            for (int ledger = number; ledger < ledgers.size(); ledger++) {
                Path disk = ledgers.get(ledger).shelf.folder;
                restart(ledger, () -> IoUtil.delete(disk.toFile(), false));
                held.set(ledger, Set.of());
            }
            return;
        }
        Path file = files.get(random.nextInt(files.size()));
        restart(number, () -> {
            if (random.nextBoolean() || !Files.exists(file)) {
                Files.deleteIfExists(file);
            } else {
                byte[] bytes = Files.readAllBytes(file);
                bytes[random.nextInt(bytes.length)] ^= 1;
                Files.write(file, bytes);
            }
        });
        held.set(number, Set.of());
    }

    private void moveADay(int number) throws IOException {
        List<Path> days = ledgers.get(number).files(PartTable.REQUESTS).stream()
                .map(file -> file.resolve("..").normalize())
                .filter(day -> Files.isDirectory(day, LinkOption.NOFOLLOW_LINKS))
                .toList();
        if (!days.isEmpty()) {
            Path day = days.get(random.nextInt(days.size()));
            restart(number, () -> Files.createSymbolicLink(day, Files.move(day, folder.resolve("cold" + folders++))));
        }
    }

    /** A part is sealed at some moment of it. */
    private void backUp() throws IOException {
        TestCopy ledger = ledgers.get(random.nextInt(ledgers.size()));
        Set<Row> expected = rowsOn(ledger.shelf);
        int[] questionsLeft = {random.nextInt(30)};
        RequestSource sealing = question -> {
            if (questionsLeft[0]-- == 0) {
                venue.command(1, new OmsCall.SealRequests());
                catchUp(ledger);
            }
            return ledger.shelf.source().ask(question);
        };
        var shelf = new Shelf(folder.resolve("backup" + folders++), "cluster", 1);
        RecordBackup.Taken taken = new RecordBackup(shelf).take(List.of(sealing), venue.upstream(1), end().id());
        assertThat(taken.unanswered()).isEmpty();
        assertThat(rowsOn(shelf)).containsAll(expected);
        backups.add(shelf);
    }

    private void restore(Shelf backup, int number) throws IOException {
        Shelf shelf = open(number).shelf;
        restart(number, () -> new RecordBackup(backup).giveTo(shelf));
        assertThat(rowsOn(ledgers.get(number).shelf)).containsAll(rowsOn(backup));
    }

    /** A restore, or a forced admission whose survivor may have been deposed with entries of its own. */
    private void recover(TestCopy ahead) throws IOException {
        venue.drain();
        boolean restores = random.nextInt(3) == 0;
        boolean forks = !restores && random.nextBoolean();
        boolean survivorElected = forks && random.nextBoolean();
        witnesses.forEach(TestCopy::catchUp);
        venue.lose(
                () -> {
                    int before = sent().size();
                    venue.refuse(forks && !survivorElected, random.nextInt(6));
                    if (random.nextBoolean()) {
                        venue.command(1, new OmsCall.SealRequests());
                        venue.refuse(false, random.nextInt(3));
                    }
                    lost.addAll(sent().subList(before, sent().size()));
                    catchUp(ahead);
                },
                () -> venue.refuse(survivorElected, forks ? 1 + random.nextInt(5) : 0),
                restores);
        witnesses.forEach(TestCopy::catchUp);
    }

    private void ask() {
        List<RequestSource> copies = new ArrayList<>(List.of(peersOf(witnesses.get(0))));
        if (!backups.isEmpty() && random.nextInt(4) == 0) {
            copies.add(backups.get(random.nextInt(backups.size())).source());
        }
        List<Long> times = List.copyOf(venue.books.keySet());
        if (times.isEmpty()) {
            return;
        }
        long fromMs = times.get(times.size() - 1 - random.nextInt(1 + random.nextInt(times.size())));
        long toMs = random.nextInt(4) == 0 ? Long.MAX_VALUE : fromMs + random.nextInt(100);
        var record = new RequestRecord(copies);
        record.expect(end());
        try {
            List<Row> rows = read(record, PartTable.REQUESTS, fromMs, toMs).stream()
                    .map(RecordPropertyTest::rowOf)
                    .toList();
            assertThat(rows).doesNotHaveDuplicates().isSubsetOf(sent());
            assertThat(rows.stream().filter(row -> !lost.contains(row)))
                    .as("requests from %d through %d", fromMs, toMs)
                    .containsExactlyElementsOf(sent().stream()
                            .filter(row -> row.timeMs >= fromMs && row.timeMs <= toMs && !lost.contains(row))
                            .toList());
            answers++;
            // Results come late, so only a range without an end can be whole before the venue has drained.
            witnesses.forEach(TestCopy::catchUp);
            assertThat(read(record, PartTable.RESULTS, fromMs, Long.MAX_VALUE))
                    .containsExactlyElementsOf(
                            read(witnesses.get(0).record(), PartTable.RESULTS, fromMs, Long.MAX_VALUE));
        } catch (KestrelException refused) {
            assertThat(refused).hasMessageNotContaining("null");
        }
        askForABook(copies, fromMs);
    }

    private void askForABook(List<RequestSource> copies, long timeMs) {
        int instrument = random.nextInt(TestVenue.INSTRUMENTS.size());
        var book = new PastBook(TestVenue.INSTRUMENTS.get(instrument), timeMs);
        Runnable undrained = () -> {
            throw new KestrelException("the venue is busy");
        };
        try {
            book.add(new RequestRecord(copies), undrained, generation -> false);
            book.add(witnesses.get(1).record(), undrained, generation -> false);
        } catch (KestrelException refused) {
            return;
        }
        List<Map<Long, BigInteger>> sides = requireNonNull(venue.books.get(timeMs));
        assertThat(List.of(book.levels(true), book.levels(false)))
                .as("the book at %d", timeMs)
                .isEqualTo(sides.subList(2 * instrument, 2 * instrument + 2));
    }

    /** Once the faults stop, every ledger gets what any copy has. */
    private void assertAllMeet() throws IOException {
        for (Shelf backup : backups) {
            restore(backup, 0);
        }
        Set<Row> all = new HashSet<>();
        for (TestCopy ledger : ledgers) {
            all.addAll(rowsOn(ledger.shelf));
        }
        RequestSource[] everyone =
                ledgers.stream().map(copy -> copy.shelf.source()).toArray(RequestSource[]::new);
        for (int round = 0; round < 2; round++) {
            venue.refuse(false, 1);
            venue.command(1, new OmsCall.SealRequests());
            for (TestCopy ledger : ledgers) {
                ledger.catchUp(everyone).recorder.forgetDamaged();
                curate(ledger, everyone);
            }
        }
        var comparison = new CopyComparison();
        for (TestCopy ledger : ledgers) {
            assertThat(rowsOn(ledger.shelf)).containsAll(due(all));
            comparison.add(ledger.shelf.folder.toString(), ledger.shelf.source());
        }
        assertThat(comparison.faults()).isEmpty();
    }

    private static List<long[]> read(RequestRecord record, PartTable table, long fromMs, long toMs) {
        List<long[]> rows = new ArrayList<>();
        new AccountRecord(record, ACCOUNT).read(table, OptionalLong.of(fromMs), toMs, rows::add);
        // A branch that the cluster lost may have had a census.
        rows.removeIf(row -> table == PartTable.RESULTS && Results.isCensus(row));
        return rows;
    }

    /** What a folder's sound files have, whether or not they join. */
    private Set<Row> rowsOn(Shelf shelf) throws IOException {
        var disk = new Shelf(shelf.folder.resolve("..").normalize(), "cluster", 1);
        RequestSource source = disk.stopped();
        Set<Row> rows = new HashSet<>();
        for (Part part : RequestRecord.partsOf(source, Point.START, 0)) {
            Path file = part.fileIn(disk.folder, PartTable.REQUESTS);
            if (!part.sealed()) {
                rows.addAll(rowsOf(source, part));
            } else if (sealedRows.containsKey(file) || disk.checkSealed(part)) {
                rows.addAll(sealedRows.computeIfAbsent(file, unread -> rowsOf(source, part)));
            }
        }
        return rows;
    }

    private static List<Row> rowsOf(RequestSource source, Part part) {
        var scan = new Question.Scan(
                part, PartTable.REQUESTS, new Question.Filter(ACCOUNT, 0), 0, Question.Scan.MOST_ROWS);
        return Question.Rows.CODEC.decode(source.ask(scan)).decode(PartTable.REQUESTS).stream()
                .map(RecordPropertyTest::rowOf)
                .toList();
    }

    private Set<Row> due(Set<Row> rows) {
        return rows.stream()
                .filter(row -> row.timeMs >= venue.timeMs - RETENTION_DAYS * 24 * HOUR_MS)
                .collect(Collectors.toSet());
    }

    private static Row rowOf(long[] row) {
        return new Row(RequestTable.TIME.of(row), RequestTable.REQUEST.of(row));
    }

    private List<Row> sent() {
        List<Row> rows = new ArrayList<>();
        for (Map.Entry<Request, Long> sent : venue.sent) {
            if (sent.getKey().account == ACCOUNT) {
                rows.add(new Row(sent.getValue(), sent.getKey().number));
            }
        }
        return rows;
    }

    private Point end() {
        return venue.upstream(1).state().end();
    }

    /** Each is away now and then. */
    private RequestSource[] peersOf(TestCopy own) {
        return ledgers.stream()
                .filter(other -> other != own)
                .map(other -> random.nextInt(5) == 0 ? TestCopy.AWAY : other.shelf.source())
                .toArray(RequestSource[]::new);
    }

    private interface Chore {
        void run() throws IOException;
    }

    private void restart(int number, Chore whileStopped) throws IOException {
        ledgers.get(number).recorder.close();
        whileStopped.run();
        ledgers.set(number, open(number));
        ledgers.get(number).recorder.copyNext(List.of());
    }

    private TestCopy open(int number) {
        return new TestCopy(venue, folder.resolve("ledger" + number), 1);
    }
}
