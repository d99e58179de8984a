package io.kestrel.fix;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;
import quickfix.field.CxlRejReason;
import quickfix.field.ExecRefID;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecType;
import quickfix.field.LastLiquidityInd;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.NoMiscFees;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.SecondaryExecID;
import quickfix.field.Text;

/**
 * Turns numbered reports into messages, and keeps the tickets up to date. Whether a report gives a message depends only
 * on saved tickets and earlier reports, so a successor gives each the sequence number that it had before.
 */
record ExecutionReports(Tickets tickets, Replies replies) {
    /** The message that the report gives, if any. */
    @Nullable
    Reply apply(Report report) {
        Ticket ticket =
                report.kind.isAnswer() || report.kind == Report.Kind.MISSED ? tickets.takeUp(report.request) : null;
        return switch (report.kind) {
            case ACCEPTED -> ticket == null ? null : onAccepted(ticket, report);
            case REFUSED -> ticket == null ? null : refuse(ticket, report);
            case MISSED -> ticket == null ? null : onMissed(ticket, report);
            case FILL -> onFill(report);
            case BUSTED -> onBusted(report);
            case CANCELLED -> onCancelled(report);
            case REDUCED, AMENDED -> onAmended(report);
            case TRANSFERRED -> null;
            default -> throw new IllegalStateException("a FIX session never resends, but was sent " + report);
        };
    }

    /** The rejection of a request that never reached order management. Its number is free again, so it has no OrderID. */
    Reply notEntered(Ticket ticket, @Nullable Ticket order, String text) {
        if (ticket.request.hasTarget()) {
            return replies.cancelReject(ticket, order, CxlRejReason.OTHER, text);
        }
        ticket.end(OrdStatus.REJECTED);
        Reply rejection = ticket.isOrder()
                ? Replies.because(replies.execution(ticket, ExecType.REJECTED), OrdRejReason.OTHER, text)
                : replies.massCancelReject(ticket, Replies.MASS_CANCEL_REFUSED, text);
        rejection.setString(OrderID.FIELD, Replies.NO_ORDER);
        return rejection;
    }

    /** Brings a ticket up to date after lost reports. {@code state} is its open order, if it has one. */
    @Nullable
    Reply reconcile(Ticket ticket, OmsReply.@Nullable Order state, boolean awaitsReplace) {
        if (state != null) {
            if (!ticket.isOrder()) {
                ticket.enter(tickets.get(ticket.request.target));
            }
            ticket.update(state);
            Ticket replace = awaitsReplace ? null : tickets.unfinished(ticket.amendment);
            if (replace != null
                    && replace.request.action == Action.AMEND
                    && replace.request.price == state.price()
                    && replace.request.quantity == state.open() + state.filled()) {
                tickets.rename(ticket, replace);
            }
        } else {
            ticket.end(OrdStatus.DONE_FOR_DAY);
            ticket.givenUp = !ticket.isOrder();
        }
        tickets.put(ticket);
        return status(ticket);
    }

    /** That of a ticket's order, if it has entered one. */
    @Nullable
    Reply status(Ticket ticket) {
        return ticket.isOrder() ? replies.execution(ticket, ExecType.ORDER_STATUS) : null;
    }

    private @Nullable Reply onAccepted(Ticket ticket, Report report) {
        ticket.accepted = true;
        ticket.sequence = ticket.request.hasTarget() ? report.sequence : 0;
        ticket.done = ticket.request.action == Action.CANCEL_ALL;
        if (ticket.status == OrdStatus.PENDING_NEW && ticket.isOrder()) {
            ticket.status = OrdStatus.NEW;
        }
        tickets.put(ticket);
        return switch (ticket.request.action) {
            case NEW -> replies.execution(ticket, ExecType.NEW, report);
            case CANCEL_ALL -> ticket.moreParts ? null : Replies.at(report, replies.massCancelReport(ticket));
            case CANCEL, REDUCE, REPLACE, AMEND -> null;
        };
    }

