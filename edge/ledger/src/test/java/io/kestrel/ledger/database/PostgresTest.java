package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.kestrel.ledger.GeneratedBus;
import io.kestrel.ledger.Posting;
import io.kestrel.testkit.PortBlock;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class PostgresTest extends PostgresContract {
    @BeforeEach
    void emptyDatabase() throws SQLException {
        execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    }

    @Override
    String url() {
        return url(port, "postgres", "ledger");
    }

    @Test
    void tradesArePostedWithTheDriversSimpleQueriesToo() throws SQLException {
        var simple = new Tables(Database.at(url() + "&preferQueryMode=simple"), CLUSTER);
        try (Poster poster = new Poster(simple, new GeneratedBus(20_000, 0), NOBODY, TRADES)) {
            stepUntil(poster, 20_000);
        }
        assertThat(audit()).isEqualTo(whole(20_000));
    }

    @Test
    @Timeout(60)
    void aServerWhoseCommitsAreAllSlowIsStillACopy() throws Exception {
        postThrough(10);
        execute("""
                CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2.5); RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON cursors INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION dawdle()""");
        // Every step has something to post.
        try (var pair = new LedgerPair(folder, url(), "", new GeneratedBus(Integer.MAX_VALUE, 60_000_000))) {
            while (pair.releasedId.get() <= 10) {
                Thread.sleep(10);
            }

            assertThat(pair.releasedId.get())
                    .isLessThanOrEqualTo(audit().cursor().id());
        }
    }

    @Test
    @Timeout(120)
    void soIsOneThatTakesOverTwoSecondsToReadARow() throws Exception {
        // Every transaction asks for this.
        execute("""
                CREATE FUNCTION public.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql
                AS 'SELECT pg_catalog.pg_postmaster_start_time() FROM pg_sleep(2.5)'""");
        long startNs = System.nanoTime();

        try (var pair = new LedgerPair(folder, url() + "&currentSchema=public,pg_catalog", "")) {
            while (pair.releasedId.get() == 0) {
                Thread.sleep(10);
            }

            assertThat(System.nanoTime() - startNs).isGreaterThan(Posting.FRESH_NS);
            assertThat(pair.releasedId.get())
                    .isLessThanOrEqualTo(audit().cursor().id());
        }
    }

    @Test
    @Timeout(300)
    void soIsOneWhoseEveryAnswerTakesOverTwoSeconds() throws Exception {
        try (var link = new SlowLink(port);
                var pair = new LedgerPair(
                        folder,
                        url(link.port(), "postgres", "ledger"),
                        "",
                        new GeneratedBus(Integer.MAX_VALUE, 500_000_000))) {
            while (pair.releasedId.get() == 0) {
                Thread.sleep(10);
            }
            link.delayMs = 2_100;
            long quickId = audit().cursor().id();

            while (pair.releasedId.get() <= quickId) {
                Thread.sleep(10);
            }

            assertThat(pair.releasedId.get())
                    .isLessThanOrEqualTo(audit().cursor().id());
        }
    }

    @Test
    void postingResumesAfterTheServerCrashes() throws Exception {
        try (Poster poster = poster(CLUSTER, 300_000)) {
            long postedId = poster.step().cursor().id();

            control("stop");
            assertThat(poster.step().trouble()).isNotEmpty();
            control("start");

            assertThat(audit().cursor().id()).isEqualTo(postedId).isPositive();
            while (poster.step().cursor().id() < 300_000) {}
        }
        assertThat(audit()).isEqualTo(whole(300_000));
    }

    @Test
    void aFailoverToALaggingCopyIsNoticedAndMendedOnAQuietMarket() throws Exception {
        Path lagging = home.resolveSibling(home.getFileName() + "-lagging");
        postThrough(0);
        run(
                "pg_basebackup",
                lagging,
                "--no-sync",
                "--checkpoint=fast",
                "--dbname=" + url().substring("jdbc:".length()));
        try (Poster poster = poster(CLUSTER, 31)) {
            stepUntil(poster, 31);

            control("stop");
            IoUtil.delete(home.toFile(), false);
            Files.move(lagging, home);
            assertThat(poster.step().held()).isFalse();
            assertThat(mend(tables(), NOBODY)).isEmpty();
            control("start");

            assertThat(stepUntil(poster, 31)).contains("the database went back from ID 31 to 0");
        }
        assertThat(audit()).isEqualTo(whole(31));
    }

    @Test
    void aRoleThatCanCreateNothingPostsOnceTheTablesExist() throws SQLException {
        execute("CREATE ROLE clerk LOGIN; GRANT USAGE ON SCHEMA public TO clerk");
        createAsOf010();
        execute("GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO clerk");
        var asClerk = new Tables(Database.at(url().replace("user=ledger", "user=clerk")), CLUSTER);

        try (Poster poster = new Poster(asClerk, new GeneratedBus(20_000, 0), NOBODY, TRADES)) {
            assertThat(poster.step().trouble()).contains("must be owner", "kestrel ledger-schema");

            // The statements can be run twice.
            execute(String.join(";", Schema.forPostgresql()));
            execute(String.join(";", Schema.forPostgresql()));
            execute("GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO clerk");
            stepUntil(poster, 20_000);
        }
        assertThat(audit().fault()).isEmpty();
    }

    @Test
    void twoDatabasesOfOneServerAreOneCopy() throws SQLException {
        Database other = Database.at(url().replace("/postgres?", "/template1?").replace("127.0.0.1", "localhost"));
        try (Poster poster = poster(CLUSTER, 0);
                Connection connection = other.connect()) {
            assertThat(poster.step().server()).isNotEmpty().isEqualTo(other.server(connection));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fsync", "full_page_writes"})
    @Timeout(60)
    void aServerStopsBeingACopyWhileItWouldNotOutlastAPowerCut(String setting) throws SQLException {
        try (Poster poster = poster(CLUSTER, 31)) {
            stepUntil(poster, 31);
            administer(
                    "postgres", "ALTER SYSTEM SET " + setting + " = off", "DO 'BEGIN PERFORM pg_reload_conf(); END'");
            try {
                while (poster.step().held()) {}

                assertThat(poster.step().trouble()).contains("cannot count as a copy", setting + " off");
            } finally {
                administer("postgres", "ALTER SYSTEM RESET " + setting, "DO 'BEGIN PERFORM pg_reload_conf(); END'");
            }
            while (!poster.step().held()) {}
        }
        assertThat(audit()).isEqualTo(whole(31));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE marks SET UNLOGGED",
                "CREATE TABLE marks_1 () INHERITS (marks); CREATE UNLOGGED TABLE marks_2 () INHERITS (marks_1)",
                "ALTER TABLE marks RENAME TO hidden; CREATE VIEW marks AS TABLE hidden",
                """
                ALTER TABLE marks RENAME TO marks_1; ALTER TABLE marks_1 SET UNLOGGED;
                CREATE TABLE marks (LIKE marks_1 INCLUDING ALL) PARTITION BY LIST (oms_group);
                ALTER TABLE marks ATTACH PARTITION marks_1 DEFAULT"""
            })
    void aTableThatACrashCouldEmptyIsNoCopy(String change) throws SQLException {
        try (Poster poster = poster(CLUSTER, 31)) {
            stepUntil(poster, 31);
            execute(change);

            Poster.Progress progress = poster.step();

            assertThat(progress.held()).isFalse();
            assertThat(progress.trouble()).contains("must be ordinary tables", ": marks");
        }
    }

    @Test
    void norAreTemporaryTables() {
        var temporary = new Tables(Database.at(url() + "&currentSchema=pg_temp"), CLUSTER);
        try (Poster poster = new Poster(temporary, new GeneratedBus(31, 0), NOBODY, TRADES)) {
            assertThat(poster.step().trouble()).contains("must be ordinary tables", "trades");
        }
    }

    @Test
    void eachOfSeveralHostsHasItsOwnLineInThePasswordFileAndItsOwnError() throws Exception {
        administer("postgres", "CREATE ROLE guarded LOGIN PASSWORD 'hunter2'");
        Path rules = home.resolve("pg_hba.conf");
        Files.writeString(rules, "host all guarded 127.0.0.1/32 scram-sha-256\n" + Files.readString(rules));
        control("restart");
        String absent = "127.0.0.1:" + PortBlock.onePort();
        Database both =
                Database.at(url(port, "postgres", "guarded").replace("/postgres?", "," + absent + "/postgres?"));
        Path passwords = Files.writeString(folder.resolve("pgpass"), "");
        System.setProperty("org.postgresql.pgpassfile", passwords.toString());
        try {
            assertThatThrownBy(both::connect).hasMessageContainingAll("no password", absent + " refused");

            Files.writeString(passwords, "127.0.0.1:" + port + ":postgres:guarded:hunter2\n");
            Files.setPosixFilePermissions(passwords, PosixFilePermissions.fromString("rw-------"));
            both.connect().close();
        } finally {
            System.clearProperty("org.postgresql.pgpassfile");
        }
    }

    @Test
    void aRoleWithOnlyTheDocumentedRightsPostsAndSaysWhatItCannotDo() throws SQLException {
        administer("postgres", "CREATE DATABASE hardened", "CREATE ROLE junior LOGIN");
        administer(
                "hardened",
                String.join(";", Schema.forPostgresql()),
                "GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO junior",
                "REVOKE TEMPORARY ON DATABASE hardened FROM PUBLIC",
                "REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog, information_schema FROM PUBLIC",
                "GRANT SELECT ON pg_class, pg_inherits TO junior",
                "REVOKE ALL ON FUNCTION pg_terminate_backend, set_config, current_setting(text) FROM PUBLIC");
        var asJunior = new Tables(Database.at(url(port, "hardened", "junior")), CLUSTER);
        try (Poster poster = new Poster(asJunior, new GeneratedBus(10, 0), NOBODY, TRADES)) {
            assertThat(poster.step().trouble()).isEmpty();
            stepUntil(poster, 10);
        }

        try (Poster poster = new Poster(asJunior, new GeneratedBus(20_000, 0), NOBODY, TRADES)) {
            try (Connection holder =
                    Database.at(url(port, "hardened", "junior")).connect()) {
                Sql.update(holder, "UPDATE cursors SET id = id");

                assertThat(poster.step().trouble()).contains("another session holds a lock", "permission denied");
            }
            stepUntil(poster, 20_000);
            assertThat(Audit.take(asJunior, TRADES)).isEqualTo(whole(20_000));
            assertThat(mend(asJunior, NOBODY)).isEmpty();
        }
    }

    @Test
    void aStandbyThatComesFirstInTheUrlIsPassedOver() throws Exception {
        Path standby = home.resolveSibling(home.getFileName() + "-standby");
        int standbyPort = PortBlock.onePort();
        run(
                "pg_basebackup",
                standby,
                "--no-sync",
                "--checkpoint=fast",
                "-R",
                "--dbname=" + url().substring("jdbc:".length()));
        control("start", standby, standbyPort);
        var both = new Tables(Database.at(url().replace("//", "//127.0.0.1:" + standbyPort + ",")), CLUSTER);

        try (Poster poster = new Poster(both, new GeneratedBus(31, 0), NOBODY, TRADES)) {
            assertThat(poster.step().trouble()).isEmpty();
            stepUntil(poster, 31);
            try (Connection any = Database.at(url(standbyPort, "postgres", "ledger") + "&targetServerType=any")
                    .connect()) {
                assertThatThrownBy(() -> PostgresServer.nameOf(any)).hasMessageContaining("its server is a standby");
            }
        } finally {
            control("stop", standby, standbyPort);
            IoUtil.delete(standby.toFile(), false);
        }
        assertThat(audit()).isEqualTo(whole(31));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "//SERVER?user=ledger&password=hunter2",
                "//localhost?user=ledger&password=hunter2",
                "//SERVER/postgres/?user=ledger&password=hunter2",
                "//SERVER99/postgres?user=ledger&password=hunter2",
                "//ledger:hunter2@SERVER/postgres",
                "//SERVER/postgres&password=hunter2?user=ledger",
                "//SERVER/postgres?user=ledger;password=hunter2",
                "//SERVER/postgres?user=ledger&sslmode=disable?password=hunter2",
                "//SERVER/postgres?user=ledger&password=hunter2%"
            })
    void aMalformedUrlIsRefusedBeforeTheDriverCanRepeatItsPassword(String rest) {
        Database database = Database.at(PostgresDatabase.PREFIX + rest.replace("SERVER", "127.0.0.1:" + port));

        assertThatThrownBy(database::connect)
                .hasMessageContaining("jdbc_url must look like")
                .hasMessageNotContaining("hunter2")
                .hasNoCause();
    }

    @Test
    void aDatabaseThatCannotHoldEveryCharacterIsRefused() throws SQLException {
        try (Connection connection = DriverManager.getConnection(url())) {
            Sql.update(connection, "CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0");
        }

        assertThatThrownBy(Database.at(url().replace("/postgres?", "/latin?"))::connect)
                .hasMessageContaining("encoding is LATIN1");
    }

    @Test
    void allOfALedgersThreadsStayWithTheSecondHostWhenTheFirstReturns() throws Exception {
        Path second = home.resolveSibling(home.getFileName() + "-second");
        int secondPort = PortBlock.onePort();
        run("initdb", second, "--no-sync", "--auth=trust", "--username=ledger");
        control("start", second, secondPort);
        Database both = Database.at(
                url().replace("/postgres?", ",127.0.0.1:" + secondPort + "/postgres?") + "&hostRecheckSeconds=0");
        try (var idle = new Tables(both, CLUSTER);
                var later = new Tables(both, CLUSTER);
                var poster = new Poster(new Tables(both, CLUSTER), new GeneratedBus(31, 0), NOBODY, TRADES)) {
            assertThat(Audit.extent(idle, TRADES).cursor().id()).isZero();
            administer("template1", "ALTER DATABASE postgres ALLOW_CONNECTIONS false");
            try {
                stepUntil(poster, 31);
            } finally {
                administer("template1", "ALTER DATABASE postgres ALLOW_CONNECTIONS true");
            }

            assertThat(Audit.take(later, TRADES)).isEqualTo(whole(31));
            assertThat(Audit.take(idle, TRADES)).isEqualTo(whole(31));
        } finally {
            control("stop", second, secondPort);
            IoUtil.delete(second.toFile(), false);
        }
    }

    @Test
    void aFrozenHostThatComesFirstInTheUrlIsPassedOver() throws Exception {
        try (var frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Database both =
                    Database.at(url().replace("//", "//127.0.0.1:" + frozen.getLocalPort() + ",") + "&sslmode=disable");

            assertTimeoutPreemptively(
                    Duration.ofSeconds(30), () -> both.connect().close());
        }
    }

    @Test
    void aServerThatStopsReadingDuringACopyIsGivenUp() throws SQLException {
        try (Connection connection = Database.at(url()).connect()) {
            Sql.update(connection, "CREATE TEMP TABLE stuck (line text CHECK (pg_sleep(120)::text = ''))");
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY stuck FROM STDIN");
            connection.setNetworkTimeout(Runnable::run, 1_000);
            byte[] lines = "line\n".repeat(200_000).getBytes(StandardCharsets.UTF_8);

            assertTimeoutPreemptively(
                    Duration.ofSeconds(50),
                    () -> assertThatThrownBy(() -> {
                                for (int megabytes = 0; megabytes < 1_000; megabytes++) {
                                    copy.writeToCopy(lines, 0, lines.length);
                                }
                            })
                            .isInstanceOf(SQLException.class));
        }
    }

    @Test
    void aWellFormedUrlMayHoldAnyPassword() throws SQLException {
        String settings = "&password=a=;?@/password=%26&options=-c%20work_mem=8MB&sslmode=disable&";
        try (Connection connection = Database.at(url() + settings).connect()) {
            assertThat(connection.isValid(0)).isTrue();
        }
    }
}
