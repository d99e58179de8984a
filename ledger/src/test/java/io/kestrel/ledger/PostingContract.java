package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Position;
import io.kestrel.protocol.Trade;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What must hold on every database. */
@Timeout(120)
abstract class PostingContract {
    static final String CLUSTER = "test";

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
        try (TradeTable first = open();
                TradeTable second = open()) {
            assertThat(first.post(List.of(GeneratedBus.block(Position.START, 10))))
                    .isTrue();
            assertThat(second.post(List.of(GeneratedBus.block(Position.START, 300))))
                    .isFalse();
        }

        assertThat(rows()).isEqualTo(10);
    }

    @Test
    void aFailedInsertLeavesTheCursorAndIsTriedAgain() throws SQLException {
        postThrough(100);
        execute("INSERT INTO trades VALUES (1, 150, 0, 0, 0, 0, 0, 0, 0)");
        List<Long> commits = new ArrayList<>();

        try (Poster poster = new Poster(Database.at(url()), new GeneratedBus(200, 0, commits::add), CLUSTER, 1)) {
            Poster.Progress stuck = poster.step();
            assertThat(stuck.trouble()).containsIgnoringCase("unique");
            assertThat(stuck.trouble().length()).isLessThan(300);
            assertThat(audit().cursor().id()).isEqualTo(100);

            execute("DELETE FROM trades WHERE id = 150");
            while (commits.isEmpty()) {
                poster.step();
            }
        }
        assertThat(commits).containsExactly(200L);
        assertThat(rows()).isEqualTo(200);
    }

    @Test
    void theAuditFindsChangedAndMissingRows() throws SQLException {
        postThrough(25_000);
        assertThat(audit()).isEqualTo(new Audit("trades-1", GeneratedBus.positionOf(25_000), ""));

        execute("UPDATE trades SET quantity = quantity + 1 WHERE id = 12345");
        assertThat(audit().fault()).contains("checksum");
        execute("DELETE FROM trades WHERE id = 77");
        assertThat(audit().fault()).isEqualTo("trade 77 is missing");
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
        return new Poster(Database.at(url()), new GeneratedBus(lastId, 0, id -> {}), cluster, 1);
    }

    void postThrough(long id) {
        try (Poster poster = poster(CLUSTER, id)) {
            for (Poster.Progress now = poster.step(); now.cursor().id() < id; now = poster.step()) {
                assertThat(now.trouble()).isEmpty();
            }
        }
    }

    Audit audit() throws SQLException {
        try (TradeTable table = open()) {
            return table.audit();
        }
    }

    void execute(String sql) throws SQLException {
        try (Connection connection = Database.at(url()).connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
            connection.commit();
        }
    }

    private TradeTable open() throws SQLException {
        return TradeTable.open(Database.at(url()), CLUSTER, 1);
    }

    private long rows() throws SQLException {
        try (Connection connection = Database.at(url()).connect();
                Statement statement = connection.createStatement();
                ResultSet count = statement.executeQuery("SELECT COUNT(*) FROM trades")) {
            count.next();
            return count.getLong(1);
        }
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
