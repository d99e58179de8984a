package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.ledger.Ledgers;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.NodeProcess;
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
import org.jspecify.annotations.Nullable;

/** Compares a backup with whatever has outlived it, and decides where each published stream goes on. */
public final class Planner {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /**
     * What the operator has decided.
     *
     * @param generation one that is known to be above all that were used, or 0
     * @param missingFolder where to write, as CSV, what the backup lacks and the bus or a ledger has
     */
    public record Choices(
            boolean acceptLoss, long generation, @Nullable Path missingFolder) {}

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
        Restorer.requireGroupsOf(backup, cluster.config());
    }

    /** IDs go on from the bus's tails. */
    public Plan withTheBus(Choices choices) throws IOException {
        requireStopped(node -> !outlivesRestore(node));
        requireBus();
        requireEveryStreamInTheFile();
        GenerationSearch generations = new GenerationSearch(cluster, backup);
        Map<String, Positions> heard = new LastWord(cluster).hear();
        askLedgers();
        Remains remains = new Remains(cluster, false);
        List<Plan.Tail> tails = new ArrayList<>();
        for (String stream : cluster.config().publishedStreams()) {
            Position tail = compare(backup.published(stream), remains);
            tails.add(new Plan.Tail(stream, tail));
            generations.onId(tail.id());
            generations.onFence(fenceOf(stream));
            save(remains, stream, tail.id(), choices);
        }
        for (String group : new Wiring(cluster.config()).ofKind("oms")) {
            compare(group, heard.get(group), tails);
        }
        return decide(choices, generations, false, tails);
    }

    /** Nothing can prove what was published, so IDs move to the new generation's range. */
    public Plan withoutTheBus(Choices choices) throws IOException {
        requireStopped(node -> true);
        GenerationSearch generations = new GenerationSearch(cluster, backup);
        Remains remains = new Remains(cluster, true);
        for (String stream : cluster.config().publishedStreams()) {
            long savedId = backup.published(stream).last().id();
            long postedId = remains.postedId(stream);
            generations.onId(postedId);
            missing.add(stream + ": whatever was published after ID " + savedId
                    + (postedId > savedId ? "; a ledger has posted through " + postedId : ""));
            if (Streams.kind(stream).equals("changes")) {
                missing.addAll(remains.changes(stream, savedId, postedId));
            }
            save(remains, stream, postedId, choices);
        }
        return decide(choices, generations, true, List.of());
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

    /** A restore loads the backup's record into the ledgers that are stopped. */
    public void stopLedgers() throws IOException {
        NodeProcess.stop(cluster.localProcesses().stream()
                .filter(process -> process.node().group().equals(NodeConfig.LEDGER))
                .toList());
    }

    static boolean outlivesRestore(NodeConfig node) {
        return node.group().equals(NodeConfig.LEDGER)
                || Streams.kind(node.group()).equals("bus");
    }

    private Plan decide(Choices choices, GenerationSearch generations, boolean busLost, List<Plan.Tail> tails) {
        String list = missing.stream().map(line -> "\n  " + line).collect(Collectors.joining());
        if (!missing.isEmpty() && !choices.acceptLoss()) {
            throw new KestrelException("the backup lacks:" + list
                    + "\nNothing was changed. To go on without these, add --accept-data-loss.");
        }
        long generation = generations.unused(choices.generation());
        report.accept(missing.isEmpty() ? "the backup lacks nothing that was published" : "going on without:" + list);
        if (busLost) {
            report.accept("IDs will go on from " + (Generations.start(generation) + 1));
        }
        return new Plan(cluster.config().id(), backup.manifest().timeMs(), generation, busLost, tails);
    }

    private void save(Remains remains, String stream, long lastId, Choices choices) throws IOException {
        Path folder = choices.missingFolder();
        if (folder != null) {
            try (CsvFile file = new CsvFile(folder, stream)) {
                List<String> unread =
                        remains.read(stream, backup.published(stream).last().id(), lastId, file::add);
                report.accept(file + " has what the bus or a ledger holds beyond the backup"
                        + (unread.isEmpty() ? "" : ", except " + String.join(" and ", unread)));
            }
        }
    }

    /** The newest generation that has published a stream, or 0. */
    private long fenceOf(String stream) throws IOException {
        if (cluster.bus() instanceof KafkaBus kafka) {
            return kafka.generationOf(stream, TIMEOUT);
        }
        NodeState leader =
                new Maintenance(cluster, report).leaderOf(cluster.config().busOf(stream));
        return requireNonNull(leader.replica()).inputs().stream()
                .filter(input -> input.name().equals(stream))
                .mapToLong(input -> input.fence().generation())
                .max()
                .orElse(0);
    }

    /** Names what an order-management group has done since the backup, and the bus does not show. */
    private void compare(String group, @Nullable Positions now, List<Plan.Tail> tails) throws IOException {
        String doubt = now == null ? "its data folders on this machine cannot elect a leader" : doubtAbout(group);
        if (now == null || !doubt.isEmpty()) {
            missing.add(group + ": any orders, transfers and revocations since " + backup.time()
                    + " that are not named here. Nothing proves that there are none, because " + doubt);
            return;
        }
        Positions then = backup.positionsOf(group);
        for (String stream : new Wiring(cluster.config()).outputsOf(group)) {
            long savedId = then.output(stream).last().id();
            long lastId = now.output(stream).last().id();
            if (Streams.kind(stream).equals("orders") && lastId > savedId) {
                missing.add(stream + ": " + Wiring.range(savedId, lastId) + ", which are orders, cancels and amends");
            }
        }
        for (Plan.Tail tail : tails) {
            long lastId = now.output(tail.stream()).last().id();
            if (lastId > tail.position().id()) {
                missing.add(tail.stream() + ": " + Wiring.range(tail.position().id(), lastId) + ", which " + group
                        + " could not publish");
            }
        }
    }

    /** Why a group's streams may not show all that it has done since the backup; empty if they do. */
    private String doubtAbout(String group) {
        String changes = Streams.changes(Streams.source(group));
        if (cluster.config().generation() != backup.manifest().generation()) {
            return "it has been restored since";
        }
        boolean predatesChanges = backup.manifest().groups().contains(group)
                && backup.manifest().streams().stream()
                        .noneMatch(saved -> saved.name().equals(changes));
        return predatesChanges ? "the backup is from 0.1.0, which published no changes; see kestrel history" : "";
    }

    private Position compare(Manifest.Published stream, Remains remains) throws IOException {
        String name = stream.name();
        BusCall.Cursors bus = describe(name);
        Map<String, Long> readers = new TreeMap<>();
        bus.consumers().forEach(cursor -> readers.put(cursor.consumer(), cursor.id()));
        ledgers.forEach((ledger, cursors) ->
                readers.merge(Ledgers.cursorOf(ledger), cursors.received(name).id(), Math::max));
        long tailId = bus.tail().id();
        long seenId = Math.max(
                stream.last().id(),
                readers.values().stream().mapToLong(id -> id).max().orElse(0));
        if (tailId < seenId && !cluster.isAwaitingFirstMessage(name, seenId)) {
            throw new KestrelException("the bus has lost " + Wiring.range(tailId, seenId) + " of " + name
                    + ", so it cannot prove what was published. Stop every node, and add --bus-lost.");
        }
        if (tailId > stream.last().id() && Streams.kind(name).equals("changes")) {
            missing.addAll(remains.changes(name, stream.last().id(), tailId));
        } else if (tailId > stream.last().id()) {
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
        // An empty topic does not show that its group was founded after a restore, and that earlier IDs may be used.
        long generation = cluster.config().generation();
        return tailId == 0 && generation > 1 && cluster.bus() instanceof KafkaBus
                ? Generations.founding(generation)
                : bus.tail();
    }

    private BusCall.Cursors describe(String stream) {
        return cluster.bus().call(new BusCall.Describe(stream), TIMEOUT);
    }

    private void requireBus() {
        try {
            // Kafka has no topic yet for a stream that is younger than the release that last ran.
            cluster.prepareBus();
            cluster.config().publishedStreams().forEach(this::describe);
        } catch (KestrelException e) {
            throw new KestrelException(
                    "the bus must say what has been published: " + e.getMessage()
                            + "\nStart it; or if it is gone for good, stop every node and add --bus-lost.",
                    e);
        }
    }

    /** A group that was added again would find its old messages there, and so would their readers. */
    private void requireEveryStreamInTheFile() throws IOException {
        for (String stream : streamsOnTheBus()) {
            if (!BusCall.isGuestStream(stream)
                    && !cluster.config().publishedStreams().contains(stream)) {
                throw new KestrelException("the bus holds " + stream + ", whose group " + cluster.file()
                        + " lacks. Restore with a file that has that group.");
            }
        }
    }

    private List<String> streamsOnTheBus() throws IOException {
        if (cluster.bus() instanceof KafkaBus kafka) {
            return kafka.existingStreams(TIMEOUT);
        }
        List<String> streams = new ArrayList<>();
        for (String bus : new Wiring(cluster.config()).ofKind("bus")) {
            requireNonNull(new Maintenance(cluster, report).leaderOf(bus).replica())
                    .inputs()
                    .forEach(input -> streams.add(input.name()));
        }
        return streams;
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
