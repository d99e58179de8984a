package io.kestrel.operations.secrets;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.platform.Credentials;
import io.kestrel.protocol.NodeMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** What the running processes hold and use, which decides whether the next step of a rotation is safe. */
public final class Holders {
    private static final Duration CALL = Duration.ofSeconds(5);
    /** A process notices changed files within a second. */
    private static final Duration NOTICING = Duration.ofSeconds(4);

    private final Cluster cluster;
    private final List<NodeConfig> excused;

    /** The nodes named are not asked. */
    public Holders(Cluster cluster, List<String> without) {
        this.cluster = cluster;
        excused = without.stream().map(cluster.config()::node).toList();
    }

    /** Asks all at once. One that does not answer has nothing. */
    public Map<NodeConfig, Optional<Credentials.Summary>> ask() {
        Map<NodeConfig, CompletableFuture<Optional<Credentials.Summary>>> calls = new LinkedHashMap<>();
        Sites sites = cluster.config().sites();
        List<NodeConfig> running = new ArrayList<>(cluster.config().nodes());
        if (sites.hasStandby()) {
            running.add(sites.keeperAt(sites.standby()));
        }
        for (NodeConfig node : running) {
            if (!excused.contains(node)) {
                calls.put(
                        node,
                        cluster.node(node.name())
                                .controlAsync(NodeMessage.GetCredentials::new, CALL)
                                .thenApply(body -> Optional.of(NodeMessage.GetCredentials.REPLY.decode(body)))
                                .exceptionally(silent -> Optional.empty()));
            }
        }
        Map<NodeConfig, Optional<Credentials.Summary>> answers = new LinkedHashMap<>();
        calls.forEach((node, call) -> answers.put(node, call.join()));
        return answers;
    }

    /** {@code fault} says what is wrong with a node and what to do about it, or nothing. */
    void require(BiFunction<NodeConfig, Credentials.Summary, String> fault) throws IOException {
        new LoggedGroups(cluster).requireThisGeneration();
        new LoggedGroups(cluster).requireInFile();
        List<String> faults = new ArrayList<>();
        if (!Await.until(NOTICING, () -> {
            faults.clear();
            ask().forEach((node, said) -> {
                String found = said.map(summary -> fault.apply(node, summary))
                        .orElse("does not answer. Start or upgrade it, or add --without " + node.name()
                                + " and give it a new bundle before it next starts");
                if (!found.isEmpty()) {
                    faults.add("\n  " + node.name() + " " + found);
                }
            });
            return faults.isEmpty();
        })) {
            throw new KestrelException("nothing was changed, because:" + String.join("", faults));
        }
    }
}
