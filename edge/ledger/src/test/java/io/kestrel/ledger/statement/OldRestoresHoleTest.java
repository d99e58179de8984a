package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Backfill;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Mender;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Export;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.platform.Address;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** 0.6.0 restored a backup while its ledgers lacked a later transfer, and had the rows that followed it. The databases are real. */
class OldRestoresHoleTest {
    private static final LocalDate MONDAY = LocalDate.parse("2027-01-04");
    private static final String CHANGES = "changes-1";
    private static final String CLUSTER = "test";

    @TempDir
    Path folder;

    private final ModelVenue venue = new ModelVenue(1, MONDAY.toEpochDay() * Draft.DAY_MS + 1_000, new Random(1));
    private int ledgersMade;

    private Gap hole;

    /** From after the transfer, and before the restore. */
    private ModelLedger laterBackup;

    /** As a ledger holds the record that had the transfer at the restore. */
    private ModelLedger withTransfer;

    private RecordSource withHole;

    @BeforeEach
    void restoreAsRelease060() {
        ModelVenue.State backup = venue.save();
        venue.transfer();
        hole = new Gap(
                requireNonNull(backup.ends.get(CHANGES)),
                requireNonNull(venue.save().ends.get(CHANGES)),
                Gap.Cause.UNPROVED);
        laterBackup = new ModelLedger(venue, folder);
        laterBackup.postAll();
        venue.nowMs += 1_000;
        venue.closeDays();

        withTransfer = new ModelLedger(venue, folder);
        withTransfer.postAll();
        var start = Generations.founding(2);
        venue.save()
                .ends
                .forEach((stream, end) -> withTransfer.addOldGap(stream, new Gap(end, start, Gap.Cause.RESTORE)));
        venue.restore(backup, List.of());
        venue.nowMs += Draft.DAY_MS;
        venue.closeDays();
        withTransfer.postAll();
        withHole = (stream, afterId) -> stream.equals(CHANGES)
                        && afterId >= hole.from().id()
                        && afterId < hole.to().id()
                ? new Piece.Missing(hole)
                : withTransfer.read(stream, afterId);
        assertThat(monday(withHole)).isNotEqualTo(monday(withTransfer));
    }

    @Test
    void theDayFailsWhileAnEmptiedLedgerHasTheHolesRowsAndIsTheSameOnceItIsEmptiedAgain() throws Exception {
        Ledger kept = new Ledger().load(withHole);
        Ledger emptied = new Ledger().load(laterBackup);
        assertRefused(emptied, kept);

        emptied.load(new Copies(List.of(kept))).mend(kept);
        kept.mend(emptied);
        assertRefused(emptied, kept);
        assertRefused(emptied);

        Ledger again = new Ledger().jump().mend(kept);
        assertThat(monday(again, kept)).isEqualTo(monday(again)).isEqualTo(monday(withHole));
    }

    @Test
    void mendingGivesNoLedgerTheJumpsCauseWithoutItsHole() throws Exception {
        Ledger emptied = new Ledger().load(laterBackup).jump().mend(new Ledger().load(withHole));

        assertRefused(emptied);
    }

    @Test
    void norDoesABackupThatWasTakenMeanwhile() throws Exception {
        var both = new Copies(List.of(new Ledger().load(laterBackup), new Ledger().load(withHole)));

        assertRefused(new Ledger().load(both));
    }

    @Test
    void rowsThatOneLedgerHadAtTheRestoreCountAndAreCopied() throws Exception {
        Ledger stale = new Ledger().load(withHole);
        Ledger mended = new Ledger().load(withTransfer);
        assertThat(monday(stale, mended)).isEqualTo(monday(withTransfer));

        assertThat(monday(stale.mend(mended))).isEqualTo(monday(withTransfer));
    }

    private void assertRefused(RecordSource... ledgers) {
        assertThatThrownBy(() -> monday(ledgers)).hasMessageContaining("empty any ledger");
    }

    private List<DailyStatement.Line> monday(RecordSource... ledgers) {
        List<DailyStatement.Line> lines = new ArrayList<>();
        new DailyStatement(MONDAY, ZoneOffset.UTC, Instant.ofEpochMilli(venue.nowMs), lines::add)
                .write(new Copies(List.of(ledgers)), 1, DailyStatement.EVERY_ACCOUNT);
        return lines;
    }

    private final class Ledger implements RecordSource {
        private final String name = "ledger-" + ++ledgersMade;
        private final Database database = Database.of(new NodeConfig(
                name, NodeConfig.LEDGER, new Address("", 0), folder, 64, "jdbc:sqlite:" + folder.resolve(name)));

        /** As {@code restore --record-only} does, with a backup of this source. */
        Ledger load(RecordSource source) throws IOException, SQLException {
            for (String stream : venue.streams) {
                var file = new ByteArrayOutputStream();
                Position last = source.positionAt(stream, source.lastId(stream)).orElseThrow();
                Export.write(source, stream, last, file);
                try (var backfill = new Backfill(database, CLUSTER, stream)) {
                    backfill.load(new ByteArrayInputStream(file.toByteArray()), last);
                }
            }
            return this;
        }

        /** It posts what the bus has, which starts with the restore. */
        Ledger jump() throws SQLException {
            for (String stream : venue.streams) {
                try (var backfill = new Backfill(database, CLUSTER, stream)) {
                    backfill.skipTo(Generations.founding(2));
                    backfill.copy(withTransfer, Generations.start(2), withTransfer.lastId(stream));
                }
            }
            return this;
        }

        Ledger mend(Ledger peer) {
            for (String stream : venue.streams) {
                try (var tables = new Tables(database, CLUSTER)) {
                    var mender = new Mender(tables, new Copies(List.of(peer)), stream);
                    mender.hurry();
                    while (mender.step()) {}
                    assertThat(mender.unmended()).isEmpty();
                }
            }
            return this;
        }

        @Override
        public Piece read(String stream, long afterId) {
            try (var tables = new Tables(database, CLUSTER)) {
                return tables.in(stream, posted -> posted.read(afterId));
            } catch (SQLException e) {
                throw new KestrelException(e.toString(), e);
            }
        }
    }
}
