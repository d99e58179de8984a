package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes a fixture for {@link UpgradeTest}: a traded venue, a backup from half way, and what the release said of both.
 * It runs only when named; docs/internals/testing.md has the command.
 */
@Tag("manual")
class StoredClusterWriter {
    /** The smallest files, and a trim margin that keeps every result and trade. */
    private static final Tuning TINY = new Tuning(
            400, 2 << 20, 1L << 30, 4 << 10, 64 << 10, Duration.ofDays(1).toMillis(), 64L << 20, 1L << 20);

    @Test
    void write(@TempDir Path dir) throws IOException {
        String name = requireNonNull(System.getProperty("fixture"), "name the fixture with -Dfixture=NAME");
        Layout layout = new Layout()
                .instruments(1)
                .accounts(StoredMarkets.BUYER)
                .replicas(1)
                .gateways(1)
                .omsGroups(2)
                .matchingGroups(2)
                .busGroups(2)
                .tuning(TINY);
        try (var local = new TestCluster(dir);
                Cluster cluster = create(dir, layout.port(local.port()))) {
            var markets = new StoredMarkets(local);
            LocalDate yesterday = LocalDate.now(ZoneOffset.UTC).minusDays(1);
            // A daybook stores its balances only when a day has ended.
            local.runUnderClock("-1d", "up").lines();
            list(local);
            markets.write(StoredMarkets.PAIR_IN_SNAPSHOTS);
            cluster.down();
            cluster.up();
            local.ok("set-time");
            int nextSent = tradeIntoSnapshots(local, cluster);
            local.ok("seal-requests");
            markets.write(StoredMarkets.PAIR_IN_LOGS);
            markets.writeAnswers(yesterday);
            tradeIntoLogs(local, cluster, nextSent);
        }
        pack(dir, StoredCluster.FIXTURES.resolve(name + ".zip"));
    }

    /** It has no numbered instruments, and its requests are kept for longer than the fixture will be. */
    private static Cluster create(Path dir, Layout layout) throws IOException {
        Cluster.create(dir, layout).close();
        Path file = Cluster.fileIn(dir);
        Files.writeString(
                file,
                Files.readString(file)
                        .replace("instruments = 1", "instruments = 0")
                        .replace("group = \"ledger\"", "group = \"ledger\"\nrequest_retention_days = 36500"));
        return Cluster.open(file);
    }

    /** A tick times a lot is 10^-7 of a dollar for BTC and SOL, but 10^-6 for ETH. The tapes leave LTC alone. */
    private static void list(TestCluster local) {
        local.ok("add-instrument --instrument 1 --symbol BTC-USD --tick 0.01 --lot 0.00001 --matching-group 1");
        local.ok("add-instrument --instrument 2 --symbol ETH-USD --tick 0.01 --lot 0.0001 --matching-group 2");
        local.ok("add-instrument --instrument 3 --symbol SOL-USD --tick 0.001 --lot 0.0001 --matching-group 2");
        local.ok("add-instrument --instrument 4 --symbol LTC-USD --tick 0.01 --lot 0.00001 --matching-group 1");
        local.ok("register-consumer --stream trades-1 risk");
        local.ok("deposit --account 9 --asset 4 --amount 1000000 --id coins");
        local.ok("deposit --account 10 --asset 0 --amount 100000000000 --id cash");
        local.ok("deposit --account 11 --asset 0 --amount 5000 --id small");
    }

    /** Returns the FIX session's next sequence number. */
    private static int tradeIntoSnapshots(TestCluster local, Cluster cluster) throws IOException {
        play(local, "--workload=burst --seed=1");
        int nextSent;
        try (var fix = new NumberedFixSession(cluster, 9, 1)) {
            fix.readThrough("35=A");
            fix.send("D", "11=early 55=LTC-USD 54=2 40=2 59=1 44=100.00 38=1");
            fix.readThrough("11=early 150=0");
            buy(cluster, 100_00, 25_000);
            fix.readThrough("11=early 150=F");
            nextSent = logOut(fix);
        }
        local.ok("backup --hold-ms 1000 --to " + local.dir().resolve("backup"));
        local.ok("snapshot bus-1-a");
        local.ok("snapshot bus-2-a");
        new Printed(local, "at-backup").write();
        return nextSent;
    }

    private static void tradeIntoLogs(TestCluster local, Cluster cluster, int nextSent) throws IOException {
        play(local, "--workload=steady --seed=2");
        local.ok("withdraw --account 11 --asset 0 --amount 3000 --id payout");
        local.ok("revoke trade 11 --none-elsewhere");
        local.ok("limits --account 12 --orders-per-second 5 --open-orders 7");
        local.ok("stop-account --account 8 --cancel-orders");
        local.ok("halt --instrument 3");
        local.ok("resume --instrument 3");
        local.ok("book BTC-USD");
        try (var poor = new TestTrader(cluster, cluster.tradeKey(12))) {
            assertThat(poor.buy(1, 5, 5)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        }
        try (var fix = new NumberedFixSession(cluster, 9, nextSent)) {
            fix.readThrough("35=A");
            fix.send("D", "11=late 55=LTC-USD 54=2 40=2 59=1 44=102.00 38=2");
            fix.readThrough("11=late 150=0");
            fix.send("G", "11=moved 41=late 55=LTC-USD 54=2 40=2 44=101.00 38=3");
            fix.readThrough("11=moved 150=5");
            Files.writeString(local.dir().resolve("printed/fix-next-sent"), Integer.toString(logOut(fix)));
        }
        // The last fill is left for the next release to report over FIX, and to post.
        local.ok("verify");
        local.ok("stop ledger-1");
        buy(cluster, 100_00, 10_000);
        local.awaitStatus(
                "the last trade",
                status -> status.streams().stream()
                        .anyMatch(stream ->
                                stream.name().equals("trades-2") && stream.publishedId() > stream.consumedId()));
        new Printed(local, "at-end").write();
    }

    private static void play(TestCluster local, String options) {
        Path tape = local.dir().resolve("tape.csv");
        Run.kestrel(List.of(("tape --rate=1500 --seconds=1 --instruments=3 --accounts=8 " + options + " --out=" + tape)
                        .split(" ", -1)))
                .lines();
        local.ok("load --tape " + tape + " --quote 1000000000000 --base 1000000000");
    }

    private static void buy(Cluster cluster, long price, long lots) {
        try (var buyer = new TestTrader(cluster, cluster.tradeKey(10))) {
            assertThat(buyer.buy(4, price, lots)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    private static int logOut(NumberedFixSession fix) throws IOException {
        fix.send("5", "");
        fix.readThrough("35=5");
        return fix.nextSent();
    }

    /** Takes all but the secrets and what belongs to the run. Log files are mostly zeros, hence the archive. */
    private static void pack(Path dir, Path archive) throws IOException {
        try (var zip = new ZipOutputStream(Files.newOutputStream(archive, StandardOpenOption.CREATE_NEW));
                Stream<Path> files = Files.walk(dir)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                String name = dir.relativize(file).toString();
                if (name.matches("cluster\\.toml|(data|backup|printed)/.*")) {
                    zip.putNextEntry(new ZipEntry(name));
                    Files.copy(file, zip);
                }
            }
        }
    }
}
