package io.kestrel.fix;

import io.kestrel.gateway.session.Listed;
import io.kestrel.gateway.session.Listings;
import io.kestrel.protocol.Action;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.Message;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.Headline;
import quickfix.field.LeavesQty;
import quickfix.field.LinesOfText;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassCancelResponse;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;

/** Builds the application messages that a trader is sent. */
record Replies(int account, Listings listings, SessionStore store) {
    private static final String NO_ORDER = "NONE";

    /** An execution report that a numbered report has caused. Its ExecID is the same whichever gateway builds it. */
    Message execution(Ticket order, char execType, long report) {
        return execution(order, execType, account + "-" + report);
    }

    /** An execution report of the gateway's own. */
    Message execution(Ticket order, char execType) {
        return execution(order, execType, localExecId());
    }

    /** Answers an order or a status request that has no order behind it. */
    Message noOrder(Message asked, char execType, int reason, String text) throws FieldNotFound {
        Message report = message(MsgType.EXECUTION_REPORT);
        for (int field : new int[] {ClOrdID.FIELD, Symbol.FIELD, Side.FIELD}) {
            report.setString(field, asked.getString(field));
        }
        report.setString(OrderID.FIELD, NO_ORDER);
        report.setString(ExecID.FIELD, localExecId());
        report.setChar(ExecType.FIELD, execType);
        report.setChar(OrdStatus.FIELD, OrdStatus.REJECTED);
        report.setInt(LeavesQty.FIELD, 0);
        report.setInt(CumQty.FIELD, 0);
        report.setInt(AvgPx.FIELD, 0);
        return because(report, reason, text);
    }

    static Message because(Message report, int reason, String text) {
        report.setInt(OrdRejReason.FIELD, reason);
        report.setString(Text.FIELD, text);
        return report;
    }

    static Message cancelReject(Ticket request, @Nullable Ticket order, int reason, String text) {
        Message reject = message(MsgType.ORDER_CANCEL_REJECT);
        reject.setString(OrderID.FIELD, order == null ? NO_ORDER : Long.toString(order.orderId));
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

    /** {@code refusal} is empty if the request was accepted. */
    static Message massCancelReport(Ticket request, String refusal) {
        Message report = message(MsgType.ORDER_MASS_CANCEL_REPORT);
        report.setString(ClOrdID.FIELD, request.clOrdId);
        report.setString(OrderID.FIELD, request.number() == 0 ? NO_ORDER : Long.toString(request.number()));
        report.setString(MassCancelRequestType.FIELD, request.origClOrdId);
        report.setString(MassCancelResponse.FIELD, refusal.isEmpty() ? request.origClOrdId : "0");
        if (!refusal.isEmpty()) {
            report.setString(Text.FIELD, refusal);
        }
        return report;
    }

    static Message news(String headline, String text) {
        Message news = message(MsgType.NEWS);
        news.setString(Headline.FIELD, headline);
        Group line = new Group(LinesOfText.FIELD, Text.FIELD);
        line.setString(Text.FIELD, text);
        news.addGroup(line);
        return news;
    }

    static Message message(String type) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, type);
        return message;
    }

    private Message execution(Ticket order, char execType, String execId) {
        Listed listed = listings.of(order.request.instrument);
        Message report = message(MsgType.EXECUTION_REPORT);
        report.setString(OrderID.FIELD, Long.toString(order.orderId));
        if (!order.liveClOrdId.isEmpty()) {
            report.setString(ClOrdID.FIELD, order.liveClOrdId);
        }
        report.setString(ExecID.FIELD, execId);
        report.setChar(ExecType.FIELD, execType);
        report.setChar(OrdStatus.FIELD, order.status);
        report.setString(Symbol.FIELD, listed.symbol());
        report.setChar(Side.FIELD, order.request.buy ? Side.BUY : Side.SELL);
        report.setChar(OrdType.FIELD, order.market ? OrdType.MARKET : OrdType.LIMIT);
        report.setString(Price.FIELD, listed.price(order.request.price));
        report.setString(OrderQty.FIELD, listed.quantity(order.orderLots));
        report.setString(LeavesQty.FIELD, listed.quantity(order.openLots));
        report.setString(CumQty.FIELD, listed.quantity(order.filledLots));
        report.setString(AvgPx.FIELD, listed.averagePrice(order.cost, order.filledLots));
        return report;
    }

    private String localExecId() {
        return account + "-g" + store.nextLocalExecution();
    }
}
