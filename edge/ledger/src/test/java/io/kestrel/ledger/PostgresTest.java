package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.testkit.PortBlock;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Runs a server of its own from Debian's or Ubuntu's package. Without one it is skipped, except in CI. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PostgresTest extends MendingContract {
    private static final Path INSTALLED = Path.of("/usr/lib/postgresql");

    private final Path home = Path.of(System.getProperty("java.io.tmpdir"), "kestrel-postgres-" + UUID.randomUUID());
    private Path programs = INSTALLED;
    private int port;

    @BeforeAll
    void startServer() throws Exception {
        assumeTrue(Files.isDirectory(INSTALLED) || System.getenv("CI") != null, "PostgreSQL is not installed");
        try (Stream<Path> versions = Files.list(INSTALLED)) {
            programs = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
        }
        port = PortBlock.onePort();
        run("initdb", home, "--no-sync", "--auth=trust", "--username=ledger");
        control("start");
    }

    @AfterAll
    void stopServer() throws Exception {
        if (port != 0) {
            control("stop");
            IoUtil.delete(home.toFile(), false);
        }
    }

    @BeforeEach
    void emptyDatabase() throws SQLException {
        execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    }

    @Override
    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=ledger";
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

    @Test
    void aPredecessorThatFellSilentInTheMiddleOfABatchIsCutOff() throws SQLException {
        postThrough(10);
        try (Connection dead = Database.at(url()).connect();
                Poster poster = poster(CLUSTER, 31)) {
            Sql.update(dead, "UPDATE cursors SET id = id");
            // As in a batch, the session is active and waits for its client.
            dead.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY marks FROM STDIN");

            assertTimeoutPreemptively(Duration.ofSeconds(50), () -> stepUntil(poster, 31));
        }
        assertThat(audit()).isEqualTo(whole(31));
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
    void aFrozenHostThatComesFirstInTheUrlIsPassedOver() throws Exception {
        try (var frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Database both =
                    Database.at(url().replace("//", "//127.0.0.1:" + frozen.getLocalPort() + ",") + "&sslmode=disable");

            assertTimeoutPreemptively(
                    Duration.ofSeconds(30), () -> both.connect().close());
        }
    }

    @Test
    void aWellFormedUrlMayHoldAnyPassword() throws SQLException {
        String settings = "&password=a=;?@/password=%26&options=-c%20work_mem=8MB&sslmode=disable&";
        try (Connection connection = Database.at(url() + settings).connect()) {
            assertThat(connection.isValid(0)).isTrue();
        }
    }

    private void control(String action) throws Exception {
        control(action, home, port);
    }

    private void control(String action, Path home, int port) throws Exception {
        String options = "-p " + port + " -c listen_addresses=127.0.0.1 -c unix_socket_directories=";
        run("pg_ctl", home, action, "--wait", "--mode=immediate", "--log=" + home.resolve("log"), "-o", options);
    }

    /** PostgreSQL refuses to run as root. */
    private void run(String program, Path folder, String... arguments) throws Exception {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(List.of("runuser", "-u", "postgres", "--"));
        }
        command.addAll(List.of(programs.resolve(program).toString(), "-D", folder.toString()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(programs.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
