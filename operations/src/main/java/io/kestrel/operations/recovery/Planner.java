package io.kestrel.operations.recovery;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamReader;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.NodeProcess;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares a backup with whatever has outlived it, and decides where each published stream goes on. */
public final class Planner {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final Cluster cluster;
    private final Backup backup;
    private final Consumer<String> report;
    private final List<String> missing = new ArrayList<>();
    private final Map<String, Positions> ledgers = new TreeMap<>();

    /** @throws IllegalArgumentException if the backup is not of this cluster's groups */
    public Planner(Cluster cluster, Backup backup, Consumer<String> report) {
        this.cluster = cluster;
        this.backup = backup;
        this.report = report;
        Restorer.requireSameGroups(cluster.config(), backup);
    }

    /** IDs go on from the bus's tails. {@code leastGeneration} is for an operator who knows of later restores. */
    public Plan withTheBus(boolean acceptLoss, long leastGeneration) throws IOException {
        requireStopped(node -> !outlivesRestore(node));
        askLedgers();
        List<Plan.Tail> tails = new ArrayList<>();
        for (Manifest.Published stream : backup.manifest().streams()) {
            tails.add(new Plan.Tail(stream.name(), compare(stream)));
        }
        long fenced = cluster.status().nodes().stream()
                .flatMap(node -> Stream.ofNullable(node.replica()))
                .flatMap(replica -> replica.inputs().stream())
                .mapToLong(input -> input.fence().generation())
                .max()
                .orElse(0);
        return decide(acceptLoss, generation(Math.max(leastGeneration, fenced + 1)), false, tails);
    }

    /** Nothing can prove what was published, so IDs move to the new generation's range. */
    public Plan withoutTheBus(boolean acceptLoss, long leastGeneration) throws IOException {
        requireStopped(node -> true);
        long generation = generation(leastGeneration);
        for (Manifest.Published stream : backup.manifest().streams()) {
            missing.add(stream.name() + ": whatever was published after ID "
                    + stream.last().id() + "; IDs will go on from " + (Generations.start(generation) + 1));
        }
        return decide(acceptLoss, generation, true, List.of());
    }

    /** Starts this machine's bus nodes and ledgers, which have to be asked. */
    public void startWitnesses() throws IOException {
        requireStopped(node -> !outlivesRestore(node));
        for (NodeProcess process : cluster.localProcesses()) {
            if (outlivesRestore(process.node())) {
                process.start();
            }
        }
    }

    /** Writes, as CSV, those of the messages after the backup that the bus still holds. */
    public void saveMissing(Path folder) throws IOException {
        for (Manifest.Published stream : backup.manifest().streams()) {
            BusCall.Cursors bus = describe(stream.name());
            long afterId = Math.max(bus.trimmed().id(), stream.last().id());
            try (StreamReader reader = cluster.bus().read(stream.name(), Chain.after(afterId));
                    CsvFile file = new CsvFile(folder, stream.name())) {
                for (long id = afterId; id < bus.tail().id(); ) {
                    Block block = reader.poll(TIMEOUT);
                    if (block == null) {
                        throw new KestrelException("the bus does not deliver " + stream.name() + " after ID " + id);
                    }
                    file.add(block);
                    id = block.last().id();
                }
                report.accept(
                        file + " has " + Math.max(0, bus.tail().id() - afterId) + " messages that the backup lacks");
            }
        }
    }

    static boolean outlivesRestore(NodeConfig node) {
        return node.group().equals(NodeConfig.LEDGER)
                || Streams.kind(node.group()).equals("bus");
    }

    private Plan decide(boolean acceptLoss, long generation, boolean busLost, List<Plan.Tail> tails) {
        String list = missing.stream().map(line -> "\n  " + line).collect(Collectors.joining());
        if (!missing.isEmpty() && !acceptLoss) {
            throw new KestrelException("the backup lacks:" + list
                    + "\nNothing was changed. To go on without these, add --accept-data-loss.");
        }
        report.accept(missing.isEmpty() ? "the backup lacks nothing that was published" : "going on without:" + list);
        report.accept("Resting orders, transfers, revocations and other changes since " + backup.time()
                + " publish nothing, so cannot be counted. Any that were made are undone.");
        return new Plan(cluster.config().id(), backup.manifest().timeMs(), generation, busLost, tails);
    }

