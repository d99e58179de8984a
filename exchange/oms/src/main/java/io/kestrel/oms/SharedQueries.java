package io.kestrel.oms;

import io.kestrel.oms.tables.NumberedOrders;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.RequestIds;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.shared.OrderFees;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.state.Pool;
import java.util.List;

/** Answers queries by the IDs of shared accounts' requests. */
final class SharedQueries {
    /** Describes an open order. */
    interface Orders {
        OmsReply.Order describe(int slot, int order);
    }

    private final OmsState state;
    private final RequestIds ids;
    private final Orders orders;

    SharedQueries(OmsState state, Orders orders) {
        this.state = state;
        ids = state.requestIds;
        this.orders = orders;
    }

    OmsReply answers(OmsCall.GetSharedAnswers get) {
        return new OmsReply.SharedAnswers(
                get.requests().stream()
                        .map(name -> ids.answer(rowOf(name), false))
                        .toList(),
                0,
                0);
    }

    OmsReply order(OmsCall.GetSharedOrder get) {
        int slot = state.accounts.slot(get.name().account());
        int row = rowOf(get.name());
        int order = ids.order(row);
        boolean open = ids.orders.isOpen(order);
        boolean unused = ids.number(row) == 0 && state.venue.has(Feature.FINDING_NUMBERED_ORDERS);
        int numbered = unused ? state.numbered.find(slot, get.name().id()) : Pool.NONE;
        if (numbered > 0) {
            OmsReply.Order found = orders.describe(slot, numbered);
            var answer = new SharedAnswer(SharedAnswer.Kind.DECIDED, Outcome.ACCEPTED, found.request(), false);
            return new OmsReply.SharedOrder(
                    answer, true, List.of(found), List.of(), new OrderFees(0, 0), false, true, false);
        }
        return new OmsReply.SharedOrder(
                ids.answer(row, false),
                ids.isOrder(row),
                open ? List.of(orders.describe(slot, state.orders.find(slot, ids.number(row), Pool.NONE))) : List.of(),
                open || order == Pool.NONE ? List.of() : List.of(ids.orders.closed(order)),
                ids.orders.fees(order),
                get.name().id().timeMs() <= Math.max(state.shared.floorMs(slot), state.shared.recoveryFloorMs()),
                numbered == NumberedOrders.TOO_MANY
                        || (unused && state.numbered.mayHaveHad(slot, get.name().id())),
                get.name().id().timeMs() <= state.shared.loweredFromMs(slot));
    }

    private int rowOf(RequestName name) {
        return ids.find(state.accounts.slot(name.account()), name.id());
    }
}
