package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradeId;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;

/**
 * Where the order-management groups' streams end, for one reading. Only they know: to a ledger, a stalled bus looks like a quiet market.
 * Each group is asked once. Whatever is not known is a {@link KestrelException}. For one thread.
 */
final class GroupEnds {
    private static final Duration GLANCE = Duration.ofSeconds(1);

    private final IntFunction<Optional<Positions>> leaders;
    private final Duration patience;
    private final Map<Integer, Recent<Positions>> known = new HashMap<>();

    GroupEnds(Cluster cluster) {
        this(
                group -> leaderOf(
                                cluster, "oms-" + group, OmsCall.CODEC.encode(new OmsCall.GetAssets(Integer.MAX_VALUE)))
                        .map(Positions::of),
                Backend.TIMEOUT);
    }

    GroupEnds(IntFunction<Optional<Positions>> leaders, Duration patience) {
        this.leaders = leaders;
        this.patience = patience;
    }

    long writtenId(String stream) {
        return of(Streams.source(stream)).output(stream).last().id();
    }

    /**
     * Asks the groups now. The taker's group publishes a trade, so each of the {@code takers} must first have settled every result that
     * one of the {@code makers} has. A failure is kept for {@link #writtenId}.
     */
    GroupEnds await(List<Integer> makers, List<Integer> takers) {
        Map<String, Long> settled = makers.stream()
                .flatMap(group -> ifKnown(group).stream())
                .flatMap(ends -> ends.inputs().stream())
                .filter(input -> Streams.kind(input.name()).equals("results"))
                // No result has the ID at which a generation starts.
                .filter(input -> !Generations.isStart(input.tail().id()))
                .collect(Collectors.toMap(
                        NodeStatus.Input::name, input -> input.tail().id(), Math::max));
        return awaitSettled(settled, takers);
    }

    /** The same, through an ID of each of some streams of results. */
    GroupEnds awaitSettled(Map<String, Long> settled, List<Integer> takers) {
        for (int group : takers) {
            if (ifKnown(group).filter(ends -> !reaches(ends, settled)).isPresent()) {
                known.put(group, asking(group, settled));
                var unused = ifKnown(group);
            }
        }
        return this;
    }

    private Positions of(int group) {
        return known.computeIfAbsent(group, unasked -> asking(group, Map.of())).get();
    }

    private Optional<Positions> ifKnown(int group) {
        try {
            return Optional.of(of(group));
        } catch (KestrelException kept) {
            return Optional.empty();
        }
    }

    private Recent<Positions> asking(int group, Map<String, Long> settled) {
        String failure = settled.isEmpty()
                ? "no leader of oms-" + group + " answers, so the ledgers may lack its latest entries"
                : "oms-" + group + " is behind in matching's results, so the ledgers may lack trades";
        return new Recent<>(Duration.ofDays(1), () -> {
            try {
                return Await.value(patience, () -> leaders.apply(group).filter(ends -> reaches(ends, settled)))
                        .orElseThrow(() -> new KestrelException(failure));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static boolean reaches(Positions ends, Map<String, Long> settled) {
        return settled.entrySet().stream()
                .allMatch(last -> ends.received(last.getKey()).id() >= last.getValue());
    }

    /** Whether matching has come as far as a trade's result. */
    static boolean hasMatched(Cluster cluster, TradeId id) {
        String group = "matching-" + id.matchingGroup();
        if (cluster.config().members(group).isEmpty()) {
            return false;
        }
        NodeStatus leader = leaderOf(cluster, group, BookCall.CODEC.encode(new BookCall.GetLevels(1, true, 1)))
                .orElseThrow(() -> new KestrelException("no leader of " + group + " answers"));
        return Positions.of(leader)
                        .output(Streams.results(id.matchingGroup()))
                        .last()
                        .id()
                >= id.resultId();
    }

    private static Optional<NodeStatus> leaderOf(Cluster cluster, String group, DirectBuffer anyQuery) {
        return confirmedLeader(
                cluster.config().members(group).stream()
                        .map(member -> cluster.node(member.name()))
                        .map(node -> new Replica<>(
                                () -> node.statusAsync(GLANCE), () -> node.queryAsync(anyQuery, Backend.TIMEOUT)))
                        .toList(),
                status -> status.role().equals("leader"));
    }

    /** The two things that a member is asked. */
    record Replica<S>(Supplier<CompletableFuture<S>> status, Supplier<CompletableFuture<?>> query) {}

    /**
     * A deposed leader goes on calling itself one for a while. But it answers no query, which needs a majority. So the status that counts is
     * the one after a member has answered a query. All are asked at once, so that a frozen member delays nothing.
     */
    static <S> Optional<S> confirmedLeader(List<Replica<S>> members, Predicate<S> leads) {
        var found = new CompletableFuture<Optional<S>>();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (Replica<S> member : members) {
            calls.add(member.status
                    .get()
                    .thenCompose(claim -> leads.test(claim)
                            ? member.query
                                    .get()
                                    .thenCompose(answer -> member.status.get())
                                    .thenApply(status -> found.complete(Optional.of(status)))
                            : CompletableFuture.completedFuture(false)));
        }
        var unused = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .whenComplete((none, failure) -> found.complete(Optional.empty()));
        return found.join();
    }
}
