package io.kestrel.fix;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.MarketChange;
import io.kestrel.gateway.session.Point;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.gateway.text.TextConnection;
import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Restores;
import io.kestrel.protocol.TraderMessage;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.field.Currency;
import quickfix.field.MsgType;
import quickfix.field.Symbol;
import quickfix.field.Text;

/** One FIX connection: logs on to its account, loads the session that is kept there, and carries it on. */
final class FixConnection extends TextConnection<String> implements SessionNotes.Keeper {
    private static final long TICK_NS = 200_000_000;
    /** The engine counts in 32 bits, so from here the trader has to log on with a reset. */
    private static final int LAST_SEQUENCE = 2_000_000_000;

    private final ChannelPipeline pipeline;
    private final Worker setUp;
    private final SessionRoom room;
    private final Report report = new Report();
    private final Consumer<String> toTrader = this::writeText;
    private final Consumer<Request> toExchange = this::submit;
    private final Runnable onSaved = this::serveSoon;
    private final MarketNotices notices = new MarketNotices(this::ask, this::sendNotice);
    private final long token;
    /** The first message, if it says whom to tell of a refusal. */
    private String first = "";

    private @Nullable Logon logon;
    private long logonArrivedNs;
    private int generation;
    private Restores restores = Restores.NONE;
    private @Nullable FixSession conversation;
    /** The logon is answered after this report, the last that an earlier gateway can have sent ahead. */
    private long replayThrough;

    /** Since the trader was last sent anything. Negative until it has been. */
    private int silentTicks = -1;

    private boolean open;
    private boolean parting;
    private boolean turnPlanned;
    private boolean awaitingAssets;

    FixConnection(TextServer server, Channel channel, Worker setUp) {
        super(server, channel);
        this.pipeline = channel.pipeline();
        this.setUp = setUp;
        this.room = new SessionRoom(server.memory().sessionState());
        this.token = TraderMessage.Logon.token(server.loop().random().nextLong(), 1);
    }

    /** The engine parses it. */
    @Override
    protected String decode(String text) {
        return text;
    }

    @Override
    protected void onFirst(String message) {
        first = Logon.hasCompIds(message) ? message : "";
        logonArrivedNs = arrivedNs();
        SessionClock clock = SessionClock.ofSystem();
        Logon checked = Logon.check(message, clock.steadyMsAt(logonArrivedNs), clock.steadyMs());
        logon = checked;
        logOn(
                checked.key(),
                new TraderMessage.Logon(
                        TraderMessage.VERSION,
                        token,
                        true,
                        checked.lastReport().isPresent(),
                        DropCopy.reportIn(checked.lastReport().orElse(0)),
                        0,
                        checked.asks(Logon.CANCEL_ON_DISCONNECT),
                        checked.heartbeatMs(),
                        0,
                        checked.asks(Logon.MARKETS)));
    }

    /** A drop copy is a session that nothing keeps, and that starts where its logon says. */
    @Override
    public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {
        generation = Generations.of(loggedOn.lastReport());
        if (!isDropCopy()) {
            load(loggedOn);
        } else if (!logon().resets()) {
            endLater(
                    CloseCause.MALFORMED,
                    "a drop copy needs ResetSeqNumFlag, and resumes by field " + Logon.LAST_REPORT);
        } else if (asked.lastReport() != 0 && Eras.hasLeapt(asked.lastReport(), loggedOn.lastReport())) {
            endLater(
                    CloseCause.AHEAD,
                    "the venue has been recovered since that report; log on with field " + Logon.LAST_REPORT
                            + " set to 0");
        } else {
            load(new TraderMessage.LoggedOn(loggedOn.lastRequest(), asked.lastReport(), asked.streamId()));
        }
    }

    @Override
    public boolean hasAnsweredLogon() {
        return silentTicks >= 0;
    }

    @Override
    public boolean isDropCopy() {
        return session().watches();
    }

    @Override
    public boolean replaysAllThatIsKept() {
        return isDropCopy();
    }

    @Override
    public boolean tracksRequests() {
        return !isDropCopy();
    }

