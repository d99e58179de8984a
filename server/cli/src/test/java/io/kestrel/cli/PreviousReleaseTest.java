package io.kestrel.cli;

import static io.kestrel.cli.Upgrades.awaitAgreement;
import static io.kestrel.cli.Upgrades.awaitNewestRules;
import static io.kestrel.cli.Upgrades.verify;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of the previous release moves to this one a node at a time, under a load whose every effect is checked. */
class PreviousReleaseTest {
    private static final List<String> GROUPS = List.of("oms-1", "matching-1", "bus-1");

    /** Only a leader that has dropped its first log file sends a snapshot. This many requests fill one in each group. */
    private static final int FIRST_REQUESTS = 300_000;

    /** A node's pause between handovers doubles from 2 s, so the last of these outlasts a rebuild. */
    private static final int MOST_STAGINGS = 5;

    private static final String GAVE_WAY = "handing over to .*, because this node";

    @Test
    void eachReleaseLeadsTheOtherAndInstallsItsSnapshotsAndThenTheNewRulesStart(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.7.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, "");
            try (OpenEndedLoad load = new OpenEndedLoad(local, FIRST_REQUESTS)) {
                local.ok("restart gateway-1 ledger-1");
                // Members "a" move to the new release, on the old one's snapshots.
                for (String group : GROUPS) {
                    old.ok(local, "handover " + group + " --to " + group + "-b");
                    install(local, group + "-b", group + "-a", local::ok);
                }
                local.ok("deposit --account 20 --asset 0 --amount 700 --id first");
                awaitAgreement(local, load);

                for (String group : GROUPS) {
                    old.ok(local, "handover " + group + " --to " + group + "-a");
                }
                old.ok(local, "deposit --account 20 --asset 0 --amount 700 --id first");
                old.ok(local, "withdraw --account 20 --asset 0 --amount 200 --id second");
                awaitAgreement(local, load);

                // Members "b" stay on the old release, and lead it again from the new one's snapshots.
                for (String group : GROUPS) {
                    local.ok("handover " + group + " --to " + group + "-a");
                    install(local, group + "-a", group + "-b", command -> old.ok(local, command));
                    local.ok("handover " + group + " --to " + group + "-b");
                }
                local.ok("withdraw --account 20 --asset 0 --amount 200 --id second");
                List<String> left = awaitAgreement(local, load).nodes().stream()
                        .filter(node -> old.runsIn(node.pid()))
                        .map(NodeState::name)
                        .toList();
                assertThat(left).contains("oms-1-b", "matching-1-b", "bus-1-b", "gateway-2", "ledger-2");
                assertThat(left).noneMatch(name -> name.endsWith("-a"));
                assertThat(lateOrderAt(local, "gateway-1")).isEqualTo(Outcome.EXPIRED);
                assertThat(lateOrderAt(local, "gateway-2")).isEqualTo(Outcome.EXPIRED);

                // Order management waits for matching, and neither for the bus.
                local.ok("restart gateway-2 ledger-2 ledger-3 feed-1");
                for (String group : List.of("matching-1", "oms-1", "bus-1")) {
                    local.ok("restart " + group + "-b " + group + "-c");
                    if (!group.equals("bus-1")) {
                        awaitNewestRules(local, group);
                    }
                    awaitAgreement(local, load);
                }
                old.ok(local, "deposit --account 20 --asset 0 --amount 50 --id third");
                assertThat(lateOrderAt(local, "gateway-1")).isEqualTo(Outcome.EXPIRED);
                local.ok("add-feed --port " + (local.port() + 70));
                local.ok("restart feed-2");
                assertThat(awaitAgreement(local, load).nodes()).noneMatch(node -> old.runsIn(node.pid()));
                load.finishAndCheck();
            }
            assertThat(local.ok("balances --account 20").get(1)).startsWith("20,0,550,0");
            verify(local);
        }
    }

    /** The answer to an order that is both unfunded and two seconds late. */
    private static Outcome lateOrderAt(TestCluster local, String gateway) throws IOException {
        var answer = new CompletableFuture<CompletableFuture<Trader.Answer>>();
        TraderListener dawdler = new TraderListener() {
            @Override
            public void onOpen(Trader opened) {
                answer.complete(opened.buy(1, 1_000, 1_000_000, TimeInForce.IOC));
                new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, 2, TimeUnit.SECONDS)
                        .join();
            }
        };
        try (Cluster cluster = local.open();
                Trader trader = Trader.connect(
                        List.of(cluster.config().node(gateway).address()),
                        cluster.tradeKey(20),
                        Tls.NONE,
                        TraderOptions.DEFAULT.withDeadlineMs(1),
                        dawdler)) {
            Outcome outcome =
                    answer.join().orTimeout(60, TimeUnit.SECONDS).join().outcome();
            assertThat(trader.openOrders().join()).isEmpty();
            return outcome;
        }
    }

    /**
     * Has a release rebuild a node, and makes sure that it got the leader's own snapshot. No election timeout keeps a
     * leader that a busy machine slows from handing over. Another's snapshot proves nothing, so the rebuild is then
     * staged again. Any other loss of the lead fails.
     */
    private static void install(TestCluster local, String leader, String node, Consumer<String> release)
            throws IOException {
        String group = node.substring(0, node.lastIndexOf('-'));
        Path log = local.process(node).log();
        Path leadersLog = local.process(leader).log();
        for (int stagings = 0; stagings < MOST_STAGINGS; stagings++) {
            int leaderBefore = Files.readString(leadersLog).lastIndexOf("elected in term");
            local.ok("snapshot " + leader);
            int before = Files.readString(log).length();
            release.accept("replace-disk --erase " + node);
            if (local.leaderOf(group).equals(leader)) {
                assertThat(Files.readString(log).substring(before)).contains("installed a snapshot");
                return;
            }
            assertThat(Files.readString(leadersLog).substring(leaderBefore))
                    .as("why %s no longer leads", leader)
                    .containsPattern(GAVE_WAY);
            release.accept("handover " + group + " --to " + leader);
        }
        throw new AssertionError(leader + " handed over in each rebuild of " + node);
    }
}
