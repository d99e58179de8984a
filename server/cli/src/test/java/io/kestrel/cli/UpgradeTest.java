package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Today's code takes over the venue, the ledger and the backup that {@link StoredClusterWriter} made with a release. */
class UpgradeTest {
    private static final int LTC = 4;

    /**
     * A fixture, and where its release differs from the others.
     *
     * @param retired instruments whose scale disagrees with the first listing's, so that the upgrade cancels their orders
     * @param fixOrderId of account 9's second request
     * @param undone what a restore says of the withdrawal that followed the backup
     * @param hasMarkets whether it holds {@link StoredMarkets}
     */
    record Release(String fixture, Set<String> retired, String fixOrderId, String undone, boolean hasMarkets) {}

    /** Each release has methods of its own, so that they can run side by side. */
    abstract class From {
        private final Release release;

        From(Release release) {
            this.release = release;
        }

        @Test
        void snapshotsAndLogsGiveTheSameVenueWhichTradesOn() throws IOException {
            checkTakeover(release);
        }

        @Test
        void itsBackupRestores() throws IOException {
            checkRestore(release);
        }
    }

    @Nested
    class From010 extends From {
        From010() {
            super(new Release("0.1.0-venue", Set.of("2"), "2", "published no changes", false));
        }
    }

    @Nested
    class From020 extends From {
        From020() {
            super(new Release("0.2.0", Set.of(), "9-2", "payout", false));
        }
    }

    @Nested
    class From030 extends From {
        From030() {
            super(new Release("0.3.0", Set.of(), "9-2", "payout", false));
        }
    }

    @Nested
    class From040 extends From {
        From040() {
            super(new Release("0.4.0", Set.of(), "9-2", "payout", false));
        }
    }

    @Nested
    class From050 extends From {
        From050() {
            super(new Release("0.5.0", Set.of(), "9-2", "payout", true));
        }
    }

    @Nested
    class From060 extends From {
        From060() {
            super(new Release("0.6.0", Set.of(), "9-2", "payout", true));
        }
    }

    @Nested
    class From070 extends From {
        From070() {
            super(new Release("0.7.0", Set.of(), "9-2", "payout", true));
        }
    }

    @TempDir
    Path dir;

    private void checkTakeover(Release release) throws IOException {
        try (var stored = new StoredCluster(release.fixture(), dir);
                Cluster cluster = stored.local.open()) {
            TestCluster local = stored.local;
            Printed printed = new Printed(local, "at-end");
            cluster.up();
            local.ok("verify");

            checkStreams(printed, cluster);
            checkVenue(release, printed, cluster);
            checkLedger(printed);
            if (release.hasMarkets()) {
                var markets = new StoredMarkets(local);
                markets.checkAnswers();
                markets.check(StoredMarkets.PAIR_IN_SNAPSHOTS);
                markets.check(StoredMarkets.PAIR_IN_LOGS);
            }
            checkRights(local, cluster);
            checkFixSession(release, cluster);
            local.ok("verify");

            // The new release's own snapshots must hold the same.
            cluster.config().replicatedGroups().forEach(group -> local.ok("snapshot " + group + "-a"));
            List<String> balances = local.ok("balances");
            cluster.down();
            cluster.up();
            assertThat(local.ok("balances")).isEqualTo(balances);
            checkStreams(printed, cluster);
            local.ok("verify");
        }
        HostsTest.assertPrivate(dir.resolve("data"));
        try (Stream<Path> files = Files.walk(dir.resolve("data"))) {
            assertThat(files).noneMatch(file -> file.toString().contains("damaged-"));
        }
    }

    private void checkRestore(Release release) throws IOException {
        try (var stored = new StoredCluster(release.fixture(), dir);
                Cluster cluster = stored.local.open()) {
            TestCluster local = stored.local;
            Printed atEnd = new Printed(local, "at-end");
            Printed atBackup = new Printed(local, "at-backup");
            String restore = "restore --from " + dir.resolve("backup");
            local.run(restore)
                    .failedWith(
                            1,
                            "results-1: IDs %d to %d"
                                    .formatted(atBackup.lastId("results-1") + 1, atEnd.lastId("results-1")));
            for (String asked : List.of("oms-1-a", "bus-1-a")) {
                assertThat(local.process(asked).log()).content().doesNotContain("of the rules, so it starts");
            }
            assertThat(local.ok(restore + " --accept-data-loss")).anyMatch(line -> line.contains(release.undone()));
            local.ok("up");
            local.ok("verify");

            checkVenue(release, atBackup, cluster);
            local.ok("resume");
            try (Cluster restored = local.open();
                    var buyer = new TestTrader(restored, restored.tradeKey(10))) {
                assertThat(buyer.buy(LTC, 100_00, 5)).isEqualTo(Outcome.ACCEPTED);
            }
            local.ok("verify");
            assertThat(Printed.orders(cluster)).contains("9,1,4,false,10000,74995,25005");
            checkLedger(atEnd);
            if (release.hasMarkets()) {
                new StoredMarkets(local).check(StoredMarkets.PAIR_IN_SNAPSHOTS);
            }
        }
    }

