package io.kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NodeConnection;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.node.Node;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Bare nodes, each with a copy of the cluster's file of its own. A host's name starts with the letter of its node. */
final class Site {
    private static final Identity OPERATOR = new Identity(Scope.ADMIN, "operator", 0);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    final World world = new World(1);

    private final String group;
    private final List<NodeConnection> connections = new ArrayList<>();
    private final Map<String, SimHost> hosts = new HashMap<>();
    private final Map<String, SimHost.Program> programs = new HashMap<>();
    private @Nullable Platform operator;

    Site(String group) {
        this.group = group;
        world.addHost("operator", (platform, disk, pad) -> {
                    operator = platform;
                    platform.add(nowNs -> {
                        connections.forEach(connection -> connection.poll(nowNs));
                        return false;
                    });
                })
                .start();
    }

    /** A file that has the group on these hosts, and one node of each other group. */
    ClusterConfig file(List<String> hostNames, String... otherGroups) {
        List<NodeConfig> nodes = new ArrayList<>();
        hostNames.forEach(host -> nodes.add(node(host.substring(0, 1), group, host)));
        List.of(otherGroups).forEach(other -> nodes.add(node(other + "-a", other, other)));
        return ClusterConfig.of("site", 1, 1, ExchangeSize.of(3).tuning(), nodes);
    }

    /** The same file, with the only node of one of its other groups on another host. */
    ClusterConfig withOnlyNodeAt(ClusterConfig file, String otherGroup, String host) {
        List<NodeConfig> nodes = file.nodes().stream()
                .map(node -> node.group().equals(otherGroup) ? node(node.name(), otherGroup, host) : node)
                .toList();
        return ClusterConfig.of("site", 1, 1, file.tuning(), nodes);
    }

    /** The same file, with a further node in one of its other groups. */
    ClusterConfig withNodeAt(ClusterConfig file, String otherGroup, String host) {
        List<NodeConfig> nodes = new ArrayList<>(file.nodes());
        nodes.add(node(host.substring(0, 1), otherGroup, host));
        return ClusterConfig.of("site", 1, 1, file.tuning(), nodes);
    }

    /** Starts the only node of one of the file's other groups. */
    Machine startOnlyNodeOf(String otherGroup, ClusterConfig file) {
        return new Machine(otherGroup + "-a", otherGroup, file).format().start();
    }

    /** Starts another program than a node on one of the file's hosts. */
    void run(String host, SimHost.Program program) {
        programs.put(host, program);
        requireNonNull(hosts.get(host)).start();
    }

    void await(String what, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 20 * World.SECONDS)).as(what).isTrue();
    }

    private NodeConfig node(String name, String ofGroup, String host) {
        hosts.computeIfAbsent(
                host,
                absent -> world.addHost(
                        host,
                        (platform, disk, pad) ->
                                requireNonNull(programs.get(host)).start(platform, disk, pad)));
        return new NodeConfig(name, ofGroup, new Address(host, 1), Path.of(name));
    }

    final class Machine {
        final SimHost host;
        final Member member;
        ClusterConfig file;
        private @Nullable Node node;

        Machine(String hostName, ClusterConfig firstFile) {
            this(hostName.substring(0, 1), hostName, firstFile);
        }

        Machine(String name, String hostName, ClusterConfig firstFile) {
            file = firstFile;
            member = new Member(name, new Address(hostName, 1));
            Key key = new Key(new Identity(Scope.NODE, member.name(), 0), "");
            host = requireNonNull(hosts.get(hostName));
            programs.put(
                    hostName,
                    (platform, disk, pad) ->
                            node = new Node(platform, file, member.name(), key, disk, pad).withStateBytes(1 << 28));
        }

        Machine format() {
            try {
                Node.format(file, member.name(), host.disk().root(), host.scratchpad());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return this;
        }

        Machine start() {
            node = null;
            host.start();
            await(host + " runs", () -> node != null);
            return this;
        }

        Node node() {
            return requireNonNull(node);
        }

        NodeStatus status() {
            return node().status();
        }

        boolean leads() {
            return host.isRunning() && status().role().equals("leader");
        }

        boolean follows(Machine leader) {
            return status().role().equals("follower")
                    && status().leader().equals(leader.member.name())
                    && status().appliedIndex() == leader.status().lastIndex();
        }

        /** As an operator gets it. */
        NodeStatus askStatus() {
            return ask(OPERATOR, connection -> connection.status(PATIENCE)).join();
        }

        CompletableFuture<?> control(LongFunction<NodeMessage.Control> request) {
            NodeMessage.Control kind = request.apply(0);
            boolean recovers = kind instanceof NodeMessage.ForceAdmission
                    || kind instanceof NodeMessage.ElectUnconfirmed
                    || (kind instanceof NodeMessage.Invite && !leads());
            Identity by = recovers ? Identity.RECOVERY : OPERATOR;
            return ask(by, connection -> connection.control(request, PATIENCE));
        }

        private <T> CompletableFuture<T> ask(Identity by, Function<NodeConnection, CompletableFuture<T>> question) {
            Key key = new Key(by, "");
            NodeConnection connection = new NodeConnection(requireNonNull(operator), member, key);
            connections.add(connection);
            CompletableFuture<T> answer = question.apply(connection);
            await("the operator has an answer", answer::isDone);
            return answer;
        }
    }
}
