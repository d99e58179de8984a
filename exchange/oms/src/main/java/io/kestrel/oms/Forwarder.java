package io.kestrel.oms;

import io.kestrel.protocol.Directive;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.Outbox;
import org.jspecify.annotations.Nullable;

/** Writes traders' own requests to the orders streams. {@link MatchingLink} writes those that this group makes. */
final class Forwarder {
    private final OmsState state;
    private final MatchingLink matching;
    private final Effect noteSent;
    private final @Nullable Outbox[] orders = new Outbox[Instrument.MAX_MATCHING_GROUP + 1];
    private final Request amend = new Request();
    private final Writer rewritten = new Writer();

    Forwarder(OmsState state, MatchingLink matching) {
        this.state = state;
        this.matching = matching;
        noteSent = state.common(state.sent::add);
    }

    /** Sends a trader's request on, in the bytes that it came in unless it is an amend, behind a prefix made from its fields.  */
    void forward(int group, Incoming request, byte[] batch, long accountAddress) {
        Outbox outbox = orders[group];
        if (outbox == null) {
            orders[group] = outbox = state.common(matching.outbox(group));
        }
        if (request.deadlineMs != 0) {
            request.deadlineMs = request.hasPrice() != 0 ? matching.deadlineFor(group, request.deadlineMs) : 0;
        }
        long rates = state.fees.ratesOf(accountAddress) & -request.entersOrder();
        request.makerRate = FeeSchedules.maker(rates);
        request.takerRate = FeeSchedules.taker(rates);
        Writer out = outbox.begin();
        if (request.action() == Incoming.AMEND) {
            writeAmend(request, out);
        } else if (request.isMarket() && request.cash != request.price) {
            writeWithCash(request, out, Accounts.hasAny(accountAddress, Accounts.MARKS_ORDERS));
        } else if (Accounts.hasAny(accountAddress, Accounts.MARKS_ORDERS)) {
            request.writePrefix(out);
            out.u8(batch[request.start] | Directive.PROTECTED)
                    .bytes(batch, request.start + 1, request.end - request.start - 1);
        } else {
            request.writePrefix(out);
            out.bytes(batch, request.start, request.end - request.start);
        }
        outbox.end();
        noteSent.apply(group, request.slot, request.number);
    }

    private void writeAmend(Incoming request, Writer out) {
        request.copyTo(amend);
        amend.tif = request.targetIsPostOnly ? TimeInForce.POST : amend.tif;
        amend.options = request.targetsSelfTrade;
        amend.write(out);
    }

    /** For a market buy that has left its cash to this group. */
    private void writeWithCash(Incoming request, Writer out, boolean marked) {
        request.copyTo(amend);
        amend.price = request.cash;
        amend.write(rewritten.clear());
        Reader bytes = new Reader().wrap(rewritten.view());
        amend.readPrefix(bytes);
        request.writePrefix(out);
        out.u8(bytes.u8() | (marked ? Directive.PROTECTED : 0))
                .bytes(bytes.buffer(), bytes.position(), bytes.remaining());
    }
}
