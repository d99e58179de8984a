package io.kestrel.fix;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.MarketChange;
import io.kestrel.gateway.session.Point;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.gateway.session.submit.Deadline;
import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.RefSeqNum;
import quickfix.field.TestReqID;

/** A FIX session between the loading of its notes and the end of its connection. */
final class FixSession extends ApplicationAdapter {
    private static final String PROBE = "confirm-";
    private static final Pattern PROBE_ANSWER = Pattern.compile(PROBE + "[0-9]{1,18}");
    private static final String REPORTS_LOST = "Reports lost";
    private static final String NOT_KEPT = "Reports that this session missed are no longer kept.";
    private static final String OPEN_ORDERS_FOLLOW = "The status of each open order follows. All others are closed.";
    private static final long PROBE_NS = 1_000_000_000;
    private static final int PROBE_MESSAGES = 2_048;
    /** A probe follows each quarter of the room for reports, at about this many bytes of room a message. */
    private static final int ROOM_PER_PROBED_MESSAGE = 4 << 10;

    private static final int HELD_BYTES = 1 << 20;
    private static final int MAX_CREDIT = 10_000;
    /** A save begins when only so many more reports can go ahead of it. */
    private static final int LAST_REPORTS_AHEAD = SessionStore.REPORTS_AHEAD / 4;

    final SessionStore store;
    final HeldOutput outbox;

    private final SessionNotes sessionNotes;
    private final SessionRoom room;
    private final Tickets tickets;
    private final Memos memos;
    private final ExecutionReports executions;
    private final @Nullable DropCopy dropCopy;
    private final OrderEntry entry;
    private final Stranded stranded;
    private final Farewell farewell;
    private final Arrival arrival;
    /** Whether a restore or a forced admission has come since the reports that the session has covered. */
    private final boolean restored;
    /** Messages that are too many for one save. Reports wait behind them. */
    private final ArrayDeque<Runnable> chores = new ArrayDeque<>();

    /** An earlier connection's requests, which are entered once the engine has accepted the logon. */
    private final ArrayDeque<Ticket> carriedOver = new ArrayDeque<>();

    private final Map<Long, OmsReply.Order> snapshot = new TreeMap<>();
    /** The requests whose answers will follow the snapshot that is being gathered. */
    private final Set<Long> pending = new HashSet<>();

    private @Nullable Engine engine;
    private LongFunction<Deadline> deadlineSince = sinceNs -> Deadline.NONE;
    private ToLongFunction<Deadline> carryOver = Deadline::timeMs;
    private Runnable tellStates = () -> {};
    private Consumer<String> log = line -> {};
    private boolean hasLoggedReject;
    /** The indexes of the first and last market notices that the trader's view of the states depends on. */
    private long firstNoticeIndex = Long.MAX_VALUE;

    private long lastNoticeIndex;
    private boolean owesStates;
    private long probedIndex;
    private long probedNs;
    private int credit;
    private boolean awaitsSnapshot;
    /** After a restore, whether the trader may have had the next sequence numbers already, and so would never read their messages. */
    private boolean mayBeAhead;
    /** The save that tells a successor of the latest snapshot. */
    private long snapshotSave;
    /** The save that a session whose trader has left waits for, or negative. */
    private long partingSave = -1;

    FixSession(SessionNotes sessionNotes, SessionRoom room, long secret, Listings listings, Arrival arrival) {
        TraderMessage.LoggedOn loggedOn = arrival.loggedOn();
        this.sessionNotes = sessionNotes;
        this.store = new SessionStore(
                sessionNotes, room, new ReportCursor(loggedOn.lastReport(), loggedOn.streamId()), this::resend);
        this.room = room;
        this.arrival = arrival;
        this.restored = Eras.hasLeapt(store.reports().lastReport(), loggedOn.lastReport());
        this.outbox = new HeldOutput(sessionNotes);
        this.tickets = new Tickets(sessionNotes, secret, store::unconfirmedMessages);
        if (restored || !store.handover.remembersAll()) {
            tickets.doubt();
        }
        tickets.onReport(store.reports().lastReport());
        tickets.expectAnswersThrough(loggedOn.lastReport());
        this.memos = new Memos(sessionNotes, room, store, tickets);
        Replies replies = new Replies(arrival.account(), arrival.generation(), arrival.restores(), listings, store);
        this.executions = new ExecutionReports(tickets, replies);
        this.dropCopy = sessionNotes.isDropCopy() ? new DropCopy(executions, secret) : null;
        this.stranded = new Stranded(tickets, executions);
        this.farewell = new Farewell(store, this::probe);
        long lastRequest = stranded.recover(store.handover, arrival, restored, carriedOver::add);
        this.entry = new OrderEntry(tickets, room, replies, lastRequest, this::submit, this::send);
    }

