package io.kestrel.fix;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.submit.Deadline;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Writer;
import java.math.BigInteger;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.field.OrdStatus;

/** What FIX needs to remember about one request, and about its order if it enters one. */
final class Ticket {
    /**
     * The {@link #status} of an order that a replace has ended. It is never sent. Only sessions stored by 0.1.0 have such
     * chains of orders, and requests to replace or reduce: a replace is now an amend, which keeps its order.
     */
    static final char REPLACED = '5';

    /** The quantity of a reduce that stands for a replace down to what such a chain has filled. */
    static final long ALL_LOTS = Long.MAX_VALUE;

    /** A request that was rejected without reaching order management is filed under a number above this. */
    static final long UNNUMBERED = 1L << 60;

    private static final Codec<String> TEXT = Codec.of(String.class);

    private static final ThreadLocal<Writer> WRITERS = ThreadLocal.withInitial(Writer::new);

    final Request request;
    /** Empty for another client's order. */
    final String clOrdId;
    /** The ClOrdID that the request named. For a mass cancel, its MassCancelRequestType. */
    String origClOrdId = "";

    /** In a rejected request, the first ClOrdID of its target, whose number goes to another if it is never applied. */
    String targetClOrdId = "";

    /** The Account field of the request, or of the order's latest replace that had one; or empty. */
    String account = "";

    /** Made by 0.1.0, whose OrderIDs were bare request numbers. They stay as they were published. */
    boolean bareId;

    /** The generation that it was made in. A restore takes request numbers back, so its OrderID needs this too. */
    int generation = 1;

    /** In 0.1.0 a mass cancel took a request for each instrument, and was reported when the last was accepted. */
    boolean moreParts;

    /** As it was given. The request's own moves with the log's time. */
    Deadline deadline = Deadline.NONE;

    boolean accepted;
    /** An accepted cancel's or replace's place in its matching group's input, or zero. */
    long sequence;
    /** Whether nothing more will be reported about it. */
    boolean done;
    /** It is done only because reports were lost, so its answer may yet come. */
    boolean givenUp;

    /** The first request of the order's chain of replaces. Zero until a replace has entered its order. */
    long orderId;
    /** The order's present ClOrdID, which a replace changes. */
    String liveClOrdId = "";

    char status = OrdStatus.PENDING_NEW;
    boolean market;
    /** It has an OrderQty, although its request {@link Request#looksLikeCashAlone}. */
    boolean namesLots;
    /** The latest request to replace the order. */
    long amendment;
    /** The latest request of this connection to cancel it. It is not stored. */
    long cancel;

    long orderLots;
    long openLots;
    long filledLots;
    BigInteger cost = BigInteger.ZERO;
    /** The part of the fills that belongs to the orders which this one replaced. */
    long carriedLots;

    BigInteger carriedCost = BigInteger.ZERO;

    // These are for Tickets alone.
    boolean listed;
    boolean archived;
    boolean hasNote;
    boolean unwritten;

    Ticket(Request request, String clOrdId) {
        this.request = request;
        this.clOrdId = clOrdId;
    }

    /** An order that was entered over another protocol. */
    static Ticket foreign(int account, int generation, OmsReply.Order state) {
        Request request = new Request();
        request.account = account;
        request.number = state.request();
        request.instrument = state.instrument();
        request.buy = state.buy();
        Ticket order = new Ticket(request, "");
        order.orderId = state.request();
        order.generation = generation;
        order.update(state);
        return order;
    }

    long number() {
        return request.number;
    }

    /** Whether it has a request number of the account's. */
    boolean isNumbered() {
        return number() > 0 && number() < UNNUMBERED;
    }

    /** What is kept of it once the gateway has rejected it. {@code order} is the one that it named, if that is known. */
    Ticket asRejected(long filedUnder, @Nullable Ticket order) {
        Request brief = new Request();
        brief.account = request.account;
        brief.number = filedUnder;
        brief.action = request.action;
        brief.instrument = request.instrument;
        brief.target = order == null ? 0 : order.number();
        Ticket rejected = new Ticket(brief, clOrdId);
        rejected.origClOrdId = origClOrdId;
        rejected.targetClOrdId = order == null ? "" : order.clOrdId;
        rejected.done = true;
        return rejected;
    }

    boolean isOrder() {
        return orderId != 0;
    }

    /** Whether this is a replace whose OrderQty is used up once its order has filled these lots. */
    boolean leavesNothingAfter(long filled) {
        return request.action == Action.AMEND
                ? request.quantity <= filled
                : request.action == Action.REDUCE && request.quantity == ALL_LOTS;
    }

    boolean isNamed(String name) {
        return clOrdId.equals(name) || liveClOrdId.equals(name);
    }

