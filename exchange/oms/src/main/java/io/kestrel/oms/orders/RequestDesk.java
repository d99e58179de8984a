package io.kestrel.oms.orders;

import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.RecordWriter;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.prefetch.RequestRun;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.sessions.Logins;
import io.kestrel.oms.tables.AccountCursor;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Spelling;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.shared.RequestId;

/** Screens each trader's request, has the desk for its kind decide on it, and then refuses it or sends it to matching. */
public final class RequestDesk {
    private final OmsState state;
    private final Logins sessions;
    private final VenueTable venue;
    private final SentRequests sent;
    private final MatchingLink matching;
    private final AccountCursor account;
    private final RequestNumbers numbers;
    private final IdleRequests idle;
    private final OrderDesk orders;
    private final AmendDesk amends;
    private final MassCancelDesk massCancels;
    private final ShedRefusals shed;

    public RequestDesk(OmsState state, MatchingLink matching, Reporter reporter, Logins sessions, RecordWriter record) {
        this.state = state;
        this.sessions = sessions;
        venue = state.venue;
        sent = state.sent;
        this.matching = matching;
        OrderCursor order = new OrderCursor(state);
        account = order.account;
        numbers = new RequestNumbers(state, order.account, matching, reporter, sessions.brokers, record);
        idle = new IdleRequests(state, order.account);
        orders = new OrderDesk(state, order);
        amends = new AmendDesk(state, order, idle);
        massCancels = new MassCancelDesk(state, idle, matching);
        shed = new ShedRefusals(state, account, numbers, idle, reporter, record);
    }

    /** {@code batch} has the bytes that they were read from. */
    void onRequests(Incoming[] requests, int count, byte[] batch, long timeMs) {
        for (int at = 0; at < count; at++) {
            onRequest(requests[at], batch, timeMs);
        }
    }

    /** The same for requests that are shed. */
    void onShed(RequestRun run, byte[] batch, long timeMs) {
        if (run.count == 0 || !shed.judge(run, timeMs)) {
            onRequests(run.requests, run.count, batch, timeMs);
            return;
        }
        for (int at = 0; at < run.count && (at = shed.refuseFrom(at, run, batch)) < run.count; at++) {
            onRequest(run.requests[at], batch, timeMs);
        }
    }

    /** For a request that has been found wanting before it came here. */
    void refuse(Incoming request, byte[] batch, Outcome outcome, long timeMs) {
        if (numbers.use(request, batch)) {
            numbers.refuse(request, batch, outcome, timeMs);
        }
    }

    private void onRequest(Incoming request, byte[] batch, long timeMs) {
        if (!numbers.use(request, batch)) {
            return;
        }
        int group = venue.matchingGroup(request.instrument);
        Outcome outcome = screen(request, group);
        boolean named = request.hasAddendum() && venue.hasRules5();
        int amendsBefore = named ? state.amends.count() : 0;
        if (named) {
            outcome = takeAddendum(request, batch, outcome);
        }
        if (outcome == Outcome.ACCEPTED && request.isMarket()) {
            boolean mayCap = venue.hasRules6() && matching.states.hasShownRules6(group) && request.isByCashAlone(batch);
            request.cappedLots = mayCap ? state.markets.capFor(request) : 0;
        }
        if (outcome == Outcome.ACCEPTED) {
            outcome = request.isOrder() ? orders.enter(request, group, timeMs) : changeOrders(request, group, timeMs);
        }
        if (outcome == Outcome.ACCEPTED) {
            numbers.forward(request, batch, group, timeMs);
            if (named) {
                keepId(request, batch, state.amends.count() > amendsBefore, timeMs);
            }
        } else if (request.cancelsEverywhere() && outcome == Outcome.UNKNOWN_INSTRUMENT && venue.hasRules2()) {
            cancelEverywhere(request, batch, timeMs);
        } else {
            numbers.refuse(request, batch, outcome, timeMs);
        }
    }

    /** An amend that is sure to miss is not kept, so only its answer needs its ID. */
    private void keepId(Incoming request, byte[] batch, boolean keptAsAmend, long timeMs) {
        if (request.isOrder() || keptAsAmend) {
            state.ids.add(request.slot, request.number, batch, request.idStart(), request.idLength(batch));
            long idMs = RequestId.timeMsOf(batch, request.idStart(), request.idLength(batch));
            if (idMs != 0 && venue.has(Feature.FINDING_NUMBERED_ORDERS) && cameWithNumber(request)) {
                state.numbered.onId(request.slot, request.number, idMs, timeMs);
            }
        }
        if (request.action() == Incoming.AMEND) {
            state.ids.addForAnswer(request.slot, request.number, batch, request.idStart(), request.idLength(batch));
        }
    }

