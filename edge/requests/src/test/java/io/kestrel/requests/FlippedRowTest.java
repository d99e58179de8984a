package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.OmsCall;
import io.kestrel.requests.parquet.Column;
import io.kestrel.requests.parquet.ParquetReader;
import io.kestrel.requests.parquet.ParquetWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bit flips while a ledger seals a part, so that the file's own checksums are right. */
class FlippedRowTest {
    private static final PartTable TABLE = PartTable.REQUESTS;

    @TempDir
    Path folder;

    private final TestVenue venue = new TestVenue(1, 5);

    @Test
    void theCheckBeforeItIsInstalledFails() throws IOException {
        venue.refuse(false, 5);
        TestCopy copy = new TestCopy(venue, folder, 1).catchUp();
        Path spool = spool();
        long lastId = copy.recorder.end().id();

        try (Drafts drafts = copy.shelf.draft(spool, lastId)) {
            assertThat(copy.shelf.checkAgainst(spool, lastId, drafts).last().id())
                    .isEqualTo(lastId);
            flip(drafts.of(TABLE));

            assertThatThrownBy(() -> copy.shelf.checkAgainst(spool, lastId, drafts))
                    .hasMessageContaining("differs from");
        }
    }

    @Test
    void oneThatWasInstalledDiffersFromTheOtherLedgers() {
        venue.refuse(false, 5);
        venue.command(1, new OmsCall.SealRequests());
        var comparison = new CopyComparison();
        for (int ledger = 1; ledger <= 3; ledger++) {
            TestCopy copy = new TestCopy(venue, folder.resolve("ledger-" + ledger), 1).catchUp();
            if (ledger == 2) {
                copy.files(TABLE).forEach(FlippedRowTest::flip);
            }
            comparison.add("ledger-" + ledger, copy.shelf.source());
        }

        assertThat(comparison.faults()).singleElement().asString().contains("ledger-1 and ledger-2 differ");
    }

    private Path spool() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> Part.startOfSpool(file).isPresent())
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** Writes a file of requests again, with another price in its last row. It leaves one with no rows alone. */
    private static void flip(Path file) {
        List<long[]> columns = new ArrayList<>();
        try (ParquetReader reader = ParquetReader.open(file)) {
            if (reader.groups() == 0) {
                return;
            }
            for (Column column : TABLE.columns()) {
                columns.add(reader.read(0, column));
            }
            long[] prices = columns.get(RequestTable.PRICE.index());
            prices[prices.length - 1] ^= 4;
            try (var out = new ParquetWriter(file, TABLE.columns())) {
                for (int row : IntStream.range(0, prices.length).toArray()) {
                    out.add(columns.stream().mapToLong(values -> values[row]).toArray());
                }
                out.finish(reader.note());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
