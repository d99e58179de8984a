package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.GeneratedBus;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Export;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.Trade;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a ledger comes to hold the whole record again, on every database. */
abstract class MendingContract extends PostingContract {
    private static final RecordSource AWAY = (stream, afterId) -> {
        throw new KestrelException("ledger-3 does not answer");
    };

    @Test
    void anOldLedgerCopiesWhatTheBusHasTrimmed() throws SQLException {
        postThrough(5_000);

        catchUp(30_000, 25_000, new Copies(List.of(AWAY, peerWith(100), peerWith(26_000))));

        assertThat(audit()).isEqualTo(whole(30_000));
    }

    @Test
    void aHoleInTheMiddleOfTheBusIsCopiedToo() throws SQLException {
        var bus = new GeneratedBus(300, 0).withHoleBefore(100);
        try (Poster alone = new Poster(tables(), bus, AWAY, TRADES);
                Poster helped = new Poster(tables(), bus, peerWith(200), TRADES)) {
            assertThat(alone.step().trouble()).isEqualTo("the topic lacks IDs");
            stepUntil(helped, 300);
        }
        assertThat(audit()).isEqualTo(whole(300));
    }

    @Test
    void aLedgerWaitsForOneThatMayHaveTheRecord() throws SQLException {
        var bus = new GeneratedBus(200, 0).trimmedThrough(100);
        try (Poster poster = new Poster(tables(), bus, new Copies(List.of(peerWith(0), AWAY)), TRADES)) {
            poster.step();
            assertThat(poster.step().trouble())
                    .isEqualTo("waiting for a ledger that has ID 1: ledger-3 does not answer");
        }
        assertThat(audit()).isEqualTo(whole(0));
    }

    @Test
    void whatNobodyHasIsRecordedAsLostAndFilledWhenItTurnsUp() throws SQLException {
        catchUp(20_000, 15_000, peerWith(5_000));
        assertThat(audit().rows()).isEqualTo(10_000);
        assertThat(audit().gaps()).containsExactly(gap(5_000, 15_000, Gap.Cause.LOST));

        try (Tables tables = tables()) {
            assertThat(mend(tables, AWAY)).contains("IDs 5001 to 15000 are lost");
            assertThat(mend(tables, peerWith(9_000))).contains("IDs 9001 to 15000 are lost");
            assertThat(mend(tables, peerWith(20_000))).isEmpty();
        }
        assertThat(audit()).isEqualTo(whole(20_000));
    }

    @Test
    void anAuditInManyRangesFindsWhatOneInASingleRangeDoes() throws SQLException {
        catchUp(60_000, 30_000, peerWith(5_000));
        assertThat(auditInRanges()).isEqualTo(audit()).returns(35_000L, Audit::rows);

        execute(
                "INSERT INTO trades (oms_group, id, matching_group, result_id, instrument, buyer, seller, price, quantity)"
                        + " VALUES (1, 20000, 1, 1, 1, 1, 1, 1, 1)");
        assertThat(auditInRanges().fault()).contains("it has 35001 rows");
        execute("UPDATE trades SET quantity = quantity + 1 WHERE id IN (40000, 45000, 59000)");
        assertThat(auditInRanges())
                .isEqualTo(audit())
                .extracting(Audit::fault)
                .asString()
                .contains("IDs 36,865 to 40,960");
    }

    private Audit auditInRanges() throws SQLException {
        try (Tables tables = tables()) {
            return new Auditor(tables, TRADES, Marks.SPAN).take();
        }
    }

    @Test
    void aLedgerWaitsForNobodyToReachTheStartOfAGeneration() throws SQLException {
        Position start = Generations.founding(2);
        var bus = new GeneratedBus(start.id() + 5, 0).trimmedThrough(start);
        try (Poster poster = new Poster(tables(), bus, new Copies(List.of(peerWith(0), AWAY)), TRADES)) {
            stepUntil(poster, start.id() + 5);
        }
        assertThat(audit().gaps()).containsExactly(new Gap(Position.START, start, Gap.Cause.JUMP));
    }