    private boolean cameWithNumber(Incoming request) {
        return !state.shared.isShared(request.slot) || sessions.brokers.hold(request.account);
    }

    /** Stores any memo, and returns the request's outcome so far. No request may follow one whose memo is missing. */
    private Outcome takeAddendum(Incoming request, byte[] batch, Outcome screened) {
        int memo = request.memoStart(batch);
        boolean isSpelled = memo < request.itemEnd && Spelling.isMemo(batch, memo);
        if (isSpelled && request.idLength(batch) == 0) {
            return screened;
        }
        if (!Accounts.hasAny(account.address(), Accounts.DESCRIBES_ORDERS)) {
            state.accounts.setFlag(request.slot, Accounts.DESCRIBES_ORDERS, true);
        }
        if (memo < request.itemEnd
                && !isSpelled
                && !state.fixSessions.append(
                        request.slot,
                        Addendum.keyOfMemo(batch, memo, request.itemEnd),
                        batch,
                        request.itemStart,
                        request.itemEnd)) {
            sessions.expel(request.slot, Outcome.OVERLOADED);
            return Outcome.OVERLOADED;
        }
        boolean needsRoom = screened == Outcome.ACCEPTED && request.hasPrice() != 0;
        return needsRoom && !state.fixSessions.hasRoomForId(request.slot, account.openOrders())
                ? Outcome.OVERLOADED
                : screened;
    }

    private Outcome changeOrders(Incoming request, int group, long timeMs) {
        if (!venue.hasRules2()) {
            return Outcome.ACCEPTED;
        } else if ((request.shed || request.isLateAt(state.tick.batchMs())) && idle.wouldMiss(request)) {
            return Outcome.NOT_OPEN;
        } else if (request.action() == Incoming.CANCEL) {
            return idle.admitCancel(request, group, timeMs);
        } else if (request.action() == Incoming.REDUCE) {
            return amends.onReduce(request, group, timeMs);
        } else if (request.action() == Incoming.AMEND) {
            return amends.onAmend(request, group, timeMs);
        }
        return idle.admit(request, group, timeMs);
    }

    private void cancelEverywhere(Incoming request, byte[] batch, long timeMs) {
        Outcome outcome = massCancels.cancelEverywhere(request, timeMs);
        if (outcome == Outcome.ACCEPTED) {
            numbers.awaitParts(request, batch);
        } else {
            numbers.refuse(request, batch, outcome, timeMs);
        }
    }

    /** The checks that need none of the account's funds or orders. A target is not judged: only the book knows if it is open. */
    private Outcome screen(Incoming request, int group) {
        if (group == 0) {
            return Outcome.UNKNOWN_INSTRUMENT;
        }
        if (request.hasInvalidPrice()) {
            return Outcome.INVALID_PRICE;
        }
        if (request.hasInvalidQuantity()) {
            return Outcome.INVALID_QUANTITY;
        }
        if (request.hasTerms() && (request.hasInvalidTerms() || matching.isOlder(group) || needsLastPrice(request))) {
            return Outcome.INVALID_OPTIONS;
        }
        if (matching.cannotCarry(group, request, account.address())) {
            return Outcome.HALTED;
        }
        return venue.isUnrestricted(request.instrument, group) && sent.waiting(group) < SentRequests.MAX_WAITING
                ? Outcome.ACCEPTED
                : restriction(request, group);
    }

    /** A stop could wait although the last trade has reached it. */
    private boolean needsLastPrice(Incoming request) {
        return request.stopPrice != 0 && state.settings.lacksLastPrices();
    }

    private Outcome restriction(Incoming request, int group) {
        if (venue.effectiveState(request.instrument) == TradingState.HALTED) {
            return Outcome.HALTED;
        }
        boolean queued =
                sent.waiting(group) >= SentRequests.MAX_WAITING && (request.hasPrice() != 0 || !venue.hasRules2());
        if (venue.effectivePressure(group) == Pressure.FULL || queued) {
            return Outcome.OVERLOADED;
        }
        return request.isOrder() && isCancelOnly(venue, request.instrument, group)
                ? Outcome.CANCEL_ONLY
                : Outcome.ACCEPTED;
    }

    static boolean isCancelOnly(VenueTable venue, int instrument, int group) {
        return venue.effectiveState(instrument) == TradingState.CANCEL_ONLY
                || venue.effectivePressure(group) == Pressure.CANCEL_ONLY;
    }
}
