package io.kestrel.node;

import io.kestrel.client.NodeConnection;
import io.kestrel.platform.Key;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Rules;
import io.kestrel.stream.LogCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A leader that knows newer rules than its log uses asks its members, and starts them once all know them. */
final class RulesSurvey {
    private static final long LOOK_NS = 100_000_000;
    private static final Duration ROUND = Duration.ofSeconds(2);

    private final Parts parts;
    private final Key key;
    private final List<NodeConnection> connections = new ArrayList<>();
    /** Only this round's answers count, since a member may have gone back to its old release. */
    private final Map<Member, Integer> known = new HashMap<>();

    private long nextLookNs;
    private long nextRoundNs;

    RulesSurvey(Parts parts, Key key) {
        this.parts = parts;
        this.key = key;
        nextLookNs = parts.platform().nanoTime();
        nextRoundNs = nextLookNs;
    }

    void poll(long nowNs) {
        if (nowNs - nextLookNs < 0) {
            return;
        }
        nextLookNs = nowNs + LOOK_NS;
        Rules rules = parts.host().machine().rules();
        if (!parts.replica().isLeading() || rules.started() < Rules.BASELINE || rules.started() >= rules.known()) {
            endRound();
            return;
        }
        if (nowNs - nextRoundNs >= 0) {
            nextRoundNs = nowNs + ROUND.toNanos();
            endRound();
            parts.replica().members().forEach(member -> ask(member, rules));
        }
        connections.forEach(connection -> connection.poll(nowNs));
        int common = parts.replica().members().stream()
                .mapToInt(member -> known.getOrDefault(member, 0))
                .min()
                .orElse(0);
        if (common > rules.started() && parts.replica().hasRoom()) {
            parts.platform().log("every member knows version " + common + " of the rules, so it starts");
            parts.proposer().propose(new LogCommand.StartRules(common), applied -> {});
            endRound();
        }
    }

    private void ask(Member member, Rules own) {
        if (member.name().equals(parts.replica().name())) {
            known.put(member, own.known());
            return;
        }
        NodeConnection connection = new NodeConnection(parts.platform(), member, key);
        connections.add(connection);
        // One that does not answer is asked again in the next round.
        var unused = connection
                .control(NodeMessage.GetRules::new, ROUND)
                .thenAccept(body -> known.put(member, Rules.CODEC.decode(body).known()));
    }

    private void endRound() {
        connections.forEach(NodeConnection::close);
        connections.clear();
        known.clear();
    }
}
