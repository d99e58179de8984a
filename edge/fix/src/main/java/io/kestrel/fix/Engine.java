package io.kestrel.fix;

import io.kestrel.platform.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.Application;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.Group;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.LogFactory;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SessionState;
import quickfix.SystemTime;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginString;
import quickfix.field.EncodedText;
import quickfix.field.EncodedTextLen;
import quickfix.field.GapFillFlag;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Text;

/**
 * QuickFIX/J's session layer for one connection: sequence numbers, resends, heartbeats and validation. It runs on the
 * gateway's loop, with none of the library's own threads or sockets. While the session has nothing to sort out, {@link UsualOrders} that
 * come in turn and the replies pass the library by.
 */
final class Engine {
    static final String WRONG_VERSION = "BeginString must be " + FixVersions.BEGINSTRING_FIX44;

    /** The library queues, without a limit, messages that come before their turn. */
    private static final int QUEUED_SEQUENCES = 16;

    /** No deadline is as long, and a time that is no further back fits in nanoseconds. */
    private static final long MOST_RESEND_AGE_MS = TimeUnit.DAYS.toMillis(100);

    private static final long HALF_MOST_AGE_MS = TimeUnit.SECONDS.toMillis(Session.DEFAULT_MAX_LATENCY) / 2;

    private static final MessageFactory MESSAGES = new MessageFactory() {
        @Override
        public Message create(String beginString, String type) {
            Message message = new Message();
            message.getHeader().setString(MsgType.FIELD, type);
            return message;
        }

        @Override
        public Group create(String beginString, String type, int countTag) {
            throw new IllegalArgumentException("the library makes groups from its dictionary");
        }
    };

    /** Takes what passes the library by. If it throws it has done nothing, and the message goes to the library. */
    interface Orders {
        void take(Inbound message) throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType;
    }

    private final MessageStore store;
    private final Responder responder;
    private final String traderId;
    private final String venueId;
    private final Session session;
    private final SessionState state;
    private final String sender;
    private final String target;
    private final String logon;
    private final SessionClock clock;
    private final long intervalMs;
    private long receivedMs;
    private long beatMs;
    private final Waits waits = new Waits();
    private final GarbledBytes garbled = new GarbledBytes(this::sendTestRequest);

    /** Since when the message that is being received has waited. */
    private long waitingSinceMs;

    /** By sequence number, when the time began to run for the messages that wait in the library for a gap to be filled. */
    private final Map<Integer, Long> queuedSinceMs = new HashMap<>();

    private @Nullable Orders orders;
    /** Whether it is logged on, with no gap and no logout. The library has then yet to hear of the two times that follow, unless they are zero. */
    private boolean calm;

    private long untoldReceivedMs;
    private long untoldSentMs;

    private int farSequence;
    private int farRequests;
    private int logoutSequence;

    /** The first one reads the data dictionary, which takes too long for the loop. */
    Engine(
            String logon,
            long token,
            SessionClock clock,
            MessageStore store,
            Application application,
            Responder responder)
            throws ConfigError {
        UsualOrders.load();
        this.store = store;
        this.responder = responder;
        this.traderId = Fields.first(logon, SenderCompID.FIELD);
        this.venueId = Fields.first(logon, TargetCompID.FIELD);
        this.logon = logon;
        this.clock = clock;
        SessionSettings settings = new SessionSettings();
        settings.setString(SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
        settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
        settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
        // An initiator that does not send the field would not take it for a ResendRequest either.
        settings.setBool(
                Session.SETTING_ENABLE_NEXT_EXPECTED_MSG_SEQ_NUM,
                !Fields.first(logon, NextExpectedMsgSeqNum.FIELD).isEmpty());
        // The library keeps a static map of sessions, and an account's old connection may still be in it.
        SessionID id = new SessionID(FixVersions.BEGINSTRING_FIX44, venueId, traderId, Long.toHexString(token));
        // No log: a logon holds the key.
        LogFactory silent = new CompositeLogFactory(new LogFactory[0]);
        session = new DefaultSessionFactory(application, unused -> store, silent, MESSAGES).create(id, settings);
        session.setHeartBeatInterval(Integer.parseInt(Fields.first(logon, HeartBtInt.FIELD)));
        intervalMs = 1_000L * Integer.parseInt(Fields.first(logon, HeartBtInt.FIELD));
        session.setResponder(responder);
        state = SequenceSkip.stateOf(session);
        session.addStateListener(new SequenceSkip(state));
        sender = Reply.field(SenderCompID.FIELD, id.getSenderCompID());
        target = Reply.field(TargetCompID.FIELD, id.getTargetCompID());
    }

    /** A session message to the sender of this logon, which does not go through the library. */
    static Message sessionMessage(String type, String logon, int sequence) {
        Message message = MESSAGES.create(FixVersions.BEGINSTRING_FIX44, type);
        Message.Header header = message.getHeader();
        header.setString(BeginString.FIELD, FixVersions.BEGINSTRING_FIX44);
        header.setString(SenderCompID.FIELD, Fields.first(logon, TargetCompID.FIELD));
        header.setString(TargetCompID.FIELD, Fields.first(logon, SenderCompID.FIELD));
        header.setInt(MsgSeqNum.FIELD, sequence);
        header.setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime(), true);
        return message;
    }

