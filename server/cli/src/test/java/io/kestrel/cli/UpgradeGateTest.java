package io.kestrel.cli;

import static io.kestrel.cli.Upgrades.awaitLogged;
import static io.kestrel.cli.Upgrades.awaitNewestRules;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Release;
import io.kestrel.platform.Scope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that misses an upgrade neither counts as upgraded, nor is given what it cannot read. */
class UpgradeGateTest {
    private static final List<String> GROUPS = List.of("oms-1", "matching-1");
    private static final String FEES = "fees --maker-bps 10 --taker-bps 20";

    @Test
    void whatNeedsNewerRulesIsRefusedWhileALedgerOf040IsDown(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.4.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "down");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "gateway-1", "gateway-2")) {
                local.ok("start " + node);
            }
            awaitWaitingFor(local, "ledger-1", 4);

            local.run(FEES).failedWith(1, "finish the upgrade first");
            local.run("add-feed").failedWith(1, "Upgrade every node first");
            local.run("add-group oms").failedWith(1, "oms-1 has not started this release's rules");
            local.run("rotate secret add").failedWith(1, "Upgrade every node first");
            try (Cluster cluster = local.open()) {
                Key watch = cluster.secrets().keys().issue(new Identity(Scope.WATCH, "1", 1));
                assertThatThrownBy(() -> Trader.connect(
                                        cluster.config().gatewayAddresses(), watch, new TraderListener() {})
                                .close())
                        .hasMessageContaining("no watch keys before it is upgraded");
            }

            local.ok("up");
            for (String group : GROUPS) {
                awaitNewestRules(local, group);
            }
            local.ok(FEES);
        }
    }

    @Test
    void newRulesWaitForEveryReaderAndThenTurnAwayOneThatGoesBack(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "down");
            old.ok(local, "start gateway-2");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "gateway-1")) {
                local.ok("start " + node);
            }
            awaitWaitingFor(local, "gateway-2, ledger-1, feed-1", 5);
            for (String kind : List.of("oms", "matching", "bus")) {
                local.run("add-group " + kind).failedWith(1, "Upgrade every node first");
            }

            local.ok("stop gateway-2");
            local.ok("start gateway-2");
            awaitWaitingFor(local, "ledger-1, feed-1", 5);

            local.ok("up");
            for (String group : GROUPS) {
                awaitNewestRules(local, group);
            }
            local.ok("stop gateway-2");
            old.ok(local, "start gateway-2");
            awaitLogged(local, "oms-1-a", "refused: gateway-2 knows the rules only up to version 5");
            Upgrades.failToLogOn(local, "gateway-2");
        }
    }

    @Test
    void noGroupIsAddedWhileOnlyMatchingHasTheNewRules(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1");
            for (String node : List.of("gateway-1", "gateway-2", "ledger-1", "feed-1", "matching-1-a")) {
                local.ok("stop " + node);
                local.ok("start " + node);
            }
            local.leaderOf("matching-1");
            awaitNewestRules(local, "matching-1");

            local.run("add-group oms").failedWith(1, "oms-1 has not started this release's rules");
        }
    }

    private static void awaitWaitingFor(TestCluster local, String nodes, int started) throws IOException {
        String waiting = "version " + Release.RULES + " of the rules waits for " + nodes;
        for (String group : GROUPS) {
            awaitLogged(local, group + "-a", waiting + "\n");
            Run rules = local.run("rules " + group);
            assertThat(rules.lines()).contains(group + "-a," + Release.RULES + "," + started);
            assertThat(rules.err()).contains(waiting + ".");
            local.run("rules --start " + Release.RULES + " " + group).failedWith(1, waiting);
        }
    }
}