    @Override
    public void onPending(List<Long> requests, long lastReport) {
        conversation().onPending(requests, lastReport);
    }

    @Override
    public boolean takesMemos() {
        return !isDropCopy();
    }

    /** Every earlier connection is now fenced, so the session's notes and the account's requests stand still. */
    private void load(TraderMessage.LoggedOn loggedOn) {
        SessionNotes sessionNotes = new SessionNotes(this, room, session().account(), token);
        long secret = server.loop().random().nextLong();
        // Reading a long history, or the data dictionary, would hold up the loop.
        refreshListings(() -> learnRestores(
                loggedOn,
                () -> sessionNotes.load(writersLastRequest -> setUp.call(
                        () -> restore(
                                () -> new FixSession(
                                        sessionNotes,
                                        room,
                                        secret,
                                        session().listings(),
                                        arrival(loggedOn, writersLastRequest)),
                                loggedOn),
                        Runnable::run))));
    }

    private void learnRestores(TraderMessage.LoggedOn loggedOn, Runnable then) {
        if (generation == 1) {
            then.run();
            return;
        }
        ask(new OmsCall.GetOpenOrders(session().account(), loggedOn.lastRequest()), reply -> {
            if (reply instanceof OmsReply.OpenOrders page) {
                restores = page.restores();
                then.run();
            } else {
                fail("cannot look up the account's orders: " + reply);
            }
        });
    }

    private Arrival arrival(TraderMessage.LoggedOn loggedOn, long writersLastRequest) {
        return new Arrival(
                session().account(),
                session().keySerial(),
                session().keySecret(),
                generation,
                restores,
                logon().resets(),
                logon().asks(Logon.CANCEL_ON_DISCONNECT),
                loggedOn,
                writersLastRequest);
    }

    /** Runs on the worker, and returns what the loop is to do next. */
    private Runnable restore(Supplier<FixSession> stored, TraderMessage.LoggedOn loggedOn) throws ConfigError {
        if (isClosed()) {
            return () -> {};
        }
        try {
            FixSession loaded = stored.get();
            Engine engine =
                    new Engine(logon().text(), token, SessionClock.ofSystem(), loaded.store, loaded, loaded.outbox);
            return () -> {
                if (isClosed()) {
                    engine.close();
                }
                guard(() -> resume(loaded, engine, loggedOn));
            };
        } catch (MalformedException e) {
            return () -> fail("cannot read the FIX session: " + e.getMessage());
        } catch (RuntimeException fault) {
            return () -> session().fail(fault);
        }
    }

    private void resume(FixSession loaded, Engine engine, TraderMessage.LoggedOn loggedOn) {
        loaded.start(engine, server.loop().nanoTime());
        long deadlineMs = logon().deadlineMs();
        if (deadlineMs != 0) {
            loaded.setDeadlines(sinceNs -> session().deadlineAfter(sinceNs, deadlineMs));
        }
        loaded.carryDeadlinesBy(session()::carryOver);
        loaded.retellStatesBy(notices::tellAll);
        loaded.logBy(line ->
                server.loop().log("the FIX session of account " + session().account() + " " + line));
        conversation = loaded;
        replayThrough = Math.min(loggedOn.lastReport(), loaded.store.lastReportAhead());
        if (isDropCopy() && lacksStatuses(loggedOn)) {
            loaded.onReportsSkipped(loggedOn.lastReport());
            session().sendSnapshotAndNewReports();
        } else {
            session().sendReportsAfter(loaded.store.reports());
        }
        if (!open && !isClosed() && loaded.store.reports().lastReport() >= replayThrough) {
            answerLogon();
        }
    }

    private boolean lacksStatuses(TraderMessage.LoggedOn loggedOn) {
        OptionalLong lastReport = logon().lastReport();
        return lastReport.isEmpty() ? loggedOn.lastReport() != 0 : DropCopy.isAmongStatuses(lastReport.getAsLong());
    }

