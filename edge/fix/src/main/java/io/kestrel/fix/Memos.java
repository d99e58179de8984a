package io.kestrel.fix;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.util.ArrayDeque;

/**
 * Lets a request leave before its ticket is saved. It carries a memo, which order management adds to one of the session's notes in
 * the step that applies it. So a successor can make the ticket of every request that was applied, and asks the trader for the rest.
 * See journal/text-order-entry.md.
 */
final class Memos {
    /** Between two saves. A successor's first save has the tickets of twice as many. */
    private static final int MOST_UNSAVED = 512;

    private static final Codec<String> TEXT = Codec.of(String.class);

    /** A note, with the memos that were written before one save. It has the number of its first request. */
    private static final class Sheet {
        final long number;
        final long save;
        long lastRequest;

        Sheet(long number, long save) {
            this.number = number;
            this.save = save;
        }
    }

    private final SessionNotes sessionNotes;
    private final SessionRoom room;
    private final ArrayDeque<Sheet> sheets = new ArrayDeque<>(2);

    /** Takes in the requests that an earlier connection had received since its last save, and that were applied. */
    Memos(SessionNotes sessionNotes, SessionRoom room, SessionStore store, Tickets tickets) {
        this.sessionNotes = sessionNotes;
        this.room = room;
        sessionNotes.take(SessionNotes.Kind.MEMOS, (number, value) -> {
            sessionNotes.remove(SessionNotes.Kind.MEMOS, number);
            Reader items = new Reader().wrap(value);
            for (Reader item = new Reader(); items.nextMessage(item); ) {
                Request request = new Submission().read(item).request;
                if (request.number > store.lastRequest) {
                    recover(request, item, store, tickets);
                }
            }
        });
    }

    /** Gives a new ticket's request its memo, or returns false if it has to wait for a save instead. */
    boolean attach(Ticket ticket, int sequence) {
        Sheet sheet = sheets.peekLast();
        if (sheet == null || sheet.save != sessionNotes.comingSave()) {
            sheet = new Sheet(ticket.number(), sessionNotes.comingSave());
            sheets.add(sheet);
        }
        if (ticket.number() - sheet.number >= Math.min(MOST_UNSAVED, room.unsavedRequests())) {
            return false;
        }
        Writer memo = new Writer(48)
                .varint(SessionNotes.key(SessionNotes.Kind.MEMOS, sheet.number))
                .varint(sequence);
        memo.varint(ticket.generation).u8(ticket.market ? 1 : 0);
        TEXT.write(ticket.account, TEXT.write(ticket.origClOrdId, memo));
        if (ticket.clOrdId.length() + memo.length() > Addendum.MAX_BYTES) {
            return false;
        }
        ticket.request.memo = memo.view();
        sheet.lastRequest = ticket.number();
        return true;
    }

    /** Call it just before a save. A note stays while one of its requests is on its way, since that would make it anew. */
    void forgetThrough(long appliedRequest) {
        while (!sheets.isEmpty() && sheets.element().lastRequest <= appliedRequest) {
            sessionNotes.remove(SessionNotes.Kind.MEMOS, sheets.remove().number);
        }
    }

    private static void recover(Request request, Reader rest, SessionStore store, Tickets tickets) {
        Ticket ticket = new Ticket(request, Addendum.readId(rest));
        rest.varint();
        store.setNextTargetMsgSeqNum(rest.count() + 1);
        ticket.generation = rest.count();
        ticket.market = rest.u8() != 0;
        ticket.origClOrdId = TEXT.read(rest);
        ticket.account = TEXT.read(rest);
        Ticket order = tickets.unfinished(request.target);
        if (request.action == Action.NEW) {
            ticket.enter(null);
        } else if (order != null && request.action != Action.CANCEL) {
            order.amendment = request.number;
            tickets.put(order);
        }
        tickets.put(ticket);
    }
}
