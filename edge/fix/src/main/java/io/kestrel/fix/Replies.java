package io.kestrel.fix;

import io.kestrel.gateway.session.MarketChange;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Restores;
import io.kestrel.protocol.TradingState;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecInst;
import quickfix.field.ExecType;
import quickfix.field.ExpireTime;
import quickfix.field.Headline;
import quickfix.field.LeavesQty;
import quickfix.field.LinesOfText;
import quickfix.field.MassCancelRejectReason;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassCancelResponse;
import quickfix.field.MiscFeeAmt;
import quickfix.field.MiscFeeCurr;
import quickfix.field.MiscFeeType;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.RefMsgType;
import quickfix.field.SecurityTradingStatus;
import quickfix.field.Side;
import quickfix.field.StopPx;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TradSesStatus;
import quickfix.field.TradingSessionID;
import quickfix.field.TransactTime;
import quickfix.field.UnsolicitedIndicator;
import quickfix.field.WorkingIndicator;

/** Builds the application messages that a trader is sent. {@code idStart} is the account and a dash. */
record Replies(
        int account,
        int generation,
        Restores restores,
        Listings listings,
        SessionStore store,
        String accountText,
        String idStart) {
    /** FIX has 99 for other causes, but the field is one character, and QuickFIX rejects a message with two. */
    static final int MASS_CANCEL_REFUSED = 0;

    static final int MASS_CANCEL_UNKNOWN_SYMBOL = 1;

    /** Engines need take no more in a decimal. */
    private static final int MAX_DIGITS = 15;

    static final String NO_ORDER = "NONE";

    Replies(int account, int generation, Restores restores, Listings listings, SessionStore store) {
        this(account, generation, restores, listings, store, Integer.toString(account), account + "-");
    }

    /** The ticket of an order that the session did not enter. */
    Ticket foreign(OmsReply.Order state) {
        Ticket order = Ticket.foreign(account, restores.generationOf(state.request(), generation), state);
        order.request.stopPrice = state.stopPrice();
        return order;
    }

    /** An execution report that a numbered report has caused. Its ExecID is the same whichever gateway builds it. */
    Reply execution(Ticket order, char execType, Report report) {
        return at(report, execution(order, execType, idStart, report.number));
    }

    /** An execution report of the gateway's own. */
    Reply execution(Ticket order, char execType) {
        return now(execution(order, execType, localIdStart(), store.nextLocalExecution()));
    }

    /** The status of an order that the session did not enter. */
    Reply statusOfForeign(OmsReply.Order state) {
        return statusOfForeign(state, localIdStart(), store.nextLocalExecution());
    }

    /** The same. Its ExecID is {@code execIdStart} and then the number. */
    Reply statusOfForeign(OmsReply.Order state, String execIdStart, long number) {
        Reply status = now(execution(foreign(state), ExecType.ORDER_STATUS, execIdStart, number));
        if (!state.clientOrderId().isEmpty()) {
            status.setString(ClOrdID.FIELD, state.clientOrderId());
        }
        if (state.isStop()) {
            // Its stop price may be unknown.
            status.setChar(OrdType.FIELD, state.isMarket() ? OrdType.STOP_STOP_LOSS : OrdType.STOP_LIMIT);
            status.setChar(WorkingIndicator.FIELD, state.stop() == OmsReply.StopState.WAITING ? 'N' : 'Y');
        }
        return status;
    }

    /** Answers an order or a status request that has no order behind it. */
    Reply noOrder(Inbound asked, char execType, int reason, String text) throws FieldNotFound {
        Reply report = now(new Reply(MsgType.EXECUTION_REPORT));
        report.setInt(Account.FIELD, account);
        report.setInt(OrderQty.FIELD, 0);
        for (int field : new int[] {ClOrdID.FIELD, Symbol.FIELD, Side.FIELD}) {
            report.setString(field, asked.getString(field));
        }
        for (int field : new int[] {Account.FIELD, OrderQty.FIELD, OrdType.FIELD, Price.FIELD, TimeInForce.FIELD}) {
            asked.getOptionalString(field)
                    .filter(value -> value.length() <= OrderEntry.MAX_ID_CHARS)
                    .ifPresent(value -> report.setString(field, value));
        }
        report.setString(OrderID.FIELD, NO_ORDER);
        report.setNumbered(ExecID.FIELD, localIdStart(), store.nextLocalExecution());
        report.setChar(ExecType.FIELD, execType);
        report.setChar(OrdStatus.FIELD, OrdStatus.REJECTED);
        report.setInt(LeavesQty.FIELD, 0);
        report.setInt(CumQty.FIELD, 0);
        report.setInt(AvgPx.FIELD, 0);
        return because(report, reason, text);
    }

    /** Answers the copy of a mass cancel whose report is lost. Any MassCancelResponse would be a guess. */
    static Reply outcomeUnknown(Ticket massCancel) {
        Reply reject = new Reply(MsgType.BUSINESS_MESSAGE_REJECT);
        reject.setString(Text.FIELD, "this copy was not entered: the original may have been, and its report is lost");
        reject.setString(RefMsgType.FIELD, MsgType.ORDER_MASS_CANCEL_REQUEST);
        reject.setString(BusinessRejectRefID.FIELD, massCancel.clOrdId);
        reject.setInt(BusinessRejectReason.FIELD, BusinessRejectReason.OTHER);
        return reject;
    }

    /** A fill's one entry of NoMiscFees. */
    String fee(Report fill) {
        Asset asset = listings.asset(fill.feeAsset);
        return Reply.field(MiscFeeAmt.FIELD, asset.amount(fill.fee))
                + Reply.field(MiscFeeCurr.FIELD, asset.symbol().isEmpty() ? asset.id() : asset.symbol())
                + Reply.field(MiscFeeType.FIELD, MiscFeeType.EXCHANGE_FEES);
    }

    static Reply because(Reply report, int reason, String text) {
        report.setInt(OrdRejReason.FIELD, reason);
        report.setString(Text.FIELD, text);
        return report;
    }

    /** Gives the message the log's time of the report that caused it. Reports from 0.1.0 have none. */
    static Reply at(Report report, Reply message) {
        if (report.timeMs == 0) {
            message.removeField(TransactTime.FIELD);
        } else {
            message.setTime(TransactTime.FIELD, report.timeMs);
        }
        return message;
    }

    Reply cancelReject(Ticket request, @Nullable Ticket order, int reason, String text) {
        Reply reject = now(new Reply(MsgType.ORDER_CANCEL_REJECT));
        setOrderId(reject, order, order == null ? 0 : order.orderId);
        reject.setString(Account.FIELD, accountOf(order == null ? request : order));
        reject.setString(ClOrdID.FIELD, request.clOrdId);
        reject.setString(OrigClOrdID.FIELD, request.origClOrdId);
        reject.setChar(OrdStatus.FIELD, order == null ? OrdStatus.REJECTED : order.status);
        reject.setChar(
                CxlRejResponseTo.FIELD,
                request.request.action == Action.CANCEL
                        ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
                        : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
        reject.setInt(CxlRejReason.FIELD, reason);
        reject.setString(Text.FIELD, text);
        return reject;
    }

    Reply massCancelReport(Ticket request) {
        Reply report = now(new Reply(MsgType.ORDER_MASS_CANCEL_REPORT));
        report.setString(ClOrdID.FIELD, request.clOrdId);
        setOrderId(report, request.isNumbered() ? request : null, request.number());
        report.setString(MassCancelRequestType.FIELD, request.origClOrdId);
        report.setString(MassCancelResponse.FIELD, request.origClOrdId);
        if (request.request.instrument != 0) {
            report.setString(
                    Symbol.FIELD, listings.of(request.request.instrument).tradedAs());
        }
        return report;
    }

    Reply massCancelReject(Ticket request, int reason, String text) {
        Reply report = massCancelReport(request);
        report.setInt(MassCancelResponse.FIELD, 0);
        report.setInt(MassCancelRejectReason.FIELD, reason);
        report.setString(Text.FIELD, text);
        return report;
    }

    static Reply news(String headline, String... lines) {
        Reply news = new Reply(MsgType.NEWS);
        news.setString(Headline.FIELD, headline);
        news.addGroup(
                LinesOfText.FIELD,
                Arrays.stream(lines).map(line -> Reply.field(Text.FIELD, line)).toArray(String[]::new));
        return news;
    }

    private Reply execution(Ticket order, char execType, String execIdStart, long execution) {
        Listed listed = listings.of(order.request.instrument);
        Reply report = new Reply(MsgType.EXECUTION_REPORT);
        // Nearly in the order of their tags, so that few have to be moved.
        report.setString(Account.FIELD, accountOf(order));
        report.setString(AvgPx.FIELD, listed.averagePrice(order.cost, order.filledLots, MAX_DIGITS));
        // Neither this nor the time in force is known of another client's order.
        if (!order.liveClOrdId.isEmpty()) {
            report.setString(ClOrdID.FIELD, order.liveClOrdId);
        }
        report.setSteps(CumQty.FIELD, listed.quantityStep(), order.filledLots);
        report.setNumbered(ExecID.FIELD, execIdStart, execution);
        setOrderId(report, order, order.orderId);
        report.setSteps(OrderQty.FIELD, listed.quantityStep(), order.orderLots);
        report.setChar(OrdStatus.FIELD, order.status);
        setPrices(report, order, listed);
        report.setChar(Side.FIELD, order.request.buy ? Side.BUY : Side.SELL);
        report.setString(Symbol.FIELD, listed.tradedAs());
        if (!order.liveClOrdId.isEmpty()) {
            setTimeInForce(report, order);
        }
        report.setChar(ExecType.FIELD, execType);
        report.setSteps(LeavesQty.FIELD, listed.quantityStep(), order.openLots);
        return report;
    }

    private static void setPrices(Reply report, Ticket order, Listed listed) {
        Request request = order.request;
        boolean anyPrice = request.isMarket() || (order.clOrdId.isEmpty() && request.price == 0);
        boolean market = order.market || anyPrice;
        if (!anyPrice) {
            report.setSteps(Price.FIELD, listed.priceStep(), request.price);
        }
        if (request.stopPrice == 0) {
            report.setChar(OrdType.FIELD, market ? OrdType.MARKET : OrdType.LIMIT);
        } else {
            report.setChar(OrdType.FIELD, market ? OrdType.STOP_STOP_LOSS : OrdType.STOP_LIMIT);
            report.setString(StopPx.FIELD, listed.price(request.stopPrice));
        }
    }

    /** A SecurityStatus, or for the venue a TradingSessionStatus. */
    Reply status(MarketChange change) {
        boolean open = change.state() == TradingState.OPEN;
        Reply status = new Reply(change.instrument() == 0 ? MsgType.TRADING_SESSION_STATUS : MsgType.SECURITY_STATUS);
        status.setChar(UnsolicitedIndicator.FIELD, 'Y');
        boolean byPhase = open && change.instrument() != 0;
        status.setString(
                Text.FIELD, (byPhase ? change.phase().name() : change.state().name()).toLowerCase(Locale.ROOT));
        if (change.instrument() == 0) {
            status.setString(TradingSessionID.FIELD, "1");
            status.setInt(TradSesStatus.FIELD, open ? TradSesStatus.OPEN : TradSesStatus.HALTED);
        } else {
            int whileOpen = change.phase() == Phase.CONTINUOUS
                    ? SecurityTradingStatus.READY_TO_TRADE
                    : SecurityTradingStatus.PRE_OPEN;
            status.setString(Symbol.FIELD, listings.of(change.instrument()).symbol());
            status.setInt(SecurityTradingStatus.FIELD, open ? whileOpen : SecurityTradingStatus.TRADING_HALT);
        }
        return status;
    }

    private static void setTimeInForce(Reply report, Ticket order) {
        report.setChar(
                TimeInForce.FIELD,
                switch (order.request.tif) {
                    case GTC, POST -> TimeInForce.GOOD_TILL_CANCEL;
                    case IOC -> TimeInForce.IMMEDIATE_OR_CANCEL;
                    case FOK -> TimeInForce.FILL_OR_KILL;
                });
        if (order.request.expiryMs != 0) {
            report.setChar(TimeInForce.FIELD, TimeInForce.GOOD_TILL_DATE);
            report.setTime(ExpireTime.FIELD, order.request.expiryMs);
        }
        if (order.request.tif == io.kestrel.protocol.TimeInForce.POST) {
            report.setString(ExecInst.FIELD, OrderTerms.POST_ONLY);
        }
    }

    /** Until order management has applied a request, its number may yet go to another. */
    private void setOrderId(Reply message, @Nullable Ticket ticket, long request) {
        if (ticket == null || (ticket.isOrder() && ticket.status == OrdStatus.PENDING_NEW)) {
            message.setString(OrderID.FIELD, NO_ORDER);
        } else {
            message.setNumbered(OrderID.FIELD, ticket.bareId ? "" : prefix(ticket.generation), request);
        }
    }

    private String accountOf(Ticket ticket) {
        return ticket.account.isEmpty() ? accountText : ticket.account;
    }

    private static Reply now(Reply message) {
        message.setTime(TransactTime.FIELD, SessionClock.wallMsInUse());
        return message;
    }

    private String localIdStart() {
        return prefix(generation) + "g";
    }

    /** For the IDs whose counters a restore takes back. */
    private String prefix(int ofGeneration) {
        return ofGeneration == 1 ? idStart : ofGeneration + "-" + idStart;
    }
}
