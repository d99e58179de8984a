package io.kestrel.operations;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.secrets.Certificates;
import io.kestrel.platform.Address;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes a group's committed members those of the cluster's file, one change at a time. */
public final class MemberChanges {
    private static final Duration CHANGE = Duration.ofSeconds(60);
    private static final Duration ELECTION = Duration.ofSeconds(5);
    private static final Duration HANDOVER = Duration.ofSeconds(15);
    private static final Duration INVITE = Duration.ofSeconds(15);
    private static final Duration CATCH_UP = Duration.ofMinutes(30);

    private final Cluster cluster;
    private final Consumer<String> progress;
    private String leaversRefusal = "";

    public MemberChanges(Cluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
    }

    /** Adds and moves members first, and removes once all that stay have caught up. After an interruption, run it again. */
    public void reconcile(String group) throws IOException {
        if (!cluster.config().replicatedGroups().contains(group)) {
            throw new IllegalArgumentException("the cluster has no replicated group named " + group);
        }
        List<Member> wanted = cluster.config().members(group);
        nameReplacementsIfLeaderless(group);
        NodeStatus first = leaderOf(group);
        List<Member> logged = first.members();
        wanted.stream()
                .filter(member -> !member.isNamedIn(logged))
                .forEach(joiner -> JoinerNames.require(joiner.name(), group));
        // A move leaves the group one short, so additions come first, and then the moves of members that are dead.
        for (Member member : wanted.stream()
                .sorted(Comparator.comparing((Member each) -> each.isNamedIn(logged))
                        .thenComparing(each -> first.keepingUp().contains(each.name())))
                .toList()) {
            if (!leaderOf(group).members().contains(member)) {
                if (member.isNamedIn(logged)) {
                    requireOldProcessSpare(group, member.name());
                }
                bringUp(cluster.process(member.name()));
                if (member.isNamedIn(leaderOf(group).members())) {
                    remove(group, member);
                }
                add(group, member);
            }
        }
        for (Member member : wanted) {
            awaitCaughtUp(group, member.name());
        }
        for (Member member : leaderOf(group).members()) {
            if (!wanted.contains(member)) {
                remove(group, member);
                NodeProcess.stop(List.of(NodeProcess.forStopping(cluster.file(), cluster.config(), member.name())));
            }
        }
    }

    /** Its process must be running. */
    public void add(String group, Member member) throws IOException {
        if (!leaderOf(group).members().contains(member)) {
            catchUpOutside(group, member);
            change(group, members -> with(members, member));
        }
        awaitReady(group, member.name());
    }

    public void remove(String group, Member member) throws IOException {
        change(group, members -> without(members, member));
    }

    static String describe(List<Member> members) {
        return members.stream()
                .map(member -> member.name() + " at " + member.address())
                .collect(Collectors.joining(", "));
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
        int port = cluster.config().everyNode().stream()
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
        DurableFiles.edit(cluster.file(), text);
    }

    /** A leader that the file no longer lists is known only to its followers. One can be elected at any time. */
    private ClusterStatus lookAndDeposeLeaver(String group) throws IOException {
        List<Member> wanted = cluster.config().members(group);
        ClusterStatus status = Maintenance.unlessRefused(cluster.status(), group);
        leaversRefusal = "";
        if (status.leader(group).isPresent()) {
            return status;
        }
        for (NodeState node : status.group(group)) {
            NodeStatus follower = node.replica();
            if (follower != null
                    && node.isHealthy()
                    && follower.members().contains(node.config().member())) {
                for (Member member : follower.members()) {
                    if (member.name().equals(follower.leader()) && !wanted.contains(member)) {
                        try {
                            cluster.connections()
                                    .node(member)
                                    .control(call -> new NodeMessage.TransferLeadership(call, node.name()), ELECTION);
                            return status;
                        } catch (KestrelException e) {
                            leaversRefusal = "; " + e.getMessage();
                        }
                    }
                }
            }
        }
        return status;
    }