    void passUsualOrdersTo(Orders taker) {
        orders = taker;
    }

    /** Takes a message that reached the socket no earlier than {@code arrivedNs}. */
    void receive(String text, long arrivedNs) {
        receivedMs = clock.steadyMs();
        waitingSinceMs = waits.sinceMs(text.length(), clock.steadyMsAt(arrivedNs), receivedMs);
        try {
            if (FixFramer.isGarbled(text) || !Parser.hasChecksum(text)) {
                // FIX has them ignored. The next message shows the gap, which is resent.
                garbled.skip(FixFramer.bytesOf(text));
                return;
            }
            if (!garbled.lets(text) || (calm && orders != null && takeIfUsual(text, orders))) {
                return;
            }
            if (!text.startsWith(FixFramer.BEGIN_STRING)) {
                logOut(WRONG_VERSION);
                return;
            }
            Message message = Parser.parse(text);
            if (!hasSequence(message)) {
                logOut("MsgSeqNum is missing or is not a number");
                return;
            }
            Corrections.apply(message);
            holdIfLogout(message);
            if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.LOGON)) {
                takeLogon(text, message);
            } else if (isWorthQueueing(message)) {
                noteIfEarly(message);
                allowForWait(message.getHeader());
                timed().next(message);
                settle();
            }
            if (message.getException() != null && Fields.endsInData(text)) {
                garbled.doubtWhatFollows();
            }
        } catch (Exception e) {
            throw new MalformedException(
                    "the FIX engine cannot take a message: " + e.getClass().getSimpleName());
        }
    }

    /** A later one than the first can reset the sequence numbers of a running session. The library is left nothing to refuse after that. */
    private void takeLogon(String text, Message message) throws Exception {
        try {
            Logon.check(text, waitingSinceMs, receivedMs);
        } catch (MalformedException e) {
            logOut(String.valueOf(e.getMessage()));
            return;
        }
        if (!Fields.first(text, SenderCompID.FIELD).equals(traderId)
                || !Fields.first(text, TargetCompID.FIELD).equals(venueId)) {
            logOut("SenderCompID and TargetCompID cannot change within a connection");
            return;
        }
        farSequence = 0;
        message.getHeader().setString(SendingTime.FIELD, Timestamps.text(receivedMs));
        timed().next(message);
        settle();
    }

    private static boolean hasSequence(Message message) {
        try {
            return message.getHeader().getInt(MsgSeqNum.FIELD) >= 0;
        } catch (FieldNotFound | FieldException malformed) {
            return false;
        }
    }

    /** Says why, and waits for no answer. */
    private void logOut(String cause) throws IOException {
        Reply logout = new Reply(MsgType.LOGOUT);
        logout.setString(Text.FIELD, cause);
        responder.send(numbered(logout));
        timed().disconnect(cause, false);
    }

    private boolean takeIfUsual(String text, Orders taker) throws IOException {
        UsualOrders.Order order = UsualOrders.read(text);
        try {
            if (order == null
                    || order.sequence() != store.getNextTargetMsgSeqNum()
                    || Math.abs(receivedMs - order.sentMs()) > HALF_MOST_AGE_MS
                    || !order.fields().is(SenderCompID.FIELD, traderId)
                    || !order.fields().is(TargetCompID.FIELD, venueId)) {
                return false;
            }
            taker.take(order.fields());
        } catch (FieldNotFound | IncorrectTagValue | UnsupportedMessageType e) {
            return false;
        }
        store.incrNextTargetMsgSeqNum();
        untoldReceivedMs = receivedMs;
        return true;
    }

    /** The sequence number of the trader's Logout, which waits for {@link #answerLogout}; or zero. */
    int logoutSequence() {
        return logoutSequence;
    }

    void answerLogout() {
        if (!session.isLogoutSent()) {
            timed().generateLogout();
        }
        try {
            timed().disconnect("logged out", false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Does what the library does with an application message of its own. Before the logon and after the logout the message is only
     * stored, for the trader to ask for.
     */
    void send(Reply reply) {
        untoldSentMs = clock.steadyMs();
        if (!calm) {
            tellTimes();
        }
        try {
            String text = numbered(reply);
            if (calm || (session.hasResponder() && session.isLoggedOn())) {
                responder.send(text);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String numbered(Reply reply) throws IOException {
        int sequence = store.getNextSenderMsgSeqNum();
        String text = reply.encode(sequence, sender, target, clock.wallMs());
        store.set(sequence, text);
        store.incrNextSenderMsgSeqNum();
        return text;
    }

    /** Sends a stored message again under a new sequence number. */
    void sendAgain(String stored) {
        Message message = parse(stored);
        message.getHeader().setBoolean(PossResend.FIELD, true);
        timed().send(message);
    }

    /** A stored message as it is resent under its own sequence number. */
    String asDuplicate(String stored) {
        return asDuplicate(parse(stored));
    }

    /** Stands for the messages from {@code first} to just before {@code end}. */
    String gapFill(int first, int end) {
        Message reset = sessionMessage(MsgType.SEQUENCE_RESET, logon, first);
        reset.setBoolean(GapFillFlag.FIELD, true);
        reset.setInt(NewSeqNo.FIELD, end);
        return asDuplicate(reset);
    }

    /** Its ID is the prefix and the number, which must be higher than any before. */
    void sendTestRequest(String prefix, long number) {
        waits.onQuestion(number, clock.steadyMs());
        sendTestRequest(prefix + number);
    }

    private void sendTestRequest(String id) {
        timed().generateTestRequest(id);
        settle();
    }

    /** Call it after each turn. See {@link Waits}. */
    boolean isTestRequestDue(boolean messagesWait) {
        return waits.isQuestionDue(messagesWait, clock.steadyMs());
    }

    boolean mayNeedTestRequest() {
        return waits.mayAsk(clock.steadyMs());
    }

    void onTestAnswer(long number) {
        waits.onAnswer(number);
    }

    boolean isLoggedOn() {
        return calm || session.isLoggedOn();
    }

    /** Sends heartbeats, and gives up on a silent trader. One whose {@code messagesWait} for their turn is not silent. */
    void tick(boolean messagesWait) {
        long nowMs = clock.steadyMs();
        if (messagesWait && nowMs - receivedMs >= intervalMs) {
            // The library cannot be told so, and sends no heartbeat once it has given up.
            if (session.isLoggedOn() && nowMs - beatMs >= intervalMs) {
                beatMs = nowMs;
                timed().generateHeartbeat();
                settle();
            }
            return;
        }
        try {
            timed().next();
            settle();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * When the time began to run for the message whose turn it is: at its arrival, or for a resend earlier by the time between its two
     * sendings.
     */
    long sinceNs(Inbound header) throws FieldNotFound {
        Long queuedMs = queuedSinceMs.isEmpty() ? null : queuedSinceMs.get(header.getInt(MsgSeqNum.FIELD));
        long sinceMs = waitingSinceMs - resendAgeMs(header);
        return clock.nanoTimeAt(queuedMs == null ? sinceMs : Math.min(queuedMs, sinceMs));
    }

    private static long resendAgeMs(Inbound header) throws FieldNotFound {
        if (!header.isSetField(OrigSendingTime.FIELD)) {
            return 0;
        }
        long ageMs = header.getTimeMs(SendingTime.FIELD) - header.getTimeMs(OrigSendingTime.FIELD);
        return Math.max(0, Math.min(ageMs, MOST_RESEND_AGE_MS));
    }

    void close() {
        try {
            calm = false;
            session.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Session timed() {
        clock.use();
        calm = false;
        tellTimes();
        return session;
    }

    private void tellTimes() {
        if (untoldReceivedMs != 0) {
            state.setLastReceivedTime(untoldReceivedMs);
            state.clearTestRequestCounter();
        }
        if (untoldSentMs != 0) {
            state.setLastSentTime(untoldSentMs);
        }
        untoldReceivedMs = 0;
        untoldSentMs = 0;
    }

    /** Call it once the library has returned. */
    private void settle() {
        if (!queuedSinceMs.isEmpty()) {
            queuedSinceMs.keySet().retainAll(state.getQueuedSeqNums());
        }
        calm = session.isLoggedOn()
                && session.hasResponder()
                && !state.isLogoutSent()
                && !state.isResendRequested()
                && state.getQueuedSeqNums().isEmpty();
    }

    private Message parse(String stored) {
        try {
            return MessageUtils.parse(session, stored);
        } catch (InvalidMessage e) {
            throw new IllegalStateException("a stored FIX message does not parse", e);
        }
    }

    /** An engine logs out if OrigSendingTime is the later one, as it could be once a clock has been set back. */
    private static String asDuplicate(Message message) {
        Message.Header header = message.getHeader();
        header.setBoolean(PossDupFlag.FIELD, true);
        String first = header.getOptionalString(SendingTime.FIELD).orElseThrow();
        header.setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime(), true);
        String now = header.getOptionalString(SendingTime.FIELD).orElseThrow();
        header.setString(OrigSendingTime.FIELD, first.compareTo(now) < 0 ? first : now);
        return message.toString();
    }

    private void noteIfEarly(Message message) {
        try {
            int sequence = message.getHeader().getInt(MsgSeqNum.FIELD);
            if (sequence > session.getExpectedTargetNum()) {
                queuedSinceMs.merge(sequence, waitingSinceMs - resendAgeMs(Inbound.of(message)), Math::min);
            }
        } catch (FieldNotFound | FieldException malformed) {
            // The library rejects it.
        }
    }

    /** The library judges a message's age at its turn, and ends the session for one of two minutes. */
    private void allowForWait(Message.Header header) {
        try {
            long sentMs = Timestamps.parse(SendingTime.FIELD, header.getString(SendingTime.FIELD));
            if (receivedMs - sentMs > HALF_MOST_AGE_MS) {
                header.setString(
                        SendingTime.FIELD, Timestamps.text(Math.min(receivedMs, sentMs + receivedMs - waitingSinceMs)));
            }
        } catch (FieldNotFound | FieldException malformed) {
            // The library rejects it.
        }
    }

    /** The library would answer at once, even across a gap. As a Heartbeat it only takes its turn. */
    private void holdIfLogout(Message message) throws FieldNotFound {
        Message.Header header = message.getHeader();
        if (session.isLoggedOn()
                && !session.isLogoutSent()
                && header.getString(MsgType.FIELD).equals(MsgType.LOGOUT)) {
            if (header.getInt(MsgSeqNum.FIELD) >= session.getExpectedTargetNum()) {
                logoutSequence = header.getInt(MsgSeqNum.FIELD);
            }
            header.setString(MsgType.FIELD, MsgType.HEARTBEAT);
            for (int field : new int[] {Text.FIELD, EncodedTextLen.FIELD, EncodedText.FIELD}) {
                message.removeField(field);
            }
        }
    }

    /** One message far ahead is enough to start a resend, which is open-ended and so brings the others again. */
    private boolean isWorthQueueing(Message message) throws FieldNotFound {
        int sequence = message.getHeader().getInt(MsgSeqNum.FIELD);
        int expected = session.getExpectedTargetNum();
        // A reset that is no gap fill counts whatever its number.
        if (sequence - expected <= QUEUED_SEQUENCES || Corrections.isReset(message, false)) {
            return true;
        }
        // Both sides may be waiting for a resend, so the trader's own request is always served.
        if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.RESEND_REQUEST)) {
            if (++farRequests > QUEUED_SEQUENCES) {
                throw new MalformedException("too many messages are far ahead of their turn");
            }
            return true;
        }
        if (farSequence >= expected) {
            return false;
        }
        farSequence = sequence;
        return true;
    }
}
