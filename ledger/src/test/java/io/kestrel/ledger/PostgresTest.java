package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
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

/** Runs a server of its own from Debian's or Ubuntu's package. Without one it is skipped, except in CI. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PostgresTest extends PostingContract {
    private static final Path INSTALLED = Path.of("/usr/lib/postgresql");

    private final Path home = Path.of(System.getProperty("java.io.tmpdir"), "kestrel-postgres-" + UUID.randomUUID());
    private Path programs = INSTALLED;
    private int port;

    static int freePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    @BeforeAll
    void startServer() throws Exception {
        assumeTrue(Files.isDirectory(INSTALLED) || System.getenv("CI") != null, "PostgreSQL is not installed");
        try (Stream<Path> versions = Files.list(INSTALLED)) {
            programs = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
        }
        port = freePort();
        run("initdb", "--no-sync", "--auth=trust", "--username=ledger");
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
        execute("DROP TABLE IF EXISTS trades, cursors");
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
        assertThat(audit()).isEqualTo(new Audit("trades-1", GeneratedBus.positionOf(300_000), ""));
    }

    private void control(String action) throws Exception {
        String options = "-p " + port + " -c listen_addresses=127.0.0.1 -c unix_socket_directories=";
        run("pg_ctl", action, "--wait", "--mode=immediate", "--log=" + home.resolve("log"), "-o", options);
    }

    /** PostgreSQL refuses to run as root. */
    private void run(String program, String... arguments) throws Exception {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(List.of("runuser", "-u", "postgres", "--"));
        }
        command.addAll(List.of(programs.resolve(program).toString(), "-D", home.toString()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(programs.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
