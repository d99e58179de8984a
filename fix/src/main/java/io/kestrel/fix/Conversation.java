package io.kestrel.fix;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.Listings;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TraderMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.TestReqID;

/** A FIX session between the loading of its notebook and the end of its connection. */
final class Conversation extends ApplicationAdapter {
    private static final String PROBE = "confirm-";
    private static final long PROBE_NS = 1_000_000_000;
    private static final int PROBE_MESSAGES = 2_048;
    /** A probe follows each quarter of the room for reports, at about this many bytes of room a message. */
    private static final int ROOM_PER_PROBED_MESSAGE = 4 << 10;

    private static final int HELD_BYTES = 1 << 20;
    private static final int MAX_CREDIT = 10_000;

    final SessionStore store;
    final Outbox outbox;

    private final Notebook notebook;
    private final SessionRoom room;
    private final Tickets tickets;
    private final Executions executions;
    private final OrderEntry entry;
    /** Messages that are too many for one save. Reports wait behind them. */
    private final ArrayDeque<Runnable> chores = new ArrayDeque<>();

    private final Map<Long, OmsReply.Order> snapshot = new TreeMap<>();
    private @Nullable Engine engine;
    private long probedIndex;
    private long probedNs;
    private int credit;
    /** Every stored message from this index on has been sent on this connection. */
    private long sentFromIndex;
    /** The last message before the trader's Logout, or zero. */
    private long logoutIndex;

    Conversation(
            Notebook notebook,
            SessionRoom room,
            long secret,
            int account,
            Listings listings,
            TraderMessage.LoggedOn loggedOn,
            long writersLastRequest) {
        this.notebook = notebook;
        this.store = new SessionStore(
                notebook, room, new ReportCursor(loggedOn.lastReport(), loggedOn.streamId()), this::resend);
        this.room = room;
        this.outbox = new Outbox(notebook);
        this.tickets = new Tickets(notebook, secret);
        Replies replies = new Replies(account, Generations.of(loggedOn.lastReport()), listings, store);
        this.executions = new Executions(tickets, replies);
        long lastRequest = recover(writersLastRequest, loggedOn.lastRequest());
        this.entry = new OrderEntry(tickets, room, replies, lastRequest, outbox::submit, this::send);
    }

    void start(Engine started, long nowNs) {
        engine = started;
        probedNs = nowNs;
    }

    Engine engine() {
        return requireNonNull(engine);
    }

    /** Returns false if the message is one of too many that lead to no request. Each request pays for one. */
    boolean receive(String message) {
        long before = entry.lastRequest();
        store.answer(() -> engine().receive(message));
        if (entry.lastRequest() == before && credit == 0) {
            return false;
        }
        credit = Math.min(credit + (entry.lastRequest() == before ? -1 : 1), MAX_CREDIT);
        return true;
    }

    boolean takesMessages() {
        return hasRoom() && outbox.heldRequests() < room.unsavedRequests();
    }

    private boolean hasRoom() {
        long limitBytes = Math.min(HELD_BYTES, room.forMessagesBytes());
        return notebook.hasRoom() && outbox.hasRoom(limitBytes) && !outbox.isDisconnected();
    }

    boolean takesReports() {
        return hasRoom() && !hasChores() && store.hasRoomForReports();
    }

    void onReport(Report report, long streamId) {
        Message message = executions.apply(report);
        if (report.number <= store.lastReportAhead()) {
            outbox.sendAhead(() -> send(message));
        } else {
            send(message);
        }
        store.cover(new ReportCursor(report.number, streamId));
    }

    /** No report that has not been handed over lies at or before this ID, so a successor need not search there. */
    void onStreamId(long streamId) {
        if (chores.isEmpty()) {
            store.cover(new ReportCursor(store.reports().lastReport(), streamId));
        }
    }

    void onReportsLost() {
        snapshot.clear();
        chores.add(() -> send(Replies.news(
                "Reports lost",
                "Reports that this session missed are no longer kept.",
                "The status of its orders follows.",
                "OrdStatus 3 means closed, with fills unknown.")));
    }

    void onSnapshot(TraderMessage.Snapshot part) {
        part.orders().stream()
                .filter(order -> tickets.unfinished(order.request()) != null)
                .forEach(order -> snapshot.put(order.request(), order));
        if (!part.more()) {
            tickets.unfinished().headMap(part.lastRequest(), true).forEach((number, ticket) -> {
                OmsReply.Order state = snapshot.get(number);
                chores.add(() -> send(executions.reconcile(ticket, state)));
            });
            snapshot.clear();
            chores.add(() -> {
                store.cover(new ReportCursor(part.lastReport(), part.streamId()));
                notebook.nextSave();
            });
        }
    }

