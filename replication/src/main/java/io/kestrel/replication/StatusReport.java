package io.kestrel.replication;

import io.kestrel.protocol.NodeStatus;
import java.util.List;

/** Says what a replica is doing, and what it is waiting for. */
record StatusReport(Replica replica) {
    private static final String REPLAY = "the replay of its log";

    NodeStatus with(String trouble, long digest, List<NodeStatus.Output> outputs, List<NodeStatus.Input> inputs) {
        String leader = replica.role() instanceof Leader
                ? replica.name()
                : replica.role() instanceof Follower follower ? follower.leader() : "";
        String word = replica.isRecovering()
                ? "recovering"
                : replica.isLeading() ? "leader" : replica.role() instanceof Follower ? "follower" : "candidate";
        return new NodeStatus(
                replica.name(),
                word,
                replica.term(),
                leader,
                explain(leader, trouble),
                replica.members(),
                replica.log.lastIndex(),
                replica.applier.commitIndex(),
                replica.applier.appliedIndex(),
                replica.snapshots.valid().index(),
                digest,
                outputs,
                inputs);
    }

    private String explain(String leader, String trouble) {
        if (replica.isDiskStuck(replica.platform.nanoTime())) {
            return "its disk, which is stuck";
        }
        if (replica.installer.isBusy()) {
            return "a snapshot and its untrimmed output from the leader";
        }
        if (replica.membership.placeOf(replica.name()) < 0) {
            return "to be made a member";
        }
        if (leader.isEmpty()) {
            return replica.candidacy.isReplaying() ? REPLAY : replica.waitingFor();
        }
        if (!replica.store.isAdmitted()) {
            return "readmission by " + leader;
        }
        if (replica.agreement.isDisputed()) {
            return "a majority to settle whose state has diverged";
        }
        if (replica.isRecovering() || (!replica.isLeading() && replica.applier.isFarBehind())) {
            return REPLAY;
        }
        return replica.role() instanceof Leader && !replica.isLeading()
                ? "a majority to confirm its state, or a handover"
                : trouble;
    }
}
