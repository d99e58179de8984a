package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks an order-management group where its streams end. Only it knows: to a ledger, a stalled bus looks like a quiet market. */
final class GroupEnds {
    private static final Duration GLANCE = Duration.ofSeconds(1);

    private GroupEnds() {}

    static Positions of(Cluster cluster, int omsGroup) {
        try {
            return Await.value(Backend.TIMEOUT, () -> leaderOf(cluster, "oms-" + omsGroup))
                    .map(Positions::of)
                    .orElseThrow(() -> new KestrelException(
                            "no leader of oms-" + omsGroup + " answers, so the ledgers may lack its latest entries"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** All are asked at once, so that a frozen member delays nothing. */
    private static Optional<NodeStatus> leaderOf(Cluster cluster, String group) {
        var found = new CompletableFuture<Optional<NodeStatus>>();
        List<CompletableFuture<Void>> calls = cluster.config().members(group).stream()
                .map(member -> cluster.node(member.name()).statusAsync(GLANCE).thenAccept(status -> {
                    if (status.role().equals("leader")) {
                        found.complete(Optional.of(status));
                    }
                }))
                .toList();
        var unused = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .whenComplete((none, failure) -> found.complete(Optional.empty()));
        return found.join();
    }
}
