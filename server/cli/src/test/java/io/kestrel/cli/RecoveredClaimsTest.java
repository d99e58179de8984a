package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Broker;
import io.kestrel.client.BrokerListener;
import io.kestrel.client.BrokerOptions;
import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker's first logon shuts trade keys out, and no recovery lets them in again. */
class RecoveredClaimsTest {
    private static final String CLAIM = "claim accounts 1-5 for broker key 1";
    private static final String ADD_TO_THE_SECOND = "add-accounts --from 21 --to 25 --oms-group 2";

    @TempDir
    private Path dir;

    @Test
    void aForcedAdmissionKeepsOneThatItsSurvivorLacks() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOf("oms-1-a");
            claim(local);
            local.ok("verify");

            assertThat(disks.force("oms-1-a", stale)).anyMatch(line -> line.contains(CLAIM));
            assertClaimed(local);
        }
    }

    @Test
    void aRestoreKeepsOneOfAVenueThatNeverStartedTheSixthRules() throws Exception {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            String restore = "restore --from " + dir.resolve("backup");
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "backup --hold-ms 1000 --to " + dir.resolve("backup"));
            claim(local);
            local.ok("down");

            local.run(restore).failedWith(1, CLAIM);
            local.ok(restore + " --accept-data-loss");
            assertClaimed(local);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aForcedAdmissionKeepsOneThatOnlyAnotherGroupShows(boolean onlyInTheLedger) throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOf("oms-1-a");
            Path staleSecond = disks.copyOf("oms-2-a");
            claimUnpublishedBy(local, List.of("oms-1-a"));
            if (onlyInTheLedger) {
                NodeConfig ledger = local.process("ledger-1").node();
                String claims = "SELECT COUNT(*) FROM changes WHERE detail LIKE 'claim%'";
                assertThat(Await.until(TestCluster.PATIENCE, () -> KeeperFaultsTest.number(ledger, claims) > 0))
                        .isTrue();
                disks.startOn("oms-2-a", staleSecond);
            }

            disks.force("oms-1-a", stale);
            if (onlyInTheLedger) {
                forceTheSecond(local);
            }
            assertClaimed(local);
        }
    }

    @Test
    void aForcedAdmissionWaitsForAStoppedGroupAndKeepsOneThatOnlyItsLogHas() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOf("oms-1-a");
            local.ok("stop bus-1-a");
            claim(local, "1-20");
            local.ok("stop oms-1-a");
            Path second = outdatedCopyOfTheSecond(disks);
            local.ok("start bus-1-a");
            local.leaderOf("bus-1");
            disks.startOn("oms-1-a", stale);
            local.run("force-admission --accept-data-loss oms-1-a").failedWith(1, "no member of oms-2 answers");
            disks.startOn("oms-2-a", second);

            local.ok("force-admission --accept-data-loss oms-1-a");

            try (Cluster cluster = local.open()) {
                assertThat(claimsIn(cluster, 1)).hasSize(1);
            }
            forceTheSecond(local);
            assertClaimed(local);
        }
    }

    @Test
    void andARevocationThatOnlyAGroupWithoutALeaderStillHas() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOf("oms-1-a");
            local.ok("revoke trade 1 --serial 1");
            local.ok("verify");
            try (Cluster cluster = local.open()) {
                for (String stream : List.of("changes-1", "changes-2")) {
                    var describe = new BusCall.Describe(stream);
                    long lastId = cluster.status(TestCluster.PATIENCE).stream(stream)
                            .orElseThrow()
                            .lastId();
                    assertThat(Await.until(
                                    TestCluster.PATIENCE,
                                    () -> cluster.bus()
                                                    .call(describe, TestCluster.PATIENCE)
                                                    .trimmed()
                                                    .id()
                                            >= lastId))
                            .isTrue();
                }
            }
            local.ok("stop ledger-1");
            disks.erase("ledger-1");
            local.ok("start ledger-1");
            local.ok("await ledger-1");
            disks.startOn("oms-2-a", outdatedCopyOfTheSecond(disks));

            assertThat(disks.force("oms-1-a", stale)).anyMatch(line -> line.contains("nor a ledger can supply"));

            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups().get(0).revocations()).hasSize(1);
            }
        }
    }

    @Test
    void theSetupSpreadsWhatAnyGroupHoldsAgainstKeys() throws Exception {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --oms-groups 2");
                Cluster cluster = local.open()) {
            List<OmsClient> groups = cluster.venue().groups();
            Identity revoked = new Identity(Scope.TRADE, "7", 1);
            groups.get(1).change(new OmsChange.Revoke(revoked));
            groups.get(1).copyClaim(new Identity(Scope.BROKER, "1-5", 1));

            local.ok("setup");

            assertThat(groups.get(0).revocations()).containsExactly(revoked);
            assertClaimed(local);
        }
    }

    /** The group has led once more since, so a node that starts on this has all its entries that matter, but cannot lead. */
    private static Path outdatedCopyOfTheSecond(Disks disks) throws IOException {
        Path copy = disks.copyOfStopped("oms-2-a");
        disks.local().ok("start oms-2-a");
        disks.local().leaderOf("oms-2");
        disks.local().ok("stop oms-2-a");
        return copy;
    }

    private static void forceTheSecond(TestCluster local) {
        local.ok("force-admission --accept-data-loss oms-2-a");
    }

    private static List<Identity> claimsIn(Cluster cluster, int group) {
        return cluster.venue()
                .groups()
                .get(group - 1)
                .query(new OmsCall.GetClaims(), OmsReply.Claims.class)
                .keys();
    }

    @Test
    void aRestoreKeepsOneInAGroupThatIsYoungerThanTheBackup() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("add-group oms");
            local.ok(ADD_TO_THE_SECOND);
            // So the gateways know the new group.
            local.ok("down");
            local.ok("up");
            claim(local, "21-25");
            local.ok("down");

            assertThat(local.ok("restore --accept-data-loss --from " + dir.resolve("backup")))
                    .anyMatch(line -> line.contains("claim accounts 21-25"));
            local.ok("up");
            local.ok(ADD_TO_THE_SECOND);
            assertClaimed(local, 21);
        }
    }

    @Test
    void alsoWhenTheBackupHasTheFifthRules() throws Exception {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "backup --hold-ms 1000 --to " + dir.resolve("backup"));
            for (String command : List.of("add-group oms", ADD_TO_THE_SECOND, "down", "up")) {
                old.ok(local, command);
            }
            claim(local, "21-25");
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            startWithoutGateways(local);

            local.ok(ADD_TO_THE_SECOND);

            assertClaimed(local, 21);
        }
    }

    @Test
    void aSurvivorUnderTheFifthRulesLearnsOfOne() throws Exception {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Upgrades.create(old, local, " --replicas 1 --oms-groups 2");
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOfStopped("oms-2-a");
            old.ok(local, "up");
            old.ok(local, ADD_TO_THE_SECOND);
            claim(local, "19-25");
            local.ok("down");
            for (String node : List.of("bus-1-a", "matching-1-a", "oms-1-a", "ledger-1")) {
                local.ok("start " + node);
            }
            for (String group : List.of("bus-1", "matching-1", "oms-1")) {
                local.leaderOf(group);
            }
            disks.force("oms-2-a", stale);

            // Before any setup, which would copy it.
            try (Cluster cluster = local.open()) {
                assertThat(claimsIn(cluster, 2)).hasSize(1);
            }
            local.ok("up");
            Upgrades.awaitNewestRules(local, "oms-2");
            // The group had this account all along.
            assertClaimed(local, 20);
            assertThat(local.ok(ADD_TO_THE_SECOND)).containsExactly("added 5 accounts");
            assertClaimed(local, 21);
        }
    }

    @Test
    void aSurvivorThatMissedTheSixthRulesGoesOnFromThePublishedChanges() throws Exception {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Upgrades.create(old, local, " --replicas 1");
            claim(local);
            local.ok("down");
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOfStopped("oms-1-a");
            for (String node : List.of("bus-1-a", "oms-1-a", "ledger-1")) {
                local.ok("start " + node);
            }
            NodeConfig ledger = local.process("ledger-1").node();
            String claims = "SELECT COUNT(*) FROM changes WHERE detail LIKE 'claim%'";
            local.ok("await ledger-1");
            assertThat(Await.until(TestCluster.PATIENCE, () -> KeeperFaultsTest.number(ledger, claims) > 0))
                    .isTrue();
            local.ok("stop oms-1-a");
            local.ok("start matching-1-a");
            local.leaderOf("matching-1");

            disks.force("oms-1-a", stale);

            local.ok("up");
            local.ok("deposit --account 6 --asset 0 --amount 9 --id later");
            assertThat(local.ok("statement --account 6")).anyMatch(row -> row.contains(",later,"));
        }
    }

    /** The gateways stay away, which holds the newest rules back. */
    private static void startWithoutGateways(TestCluster local) throws IOException {
        for (String node : List.of("bus-1-a", "matching-1-a", "oms-1-a", "oms-2-a", "ledger-1")) {
            local.ok("start " + node);
        }
        local.ok("setup");
        assertThat(rulesOfTheFirstGroup(local)).isEqualTo(6);
    }

    @Test
    void anUpgradeAloneLeavesNoClaimWithoutItsAccountsAndRefusesNone() throws Exception {
        PreviousRelease old = new PreviousRelease("0.6.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Upgrades.create(old, local, " --replicas 1 --oms-groups 2");
            claim(local);
            assertThatThrownBy(() -> claim(local, "20-22", BrokerOptions.DEFAULT.withAccounts(20, 20)))
                    .hasMessageContaining("there is no account 21");

            local.ok("add-accounts --from 21 --to 22");
            local.ok("stop oms-1-a");
            local.ok("start oms-1-a");
            assertThat(rulesOfTheFirstGroup(local)).isEqualTo(6);
            local.ok("add-accounts --from 23 --to 24");
        }
    }

    private static int rulesOfTheFirstGroup(TestCluster local) throws IOException {
        try (Cluster cluster = local.open()) {
            return cluster.venue().groups().get(0).venue().rulesVersion();
        }
    }

    /** The bus is away for the logon, and returns once these nodes have stopped. */
    private static void claimUnpublishedBy(TestCluster local, List<String> nodes) throws IOException {
        local.ok("stop bus-1-a");
        claim(local, "1-20");
        for (String node : nodes) {
            local.ok("stop " + node);
        }
        local.ok("start bus-1-a");
        local.leaderOf("bus-1");
    }

    private static void claim(TestCluster local) throws IOException {
        claim(local, "1-5");
    }

    private static void claim(TestCluster local, String accounts) throws IOException {
        claim(local, accounts, BrokerOptions.DEFAULT);
    }

    private static void claim(TestCluster local, String accounts, BrokerOptions options) throws IOException {
        try (Cluster cluster = local.open()) {
            Broker.connect(
                            cluster.config().gatewayAddresses(),
                            Keys.parse(local.ok("key broker " + accounts).get(0)),
                            Tls.NONE,
                            options,
                            new BrokerListener() {})
                    .close();
        }
    }

    private static void assertClaimed(TestCluster local) throws Exception {
        assertClaimed(local, 1);
    }

    private static void assertClaimed(TestCluster local, int account) throws Exception {
        local.ok("up");
        String url =
                "ws://127.0.0.1:" + local.process("gateway-1").node().ports().webSocket();
        String key = local.ok("key trade " + account).get(0);
        try (JsonTrader json = new JsonTrader(HttpClient.newHttpClient(), url)) {
            json.send("{'type':'logon','take_over':true,'key':'" + key + "'}");
            json.expect("{'type':'closed','cause':'superseded'}");
        }
    }
}
