package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.record.Blocks;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks whatever has outlived a backup, and decides where each published stream goes on: from its end if the backup is
 * proved to lack nothing, and otherwise in the new generation's range, which no lost message can have reached.
 */
public final class Planner {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /**
     * What the operator has decided.
     *
     * @param generation one that is known to be above all that were used, or 0
     * @param missingFolder where to write, as CSV, what the backup lacks and the bus or a ledger has
     * @param readsStandby false if a standby site is lost too
     * @param evidenceFolder where the evidence of other hosts' folders has been gathered
     */
    public record Choices(
            boolean acceptLoss,
            long generation,
            @Nullable Path missingFolder,
            boolean readsStandby,
            @Nullable Path evidenceFolder,
            LostPlaces lost) {}

    private final Cluster cluster;
    private final Backup backup;
    private final Consumer<String> report;
    private final List<NodeProcess> started = new ArrayList<>();

    /** @throws IllegalArgumentException if the backup is not of this cluster's groups */
    public Planner(Cluster cluster, Backup backup, Consumer<String> report) {
        this.cluster = cluster;
        this.backup = backup;
        this.report = report;
        Restorer.requireGroupsOf(backup, cluster.config());
    }

    public Plan withTheBus(Choices choices) throws IOException {
        requireStopped(node -> !outlivesRestore(node));
        requireBus();
        requireEveryStreamInTheFile();
        awaitLedgers(choices.lost());
        return plan(choices, false);
    }

    /** Ledgers may run, since those on other hosts can be read in no other way. */
    public Plan withoutTheBus(Choices choices) throws IOException {
        requireStopped(node -> !node.group().equals(NodeConfig.LEDGER));
        return plan(choices, true);
    }

    private Plan plan(Choices choices, boolean busLost) throws IOException {
        try (Inventory inventory = new Inventory(cluster, backup, choices.evidenceFolder(), choices.lost())) {
            inventory.askLedgers();
            GenerationSearch generations = new GenerationSearch(cluster, backup);
            new LastWord(cluster, busLost).publish();
            inventory.readLocalFolders();
            inventory.readRecordsOfRequests();
            inventory.describeFlaws().forEach(report);
            generations.onFolders(inventory.folders());
            // The keeper has followed order management until now.
            try (StandbyLedger standby = StandbyLedger.open(cluster, choices.readsStandby())) {
                Plan plan = compare(choices, busLost, inventory, generations, standby);
                inventory.askLedgers();
                return plan;
            }
        }
    }

    private Plan compare(
            Choices choices, boolean busLost, Inventory inventory, GenerationSearch generations, StandbyLedger standby)
            throws IOException {
        Remains remains = new Remains(cluster, busLost);
        Loss loss = new Loss(cluster, backup, remains, standby);
        inventory.lostLedgers().forEach(ledger -> loss.add("whatever only " + ledger + " has posted, as it is lost"));
        Map<String, Position> tails = new TreeMap<>();
        Map<String, Long> publishedIds = new TreeMap<>();
        List<Plan.Tail> busTails = new ArrayList<>();
        for (String stream : cluster.config().publishedStreams()) {
            long lastId = inventory.postedId(stream);
            if (busLost) {
                loss.compareWithoutBus(stream, lastId);
            } else {
                BusCall.Cursors bus = describe(stream);
                long postedId =
                        Math.max(lastId, remains.awaitPosted(stream, bus.tail().id()));
                lastId = Math.max(postedId, bus.tail().id());
                tails.put(stream, loss.compare(stream, bus, postedId));
                busTails.add(new Plan.Tail(stream, bus.tail()));
                askFence(stream, generations);
            }
            publishedIds.put(stream, Math.max(lastId, loss.savedEnd(stream).id()));
            generations.onId(Math.max(lastId, standby.lastId(stream)));
            saveMissing(remains, standby, stream, lastId, choices.missingFolder());
        }
        Verdict verdict = inventory.verdict(publishedIds);
        loss.compare(verdict, tails);
        saveUnpublished(choices, inventory, verdict, loss, tails);
        Plan plan = decide(
                choices,
                generations,
                loss,
                busLost,
                tails,
                busTails,
                inventory,
                new RestoreCutoff(cluster, backup, standby, verdict));
        if (plan.losesData() && !busLost) {
            saveUnconsumed(remains, Restorer.asideOf(cluster, plan).resolve("bus"));
        }
        return plan;
    }

    /** If the operator has asked for them, or is about to give them up. */
    private void saveUnpublished(
            Choices choices, Inventory inventory, Verdict verdict, Loss loss, Map<String, Position> tails)
            throws IOException {
        Path parent = choices.missingFolder();
        if (loss.isNothing() || (parent == null && !choices.acceptLoss())) {
            return;
        }
        var unpublished = new UnpublishedMessages(
                inventory::readMessages,
                parent != null ? parent.resolve(UnpublishedMessages.FOLDER) : UnpublishedMessages.besideFileOf(cluster),
                report);
        for (String stream : cluster.config().publishedStreams()) {
            unpublished.save(
                    stream, loss.keptId(stream, tails), verdict.of(new Wiring(cluster.config()).senderOf(stream)));
        }
    }