    void start(Engine started, long nowNs) {
        engine = started;
        started.passUsualOrdersTo(this::onOrder);
        probedNs = restored && !arrival.resets() ? nowNs - PROBE_NS : nowNs;
    }

    /** From when a message's time began to run, the function gives its deadline. */
    void setDeadlines(LongFunction<Deadline> bySinceNs) {
        deadlineSince = bySinceNs;
    }

    /** See {@link io.kestrel.gateway.session.Session#carryOver}. */
    void carryDeadlinesBy(ToLongFunction<Deadline> toPresentTime) {
        carryOver = toPresentTime;
    }

    /** Notices are not stored, so a resend fills their places, and the trader's engine then drops those that it had queued. */
    void retellStatesBy(Runnable teller) {
        tellStates = teller;
    }

    void logBy(Consumer<String> lines) {
        log = lines;
    }

    void onMarket(MarketChange change) {
        chores.add(() -> {
            send(executions.replies().status(change));
            lastNoticeIndex = store.lastIndex();
            firstNoticeIndex = Math.min(firstNoticeIndex, lastNoticeIndex);
        });
    }

    Engine engine() {
        return requireNonNull(engine);
    }

    /** Returns false if the message is one of too many that lead to no request. Each request pays for one. */
    boolean receive(String message, long arrivedNs) {
        long before = entry.lastRequest();
        store.answer(() -> engine().receive(message, arrivedNs));
        while (!carriedOver.isEmpty() && engine().isLoggedOn()) {
            Ticket ticket = carriedOver.remove();
            ticket.request.deadlineMs = carryOver.applyAsLong(ticket.deadline);
            outbox.submit(named(ticket), sessionNotes.nextSave());
        }
        if (entry.lastRequest() == before && credit == 0) {
            return false;
        }
        credit = Math.min(credit + (entry.lastRequest() == before ? -1 : 1), MAX_CREDIT);
        return true;
    }

    boolean takesMessages() {
        return hasRoom() && stranded.isEmpty() && outbox.heldRequests() < room.unsavedRequests();
    }

    private boolean hasRoom() {
        long limitBytes = Math.min(HELD_BYTES, room.forMessagesBytes());
        return sessionNotes.hasRoom() && outbox.hasRoom(limitBytes) && !outbox.isDisconnected();
    }

    boolean takesReports() {
        return hasRoom() && !hasChores() && store.hasRoomForReports();
    }

    void onReport(Report report, long streamId) {
        Reply message = dropCopy != null ? dropCopy.apply(report) : executions.apply(report);
        if (report.number <= store.lastReportAhead()) {
            outbox.sendAhead(() -> send(message));
        } else {
            send(message);
        }
        store.cover(new ReportCursor(report.number, streamId));
        tickets.onReport(report.number);
        if (report.outcome == Outcome.OVERLOADED && room.isAmple()) {
            room.doubt();
            sessionNotes.nextSave();
        }
    }

    /** No report that has not been handed over lies at or before this ID, so a successor need not search there. */
    void onStreamId(long streamId) {
        if (chores.isEmpty()) {
            store.cover(new ReportCursor(store.reports().lastReport(), streamId));
        }
    }

    /** Returns whether any have left. They wait for a snapshot, or it would stand in for their reports. */
    boolean releaseRequests(Consumer<Request> toExchange) {
        return !awaitsSnapshot && sessionNotes.isSaved(snapshotSave) && outbox.releaseRequests(toExchange);
    }

    boolean awaitsSnapshot() {
        return awaitsSnapshot;
    }

    void onReportsLost() {
        if (dropCopy != null) {
            tell(REPORTS_LOST, NOT_KEPT, OPEN_ORDERS_FOLLOW, "Then come the reports that are still kept.");
            return;
        }
        awaitsSnapshot = true;
        snapshot.clear();
        tell(
                REPORTS_LOST,
                NOT_KEPT,
                "The status of its orders follows.",
                "OrdStatus 3 means closed, with fills unknown.");
    }

    /** For a drop copy whose logon has not said which reports it has. */
    void onReportsSkipped(long lastReport) {
        tell(
                "Reports skipped",
                "This session starts after report " + lastReport + ".",
                "For earlier reports, log on with field " + Logon.LAST_REPORT + ".",
                OPEN_ORDERS_FOLLOW);
    }

