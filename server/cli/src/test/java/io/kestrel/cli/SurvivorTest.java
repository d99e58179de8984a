package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.ClusterEdits;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Backfill;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.operations.recovery.LostPlaces;
import io.kestrel.operations.recovery.Survivor;
import io.kestrel.platform.Link;
import io.kestrel.platform.Release;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Rules;
import io.kestrel.stream.Positions;
import io.kestrel.stream.apply.Rehearsal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whom a survivor is compared with. The nodes are scripted, since no real election can be put between two requests of one command. */
class SurvivorTest {
    private final TestCluster local;
    private final Cluster cluster;
    private final EventLoop loop;
    private final List<String> said = new ArrayList<>();
    private volatile boolean busElects;
    private volatile String earlierRelease = "";

    SurvivorTest(@TempDir Path dir) throws IOException, SQLException {
        local = new TestCluster(dir);
        cluster = Cluster.create(dir, new Layout().port(local.port()).replicas(3));
        loop = EventLoop.server("nodes", cluster.secrets().keys(), Tls.NONE, event -> {}, Throwable::printStackTrace);
        for (NodeConfig ledger : Ledgers.all(cluster.config())) {
            try (var database = new Backfill(ledger, cluster.config().id(), "trades-1")) {
                assertThat(database.cursor()).isEqualTo(Position.START);
            }
        }
    }

    @AfterEach
    void close() throws IOException {
        loop.close();
        cluster.close();
        local.close();
    }

    @Test
    void aLeaderThatIsElectedMeanwhile() {
        start(1, "oms-1-a", "oms-1-b", "oms-1-c", "matching-1-a", "bus-1-a", "bus-1-b", "bus-1-c");
        busElects = true;

        assertThatThrownBy(() -> examine("matching-1-a"))
                .hasMessageContaining("results-1: IDs 1 to 7, which bus-1 has received");
    }

    @Test
    void anEmptyMemberDoesNotSpeakForSilentOnes() throws IOException {
        start(1, "oms-1-a", "matching-1-a", "bus-1-a", "bus-1-b");
        start(0, "matching-1-c");

        assertThatThrownBy(() -> examine("oms-1-a", "bus-1-c")).hasMessageContaining("Start matching-1-b");

        Files.writeString(cluster.file(), ClusterEdits.withoutNode(Files.readString(cluster.file()), "matching-1-b"));
        examine("oms-1-a", "bus-1-c");
        assertThat(said).anyMatch(line -> line.startsWith("CANNOT BE KNOWN") && line.contains("bus-1-c"));
    }

    /** An expiry that only it has can still be committed, after matching has given the ID to another result. */
    @Test
    void aMajorityDoesNotSpeakForASilentMemberUntilThatIsNamedLost() throws IOException {
        start(1, "oms-1-a", "oms-1-b", "matching-1-a", "bus-1-a", "bus-1-b", "bus-1-c");

        assertThatThrownBy(() -> examine("matching-1-a")).hasMessageContaining("--lost oms-1-c");
        examine("matching-1-a", "oms-1-c");

        assertThat(said).anyMatch(line -> line.startsWith("CANNOT BE KNOWN") && line.contains("oms-1-c"));
    }

    @Test
    void aMemberThatCannotApplyTheNewLifeIsUpgradedFirst() throws IOException {
        start(1, "oms-1-a", "oms-1-b", "oms-1-c", "matching-1-a", "matching-1-b", "bus-1-a", "bus-1-b", "bus-1-c");
        earlierRelease = "matching-1-b";

        assertThatThrownBy(() -> examine("matching-1-a"))
                .hasMessageStartingWith("matching-1-b runs an earlier release");

        earlierRelease = "bus-1-a";
        examine("matching-1-a");
    }

    @Test
    void aStoppedLedger() throws SQLException {
        start(1, "oms-1-a", "matching-1-a", "matching-1-b", "matching-1-c", "bus-1-a", "bus-1-b", "bus-1-c");
        postThreeTrades();

        assertThatThrownBy(() -> examine("oms-1-a"))
                .hasMessageContaining("trades-1: IDs 1 to 3, which ledger-2 has received");
    }

