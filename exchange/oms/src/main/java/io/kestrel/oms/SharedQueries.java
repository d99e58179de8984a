package io.kestrel.oms;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.RequestIds;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.shared.RequestName;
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
        return new OmsReply.SharedOrder(
                ids.answer(row, false),
                ids.isOrder(row),
                open ? List.of(orders.describe(slot, state.orders.find(slot, ids.number(row), Pool.NONE))) : List.of(),
                open || order == Pool.NONE ? List.of() : List.of(ids.orders.closed(order)),
                ids.orders.fees(order),
                get.name().id().timeMs() <= Math.max(state.shared.floorMs(slot), state.shared.recoveryFloorMs()));
    }

    private int rowOf(RequestName name) {
        return ids.find(state.accounts.slot(name.account()), name.id());
    }
}
