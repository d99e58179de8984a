package io.kestrel.fix;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.util.Iterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.ClOrdID;
import quickfix.field.CxlRejReason;
import quickfix.field.ExecType;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Side;
import quickfix.field.Symbol;

/** Turns a trader's application messages into tickets, and answers those that need no request. */
final class OrderEntry {
    static final int MAX_ID_CHARS = 64;
    /** Beyond this many unfinished tickets only cancels are taken, and beyond twice as many nothing is. */
    static final int MAX_UNFINISHED = 100_000;

    /** One save has to hold them all. */
    private static final int MAX_MASS_CANCEL_INSTRUMENTS = 8_000;

    private final Tickets tickets;
    private final Replies replies;
    private final Consumer<Request> requests;
    private final Consumer<Message> answers;
    private long lastRequest;

    OrderEntry(
            Tickets tickets, Replies replies, long lastRequest, Consumer<Request> requests, Consumer<Message> answers) {
        this.tickets = tickets;
        this.replies = replies;
        this.lastRequest = lastRequest;
        this.requests = requests;
        this.answers = answers;
    }

    void onMessage(Message message) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        for (int field : new int[] {ClOrdID.FIELD, OrigClOrdID.FIELD, Symbol.FIELD, OrdStatusReqID.FIELD}) {
            if (message.getOptionalString(field).orElse("").length() > MAX_ID_CHARS) {
                throw new IncorrectTagValue(field, "", "the value has over " + MAX_ID_CHARS + " characters");
            }
        }
        switch (message.getHeader().getString(MsgType.FIELD)) {
            case MsgType.ORDER_SINGLE -> onNew(message);
            case MsgType.ORDER_CANCEL_REQUEST -> onAmendment(message, Action.CANCEL);
            case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> onAmendment(message, Action.REPLACE);
            case MsgType.ORDER_MASS_CANCEL_REQUEST -> onMassCancel(message);
            case MsgType.ORDER_STATUS_REQUEST -> answers.accept(status(message));
            default -> throw new UnsupportedMessageType();
        }
    }

    private void onNew(Message message) throws FieldNotFound {
        Ticket ticket = ticket(message, Action.NEW);
        Ticket earlier = tickets.orderOf(tickets.named(ticket.clOrdId));
        if (earlier != null) {
            answers.accept(
                    isPossResend(message)
                            ? replies.execution(earlier, ExecType.ORDER_STATUS)
                            : duplicate(earlier, ticket));
            return;
        }
        try {
            admit(ticket, OrdRejReason.DUPLICATE_ORDER, MAX_UNFINISHED);
            OrderTerms terms = OrderTerms.of(message, replies.listings(), TimeInForce.GTC);
            terms.writeTo(ticket.request);
            ticket.market = terms.market();
            submit(ticket);
        } catch (Rejection e) {
            answers.accept(replies.noOrder(message, ExecType.REJECTED, e.reason, e.text()));
        }
    }

    /** It shows the state of the order that has the ClOrdID, so that nobody takes that order for rejected. */
    private Message duplicate(Ticket earlier, Ticket again) {
        Message report = replies.execution(earlier, ExecType.REJECTED);
        report.setString(ClOrdID.FIELD, again.clOrdId);
        return Replies.because(report, OrdRejReason.DUPLICATE_ORDER, "duplicate ClOrdID");
    }

    private void onAmendment(Message message, Action action) throws FieldNotFound {
        Ticket ticket = ticket(message, action);
        ticket.origClOrdId = message.getString(OrigClOrdID.FIELD);
        Ticket named = tickets.named(ticket.origClOrdId);
        Ticket order = tickets.orderOf(named);
        try {
            admit(
                    ticket,
                    CxlRejReason.DUPLICATE_CLORDID_RECEIVED,
                    action == Action.CANCEL ? 2 * MAX_UNFINISHED : MAX_UNFINISHED);
            if (named == null || order == null) {
                throw new Rejection(CxlRejReason.UNKNOWN_ORDER, "unknown OrigClOrdID");
            }
            Rejection.unless(!order.done, CxlRejReason.TOO_LATE_TO_CANCEL, "the order is not open");
            Rejection.unless(
                    replies.listings().of(message.getString(Symbol.FIELD)).id() == order.request.instrument
                            && message.getChar(Side.FIELD) == (order.request.buy ? Side.BUY : Side.SELL),
                    CxlRejReason.OTHER,
                    "Symbol and Side must be the order's");
            Ticket pending = tickets.unfinished(order.amendment);
            ticket.request.instrument = order.request.instrument;
            // Behind a replace, a cancel reaches the book after the order has changed its number.
            boolean behindReplace = pending != null && pending.request.action == Action.REPLACE;
            ticket.request.target = behindReplace ? order.amendment : order.number();
            if (action == Action.REPLACE) {
                Rejection.unless(
                        pending == null,
                        CxlRejReason.ORDER_ALREADY_IN_PENDING_CANCEL_OR_PENDING_REPLACE_STATUS,
                        "an earlier replace is pending");
                amend(ticket, order, termsOfReplace(message, order));
            }
            submit(ticket);
        } catch (Rejection e) {
            answers.accept(Replies.cancelReject(ticket, order, e.reason, e.text()));
        }
    }

    private OrderTerms termsOfReplace(Message message, Ticket order) throws FieldNotFound, Rejection {
        try {
            return OrderTerms.of(message, replies.listings(), order.request.tif);
        } catch (Rejection e) {
            throw new Rejection(CxlRejReason.OTHER, e.text());
        }
    }

    /** FIX gives the new total, fills included. The engine wants the lots to take off, or those of a new order. */
    private void amend(Ticket ticket, Ticket order, OrderTerms terms) throws Rejection {
        terms.writeTo(ticket.request);
        ticket.market = terms.market();
        if (terms.price() == order.request.price
                && terms.tif() == order.request.tif
                && terms.lots() < order.orderLots) {
            ticket.request.action = Action.REDUCE;
            ticket.request.quantity = order.orderLots - terms.lots();
        } else {
            Rejection.unless(terms.lots() > order.filledLots, CxlRejReason.OTHER, "OrderQty must be above CumQty");
            ticket.request.quantity = terms.lots() - order.filledLots;
        }
        order.amendment = lastRequest + 1;
        tickets.put(order);
    }

    private void onMassCancel(Message message) throws FieldNotFound {
        Ticket whole = ticket(message, Action.CANCEL_ALL);
        whole.origClOrdId = message.getString(MassCancelRequestType.FIELD);
        try {
            admit(whole, 0, 2 * MAX_UNFINISHED);
            Iterator<Integer> instruments = instrumentsOf(message).iterator();
            if (!instruments.hasNext()) {
                answers.accept(Replies.massCancelReport(whole, ""));
            }
            while (instruments.hasNext()) {
                int instrument = instruments.next();
                Ticket part = ticket(message, Action.CANCEL_ALL);
                part.origClOrdId = whole.origClOrdId;
                part.moreParts = instruments.hasNext();
                part.request.instrument = instrument;
                submit(part);
            }
        } catch (Rejection e) {
            answers.accept(Replies.massCancelReport(whole, e.text()));
        }
    }

    private Set<Integer> instrumentsOf(Message massCancel) throws FieldNotFound, Rejection {
        Rejection.unless(!massCancel.isSetField(Side.FIELD), 0, "a mass cancel of one side is not supported");
        char type = massCancel.getChar(MassCancelRequestType.FIELD);
        if (type == MassCancelRequestType.CANCEL_ORDERS_FOR_A_SECURITY) {
            int instrument = replies.listings()
                    .of(massCancel.getOptionalString(Symbol.FIELD).orElse(""))
                    .id();
            Rejection.unless(instrument != 0, 0, "unknown symbol");
            return Set.of(instrument);
        }
        Rejection.unless(
                type == MassCancelRequestType.CANCEL_ALL_ORDERS,
                0,
                "MassCancelRequestType must be 1 (a symbol) or 7 (all)");
        Set<Integer> instruments = tickets.unfinished().values().stream()
                .filter(Ticket::isOrder)
                .map(order -> order.request.instrument)
                .collect(Collectors.toCollection(TreeSet::new));
        Rejection.unless(
                instruments.size() <= MAX_MASS_CANCEL_INSTRUMENTS, 0, "too many symbols; cancel them one by one");
        return instruments;
    }

    private Message status(Message message) throws FieldNotFound {
        Ticket order = tickets.orderOf(tickets.named(message.getString(ClOrdID.FIELD)));
        Message report = order == null
                ? replies.noOrder(message, ExecType.ORDER_STATUS, OrdRejReason.UNKNOWN_ORDER, "unknown ClOrdID")
                : replies.execution(order, ExecType.ORDER_STATUS);
        message.getOptionalString(OrdStatusReqID.FIELD).ifPresent(id -> report.setString(OrdStatusReqID.FIELD, id));
        return report;
    }

    private void admit(Ticket ticket, int duplicateReason, int limit) throws Rejection {
        Rejection.unless(tickets.named(ticket.clOrdId) == null, duplicateReason, "duplicate ClOrdID");
        Rejection.unless(
                tickets.unfinished().size() < limit, OrdRejReason.OTHER, "too many orders and requests are open");
    }

    private void submit(Ticket ticket) {
        ticket.request.number = ++lastRequest;
        if (ticket.request.action == Action.NEW) {
            ticket.enter(null);
        }
        tickets.put(ticket);
        requests.accept(ticket.request);
    }

    private Ticket ticket(Message message, Action action) throws FieldNotFound {

        Request request = new Request();
        request.account = replies.account();
        request.action = action;
        return new Ticket(request, message.getString(ClOrdID.FIELD));
    }

    private static boolean isPossResend(Message message) {
        return message.getHeader()
                .getOptionalString(PossResend.FIELD)
                .orElse("N")
                .equals("Y");
    }
}