    private Reply refuse(Ticket ticket, Report report) {
        Outcome outcome = report.outcome;
        if (ticket.request.hasTarget()) {
            int reason = outcome == Outcome.NOT_OPEN ? CxlRejReason.TOO_LATE_TO_CANCEL : CxlRejReason.OTHER;
            return reject(ticket, report, reason, outcome.label());
        }
        ticket.end(OrdStatus.REJECTED);
        tickets.put(ticket);
        if (ticket.isOrder()) {
            return refusal(ticket, report);
        }
        return Replies.at(report, replies.massCancelReject(ticket, Replies.MASS_CANCEL_REFUSED, outcome.label()));
    }

    Reply refusal(Ticket order, Report report) {
        return Replies.because(
                replies.execution(order, ExecType.REJECTED, report), reasonFor(report.outcome), report.outcome.label());
    }

    private Reply onMissed(Ticket ticket, Report report) {
        if (!ticket.isOrder()) {
            return reject(ticket, report, CxlRejReason.TOO_LATE_TO_CANCEL, "the order is not open");
        }
        // A replace that was wrongly taken for the cause of its target's end.
        ticket.end(OrdStatus.CANCELED);
        tickets.put(ticket);
        return replies.execution(ticket, ExecType.CANCELED, report);
    }

    private Reply reject(Ticket ticket, Report report, int reason, String text) {
        ticket.done = true;
        tickets.put(ticket);
        return Replies.at(report, replies.cancelReject(ticket, tickets.orderOf(ticket), reason, text));
    }

    private Reply onFill(Report report) {
        Ticket order = updated(report, report.open);
        keep(order);
        Reply fill = replies.execution(order, ExecType.TRADE, report);
        fill.setInt(
                LastLiquidityInd.FIELD,
                report.maker ? LastLiquidityInd.ADDED_LIQUIDITY : LastLiquidityInd.REMOVED_LIQUIDITY);
        return withTrade(fill, report);
    }

    /** The order stays as it is. Of a closed one that the session does not know, nothing is known but this fill. */
    private Reply onBusted(Report report) {
        Ticket order = tickets.get(report.order);
        if (order == null || !order.isOrder()) {
            boolean open = report.open > 0;
            var state = new OmsReply.Order(
                    report.order,
                    report.instrument,
                    report.buy,
                    open ? report.orderPrice : report.price,
                    report.open,
                    open ? report.filled : report.quantity,
                    report.improvement);
            order = replies.foreign(state);
            if (!open) {
                order.end(OrdStatus.DONE_FOR_DAY);
            }
        }
        Reply bust = replies.execution(order, ExecType.TRADE_CANCEL, report);
        if (order.clOrdId.isEmpty() && order.done) {
            bust.removeField(Price.FIELD);
            bust.removeField(OrdType.FIELD);
        }
        bust.setString(ExecRefID.FIELD, report.tradeId().toString());
        return withTrade(bust, report);
    }

    private Reply withTrade(Reply fill, Report report) {
        Listed listed = replies.listings().of(report.instrument);
        fill.setString(LastQty.FIELD, listed.quantity(report.quantity));
        fill.setString(LastPx.FIELD, listed.price(report.price));
        if (report.timeMs != 0) {
            fill.setString(SecondaryExecID.FIELD, report.tradeId().toString());
        }
        if (report.fee != 0) {
            fill.addGroup(NoMiscFees.FIELD, replies.fee(report));
        }
        return fill;
    }

