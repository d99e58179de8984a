package io.kestrel.fix;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Note;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A session's unfinished tickets and its latest finished ones, by request number and by ClOrdID. */
final class Tickets {
    static final int KEPT_WHEN_DONE = 10_000;
    /** Of an unfinished ticket with long IDs, in the heap. Its note is smaller. */
    static final int TICKET_BYTES = 640;

    final FinishedRecords finished;

    private final SessionNotes sessionNotes;
    private final long secret;
    private final Long2ObjectHashMap<Ticket> unfinished = new Long2ObjectHashMap<>();
    /** The numbers of those that have changed since the last save. Most have finished by the next. */
    private final LongArrayList changed = new LongArrayList();
    /** The unfinished ones, by the ClOrdID that they came with and by the one that a replace has given them. */
    private final Map<String, Ticket> byClOrdId = new HashMap<>();

    private final Set<Long> massCancels = new HashSet<>();

    /** The accepted cancels and replaces whose results have yet to come. */
    private final NavigableMap<Aim, Ticket> aimed =
            new TreeMap<>(Comparator.comparingLong(Aim::target).thenComparingLong(Aim::number));

    private long lastRejected = Ticket.UNNUMBERED;
    /** Spares nearly every report a search among the finished tickets. */
    private long lastGivenUp = -1;

    private long lastReport;
    /** A report through this one may answer a request that was given up. */
    private long lastAnswerToGivenUp;

    private boolean inDoubt;

    private record Aim(long target, long number) {}

    /**
     * The {@code secret} keeps a trader from choosing ClOrdIDs whose hashes send every look-up through every page. A trader
     * may resend whatever it has no answer to, so at least as many stay as there are {@code unconfirmedMessages}.
     */
    Tickets(SessionNotes sessionNotes, long secret, IntSupplier unconfirmedMessages) {
        this.sessionNotes = sessionNotes;
        this.secret = secret;
        finished = new FinishedRecords(
                sessionNotes,
                SessionNotes.Kind.TICKET,
                SessionNotes.Kind.TICKET_PAGE,
                () -> Math.max(KEPT_WHEN_DONE, unconfirmedMessages.getAsInt()),
                record -> hashesOf(loaded(record.value())));
        sessionNotes.take(SessionNotes.Kind.TICKET, (number, bytes) -> adopt(loaded(bytes), bytes));
        sessionNotes.beforeEachSave(this::write);
        while (finished.pack()) {}
    }

    /** Some request of the session's is not among its tickets. */
    void doubt() {
        inDoubt = true;
    }

    /** Whether a ClOrdID that is not known has never been used. */
    boolean remembersAll() {
        return !inDoubt && !finished.hasForgotten();
    }

    @Nullable
    Ticket unfinished(long number) {
        return unfinished.get(number);
    }

    int unfinishedCount() {
        return unfinished.size();
    }

    /** A copy, in the order of their numbers. */
    NavigableMap<Long, Ticket> unfinished() {
        NavigableMap<Long, Ticket> sorted = new TreeMap<>();
        unfinished.forEach(sorted::put);
        return sorted;
    }

    long unfinishedBytes() {
        return (long) unfinished.size() * TICKET_BYTES;
    }

    int pendingMassCancels() {
        return massCancels.size();
    }

    @Nullable
    Ticket get(long number) {
        Ticket ticket = unfinished.get(number);
        return ticket != null ? ticket : decode(finished.get(number));
    }

    /** The numbered request that has this ClOrdID. */
    @Nullable
    Ticket named(String clOrdId) {
        Ticket ticket = byClOrdId.get(clOrdId);
        return ticket != null ? ticket : findFinished(clOrdId, true);
    }

    /** The latest request with this ClOrdID that the gateway has rejected. */
    @Nullable
    Ticket rejected(String clOrdId) {
        return findFinished(clOrdId, false);
    }

    /** Of this session's requests, the one that will reach the order first. */
    @Nullable
    Ticket nextAimedAt(long order) {
        Map.Entry<Aim, Ticket> next = aimed.ceilingEntry(new Aim(order, 0));
        return next != null && next.getKey().target() == order ? next.getValue() : null;
    }

    /** The order that a ticket is about, as it now stands. */
    @Nullable
    Ticket orderOf(@Nullable Ticket ticket) {
        Ticket order = ticket;
        while (order != null && !order.isOrder()) {
            order = targetOf(order);
        }
        while (order != null && order.status == Ticket.REPLACED) {
            order = get(order.amendment);
        }
        return order;
    }

    private @Nullable Ticket targetOf(Ticket ticket) {
        Ticket target = ticket.request.hasTarget() ? get(ticket.request.target) : null;
        return target == null || ticket.isNumbered() || target.clOrdId.equals(ticket.targetClOrdId) ? target : null;
    }

    /** Records a new or changed ticket. */
    void put(Ticket ticket) {
        if (!ticket.done) {
            list(ticket);
            if (!ticket.unwritten) {
                ticket.unwritten = true;
                changed.addLong(ticket.number());
                sessionNotes.expect(ticket.likelyBytes());
            }
            return;
        }
        unlist(ticket);
        noteIfGivenUp(ticket);
        if (ticket.archived) {
            finished.withdraw(ticket.number());
        }
        finished.put(ticket.number(), ticket.encode(), ticket.hasNote, hashesOf(ticket));
        ticket.archived = true;
        finished.pack();
    }

