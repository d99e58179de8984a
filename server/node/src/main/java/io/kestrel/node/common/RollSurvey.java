package io.kestrel.node.common;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.raft.Lag;
import io.kestrel.replication.raft.Vetting;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Senders;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;

/**
 * Does the asking for a {@link Vetting}. Any node of a group of another kind can answer, with or without a leader, so
 * groups that lose power together do not wait for each other's elections.
 */
public final class RollSurvey {
    /** Until they have started, the other nodes may be of a release that cannot answer. */
    static final int SINCE_RULES = 6;

    /** Silent nodes get so long, since one of them may be the only one that remembers. */
    private static final long ROUND_NS = 1_000_000_000;

    /** A node's answer to {@link NodeMessage.GetRoll}. */
    public record Answer(Lineage roll, boolean lostData) {
        static final Codec<Answer> CODEC = Codec.of(Answer.class);
    }

    private final String group;
    private final long generation;
    private final MachineAdapter adapter;
    private final Vetting vetting;
    private final Survey survey;
    private final RollNotice notice;
    private final List<List<Member>> receivers;
    private final List<Member> asked;
    private final Set<Member> answered = new HashSet<>();
    private final Set<Member> intact = new HashSet<>();

    /** A restore needs a leader of the bus when every other group is lost. So the bus goes ahead unanswered, and asks on. */
    private final boolean goesAhead;

    private boolean owed;
    private boolean enough;
    private long begunNs;

    public RollSurvey(CommonParts node) {
        ClusterConfig config = node.config();
        String kind = Streams.kind(node.group());
        group = node.group();
        goesAhead = kind.equals("bus");
        generation = config.generation();
        adapter = node.adapter();
        vetting = node.replica().vetting();
        survey = new Survey(node.platform(), node.key());
        notice = new RollNotice(node);
        receivers = config.replicatedGroups().stream()
                .filter(other -> !Streams.kind(other).equals(kind))
                .map(config::members)
                .toList();
        asked = receivers.stream().flatMap(List::stream).toList();
        vetting.setRequired(!asked.isEmpty());
    }

    /** For a node that is only to be asked, and runs without the other groups. */
    public void skip() {
        vetting.setRequired(false);
    }

    /** A fence counts before it is applied, since a node with no leader does not know how much of its log is committed. */
    static DirectBuffer answer(NodeMessage.GetRoll question, Lag lag, MachineAdapter adapter) {
        Senders senders = adapter.senders();
        lag.forEachUnapplied(command -> {
            if (Codec.isOfKind(command, LogCommand.Fence.class)) {
                senders.admit((LogCommand.Fence) LogCommand.CODEC.decode(command));
            } else if (Codec.isOfKind(command, LogCommand.KeepRoll.class)) {
                var roll = (LogCommand.KeepRoll) LogCommand.CODEC.decode(command);
                senders.learn(roll.group(), roll.generation(), roll.lineage());
            }
        });
        return Answer.CODEC.encode(
                new Answer(senders.rollOf(question.group(), question.generation()), lag.hasLostData()));
    }

    /** Only while the machine is at rest. */
    public void poll(long nowNs) {
        notice.poll(nowNs);
        if (!vetting.isWanted(nowNs) && !(owed && needsAnswers())) {
            if (survey.isDue(nowNs)) {
                survey.stop(nowNs);
            }
            return;
        }
        if (survey.poll(nowNs, asked)) {
            begunNs = nowNs;
            answered.clear();
            intact.clear();
            enough = false;
            asked.forEach(this::ask);
        }
        if (answered.size() < asked.size() && nowNs - begunNs < ROUND_NS) {
            return;
        }
        if (enough || (vetting.isWanted(nowNs) && (goesAhead || !needsAnswers()))) {
            vetting.onVetted();
            owed = !enough;
            survey.stop(nowNs);
        }
    }

    private boolean needsAnswers() {
        return adapter.startedRules() >= SINCE_RULES;
    }

    private boolean hasMostOfAGroup() {
        return receivers.stream()
                .anyMatch(
                        members -> 2 * members.stream().filter(intact::contains).count() > members.size());
    }

    private void ask(Member member) {
        survey.ask(
                member,
                call -> new NodeMessage.GetRoll(call, group, generation),
                reply -> onAnswer(member, Answer.CODEC.decode(reply)));
    }

    private void onAnswer(Member member, Answer answer) {

        vetting.onProof(answer.roll());
        answered.add(member);
        if (!answer.lostData()) {
            intact.add(member);
            enough = hasMostOfAGroup();
        }
    }
}