    private Reply onCancelled(Report report) {
        Ticket cause = causeOf(report);
        if (cause != null && cause.leavesNothingAfter(report.filled)) {
            // In FIX the replace has lowered OrderQty to CumQty, which leaves the order filled.
            Ticket filled = updated(report, 0);
            filled.request.price = cause.request.hasPrice() ? cause.request.price : report.orderPrice;
            return replaced(filled, cause, report);
        }
        if (report.amendedToFilled && cause == null) {
            return restated(updated(report, 0), report);
        }
        Ticket order = updated(report, report.quantity);
        if (cause != null && cause.request.action == Action.REPLACE) {
            order.end(Ticket.REPLACED);
            order.amendment = cause.number();
            keep(order);
            cause.enter(order);
            tickets.put(cause);
            return caused(replies.execution(cause, ExecType.REPLACED, report), cause);
        }
        boolean expired = report.reason == CancelReason.EXPIRED;
        order.end(expired ? OrdStatus.EXPIRED : OrdStatus.CANCELED);
        keep(order);
        Reply ended = replies.execution(order, expired ? ExecType.EXPIRED : ExecType.CANCELED, report);
        ended.setString(Text.FIELD, report.reason.label());
        return caused(ended, finish(cause));
    }

    private Reply onAmended(Report report) {
        Ticket order = updated(report, report.open);
        Ticket cause = causeOf(report);
        return cause == null ? restated(order, report) : replaced(order, cause, report);
    }

    private Reply restated(Ticket order, Report report) {
        keep(order);
        Reply restated = replies.execution(order, ExecType.RESTATED, report);
        restated.setInt(ExecRestatementReason.FIELD, ExecRestatementReason.OTHER);
        return restated;
    }

    private Reply replaced(Ticket order, Ticket cause, Report report) {
        finish(cause);
        tickets.rename(order, cause);
        keep(order);
        return caused(replies.execution(order, ExecType.REPLACED, report), cause);
    }

    private Ticket updated(Report report, long openLots) {
        var state = new OmsReply.Order(
                report.request,
                report.instrument,
                report.buy,
                report.orderPrice,
                openLots,
                report.filled,
                report.improvement);
        Ticket known = tickets.get(report.request);
        if (known == null || !known.isOrder()) {
            return replies.foreign(state);
        }
        known.update(state);
        return known;
    }

    private void keep(Ticket order) {
        if (!order.clOrdId.isEmpty()) {
            tickets.put(order);
        }
    }

    /** This session's request that named the order, if that is why it changed. */
    private @Nullable Ticket causeOf(Report report) {
        Ticket named = tickets.takeUp(report.cause);
        if (named != null && named.request.hasTarget() && !named.accepted) {
            // Its answer has been lost.
            named.accepted = true;
            tickets.put(named);
        }
        Ticket next = tickets.nextAimedAt(report.request);
        if (next == null) {
            return null;
        }
        return report.cause == next.number() || (report.sequence != 0 && report.sequence == next.sequence)
                ? next
                : null;
    }

    private @Nullable Ticket finish(@Nullable Ticket cause) {
        if (cause != null) {
            cause.done = true;
            tickets.put(cause);
        }
        return cause;
    }

    private static Reply caused(Reply execution, @Nullable Ticket cause) {
        if (cause != null) {
            execution.setString(ClOrdID.FIELD, cause.clOrdId);
            execution.setString(OrigClOrdID.FIELD, cause.origClOrdId);
        }
        return execution;
    }

    private static int reasonFor(Outcome outcome) {
        return switch (outcome) {
            case HALTED, CANCEL_ONLY -> OrdRejReason.EXCHANGE_CLOSED;
            case INSUFFICIENT_FUNDS, RATE_LIMITED, TOO_MANY_ORDERS -> OrdRejReason.ORDER_EXCEEDS_LIMIT;
            case EXPIRED -> OrdRejReason.STALE_ORDER;
            case UNKNOWN_INSTRUMENT -> OrdRejReason.UNKNOWN_SYMBOL;
            case INVALID_OPTIONS -> OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC;
            case INVALID_QUANTITY, TOO_SMALL, TOO_LARGE -> OrdRejReason.INCORRECT_QUANTITY;
            default -> OrdRejReason.OTHER;
        };
    }
}