    @Test
    void aLedgerWhoseDatabaseIsNotFoundMayHoldAnything() throws IOException {
        start(1, "oms-1-a", "matching-1-a", "matching-1-b", "matching-1-c", "bus-1-a", "bus-1-b", "bus-1-c");
        new Disks(local, local.dir()).erase("ledger-1");

        assertThatThrownBy(() -> examine("oms-1-a")).hasMessageContaining("Start ledger-1");
    }

    @Test
    void tradesThatOnlyALedgerHasMayComeFromResultsThatMatchingLacks() throws SQLException {
        start(1, "oms-1-a", "oms-1-b", "oms-1-c", "matching-1-a", "bus-1-a", "bus-1-b", "bus-1-c");
        postThreeTrades();

        assertThatThrownBy(() -> examine("matching-1-a")).hasMessageContaining("ledger-2 has trades-1, IDs 1 to 3");
    }

    private void postThreeTrades() throws SQLException {
        try (var database =
                new Backfill(cluster.config().node("ledger-2"), cluster.config().id(), "trades-1")) {
            database.skipTo(new Position(3, 3));
        }
    }

    private void examine(String name, String... lost) throws IOException {
        try (Cluster now = local.open()) {
            new Survivor(now, name, true, LostPlaces.named(List.of(lost), now.config()), said::add).examine();
        }
    }

    private void start(long lastIndex, String... names) {
        for (String name : names) {
            NodeConfig node = cluster.config().node(name);
            loop.call(() -> {
                loop.network().listen(node.address(), 1 << 16, new Scripted(node, lastIndex));
                return node;
            });
            cluster.node(name).status(TestCluster.PATIENCE);
        }
    }

    /** A member with no leader and no messages. If the bus elects, it does so just before a rehearsal, and then shows results. */
    private final class Scripted implements Link.Listener {
        private final NodeConfig node;
        private final long lastIndex;
        private boolean leads;

        Scripted(NodeConfig node, long lastIndex) {
            this.node = node;
            this.lastIndex = lastIndex;
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            NodeMessage request = NodeMessage.CODEC.decode(frame);
            if (request instanceof NodeMessage.GetStatus) {
                send(link, new NodeMessage.Status(status()));
            } else if (request instanceof NodeMessage.GetRules question) {
                int known = node.name().equals(earlierRelease) ? 7 : Release.RULES;
                send(link, new NodeMessage.Reply(question.call(), Rules.CODEC.encode(new Rules(known, 7))));
            } else if (request instanceof NodeMessage.Rehearse rehearse) {
                leads = busElects && node.group().equals("bus-1");
                var nothing = new Rehearsal.Findings(
                        new Positions(List.of(), List.of(), List.of(), 0), List.of(), 0, List.of(), 0, 0);
                send(
                        link,
                        leads
                                ? new NodeMessage.Rejected(rehearse.call(), "bus-1 has a leader")
                                : new NodeMessage.Reply(rehearse.call(), Rehearsal.Findings.CODEC.encode(nothing)));
            }
        }

        @Override
        public void onClose(Link link, String cause) {}

        private NodeStatus status() {
            var results = new NodeStatus.Input("results-1", new Position(7, 7), new Epoch("", 1, 1), 0);
            return new NodeStatus(
                    node.name(),
                    leads ? "leader" : "recovering",
                    1,
                    leads ? node.name() : "",
                    "",
                    List.of(node.member()),
                    lastIndex,
                    0,
                    0,
                    0,
                    0,
                    List.of(),
                    leads ? List.of(results) : List.of(),
                    List.of(),
                    List.of(),
                    "",
                    0,
                    0);
        }

        private static void send(Link link, NodeMessage message) {
            link.send(NodeMessage.CODEC.encode(message));
        }
    }
}
