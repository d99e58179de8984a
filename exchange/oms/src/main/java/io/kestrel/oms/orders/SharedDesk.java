package io.kestrel.oms.orders;

import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.RecordWriter;
import io.kestrel.oms.sessions.Logins;
import io.kestrel.oms.tables.NumberedOrders;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.RequestIds;
import io.kestrel.oms.tables.SharedAccounts;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedAnswer.Kind;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.state.Pool;
import java.util.ArrayList;
import java.util.List;

/** Lets each ID of a shared account be used once. See journal/shared-accounts.md. */
public final class SharedDesk {
    /** More than a request can add, now or when its order closes. */
    private static final int SWEPT_A_REQUEST = 4;

    private static final int SWEPT_A_TICK = 2_048;

    /** What a cancel or an amend names: the row of that ID, and the open order. Either may be {@link Pool#NONE}. */
    private record Target(int row, int order) {}

    private final OmsState state;
    private final SharedAccounts accounts;
    private final RequestIds ids;
    private final Logins sessions;
    private final MatchingLink matching;
    private final SharedNumbers numbers;

    public SharedDesk(OmsState state, RequestDesk desk, Logins sessions, MatchingLink matching, RecordWriter record) {
        this.state = state;
        accounts = state.shared;
        ids = state.requestIds;
        this.sessions = sessions;
        this.matching = matching;
        numbers = new SharedNumbers(state, desk, record);
    }

    /** It answers fewer than it was sent once mass cancels have taken a slice of time to find their orders. */
    public OmsReply onRequests(OmsCall.SubmitShared call, long timeMs) {
        ids.sweep(timeMs, SWEPT_A_REQUEST * call.requests().size());
        long workLimit = matching.cancelWork() + BatchDispatcher.SLICE_ORDERS;
        List<SharedAnswer> answers = new ArrayList<>();
        for (SharedRequest request : call.requests()) {
            if (matching.cancelWork() < workLimit) {
                answers.add(onRequest(request, timeMs));
            }
        }
        return new OmsReply.SharedAnswers(answers, timeMs, accounts.recoveryFloorMs());
    }

    public void onTick(long timeMs) {
        ids.sweep(timeMs, SWEPT_A_TICK);
    }

    private SharedAnswer onRequest(SharedRequest request, long timeMs) {
        int accountId = request.key().account();
        if (!state.accounts.isPlaced(accountId)) {
            return SharedAnswer.of(Kind.UNKNOWN_ACCOUNT);
        }
        if (sessions.judge(request.key()) != Outcome.ACCEPTED) {
            return SharedAnswer.of(Kind.REVOKED_KEY);
        }
        int slot = state.accounts.slot(accountId);
        int row = ids.find(slot, request.id());
        if (row != Pool.NONE) {
            return ids.hasOtherThan(row, request.content())
                    ? SharedAnswer.of(Kind.OTHER_CONTENT)
                    : ids.answer(row, true);
        }
        if (sessions.brokers.hold(accountId)) {
            return SharedAnswer.of(Kind.HELD_BY_BROKER);
        }
        if (!accounts.isShared(slot)) {
            return SharedAnswer.of(Kind.NOT_SHARED);
        }
        return onNewId(request, slot, timeMs);
    }

    private SharedAnswer onNewId(SharedRequest request, int slot, long timeMs) {
        int row = request.target().isValid() ? ids.find(slot, request.target()) : Pool.NONE;
        boolean takesLate = state.venue.has(Feature.TAKING_LATE_CANCELS);
        if (takesLate) {
            state.lateCancels.onNewId(slot, timeMs);
        }
        if (state.venue.has(Feature.FINDING_NUMBERED_ORDERS)) {
            state.numbered.survey(slot, timeMs);
        }
        if (shutsOut(slot, request.id(), timeMs) && !(takesLate && isNewCancel(request, slot, row, timeMs))) {
            return SharedAnswer.of(Kind.TOO_OLD);
        }
        int order = targetOf(request, slot, row);
        if (order == NumberedOrders.TOO_MANY && shutsOut(slot, request.target(), timeMs)) {
            return SharedAnswer.of(Kind.OVERLOADED);
        }
        Target target = new Target(row, Math.max(order, Pool.NONE));
        boolean cancels = request.terms().action() == Action.CANCEL;
        boolean overtakes = cancels && row == Pool.NONE && target.order == Pool.NONE;
        if (isEarly(request.id(), timeMs) || (overtakes && isEarly(request.target(), timeMs))) {
            return SharedAnswer.of(Kind.TOO_EARLY);
        }
        if (!ids.hasRoomFor(slot) && !mayOverdraw(request.terms(), slot, target)) {
            return SharedAnswer.of(Kind.OVERLOADED);
        }
        boolean keepsOut = overtakes && !shutsOut(slot, request.target(), timeMs);
        if (keepsOut) {
            ids.addCancelled(slot, request.target());
        }
        if (takesLate && keepsOut) {
            state.lateCancels.onCancelledAhead(slot, request.target());
        } else if (takesLate && overtakes) {
            state.lateCancels.onCancelAll(slot, request.target());
        } else if (takesLate && cancels) {
            state.lateCancels.onCancel(ids.order(row));
        } else if (takesLate && request.terms().action() == Action.CANCEL_ALL) {
            state.lateCancels.onCancelAll(slot, request.id());
        }
        return ids.answer(decide(request, slot, target, timeMs), false);
    }