    @Test
    void whatAnotherCopyKnowsARestoreToHavePassedOverIsNotLost() throws SQLException {
        catchUp(300, 200, peerWith(50));
        Gap jump = gap(100, 150, Gap.Cause.RESTORE);
        RecordSource knowing = (stream, afterId) -> afterId >= 100 && afterId < 150
                ? new Piece.Missing(jump)
                : peerWith(afterId < 100 ? 100 : 300).read(stream, afterId);

        try (Tables tables = tables()) {
            assertThat(mend(tables, knowing)).isEmpty();
        }

        assertThat(audit().gaps()).containsExactly(jump);
    }

    @Test
    void rowsThatACutoffHidesAreNotLostAndAreStoredIfTheyTurnUp() throws SQLException {
        catchUp(300, 200, peerWith(50));
        long startId = Generations.start(2);
        Position start = new Position(startId, 0);
        try (Tables tables = tables()) {
            tables.in(Cutoff.STREAM, posted -> posted.skip(Gaps.between(Position.START, start)));
            Block opening = Histories.changes(
                    start,
                    Stream.<Change.Event>of(
                                    new Change.OpeningStarted(Change.Cause.RESTORE, 1),
                                    new Cutoff.Range(TRADES, 60, startId, Cutoff.Kind.UNKNOWN).line())
                            .map(event -> new Change(1, startId, 0, event))
                            .toList());
            tables.in(Cutoff.STREAM, posted -> posted.post(List.of(opening)));

            assertThat(mend(tables, peerWith(59))).contains("IDs 60 to 200 are lost");
            assertThat(mend(tables, peerWith(60))).isEmpty();
            assertThat(mend(tables, peerWith(300))).isEmpty();
        }
        assertThat(audit()).isEqualTo(whole(300));
    }

    @Test
    void theJumpOfAnEarlierReleasesRestoreGivesWayOnlyToAnotherLedgersLikeIt() throws Exception {
        postThrough(100);
        Position start = new Position(Generations.start(2), 0);
        Gap old = new Gap(GeneratedBus.positionOf(100), start, Gap.Cause.RESTORE);
        var ledger = new NodeConfig("ledger-1", "ledger", new Address("127.0.0.1", 1), folder, 64, url());
        try (Backfill backfill = new Backfill(ledger, CLUSTER, TRADES)) {
            backfill.passOver(new Piece.Missing(old));
            backfill.post(GeneratedBus.block(Position.START, 150));
        }
        assertThat(audit().gaps()).containsExactly(old);

        for (Gap.Cause cause : List.of(Gap.Cause.JUMP, Gap.Cause.UNPROVED)) {
            Gap theirs = new Gap(GeneratedBus.positionOf(150), start, cause);
            RecordSource peer = (stream, afterId) ->
                    afterId < 150 ? peerWith(150).read(stream, afterId) : new Piece.Missing(theirs);
            try (Tables tables = tables()) {
                assertThat(mend(tables, peer)).isEmpty();
            }
            assertThat(audit().gaps()).containsExactly(cause.isRestore() ? theirs : old);
        }
    }

    @Test
    void aCopyOfSuchAJumpThatStartsElsewhereStandsInForNoCutoff() throws Exception {
        postThrough(150);
        Position start = new Position(Generations.start(2), 0);
        var ledger = new NodeConfig("ledger-1", "ledger", new Address("127.0.0.1", 1), folder, 64, url());
        try (Backfill backfill = new Backfill(ledger, CLUSTER, TRADES)) {
            backfill.passOver(new Piece.Missing(new Gap(GeneratedBus.positionOf(100), start, Gap.Cause.RESTORE)));
        }
        assertThat(audit().gaps()).containsExactly(new Gap(GeneratedBus.positionOf(150), start, Gap.Cause.JUMP));
    }

