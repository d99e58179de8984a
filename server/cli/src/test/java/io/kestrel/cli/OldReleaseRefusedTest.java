package io.kestrel.cli;

import static io.kestrel.cli.Upgrades.awaitLogged;
import static io.kestrel.cli.Upgrades.failToLogOn;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.platform.Link;
import io.kestrel.protocol.OldRelease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real commands and nodes of releases before the previous one, beside those of this release. */
class OldReleaseRefusedTest {
    private static final String AT_HELLO = "which 0.4.0 and earlier lack. " + Link.UPGRADE_STEP;

    private static final String NODE_AT_HELLO = "this node is of release 0.5.0 or earlier. " + Link.UPGRADE_STEP;

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void itsCommandsAndNodesChangeNothingHere(String version, @TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease(version);
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, "");
            String step = OldRelease.refusal("oms-1-a");
            local.run("restart gateway-1").failedWith(1, step);
            local.run("restart matching-1-a").failedWith(1, step);
            local.run("up").failedWith(1, step);
            assertThat(local.awaitStatus("any", status -> true).nodes()).allMatch(node -> old.runsIn(node.pid()));

            old.ok(local, "stop gateway-1");
            local.ok("start gateway-1");
            local.awaitStatus("gateway-1", status -> status.node("gateway-1").isHealthy());
            failToLogOn(local, "gateway-1");
            awaitLogged(local, "gateway-1", OldRelease.refusal("order management's leader"));

            local.ok("down");
            local.ok("up");
            local.ok("register-consumer --stream trades-1 risk");
            // The commands of 0.5.0 say hello as any client with an admin key does.
            for (String command : version.equals("0.5.0")
                    ? List.<String>of()
                    : List.of(
                            "halt",
                            "deposit --account 20 --asset 0 --amount 1 --id late",
                            "register-consumer --stream trades-1 other",
                            "retire-consumer --stream trades-1 risk")) {
                old.run(local, command).failedWith(1, AT_HELLO);
            }
            if (version.equals("0.3.0")) {
                Path reader = local.keyFile("read risk");
                old.run(local, "retire-consumer --stream trades-1 risk --key-file " + reader)
                        .failedWith(1, OldRelease.refusal("this program"));
            }
            assertThat(local.run("status --json").out()).contains("\"risk\"").doesNotContain("\"other\"");

            local.ok("stop gateway-2");
            Instant gatewayStart = Instant.now();
            old.ok(local, "start gateway-2");
            failToLogOn(local, "gateway-2");
            awaitRefusal(local, local.leaderOf("oms-1"), gatewayStart);
            local.ok("restart gateway-2");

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
            Instant memberStart = Instant.now();
            old.ok(local, "start matching-1-c");
            awaitRefusal(local, "matching-1-a", memberStart);
            ClusterStatus status = local.awaitStatus(
                    "the old member",
                    now -> OldRelease.isRefusal(now.node("matching-1-c").note()));
            assertThat(requireNonNull(status.node("matching-1-a").replica()).keepingUp())
                    .containsExactlyInAnyOrder("matching-1-a", "matching-1-b");
            local.ok("restart matching-1-c");
        }
    }

    /** The line names no peer, and others have been refused in the same words before. */
    private static void awaitRefusal(TestCluster local, String node, Instant since) throws IOException {
        Path log = local.process(node).log();
        Predicate<String> refuses = line -> line.contains(NODE_AT_HELLO)
                && Instant.parse(line.split(" ", 2)[0]).isAfter(since);
        Await.until(TestCluster.PATIENCE, () -> Files.readAllLines(log).stream().anyMatch(refuses));
        assertThat(Files.readAllLines(log)).anyMatch(refuses);
    }
}
