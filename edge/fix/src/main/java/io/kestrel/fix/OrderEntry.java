package io.kestrel.fix;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.submit.Deadline;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.UnsupportedMessageType;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.CxlRejReason;
import quickfix.field.ExecType;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Side;
import quickfix.field.Symbol;

/** Turns a trader's application messages into tickets, and answers those that need no request. */
final class OrderEntry {
    static final int MAX_ID_CHARS = Addendum.MAX_ID_BYTES;
    /** Beyond this many unfinished tickets only cancels are taken, however much room there is. */
    private static final int MAX_UNFINISHED = 100_000;
    /** How many may be pending in a session that is full. */
    private static final int LEAST_MASS_CANCELS = 64;

    private static final int[] REPEATED_FIELDS = {
        ClOrdID.FIELD, OrigClOrdID.FIELD, Symbol.FIELD, OrdStatusReqID.FIELD, Account.FIELD
    };
    private static final String DUPLICATE = "duplicate ClOrdID";
    private static final String REJECTED_BEFORE = "it was rejected before";
    private static final String FULL = "too many orders and requests are open";

    private final SessionRoom room;
    private final Tickets tickets;
    private final Replies replies;
    private final ObjIntConsumer<Ticket> requests;
    private final Consumer<Reply> answers;
    private long lastRequest;
    private Deadline deadline = Deadline.NONE;
    /** That of the present message. */
    private int sequence;

    OrderEntry(
            Tickets tickets,
            SessionRoom room,
            Replies replies,
            long lastRequest,
            ObjIntConsumer<Ticket> requests,
            Consumer<Reply> answers) {
        this.tickets = tickets;
        this.room = room;
        this.replies = replies;
        this.lastRequest = lastRequest;
        this.requests = requests;
        this.answers = answers;
    }

    long lastRequest() {
        return lastRequest;
    }

    /** For the next message's request. */
    void setDeadline(Deadline next) {
        deadline = next;
    }