    private long generation(long least) {
        long next = Math.max(
                least, Math.max(cluster.config().generation(), backup.manifest().generation()) + 1);
        if (next > Generations.LAST) {
            throw new IllegalArgumentException("a cluster has at most " + Generations.LAST + " generations");
        }
        return next;
    }

    private Position compare(Manifest.Published stream) {
        String name = stream.name();
        BusCall.Cursors bus = describe(name);
        Map<String, Long> readers = new TreeMap<>();
        bus.consumers().forEach(cursor -> readers.put(cursor.consumer(), cursor.id()));
        ledgers.forEach((ledger, cursors) ->
                readers.merge(NodeConfig.LEDGER, cursors.received(name).id(), Math::max));
        long tailId = bus.tail().id();
        long seenId = Math.max(
                stream.last().id(),
                readers.values().stream().mapToLong(id -> id).max().orElse(0));
        if (tailId < seenId) {
            throw new KestrelException("the bus has lost " + Wiring.range(tailId, seenId) + " of " + name
                    + ", so it cannot prove what was published. Stop every node, and add --bus-lost.");
        }
        if (tailId > stream.last().id()) {
            missing.add(name + ": " + Wiring.range(stream.last().id(), tailId) + ", of which the bus "
                    + (bus.trimmed().id() < tailId
                            ? "still holds "
                                    + Wiring.range(
                                            Math.max(
                                                    bus.trimmed().id(),
                                                    stream.last().id()),
                                            tailId)
                            : "holds none")
                    + readers.entrySet().stream()
                            .filter(reader -> reader.getValue() > stream.last().id())
                            .map(reader -> "; " + reader.getKey() + " has consumed through " + reader.getValue())
                            .collect(Collectors.joining()));
        } else if (!bus.tail().equals(stream.last())) {
            missing.add(name + ": the bus has other messages than the backup through ID " + tailId);
        }
        return bus.tail();
    }

    private BusCall.Cursors describe(String stream) {
        try {
            return cluster.bus().call(new BusCall.Describe(stream), TIMEOUT);
        } catch (KestrelException e) {
            throw new KestrelException(
                    "the bus must say what has been published: " + e.getMessage()
                            + "\nStart it; or if it is gone for good, stop every node and add --bus-lost.",
                    e);
        }
    }

    /** A ledger that cannot open its database reports the start, which proves nothing and harms nothing. */
    private void askLedgers() throws IOException {
        for (Member ledger : cluster.config().members(NodeConfig.LEDGER)) {
            Await.until(TIMEOUT, () -> cluster.status().node(ledger.name()).isHealthy());
            try {
                ledgers.put(
                        ledger.name(), Positions.of(cluster.node(ledger.name()).status(TIMEOUT)));
            } catch (KestrelException e) {
                missing.add("whatever " + ledger.name() + " has posted beyond the bus, as it does not answer");
            }
        }
    }

    /** A node that still ran could publish after its tail was read. */
    private void requireStopped(Predicate<NodeConfig> concerned) throws IOException {
        List<String> running = new ArrayList<>();
        for (NodeState node : cluster.status().nodes()) {
            boolean silent = node.role().equals("down") || node.role().equals("unreachable");
            if (concerned.test(node.config()) && (node.pid() != 0 || !silent)) {
                running.add(node.name());
            } else if (concerned.test(node.config()) && node.role().equals("unreachable")) {
                report.accept(node.summary() + "; make sure that it is stopped");
            }
        }
        if (!running.isEmpty()) {
            throw new KestrelException("a restore needs these nodes stopped: " + String.join(", ", running));
        }
    }
}