    /** The open order that it names, {@link Pool#NONE} or {@link NumberedOrders#TOO_MANY}. */
    private int targetOf(SharedRequest request, int slot, int row) {
        if (ids.orders.isOpen(ids.order(row))) {
            return state.orders.find(slot, ids.number(row), Pool.NONE);
        }
        return request.target().isValid() && ids.number(row) == 0 && state.venue.has(Feature.FINDING_NUMBERED_ORDERS)
                ? state.numbered.find(slot, request.target())
                : Pool.NONE;
    }

    private boolean isNewCancel(SharedRequest request, int slot, int targetRow, long timeMs) {
        Action action = request.terms().action();
        return timeMs - request.id().timeMs() <= RequestId.MOST_AGE_MS
                && (action == Action.CANCEL
                        ? state.lateCancels.isNewCancel(slot, request.id(), ids.order(targetRow))
                        : action == Action.CANCEL_ALL && state.lateCancels.isNewCancelAll(slot, request.id()));
    }

    /** Whether an ID that is not remembered is too old. It then stays so, even if the date is set back. */
    private boolean shutsOut(int slot, RequestId id, long timeMs) {
        if (timeMs - id.timeMs() > RequestId.MOST_AGE_MS) {
            accounts.raiseFloor(slot, id.timeMs());
        }
        return id.timeMs() <= accounts.floorMs(slot);
    }

    private static boolean isEarly(RequestId id, long timeMs) {
        return id.timeMs() - timeMs > RequestId.MOST_AHEAD_MS;
    }

    /** What takes orders away cannot be repeated without end, so it needs no room. A halt would only refuse it. */
    private boolean mayOverdraw(SharedRequest.Terms terms, int slot, Target target) {
        if (terms.action() == Action.CANCEL_ALL && terms.instrument() == 0) {
            return state.venue.state(0) != TradingState.HALTED && matching.hasOrdersToCancel(slot);
        }
        int instrument = instrumentOf(target);
        return terms.action() == Action.CANCEL
                && instrument != 0
                && state.venue.effectiveState(instrument) != TradingState.HALTED
                && (isNumbered(target)
                        ? !OpenOrders.has(state.orders.view(target.order), OpenOrders.CANCELLING)
                        : ids.orders.overdraw(ids.order(target.row)));
    }

    /** Returns the row that it has made for the request. */
    private int decide(SharedRequest shared, int slot, Target target, long timeMs) {
        Request request = shared.terms().toRequest();
        request.target =
                isNumbered(target) ? state.orders.request(state.orders.view(target.order)) : ids.number(target.row);
        request.deadlineMs = Math.max(1, state.tick.batchMs() + shared.id().timeMs() + shared.validMs() - timeMs);
        int targetsInstrument = instrumentOf(target);
        if (request.action == Action.CANCEL) {
            request.instrument = targetsInstrument;
        } else if (request.action == Action.CANCEL_ALL && state.venue.has(Feature.CANCELLING_BY_SYMBOL)) {
            // It has named a symbol, and the node that looked that up may not have heard of a move.
            request.instrument = state.namesakes.latest(request.instrument);
        }
        Outcome screened = Outcome.ACCEPTED;
        if (request.hasTarget() && targetsInstrument == 0) {
            screened = Outcome.NOT_OPEN;
        } else if (request.hasTarget() && targetsInstrument != request.instrument) {
            screened = Outcome.UNKNOWN_INSTRUMENT;
        }
        Outcome outcome = numbers.use(slot, shared, request, screened, timeMs);
        if (outcome != Outcome.ACCEPTED) {
            return ids.addRefused(slot, shared.id(), shared.content(), request.number, outcome, request.entersOrder());
        }
        if (request.action == Action.CANCEL && isNumbered(target)) {
            state.orders.setFlag(target.order, OpenOrders.CANCELLING);
        }
        int group = state.venue.matchingGroup(request.instrument);
        int row = ids.addSent(slot, shared.id(), shared.content(), request.number, group);
        if (request.entersOrder()) {
            ids.orders.open(
                    slot,
                    row,
                    shared.id(),
                    request.looksLikeCashAlone() && !shared.terms().namesLots());
        }
        return row;
    }

    private boolean isNumbered(Target target) {
        return target.order != Pool.NONE && ids.number(target.row) == 0;
    }

    /** Zero unless it is open. */
    private int instrumentOf(Target target) {
        return target.order == Pool.NONE ? 0 : OpenOrders.instrument(state.orders.view(target.order));
    }
}
