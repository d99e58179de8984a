package io.kestrel.oms.output;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.AccountCursor;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Amends;
import io.kestrel.oms.tables.ClientOrderIds;
import io.kestrel.oms.tables.MarketSettings;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.oms.tables.ResendWindows;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Postings;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Report.Kind;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TradeId;
import io.kestrel.protocol.machine.FlatResult;
import io.kestrel.protocol.machine.RefusedRun;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import java.util.stream.Stream;

/** Writes the reports stream, and numbers each account's reports. An account's address is from {@link Accounts#edit}. */
public final class Reporter {
    private static final CancelReason[] REASONS = CancelReason.values();

    private final Accounts accounts;
    private final VenueTable venue;
    private final MarketSettings markets;
    private final OpenOrders orders;
    private final Amends amends;
    private final ClientOrderIds ids;
    private final Outbox outbox;

    // The common kinds have a report each, because the collector makes storing a reference cost a memory fence.
    private final Report accepted = reportOf(Kind.ACCEPTED);
    private final Report filled = reportOf(Kind.FILL);
    private final Report cancelled = reportOf(Kind.CANCELLED);
    private final Report reduced = reportOf(Kind.REDUCED);
    private final Report amended = reportOf(Kind.AMENDED);
    private final Report missed = reportOf(Kind.MISSED);
    private final Report[] refusals =
            Stream.of(Outcome.values()).map(Reporter::refusalAs).toArray(Report[]::new);
    private final Report other = new Report();

    public Reporter(OmsState state, Outbox outbox) {
        accounts = state.accounts;
        venue = state.venue;
        markets = state.markets;
        orders = state.orders;
        amends = state.amends;
        ids = state.ids;
        this.outbox = outbox;
    }

    private static Report reportOf(Kind kind) {
        Report report = new Report();
        report.kind = kind;
        return report;
    }

    private static Report refusalAs(Outcome outcome) {
        Report report = reportOf(Kind.REFUSED);
        report.outcome = outcome;
        return report;
    }

    public long lastId() {
        return outbox.lastId();
    }

    public void accepted(long accountAddress, long request, int group, long sequence, long timeMs) {
        accepted.group = group;
        accepted.sequence = sequence;
        if (describesOrders(accountAddress)) {
            acceptDescribed(accountAddress, request, timeMs);
        } else {
            sendNumbered(accepted, accountAddress, request, timeMs);
        }
    }

    private void acceptDescribed(long accountAddress, long request, long timeMs) {
        int slot = accounts.slot(getInt(accountAddress, Accounts.ID));
        int entered = orders.find(slot, request, getInt(accountAddress, Accounts.NEWEST_PAGE));
        setTerms(accepted, orders.view(entered));
        accepted.enteredStopPrice = orders.stopPrice(entered);
        Report named =
                entered == Pool.NONE ? ids.moveToAnswer(slot, request, accepted) : ids.copy(slot, request, accepted);
        sendDescribed(named, accountAddress, request, timeMs);
    }

    /** {@code batch} has the request's bytes. */
    @SuppressWarnings("EnumOrdinal")
    public void refused(long accountAddress, Incoming request, byte[] batch, Outcome outcome, long timeMs) {
        Report refused = refusals[outcome.ordinal()];
        if (describesOrders(accountAddress)) {
            int length = request.idLength(batch);
            System.arraycopy(batch, request.idStart(), refused.roomForClientOrderId(length), 0, length);
            if (request.isOrder() && venue.matchingGroup(request.instrument) != 0) {
                setTerms(
                        refused,
                        request.instrument,
                        request.isBuy(),
                        request.isMarket() ? 0 : Math.max(0, request.price),
                        Math.max(0, request.quantity));
            } else if (request.isOrder() && venue.hasRules6()) {
                refused.enteredUnlisted = true;
                refused.enteredBuy = request.isBuy();
            }
        }
        sendDescribed(refused, accountAddress, request.number, venue.hasRules2() ? timeMs : 0);
    }

    /** They have the account's next numbers. */
    public void refused(long accountAddress, RefusedRun run, int count) {
        accounts.countReports(accountAddress, count);
        outbox.append(run.reports(), count);
    }

    /** Called once the order has counted the fill, but before the lots are taken off. */
    public void filled(OrderCursor order, FlatResult fill, boolean maker, Postings postings, int group, long resultId) {
        describe(order, fill.quantity, filled);
        filled.price = fill.price;
        // A maker's report has no price but its order's.
        filled.maker = maker && !fill.auction;
        filled.fee = -postings.units(Postings.FEE);
        filled.feeAsset = filled.fee == 0 ? 0 : postings.asset(Postings.FEE);
        filled.generation = TradeId.generationOf(resultId, fill.sequence, fill.timeMs);
        filled.group = group;
        filled.resultId = resultId;
        sendExecution(filled, order.account, maker ? fill.makerRequest : fill.request, fill.timeMs);
    }

