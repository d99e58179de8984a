package io.kestrel.operations.recovery;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.growth.Upgraded;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.machine.LostExchange;
import io.kestrel.protocol.machine.MatchingCall;
import io.kestrel.stream.Positions;
import io.kestrel.stream.apply.Rehearsal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** What a survivor of order management lacks of its streams to and from matching, and can do without. */
record LostExchanges(Cluster cluster, List<LostExchange> all) {
    private static final int SINCE_RULES = 6;
    private static final Duration CALL = Duration.ofSeconds(30);

    /** Only a matching group that has a leader can tell, and only such a one is in {@code others} under its own name. */
    static LostExchanges find(Cluster cluster, int omsGroup, Rehearsal.Findings own, Map<String, Positions> others)
            throws IOException {
        List<LostExchange> found = new ArrayList<>();
        for (int group = 1; group <= cluster.config().groups("matching"); group++) {
            Positions theirs = others.get("matching-" + group);
            if (theirs == null || own.rules() < SINCE_RULES) {
                continue;
            }
            String orders = Streams.orders(omsGroup, group);
            String receipts = Streams.receipts(group, omsGroup);
            var span = new LostExchange.Span(
                    omsGroup,
                    group,
                    own.positions().output(orders).last(),
                    theirs.received(orders),
                    own.positions().received(receipts).id(),
                    theirs.output(receipts).trimmed());
            if (!span.isEmpty() && Upgraded.rulesOf(cluster, "matching-" + group) >= SINCE_RULES) {
                found.addAll(ask(cluster, span));
            }
        }
        return new LostExchanges(cluster, found);
    }

    boolean cover(String stream) {
        return all.stream()
                .map(LostExchange::span)
                .anyMatch(span -> stream.equals(span.orders()) || stream.equals(span.receipts()));
    }

    /** Whether another member's log, which may end in entries that were never committed, gives other messages than the lost ones. */
    boolean areContradictedBy(Positions member) {
        return all.stream().map(LostExchange::span).anyMatch(span -> {
            var held = member.output(span.orders()).last();
            return held.id() >= span.ordersHeld().id()
                    && ask(cluster, span.holding(held)).isEmpty();
        });
    }

    private static List<LostExchange> ask(Cluster cluster, LostExchange.Span span) {
        DirectBuffer reply = cluster.connections()
                .group(cluster.config().members("matching-" + span.matchingGroup()))
                .call(true, MatchingCall.CODEC.encode(new MatchingCall.CanDoWithout(span)), CALL);
        return LostExchange.Verdict.CODEC.decode(reply).dispensable();
    }
}
