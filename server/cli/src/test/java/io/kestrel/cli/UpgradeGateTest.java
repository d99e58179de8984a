package io.kestrel.cli;

import static io.kestrel.cli.Upgrades.awaitLogged;
import static io.kestrel.cli.Upgrades.awaitNewestRules;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Release;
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
    void theSixthRulesStartAtOnceAndALedgerOf040CannotComeBack(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.4.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "down");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "gateway-1", "gateway-2")) {
                local.ok("start " + node);
            }
            awaitWaitingFor(local, "ledger-1", 6);

            local.ok(FEES);
            local.run("add-group oms").failedWith(1, "oms-1 has not started this release's rules");
            old.ok(local, "start ledger-1");
            awaitLogged(local, "bus-1-a", "this node is of release 0.5.0 or earlier");
            local.ok("stop ledger-1");

            local.ok("up");
            for (String group : GROUPS) {
                awaitNewestRules(local, group);
            }
        }
    }

    @Test
    void newRulesWaitForEveryReaderAndThenTurnAwayOneThatGoesBack(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.6.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "down");
            old.ok(local, "start gateway-2");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "gateway-1")) {
                local.ok("start " + node);
            }
            awaitWaitingFor(local, "gateway-2, ledger-1, feed-1", 6);
            for (String kind : List.of("oms", "matching", "bus")) {
                local.run("add-group " + kind).failedWith(1, "Upgrade every node first");
            }

            local.ok("stop gateway-2");
            local.ok("start gateway-2");
            awaitWaitingFor(local, "ledger-1, feed-1", 6);

            local.ok("up");
            for (String group : GROUPS) {
                awaitNewestRules(local, group);
            }
            local.ok("stop gateway-2");
            old.ok(local, "start gateway-2");
            awaitLogged(local, "oms-1-a", "refused: gateway-2 knows the rules only up to version 6");
            Upgrades.failToLogOn(local, "gateway-2");
        }
    }

    @Test
    void noGroupIsAddedWhileOnlyMatchingHasTheNewRules(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.6.0");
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

    /** Matching of 0.6.0 would judge deadlines by its date, although they go by the tick. */
    @Test
    void orderManagementWaitsForMatching(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.6.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1");
            for (String node : List.of("gateway-1", "gateway-2", "ledger-1", "feed-1", "oms-1-a")) {
                local.ok("stop " + node);
                local.ok("start " + node);
            }
            awaitLogged(local, "oms-1-a", "of the rules waits for matching-1-a\n");
            local.run("rules oms-1 --start " + Release.RULES).failedWith(1, "waits for matching-1-a");

            local.ok("stop matching-1-a");
            local.ok("start matching-1-a");
            awaitNewestRules(local, "oms-1");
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
