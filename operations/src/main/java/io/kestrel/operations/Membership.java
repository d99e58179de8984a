package io.kestrel.operations;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.platform.Address;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes a group's committed members those of the cluster's file, one change at a time. */
public final class Membership {
    private static final Duration CHANGE = Duration.ofSeconds(60);

    private final Cluster cluster;
    private final Consumer<String> progress;
    private final Maintenance maintenance;

    public Membership(Cluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
        this.maintenance = new Maintenance(cluster, progress);
    }

    /** Adds and moves members first, then removes. After an interruption, run it again. */
    public void reconcile(String group) throws IOException {
        List<Member> wanted = cluster.config().members(group);
        takeLeadershipFromLeavers(group);
        for (Member member : wanted) {
            List<Member> members = committed(group);
            if (!members.contains(member)) {
                bringUp(cluster.process(member.name()));
                change(group, with(members, member));
                maintenance.awaitReady(member.name());
            }
        }
        for (Member member : committed(group)) {
            if (!wanted.contains(member)) {
                remove(group, member);
            }
        }
    }

    /** Edits a local cluster's file so that a group has this many members. New ones get the next ports. */
    public static void resizeInFile(Cluster cluster, String group, int size) throws IOException {
        List<NodeConfig> members = cluster.config().nodes().stream()
                .filter(node -> node.isReplica() && node.group().equals(group))
                .toList();
        if (members.isEmpty() || (size != 3 && size != 5)) {
            throw new IllegalArgumentException(
                    "give a replicated group and a size of 3 or 5, not " + group + " and " + size);
        }
        NodeConfig model = members.get(0);
        if (members.stream()
                .anyMatch(node -> !node.address().host().equals(model.address().host()))) {
            throw new IllegalArgumentException(
                    group + " spans several hosts: edit " + cluster.file() + " and leave out --size");
        }
        String text = Files.readString(cluster.file());
        for (NodeConfig leaver : members.subList(Math.min(size, members.size()), members.size())) {
            text = ClusterEdits.withoutNode(text, leaver.name());
        }
        Set<String> names =
                cluster.config().nodes().stream().map(NodeConfig::name).collect(Collectors.toSet());
        int port = cluster.config().nodes().stream()
                .flatMap(node -> node.addresses().stream())
                .mapToInt(Address::port)
                .max()
                .orElseThrow();
        char letter = 'a';
        for (int count = members.size(); count < size; letter++) {
            String name = group + "-" + letter;
            Path dataDir = model.dataDir().resolveSibling(name);
            // The folder of a member that was removed is left for the operator, and never reused.
            if (!names.contains(name) && !Files.exists(dataDir)) {
                NodeConfig joiner = new NodeConfig(
                        name,
                        group,
                        new Address(model.address().host(), ++port),
                        dataDir,
                        model.heapMib(),
                        "",
                        NodeConfig.Ports.NONE.withHttp(model.ports().http() == 0 ? 0 : ++port));
                Ports.requireFree(joiner);
                text = ClusterEdits.withNode(
                        text, joiner, requireNonNull(cluster.file().getParent()));
                count++;
            }
        }
        ClusterFile.parse(text, cluster.file());
        DurableFiles.write(cluster.file(), text);
    }

    /** A leader that the file no longer lists is known only to its followers. */
    private void takeLeadershipFromLeavers(String group) throws IOException {
        List<Member> wanted = cluster.config().members(group);
        ClusterStatus status = cluster.status();
        if (status.leader(group).isPresent()) {
            return;
        }
        for (NodeState node : status.group(group)) {
            NodeStatus follower = node.replica();
            if (follower != null && node.isHealthy()) {
                for (Member member : follower.members()) {
                    if (member.name().equals(follower.leader()) && !wanted.contains(member)) {
                        cluster.connections()
                                .node(member)
                                .control(call -> new NodeMessage.TransferLeadership(call, node.name()), CHANGE);
                        return;
                    }
                }
            }
        }
    }

    private void bringUp(NodeProcess process) throws IOException {
        String name = process.node().name();
        if (Ports.isLocal(process.node()) && cluster.status().node(name).replica() == null) {
            Certificates certificates = cluster.secrets().certificates();
            if (cluster.config().usesTls() && !certificates.has(process.node())) {
                certificates.issue(List.of(process.node()));
            }
            // It may still be running at its old address.
            NodeProcess.stop(List.of(process));
            process.start();
        }
        if (!Await.until(CHANGE, () -> cluster.status().node(name).replica() != null)) {
            throw new KestrelException(cluster.status().node(name).summary() + "; start it before it joins");
        }
    }

    private void remove(String group, Member leaver) throws IOException {
        List<NodeState> staying = cluster.status().group(group);
        if (2 * staying.stream().filter(NodeState::isHealthy).count() <= staying.size()) {
            throw new KestrelException(
                    "without " + leaver.name() + ", " + group + " would have no healthy majority; see kestrel status");
        }
        change(
                group,
                committed(group).stream()
                        .filter(member -> !member.equals(leaver))
                        .toList());
        NodeProcess.stop(List.of(NodeProcess.forStopping(cluster.file(), cluster.config(), leaver.name())));
    }

    private List<Member> committed(String group) throws IOException {
        return requireNonNull(maintenance.leaderOf(group).replica()).members();
    }

    private void change(String group, List<Member> members) throws IOException {
        cluster.node(maintenance.leaderOf(group).name())
                .control(call -> new NodeMessage.ChangeMembers(call, members), CHANGE);
        progress.accept(group + " is now "
                + members.stream()
                        .map(member -> member.name() + " at " + member.address())
                        .collect(Collectors.joining(", ")));
    }

    private static List<Member> with(List<Member> members, Member joiner) {
        Map<String, Member> byName = new LinkedHashMap<>();
        Stream.concat(members.stream(), Stream.of(joiner)).forEach(member -> byName.put(member.name(), member));
        return List.copyOf(byName.values());
    }
}
