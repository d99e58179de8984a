package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Recorded.Point;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger replaces a short part with a longer one while somebody reads the record. */
final class ReplacedPartsTest {
    @TempDir
    Path folder;

    private final TestVenue venue = new TestVenue(1, 5);

    @Test
    void aComparisonReadsThePartsThatItListed() throws IOException {
        Copies copies = oneWithAShortPart();
        var comparison = new CopyComparison();
        comparison.add("ledger-1", copies.late.shelf.source());
        comparison.add("ledger-2", copies.whole.shelf.source());

        copies.replace();

        assertThat(comparison.faults()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aComparisonFindsNoDamageWhenThatHappensBetweenItsQuestions(int questions) {
        Copies copies = oneWithAShortPart();
        var comparison = new CopyComparison();

        comparison.add("ledger-1", copies.replacingAfter(questions));
        comparison.add("ledger-2", copies.whole.shelf.source());

        assertThat(comparison.faults()).isEmpty();
        assertThat(copies.late.shelf.sealedParts()).doesNotContain(copies.shortPart);
    }

    @Test
    void aReaderOfTheOnlyCopyGetsTheRowsThatItListed() {
        Copies copies = oneWithAShortPart();
        var record = new RequestRecord(List.of(copies.replacingAfter(1)));
        List<Long> timesMs = new ArrayList<>();

        record.scan(
                record.chain(Point.START, 0).stretches.get(0),
                PartTable.REQUESTS,
                Question.Filter.ALL,
                row -> timesMs.add(RequestTable.TIME.of(row)));

        assertThat(timesMs)
                .isEqualTo(venue.sent.stream().limit(5).map(Map.Entry::getValue).toList());
    }

    @Test
    void aSpoolIsStillReadOnceAPartThatStartsEarlierHoldsIt() throws IOException {
        venue.refuse(false, 5);
        TestCopy whole = copy("whole").catchUp();
        venue.trim(1);
        venue.elect();
        venue.refuse(false, 5);
        TestCopy late = copy("late").catchUp();
        RequestRecord record = late.record();
        Stretch spool = record.chain(Point.START, 0).stretches.get(0);
        seal();
        whole.catchUp();
        late.catchUp().curate(1, venue.timeMs, whole.shelf.source());
        assertThat(late.shelf.sealedParts()).isEqualTo(whole.shelf.sealedParts());

        List<long[]> rows = new ArrayList<>();
        record.scan(spool, PartTable.REQUESTS, Question.Filter.ALL, rows::add);

        assertThat(rows).hasSize(5);
    }

    @Test
    void theReplacedPartIsNotListedAndItsFilesGoWhenTheLedgerStops() throws IOException {
        Copies copies = oneWithAShortPart();
        copies.replace();
        assertThat(RequestRecord.partsOf(copies.late.shelf.source(), Point.START, 0))
                .doesNotContain(copies.shortPart);
        assertThat(namesIn("late", ".parquet")).isEqualTo(namesIn("whole", ".parquet"));

        copies.late.recorder.close();

        assertThat(namesIn("late", Drafts.SUFFIX)).isEmpty();
    }

    @Test
    void itsFilesAlsoGoWithThePartThatReplacedIt() throws IOException {
        Copies copies = oneWithAShortPart();
        copies.replace();

        copies.late.shelf.delete(copies.late.shelf.sealedParts().first());

        assertThat(namesIn("late", Drafts.SUFFIX)).isEmpty();
    }

    @Test
    void aPartThatIsReallyGoneFailsWithEveryLedgersCause() throws IOException {
        Copies copies = oneWithAShortPart();
        Files.delete(copies.shortPart.fileIn(copies.late.shelf.folder, PartTable.REQUESTS));
        var record = new RequestRecord(List.of(copies.late.shelf.source(), copies.whole.shelf.source()));

        assertThatThrownBy(() -> record.describe(copies.shortPart))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("is missing")
                .hasMessageContaining("lacks the part of the record with IDs 1 to " + copies.shortPart.lastId());
    }

    @Test
    void aLedgerThatIsReadingItsFolderAgainSaysSo() {
        Copies copies = oneWithAShortPart();
        Shelf unread = new Shelf(folder.resolve("late"), "cluster", 1);

        assertThatThrownBy(() -> RequestRecord.describe(unread.source(), copies.shortPart))
                .hasMessageContaining("it has yet to read");
    }

    private record Copies(TestCopy whole, TestCopy late, Part shortPart, long nowMs) {
        void replace() throws IOException {
            late.curate(1, nowMs, whole.shelf.source());
            assertThat(late.shelf.sealedParts()).doesNotContain(shortPart);
        }

        RequestSource replacingAfter(int questions) {
            int[] asked = {0};
            return question -> {
                try {
                    if (asked[0]++ == questions) {
                        replace();
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return late.shelf.source().ask(question);
            };
        }
    }

    /** One ledger was away from the middle of a part until the stream had been trimmed. */
    private Copies oneWithAShortPart() {
        venue.refuse(false, 5);
        TestCopy late = copy("late").catchUp();
        for (int part = 0; part < 2; part++) {
            venue.refuse(false, 5);
            seal();
        }
        venue.refuse(false, 1);
        TestCopy whole = copy("whole").catchUp();
        venue.trim(1);
        late.catchUp(whole.shelf.source());
        Part shortPart = late.shelf.sealedParts().first();
        assertThat(whole.shelf.sealedParts()).doesNotContain(shortPart);
        return new Copies(whole, late, shortPart, venue.timeMs);
    }

    private List<String> namesIn(String copy, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve(copy))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    private void seal() {
        venue.command(1, new OmsCall.SealRequests());
    }

    private TestCopy copy(String name) {
        return new TestCopy(venue, folder.resolve(name), 1);
    }
}
