package io.kestrel.operations;

import io.kestrel.client.Bus;
import io.kestrel.client.Connections;
import io.kestrel.client.NodeClient;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.kafka.KafkaSettings;
import io.kestrel.operations.growth.NewSite;
import io.kestrel.operations.process.NativeLibraries;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.process.WarmUpPlan;
import io.kestrel.operations.secrets.Bundle;
import io.kestrel.operations.secrets.Secrets;
import io.kestrel.operations.setup.Startup;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster as an operator holds it: its file, the secrets beside the file, and the nodes on this machine. */
public final class Cluster implements AutoCloseable {
    private static final Identity OPERATOR = new Identity(Scope.ADMIN, "operator", 1);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration KAFKA_TIMEOUT = Duration.ofSeconds(20);

    private final Path file;
    private final ClusterConfig config;
    private final Secrets secrets;
    private final @Nullable Key givenKey;
    private @Nullable Keys keys;
    private @Nullable Connections connections;
    private @Nullable Connections unrevocable;
    private @Nullable Bus bus;

    private Cluster(Path file, @Nullable Key givenKey) throws IOException {
        this(
                file.toAbsolutePath().normalize(),
                ClusterFile.read(file.toAbsolutePath().normalize()),
                givenKey);
    }

    private Cluster(Path file, ClusterConfig config, @Nullable Key givenKey) throws IOException {
        this.file = file;
        this.config = config;
        NativeLibraries.place(NodeProcess.runDirOf(this.file));
        this.secrets = new Secrets(this.file, config);
        this.givenKey = givenKey;
    }

    /** The file of the local cluster in a folder. */
    public static Path fileIn(Path dir) {
        return dir.resolve("cluster.toml").toAbsolutePath().normalize();
    }

    /** Acts with an admin key made from the cluster's secret. */
    public static Cluster open(Path file) throws IOException {
        return new Cluster(file, null);
    }

    /** Acts with the key in a file, and so needs no cluster secret. */
    public static Cluster open(Path file, Path keyFile) throws IOException {
        return new Cluster(file, Secrets.readKey(keyFile));
    }

    /** Makes a local cluster in a folder, with every node formatted and none started. */
    public static Cluster create(Path dir, Layout layout) throws IOException {
        Creation.local(fileIn(dir), layout);
        if (layout.hasStandby()) {
            try (Cluster first = open(fileIn(dir))) {
                NewSite.add(first, NewSite.USUAL_NAME, List.of(), 0);
            }
        }
        return open(fileIn(dir));
    }

    /** The same cluster, as its file describes it now. */
    public Cluster reopen() throws IOException {
        return new Cluster(file, givenKey);
    }

    /** The same, for a command that needs the bus while order management cannot say which keys are revoked. */
    public Cluster reopenForRecovery() throws IOException {
        return new Cluster(file, givenKey == null ? key(Identity.RECOVERY) : givenKey);
    }

    /** The same, acting with that key. */
    public Cluster actingWith(Key key) throws IOException {
        return new Cluster(file, key);
    }

    /** See {@link ClusterConfig#spanningSites}. It is only for asking nodes. */
    public Cluster spanningSites() throws IOException {
        return new Cluster(file, config.spanningSites(), givenKey);
    }

    /** See {@link ClusterConfig#runBy}. */
    public Cluster runBy(NodeConfig node) throws IOException {
        return new Cluster(file, config.runBy(node), givenKey);
    }

    /** Whether it acts with a key that it was given, which can be revoked. */
    public boolean hasGivenKey() {
        return givenKey != null;
    }

    public Path file() {
        return file;
    }

    public ClusterConfig config() {
        return config;
    }

    public Secrets secrets() {
        return secrets;
    }

