package io.kestrel.lab.bench;

import io.kestrel.lab.check.CheckedRecord;
import io.kestrel.lab.load.Samples;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.protocol.EntryTimes;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Streams;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the waits went. It joins the leaders' times by ID with the generator's own for a sample of the requests, so the
 * stages of a request add up to its wait. That needs one clock, and so one machine, and one group of each kind.
 */
public final class Stages {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final List<String> TO_MATCHING = List.of(
            "generator: late to send",
            "to oms, through a gateway",
            "oms: commit",
            "oms: apply",
            "to matching",
            "matching: commit",
            "matching: apply");
    private static final List<String> TO_TRADE = List.of(
            "result to the bus",
            "through the bus to oms",
            "oms: commit",
            "oms: apply",
            "trade to the bus",
            "bus: commit",
            "bus: apply",
            "to the reader");
    private static final List<String> TO_TRADE_ON_KAFKA =
            List.of("through Kafka to oms", "oms: commit", "oms: apply", "through Kafka to the reader");
    private static final List<String> TO_ANSWER =
            List.of("receipt to oms", "oms: commit", "oms: apply", "back through a gateway", "generator: late to read");

    private final long startUs;
    private final Instant start;
    private final EntryTimes submitted;
    private final EntryTimes matched;
    private final EntryTimes receipted;
    private final EntryTimes settled;

    /** Null on Kafka, whose brokers keep no times. */
    private final @Nullable EntryTimes resultsHeld;

    private final @Nullable EntryTimes tradesHeld;

    private Stages(Cluster cluster, ClusterStatus status, long startNs) {
        startUs = startNs / 1_000;
        start = Instant.now().minusNanos(System.nanoTime() - startNs);
        submitted = ask(cluster, status, "oms-1", Streams.orders(1, 1));
        matched = ask(cluster, status, "matching-1", Streams.orders(1, 1));
        receipted = ask(cluster, status, "oms-1", Streams.receipts(1, 1));
        boolean kafka = !cluster.config().kafka().isEmpty();
        resultsHeld = kafka ? null : ask(cluster, status, "bus-1", Streams.results(1));
        settled = ask(cluster, status, "oms-1", Streams.results(1));
        tradesHeld = kafka ? null : ask(cluster, status, "bus-1", Streams.trades(1));
    }

    static Optional<Stages> of(Cluster cluster, ClusterStatus status, long startNs) {
        boolean plain = Stream.of("oms", "matching", "bus")
                .filter(kind -> !kind.equals("bus") || cluster.config().kafka().isEmpty())
                .allMatch(kind -> cluster.config().groups(kind) == 1
                        && status.leader(kind + "-1").isPresent());
        return plain ? Optional.of(new Stages(cluster, status, startNs)) : Optional.empty();
    }

    private static EntryTimes ask(Cluster cluster, ClusterStatus status, String group, String stream) {
        return EntryTimes.decode(cluster.node(status.leader(group).orElseThrow().name())
                .control(call -> new NodeMessage.GetEntryTimes(call, stream), TIMEOUT));
    }

    /** For the requests that were due in this span, and that today's leaders still have times for. */
    List<String> table(CheckedRecord record, Samples samples, long fromUs, long untilUs) {
        List<long[]> trades = new ArrayList<>();
        record.forEachTrade((request, resultId, tradeId, seenUs) -> {
            Path path = toMatching(request, samples, fromUs, untilUs);
            if (path != null) {
                if (resultsHeld == null || tradesHeld == null) {
                    path.passes(settled, resultId);
                } else {
                    path.arrives(resultsHeld, resultId)
                            .passes(settled, resultId)
                            .passes(tradesHeld, tradeId);
                }
                path.at(seenUs).addTo(trades);
            }
        });
        List<long[]> answers = new ArrayList<>();
        record.forEachAccepted(request -> {
            Path path = toMatching(request, samples, fromUs, untilUs);
            if (path != null) {
                long readUs = request.answeredUs();
                long lateUs = samples.readLateUs(request.account(), request.number());
                path.passes(receipted, request.sequence());
                path.at(Math.max(path.last(), readUs - lateUs)).at(readUs).addTo(answers);
            }
        });
        List<String> lines =
                new ArrayList<>(describe("trade", tradesHeld == null ? TO_TRADE_ON_KAFKA : TO_TRADE, trades));
        lines.addAll(describe("answer", TO_ANSWER, answers));
        return lines;
    }

    private @Nullable Path toMatching(CheckedRecord.Accepted request, Samples samples, long fromUs, long untilUs) {
        if (request.dueUs() < fromUs
                || request.dueUs() >= untilUs
                || !Samples.has(request.account(), request.number())) {
            return null;
        }
        // A lane knows only when it had written everything, which can be after this request has arrived.
        long arrivedUs = new Path().arrives(submitted, request.sequence()).last();
        return new Path()
                .at(request.dueUs())
                .at(Math.min(samples.sentUs(request.account(), request.number()), arrivedUs))
                .passes(submitted, request.sequence())
                .passes(matched, request.sequence());
    }

    private List<String> describe(String what, List<String> lastStages, List<long[]> paths) {
        if (paths.size() < 100) {
            return List.of();
        }
        List<String> names =
                Stream.concat(TO_MATCHING.stream(), lastStages.stream()).toList();
        paths.sort(Comparator.comparingLong(path -> path[names.size()] - path[0]));
        List<long[]> middle = paths.subList(paths.size() * 45 / 100, paths.size() * 55 / 100);
        List<long[]> slowest = paths.subList(paths.size() - paths.size() / 100, paths.size());
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT, "%-32s%12s%12s", "Mean ms in each stage: " + what, "middle 10%", "slowest 1%"));
        for (int i = 0; i <= names.size(); i++) {
            int from = i < names.size() ? i : 0;
            int to = Math.min(i + 1, names.size());
            String name = i < names.size() ? names.get(i) : "in all";
            lines.add(String.format(
                    Locale.ROOT, "  %-30s%12.2f%12.2f", name, meanMs(middle, from, to), meanMs(slowest, from, to)));
        }
        lines.addAll(new SlowSpells(names, middle, start).table(what, slowest));
        return lines;
    }

    static double meanMs(List<long[]> paths, int from, int to) {
        return paths.stream().mapToLong(path -> path[to] - path[from]).average().orElseThrow() / 1e3;
    }

    /** One request's times on the tape's clock. */
    private final class Path {
        private final long[] timesUs = new long[TO_MATCHING.size() + TO_TRADE.size() + 1];
        private int count;
        private boolean whole = true;

        Path at(long tapeUs) {
            timesUs[count++] = tapeUs;
            return this;
        }

        long last() {
            return timesUs[count - 1];
        }

        Path arrives(EntryTimes leader, long id) {
            int entry = entryOf(leader, id);
            return at(whole ? leader.arrivedUs[entry] - startUs : 0);
        }

        Path passes(EntryTimes leader, long id) {
            int entry = entryOf(leader, id);
            return arrives(leader, id)
                    .at(whole ? last() + leader.commitUs[entry] : 0)
                    .at(whole ? last() + leader.applyUs[entry] : 0);
        }

        /** The first entry that a leader has kept may stand for any number of earlier ones. */
        private int entryOf(EntryTimes leader, long id) {
            int found = Arrays.binarySearch(leader.lastIds, id);
            int entry = found >= 0 ? found : -found - 1;
            whole &= entry > 0 && entry < leader.lastIds.length;
            return entry;
        }

        void addTo(List<long[]> paths) {
            if (whole) {
                paths.add(timesUs);
            }
        }
    }
}