    /** Called before the lots are taken off. */
    public void released(OrderCursor order, FlatResult result, long cause) {
        Report report = result.kind == FlatResult.CANCELLED ? cancelled : reduced;
        describe(order, result.quantity, report);
        CancelReason reason = REASONS[venue.hasRules5() ? result.reason : 0];
        if (report.reason != reason) {
            report.reason = reason;
        }
        boolean forgotten = cause == SentRequests.FORGOTTEN;
        report.cause = forgotten ? 0 : cause;
        report.sequence = forgotten && venue.hasRules4() ? result.sequence : 0;
        if (describesOrders(order.account.address()) && isAmendOf(order, cause, reason)) {
            sendAmendedToFilled(report, order.account, result, cause);
        } else {
            sendExecution(report, order.account, result.request, result.timeMs);
        }
    }

    private boolean isAmendOf(OrderCursor order, long cause, CancelReason reason) {
        return cause > 0
                && reason == CancelReason.REQUESTED
                && amends.request(order.oldestAmend()) == cause
                && venue.hasRules6();
    }

    /** Like any amend that takes effect, it gives the order its ID, if it has one. */
    private void sendAmendedToFilled(Report report, AccountCursor account, FlatResult result, long amend) {
        if (ids.copy(account.slot(), amend, report).clientOrderId().isEmpty()) {
            ids.copy(account.slot(), result.request, report);
        }
        report.amendedToFilled = true;
        sendDescribed(report, account.address(), result.request, result.timeMs);
        report.amendedToFilled = false;
    }

    /** Called once the order has its new terms. */
    public void amended(OrderCursor order, FlatResult result, long cause) {
        describe(order, 0, amended);
        amended.quantity = result.quantity;
        amended.cause = cause;
        sendExecution(amended, order.account, result.request, result.timeMs);
    }

    /** A replace's answer has described an order, so its miss must say that this order has ended. */
    public void missed(AccountCursor account, FlatResult result) {
        missed.instrument = result.instrument;
        if (describesOrders(account.address()) && venue.hasRules6()) {
            setTerms(missed, orders.view(orders.find(account.slot(), result.request, Pool.NONE)));
            sendExecution(missed, account, result.request, result.timeMs);
        } else {
            sendNumbered(missed, account.address(), result.request, result.timeMs);
        }
    }

    /** Of one that has been applied. A house account has no reports. */
    public void transferred(OmsChange.Movement movement, long timeMs) {
        int slot = accounts.slot(movement.account());
        if (venue.reportsTransfers() && slot != Pool.NONE) {
            other.kind = Kind.TRANSFERRED;
            other.asset = movement.asset();
            other.units = movement.amount();
            sendNumbered(other, accounts.edit(slot), 0, timeMs);
        }
    }

    /** The postings are those that the fill made. */
    public void busted(Bust bust, boolean buys, Postings postings, long timeMs) {
        int slot = accounts.slot(bust.side(buys).account());
        Report report = reportOf(Kind.BUSTED);
        report.order = bust.side(buys).order();
        report.instrument = bust.instrument();
        report.buy = buys;
        report.price = bust.price();
        report.quantity = bust.quantity();
        report.generation = bust.id().generation();
        report.group = bust.id().matchingGroup();
        report.resultId = bust.id().resultId();
        report.fee = bust.side(buys).fee();
        report.feeAsset = report.fee == 0 ? 0 : postings.asset(Postings.FEE);
        int order = orders.find(slot, report.order, Pool.NONE);
        if (order != Pool.NONE) {
            long address = orders.view(order);
            report.orderPrice = OpenOrders.price(address);
            report.open = OpenOrders.open(address);
            report.filled = orders.filled(address);
            report.improvement = orders.improvement(address);
            if (venue.hasRules6()) {
                ids.copy(slot, report.order, report);
            }
        }
        sendNumbered(report, accounts.edit(slot), 0, timeMs);
    }

    /** Tells everybody if a listed instrument's state or phase has changed, or the venue's state for 0. */
    public void announce(int instrument, long timeMs) {
        if (venue.hasRules5() && markets.takeNews(instrument)) {
            other.kind = Kind.MARKET;
            other.account = 0;
            other.instrument = instrument;
            other.state = markets.shownState(instrument);
            other.phase = markets.of(instrument).phase();
            other.timeMs = timeMs;
            send(other);
            if (instrument == 0 && venue.hasRules6()) {
                markets.shownTooStrictly().forEach(eased -> announce(eased, timeMs));
            }
        }
    }