    private void answerLogon() {
        open = true;
        startPulse(logon().heartbeatMs(), () -> {});
        try {
            conversation().receive(logon().text(), logonArrivedNs);
        } catch (MalformedException e) {
            endLater(CloseCause.MALFORMED, String.valueOf(e.getMessage()));
        }
        if (!conversation().engine().isLoggedOn()) {
            conversation().outbox.disconnect();
        } else if (logon().asks(Logon.MARKETS)) {
            notices.tellAll();
        }
        serveSoon();
        tickLater();
    }

    private void ask(OmsCall query, Consumer<OmsReply> answer) {
        session().call(query, answer);
    }

    private void sendNotice(MarketChange change) {
        session()
                .listings()
                .refresh(() -> guard(() -> {
                    conversation().onMarket(change);
                    serveSoon();
                }));
    }

    private void tickLater() {
        server.sessions().timers().at(server.loop().nanoTime() + TICK_NS, () -> guard(this::tick));
    }

    private void tick() {
        conversation().onStreamId(session().streamId());
        conversation().tick();
        conversation().engine().tick(hasWaitingMessages());
        noteSilence();
        serveSoon();
        tickLater();
    }

    /** A Heartbeat needs a saved sequence number. Engines give up after two silent intervals or more. */
    private void noteSilence() {
        if (hasAnsweredLogon()
                && ++silentTicks * TICK_NS >= TimeUnit.MILLISECONDS.toNanos(logon().heartbeatMs()) * 3 / 2
                && conversation().outbox.awaitsSave()) {
            session().onSilenced();
        }
    }

    @Override
    protected boolean isReady() {
        return open && !awaitingAssets && !isClosed() && conversation().takesMessages();
    }

    @Override
    protected String symbolOf(String message) {
        return Fields.first(message, Symbol.FIELD);
    }

    /** A Currency must name the instrument's base, which may have been named since the instrument was listed. */
    @Override
    protected boolean lookUp(String message) {
        if (super.lookUp(message)) {
            return true;
        }
        if (Fields.first(message, Currency.FIELD).isEmpty()) {
            return false;
        }
        Listings listings = session().listings();
        Listed listed = listings.of(symbolOf(message));
        if (!listings.baseSymbol(listed).isEmpty()) {
            return false;
        }
        awaitingAssets = true;
        session().query(new OmsCall.GetAssets(listed.base()), reply -> {
            if (reply instanceof OmsReply.Assets page) {
                listings.learn(page.assets());
            }
            awaitingAssets = false;
            serveSoon();
        });
        return true;
    }

    @Override
    protected void onMessage(String message) {
        if (!conversation().receive(message, arrivedNs())) {
            session().onWaste();
        }
    }

    @Override
    protected boolean holdsRequests() {
        if (open && !parting) {
            // The last save begins in the next turn.
            parting = true;
            serveSoon();
        }
        return open && !conversation().mayEnd();
    }

    @Override
    protected void afterTurn() {
        if (!open) {
            return;
        }
        HeldOutput outbox = conversation().outbox;
        if (conversation().releaseRequests(toExchange) && hasWaitingMessages()) {
            // Messages may have waited for these to leave.
            serveSoon();
        }
        if (isClosed()) {
            return;
        }
        if (hasRoomToWrite() && outbox.releaseMessages(toTrader) && (hasWaitingMessages() || !outbox.isEmpty())) {
            serveSoon();
        }
        timeWaits();
        conversation().work(server.loop().nanoTime(), session().appliedRequest(), onSaved);
        if (isClosed()) {
            return;
        }
        room.hold(conversation().bytes());
        if (conversation().store.getNextSenderMsgSeqNum() > LAST_SEQUENCE) {
            session().onSilenced();
            outbox.disconnect();
        }
        if (outbox.isDisconnected() && outbox.isEmpty()) {
            HalfClose.arm(pipeline);
            session().finish(false);
        } else if (outbox.isDisconnected() && !hasRoomToWrite()) {
            end(CloseCause.SLOW_READER, "the FIX session has logged out or timed out, with messages unread");
        }
    }