    /** Replay makes the later messages again, so their bytes show that the old rules still give the old output. */
    private static void checkStreams(Printed printed, Cluster cluster) throws IOException {
        for (Map.Entry<String, String> sender : Printed.SENDERS.entrySet()) {
            String stream = sender.getKey();
            long lastId = printed.lastId(stream);
            assertThat(Printed.bytes(cluster, sender.getValue(), stream, lastId))
                    .as(stream)
                    .isEqualTo(printed.storedBytes(stream));
            if (!Streams.kind(stream).equals("reports")) {
                String bus = cluster.config().busOf(stream) + "-a";
                assertThat(Printed.bytes(cluster, bus, stream, lastId))
                        .as(stream + " on the bus")
                        .isEqualTo(printed.storedBytes(stream));
                assertThat(printed.asStored(stream, printed.sync(bus, stream, lastId)))
                        .isEqualTo(printed.stored(stream));
            }
        }
    }

    private static void checkVenue(Release release, Printed printed, Cluster cluster) throws IOException {
        TestCluster local = printed.local();
        assertThat(holdings(local.ok("balances"))).isEqualTo(holdings(printed.stored("balances")));
        assertThat(wellScaled(release, Printed.orders(cluster)))
                .isEqualTo(wellScaled(release, printed.stored("orders")));
        assertThat(Printed.firstColumns(5, local.ok("instruments")))
                .containsAll(Printed.firstColumns(5, printed.stored("instruments")).stream()
                        .filter(row -> !release.retired().contains(row.split(",", -1)[0]))
                        .toList());
        assertThat(local.ok("history")).containsAll(printed.stored("history"));
    }

    /** The release had posted all but the last trade. */
    private void checkLedger(Printed printed) throws IOException {
        for (int group = 1; group <= 2; group++) {
            List<String> rows = Printed.firstColumns(9, printed.stored(Streams.trades(group)));
            int omsGroup = group;
            Await.until(TestCluster.PATIENCE, () -> posted(omsGroup).size() >= rows.size() - 1);
            assertThat(posted(group)).startsWith(rows.stream().skip(1).toArray(String[]::new));
        }
    }

    private static void checkRights(TestCluster local, Cluster cluster) {
        assertThatThrownBy(() -> new TestTrader(cluster, cluster.tradeKey(11)).close())
                .hasMessageContaining("revoked");
        try (var stopped = new TestTrader(cluster, cluster.tradeKey(8))) {
            assertThat(stopped.buy(1, 1, 1)).isEqualTo(Outcome.ACCOUNT_STOPPED);
        }
        local.ok("withdraw --account 11 --asset 0 --amount 3000 --id payout");
        assertThat(holdings(local.ok("balances --account 11"))).containsExactly("11,0,2000");
        assertThat(cluster.bus()
                        .call(new BusCall.Describe("trades-1"), TestCluster.PATIENCE)
                        .consumers())
                .contains(new BusCall.Cursor("risk", 0));
    }

    /** The seller's session goes on at its numbers, learns of the fill that it missed, and still knows its ClOrdIDs. */
    private void checkFixSession(Release release, Cluster cluster) throws IOException {
        int nextSent = Integer.parseInt(Files.readString(dir.resolve("printed/fix-next-sent")));
        try (var fix = new NumberedFixSession(cluster, 9, nextSent)) {
            assertThat(Integer.parseInt(fix.readThrough("35=A").get(0).get(34))).isGreaterThan(8);
            fix.send("2", "7=1 16=0");
            fix.readThrough("11=early 150=F 32=0.1 14=0.35");
            try (var buyer = new TestTrader(cluster, cluster.tradeKey(10))) {
                assertThat(buyer.buy(LTC, 101_00, 165_000)).isEqualTo(Outcome.ACCEPTED);
            }
            fix.readThrough("11=early 150=F 39=2 32=0.65 14=1");
            fix.readThrough("11=moved 150=F 39=1 32=1 151=2");
            fix.send("G", "11=lower 41=moved 55=LTC-USD 54=2 40=2 44=101.00 38=2");
            fix.readThrough("11=lower 150=5 14=1 151=1");
            fix.send("F", "11=gone 41=lower 55=LTC-USD 54=2");
            fix.readThrough("11=gone 150=4 14=1 151=0 37=" + release.fixOrderId());
        }
    }

    /** Available and frozen together, as {@code account,asset,amount}. */
    private static List<String> holdings(List<String> balances) {
        return balances.stream()
                .skip(1)
                .map(row -> row.split(",", -1))
                .map(cells -> cells[0] + "," + cells[1] + "," + (Long.parseLong(cells[2]) + Long.parseLong(cells[3])))
                .toList();
    }

    private static List<String> wellScaled(Release release, List<String> orders) {
        return orders.stream()
                .filter(row -> !release.retired().contains(row.split(",", -1)[2]))
                .toList();
    }

    /** The rows that a program written for the release reads, in the form of {@code sync}. */
    private List<String> posted(int omsGroup) {
        String query = """
                SELECT concat_ws(',', id, id - 1, matching_group, result_id, instrument, buyer, seller, price, quantity)
                FROM trades WHERE oms_group = ? ORDER BY id""";
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("data/ledger-1/ledger.db"));
                var select = database.prepareStatement(query)) {
            select.setInt(1, omsGroup);
            List<String> rows = new ArrayList<>();
            try (var row = select.executeQuery()) {
                while (row.next()) {
                    rows.add(row.getString(1));
                }
            }
            return rows;
        } catch (SQLException e) {
            throw new UncheckedIOException(new IOException(e));
        }
    }
}
