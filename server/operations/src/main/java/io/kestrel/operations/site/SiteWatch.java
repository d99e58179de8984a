package io.kestrel.operations.site;

import io.kestrel.client.NodeConnection;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Keeps asking the other site whether it has been promoted, which a node with an old copy of the cluster's file could not know. Only the
 * promotions in each side's file decide. Generations cannot, since a restore raises them at either site. They stand in only for
 * a node of 0.5.0, which gives no count.
 */
public final class SiteWatch {
    private static final Duration EVERY = Duration.ofSeconds(1);

    private final Platform platform;
    private final ClusterConfig config;
    private final Sites sites;
    private final Key key;

    /** Only a replica needs its answer, and a keeper refuses the other nodes' keys. */
    private final boolean asksKeeper;

    /** A switchover is taking the venue from this site. Its keeper may then run, and knows nothing of a promotion at the other. */
    private final boolean isLeaving;

    private final Consumer<String> onPromoted;
    private final List<NodeConnection> connections = new ArrayList<>();
    private final Map<NodeConfig, Integer> connectionOf = new HashMap<>();
    private final CompletableFuture<Boolean> keeperHeard = new CompletableFuture<>();
    private final CompletableFuture<?> firstRound;
    private long askedNs;
    private volatile boolean vouchedFor;

    /** Call it on the loop. {@code onPromoted} must end the process. */
    public SiteWatch(
            Platform platform,
            ClusterConfig config,
            NodeConfig own,
            boolean isLeaving,
            Key key,
            Consumer<String> onPromoted) {
        this.platform = platform;
        this.config = config;
        this.sites = config.sites();
        this.key = key;
        this.isLeaving = isLeaving;
        this.asksKeeper = own.isReplica();
        this.onPromoted = onPromoted;
        firstRound = askOtherSite();
        platform.add(nowNs -> {
            for (int i = 0; i < connections.size(); i++) {
                connections.get(i).poll(nowNs);
            }
            if (nowNs - askedNs >= EVERY.toNanos()) {
                var unused = askOtherSite();
            }
            return false;
        });
    }

    /** Returns once the other site has answered, or has had time to. Not for the loop. */
    public void awaitFirstRound() {
        firstRound.join();
    }

    /** Completes on the loop once the other site's keeper has answered. From then on that site may have a copy to promote. */
    public CompletableFuture<Boolean> keeperHeard() {
        return keeperHeard;
    }

    /**
     * Whether there has been proof, since the process started, that no promotion has come. A promotion ends the keeper for good, and
     * needs the old site's leaders stopped, so an answer from either is proof. Silence is none.
     */
    public boolean isVouchedFor() {
        return vouchedFor;
    }

    /** Asks all who could vouch, at both sites. Call it on the loop. */
    public void askAround() {
        for (NodeConfig node : config.everyNode()) {
            if (node.isKeeper() || canVouchAsLeader(node)) {
                var unused = ask(node);
            }
        }
    }

    private CompletableFuture<?> askOtherSite() {
        askedNs = platform.nanoTime();
        return CompletableFuture.allOf(config.everyNode().stream()
                .filter(node -> sites.of(node).equals(sites.standby()))
                .filter(node -> node.isKeeper() ? asksKeeper : node.group().equals("oms-1"))
                .map(this::ask)
                .toArray(CompletableFuture[]::new));
    }

    private NodeConnection connectionTo(NodeConfig node) {
        int at = connectionOf.computeIfAbsent(node, first -> connections.size());
        if (at == connections.size()) {
            connections.add(new NodeConnection(platform, node.member(), key));
        } else if (connections.get(at).isClosed()) {
            connections.set(at, new NodeConnection(platform, node.member(), key));
        }
        return connections.get(at);
    }

    private CompletableFuture<?> ask(NodeConfig node) {
        return connectionTo(node)
                .status(EVERY.multipliedBy(2))
                .thenAccept(said -> judge(node, said))
                .exceptionally(silent -> null);
    }

    private void judge(NodeConfig node, NodeStatus said) {
        int tenure = sites.promotions() + 1;
        boolean counts = said.tenure() != 0;
        if (counts
                ? said.tenure() > tenure
                : isAtOtherSite(node) && canVouchAsLeader(node) && isInLaterGeneration(said)) {
            onPromoted.accept(
                    said.name() + " knows of a promotion that this node's file lacks, so this node must not serve."
                            + " Copy the cluster's file from there");
        } else if ((counts ? said.tenure() == tenure : agreesWithoutACount(node, said))
                && said.name().equals(node.name())) {
            if (canVouchAsKeeper(node) || (canVouchAsLeader(node) && said.role().equals("leader"))) {
                vouchedFor = true;
            }
            if (node.equals(sites.keeperAt(sites.standby()))) {
                keeperHeard.complete(true);
            }
        }
    }

    /** This site's own keeper also runs once the other site has been promoted, and a promoted leader is in a later generation. */
    private boolean agreesWithoutACount(NodeConfig node, NodeStatus said) {
        return node.isKeeper()
                ? isAtOtherSite(node)
                : !isInLaterGeneration(said) && (!isAtOtherSite(node) || isInThisGeneration(said));
    }

    private boolean isAtOtherSite(NodeConfig node) {
        return sites.of(node).equals(sites.standby());
    }

    private boolean isInLaterGeneration(NodeStatus said) {
        return said.inputs().stream().anyMatch(input -> input.fence().generation() > config.generation());
    }

    private boolean isInThisGeneration(NodeStatus said) {
        return said.inputs().stream().anyMatch(input -> input.fence().generation() == config.generation());
    }

    private boolean canVouchAsKeeper(NodeConfig node) {
        return node.isKeeper() && !(isLeaving && node.equals(sites.keeperAt(sites.serving())));
    }

    /** A restore leaves a bus running that it has started without asking anyone. */
    private static boolean canVouchAsLeader(NodeConfig node) {
        return node.isReplica() && !Streams.kind(node.group()).equals("bus");
    }
}