    @Test
    void archivedRowsAreStillHeldAndADamagedOrLostFileIsReplaced(@TempDir Path archive) throws Exception {
        postThrough(22_000);
        try (Tables tables = archiving(archive)) {
            archiveThrough(tables, 21_000);
            assertThat(tables.<Long>in(TRADES, posted -> posted.firstRowAfter(0)))
                    .isEqualTo(20_481);
            assertThat(Audit.take(tables, TRADES)).isEqualTo(whole(22_000));

            Path file = archive.resolve("ledger-1/trades-1/2027-01-04.1-20480.messages");
            byte[] sound = Files.readAllBytes(file);
            byte[] damaged = sound.clone();
            damaged[sound.length / 2] ^= 1;
            for (byte[] bytes : List.of(damaged, new byte[0])) {
                Files.write(file, bytes);
                assertThat(Audit.take(tables, TRADES).fault()).contains("a row is missing");
                archiveThrough(tables, 21_000);
                assertThat(file).as("with no other ledger").hasBinaryContent(bytes);

                assertThat(mend(tables, peerWith(22_000))).isEmpty();
                assertThat(Audit.take(tables, TRADES)).isEqualTo(whole(22_000));
                archiveThrough(tables, 21_000);
                assertThat(file).hasBinaryContent(sound);
                assertThat(tables.<Long>in(TRADES, posted -> posted.rowsBetween(0, 20_480)))
                        .isZero();
            }
        }
    }

    @Test
    void rowsBesideAGapStayUntilItIsFilled(@TempDir Path archive) throws Exception {
        catchUp(22_000, 9_000, peerWith(5_000));
        try (Tables tables = archiving(archive)) {
            archiveThrough(tables, 22_000);
            assertThat(Audit.take(tables, TRADES)).returns("", Audit::fault).returns(18_000L, Audit::rows);
            assertThat(tables.<Long>in(TRADES, posted -> posted.rowsBetween(0, 20_480)))
                    .isEqualTo(8_192 - 4_000);

            assertThat(mend(tables, peerWith(22_000))).isEmpty();
            archiveThrough(tables, 22_000);
            assertThat(Audit.take(tables, TRADES)).isEqualTo(whole(22_000));
            assertThat(tables.<Long>in(TRADES, posted -> posted.rowsBetween(0, 20_480)))
                    .isZero();
        }
    }

    @Test
    void anEmptiedDatabaseGetsItsOldRowsFromTheArchive(@TempDir Path archive) throws Exception {
        postThrough(9_000);
        try (Tables tables = archiving(archive)) {
            archiveThrough(tables, 9_000);
        }
        try (Connection connection = Database.at(url()).connect()) {
            for (String table : List.of("trades", "marks", "cursors")) {
                Sql.update(connection, "DELETE FROM " + table);
            }
            connection.commit();
        }
        NodeConfig ledger = withArchive(archive);

        assertThat(new RetiredFiles(ledger, "another", Archive.of(ledger))
                        .read(TRADES, 0)
                        .unanswered())
                .contains("another cluster's");
        catchUp(9_000, 8_192, new RetiredFiles(ledger, CLUSTER, Archive.of(ledger)));
        assertThat(audit()).isEqualTo(whole(9_000));
    }

    private NodeConfig withArchive(Path archive) {
        return new NodeConfig(
                "ledger-1",
                NodeConfig.LEDGER,
                new Address("", 0),
                archive,
                64,
                url(),
                NodeConfig.Ports.NONE,
                Optional.of(new NodeConfig.Archive(archive, 1)),
                Optional.empty());
    }

    private Tables archiving(Path archive) {
        return new Tables(Database.of(withArchive(archive)), CLUSTER);
    }

    private static void archiveThrough(Tables tables, long lastId) throws IOException, SQLException {
        var archiver = new Archiver(tables, tables.database().archive(), CLUSTER);
        var days = new TreeMap<>(Map.of(lastId, LocalDate.parse("2027-01-04")));
        for (int files = 0; archiver.step(TRADES, days); files++) {
            assertThat(files).isLessThan(3);
        }
    }

