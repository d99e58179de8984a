package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Waiting;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the groups in the cluster's file, which may be an old copy, with those that order management has logged. */
public final class LoggedGroups {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration GLANCE = Duration.ofSeconds(2);

    /** The log has the number of order-management groups from these rules on. */
    private final Cluster cluster;

    private final ClusterConfig config;

    public LoggedGroups(Cluster cluster) {
        this.cluster = cluster;
        this.config = cluster.config();
    }

    /** Fails if the file lacks a group, or if no order-management group answers. */
    public void requireInFile() {
        requireInFile(TIMEOUT);
    }

    public void requireInFile(Duration timeout) {
        require(Waiting.forResult(lacking(timeout)));
    }

    /** The same for what a stopped replica has logged. */
    public void requireInFile(OmsCall.SetMemory logged) {
        require(lacking(logged));
    }

    /** Says which order-management groups the file lacks, or nothing. Fails if none answers. */
    public Optional<String> omsGroupsNotInFile(Duration timeout) {
        return describe(Waiting.forResult(lacking(timeout)).stream()
                .filter(group -> Streams.kind(group).equals("oms"))
                .toList());
    }

    /** As {@link #requireInFile}, for what has been done wherever it could be. */
    public void requireInFileAfterActing() {
        try {
            requireInFile();
        } catch (KestrelException e) {
            throw new KestrelException("that holds only in the groups of this file: " + e.getMessage(), e);
        }
    }

    /** As {@link #requireInFile}, unless order management has been stopped. It also fails if the file has missed a restore. */
    public void requireInFileIfRunning() throws IOException {
        if (isRunning()) {
            requireInFile();
        }
    }

    /** For adding a group: only the log can say whether the next number is free. */
    public void requireRunningAndInFile() throws IOException {
        if (!isRunning()) {
            throw new KestrelException(
                    "order management is not running, and only it knows which groups there are; run kestrel up first");
        }
        requireInFile();
    }

    private boolean isRunning() throws IOException {
        return statusOfThisGeneration().nodes().stream()
                .anyMatch(node ->
                        Streams.kind(node.group()).equals("oms") && !node.role().equals("down"));
    }

    /** For reading the record, which needs no order management: if that is away, the ledgers show what groups there are. */
    public void requireRecordedInFile() {
        List<CompletableFuture<Integer>> posted = config.members(NodeConfig.LEDGER).stream()
                .map(ledger -> cluster.node(ledger.name())
                        .statusAsync(GLANCE)
                        .handle((status, away) -> status == null ? 0 : highestSource(status.inputs())))
                .toList();
        require(lacking(GLANCE)
                .thenApply(Optional::of)
                .exceptionally(away -> Optional.empty())
                .join()
                .orElseGet(() -> after(
                                "oms",
                                posted.stream()
                                        .mapToInt(CompletableFuture::join)
                                        .max()
                                        .orElse(0))
                        .toList()));
    }

    private static int highestSource(List<NodeStatus.Input> streams) {
        return streams.stream()
                .mapToInt(stream -> Streams.source(stream.name()))
                .max()
                .orElse(0);
    }

    /** Says what the file lacks, or nothing. */
    static Optional<String> describe(List<String> lacking) {
        return lacking.isEmpty()
                ? Optional.empty()
                : Optional.of("the cluster has " + String.join(" and ", lacking)
                        + ", which this copy of its file lacks; copy the current file here");
    }

    /** By the first group that answers. Each has logged every group that has been set up. */
    CompletableFuture<List<String>> lacking(Duration timeout) {
        var first = new CompletableFuture<OmsCall.SetMemory>();
        CompletableFuture<?>[] calls = IntStream.rangeClosed(1, config.groups("oms"))
                .mapToObj(number -> ask(number, timeout).thenAccept(first::complete))
                .toArray(CompletableFuture<?>[]::new);
        var unused = CompletableFuture.allOf(calls).whenComplete((none, failure) -> {
            if (failure != null) {
                first.completeExceptionally(failure.getCause());
            }
        });
        return first.thenApply(this::lacking);
    }

    private List<String> lacking(OmsCall.SetMemory logged) {
        return Stream.of(
                        after("oms", logged.omsGroups()),
                        after("matching", logged.matchingGroups()),
                        after("bus", config.kafka().isEmpty() ? logged.busGroups() : 0))
                .flatMap(names -> names)
                .toList();
    }

    /**
     * As {@link #requireInFile}, and then waits until the logs have the file's groups too. A group must get no work before
     * that, or a command with an old file could not know what it leaves out.
     */
    public void requireAgreement() throws IOException {
        requireInFile();
        statusOfThisGeneration();
        if (config.groups("oms") == 1 && config.groups("matching") == 1 && config.groups("bus") <= 1) {
            return;
        }
        for (int number = 1; number <= config.groups("oms"); number++) {
            int asked = number;
            if (!Await.until(TIMEOUT, () -> hasAll(Waiting.forResult(ask(asked, TIMEOUT))))) {
                throw new KestrelException(
                        "the leader of oms-" + number + " does not know of every group in this file; "
                                + "copy the file to its host, and run kestrel setup");
            }
        }
    }

    /** Fails if a node that answers shows that the file has missed a restore. */
    public void requireThisGeneration() throws IOException {
        statusOfThisGeneration();
    }

    private ClusterStatus statusOfThisGeneration() throws IOException {
        ClusterStatus status = cluster.status();
        if (status.generation() > config.generation()) {
            throw new KestrelException("the cluster has been restored to generation " + status.generation()
                    + ", and this copy of its file has " + config.generation() + "; copy the current file here");
        }
        return status;
    }

    private boolean hasAll(OmsCall.SetMemory logged) {
        // Older rules do not count the bus.
        return logged.omsGroups() >= config.groups("oms")
                && logged.matchingGroups() >= config.groups("matching")
                && (logged.busGroups() == 0 || logged.busGroups() >= config.groups("bus"));
    }

    private CompletableFuture<OmsCall.SetMemory> ask(int omsGroup, Duration timeout) {
        return cluster.connections()
                .group(config.members("oms-" + omsGroup))
                .callAsync(true, OmsCall.CODEC.encode(new OmsCall.GetCapacities()), timeout)
                .thenApply(body -> {
                    OmsReply reply = OmsReply.CODEC.decode(body);
                    if (reply instanceof OmsReply.Failed failed) {
                        throw new KestrelException(failed.cause());
                    }
                    return ((OmsReply.Capacities) reply).memory();
                });
    }

    private Stream<String> after(String kind, int logged) {
        return IntStream.rangeClosed(config.groups(kind) + 1, logged).mapToObj(number -> kind + "-" + number);
    }

    private static void require(List<String> lacking) {
        describe(lacking).ifPresent(cause -> {
            throw new KestrelException(cause);
        });
    }
}