    /** Does what is due, and starts a save if one is. */
    void work(long nowNs, Runnable onSaved) {
        while (engine().isLoggedOn() && hasRoom() && hasChores()) {
            if (store.hasLeftover()) {
                engine().sendAgain(store.takeLeftover());
            } else if (store.hasRoomForReports()) {
                chores.remove().run();
            } else {
                break;
            }
        }
        long probeMessages = Math.min(PROBE_MESSAGES, room.forMessagesBytes() / ROOM_PER_PROBED_MESSAGE);
        boolean probeDue = nowNs - probedNs >= PROBE_NS || store.lastIndex() - probedIndex >= probeMessages;
        if (store.isAllConfirmed()) {
            probedNs = nowNs;
            probedIndex = store.lastIndex();
        } else if (probeDue && engine().isLoggedOn() && outbox.hasRoom(2L * HELD_BYTES)) {
            // A trader answers a test request only after every message before it.
            probedNs = nowNs;
            probedIndex = store.lastIndex();
            engine().sendTestRequest(PROBE + probedIndex);
        }
        // Tickets are worth more than messages.
        long historyBytes = room.forHistoryBytes();
        tickets.finished.shrinkTo(historyBytes);
        if (room.isGroupFull()) {
            store.confirmed.clear();
        }
        store.confirmed.shrinkTo(historyBytes - tickets.finished.bytes());
        if (notebook.isSaveDue()) {
            store.save(onSaved);
        }
    }

    /** About how much of the heap it takes. */
    long bytes() {
        return tickets.unfinishedBytes()
                + tickets.finished.bytes()
                + store.unconfirmedBytes()
                + store.confirmed.bytes()
                + outbox.heldBytes()
                + notebook.unsavedBytes();
    }

    /** Not done for every message, since in a busy session most are forgotten before they are worth packing. */
    void packMessages() {
        store.confirmed.pack();
    }

    /** Whether the trader has logged out, and would have every message if it read as far as the answer. */
    boolean isConfirmedByLogout() {
        return store.hasUnconfirmedBefore(logoutIndex + 1) && !store.hasUnconfirmedBefore(sentFromIndex);
    }

    void onLogoutRead() {
        store.confirm(logoutIndex);
        while (store.confirmed.pack()) {}
    }

    boolean isAllSaved() {
        return notebook.isAllSaved();
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
        switch (message.getHeader().getString(MsgType.FIELD)) {
            case MsgType.HEARTBEAT -> {
                String answer = message.getOptionalString(TestReqID.FIELD).orElse("");
                if (answer.matches(PROBE + "[0-9]{1,18}")) {
                    store.confirm(Long.parseLong(answer.substring(PROBE.length())));
                }
            }
            case MsgType.LOGON -> {
                sentFromIndex = store.lastIndex() + 1;
                if (message.isSetField(NextExpectedMsgSeqNum.FIELD)) {
                    store.confirm(store.indexOf(message.getInt(NextExpectedMsgSeqNum.FIELD)) - 1);
                }
            }
            case MsgType.LOGOUT -> logoutIndex = store.lastIndex();
            default -> {}
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        entry.onMessage(message);
    }

    /** Deals with the requests that a predecessor saved but that were not applied, and returns the last number in use. */
    private long recover(long writersLastRequest, long lastRequest) {
        List<Ticket> unapplied = List.copyOf(
                tickets.unfinished().tailMap(writersLastRequest, false).values());
        if (writersLastRequest == lastRequest) {
            unapplied.forEach(ticket -> outbox.submit(ticket.request));
            return lastRequest + unapplied.size();
        }
        // Another client has used their numbers.
        unapplied.forEach(tickets::remove);
        unapplied.stream()
                .filter(ticket -> !ticket.moreParts)
                .forEach(ticket -> chores.add(() -> send(executions.notEntered(ticket))));
        for (Ticket order : List.copyOf(tickets.unfinished().values())) {
            if (order.amendment > writersLastRequest) {
                order.amendment = 0;
                tickets.put(order);
            }
        }
        return lastRequest;
    }

    private void resend(int first, int last) {
        outbox.send(new Resend(store, engine(), first, last));
        if (store.indexOf(last) + 1 >= sentFromIndex) {
            sentFromIndex = Math.min(sentFromIndex, store.indexOf(first));
        }
    }

    private boolean hasChores() {
        return !chores.isEmpty() || store.hasLeftover();
    }

    private void send(@Nullable Message message) {
        if (message != null) {
            engine().send(message);
        }
    }
}
