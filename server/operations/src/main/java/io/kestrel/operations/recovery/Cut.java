package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.client.Waiting;
import io.kestrel.operations.Await;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Has each group's leader snapshot one and the same moment. The groups form a cycle, so no order of snapshots gives
 * that by itself: new requests must wait until nothing is between two groups.
 */
final class Cut {
    private static final Duration CALL = Duration.ofSeconds(30);
    private static final Duration SNAPSHOT = Duration.ofMinutes(30);

    private final Wiring wiring;
    private final Map<String, NodeClient> leaders;

    Cut(Wiring wiring, Map<String, NodeClient> leaders) {
        this.wiring = wiring;
        this.leaders = leaders;
    }

    /**
     * Waits until no leader is writing a snapshot, and each has one of at least the given index. Meanwhile, and for a few
     * seconds more, they start none of their own, which would delay the cut's or replace it.
     */
    void awaitSnapshots(Map<String, Long> indexes) throws IOException {
        boolean done = Await.until(SNAPSHOT, () -> {
            Map<String, Boolean> idle = ask(
                    wiring.groups(),
                    node -> node.controlAsync(NodeMessage.HoldSnapshots::new, CALL)
                            .handle((reply, refusal) -> refusal == null));
            // This fails if the refusal came from a node that has gone.
            Map<String, NodeStatus> statuses = ask(wiring.groups(), node -> node.statusAsync(CALL));
            return !idle.containsValue(false)
                    && statuses.entrySet().stream()
                            .allMatch(
                                    each -> each.getValue().snapshotIndex() >= indexes.getOrDefault(each.getKey(), 0L));
        });
        if (!done) {
            throw new KestrelException("a snapshot is not finished after " + SNAPSHOT.toMinutes() + " minutes");
        }
    }

    /**
     * Returns the log index that each group's snapshot will have at least. Only the snapshots themselves can show that
     * they agree.
     */
    Map<String, Long> take(int holdMillis) {
        long endNs = System.nanoTime() + holdMillis * 1_000_000L;
        try {
            tell(wiring.ofKind("oms"), call -> new NodeMessage.HoldInput(call, holdMillis));
            while (true) {
                Map<String, NodeStatus> statuses = ask(wiring.groups(), node -> node.statusAsync(CALL));
                Optional<String> inFlight = wiring.inFlight(mapped(statuses, Positions::of));
                if (inFlight.isEmpty()) {
                    tell(wiring.groups(), NodeMessage.TakeSnapshot::new);
                    return mapped(statuses, NodeStatus::appliedIndex);
                }
                if (System.nanoTime() - endNs > 0) {
                    throw new KestrelException(
                            "the groups did not come to rest in " + holdMillis + " ms: " + inFlight.get());
                }
            }
        } finally {
            // A snapshot starts in the cycle that takes the request, before any input that this lets in is applied.
            tell(wiring.ofKind("oms"), call -> new NodeMessage.HoldInput(call, 0));
        }
    }

    private void tell(List<String> groups, LongFunction<NodeMessage.Control> request) {
        ask(groups, node -> node.controlAsync(request, CALL));
    }

    private <T> Map<String, T> ask(List<String> groups, Function<NodeClient, CompletableFuture<T>> question) {
        Map<String, CompletableFuture<T>> answers = new TreeMap<>();
        groups.forEach(group -> answers.put(group, question.apply(requireNonNull(leaders.get(group)))));
        return mapped(answers, Waiting::forResult);
    }

    private static <A, B> Map<String, B> mapped(Map<String, A> byGroup, Function<A, B> function) {
        Map<String, B> result = new TreeMap<>();
        byGroup.forEach((group, value) -> result.put(group, function.apply(value)));
        return result;
    }
}