    /** The unfinished ticket of a request that a report names. The report shows that one which was given up is still under way. */
    @Nullable
    Ticket takeUp(long number) {
        Ticket ticket = number <= lastGivenUp ? get(number) : null;
        if (ticket != null && ticket.givenUp) {
            finished.withdraw(number);
            ticket.archived = false;
            ticket.givenUp = false;
            ticket.done = false;
            // Either this report is its answer, or that has been lost.
            ticket.accepted = true;
            put(ticket);
        }
        return unfinished.get(number);
    }

    void onReport(long number) {
        lastReport = number;
    }

    /** A snapshot is read over some time, so it may count requests as answered whose reports follow it. */
    void expectAnswersThrough(long report) {
        lastAnswerToGivenUp = report;
    }

    /** Whether a report may yet answer this request. */
    boolean mayBePending(long number) {
        Ticket ticket = number <= lastGivenUp && lastReport < lastAnswerToGivenUp ? get(number) : unfinished(number);
        return ticket != null && (!ticket.done || ticket.givenUp);
    }

    /** Remembers a request that the gateway has rejected, and the order that it named. */
    void putRejected(Ticket ticket, @Nullable Ticket order) {
        put(ticket.asRejected(++lastRejected, order));
    }

    /** The order takes over the ClOrdID and the terms of the replace that has changed it. Both must then be put. */
    void rename(Ticket order, Ticket replace) {
        if (!order.liveClOrdId.equals(order.clOrdId)) {
            byClOrdId.remove(order.liveClOrdId, order);
        }
        order.liveClOrdId = replace.clOrdId;
        if (replace.request.hasPrice()) {
            order.request.tif = replace.request.tif;
        }
        if (!replace.account.isEmpty()) {
            order.account = replace.account;
        }
    }

    /** Forgets an unfinished ticket, whose request was never applied. */
    void remove(Ticket ticket) {
        unlist(ticket);
        sessionNotes.remove(SessionNotes.Kind.TICKET, ticket.number());
    }

    private void write() {
        for (int i = 0; i < changed.size(); i++) {
            Ticket ticket = unfinished.get(changed.getLong(i));
            if (ticket != null) {
                sessionNotes.put(SessionNotes.Kind.TICKET, ticket.number(), new UnsafeBuffer(ticket.encode()));
                ticket.hasNote = true;
                ticket.unwritten = false;
            }
        }
        changed.clear();
    }

    private void adopt(Ticket ticket, DirectBuffer bytes) {
        ticket.hasNote = true;
        if (ticket.done) {
            finished.adopt(ticket.number(), Pages.toArray(bytes), hashesOf(ticket));
        } else {
            list(ticket);
        }
    }

    private void list(Ticket ticket) {
        if (!ticket.listed) {
            ticket.listed = true;
            unfinished.put(ticket.number(), ticket);
            byClOrdId.put(ticket.clOrdId, ticket);
        }
        if (ticket.isOrder() && !ticket.liveClOrdId.equals(ticket.clOrdId)) {
            byClOrdId.put(ticket.liveClOrdId, ticket);
        } else if (ticket.request.action == Action.CANCEL_ALL) {
            massCancels.add(ticket.number());
        }
        if (ticket.accepted && ticket.request.hasTarget()) {
            aimed.compute(aimOf(ticket), (aim, old) -> ticket.isOrder() ? null : ticket);
        }
    }

    /** Leaves its note as it is. */
    void unlist(Ticket ticket) {
        ticket.listed = false;
        unfinished.remove(ticket.number());
        byClOrdId.remove(ticket.clOrdId, ticket);
        byClOrdId.remove(ticket.liveClOrdId, ticket);
        if (ticket.request.hasTarget()) {
            aimed.remove(aimOf(ticket));
        } else if (!ticket.isOrder()) {
            massCancels.remove(ticket.number());
        }
    }

    private void noteIfGivenUp(Ticket ticket) {
        if (ticket.givenUp) {
            lastGivenUp = Math.max(lastGivenUp, ticket.number());
        }
    }

    private static Aim aimOf(Ticket ticket) {
        return new Aim(ticket.request.target, ticket.number());
    }

    private Ticket loaded(DirectBuffer bytes) {
        Ticket ticket = Ticket.decode(bytes);
        lastRejected = Math.max(lastRejected, ticket.number());
        noteIfGivenUp(ticket);
        return ticket;
    }

    private @Nullable Ticket findFinished(String clOrdId, boolean numbered) {
        return decode(finished.find(hash(clOrdId), record -> {
            Ticket ticket = Ticket.decode(record.value());
            return ticket.isNumbered() == numbered && ticket.isNamed(clOrdId);
        }));
    }

    private static @Nullable Ticket decode(@Nullable Note record) {
        if (record == null) {
            return null;
        }
        Ticket ticket = Ticket.decode(record.value());
        ticket.archived = true;
        return ticket;
    }

    private int[] hashesOf(Ticket ticket) {
        return ticket.isOrder() && !ticket.liveClOrdId.equals(ticket.clOrdId)
                ? new int[] {hash(ticket.clOrdId), hash(ticket.liveClOrdId)}
                : new int[] {hash(ticket.clOrdId)};
    }

    private int hash(String name) {
        long state = 0;
        for (int i = 0; i < name.length(); i++) {
            state = mix(state + name.charAt(i));
        }
        return (int) state;
    }

    private long mix(long value) {
        long product = (value ^ secret) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 32);
    }
}