    public synchronized Key key(Identity identity) {
        if (keys == null) {
            try {
                keys = secrets.keys();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return keys.issue(identity);
    }

    /** An account's first key. */
    public Key tradeKey(int account) {
        return key(new Identity(Scope.TRADE, Integer.toString(account), 1));
    }

    /** The key that {@link #connections} uses. */
    public Key adminKey() {
        return givenKey == null ? key(OPERATOR) : givenKey;
    }

    public synchronized Connections connections() {
        if (connections == null) {
            connections = new Connections(adminKey(), secrets.clientTls());
        }
        return connections;
    }

    public synchronized Bus bus() {
        if (bus == null) {
            bus = busOver(connections());
        }
        return bus;
    }

    /** The bus that the file names, reached with some other key. The caller closes it. */
    public Bus busOver(Connections through) {
        return busOver(through, config);
    }

    /** The same, once the file has changed. Readers that are open learn of moved members too. */
    public Bus busOver(Connections through, ClusterConfig grown) {
        grown.replicatedGroups().forEach(group -> through.onFile(group, grown.members(group)));
        return config.kafka().isEmpty()
                ? through.bus(stream -> grown.members(grown.busOf(stream)))
                : new KafkaBus(kafka(), grown.publishedStreams(), new SenderLogs(through, grown));
    }

    /** How to reach the Kafka that the file names. Its client settings may hold passwords, so they are secrets. */
    public KafkaSettings kafka() {
        Path properties = secrets.kafkaProperties();
        if (Files.exists(properties)) {
            try {
                Secrets.requirePrivate(properties);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return KafkaSettings.read(config.kafka(), config.id(), properties);
    }

    /** With Kafka, creates missing topics and refuses unsafe settings. */
    public void prepareBus() {
        if (!config.kafka().isEmpty() && bus() instanceof KafkaBus topics) {
            topics.prepare(KAFKA_TIMEOUT);
        }
    }

    /** Whether a stream ends where a generation starts, which its Kafka topic shows only once it has a message. */
    public boolean isAwaitingFirstMessage(String stream, long lastId) {
        return Generations.isStart(lastId)
                && bus() instanceof KafkaBus kafka
                && kafka.call(new BusCall.Describe(stream), Duration.ofSeconds(30))
                                .tail()
                                .id()
                        < lastId;
    }

    /** With the cluster's secret, a status and a ledger's record are read even from a node that cannot tell which keys are revoked. */
    public NodeClient node(String name) {
        NodeConfig node = config.node(name);
        NodeClient usual = connections().node(node.member());
        if (givenKey != null) {
            return usual;
        }
        NodeClient sure = unrevocable().node(node.member());
        return node.group().equals(NodeConfig.LEDGER) || node.isKeeper() ? sure : usual.askingStatusThrough(sure);
    }

    private synchronized Connections unrevocable() {
        if (unrevocable == null) {
            unrevocable = new Connections(key(Identity.RECOVERY), secrets.clientTls());
        }
        return unrevocable;
    }

    /** The same, but only for a member of a replicated group. */
    public NodeClient replica(String name) {
        if (!config.node(name).isReplica()) {
            throw new IllegalArgumentException(name + " is not a replica");
        }
        return node(name);
    }

    public Venue venue() {
        return new Venue(config, connections(), new LoggedGroups(this));
    }

    public NodeProcess process(String node) {
        return new NodeProcess(file, config, config.node(node));
    }

    /** A translated address belongs to no interface, so such a node runs wherever its bundle is. */
    public boolean isLocal(NodeConfig node) throws IOException {
        return (node.hosting().listen().isPresent() && Bundle.isBeside(file, node)) || Ports.isLocal(node);
    }

    /** The nodes that run on this machine. */
    public List<NodeProcess> localProcesses() throws IOException {
        List<NodeProcess> local = new ArrayList<>();
        for (NodeConfig node : config.nodes()) {
            if (isLocal(node)) {
                local.add(process(node.name()));
            }
        }
        return local;
    }

    public ClusterStatus status() throws IOException {
        return status(STATUS_TIMEOUT);
    }

    /** Asks all nodes at once. One that has not answered in time is unreachable. */
    public ClusterStatus status(Duration timeout) throws IOException {
        return new StatusSurvey(this).take(timeout);
    }

    /** Starts every stopped node on this machine, runs the setup, and returns when the cluster can trade. */
    public ClusterStatus up() throws IOException {
        return new Startup(this).run();
    }

    /** Waits for the nodes on this machine that warm up in full, but little longer than they may take. */
    public void awaitWarm() throws IOException {
        List<NodeProcess> warming = new ArrayList<>(localProcesses());
        warming.removeIf(process -> WarmUpPlan.of(this, process.node()) != WarmUpPlan.FULL);
        Await.until(
                WarmUpPlan.FULL.limit().plusSeconds(2),
                () -> warming.stream().noneMatch(process -> Files.exists(process.warmUpFolder())));
    }

    /** Stops every node on this machine and keeps the data. */
    public void down() throws IOException {
        NodeProcess.stop(NodeProcess.everStarted(file, config));
    }

    /** Closes the connections. The nodes keep running. */
    @Override
    public synchronized void close() {
        if (bus != null) {
            bus.close();
        }
        if (connections != null) {
            connections.close();
        }
        if (unrevocable != null) {
            unrevocable.close();
        }
    }
}