    /**
     * The plan of an interrupted restore of this backup, if the choices allow it, it is still current and its generation has
     * provably not run. A new one would prove less, since the old generation's folders can no longer be run.
     */
    public Optional<Plan> interrupted(Choices choices, boolean busLost) throws IOException {
        Optional<Plan> begun = unfinishedPlans().stream()
                .filter(plan -> plan.generation() == cluster.config().generation()
                        && plan.generation() >= choices.generation()
                        && plan.backupTimeMs() == backup.manifest().timeMs()
                        && plan.busLost() == busLost
                        && (choices.readsStandby() || !plan.readsStandby())
                        && (choices.acceptLoss() || !plan.losesData()))
                .findFirst();
        if (begun.isPresent()) {
            requireStopped(node -> !outlivesRestore(node));
            try {
                new GenerationRecord(cluster.file()).requireUnspent(begun.get());
                new PlanAge(cluster, begun.get()).requireCurrent();
            } catch (KestrelException outdated) {
                return Optional.empty();
            }
            if (!new GenerationSearch(cluster, backup).provesUnrun(begun.get().generation())) {
                return Optional.empty();
            }
            report.accept(
                    "going on with the restore to generation " + begun.get().generation() + " that was begun here");
        }
        return begun;
    }

    /** Saves what making this plan would have. Call it once the ledgers are stopped, since one that is starting cannot be read. */
    public void saveMissing(Plan begun, Path folder) throws IOException {
        Remains remains = new Remains(cluster, begun.busLost());
        try (StandbyLedger standby = StandbyLedger.open(cluster, begun.readsStandby())) {
            for (String stream : cluster.config().publishedStreams()) {
                long busId = begun.busLost() ? 0 : describe(stream).tail().id();
                saveMissing(remains, standby, stream, Math.max(remains.postedId(stream), busId), folder);
            }
        }
    }

    /** {@code remains} reach {@code knownId}, and the standby's ledger may go on from there. */
    private void saveMissing(Remains remains, StandbyLedger standby, String stream, long knownId, @Nullable Path folder)
            throws IOException {
        long savedId = backup.positionsOf(new Wiring(cluster.config()).senderOf(stream))
                .output(stream)
                .last()
                .id();
        LaterMessages both = (name, afterId, lastId, visitor) -> {
            List<String> unread = new ArrayList<>(remains.or(standby).read(name, afterId, knownId, visitor));
            unread.addAll(standby.read(name, Math.max(afterId, knownId), lastId, visitor));
            return unread;
        };
        save(both, stream, savedId, Math.max(knownId, standby.lastId(stream)), folder);
    }

    private List<Plan> unfinishedPlans() throws IOException {
        return new GenerationRecord(cluster.file())
                .unstartedPlans().stream()
                        .filter(plan -> plan.cluster().equals(cluster.config().id()))
                        .toList();
    }

    /** Starts this machine's bus nodes and ledgers, which have to be asked. */
    public void startWitnesses() throws IOException {
        requireStopped(node -> !outlivesRestore(node));
        for (NodeProcess process : cluster.localProcesses()) {
            if (outlivesRestore(process.node()) && !process.isRunning()) {
                process.startToAsk();
                started.add(process);
            }
        }
    }