    @Test
    void damagedRowsAreNeverHandedOnAndAreMended() throws SQLException {
        postThrough(22_000);
        for (String damage : List.of(
                "UPDATE trades SET price = 1 WHERE id = 12345",
                "UPDATE trades SET time_ms = time_ms + 1 WHERE id = 12345",
                "UPDATE trades SET taker_side = NULL WHERE id > 12288 AND taker_side = 'sell'",
                "DELETE FROM trades WHERE id > 12000",
                "UPDATE marks SET checksum = 7 WHERE id = 12288",
                "DELETE FROM marks",
                "DROP TABLE trades")) {
            execute(damage);
            try (Tables tables = tables()) {
                Piece piece = tables.in(TRADES, posted -> posted.read(12_344));
                assertThat(piece).as(damage).isInstanceOf(Piece.Missing.class);
                assertThat(mend(tables, peerWith(22_000))).as(damage).isEmpty();
            }
            assertThat(audit()).as(damage).isEqualTo(whole(22_000));
        }
    }

    @Test
    void aRowWhoseKeyWasChangedFailsTheAuditAndEndsUpOnceInItsPlace() throws SQLException {
        postThrough(100);
        for (String damage : List.of("id = 1000000", "id = -9", "oms_group = 3")) {
            execute("UPDATE trades SET " + damage + " WHERE id = 9");
            try (Tables tables = tables()) {
                mend(tables, NOBODY);
                assertThat(column("SELECT COUNT(*) FROM trades"))
                        .as("the only copy stays")
                        .containsExactly("100");
                mend(tables, peerWith(100));
            }
            assertThat(column("SELECT COUNT(*) FROM trades")).as(damage).containsExactly("100");
            assertThat(audit()).isEqualTo(whole(100));
        }
        execute("INSERT INTO trades (oms_group, id, matching_group, result_id, instrument, buyer, seller, price,"
                + " quantity) VALUES (1, 500, 1, 1, 1, 1, 1, 1, 1)");
        assertThat(audit().fault()).contains("that it has not posted");
    }

    @Test
    void aRangeIsLostOnlyOnceEveryLedgerHasSaidSo() throws SQLException {
        RecordSource lacking = (stream, afterId) -> new Piece.Missing(gap(0, 100, Gap.Cause.LOST));
        var bus = new GeneratedBus(200, 0).trimmedThrough(100);
        try (Poster poster = new Poster(tables(), bus, new Copies(List.of(lacking, AWAY)), TRADES)) {
            poster.step();
            assertThat(poster.step().trouble()).contains("ledger-3 does not answer");
        }
        assertThat(audit()).isEqualTo(whole(0));
    }

    @Test
    void whatOtherLedgersHoldIsCopiedWhileTheBusIsSilent() throws SQLException {
        try (Poster poster = new Poster(tables(), new GeneratedBus(0, 0), peerWith(300), TRADES)) {
            while (poster.step(300).cursor().id() < 300) {}
        }
        assertThat(audit()).isEqualTo(whole(300));
    }

    @Test
    void aLedgerCoversAnotherOnlyIfItLacksNothingThatTheOtherHas() throws SQLException {
        catchUp(300, 200, peerWith(100));
        try (Tables tables = tables()) {
            Audit gapped = Audit.extent(tables, TRADES);

            assertThat(List.of(whole(300), whole(301), gapped)).allMatch(other -> other.covers(gapped));
            assertThat(whole(299).covers(gapped)).isFalse();
            assertThat(gapped.covers(whole(100))).isTrue();
            assertThat(gapped.covers(whole(101))).isFalse();
        }
    }

    @Test
    void aDamagedOrDeletedCursorIsMended() throws SQLException {
        postThrough(5_000);
        execute("UPDATE cursors SET checksum = 1");
        try (Tables tables = tables()) {
            mend(tables, peerWith(6_000));
        }
        assertThat(audit()).isEqualTo(whole(5_000));

        execute("DELETE FROM cursors");
        catchUp(7_000, 6_000, peerWith(6_000));
        assertThat(audit()).isEqualTo(whole(7_000));
    }