    /** Makes this the order that follows {@code replaced}, or the first of its chain. */
    void enter(@Nullable Ticket replaced) {
        orderId = replaced == null ? number() : replaced.orderId;
        liveClOrdId = clOrdId;
        carriedLots = replaced == null ? 0 : replaced.filledLots;
        carriedCost = replaced == null ? BigInteger.ZERO : replaced.cost;
        filledLots = carriedLots;
        cost = carriedCost;
        openLots = request.quantity;
        orderLots = carriedLots + openLots;
        if (replaced != null) {
            status = carriedLots > 0 ? OrdStatus.PARTIALLY_FILLED : OrdStatus.NEW;
        }
    }

    /** Takes the engine's view of the order, which knows nothing of the orders that it replaced. */
    void update(OmsReply.Order state) {
        request.price = state.price();
        openLots = state.open();
        filledLots = carriedLots + state.filled();
        orderLots = filledLots + openLots;
        cost = carriedCost.add(Listed.cost(state.buy(), state.price(), state.filled(), state.improvement()));
        status = openLots == 0 ? OrdStatus.FILLED : filledLots > 0 ? OrdStatus.PARTIALLY_FILLED : OrdStatus.NEW;
        done |= openLots == 0;
    }

    void end(char lastStatus) {
        status = lastStatus;
        openLots = 0;
        done = true;
    }

    /** At least the length of {@link #encode}, unless its amounts are huge. */
    int likelyBytes() {
        return 64 + 2 * (clOrdId.length() + origClOrdId.length() + liveClOrdId.length() + account.length());
    }

    byte[] encode() {
        Writer out = WRITERS.get().clear();
        // A gateway of 0.4.0 cannot read a prefix, but passes over what follows the fields that it knows.
        long deadlineMs = request.deadlineMs;
        request.deadlineMs = 0;
        request.write(out);
        request.deadlineMs = deadlineMs;
        boolean mayBeEntered = deadline.timeMs() != 0 && !accepted && !done;
        TEXT.write(clOrdId, out);
        TEXT.write(origClOrdId, out);
        out.u8((moreParts ? 1 : 0)
                        | (done ? 2 : 0)
                        | (market ? 4 : 0)
                        | (accepted ? 8 : 0)
                        | (bareId ? 0 : 16)
                        | (givenUp ? 32 : 0)
                        | (namesLots ? 64 : 0))
                .varint(orderId);
        if (isOrder()) {
            TEXT.write(liveClOrdId, out).u8(status).varint(amendment);
            out.varint(orderLots).varint(openLots).varint(filledLots).varint(carriedLots);
            TEXT.write(cost.toString(), out);
            TEXT.write(carriedCost.toString(), out);
        }
        TEXT.write(account, out).varint(generation).varint(sequence);
        if (!targetClOrdId.isEmpty() || mayBeEntered) {
            TEXT.write(targetClOrdId, out);
        }
        if (mayBeEntered) {
            out.varint(deadline.timeMs()).varint(deadline.timeMs() - deadline.sinceMs());
        }
        return Pages.toArray(out.view());
    }

    static Ticket decode(DirectBuffer bytes) {
        Reader in = new Reader().wrap(bytes);
        Ticket ticket = new Ticket(new Request().read(in), TEXT.read(in));
        ticket.origClOrdId = TEXT.read(in);
        int flags = in.u8();
        ticket.moreParts = (flags & 1) != 0;
        ticket.done = (flags & 2) != 0;
        ticket.market = (flags & 4) != 0;
        ticket.accepted = (flags & 8) != 0;
        ticket.bareId = (flags & 16) == 0;
        ticket.givenUp = (flags & 32) != 0;
        ticket.namesLots = (flags & 64) != 0;
        ticket.orderId = in.varint();
        if (ticket.isOrder()) {
            ticket.liveClOrdId = TEXT.read(in);
            ticket.status = (char) in.u8();
            ticket.amendment = in.varint();
            ticket.orderLots = in.varint();
            ticket.openLots = in.varint();
            ticket.filledLots = in.varint();
            ticket.carriedLots = in.varint();
            ticket.cost = new BigInteger(TEXT.read(in));
            ticket.carriedCost = new BigInteger(TEXT.read(in));
        }
        // 0.1.0's tickets end here.
        if (in.remaining() > 0) {
            ticket.account = TEXT.read(in);
            ticket.generation = in.count();
            ticket.sequence = in.addedVarint();
            ticket.targetClOrdId = in.remaining() > 0 ? TEXT.read(in) : "";
            long timeMs = in.addedVarint();
            // 0.5.0's end here.
            long sinceMs = in.remaining() > 0 ? timeMs - in.varint() : 0;
            ticket.deadline = new Deadline(timeMs, sinceMs);
        }
        return ticket;
    }
}
