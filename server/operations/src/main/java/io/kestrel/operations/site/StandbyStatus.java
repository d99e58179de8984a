package io.kestrel.operations.site;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.StatusSurvey;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Unconfirmed;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * What the standby site's keeper says of itself.
 *
 * @param lagMs the age of what a promotion would keep; empty if there can be none, or the keeper did not answer
 * @param lacking the kinds of node that only the site that serves has
 */
public record StandbyStatus(String site, ClusterStatus.NodeState keeper, OptionalLong lagMs, List<String> lacking) {
    private static final long CURRENT_MS = 5_000;
    private static final Duration CALL = Duration.ofSeconds(2);

    /** Gives nothing for a cluster with one site. */
    public static CompletableFuture<Optional<StandbyStatus>> ask(Cluster cluster, Duration timeout) throws IOException {
        Sites sites = cluster.config().sites();
        if (!sites.hasStandby()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return new StatusSurvey(cluster)
                .ask(cluster.process(sites.keeperAt(sites.standby()).name()), timeout)
                .thenApply(keeper -> {
                    NodeStatus said = keeper.replica();
                    boolean promotable = said != null && said.waitingFor().isEmpty();
                    return Optional.of(new StandbyStatus(
                            sites.standby(),
                            keeper,
                            said != null && promotable ? OptionalLong.of(said.standbyLagMs()) : OptionalLong.empty(),
                            lackingAtStandby(cluster.config())));
                });
    }

    private static List<String> lackingAtStandby(ClusterConfig config) {
        Set<String> there =
                config.sites().waiting().stream().map(NodeConfig::group).collect(Collectors.toSet());
        return config.nodes().stream()
                .map(NodeConfig::group)
                .filter(group -> !there.contains(group))
                .distinct()
                .toList();
    }

    /** The cluster must have a standby site. */
    public static StandbyStatus of(Cluster cluster) throws IOException {
        return ask(cluster, CALL).join().orElseThrow();
    }

    public static String adviceOnSilence(Sites sites) {
        return "While no group has a leader, replicas wait for an answer from "
                + sites.keeperAt(sites.standby()).name() + ". If you know that " + sites.standby()
                + " has not been promoted, run up or start with --standby-is-not-promoted";
    }

    /** Starts the keeper if it is on this machine, and does not wait. */
    public static Optional<NodeProcess> launchKeeper(Cluster cluster) throws IOException {
        Sites sites = cluster.config().sites();
        if (!sites.hasStandby() || !cluster.isLocal(sites.keeperAt(sites.standby()))) {
            return Optional.empty();
        }
        NodeProcess keeper = cluster.process(sites.keeperAt(sites.standby()).name());
        keeper.start();
        return Optional.of(keeper);
    }

    /** Starts the keeper if it is on this machine, and gives it a minute to catch up. A large cluster takes longer. */
    public static void startKeeper(Cluster cluster) throws IOException {
        NodeProcess keeper = launchKeeper(cluster).orElse(null);
        if (keeper != null) {
            Await.until(Duration.ofMinutes(1), () -> {
                if (!keeper.isRunning()) {
                    throw keeper.exited();
                }
                return of(cluster).isCurrent();
            });
        }
    }

    /** Makes a revocation. If it is in force, but the standby lacks it, that is returned, so that the caller can first revoke the rest. */
    public static Optional<String> unconfirmed(Runnable revocation) {
        try {
            revocation.run();
            return Optional.empty();
        } catch (KestrelException e) {
            // Each group that failed has a line.
            if (String.valueOf(e.getMessage()).lines().allMatch(line -> line.contains(Unconfirmed.REVOCATION.text))) {
                return Optional.of(Unconfirmed.REVOCATION.text);
            }
            throw e;
        }
    }

    public boolean isCurrent() {
        return lagMs.orElse(Long.MAX_VALUE) < CURRENT_MS && keeper.remark().isEmpty();
    }

    public List<String> alarms() {
        NodeStatus said = keeper.replica();
        return said == null ? List.of() : said.alarms();
    }

    public String summary() {
        return state()
                + lack().map(lack -> "; " + lack).orElse("")
                + alarms().stream().map(alarm -> "; ALARM: " + alarm).collect(Collectors.joining());
    }

    /** What a move would leave the venue without, and what to do first. */
    Optional<String> lack() {
        return lacking.stream()
                .findFirst()
                .map(kind -> "the standby site " + site + " has no " + String.join(" and no ", lacking) + ", so "
                        + (kind.equals(NodeConfig.GATEWAY)
                                ? "add one to the file"
                                : "run add-" + kind + ", which adds one at each site"));
    }

    private String state() {
        return "the standby site " + site
                + (lagMs.isPresent()
                        ? " is " + lagMs.getAsLong() + " ms behind, and could be promoted"
                                + (keeper.remark().isEmpty() ? "" : "; " + keeper.remark())
                        : keeper.replica() == null
                                ? " does not answer: " + keeper.summary()
                                : " could not be promoted: " + keeper.note());
    }
}
