package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.GeneratedBus;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Trade;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What must hold on every database. */
@Timeout(120)
abstract class PostingContract {
    static final String CLUSTER = "test";
    static final String TRADES = "trades-1";
    static final RecordSource NOBODY = new Copies(List.of());

    @TempDir
    Path folder;

    /** The same empty database throughout one test. */
    abstract String url();

    @Test
    void postsEveryFieldOfEveryTrade() throws SQLException {
        postThrough(10_000);

        try (Connection connection = Database.at(url()).connect();
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT * FROM trades ORDER BY id")) {
            for (long id = 1; id <= 10_000; id++) {
                Trade trade = GeneratedBus.trade(id);
                assertThat(row.next()).isTrue();
                assertThat(new long[] {
                            row.getLong("oms_group"), row.getLong("id"), row.getLong("matching_group"),
                            row.getLong("result_id"), row.getLong("instrument"), row.getLong("buyer"),
                            row.getLong("seller"), row.getLong("price"), row.getLong("quantity")
                        })
                        .containsExactly(
                                1,
                                id,
                                1,
                                trade.resultId,
                                trade.instrument,
                                trade.buyer,
                                trade.seller,
                                trade.price,
                                trade.quantity);
                assertThat(row.getLong("time_ms")).isEqualTo(trade.timeMs);
                assertThat(row.getLong("buyer_request")).isEqualTo(trade.buyerRequest);
                assertThat(row.getLong("seller_request")).isEqualTo(trade.sellerRequest);
                assertThat(row.getString("taker_side"))
                        .isEqualTo(trade.timeMs == 0 ? null : trade.takerBuys ? "buy" : "sell");
                assertThat(row.getString("trade_id")).isEqualTo((trade.timeMs == 0 ? "1-1-" : "2-1-") + 3 * id);
            }
            assertThat(row.next()).isFalse();
        }
    }

    @Test
    void twoLedgersThatAreKilledAtRandomPostEachTradeOnce() throws Exception {
        var random = new SplittableRandom(11);
        for (int round = 0; round < 4; round++) {
            List<Process> ledgers = List.of(startLedger(), startLedger());
            try {
                long confirmedId = 0;
                for (Process ledger : ledgers) {
                    confirmedId = Math.max(
                            confirmedId, Long.parseLong(ledger.inputReader().readLine()));
                    // Chooses where in a transaction the kill falls.
                    Thread.sleep(random.nextInt(100));
                    ledger.destroyForcibly().waitFor();
                }
                // A dead ledger's commit may still be on its way, and holds this row until it ends.
                execute("UPDATE cursors SET id = id");
                Audit audit = audit();
                assertThat(audit.fault()).isEmpty();
                assertThat(audit.cursor())
                        .isEqualTo(GeneratedBus.positionOf(audit.cursor().id()));
                assertThat(rows()).isEqualTo(audit.cursor().id()).isGreaterThanOrEqualTo(confirmedId);
            } finally {
                ledgers.forEach(Process::destroyForcibly);
            }
        }
    }

    @Test
    void theLedgerThatLosesARacePostsNothing() throws SQLException {
        try (Tables first = tables();
                Tables second = tables()) {
            assertThat(post(first, GeneratedBus.block(Position.START, 10))).isTrue();
            assertThat(post(second, GeneratedBus.block(Position.START, 300))).isFalse();
        }

        assertThat(rows()).isEqualTo(10);
    }

    @Test
    void aFailedInsertLeavesTheCursorAndIsTriedAgain() throws SQLException {
        postThrough(100);
        execute("CREATE UNIQUE INDEX obstacle ON trades (oms_group) WHERE id IN (1, 150)");

        try (Poster poster = poster(CLUSTER, 200)) {
            Poster.Progress stuck = poster.step();
            assertThat(stuck.trouble()).containsIgnoringCase("unique");
            assertThat(stuck.trouble().length()).isLessThan(300);
            assertThat(stuck.held()).isFalse();
            assertThat(audit().cursor().id()).isEqualTo(100);

            execute("DROP INDEX obstacle");
            stepUntil(poster, 200);
        }
        assertThat(rows()).isEqualTo(200);
    }

    @Test
    void theAuditFindsChangedAndMissingRows() throws SQLException {
        postThrough(25_000);
        assertThat(audit()).isEqualTo(whole(25_000));

        execute("UPDATE trades SET quantity = quantity + 1 WHERE id = 12345");
        assertThat(audit().fault()).contains("IDs 12,289 to 16,384");
        execute("DELETE FROM trades WHERE id = 77");
        assertThat(audit().fault()).contains("IDs 1 to 4,096");
    }

    @Test
    void aStreamWithAnotherHistoryIsNotPosted() throws SQLException {
        postThrough(100);
        execute("UPDATE cursors SET checksum = 1");

        try (Poster poster = poster(CLUSTER, 200)) {
            assertThat(poster.step().trouble()).contains("differs from what was read before");
        }
        assertThat(rows()).isEqualTo(100);
    }

    @Test
    void anotherClustersDatabaseIsRefused() throws SQLException {
        postThrough(100);

        try (Poster poster = poster("other", 200)) {
            assertThat(poster.step().trouble()).isEqualTo("the database belongs to cluster test, not other");
        }
        assertThat(rows()).isEqualTo(100);
    }

    Poster poster(String cluster, long lastId) {
        return new Poster(new Tables(Database.at(url()), cluster), new GeneratedBus(lastId, 0), NOBODY, TRADES);
    }

    void postThrough(long id) {
        try (Poster poster = poster(CLUSTER, id)) {
            for (Poster.Progress now = poster.step(); now.cursor().id() < id; now = poster.step()) {
                assertThat(now.trouble()).isEmpty();
            }
        }
    }

    Audit audit() throws SQLException {
        try (Tables tables = tables()) {
            return Audit.take(tables, TRADES);
        }
    }

    void execute(String sql) throws SQLException {
        Database database = Database.at(url());
        try (Connection connection = database.connect();
                Statement statement = connection.createStatement()) {
            // Under a serializable default, an update that has waited for another's commit would fail.
            database.begin(connection);
            statement.execute(sql);
            connection.commit();
        }
    }

    Tables tables() {
        return new Tables(Database.at(url()), CLUSTER);
    }

    static Audit whole(long lastId) {
        return new Audit(TRADES, GeneratedBus.positionOf(lastId), lastId, List.of(), "");
    }

    static boolean post(Tables tables, Block block) throws SQLException {
        return tables.in(TRADES, posted -> posted.post(List.of(block)));
    }

    /** Returns all that the steps said. */
    static String stepUntil(Poster poster, long id) {
        StringBuilder said = new StringBuilder();
        Poster.Progress now;
        do {
            now = poster.step();
            said.append(now.incident()).append(now.trouble());
        } while (now.cursor().id() != id || !now.trouble().isEmpty());
        return said.toString();
    }

    List<String> column(String query) throws SQLException {
        try (Connection connection = Database.at(url()).connect()) {
            return Sql.list(connection, query, row -> String.valueOf(row.getString(1)));
        }
    }

    private long rows() throws SQLException {
        return Long.parseLong(column("SELECT COUNT(*) FROM trades").get(0));
    }

    private Process startLedger() throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + folder,
                        "-cp",
                        System.getProperty("java.class.path"),
                        PosterMain.class.getName(),
                        url())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
