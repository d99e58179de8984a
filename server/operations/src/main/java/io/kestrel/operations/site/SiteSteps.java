package io.kestrel.operations.site;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.StatusSurvey;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.setup.Startup;
import io.kestrel.operations.standby.KeeperFolder;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** What a switchover and a promotion both do. */
public record SiteSteps(Cluster cluster) {
    private static final Duration CALL = Duration.ofSeconds(60);
    private static final Duration STATUS = Duration.ofSeconds(2);

    /** The operator has just been told to start those nodes, and {@code start} returns before they listen. */
    private static final Duration STARTING = Duration.ofSeconds(20);

    public void requireHostOf(NodeConfig keeper) throws IOException {
        if (!cluster.isLocal(keeper)) {
            throw new IllegalArgumentException(
                    "run this on " + keeper.address().host() + ", the host of " + keeper.name());
        }
    }

    /** Until the move is finished, the site's keeper may write to its ledger. Only the keeper's host can tell. */
    public void requireMoveFinished() throws IOException {
        Sites sites = cluster.config().sites();
        if (sites.hasStandby()
                && sites.lastMove().isPresent()
                && new KeeperFolder(sites.keeperAt(sites.serving())).isInUse()) {
            throw unfinishedMove();
        }
    }

    KestrelException unfinishedMove() {
        return new KestrelException(
                "the " + cluster.config().sites().lastMove().orElseThrow() + " is unfinished; run it again");
    }

    /** Fails, with what the operator must do, unless those of the nodes that are on other hosts answer. */
    public void requireRunningElsewhere(List<NodeConfig> nodes, String steps) throws IOException {
        List<NodeConfig> elsewhere = new ArrayList<>();
        for (NodeConfig node : nodes) {
            if (!cluster.isLocal(node)) {
                elsewhere.add(node);
            }
        }
        List<String> absent = new ArrayList<>();
        Await.until(STARTING, () -> {
            absent.clear();
            absent.addAll(namesOf(ask(elsewhere), node -> !answers(node)));
            return absent.isEmpty();
        });
        refuseFor(absent, steps);
    }

    /**
     * Fails unless each node is seen to be stopped, or is a process of this folder's, which the caller can stop. One that is silent may be
     * frozen or cut off, so it needs the operator's word.
     */
    public void requireStoppedElsewhere(List<NodeConfig> nodes, Set<String> saidStopped) throws IOException {
        List<NodeState> others = new ArrayList<>();
        for (NodeState node : ask(nodes)) {
            if (node.pid() == 0
                    && (answers(node) || !cluster.isLocal(node.config()) || !Ports.areFree(node.config()))) {
                others.add(node);
            }
        }
        refuseFor(namesOf(others, SiteSteps::answers), "Stop them");
        List<String> silent =
                namesOf(others, node -> node.role().equals("unreachable") && !saidStopped.contains(node.name()));
        refuseFor(
                silent,
                "They do not answer, which does not show that they are stopped. Make sure of that, add --stopped "
                        + String.join(",", silent));
    }

    public static boolean answers(NodeState node) {
        return !node.role().equals("down") && !node.role().equals("unreachable");
    }

    /** As {@link Cluster#up}, but leaves the other site alone. */
    public void startServingSite() throws IOException {
        new Startup(cluster).open();
    }

    /** They would hold the trim. */
    public void retireOtherLedgers() {
        for (NodeConfig node : cluster.config().sites().waiting()) {
            if (node.group().equals(NodeConfig.LEDGER)) {
                Ledgers.streams(cluster.config())
                        .forEach(stream ->
                                cluster.bus().call(new BusCall.Retire(stream, Ledgers.cursorOf(node.name())), CALL));
            }
        }
    }

    /** What each node says now. All are asked at once. */
    public List<NodeState> ask(List<NodeConfig> nodes) throws IOException {
        List<CompletableFuture<NodeState>> answers = new ArrayList<>();
        for (NodeConfig node : nodes) {
            answers.add(new StatusSurvey(cluster).ask(cluster.process(node.name()), STATUS));
        }
        return answers.stream().map(CompletableFuture::join).toList();
    }

    private static void refuseFor(List<String> nodes, String steps) {
        if (!nodes.isEmpty()) {
            throw new KestrelException("this waits for " + String.join(", ", nodes) + ", on other hosts. " + steps
                    + ", and run this again");
        }
    }

    private static List<String> namesOf(List<NodeState> nodes, Predicate<NodeState> which) {
        return nodes.stream().filter(which).map(NodeState::name).toList();
    }
}