    @Test
    void aDatabaseOf010OpensWholeAndAnswersItsOldQueries() throws SQLException {
        createAsOf010();
        String old =
                "SELECT SUM(id + result_id + buyer + seller + quantity) FROM trades WHERE oms_group = 1 AND id <= 9000";
        List<String> before = column(old);

        catchUp(12_000, 9_000, NOBODY);

        assertThat(audit())
                .isEqualTo(new Audit(
                        TRADES,
                        GeneratedBus.positionOf(12_000),
                        11_950,
                        List.of(gap(100, 150, Gap.Cause.RESTORE)),
                        ""));
        assertThat(column(old)).isEqualTo(before);
        assertThat(column("SELECT id FROM cursors")).containsExactly("12000");
        assertThat(column("SELECT trade_id FROM trades WHERE id IN (1, 12000) ORDER BY id"))
                .containsExactly("1-1-3", "2-1-36000");
        try (Connection connection = Database.at(url()).connect()) {
            assertThat(Sql.list(connection, "SELECT * FROM trades WHERE id = 7", row -> row.getLong(9)))
                    .containsExactly(GeneratedBus.trade(7).quantity);
        }
    }

    @Test
    void aMigrationDoesNotVouchForChangedRows() throws SQLException {
        createAsOf010();
        execute("UPDATE trades SET price = 1 WHERE id = 200");

        assertThat(audit().fault()).contains("IDs 151 to 9,000");
    }

    @Test
    void changesAreStoredForQueriesAndChecked() throws SQLException {
        Block changes = Histories.changes(Stream.<Change.Event>of(
                        new Change.OpeningStarted(Change.Cause.START),
                        new Change.SettledThrough(1, 5),
                        new Change.AssetDefined(Asset.named(0, "USD", 2)),
                        new Change.Listed(new Instrument(1, "BTC-USD", "0.01", "1", 1), Terms.PLAIN),
                        new Change.OpeningBalance(7, 0, Long.MAX_VALUE),
                        new Change.OpeningEnded(1),
                        new Change.Operated("operator", "transfer"),
                        new Change.Transferred("Ü'); --\0", 0, 1, 7, 0, -250),
                        new Change.Revoked(new Identity(Scope.READ, "risk", 2)))
                .map(event -> new Change(1_800_000_000_000L, 3, 1, event))
                .toList());
        try (Tables tables = tables()) {
            tables.in("changes-1", posted -> posted.post(List.of(changes)));

            assertThat(Audit.take(tables, "changes-1"))
                    .isEqualTo(new Audit("changes-1", changes.last(), 9, List.of(), ""));
            assertThat(column("SELECT name || ' ' || units FROM changes WHERE kind = 'transfer' AND account = 7"))
                    .containsExactly("Ü'); --? -250");
            assertThat(column("SELECT kind FROM changes WHERE kind = 'revocation'"))
                    .hasSize(1);

            execute("UPDATE changes SET units = -25 WHERE kind = 'transfer'");
            assertThat(Audit.take(tables, "changes-1").fault()).contains("IDs 1 to 9");
        }
    }

