package io.kestrel.operations.process;

import java.util.List;
import java.util.stream.Stream;

/**
 * The methods that order management's compiler must not copy into their callers. It has a budget for each caller, spends it in the order of
 * the calls, and then calls even the smallest accessors. See journal/applying-in-a-cluster.md.
 */
final class Inlining {
    static final List<String> KEPT_APART = List.of(
            // These are rare, but Java 17 takes any call that has been made a hundred times for a common one.
            "state.Region::prepare",
            "state.Region::growTo",
            "state.HashIndex::scan",
            "protocol.Writer::grow",
            "protocol.Writer::reclaim",
            "protocol.Varints::putByBytes",
            "oms.tables.OrderPages::append",
            "oms.tables.OrderPages::drop",
            "oms.tables.OrderPages::findPage",
            "oms.tables.SentRequests::newChunk",
            "oms.tables.SentRequests::advanceTo",
            "oms.funds.Settlement::onMissed",
            "oms.funds.Settlement::onAmended",
            "oms.funds.Collateral::held",
            // These are common, and need a budget of their own.
            "oms.tables.OrderCursor::freezeAndOpen",
            "oms.orders.RequestNumbers::forward",
            "oms.output.RecordWriter::request",
            "oms.funds.Settlement::release");

    private Inlining() {}

    static Stream<String> flags() {
        return KEPT_APART.stream().map(method -> "-XX:CompileCommand=dontinline,io.kestrel." + method);
    }
}