    private void timeWaits() {
        if (parting) {
            return;
        }
        conversation().timeWaits(hasWaitingMessages());
        if (!turnPlanned && conversation().engine().mayNeedTestRequest()) {
            turnPlanned = true;
            server.sessions()
                    .timers()
                    .at(server.loop().nanoTime() + TimeUnit.MILLISECONDS.toNanos(Waits.ASK_AGAIN_MS), () -> {
                        turnPlanned = false;
                        serveSoon();
                    });
        }
    }

    @Override
    public void call(OmsCall call, Consumer<OmsReply> answer) {
        if (!isDropCopy()) {
            session().call(call, answer);
            return;
        }
        server.loop().execute(() -> guard(() -> answer.accept(SessionNotes.answerOfNoKeeper(call))));
    }

    @Override
    public void fail(String cause) {
        if (!open && !isClosed()) {
            server.loop().log("refusing the FIX logon of account " + session().account() + ": " + cause);
        }
        end(CloseCause.UNAVAILABLE, cause);
    }

    /** A session that cannot take reports now looks like a slow reader, and is caught up later in the same way. */
    @Override
    public long queuedBytes() {
        if (!isClosed() && conversation != null && conversation.awaitsSnapshot()) {
            // Its parts are only gathered, so they need not wait for the trader to read.
            return 0;
        }
        return !open || isClosed() || conversation().takesReports() ? super.queuedBytes() : Integer.MAX_VALUE;
    }

    @Override
    public long outstandingBytes() {
        return super.outstandingBytes() + (conversation == null ? 0 : conversation.outstandingBytes());
    }

    /** Without room to write, the messages wait because the trader does not read. */
    @Override
    public boolean mayHoldConfirmation() {
        return hasWaitingMessages() && hasRoomToWrite();
    }

    @Override
    public Point unfinishedSnapshot() {
        return conversation().store.snapshot;
    }

    @Override
    public void sendReport(long streamId, Reader bytes) {
        if (report.read(bytes).kind == Report.Kind.MARKET) {
            // The states that follow the logon's answer include any earlier change.
            if (open) {
                notices.onChange(MarketChange.of(report));
            }
            return;
        }
        conversation().onReport(report, streamId);
        if (!open && report.number == replayThrough) {
            answerLogon();
        }
        serveSoon();
    }

    @Override
    public void send(TraderMessage message) {
        if (message instanceof TraderMessage.Snapshot part) {
            conversation().onSnapshot(part);
        } else {
            conversation().onReportsLost();
            if (!open) {
                // The replay cannot finish, so every sequence number that it might have used is passed over.
                SessionStore store = conversation().store;
                store.setNextSenderMsgSeqNum(store.getNextSenderMsgSeqNum() + SessionStore.REPORTS_AHEAD);
                answerLogon();
            }
        }
        serveSoon();
    }

    /** Once the session is over it cannot save a sequence number, so only a refused logon is told why. */
    @Override
    protected void onClose(TraderMessage.Closed closed) {
        if (conversation != null) {
            conversation.engine().close();
        }
        // Timers know this connection for some seconds yet.
        conversation = null;
        room.hold(0);
        // After an outage the initiator's own abandoned logon may be the one that ousts this, so it must try again.
        boolean ousted = closed.cause() == CloseCause.SUPERSEDED && !session().isHeldByBroker();
        if (ousted || (open && closed.cause() != CloseCause.SILENT)) {
            server.loop().log("closing the FIX session of account " + session().account() + ": " + closed.detail());
        } else if (!open && !first.isEmpty() && !closed.cause().isRetryable()) {
            writeText(refusal(closed).toString());
        }
    }

    private Message refusal(TraderMessage.Closed closed) {
        Message logout = Engine.sessionMessage(MsgType.LOGOUT, first, 1);
        logout.setString(Text.FIELD, closed.cause().label() + ": " + closed.detail());
        return logout;
    }

    private void submit(Request request) {
        session().submit(request);
    }

    private void writeText(String text) {
        if (!text.isEmpty()) {
            silentTicks = 0;
            output(text.length()).writeCharSequence(text, StandardCharsets.ISO_8859_1);
        }
    }

    private FixSession conversation() {
        return requireNonNull(conversation);
    }

    private Logon logon() {
        return requireNonNull(logon);
    }
}
