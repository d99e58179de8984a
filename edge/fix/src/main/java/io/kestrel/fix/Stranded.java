package io.kestrel.fix;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that an earlier connection saved but that order management never applied. They are entered only if this
 * logon simply carries on that connection, and are otherwise rejected.
 *
 * <p>There may be too many to reject in one save. The rest keep their notes meanwhile, so no new request may take their
 * numbers until {@link #isEmpty}.
 */
final class Stranded {
    private final Tickets tickets;
    private final ExecutionReports executions;
    private final ArrayDeque<Ticket> toReject = new ArrayDeque<>();
    private String cause = "";

    Stranded(Tickets tickets, ExecutionReports executions) {
        this.tickets = tickets;
        this.executions = executions;
    }

    /** Submits them or sets them aside, and returns the last request number in use. */
    long recover(Handover left, Arrival arrival, boolean restored, Consumer<Ticket> submit) {
        long first = left.firstStranded() != 0 ? left.firstStranded() : arrival.writersLastRequest() + 1;
        List<Ticket> unapplied =
                List.copyOf(tickets.unfinished().tailMap(first, true).values());
        cause = causeOfRejection(left, arrival, restored);
        if (cause.isEmpty()) {
            unapplied.forEach(submit);
            return arrival.loggedOn().lastRequest() + unapplied.size();
        }
        unapplied.forEach(tickets::unlist);
        toReject.addAll(unapplied);
        return arrival.loggedOn().lastRequest();
    }

    boolean isEmpty() {
        return toReject.isEmpty();
    }

    /** See {@link Handover#firstStranded}. */
    long first() {
        return isEmpty() ? 0 : toReject.element().number();
    }

    /** Rejects the oldest, and returns the message that says so, if it has one. */
    @Nullable
    Reply rejectNext() {
        Ticket ticket = toReject.remove();
        tickets.remove(ticket);
        Ticket order = ticket.request.hasTarget() ? tickets.orderOf(ticket) : null;
        if (order != null && order.amendment == ticket.number()) {
            order.amendment = 0;
            if (!order.done) {
                tickets.put(order);
            }
        }
        if (ticket.moreParts) {
            return null;
        }
        tickets.putRejected(ticket, order);
        return executions.notEntered(ticket, order, "not entered: " + cause);
    }

    private static String causeOfRejection(Handover left, Arrival arrival, boolean restored) {
        if (restored) {
            return "the venue was restored first";
        }
        if (arrival.writersLastRequest() != arrival.loggedOn().lastRequest()) {
            return "another client took over the account first";
        }
        if (arrival.resets()) {
            return "the session was reset first";
        }
        if (!left.entersLater() || left.firstStranded() != 0) {
            return "its connection ended first";
        }
        return left.hasKeyOf(arrival) ? "" : "it was sent with another key";
    }
}
