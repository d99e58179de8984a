package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.protocol.machine.RollCall;
import io.kestrel.state.Table;
import java.util.List;

/** This group's part in each {@link RollCall}. */
public final class RollCalls {
    private static final int CALLED = 0;
    private static final int ANSWERED = 1;

    private final int omsGroup;
    private final OmsState state;
    private final TradingStates states;

    /** By matching group and other order-management group, the numbers of the latest call and answer. */
    private final Table rows;

    RollCalls(int omsGroup, OmsState state, TradingStates states) {
        this.omsGroup = omsGroup;
        this.state = state;
        this.states = states;
        rows = new Table(state.sinceRules6, 2);
    }

    void call(int group, int instrument) {
        state.peers.others(omsGroup).forEach(other -> {
            long place = states.sentTo(group) + 1;
            rows.set(rows.findOrInsert(group, other), CALLED, place);
            // Nobody can be heard through an older group.
            if (states.hasShownRules6(group)) {
                states.relay(group, new RollCall(omsGroup, other, instrument, place));
            }
        });
    }

    /** Returns whether this group has been called, and has now answered. */
    public boolean onRelayed(int group, RollCall call) {
        if (call.asker() == omsGroup) {
            rows.set(rows.findOrInsert(group, call.called()), ANSWERED, call.number());
            return false;
        }
        states.finishNow(call.instrument());
        states.relay(group, call);
        return true;
    }

    List<Integer> unheard(int group) {
        return state.peers
                .others(omsGroup)
                .filter(other -> !states.hasShownRules6(group)
                        || rows.get(rows.find(group, other), ANSWERED) < rows.get(rows.find(group, other), CALLED))
                .boxed()
                .toList();
    }
}
