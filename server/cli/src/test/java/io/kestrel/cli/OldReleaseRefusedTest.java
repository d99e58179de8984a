package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.platform.Address;
import io.kestrel.protocol.OldRelease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real commands and nodes of 0.3.0 beside those of this release. */
class OldReleaseRefusedTest {
    private final PreviousRelease old;

    OldReleaseRefusedTest() throws IOException {
        old = new PreviousRelease("0.3.0");
    }

    @Test
    void itsCommandsAndNodesChangeNothingHere(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, "");
            String step = OldRelease.refusal("oms-1-a");
            local.run("restart gateway-1").failedWith(1, step);
            local.run("restart matching-1-a").failedWith(1, step);
            local.run("up").failedWith(1, step);
            assertThat(local.awaitStatus("any", status -> true).nodes()).allMatch(node -> old.runsIn(node.pid()));

            old.ok(local, "stop gateway-1");
            local.ok("start gateway-1");
            failToLogOn(local, "gateway-1");
            awaitLogged(local, "gateway-1", "order management's leader");

            local.ok("down");
            local.ok("up");
            local.ok("register-consumer --stream trades-1 risk");
            for (String command : List.of(
                    "halt",
                    "deposit --account 20 --asset 0 --amount 1 --id late",
                    "register-consumer --stream trades-1 other",
                    "retire-consumer --stream trades-1 risk")) {
                old.run(local, command).failedWith(1, OldRelease.refusal("this program"));
            }
            assertThat(local.run("status --json").out()).contains("\"risk\"").doesNotContain("\"other\"");

            local.ok("stop gateway-2");
            old.ok(local, "start gateway-2");
            failToLogOn(local, "gateway-2");
            awaitLogged(local, local.leaderOf("oms-1"), "gateway-2");

            local.ok("handover matching-1 --to matching-1-a");
            local.ok("stop matching-1-c");
            // A stopped member is taken for live until three election timeouts have passed.
            local.awaitStatus(
                    "the leader to miss it",
                    now -> now.leader("matching-1").stream()
                            .anyMatch(leader -> !requireNonNull(leader.replica())
                                    .keepingUp()
                                    .contains("matching-1-c")));
            Path data = local.process("matching-1-c").node().dataDir();
            Files.move(data, dir.resolve("newer-data"));
            Files.createDirectory(data);
            old.ok(local, "start matching-1-c");
            awaitLogged(local, "matching-1-a", "matching-1-c");
            ClusterStatus status = local.awaitStatus(
                    "the old member",
                    now -> OldRelease.isRefusal(now.node("matching-1-c").note()));
            assertThat(requireNonNull(status.node("matching-1-a").replica()).keepingUp())
                    .containsExactlyInAnyOrder("matching-1-a", "matching-1-b");
            local.ok("restart matching-1-c");
        }
    }

    private static void failToLogOn(TestCluster local, String name) throws IOException {
        local.awaitStatus(name, status -> status.node(name).isHealthy());
        try (Cluster cluster = local.open()) {
            List<Address> gateway = List.of(cluster.config().node(name).address());
            assertThatThrownBy(() -> Trader.connect(gateway, cluster.tradeKey(1), new TraderListener() {})
                            .close())
                    .isInstanceOf(KestrelException.class);
        }
    }

    private static void awaitLogged(TestCluster local, String node, String refused) throws IOException {
        Path log = local.process(node).log();
        Await.until(TestCluster.PATIENCE, () -> Files.readString(log).contains(OldRelease.refusal(refused)));
        assertThat(log).content().contains(OldRelease.refusal(refused));
    }
}
