package io.kestrel.operations.venue;

import io.kestrel.config.ClusterConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.site.SiteSteps;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Compares the record with what order management has written. The record itself cannot show that it stops short. */
public record RecordLag(Cluster cluster, RecordSource record) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Gives the ledgers a moment to post all that a running replica has now. Returns what they still lack, or nothing. */
    public String await() throws IOException {
        ClusterConfig config = cluster.config();
        // The other site's hosts may be gone, and silent, after a promotion.
        boolean mayBeMoving =
                config.sites().lastMove().filter(move -> !move.promotion()).isPresent();
        List<NodeState> replicas = new SiteSteps(cluster)
                .ask((mayBeMoving ? config.everyNode() : config.nodes())
                        .stream()
                                .filter(node -> node.isReplica()
                                        && Streams.kind(node.group()).equals("oms"))
                                .toList());
        for (NodeState replica : replicas) {
            NodeStatus said = replica.replica();
            for (NodeStatus.Output stream : said == null ? List.<NodeStatus.Output>of() : said.outputs()) {
                long lastId = stream.last().id();
                // No message has the ID at which a generation starts.
                if (Ledgers.isRecorded(stream.name())
                        && !Generations.isStart(lastId)
                        && !Await.until(PATIENCE, () -> record.lastId(stream.name()) >= lastId)) {
                    return "the ledgers lack the latest entries of " + replica.group()
                            + ", so see whether they and the bus are up";
                }
            }
        }
        return replicas.stream()
                .map(NodeState::group)
                .filter(group ->
                        replicas.stream().noneMatch(replica -> replica.group().equals(group) && replica.leads()))
                .findFirst()
                .map(group -> "the ledgers may lack the latest entries of " + group + ", which has no leader to ask")
                .orElse("");
    }
}