    void onMessage(Inbound message) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        for (int field : REPEATED_FIELDS) {
            if (message.length(field) > MAX_ID_CHARS) {
                throw new IncorrectTagValue(field, "", "the value has over " + MAX_ID_CHARS + " characters");
            }
        }
        sequence = message.isSetField(MsgSeqNum.FIELD) ? message.getInt(MsgSeqNum.FIELD) : 0;
        switch (message.getString(MsgType.FIELD)) {
            case MsgType.ORDER_SINGLE -> onNew(message);
            case MsgType.ORDER_CANCEL_REQUEST -> onAmendment(message, Action.CANCEL);
            case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> onAmendment(message, Action.AMEND);
            case MsgType.ORDER_MASS_CANCEL_REQUEST -> onMassCancel(message);
            case MsgType.ORDER_STATUS_REQUEST -> answers.accept(status(message));
            default -> throw new UnsupportedMessageType();
        }
    }

    private void onNew(Inbound message) throws FieldNotFound {
        Ticket ticket = ticket(message, Action.NEW);
        Ticket namesake = namesakeOf(message);
        if (namesake != null && !namesake.isNumbered()) {
            answers.accept(replies.noOrder(message, ExecType.ORDER_STATUS, OrdRejReason.OTHER, REJECTED_BEFORE));
            return;
        }
        Ticket earlier = tickets.orderOf(namesake);
        if (earlier != null) {
            answers.accept(
                    isPossResend(message)
                            ? replies.execution(earlier, ExecType.ORDER_STATUS)
                            : duplicate(earlier, ticket));
            return;
        }
        try {
            Rejection.unless(namesake == null, OrdRejReason.DUPLICATE_ORDER, DUPLICATE);
            requireNoDoubt(message, OrdRejReason.STALE_ORDER);
            Rejection.unless(!isFull(), OrdRejReason.ORDER_EXCEEDS_LIMIT, FULL);
            OrderTerms terms = OrderTerms.of(message, replies.listings());
            terms.writeTo(ticket.request);
            ticket.market = terms.market();
            ticket.namesLots = ticket.request.looksLikeCashAlone() && message.isSetField(OrderQty.FIELD);
            submit(ticket);
        } catch (Rejection e) {
            remember(message, ticket, namesake, null);
            answers.accept(replies.noOrder(message, ExecType.REJECTED, e.reason, e.text()));
        }
    }

    /** It shows the state of the order that has the ClOrdID, so that nobody takes that order for rejected. */
    private Reply duplicate(Ticket earlier, Ticket again) {
        Reply report = replies.execution(earlier, ExecType.REJECTED);
        report.setString(ClOrdID.FIELD, again.clOrdId);
        return Replies.because(report, OrdRejReason.DUPLICATE_ORDER, DUPLICATE);
    }

    private void onAmendment(Inbound message, Action action) throws FieldNotFound {
        Ticket ticket = ticket(message, action);
        ticket.origClOrdId = message.getString(OrigClOrdID.FIELD);
        Ticket namesake = namesakeOf(message);
        Ticket earlier = tickets.orderOf(namesake);
        if (earlier != null && isPossResend(message)) {
            answers.accept(replies.execution(earlier, ExecType.ORDER_STATUS));
            return;
        }
        Ticket named = tickets.named(ticket.origClOrdId);
        Ticket order = tickets.orderOf(named != null ? named : tickets.rejected(ticket.origClOrdId));
        try {
            Rejection.unless(namesake == null || namesake.isNumbered(), CxlRejReason.OTHER, REJECTED_BEFORE);
            Rejection.unless(namesake == null, CxlRejReason.DUPLICATE_CLORDID_RECEIVED, DUPLICATE);
            requireNoDoubt(message, CxlRejReason.OTHER);
            if (order == null) {
                throw new Rejection(CxlRejReason.UNKNOWN_ORDER, "unknown OrigClOrdID");
            }
            Rejection.unless(!order.done, CxlRejReason.TOO_LATE_TO_CANCEL, "the order is not open");
            Rejection.unless(isAbout(message, order), CxlRejReason.OTHER, "Symbol and Side must be the order's");
            ticket.request.target = order.number();
            if (action == Action.AMEND) {
                amend(ticket, order, termsOfReplace(message));
            } else {
                cancel(ticket, order);
            }
            ticket.request.instrument = order.request.instrument;
            submit(ticket);
        } catch (Rejection e) {
            remember(message, ticket, namesake, order);
            answers.accept(replies.cancelReject(ticket, order, e.reason, e.text()));
        }
    }

    /** A retired instrument may have lost its symbol to another since the order was entered. */
    private boolean isAbout(Inbound message, Ticket order) throws FieldNotFound {
        Listed listed = replies.listings().of(order.request.instrument);
        return (listed.retired() || listed.symbol().equals(message.getString(Symbol.FIELD)))
                && message.getChar(Side.FIELD) == (order.request.buy ? Side.BUY : Side.SELL);
    }

    /** Even a full session may have one cancel pending for each order. */
    private void cancel(Ticket ticket, Ticket order) throws Rejection {
        Rejection.unless(
                !isFull() || tickets.unfinished(order.cancel) == null,
                CxlRejReason.ORDER_ALREADY_IN_PENDING_CANCEL_OR_PENDING_REPLACE_STATUS,
                "an earlier cancel is pending");
        order.cancel = lastRequest + 1;
        Ticket pending = tickets.unfinished(order.amendment);
        if (pending != null && pending.accepted && pending.request.action == Action.REPLACE) {
            ticket.request.target = pending.number();
        }
    }

    private OrderTerms termsOfReplace(Inbound message) throws FieldNotFound, Rejection {
        try {
            return OrderTerms.of(message, replies.listings());
        } catch (Rejection e) {
            throw new Rejection(CxlRejReason.OTHER, e.text());
        }
    }

    /** OrderQty is the new total, fills included. Only matching knows what has filled, so it does the subtraction. */
    private void amend(Ticket ticket, Ticket order, OrderTerms terms) throws Rejection {
        Rejection.unless(
                !tickets.mayBePending(order.amendment),
                CxlRejReason.ORDER_ALREADY_IN_PENDING_CANCEL_OR_PENDING_REPLACE_STATUS,
                "an earlier replace is pending");
        Rejection.unless(
                ticket.origClOrdId.equals(order.liveClOrdId),
                CxlRejReason.OTHER,
                "OrigClOrdID must be the order's latest ClOrdID");
        Rejection.unless(!isFull(), CxlRejReason.OTHER, FULL);
        Rejection.unless(
                OrderTerms.rests(terms.tif()), CxlRejReason.OTHER, "only a limit order that rests can replace another");
        Rejection.unless(
                terms.instrument() == order.request.instrument, CxlRejReason.OTHER, "the instrument is retired");
        Rejection.unless(
                terms.keepsTermsOf(order.request),
                CxlRejReason.OTHER,
                "a replace changes only Price, OrderQty and ExecInst, of an order that may rest");
        Rejection.unless(
                !addsPostOnlyInPlace(terms, order),
                CxlRejReason.OTHER,
                "a stop becomes post-only only with another Price or a higher OrderQty");
        if (terms.lots() > order.carriedLots) {
            terms.writeTo(ticket.request);
            ticket.request.quantity -= order.carriedLots;
            ticket.request.tif = order.request.tif == TimeInForce.POST ? TimeInForce.POST : terms.tif();
        } else {
            // The orders that this one replaced have filled the new total, and no amend has a total of nothing.
            ticket.request.action = Action.REDUCE;
            ticket.request.quantity = Ticket.ALL_LOTS;
        }
        order.amendment = lastRequest + 1;
        tickets.put(order);
    }

    /** Matching takes an amend's time in force only when the order enters again, so such a stop would still trade on arrival. */
    private static boolean addsPostOnlyInPlace(OrderTerms terms, Ticket order) {
        return order.request.stopPrice != 0
                && order.filledLots == 0
                && order.request.tif != TimeInForce.POST
                && terms.tif() == TimeInForce.POST
                && terms.price() == order.request.price
                && terms.lots() <= order.orderLots;
    }

    private void onMassCancel(Inbound message) throws FieldNotFound {
        Ticket ticket = ticket(message, Action.CANCEL_ALL);
        ticket.origClOrdId = message.getString(MassCancelRequestType.FIELD);
        Ticket namesake = namesakeOf(message);
        if (namesake != null && namesake.request.action == Action.CANCEL_ALL && isPossResend(message)) {
            answerAgain(namesake);
            return;
        }
        try {
            Rejection.unless(namesake == null, Replies.MASS_CANCEL_REFUSED, DUPLICATE);
            requireNoDoubt(message, Replies.MASS_CANCEL_REFUSED);
            Rejection.unless(
                    !isFull() || tickets.pendingMassCancels() < LEAST_MASS_CANCELS, Replies.MASS_CANCEL_REFUSED, FULL);
            ticket.request.instrument = instrumentOf(message);
            submit(ticket);
        } catch (Rejection e) {
            remember(message, ticket, namesake, null);
            answers.accept(replies.massCancelReject(ticket, e.reason, e.text()));
        }
    }

    /** While the mass cancel is pending, the report that is to come answers both. */
    private void answerAgain(Ticket massCancel) {
        if (massCancel.accepted) {
            answers.accept(replies.massCancelReport(massCancel));
        } else if (!tickets.mayBePending(massCancel.number())) {
            answers.accept(
                    massCancel.givenUp
                            ? Replies.outcomeUnknown(massCancel)
                            : replies.massCancelReject(
                                    massCancel,
                                    Replies.MASS_CANCEL_REFUSED,
                                    "it was refused before, or its report is lost"));
        }
    }

    /** Zero stands for all. */
    private int instrumentOf(Inbound massCancel) throws FieldNotFound, Rejection {
        Rejection.unless(
                !massCancel.isSetField(Side.FIELD),
                Replies.MASS_CANCEL_REFUSED,
                "a mass cancel of one side is not supported");
        char type = massCancel.getChar(MassCancelRequestType.FIELD);
        if (type == MassCancelRequestType.CANCEL_ALL_ORDERS) {
            return 0;
        }
        Rejection.unless(
                type == MassCancelRequestType.CANCEL_ORDERS_FOR_A_SECURITY,
                Replies.MASS_CANCEL_REFUSED,
                "MassCancelRequestType must be 1 (a symbol) or 7 (all)");
        int instrument = replies.listings()
                .of(massCancel.getOptionalString(Symbol.FIELD).orElse(""))
                .id();
        Rejection.unless(instrument != 0, Replies.MASS_CANCEL_UNKNOWN_SYMBOL, "unknown symbol");
        return instrument;
    }

    private Reply status(Inbound message) throws FieldNotFound {
        Ticket order = tickets.orderOf(tickets.named(message.getString(ClOrdID.FIELD)));
        Reply report = order == null
                ? replies.noOrder(message, ExecType.ORDER_STATUS, OrdRejReason.UNKNOWN_ORDER, "unknown ClOrdID")
                : replies.execution(order, ExecType.ORDER_STATUS);
        message.getOptionalString(OrdStatusReqID.FIELD).ifPresent(id -> report.setString(OrdStatusReqID.FIELD, id));
        return report;
    }

    /** The earlier request with its ClOrdID. One that the gateway rejected counts only against a copy. */
    private @Nullable Ticket namesakeOf(Inbound message) throws FieldNotFound {
        String clOrdId = message.getString(ClOrdID.FIELD);
        Ticket namesake = tickets.named(clOrdId);
        return namesake == null && isPossResend(message) ? tickets.rejected(clOrdId) : namesake;
    }

    /** A copy whose original is not known is new only if the original cannot have been forgotten. */
    private void requireNoDoubt(Inbound message, int reason) throws Rejection {
        Rejection.unless(
                !mayBeForgotten(message),
                reason,
                "this copy was not entered: the original may have been, and its ClOrdID forgotten");

        Rejection.unless(
                !replies.store().precedesRestore(sequence), reason, "not entered: the venue was restored first");
    }

    private boolean mayBeForgotten(Inbound message) {
        return isPossResend(message) && !tickets.remembersAll();
    }

    /** So that a copy of a rejected request is not carried out. Nothing is learnt from a duplicate or a doubtful copy. */
    private void remember(Inbound message, Ticket rejected, @Nullable Ticket namesake, @Nullable Ticket order) {
        if (namesake != null || mayBeForgotten(message)) {
            return;
        }
        if (room.isGroupFull()) {
            tickets.doubt();
        } else {
            tickets.putRejected(rejected, order);
        }
    }

    private boolean isFull() {
        return tickets.unfinishedCount() >= MAX_UNFINISHED || tickets.unfinishedBytes() >= room.forOpenBytes();
    }

    private void submit(Ticket ticket) {
        ticket.request.number = ++lastRequest;
        if (ticket.request.action == Action.NEW) {
            ticket.enter(null);
        }
        tickets.put(ticket);
        requests.accept(ticket, sequence);
    }

    private Ticket ticket(Inbound message, Action action) throws FieldNotFound {
        Request request = new Request();
        request.account = replies.account();
        request.action = action;
        request.deadlineMs = deadline.timeMs();
        Ticket ticket = new Ticket(request, message.getString(ClOrdID.FIELD));
        ticket.deadline = deadline;
        ticket.generation = replies.generation();
        ticket.account = message.getOptionalString(Account.FIELD).orElse("");
        return ticket;
    }

    private static boolean isPossResend(Inbound message) {
        return message.is(PossResend.FIELD, "Y");
    }
}
