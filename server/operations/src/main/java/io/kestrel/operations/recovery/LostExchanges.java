package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.growth.Upgraded;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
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
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.DirectBuffer;

/** What a survivor lacks of the streams between order management and matching, and can do without. */
record LostExchanges(Cluster cluster, boolean ofMatching, List<LostExchange> all) {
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
        return new LostExchanges(cluster, false, found);
    }

    /** Likewise, only an order-management group that has a leader can tell. */
    static LostExchanges findForMatching(
            Cluster cluster, int matchingGroup, Rehearsal.Findings own, Map<String, Positions> others)
            throws IOException {
        List<LostExchange> found = new ArrayList<>();
        for (int group = 1; group <= cluster.config().groups("oms"); group++) {
            Positions theirs = others.get("oms-" + group);
            String orders = Streams.orders(group, matchingGroup);
            String receipts = Streams.receipts(matchingGroup, group);
            Position held = own.positions().output(receipts).last();
            if (theirs == null
                    || theirs.received(receipts).id() <= held.id()
                    || Math.min(own.rules(), Upgraded.rulesOf(cluster, "oms-" + group)) < SINCE_RULES) {
                continue;
            }
            OmsReply.ReceiptsAfter later = receiptsAfter(cluster, group, matchingGroup, held);
            Position taken = own.positions().received(orders);
            // What is trimmed but unacknowledged can be neither sent again nor passed over.
            if (later.idle()
                    && later.lastId() == theirs.received(receipts).id()
                    && theirs.output(orders).trimmed().id() <= Math.max(taken.id(), later.answeredId())) {
                Position answered = later.answeredId() <= taken.id()
                        ? taken
                        : positionAt(cluster, theirs.output(orders), later.answeredId());
                found.add(new LostExchange(
                        new LostExchange.Span(
                                group, matchingGroup, taken, answered, held.id(), theirs.received(receipts)),
                        answered.id(),
                        later.sequence()));
            }
        }
        return new LostExchanges(cluster, true, found);
    }

    boolean cover(String stream) {
        return all.stream()
                .map(LostExchange::span)
                .anyMatch(span -> stream.equals(span.orders()) || stream.equals(span.receipts()));
    }

    /** Whether another member's log, which may end in entries that were never committed, gives other messages than the lost ones. */
    boolean areContradictedBy(Positions member) {
        return all.stream().map(LostExchange::span).anyMatch(span -> {
            if (ofMatching) {
                Position end = member.output(span.receipts()).last();
                return end.id() >= span.receiptsHeldId()
                        && end.id() < span.receiptsTrimmed().id()
                        && !receiptsAfter(cluster, span.omsGroup(), span.matchingGroup(), end)
                                .idle();
            }
            var held = member.output(span.orders()).last();
            return held.id() >= span.ordersHeld().id()
                    && ask(cluster, span.holding(held)).isEmpty();
        });
    }

    private static OmsReply.ReceiptsAfter receiptsAfter(
            Cluster cluster, int omsGroup, int matchingGroup, Position held) {
        return cluster.venue()
                .groups()
                .get(omsGroup - 1)
                .within(CALL)
                .query(new OmsCall.GetReceiptsAfter(matchingGroup, held), OmsReply.ReceiptsAfter.class);
    }

    /** The ID must not be before the trim point. */
    private static Position positionAt(Cluster cluster, Positions.Output orders, long id) throws IOException {
        AtomicReference<Position> reached = new AtomicReference<>(orders.trimmed());
        if (id > orders.trimmed().id()) {
            new Maintenance(cluster, line -> {})
                    .askLeader(
                            "oms-" + Streams.source(orders.stream()),
                            leader -> leader.read(
                                    orders.stream(),
                                    orders.trimmed().id(),
                                    id,
                                    CALL,
                                    block -> reached.set(block.last())));
        }
        return requireNonNull(reached.get());
    }

    private static List<LostExchange> ask(Cluster cluster, LostExchange.Span span) {
        DirectBuffer reply = cluster.connections()
                .group(cluster.config().members("matching-" + span.matchingGroup()))
                .call(true, MatchingCall.CODEC.encode(new MatchingCall.CanDoWithout(span)), CALL);
        return LostExchange.Verdict.CODEC.decode(reply).dispensable();
    }
}