    /** After a power cut a group waits for all its members, so only a replacement can complete its election. */
    private void nameReplacementsIfLeaderless(String group) throws IOException {
        List<Member> wanted = cluster.config().members(group);
        if (Await.until(ELECTION, () -> lookAndDeposeLeaver(group).leader(group).isPresent())) {
            return;
        }
        Set<Member> named = new HashSet<>();
        // The survivors may still be starting.
        Await.until(CHANGE, () -> {
            ClusterStatus status = lookAndDeposeLeaver(group);
            for (Member member : wanted) {
                for (String survivor : waitingForAnother(status, group, member)) {
                    if (named.add(member)) {
                        bringUp(cluster.process(member.name()));
                        progress.accept(
                                group + " has no leader, so " + describe(List.of(member)) + " is to join its election");
                    }
                    name(member, survivor, group);
                }
            }
            return status.leader(group).isPresent();
        });
    }

    private void name(Member replacement, String survivor, String group) throws IOException {
        try (Cluster recovering = cluster.reopenForRecovery()) {
            recovering.node(survivor).control(call -> new NodeMessage.Invite(call, replacement), INVITE);
        } catch (KestrelException e) {
            if (waitingForAnother(cluster.status(), group, replacement).contains(survivor)) {
                throw e;
            }
        }
    }

    /** The nodes that know no leader, and dial this member's name at another address. */
    private static List<String> waitingForAnother(ClusterStatus status, String group, Member member) {
        return status.group(group).stream()
                .flatMap(node -> Stream.ofNullable(node.replica()))
                .filter(node -> status.leader(group).isEmpty() && node.leader().isEmpty())
                .filter(node -> !node.name().equals(member.name())
                        && member.isNamedIn(node.members())
                        && !node.members().contains(member))
                .map(NodeStatus::name)
                .toList();
    }

    private void bringUp(NodeProcess process) throws IOException {
        String name = process.node().name();
        NodeState state = cluster.status().node(name);
        // One that is only slow or frozen is waited for.
        if (cluster.isLocal(process.node())
                && state.replica() == null
                && (!process.isRunning() || state.note().contains("Connection refused"))) {
            Certificates certificates = cluster.secrets().certificates();
            if (cluster.config().usesTls() && !certificates.has(process.node())) {
                certificates.issue(List.of(process.node()));
            }
            // It may still be running at its old address.
            NodeProcess.stop(List.of(process));
            process.start();
        }
        if (!Await.until(CHANGE, () -> answers(cluster.status().node(name)))) {
            throw new KestrelException(cluster.status().node(name).summary() + "; start it before it joins");
        }
    }

    /** A node that has yet to join hears no leader, and so gives its status to no key from a file. */
    private static boolean answers(NodeState node) {
        return node.replica() != null || node.doubtsKey();
    }

    /** A move stops the member's process, if that still runs on this machine at its old address. */
    private void requireOldProcessSpare(String group, String name) throws IOException {
        if (cluster.process(name).isRunning()
                && cluster.status().node(name).replica() == null
                && !Await.until(ELECTION, () -> isSpare(lookAndDeposeLeaver(group), group, name))) {
            throw new KestrelException(group + " would have no majority while " + name
                    + " moves; first start or replace the members that are down");
        }
    }

    /** The leader's word is enough for the others, since those that are yet to move are not where the file has them. */
    static boolean isSpare(ClusterStatus status, String group, String name) {
        Set<String> others = new HashSet<>(status.keepingUp(group));
        status.leader(group).map(NodeState::replica).ifPresent(leader -> others.addAll(leader.keepingUp()));
        others.remove(name);
        List<Member> members = status.members(group);
        return 2 * members.stream().map(Member::name).filter(others::contains).count() > members.size();
    }

    /** Until it has caught up, a new member would only raise the majority. A node that cannot hold the state never joins. */
    private void catchUpOutside(String group, Member joiner) throws IOException {
        long committed = leaderOf(group).commitIndex();
        progress.accept("waiting for " + joiner.name() + " to catch up");
        await(joiner.name(), "; it has not been made a member", () -> {
            NodeStatus leader = leaderOf(group);
            return leader.members().contains(joiner)
                    || (ask(group, leader, call -> new NodeMessage.Invite(call, joiner), INVITE)
                            && hasApplied(cluster.status().node(joiner.name()), committed)
                            && leader.keepingUp().contains(joiner.name()));
        });
    }