    public void resent(long accountAddress, long request, long answer) {
        other.request = request;
        other.outcome = ResendWindows.outcome(answer);
        other.group = ResendWindows.group(answer);
        other.sequence = ResendWindows.sequence(answer);
        sendToSession(Kind.RESENT, accountAddress);
    }

    public void misnumbered(long accountAddress, long request, Outcome error) {
        other.request = request;
        other.outcome = error;
        sendToSession(Kind.MISNUMBERED, accountAddress);
    }

    public void loggedIn(int slot) {
        other.token = accounts.detail(slot, Accounts.TOKEN);
        other.lastReport = accounts.get(slot, Accounts.LAST_REPORT);
        other.inheritsProtection = venue.hasRules6() && accounts.extra(slot, Accounts.PROTECTED_THROUGH) != 0;
        other.gateway = named(accounts.detail(slot, Accounts.GATEWAY));
        sendToSession(Kind.LOGGED_IN, accounts.view(slot));
        other.gateway = 0;
    }

    /** See {@link Submission#brokerLogin}. The last report stands for the epoch of the broker's cursor. */
    public void brokerLoggedIn(long handle, long firstTicket, long epoch) {
        other.token = handle;
        other.lastReport = epoch;
        other.inheritsProtection = false;
        sendToSession(Kind.LOGGED_IN, AccountRange.BROKERS, firstTicket, 0);
    }

    /** For a broker's request whose account cannot be opened, and so cannot use up a number. */
    public void noRoom(int accountId, long request) {
        other.request = request;
        other.outcome = Outcome.OVERLOADED;
        sendToSession(Kind.MISNUMBERED, accountId, 0, 0);
    }

    public void refuseLogin(Submission login, Outcome cause, boolean heldByBroker) {
        other.heldByBroker = heldByBroker && venue.hasRules6();
        other.gateway = named(login.gateway);
        shutOut(Kind.LOGIN_REFUSED, login.account, login.token, cause);
        other.heldByBroker = false;
        other.gateway = 0;
    }

    private long named(long gateway) {
        return venue.has(Feature.RETURNING_PAST_BATCHES) ? gateway : 0;
    }

    /** Refuses a login, or ends the session that it started. */
    public void shutOut(Kind kind, int accountId, long token, Outcome cause) {
        other.kind = kind;
        other.account = accountId;
        other.token = token;
        other.outcome = cause;
        send(other);
    }

    private void describe(OrderCursor order, long lots, Report into) {
        into.instrument = order.instrument();
        into.buy = order.buys();
        into.orderPrice = order.price();
        into.quantity = lots;
        into.open = order.open() - lots;
        into.filled = order.filled();
        into.improvement = orders.improvement(order.address());
    }

    private static boolean describesOrders(long accountAddress) {
        return Accounts.hasAny(accountAddress, Accounts.DESCRIBES_ORDERS);
    }

    private static void setTerms(Report report, long order) {
        setTerms(
                report,
                OpenOrders.instrument(order),
                OpenOrders.buys(order),
                OpenOrders.price(order),
                OpenOrders.open(order));
    }

    private static void setTerms(Report report, int instrument, boolean buy, long price, long lots) {
        report.enteredInstrument = instrument;
        report.enteredBuy = buy;
        report.enteredPrice = price;
        report.enteredLots = lots;
    }

    private void sendExecution(Report report, AccountCursor account, long request, long timeMs) {
        if (describesOrders(account.address())) {
            sendDescribed(ids.copy(account.slot(), request, report), account.address(), request, timeMs);
        } else {
            sendNumbered(report, account.address(), request, timeMs);
        }
    }

    /** Leaves nothing in the report that the next account's might lack. */
    private void sendDescribed(Report report, long accountAddress, long request, long timeMs) {
        sendNumbered(report, accountAddress, request, timeMs);
        setTerms(report, 0, false, 0, 0);
        report.enteredUnlisted = false;
        report.enteredStopPrice = 0;
        report.roomForClientOrderId(0);
    }

    private void sendNumbered(Report report, long accountAddress, long request, long timeMs) {
        report.timeMs = timeMs;
        report.account = getInt(accountAddress, Accounts.ID);
        report.number = accounts.nextReport(accountAddress);
        report.request = request;
        send(report);
    }

    private void sendToSession(Kind kind, long accountAddress) {
        sendToSession(
                kind,
                getInt(accountAddress, Accounts.ID),
                getLong(accountAddress, Accounts.SESSION),
                getLong(accountAddress, Accounts.LAST_REQUEST));
    }

    private void sendToSession(Kind kind, int accountId, long session, long lastRequest) {
        other.kind = kind;
        other.account = accountId;
        other.session = session;
        other.lastRequest = lastRequest;
        send(other);
    }

    private void send(Report report) {
        report.write(outbox.begin());
        outbox.end();
    }
}