    private void tell(String headline, String... lines) {
        chores.add(() -> send(Replies.news(headline, lines)));
    }

    /** See {@link io.kestrel.gateway.session.TraderPort#onPending}. */
    void onPending(List<Long> requests, long lastReport) {
        requests.stream().filter(number -> tickets.unfinished(number) != null).forEach(pending::add);
        tickets.expectAnswersThrough(lastReport);
    }

    void onSnapshot(TraderMessage.Snapshot part) {
        DropCopy copy = dropCopy;
        if (copy != null) {
            copy.onSnapshot(part, status -> chores.add(() -> send(status.get())));
            return;
        }
        for (OmsReply.Order order : part.orders()) {
            if (tickets.unfinished(order.request()) != null) {
                snapshot.put(order.request(), order);
            } else {
                chores.add(() -> send(executions.replies().statusOfForeign(order)));
            }
        }
        if (!part.more()) {
            awaitsSnapshot = false;
            store.snapshot = new Point(part.lastRequest(), part.lastReport(), part.streamId());
            snapshotSave = sessionNotes.nextSave();
            tickets.unfinished().headMap(part.lastRequest(), true).forEach((number, ticket) -> {
                OmsReply.Order state = snapshot.get(number);
                boolean isPending = pending.contains(number);
                boolean awaitsReplace = pending.contains(ticket.amendment);
                chores.add(() -> send(
                        isPending
                                ? executions.status(ticket)
                                : executions.reconcile(
                                        ticket, state, awaitsReplace || ticket.amendment > part.lastRequest())));
            });
            snapshot.clear();
            pending.clear();
            chores.add(() -> {
                store.cover(new ReportCursor(part.lastReport(), part.streamId()));
                tickets.onReport(part.lastReport());
                sessionNotes.nextSave();
            });
        }
    }

    /** Asks the question that bounds the wait of the messages behind its answer, if one is due. Call it after each turn. */
    void timeWaits(boolean messagesWait) {
        if (engine().isTestRequestDue(messagesWait) && mayProbe()) {
            probe();
        }
    }

    private boolean mayProbe() {
        return engine().isLoggedOn() && outbox.hasRoom(2L * HELD_BYTES);
    }

    /** Does what is due, and starts a save if one is. Order management has applied {@code appliedRequest}. */
    void work(long nowNs, long appliedRequest, Runnable onSaved) {
        while (engine().isLoggedOn() && hasRoom() && hasChores()) {
            if (!stranded.isEmpty()) {
                store.answer(() -> send(stranded.rejectNext()));
            } else if (store.hasLeftover()) {
                store.takeLeftover().ifPresent(engine()::sendAgain);
            } else if (store.hasRoomForReports() && !mayBeAhead) {
                chores.remove().run();
            } else {
                break;
            }
        }
        long probeMessages = Math.min(PROBE_MESSAGES, room.forMessagesBytes() / ROOM_PER_PROBED_MESSAGE);
        boolean probeDue = nowNs - probedNs >= PROBE_NS || store.lastIndex() - probedIndex >= probeMessages;
        if (store.isAllConfirmed() && !mayBeAhead) {
            probedNs = nowNs;
            probedIndex = store.lastIndex();
        } else if (probeDue && mayProbe()) {
            probedNs = nowNs;
            probe();
        }
        if (engine().logoutSequence() != 0 && engine().isLoggedOn()) {
            boolean allApplied = appliedRequest >= entry.lastRequest();
            if (farewell.isDue(engine().logoutSequence(), allApplied, nowNs)) {
                while (store.confirmed.pack()) {}
                engine().answerLogout();
            } else if (farewell.isInVain(engine().logoutSequence(), allApplied, nowNs)) {
                outbox.disconnect();
            }
        }
        // Tickets are worth more than messages.
        long historyBytes = room.forHistoryBytes();
        tickets.finished.shrinkTo(historyBytes);
        if (room.isGroupFull()) {
            store.confirmed.clear();
        }
        store.confirmed.shrinkTo(historyBytes - tickets.finished.bytes());
        if (store.isRunningOutOfReports(LAST_REPORTS_AHEAD)) {
            sessionNotes.nextSave();
        }
        if (sessionNotes.isSaveDue()) {
            memos.forgetThrough(appliedRequest);
            store.lastRequest = entry.lastRequest();
            store.handover = new Handover(
                    arrival.keySerial(),
                    !arrival.cancelsOnDisconnect(),
                    stranded.first(),
                    tickets.remembersAll(),
                    arrival.keySecret());
            store.save(onSaved);
        }
    }

