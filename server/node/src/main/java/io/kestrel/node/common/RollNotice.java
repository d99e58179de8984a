package io.kestrel.node.common;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A leader of the bus has the other groups keep its roll, for a later {@link RollSurvey}. Other leaders show theirs in fences. */
final class RollNotice {
    private final CommonParts node;
    private final Survey survey;
    private final Map<String, Lineage> keptBy = new HashMap<>();
    private final ClusterConfig config;
    private Lineage shown = Lineage.NONE;

    RollNotice(CommonParts node) {
        this.node = node;
        this.survey = new Survey(node.platform(), node.key());
        this.config = node.config();
    }

    /** Only while the machine is at rest. */
    void poll(long nowNs) {
        if (!survey.isDue(nowNs) || !isBus(node.group())) {
            return;
        }
        boolean tells = node.replica().isLeading() && node.adapter().startedRules() >= RollSurvey.SINCE_RULES;
        Lineage roll = tells ? node.replica().lineage().brief() : Lineage.NONE;
        List<String> untold = config.replicatedGroups().stream()
                .filter(group ->
                        roll.count() > 0 && !isBus(group) && !roll.isSameRoll(keptBy.getOrDefault(group, Lineage.NONE)))
                .toList();
        if (untold.isEmpty() || !roll.isSameRoll(shown)) {
            shown = roll;
            survey.stop(nowNs);
        }
        if (survey.poll(
                nowNs,
                untold.stream().flatMap(group -> config.members(group).stream()).toList())) {
            untold.forEach(group -> tell(group, roll));
        }
    }

    private void tell(String group, Lineage roll) {
        for (Member member : config.members(group)) {
            survey.ask(
                    member,
                    call -> new NodeMessage.KeepRoll(call, node.group(), config.generation(), roll),
                    done -> keptBy.put(group, roll));
        }
    }

    private static boolean isBus(String group) {
        return Streams.kind(group).equals("bus");
    }
}
