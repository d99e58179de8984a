package io.kestrel.fix;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A session's unfinished tickets and its latest finished ones, by request number and by ClOrdID. */
final class Tickets {
    static final int KEPT_WHEN_DONE = 10_000;

    private final Notebook notebook;
    private final NavigableMap<Long, Ticket> unfinished = new TreeMap<>();
    private final Map<Long, Ticket> finished = new LinkedHashMap<>();
    private final Map<String, Ticket> byClOrdId = new HashMap<>();
    /** Reduced orders, which outlast the ticket that gave them their ClOrdID. */
    private final Map<String, Ticket> byLiveClOrdId = new HashMap<>();

    /** The accepted cancels, reductions and replaces whose results have yet to come. */
    private final NavigableMap<Aim, Ticket> aimed =
            new TreeMap<>(Comparator.comparingLong(Aim::target).thenComparingLong(Aim::number));

    private record Aim(long target, long number) {}

    Tickets(Notebook notebook) {
        this.notebook = notebook;
        notebook.take(Notebook.Kind.TICKET, (number, bytes) -> file(Ticket.decode(bytes)));
    }

    @Nullable
    Ticket unfinished(long number) {
        return unfinished.get(number);
    }

    /** A live view, in the order of their numbers. */
    NavigableMap<Long, Ticket> unfinished() {
        return Collections.unmodifiableNavigableMap(unfinished);
    }

    @Nullable
    Ticket get(long number) {
        Ticket ticket = unfinished.get(number);
        return ticket != null ? ticket : finished.get(number);
    }

    @Nullable
    Ticket named(String clOrdId) {
        Ticket order = byLiveClOrdId.get(clOrdId);
        return order != null ? order : byClOrdId.get(clOrdId);
    }

    /** Of this session's requests, the one that will reach the order first. */
    @Nullable
    Ticket nextAimedAt(long order) {
        Map.Entry<Aim, Ticket> next = aimed.ceilingEntry(new Aim(order, 0));
        return next != null && next.getKey().target() == order ? next.getValue() : null;
    }

    /** The order that a ticket is about, as it now stands after any replaces. */
    @Nullable
    Ticket orderOf(@Nullable Ticket ticket) {
        Ticket order = ticket;
        while (order != null && !order.isOrder()) {
            order = order.request.hasTarget() ? get(order.request.target) : null;
        }
        while (order != null && order.status == Ticket.REPLACED) {
            order = get(order.amendment);
        }
        return order;
    }

    /** Records a new or changed ticket. */
    void put(Ticket ticket) {
        file(ticket);
        notebook.put(Notebook.Kind.TICKET, ticket.number(), ticket.encode());
        if (finished.size() > KEPT_WHEN_DONE) {
            remove(finished.values().iterator().next());
        }
    }

    void rename(Ticket order, String liveClOrdId) {
        byLiveClOrdId.remove(order.liveClOrdId, order);
        order.liveClOrdId = liveClOrdId;
    }

    void remove(Ticket ticket) {
        unfinished.remove(ticket.number());
        finished.remove(ticket.number());
        byClOrdId.remove(ticket.clOrdId, ticket);
        byLiveClOrdId.remove(ticket.liveClOrdId, ticket);
        notebook.remove(Notebook.Kind.TICKET, ticket.number());
    }

    private void file(Ticket ticket) {
        if (ticket.done) {
            unfinished.remove(ticket.number());
        }
        (ticket.done ? finished : unfinished).put(ticket.number(), ticket);
        byClOrdId.put(ticket.clOrdId, ticket);
        if (ticket.accepted && ticket.request.hasTarget()) {
            aimed.compute(
                    new Aim(ticket.request.target, ticket.number()),
                    (aim, old) -> ticket.done || ticket.isOrder() ? null : ticket);
        }
        if (ticket.isOrder() && !ticket.liveClOrdId.equals(ticket.clOrdId)) {
            byLiveClOrdId.put(ticket.liveClOrdId, ticket);
        }
    }
}
