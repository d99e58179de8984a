package io.kestrel.node.common;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Release;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Rules;
import io.kestrel.replication.ReplicaView;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A leader that knows newer rules than its log uses asks its members, and every node that reads what the group gives out. It starts the rules
 * once all have said that they know them. One that does not answer may be of any release.
 */
public final class RulesSurvey {
    private final Platform platform;
    private final ReplicaView replica;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private final Survey survey;
    private final String group;

    /** Only this round's answers count, since a member may have gone back to its old release. */
    private final Map<Member, Integer> known = new HashMap<>();

    private List<NodeConfig> readers;
    private List<String> awaited = List.of();
    private boolean kept;

    public RulesSurvey(CommonParts node) {
        platform = node.platform();
        group = node.group();
        replica = node.replica();
        adapter = node.adapter();
        proposer = node.proposer();
        survey = new Survey(platform, node.key());
        readers = node.config().readersOf(group);
    }

    public void onGrowth(ClusterConfig grown) {
        readers = grown.readersOf(group);
    }

    /** This node starts no newer rules. */
    public void keep() {
        kept = true;
    }

    /** What a new leader starts before it serves, so that nothing outside the state machines meets rules older than the previous release's. */
    Optional<LogCommand> overdue() {
        Rules rules = adapter.machine().rules();
        if (rules.started() < Math.min(rules.known(), Rules.BASELINE)) {
            // The group is new or comes from 0.1.0, so all its members start on this release.
            return Optional.of(new LogCommand.StartRules(rules.known()));
        } else if (!kept && rules.started() < knownToAll(rules)) {
            return Optional.of(new LogCommand.StartRules(knownToAll(rules)));
        }
        return Optional.empty();
    }

    /** A release that lacks these cannot join, so they wait for nobody. */
    private static int knownToAll(Rules own) {
        return Math.min(Release.OLDEST_RULES, own.known());
    }

    public void poll(long nowNs) {
        if (kept || !survey.isDue(nowNs)) {
            return;
        }
        Rules rules = adapter.machine().rules();
        if (!replica.isLeading() || rules.started() < Rules.BASELINE || rules.started() >= rules.known()) {
            survey.stop(nowNs);
            return;
        }
        List<Member> asked = Stream.concat(
                        replica.members().stream(), readers.stream().map(NodeConfig::member))
                .toList();
        if (survey.poll(nowNs, asked)) {
            sayWhoIsAwaited(asked, rules);
            known.clear();
            asked.forEach(member -> ask(member, rules));
        }
        int common = asked.stream()
                .mapToInt(member -> known.getOrDefault(member, 0))
                .min()
                .orElse(0);
        if (common > rules.started() && replica.hasRoom()) {
            platform.log("every node knows version " + common + " of the rules, so it starts");
            proposer.propose(new LogCommand.StartRules(common), applied -> {});
            known.clear();
        }
    }

    private void sayWhoIsAwaited(List<Member> asked, Rules own) {
        List<String> names = asked.stream()
                .filter(member -> known.getOrDefault(member, 0) < own.known())
                .map(Member::name)
                .toList();
        // Before the first round nobody has answered, not even this node.
        if (!known.isEmpty() && !names.equals(awaited)) {
            awaited = names;
            platform.log("version " + own.known() + " of the rules waits for " + String.join(", ", names));
        }
    }

    private void ask(Member member, Rules own) {
        if (member.name().equals(replica.name())) {
            known.put(member, own.known());
        } else {
            survey.ask(
                    member,
                    NodeMessage.GetRules::new,
                    body -> known.put(member, Rules.CODEC.decode(body).known()));
        }
    }
}