    @Test
    void anExportFillsWhatADatabaseLacksAndRemovesNothing() throws Exception {
        catchUp(6_000, 5_000, peerWith(100));
        var ledger = new NodeConfig("ledger-1", "ledger", new Address("127.0.0.1", 1), folder, 64, url());
        var file = new ByteArrayOutputStream();
        Position last = GeneratedBus.positionOf(10_000);
        Export.write(peerWith(10_500), TRADES, last, file);
        byte[] damaged = file.toByteArray();
        damaged[damaged.length / 2] ^= 1;

        try (Backfill backfill = new Backfill(ledger, CLUSTER, TRADES)) {
            assertThatThrownBy(() -> backfill.load(new ByteArrayInputStream(damaged), last))
                    .hasMessageContaining("damaged");
            backfill.load(new ByteArrayInputStream(file.toByteArray()), GeneratedBus.positionOf(9_000));
            assertThat(audit()).isEqualTo(whole(9_000));
            backfill.load(new ByteArrayInputStream(file.toByteArray()), GeneratedBus.positionOf(10_500));
            assertThat(audit()).as("the file ends where it was told to").isEqualTo(whole(10_000));

            postThrough(11_000);
            backfill.load(new ByteArrayInputStream(file.toByteArray()), last);
            assertThat(audit()).isEqualTo(whole(11_000));
        }
        assertThatThrownBy(() -> Export.write(peerWith(10), TRADES, GeneratedBus.positionOf(11), file))
                .hasMessageContaining("ID 11");
    }

    static RecordSource peerWith(int lastId) {
        return Histories.sourceOf(Map.of(
                TRADES, GeneratedBus.block(Position.START, lastId), Cutoff.STREAM, Histories.changes(List.of())));
    }

    /** Makes one pass, and returns what it could not mend. */
    static String mend(Tables tables, RecordSource peers) {
        var mender = new Mender(tables, peers, TRADES);
        mender.hurry();
        while (mender.step()) {}
        return mender.unmended();
    }

    /** The tables as 0.1.0 made them, with its trades and one gap. */
    void createAsOf010() throws SQLException {
        execute("""
                CREATE TABLE cursors (
                    oms_group INTEGER PRIMARY KEY, id BIGINT NOT NULL, checksum BIGINT NOT NULL,
                    cluster TEXT NOT NULL, format INTEGER NOT NULL)""");
        execute("""
                CREATE TABLE trades (
                    oms_group INTEGER NOT NULL, id BIGINT NOT NULL,
                    matching_group INTEGER NOT NULL, result_id BIGINT NOT NULL, instrument INTEGER NOT NULL,
                    buyer INTEGER NOT NULL, seller INTEGER NOT NULL, price BIGINT NOT NULL, quantity BIGINT NOT NULL,
                    PRIMARY KEY (oms_group, id))""" + (url().contains("sqlite") ? " WITHOUT ROWID" : ""));
        execute("""
                CREATE TABLE gaps (
                    oms_group INTEGER NOT NULL, from_id BIGINT NOT NULL, from_checksum BIGINT NOT NULL,
                    to_id BIGINT NOT NULL, to_checksum BIGINT NOT NULL, PRIMARY KEY (oms_group, from_id))""");
        execute("INSERT INTO cursors VALUES (1, " + columnsOf(GeneratedBus.LAST_OLD_ID) + ", 'test', 1)");
        execute("INSERT INTO gaps VALUES (1, " + columnsOf(100) + ", " + columnsOf(150) + ")");
        execute(IntStream.rangeClosed(1, GeneratedBus.LAST_OLD_ID)
                .filter(id -> id <= 100 || id > 150)
                .mapToObj(id -> {
                    Trade it = GeneratedBus.trade(id);
                    return "(1, %d, 1, %d, %d, %d, %d, %d, %d)"
                            .formatted(id, it.resultId, it.instrument, it.buyer, it.seller, it.price, it.quantity);
                })
                .collect(Collectors.joining(",", "INSERT INTO trades VALUES ", "")));
    }

    private void catchUp(long lastId, long trimmedId, RecordSource peers) {
        try (Poster poster =
                new Poster(tables(), new GeneratedBus(lastId, 0).trimmedThrough(trimmedId), peers, TRADES)) {
            stepUntil(poster, lastId);
        }
    }

    private static String columnsOf(long id) {
        return id + ", " + Sql.checksum(GeneratedBus.positionOf(id));
    }

    private static Gap gap(long afterId, long lastId, Gap.Cause cause) {
        return new Gap(GeneratedBus.positionOf(afterId), GeneratedBus.positionOf(lastId), cause);
    }
}
