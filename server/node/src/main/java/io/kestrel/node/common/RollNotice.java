package io.kestrel.node.common;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A leader has the groups of the other kinds keep its roll, for a later {@link RollSurvey}. The next change of members waits for
 * them, so each rules out every roll that is two changes old.
 */
final class RollNotice {
    private final CommonParts node;
    private final Survey survey;
    private final Map<String, Lineage> keptBy = new HashMap<>();

    /** Where an operator has found the groups that a change waits for. In a switchover, this node's file lacks that. */
    private final Map<String, List<Member>> found = new HashMap<>();

    private Lineage shown = Lineage.NONE;

    RollNotice(CommonParts node) {
        this.node = node;
        this.survey = new Survey(node.platform(), node.key());
    }

    /** Why the members cannot change yet, or empty. */
    String objectionTo(NodeMessage.ChangeMembers change) {
        Lineage roll = roll();
        List<NodeMessage.ChangeMembers.Group> awaited = change.others().stream()
                .filter(other -> lacks(other.name(), roll))
                .toList();
        for (NodeMessage.ChangeMembers.Group other : awaited) {
            if (!other.members().equals(found.put(other.name(), other.members()))) {
                survey.stop(node.platform().nanoTime());
            }
        }
        return awaited.isEmpty()
                ? ""
                : String.join(", ", awaited.stream().map(other -> other.name()).toList())
                        + NodeMessage.ChangeMembers.AWAITED + " of " + node.group() + ", which takes a leader there";
    }

    void poll(long nowNs) {
        if (!survey.isDue(nowNs)) {
            return;
        }
        Lineage roll = roll();
        if (roll.count() == 0) {
            survey.stop(nowNs);
            return;
        }
        ClusterConfig config = node.routes().config();
        Map<String, List<Member>> untold = new TreeMap<>(found);
        config.replicatedGroups().forEach(group -> untold.putIfAbsent(group, config.members(group)));
        untold.keySet().removeIf(group -> !lacks(group, roll));
        List<Member> asked = untold.values().stream().flatMap(List::stream).toList();
        found.keySet().retainAll(untold.keySet());
        if (untold.isEmpty() || !roll.isSameRoll(shown)) {
            shown = roll;
            survey.stop(nowNs);
        }
        if (survey.poll(nowNs, asked)) {
            untold.forEach((group, members) -> members.forEach(member -> tell(group, member, roll)));
        }
    }

    private Lineage roll() {
        return node.replica().isLeading() ? node.replica().lineage().brief() : Lineage.NONE;
    }

    private boolean lacks(String group, Lineage roll) {
        return roll.count() > 0
                && !Streams.kind(group).equals(Streams.kind(node.group()))
                && !roll.isSameRoll(keptBy.getOrDefault(group, Lineage.NONE));
    }

    private void tell(String group, Member member, Lineage roll) {
        // The bus may have run since before a restore, and a roll of an earlier generation would not be kept.
        ClusterConfig config =
                Streams.kind(node.group()).equals("bus") ? node.routes().config() : node.config();
        survey.ask(
                member,
                call -> new NodeMessage.KeepRoll(call, node.group(), config.generation(), roll),
                done -> keptBy.put(group, roll));
    }
}
