package io.kestrel.node.common;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.raft.Lag;
import io.kestrel.replication.raft.Vetting;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Senders;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/**
 * Does the asking for a {@link Vetting}. Any node of a group of another kind can answer, with or without a leader, so
 * groups that lose power together do not wait for each other's elections.
 */
public final class RollSurvey {
    /** Silent nodes get so long, since one of them may be the only one that remembers. */
    private static final long ROUND_NS = 1_000_000_000;

    /**
     * A node's answer to {@link NodeMessage.GetRoll}.
     *
     * @param recovering whether it may have an old disk and not know it
     * @param committed the latest roll that its group is known to have committed
     */
    public record Answer(
            Lineage roll,
            boolean lostData,
            @Since(7) boolean recovering,
            @Since(7) Lineage committed) {
        static final Codec<Answer> CODEC = Codec.of(Answer.class);
    }

    private final String group;
    private final long generation;
    private final Vetting vetting;
    private final Survey survey;
    private final RollNotice notice;
    private final List<List<Member>> receivers;
    private final List<Member> asked;
    private final Map<Member, Answer> answers = new HashMap<>();

    /** It has gone ahead unanswered, and asks on. */
    private boolean owed;

    private long begunNs;

    public RollSurvey(CommonParts node) {
        ClusterConfig config = node.config();
        String kind = Streams.kind(node.group());
        group = node.group();
        generation = config.generation();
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
        Lineage committed = rollOf(question, senders);
        lag.forEachUnapplied(command -> {
            if (Codec.isOfKind(command, LogCommand.Fence.class)) {
                senders.admit((LogCommand.Fence) LogCommand.CODEC.decode(command));
            } else if (Codec.isOfKind(command, LogCommand.KeepRoll.class)) {
                var roll = (LogCommand.KeepRoll) LogCommand.CODEC.decode(command);
                senders.learn(roll.group(), roll.generation(), roll.lineage());
            }
        });
        return Answer.CODEC.encode(new Answer(
                rollOf(question, senders), lag.hasLostData(), lag.replica().isRecovering(), committed));
    }

    private static Lineage rollOf(NodeMessage.GetRoll question, Senders senders) {
        // A restore founds every group anew but the bus, whose old hosts ask under an old generation.
        long generation = senders.all().stream()
                .filter(kept -> kept.group().equals(question.group())
                        && Streams.kind(kept.group()).equals("bus"))
                .mapToLong(Senders.Sender::generation)
                .findAny()
                .orElse(question.generation());
        return senders.rollOf(question.group(), generation);
    }

    /** Returns why a request cannot be carried out yet, or else what carrying it out returns. */
    public String unlessAwaited(NodeMessage.Control request, Function<NodeMessage.Control, String> carryOut) {
        String objection = request instanceof NodeMessage.ChangeMembers change ? notice.objectionTo(change) : "";
        return objection.isEmpty() ? carryOut.apply(request) : objection;
    }

    public void poll(long nowNs) {
        notice.poll(nowNs);
        if (!vetting.isWanted(nowNs) && !owed) {
            if (survey.isDue(nowNs)) {
                survey.stop(nowNs);
            }
            return;
        }
        if (survey.poll(nowNs, asked)) {
            begunNs = nowNs;
            answers.clear();
            asked.forEach(this::ask);
        }
        if (answers.size() < asked.size() && nowNs - begunNs < ROUND_NS) {
            return;
        }
        boolean enough = receivers.stream().anyMatch(this::hasToldAll);
        if (enough || (vetting.isWanted(nowNs) && vetting.isWaived())) {
            vetting.onVetted(roll -> receivers.stream().allMatch(members -> hasCommitted(members, roll)));
            owed = !enough;
            survey.stop(nowNs);
        }
    }

    /** Whether the answers include one from a current disk of each majority that can have committed a roll. */
    private boolean hasToldAll(List<Member> members) {
        List<Answer> given =
                members.stream().map(answers::get).filter(Objects::nonNull).toList();
        boolean complete = given.size() == members.size() || vetting.isHostLost();
        long counted = given.stream()
                .filter(answer -> !answer.lostData() && (complete || !answer.recovering()))
                .count();
        return 2 * counted > members.size();
    }

    private boolean hasCommitted(List<Member> members, Lineage roll) {
        return members.stream()
                .map(answers::get)
                .anyMatch(answer -> answer != null && answer.committed().isSameRoll(roll));
    }

    private void ask(Member member) {
        survey.ask(
                member,
                call -> new NodeMessage.GetRoll(call, group, generation),
                reply -> onAnswer(member, Answer.CODEC.decode(reply)));
    }

    private void onAnswer(Member member, Answer answer) {
        vetting.onProof(answer.roll());
        answers.put(member, answer);
    }
}
