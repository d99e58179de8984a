package io.kestrel.fix;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.Listings;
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
import quickfix.field.TestReqID;

/** A FIX session between the loading of its notebook and the end of its connection. */
final class Conversation extends ApplicationAdapter {
    /**
     * The messages of this many reports may leave before they are saved. A successor turns as many into messages again
     * before it answers the logon, which gives them the same sequence numbers.
     */
    static final int REPORTS_AHEAD = 256;

    private static final String PROBE = "confirm-";
    private static final long PROBE_NS = 1_000_000_000;
    private static final int PROBE_MESSAGES = 2_048;
    private static final int HELD_BYTES = 1 << 20;

    final SessionStore store;
    final Outbox outbox;

    private final Notebook notebook;
    private final Tickets tickets;
    private final Executions executions;
    private final OrderEntry entry;
    /** Messages that are too many for one save. Reports wait behind them. */
    private final ArrayDeque<Runnable> chores = new ArrayDeque<>();

    private final Map<Long, OmsReply.Order> snapshot = new TreeMap<>();
    private @Nullable Engine engine;
    private long probedIndex;
    private long probedNs;

    Conversation(
            Notebook notebook,
            int account,
            Listings listings,
            TraderMessage.LoggedOn loggedOn,
            long writersLastRequest) {
        this.notebook = notebook;
        this.store = new SessionStore(notebook, new ReportCursor(loggedOn.lastReport(), loggedOn.streamId()));
        this.outbox = new Outbox(notebook);
        this.tickets = new Tickets(notebook);
        Replies replies = new Replies(account, listings, store);
        this.executions = new Executions(tickets, replies);
        long lastRequest = recover(writersLastRequest, loggedOn.lastRequest());
        this.entry = new OrderEntry(tickets, replies, lastRequest, outbox::submit, this::send);
    }

    void start(Engine started, long nowNs) {
        engine = started;
        probedNs = nowNs;
    }

    Engine engine() {
        return requireNonNull(engine);
    }

    boolean takesMessages() {
        return notebook.hasRoom() && outbox.heldBytes() < HELD_BYTES && !outbox.isDisconnected();
    }

    boolean takesReports() {
        return takesMessages() && !hasChores() && store.unconfirmed() < SessionStore.MAX_UNCONFIRMED;
    }

    void onReport(Report report, long streamId) {
        Message message = executions.apply(report);
        if (report.number <= store.savedReport() + REPORTS_AHEAD) {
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
        chores.add(
                () -> send(
                        Replies.news(
                                "Reports lost",
                                "Reports that this session missed are no longer kept. The status of its orders follows; OrdStatus 3 means closed, with fills unknown.")));
    }

    void onSnapshot(TraderMessage.Snapshot part) {
        part.orders().forEach(order -> snapshot.put(order.request(), order));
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
        while (engine().isLoggedOn() && takesMessages() && hasChores()) {
            if (store.hasLeftover()) {
                engine().sendAgain(store.takeLeftover());
            } else {
                chores.remove().run();
            }
        }
        boolean probeDue = nowNs - probedNs >= PROBE_NS || store.lastIndex() - probedIndex >= PROBE_MESSAGES;
        if (store.unconfirmed() == 0) {
            probedNs = nowNs;
            probedIndex = store.lastIndex();
        } else if (probeDue && engine().isLoggedOn()) {
            // A trader answers a test request only after every message before it.
            probedNs = nowNs;
            probedIndex = store.lastIndex();
            engine().sendTestRequest(PROBE + probedIndex);
        }
        if (notebook.isSaveDue()) {
            store.save(onSaved);
        }
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
        String answer = message.getOptionalString(TestReqID.FIELD).orElse("");
        if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.HEARTBEAT)
                && answer.matches(PROBE + "[0-9]{1,18}")) {
            store.confirm(Long.parseLong(answer.substring(PROBE.length())));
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

    private boolean hasChores() {
        return !chores.isEmpty() || store.hasLeftover();
    }

    private void send(@Nullable Message message) {
        if (message != null) {
            engine().send(message);
        }
    }
}
