package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.MemberChanges;
import io.kestrel.platform.Address;
import io.kestrel.platform.Release;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that take nodes out, each while the cluster trades. */
class MaintenanceTest {
    @TempDir
    Path dir;

    @Test
    void leadersMoveAndEveryNodeRestartsInTurn() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                SteadyTrading trading = new SteadyTrading(local)) {
            String successor = local.leaderOf("matching-1").equals("matching-1-c") ? "matching-1-b" : "matching-1-c";
            long term = local.winnersOf("matching-1").lastKey();
            local.ok("handover matching-1 --to " + successor);
            assertThat(local.winnersOf("matching-1").tailMap(term, true)).containsValue(successor);
            local.ok("snapshot " + successor);

            List<Long> before = healthyPids(local);
            local.ok("restart");
            assertThat(healthyPids(local)).doesNotContainAnyElementsOf(before);

            local.ok("stop oms-1-a");
            local.run("restart oms-1-b").failedWith(1, "oms-1 would have no majority without oms-1-b");
            trading.verify();
        }
    }

    @Test
    void aDiskAndAHostAreReplacedAndAGroupGrowsAndShrinks() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                SteadyTrading trading = new SteadyTrading(local)) {
            String leader = local.leaderOf("oms-1");
            local.run("replace-disk " + leader).failedWith(2, "add --erase");
            local.ok("replace-disk --erase " + leader);
            local.ok("handover oms-1 --to " + leader);

            local.ok("members matching-1 --size 5");
            local.ok("handover matching-1 --to matching-1-e");
            assertThat(members(local, "matching-1")).hasSize(5);
            local.ok("stop matching-1-b");
            assertThat(local.ok("members matching-1 --size 3")).contains("matching-1-b is ready");
            assertThat(members(local, "matching-1"))
                    .extracting(Member::name)
                    .containsExactly("matching-1-a", "matching-1-b", "matching-1-c");

            Path file = Cluster.fileIn(dir);
            Address moved = new Address("127.0.0.1", local.port() + 70);
            String old = local.process("bus-1-b").node().address().toString();
            local.ok("stop bus-1-b");
            Files.writeString(
                    file,
                    Files.readString(file).replace(old, moved.toString()).replace("data/bus-1-b", "data/elsewhere"));
            local.run("format bus-1-b").failedWith(2, "bus-1 is already running");
            local.ok("members bus-1");
            local.ok("handover bus-1 --to bus-1-b");
            assertThat(members(local, "bus-1")).contains(new Member("bus-1-b", moved));
            trading.verify();
        }
    }

    @Test
    void aDeadMemberIsReplacedUnderANewNameAndAnotherAfterAPowerCut() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                SteadyTrading trading = new SteadyTrading(local);
                Cluster cluster = local.open()) {
            Path file = Cluster.fileIn(dir);
            String third = cluster.config().node("matching-1-c").address().toString();
            local.ok("stop matching-1-c");
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace("matching-1-c", "matching-1-d")
                            .replace(third, "127.0.0.1:" + (local.port() + 70)));
            local.run("members matching-1 --key-file " + local.keyFile("read watcher"))
                    .failedWith(1, "admin key");
            local.ok("members matching-1 --key-file " + local.keyFile("admin alice"));
            assertThat(members(local, "matching-1"))
                    .extracting(Member::name)
                    .containsExactly("matching-1-a", "matching-1-b", "matching-1-d");

            for (Member member : members(local, "matching-1")) {
                local.ok("stop " + member.name());
                SharedScratchpad.delete(cluster.config().id(), member.name());
            }
            Address moved = new Address("127.0.0.1", local.port() + 71);
            String first = cluster.config().node("matching-1-a").address().toString();
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace(first, moved.toString())
                            .replace("data/matching-1-a", "data/elsewhere"));
            // They have not yet answered when the command starts.
            local.process("matching-1-b").start();
            local.process("matching-1-d").start();
            local.ok("members matching-1");
            assertThat(members(local, "matching-1")).contains(new Member("matching-1-a", moved));
            trading.verify();
        }
    }

    @Test
    void aGroupThatAnInterruptionLeftShortIsMadeWholeBeforeAMemberMoves() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                Cluster cluster = local.open()) {
            local.ok("handover bus-1 --to bus-1-a");
            List<Member> two = cluster.config().members("bus-1").subList(0, 2);
            cluster.node("bus-1-a").control(call -> new NodeMessage.ChangeMembers(call, two), TestCluster.PATIENCE);
            Path file = Cluster.fileIn(dir);
            Member moved = new Member("bus-1-b", new Address("127.0.0.1", local.port() + 70));
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace(
                                    two.get(1).address().toString(),
                                    moved.address().toString()));

            local.ok("members bus-1");

            assertThat(members(local, "bus-1")).hasSize(3).contains(moved);
        }
    }

    @Test
    void rulesAreShownBesideADeadMemberAndNotStarted() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("")) {
            local.ok("stop oms-1-c");

            assertThat(local.ok("rules oms-1")).contains("oms-1-a," + Release.RULES + "," + Release.RULES, "oms-1-c,,");
            local.run("rules oms-1 --start " + Release.RULES).failedWith(1, "waits for oms-1-c");
        }
    }

    @Test
    void aDeadMemberMovesBeforeALiveOneAndALeaverThatIsElectedMeanwhileGivesWay() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                Cluster first = local.open()) {
            Path file = Cluster.fileIn(dir);
            local.ok("stop bus-1-c");
            move(local, "bus-1-b", 70);
            local.run("members bus-1").failedWith(1, "bus-1 would have no majority while bus-1-b moves");
            move(local, "bus-1-c", 71);
            local.ok("members bus-1");

            move(local, "bus-1-a", 72);
            int http = first.config().node("bus-1-a").ports().http();
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace("bus-1-a", "bus-1-d")
                            .replace("http_port = " + http, "http_port = " + (local.port() + 73)));
            try (Cluster edited = local.open()) {
                new MemberChanges(edited, step -> {
                            if (step.startsWith("waiting for") || step.contains("bus-1-a at")) {
                                elect(first, edited, "bus-1-a");
                            }
                        })
                        .reconcile("bus-1");
                assertThat(members(local, "bus-1"))
                        .containsExactlyInAnyOrderElementsOf(edited.config().members("bus-1"));
            }
        }
    }

    private static void move(TestCluster local, String name, int portOffset) throws IOException {
        Path file = Cluster.fileIn(local.dir());
        String old = local.process(name).node().address().toString();
        Files.writeString(file, Files.readString(file).replace(old, "127.0.0.1:" + (local.port() + portOffset)));
    }

    private static void elect(Cluster listing, Cluster edited, String leaver) {
        assertThatNoException().isThrownBy(() -> {
            assertThat(Await.until(TestCluster.PATIENCE, () -> {
                        if (listing.status().node(leaver).leads()) {
                            return true;
                        }
                        edited.status()
                                .leader("bus-1")
                                .ifPresent(leader -> edited.node(leader.name())
                                        .controlAsync(
                                                call -> new NodeMessage.TransferLeadership(call, leaver),
                                                TestCluster.PATIENCE)
                                        .handle((done, refused) -> true)
                                        .join());
                        return false;
                    }))
                    .isTrue();
        });
    }

    @Test
    void runningProcessesFindAGroupThatHasMovedWhole() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1");
                SteadyTrading trading = new SteadyTrading(local)) {
            Path file = Cluster.fileIn(dir);
            String old = local.process("matching-1-a").node().address().toString();
            local.ok("stop matching-1-a");
            Files.writeString(file, Files.readString(file).replace(old, "127.0.0.1:" + (local.port() + 70)));

            local.ok("start matching-1-a");

            trading.verify();
        }
    }

    @Test
    void aGroupThatCannotProveItsLogsWaitsForAForcedAdmission() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                SteadyTrading trading = new SteadyTrading(local);
                Cluster cluster = local.open()) {
            local.ok("handover matching-1 --to matching-1-a");
            List<String> survivors = List.of("matching-1-a", "matching-1-b");
            local.ok("stop matching-1-c");
            for (String name : survivors) {
                local.ok("stop " + name);
                SharedScratchpad.delete(cluster.config().id(), name);
            }
            survivors.forEach(name -> local.ok("start " + name));
            local.awaitStatus(
                    "a reason to wait",
                    status -> survivors.stream()
                            .map(status::node)
                            .allMatch(node -> node.role().equals("recovering")
                                    && !node.note().isEmpty()));

            local.run("force-admission matching-1-a").failedWith(2, "--accept-data-loss");
            survivors.forEach(name -> local.ok("force-admission --accept-data-loss " + name));
            trading.verify();
        }
    }

    private static List<Long> healthyPids(TestCluster local) throws IOException {
        return local
                .awaitStatus("every node", status -> status.nodes().stream().allMatch(NodeState::isHealthy))
                .nodes()
                .stream()
                .map(NodeState::pid)
                .toList();
    }

    private static List<Member> members(TestCluster local, String group) throws IOException {
        try (Cluster cluster = local.open()) {
            return cluster.node(local.leaderOf(group))
                    .status(TestCluster.PATIENCE)
                    .members();
        }
    }
}
