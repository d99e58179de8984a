package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.lab.load.Load;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Member;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A folder and a block of ports for one cluster of real processes, which closing stops. */
final class TestCluster implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Pattern ELECTED = Pattern.compile("elected in term (\\d+)");

    private final Path dir;
    private final PortBlock ports = PortBlock.reserve();

    TestCluster(Path dir) {
        this.dir = dir;
    }

    Path dir() {
        return dir;
    }

    /** The first of the ports that are this cluster's to use. */
    int port() {
        return ports.first();
    }

    /** Runs {@code up} for a small cluster, with any further options. It has no feed unless they ask for one. */
    TestCluster up(String options) {
        ok("up --port " + port() + " --instruments 4 --accounts 20 --gateways 2 " + options
                + (options.contains("--feeds") ? "" : " --feeds 0"));
        return this;
    }

    /** Runs a command on this cluster. Its words are separated by spaces. */
    Run run(String command) {
        return Run.kestrel(argumentsOf(command));
    }

    /** The command, and any node that it starts, see a wall clock that is off by so much, such as {@code -1d}. It needs libfaketime. */
    Run runUnderClock(String offset, String command) {
        List<String> line = new ArrayList<>(List.of(
                "env",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_DISABLE_SHM=1",
                "FAKETIME=" + offset,
                "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"));
        line.addAll(Run.commandLine(argumentsOf(command)));
        return Run.of(line);
    }

    private List<String> argumentsOf(String command) {
        List<String> arguments = new ArrayList<>(List.of(command.strip().split(" +", -1)));
        arguments.addAll(1, List.of("--dir", dir.toString()));
        return arguments;
    }

    List<String> ok(String command) {
        Run run = run(command);
        assertThat(run.err()).doesNotContain(Load.RETAKEN);
        return run.lines();
    }

    /** A file with the key of a scope and subject, such as {@code read risk}. */
    Path keyFile(String scopeAndSubject) throws IOException {
        return Files.writeString(
                Files.createTempFile(dir, "kestrel-", ".key"),
                ok("key " + scopeAndSubject).get(0));
    }

    Cluster open() throws IOException {
        return Cluster.open(Cluster.fileIn(dir));
    }

    /** Returns when Kafka has none left. */
    void deleteTopics() throws IOException {
        try (Cluster cluster = open()) {
            KafkaBus bus = (KafkaBus) cluster.bus();
            bus.deleteTopics(PATIENCE);
            assertThat(Await.until(PATIENCE, () -> bus.existingStreams(PATIENCE).isEmpty()))
                    .isTrue();
        }
    }

    NodeProcess process(String node) throws IOException {
        try (Cluster cluster = open()) {
            return cluster.process(node);
        }
    }

    ClusterStatus awaitStatus(String what, Predicate<ClusterStatus> condition) throws IOException {
        try (Cluster cluster = open()) {
            return Await.value(PATIENCE, () -> Optional.of(cluster.status()).filter(condition))
                    .orElseThrow(() -> new AssertionError(
                            "still waiting for " + what + "\n" + run("status").out()));
        }
    }

    String leaderOf(String group) throws IOException {
        return awaitStatus(
                        "a leader of " + group, status -> status.leader(group).isPresent())
                .leader(group)
                .orElseThrow()
                .name();
    }

    /** Who won each term, by the nodes' logs. Unlike {@link #leaderOf}, a later election does not change it. */
    NavigableMap<Long, String> winnersOf(String group) throws IOException {
        NavigableMap<Long, String> winners = new TreeMap<>();
        try (Cluster cluster = open()) {
            for (Member member : cluster.config().members(group)) {
                ELECTED.matcher(Files.readString(cluster.process(member.name()).log()))
                        .results()
                        .forEach(won -> winners.put(Long.parseLong(won.group(1)), member.name()));
            }
        }
        return winners;
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            if (Files.exists(Cluster.fileIn(dir))) {
                try (Cluster cluster = open()) {
                    cluster.down();
                    for (NodeConfig node : cluster.config().everyNode()) {
                        SharedScratchpad.delete(cluster.config().id(), node.name());
                    }
                }
            }
        }
    }
}