    /** Stops those that {@link #startWitnesses} has started on an earlier release's rules, which they would keep for good. */
    public void stopOlderWitnesses() throws IOException {
        new AskedNodes(cluster).stopAmong(started);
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

    private Plan decide(
            Choices choices,
            GenerationSearch generations,
            Loss loss,
            boolean busLost,
            Map<String, Position> tails,
            List<Plan.Tail> busTails,
            Inventory inventory,
            RestoreCutoff cutoff)
            throws IOException {
        if (!loss.isNothing() && !choices.acceptLoss()) {
            throw new KestrelException("the backup lacks:" + loss.describe()
                    + "\nNothing was changed. To go on without these, add --accept-data-loss.");
        }
        long generation = generations.unused(choices.generation());
        report.accept(
                loss.isNothing()
                        ? "the backup lacks nothing that was published"
                        : "going on without:" + loss.describe() + "\nIDs will go on from "
                                + (Generations.start(generation) + 1) + ", and revoked keys stay revoked");
        // A new built-in bus waits for repair-bus, which first registers the consumers that it has lost.
        Position jump = busLost && cluster.config().kafka().isEmpty()
                ? new Position(Generations.start(generation), 0)
                : Generations.founding(generation);
        return new Plan(
                cluster.config().id(),
                backup.manifest().timeMs(),
                generation,
                busLost,
                cluster.config().publishedStreams().stream()
                        .map(stream ->
                                new Plan.Tail(stream, loss.isNothing() ? requireNonNull(tails.get(stream)) : jump))
                        .toList(),
                withUnfinished(Plan::revoked, loss.revoked()),
                System.currentTimeMillis(),
                busTails,
                inventory.folders().stream()
                        .filter(folder -> folder.generation() > 0)
                        .map(folder ->
                                new Plan.Folder(folder.node(), folder.log().runs(), folder.generation()))
                        .toList(),
                withUnfinished(Plan::claims, loss.claims()),
                choices.readsStandby() && !loss.isNothing(),
                false,
                List.of(),
                loss.isNothing() ? List.of() : cutoff.decide(generation).ranges(),
                unfinishedPlans().stream().mapToLong(Plan::closedMs).reduce(loss.closedMs(), Math::max),
                inventory.unreadLedgers(),
                loss.isNothing() ? marksAfterBackup(loss, tails) : List.of(),
                unfinishedPlans().stream().mapToLong(Plan::lastTimeMs).reduce(loss.lastTimeMs(), Math::max));
    }

    /** A consumer may not have read them, so the restored sender must hold them like the backup's own messages. */
    private List<Plan.Messages> marksAfterBackup(Loss loss, Map<String, Position> tails) throws IOException {
        List<Plan.Messages> marks = new ArrayList<>();
        for (Map.Entry<String, Position> tail : tails.entrySet()) {
            String stream = tail.getKey();
            long lastId = tail.getValue().id();
            new Remains(cluster, false)
                    .read(
                            stream,
                            loss.savedEnd(stream).id(),
                            lastId,
                            block -> marks.add(new Plan.Messages(
                                    stream, Blocks.slice(block, 0, lastId).copy())));
        }
        return marks;
    }

    /** The folders that told an unfinished restore of its keys can no longer be run. */
    private List<Identity> withUnfinished(Function<Plan, List<Identity>> keysOf, List<Identity> known)
            throws IOException {
        return Stream.concat(unfinishedPlans().stream().map(keysOf).flatMap(List::stream), known.stream())
                .distinct()
                .toList();
    }

    /** No consumer reads across a jump, and the built-in bus keeps nothing from before one. */
    private void saveUnconsumed(Remains remains, Path folder) throws IOException {
        for (String stream : cluster.config().publishedStreams()) {
            BusCall.Cursors bus = describe(stream);
            long consumedId = remains.isRecorded(stream) ? remains.postedId(stream) : Long.MAX_VALUE;
            for (BusCall.Cursor cursor : bus.consumers()) {
                if (!BusCall.isReserved(cursor.consumer()) && !BusHolds.isHold(cursor.consumer())) {
                    consumedId = Math.min(consumedId, cursor.id());
                    report.accept(cursor.consumer() + " has consumed " + stream + " through ID " + cursor.id() + " of "
                            + bus.tail().id() + ", and will not read across the jump");
                }
            }
            if (consumedId < bus.tail().id()) {
                save(remains, stream, consumedId, bus.tail().id(), folder);
            }
        }
    }

    private void save(LaterMessages remains, String stream, long afterId, long lastId, @Nullable Path folder)
            throws IOException {
        if (folder != null) {
            try (CsvFile file = CsvFile.besideEarlierOnes(folder, stream)) {
                List<String> unread = remains.read(stream, afterId, lastId, file::add);
                report.accept(file + " has what the bus or a ledger holds after ID " + afterId
                        + (unread.isEmpty() ? "" : ", except " + String.join(" and ", unread)));
            }
        }
    }

    /** Kafka does not sync what it acknowledges, and a forced admission may have given up the newest fence. */
    private void askFence(String stream, GenerationSearch generations) throws IOException {
        if (cluster.bus() instanceof KafkaBus kafka) {
            generations.onFence(kafka.generationOf(stream, TIMEOUT), false);
            return;
        }
        NodeStatus leader = requireNonNull(new Maintenance(cluster, report)
                .leaderOf(cluster.config().busOf(stream))
                .replica());
        leader.inputs().stream()
                .filter(input -> input.name().equals(stream))
                .forEach(input -> generations.onFence(input.fence().generation(), Eras.of(leader.term()) == 0));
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

    /** One that has just been started gets time. The inventory names any that stays silent. */
    private void awaitLedgers(LostPlaces lost) throws IOException {
        for (Member ledger : cluster.config().members(NodeConfig.LEDGER)) {
            Await.until(TIMEOUT, () -> {
                NodeState node = cluster.status().node(ledger.name());
                return node.isHealthy()
                        || node.note().contains(Ledger.ASKING)
                        || (node.pid() == 0 && lost.nodes().contains(ledger.name()));
            });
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
