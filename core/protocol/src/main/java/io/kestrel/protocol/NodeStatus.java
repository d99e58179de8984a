package io.kestrel.protocol;

import java.util.List;

/**
 * One replica's view of itself.
 *
 * @param role leader, follower, candidate or recovering
 * @param waitingFor why the node cannot vote or its group has no leader; empty if all is well
 * @param digest a checksum of state and output at {@code appliedIndex}, or {@link #NO_DIGEST}
 * @param alarms what an operator must see to in the group's state, although the node works
 * @param keepingUp from a leader: itself, and the admitted followers that are live and have nearly all of the log. Empty
 *     from any other node
 * @param remark why it is slow or has given up the lead, although it works; or empty
 * @param processorPercent how much of the processor time that it wants it gets; zero if that is not known
 * @param standbyLagMs from a keeper: the age of what a promotion would keep
 * @param tenure from a replica or a keeper: one more than the promotions that its file recorded when it started; zero before 0.6.0
 */
public record NodeStatus(
        String name,
        String role,
        long term,
        String leader,
        String waitingFor,
        List<Member> members,
        long lastIndex,
        long commitIndex,
        long appliedIndex,
        long snapshotIndex,
        long digest,
        List<Output> outputs,
        List<Input> inputs,
        @Since(2) List<String> alarms,
        @Since(4) List<String> keepingUp,
        @Since(5) String remark,
        @Since(5) int processorPercent,
        @Since(5) long standbyLagMs,
        @Since(6) int tenure) {
    /** In the refusal of an outside key by a process that is running, but cut off. */
    public static final String CANNOT_TELL = "cannot tell whether the key has been revoked";

    /** The entry at {@code appliedIndex} is so much work that it is still being applied. */
    public static final long NO_DIGEST = 0;

    /** Before {@link #withPromotions}. */
    public NodeStatus(
            String name,
            String role,
            long term,
            String leader,
            String waitingFor,
            List<Member> members,
            long lastIndex,
            long commitIndex,
            long appliedIndex,
            long snapshotIndex,
            long digest,
            List<Output> outputs,
            List<Input> inputs,
            List<String> alarms,
            List<String> keepingUp,
            String remark,
            int processorPercent,
            long standbyLagMs) {
        this(
                name,
                role,
                term,
                leader,
                waitingFor,
                members,
                lastIndex,
                commitIndex,
                appliedIndex,
                snapshotIndex,
                digest,
                outputs,
                inputs,
                alarms,
                keepingUp,
                remark,
                processorPercent,
                standbyLagMs,
                0);
    }

    /** Of a node that is in no replicated group. */
    public static NodeStatus withoutLog(String name, String role, String waitingFor, List<Input> inputs) {
        return new NodeStatus(
                name,
                role,
                0,
                "",
                waitingFor,
                List.of(),
                0,
                0,
                0,
                0,
                NO_DIGEST,
                List.of(),
                inputs,
                List.of(),
                List.of(),
                "",
                0,
                0);
    }

    /** The settings of Kafka that weaken a promise, as this node last saw them. */
    public List<String> busNotes() {
        return outputs.stream()
                .flatMap(output -> output.notes.stream())
                .distinct()
                .toList();
    }

    public NodeStatus withAlarms(List<String> raised) {
        return with(raised, remark, processorPercent, standbyLagMs, tenure);
    }

    public NodeStatus withHealth(String said, int percent) {
        return with(alarms, said, percent, standbyLagMs, tenure);
    }

    public NodeStatus withStandbyLag(long lagMs) {
        return with(alarms, remark, processorPercent, lagMs, tenure);
    }

    public NodeStatus withPromotions(int count) {
        return with(alarms, remark, processorPercent, standbyLagMs, count + 1);
    }

    private NodeStatus with(List<String> raised, String said, int percent, long lagMs, int promoted) {
        return new NodeStatus(
                name,
                role,
                term,
                leader,
                waitingFor,
                members,
                lastIndex,
                commitIndex,
                appliedIndex,
                snapshotIndex,
                digest,
                outputs,
                inputs,
                raised,
                keepingUp,
                said,
                percent,
                lagMs,
                promoted);
    }

    /**
     * A stream in this node's buffer. Only a leader knows {@code publishedId} and {@code consumedId}.
     *
     * @param stuck why publishing is not going on; empty if it is
     * @param diskReads segments read back from disk since the process started
     * @param peerReads blocks fetched from peers since the process started
     * @param consumers as the leader last saw them on Kafka; empty with the built-in bus, which is asked itself
     * @param notes settings of Kafka that weaken a promise without stopping the stream
     */
    public record Output(
            String name,
            Position last,
            Position trimmed,
            long publishedId,
            long consumedId,
            long heldBytes,
            long diskReads,
            long peerReads,
            String stuck,
            List<BusCall.Cursor> consumers,
            @Since(2) List<String> notes) {}

    /**
     * A stream that this group receives.
     *
     * @param staleRefusals fences and appends that the group has refused by term
     */
    public record Input(String name, Position tail, Epoch fence, long staleRefusals) {}
}