    /**
     * Falls only when the trader confirms. The outbox is left out: each heartbeat waits there for its save, and its leaving
     * would pass for the trader's progress.
     */
    long outstandingBytes() {
        return store.unconfirmedBytes() + store.droppedBytes();
    }

    /** About how much of the heap it takes. */
    long bytes() {
        return tickets.unfinishedBytes()
                + tickets.finished.bytes()
                + store.unconfirmedBytes()
                + store.confirmed.bytes()
                + outbox.heldBytes()
                + sessionNotes.unsavedBytes();
    }

    /** Five times a second. Messages are packed only then, since in a busy session most are forgotten before that. */
    void tick() {
        store.confirmed.pack();
        if (sessionNotes.tick()) {
            store.rest();
        }
    }

    /** Once the trader has left. If what went ahead were not saved, its next logon would depend on the reports being kept. */
    boolean mayEnd() {
        partingSave = partingSave < 0 ? sessionNotes.saveOfChanges() : partingSave;
        return sessionNotes.isSaved(partingSave) && outbox.heldRequests() == 0;
    }

    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
        // Any session message but a Logout shows that the trader has taken the answer to its logon.
        mayBeAhead &= engine().logoutSequence() != 0;
        switch (message.getHeader().getString(MsgType.FIELD)) {
            case MsgType.HEARTBEAT -> {
                String answer = message.getOptionalString(TestReqID.FIELD).orElse("");
                if (PROBE_ANSWER.matcher(answer).matches()) {
                    long index = Long.parseLong(answer.substring(PROBE.length()));
                    store.confirm(index);
                    engine().onTestAnswer(index);
                }
            }
            case MsgType.LOGON -> {
                if (restored) {
                    store.onRestore(message.getHeader().getInt(MsgSeqNum.FIELD));
                    mayBeAhead = !arrival.resets();
                }
                if (message.isSetField(NextExpectedMsgSeqNum.FIELD)) {
                    store.confirm(store.indexOf(message.getInt(NextExpectedMsgSeqNum.FIELD)) - 1);
                }
            }
            case MsgType.REJECT -> onReject(message);
            default -> {}
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.BUSINESS_MESSAGE_REJECT)) {
            onReject(message);
        } else {
            onOrder(Inbound.of(message));
        }
    }

    /** It is never answered, since the trader's engine might reject the answer too. */
    private void onReject(Message reject) throws FieldNotFound {
        if (!hasLoggedReject) {
            hasLoggedReject = true;
            String which =
                    reject.isSetField(RefSeqNum.FIELD) ? "message " + reject.getInt(RefSeqNum.FIELD) : "a message";
            log.accept("has rejected " + which + "; its further rejects on this connection are not logged");
        }
    }

    private void submit(Ticket ticket, int sequence) {
        // The mark of named lots takes the memo's place.
        boolean ahead = store.takesMemos() && !ticket.namesLots && memos.attach(ticket, sequence);
        outbox.submit(named(ticket), ahead ? store.saveBeforeMemos() : sessionNotes.nextSave());
    }

    /** Its request, which tells watchers the ClOrdID. */
    private Request named(Ticket ticket) {
        ticket.request.clientOrderId = sessionNotes.takesMemos() ? ticket.clOrdId : "";
        if (ticket.namesLots) {
            Addendum.markNamedLots(ticket.request);
        }
        return ticket.request;
    }

    private void onOrder(Inbound message) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        if (dropCopy != null) {
            throw new UnsupportedMessageType();
        }
        entry.setDeadline(deadlineSince.apply(engine().sinceNs(message)));
        entry.onMessage(message);
    }

    /** A trader answers a test request only after every message before it. Returns the index of the last of those. */
    private long probe() {
        probedIndex = store.lastIndex();
        engine().sendTestRequest(PROBE, probedIndex);
        return probedIndex;
    }

    private void resend(int first, int last) {
        outbox.send(new Resend(store, engine(), first, last));
        if (!owesStates && store.indexOf(first) <= lastNoticeIndex && store.indexOf(last) >= firstNoticeIndex) {
            owesStates = true;
            chores.add(() -> {
                owesStates = false;
                firstNoticeIndex = Long.MAX_VALUE;
                tellStates.run();
            });
        }
    }

    private boolean hasChores() {
        return !chores.isEmpty() || store.hasLeftover() || !stranded.isEmpty();
    }

    private void send(@Nullable Reply message) {
        if (message != null) {
            engine().send(message);
        }
    }
}