    private void awaitReady(String group, String name) throws IOException {
        long committed = leaderOf(group).commitIndex();
        await(name, "", () -> {
            ClusterStatus status = lookAndDeposeLeaver(group);
            return hasApplied(status.node(name), committed)
                    && status.keepingUp(group).contains(name);
        });
        progress.accept(name + " is ready");
    }

    private static boolean hasApplied(NodeState node, long index) {
        NodeStatus own = node.replica();
        return own != null && own.appliedIndex() >= index;
    }

    private void await(String name, String otherwise, Await.Condition caughtUp) throws IOException {
        NodeProcess process = cluster.process(name);
        boolean runsHere = process.isRunning();
        boolean ready = Await.until(CATCH_UP, () -> {
            if (runsHere && !process.isRunning()) {
                throw process.exited();
            }
            return caughtUp.holds();
        });
        if (!ready) {
            throw new KestrelException("after " + CATCH_UP.toSeconds() + " s, "
                    + cluster.status().node(name).summary() + otherwise);
        }
    }

    /** An earlier run may have logged the member, and been interrupted while it waited. */
    private void awaitCaughtUp(String group, String name) throws IOException {
        if (!cluster.status().keepingUp(group).contains(name)) {
            bringUp(cluster.process(name));
            awaitReady(group, name);
        }
    }

    public NodeStatus leaderOf(String group) throws IOException {
        return Await.value(HANDOVER, () -> lookAndDeposeLeaver(group).leader(group))
                .map(NodeState::replica)
                .orElseThrow(() -> new KestrelException(
                        "no leader of " + group + " answered" + leaversRefusal + "; see kestrel status"));
    }

    /** The leader refuses a change that would leave no majority keeping up. If it is lost meanwhile, the next is asked. */
    private void change(String group, UnaryOperator<List<Member>> edit) throws IOException {
        long startNs = System.nanoTime();
        boolean changed = Await.until(CATCH_UP, () -> {
            try {
                return tryChange(group, edit);
            } catch (KestrelException refusal) {
                if (String.valueOf(refusal.getMessage()).contains(NodeMessage.ChangeMembers.AWAITED)
                        && System.nanoTime() - startNs < HANDOVER.toNanos()) {
                    return false;
                }
                throw refusal;
            }
        });
        if (!changed) {
            throw new KestrelException("no leader of " + group + " lasted long enough to change its members");
        }
    }

    private boolean tryChange(String group, UnaryOperator<List<Member>> edit) throws IOException {
        ClusterStatus status = cluster.status();
        List<NodeMessage.ChangeMembers.Group> others = cluster.config().replicatedGroups().stream()
                .map(other -> new NodeMessage.ChangeMembers.Group(other, status.members(other)))
                .toList();
        NodeStatus leader = leaderOf(group);
        List<Member> members = edit.apply(leader.members());
        boolean changed = ask(
                group,
                leader,
                call -> new NodeMessage.ChangeMembers(call, members, leader.lastIndex(), others),
                CHANGE);
        if (changed) {
            progress.accept(group + " is now " + describe(members));
        }
        return changed;
    }

    /** Returns false if the leader has been lost meanwhile. A refusal by one that still leads is final. */
    private boolean ask(String group, NodeStatus leader, LongFunction<NodeMessage.Control> request, Duration timeout)
            throws IOException {
        try {
            cluster.node(leader.name()).control(request, timeout);
            return true;
        } catch (KestrelException e) {
            if (leaderOf(group).term() == leader.term()) {
                throw e;
            }
            return false;
        }
    }

    private static List<Member> with(List<Member> members, Member joiner) {
        return Stream.concat(members.stream(), Stream.of(joiner)).distinct().toList();
    }

    private static List<Member> without(List<Member> members, Member leaver) {
        return members.stream()
                .filter(member -> !member.name().equals(leaver.name()))
                .toList();
    }
}
