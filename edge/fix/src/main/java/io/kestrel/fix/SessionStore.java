package io.kestrel.fix;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.Point;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.Since;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.PossResend;

/**
 * The engine's sequence numbers and sent messages, and the last report that they cover, in the session's notes.
 *
 * <p>Messages are filed under an index that, unlike their sequence number, goes on through a reset. Those that the
 * trader has not confirmed outlive the reset as leftovers, to be sent again.
 */
final class SessionStore implements MessageStore {
    /**
     * The messages of this many reports may leave before they are saved. A successor turns as many into messages again
     * before it answers the logon, which gives them the same sequence numbers.
     */
    static final int REPORTS_AHEAD = 256;

    /** Reports wait while this many messages are unconfirmed, however much room there is. */
    private static final int MAX_UNCONFIRMED = 65_536;
    /** For a trader who loses its own last messages. */
    private static final int KEPT_AFTER_CONFIRMATION = 1_000;

    private static final int FIRST_FORMAT = 1;
    /** With {@link Memos} and pages of {@link UnconfirmedMessages} messages, which a gateway of 0.4.0 would overlook. */
    private static final int FORMAT = 2;

    private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

    /** If it is {@code full}, nothing is sent ahead of it, so that logons cannot add to what is unconfirmed, or overtake leftovers. */
    private record Checkpoint(
            int format,
            long indexBase,
            int nextSent,
            int nextReceived,
            long confirmedIndex,
            ReportCursor reports,
            long localExecutions,
            @Since(2) boolean full,
            @Since(3) int firstSinceRestore,
            @Since(3) Handover handover,
            @Since(3) Point snapshot,
            @Since(4) long lastRequest) {
        long lastReportAhead() {
            return reports.lastReport() + (full ? 0 : REPORTS_AHEAD);
        }
    }

    /** Takes a range of sequence numbers that the trader has asked for. */
    interface Resender {
        void resend(int first, int last);
    }

    final FinishedRecords confirmed;
    /** Goes with each checkpoint. */
    Handover handover = Handover.OF_NEW_SESSION;

    /** That of the latest snapshot. Its statuses may still be owed when the connection ends. */
    Point snapshot = Point.START;
    /** The last that had been given a ticket. */
    long lastRequest;

    private final SessionNotes sessionNotes;
    private final SessionRoom room;
    private final Resender resender;
    private final UnconfirmedMessages unconfirmed;
    /** The unconfirmed rejects and status replies. They cannot wait as reports do, so they are what is dropped. */
    private final ArrayDeque<Long> answers = new ArrayDeque<>();

    /** The indexes of the unconfirmed messages from before the last reset, in the order in which they were first sent. */
    private final ArrayDeque<Long> leftovers = new ArrayDeque<>();

    private boolean answering;
    private int format = FIRST_FORMAT;
    /** The save that has the latest answer, and the present format. */
    private long answersSave;

    private long droppedBytes;
    private long indexBase;
    private int nextSent = 1;
    private int nextReceived = 1;
    private int firstSinceRestore;
    private long confirmedIndex;
    private ReportCursor reports;
    private long lastReportAhead;
    private long savedReport;
    private long localExecutions;

    /**
     * {@code fresh} is where reports start for an account that has never used FIX. Once its numbers have leapt, a session
     * without a checkpoint may be one that was lost, so it starts before the leap like any other that a restore has hit.
     */
    SessionStore(SessionNotes sessionNotes, SessionRoom room, ReportCursor fresh, Resender resender) {
        this.sessionNotes = sessionNotes;
        this.room = room;
        this.resender = resender;
        this.reports =
                (Eras.hasLeapt(0, fresh.lastReport()) && !sessionNotes.isDropCopy()) ? new ReportCursor(0, 0) : fresh;
        this.lastReportAhead = reports.lastReport() + REPORTS_AHEAD;
        sessionNotes.take(SessionNotes.Kind.CHECKPOINT, (number, bytes) -> restore(CODEC.decode(bytes)));
        unconfirmed = new UnconfirmedMessages(sessionNotes);
        confirmed = new FinishedRecords(
                sessionNotes,
                SessionNotes.Kind.MESSAGE,
                SessionNotes.Kind.MESSAGE_PAGE,
                () -> KEPT_AFTER_CONFIRMATION,
                message -> new int[0]);
        sessionNotes.take(SessionNotes.Kind.MESSAGE, (index, message) -> {
            if (index <= confirmedIndex && index > indexBase) {
                confirmed.adopt(index, Pages.toArray(message));
            } else {
                unconfirmed.adopt(index, Pages.toArray(message));
            }
        });
        lineUpLeftovers();
        // A restore takes this counter back, while report numbers leap.
        localExecutions = Math.max(localExecutions, fresh.lastReport());
    }

    static String textOf(DirectBuffer message) {
        return message.getStringWithoutLengthUtf8(0, message.capacity());
    }

    ReportCursor reports() {
        return reports;
    }

    /** Every report through this one has been turned into its message. */
    void cover(ReportCursor cursor) {
        reports = cursor;
    }

    /** A successor would replay the reports through this one, or have their messages. */
    long lastReportAhead() {
        return lastReportAhead;
    }

    /** Whether fewer than so many further reports could go ahead of the latest save, even once it is finished. */
    boolean isRunningOutOfReports(int left) {
        return reports.lastReport() - savedReport > REPORTS_AHEAD - left;
    }

    /** Numbers the execution reports that no numbered report has caused. */
    long nextLocalExecution() {
        return ++localExecutions;
    }

    /**
     * The save after which a request with a memo may leave. Its memo tells a successor that all earlier messages were received, so
     * their answers must be saved first.
     */
    long saveBeforeMemos() {
        return answersSave;
    }

    boolean takesMemos() {
        return format == FORMAT && sessionNotes.isLazy();
    }

    void save(Runnable then) {
        if (format != FORMAT && sessionNotes.takesMemos()) {
            format = FORMAT;
            answersSave = sessionNotes.nextSave();
        }
        Checkpoint now = new Checkpoint(
                format,
                indexBase,
                nextSent,
                nextReceived,
                confirmedIndex,
                reports,
                localExecutions,
                !hasRoomForReports() || hasLeftover(),
                firstSinceRestore,
                handover,
                snapshot,
                lastRequest);
        savedReport = reports.lastReport();
        // A successor may find this checkpoint before it is known to be saved.
        lastReportAhead = Math.min(lastReportAhead, now.lastReportAhead());
        sessionNotes.put(SessionNotes.Kind.CHECKPOINT, 0, CODEC.encode(now));
        sessionNotes.save(() -> {
            lastReportAhead = now.lastReportAhead();
            then.run();
        });
    }

    long lastIndex() {
        return indexOf(nextSent - 1);
    }

    long indexOf(int sequence) {
        return indexBase + sequence;
    }

    /** The trader's first logon since a restore has this sequence number. */
    void onRestore(int logonSequence) {
        firstSinceRestore = logonSequence;
    }

    /** Whether a restore may have taken away what became of the trader's message of this number. */
    boolean precedesRestore(int sequence) {
        return sequence < firstSinceRestore;
    }

    int unconfirmedMessages() {
        return unconfirmed.size();
    }

    boolean isAllConfirmed() {
        return unconfirmed.size() == 0;
    }

    /** Whether a message since the last reset and before this index is unconfirmed. */
    boolean hasUnconfirmedBefore(long index) {
        return unconfirmed.firstAfter(indexBase) < index;
    }

    long unconfirmedBytes() {
        return unconfirmed.bytes();
    }

    /** What this connection has given up without a confirmation. */
    long droppedBytes() {
        return droppedBytes;
    }

    /** Reports may fill half of the room, and answers the rest. */
    boolean hasRoomForReports() {
        return unconfirmed.size() < MAX_UNCONFIRMED && unconfirmedBytes() < room.forMessagesBytes() / 2;
    }

    /** For a session that has gone quiet. */
    void rest() {
        unconfirmed.rest();
    }

    /** What is sent during {@code taker} answers a message of the trader's. */
    void answer(Runnable taker) {
        answering = true;
        taker.run();
        answering = false;
    }

    /** Up to a page of the stored messages that follow this index. */
    List<Note> after(long index) {
        List<Note> page = confirmed.after(index);
        return !page.isEmpty() ? page : unconfirmed.after(index);
    }

    /** The trader has processed every message through this index. */
    void confirm(long index) {
        if (index <= Math.max(confirmedIndex, indexBase) || index > lastIndex()) {
            return;
        }
        confirmedIndex = index;
        unconfirmed.moveTo(confirmed, indexBase, index);
        while (!answers.isEmpty() && answers.element() <= index) {
            answers.remove();
        }
        sessionNotes.nextSave();
    }

    boolean hasLeftover() {
        return !leftovers.isEmpty();
    }

    /** Empty for a Reject, which names a sequence number that now means another message. */
    Optional<String> takeLeftover() {
        String message = new String(drop(leftovers.remove()), StandardCharsets.UTF_8);
        return Optional.of(message).filter(text -> !typeOf(text).equals(MsgType.REJECT));
    }

    @Override
    public boolean set(int sequence, String message) {
        if (answering) {
            answersSave = sessionNotes.nextSave();
        }
        // The engine fills the gaps that session messages leave. A Reject is a request's only answer.
        String type = typeOf(message);
        // Sent again, a state might no longer be true.
        boolean isState = type.equals(MsgType.SECURITY_STATUS) || type.equals(MsgType.TRADING_SESSION_STATUS);
        if (isState || (MessageUtils.isAdminMessage(type) && !type.equals(MsgType.REJECT))) {
            return true;
        }
        unconfirmed.add(indexOf(sequence), message, format == FORMAT && !answering);
        boolean tooMany = unconfirmed.size() > 2 * MAX_UNCONFIRMED;
        if (answering) {
            answers.add(indexOf(sequence));
            if (tooMany || unconfirmedBytes() > room.forMessagesBytes() || (room.isGroupFull() && answers.size() > 1)) {
                drop(answers.remove());
            }
        } else if (tooMany) {
            drop(
                    !answers.isEmpty()
                            ? answers.remove()
                            : hasLeftover() ? leftovers.remove() : unconfirmed.firstAfter(0));
        }
        return true;
    }

    /** Gives the library nothing, so that a {@link Resend} can do the work over several turns. */
    @Override
    public void get(int first, int last, Collection<String> into) {
        if (Math.max(first, 1) <= last) {
            resender.resend(Math.max(first, 1), last);
        }
    }

    @Override
    public int getNextSenderMsgSeqNum() {
        return nextSent;
    }

    @Override
    public int getNextTargetMsgSeqNum() {
        return nextReceived;
    }

    @Override
    public void setNextSenderMsgSeqNum(int next) {
        nextSent = next;
    }

    @Override
    public void setNextTargetMsgSeqNum(int next) {
        nextReceived = next;
    }

    @Override
    public void incrNextSenderMsgSeqNum() {
        nextSent = Math.incrementExact(nextSent);
    }

    @Override
    public void incrNextTargetMsgSeqNum() {
        nextReceived = Math.incrementExact(nextReceived);
    }

    /** The session never ends by the clock, so its age does not matter. */
    @Override
    @SuppressWarnings("JavaUtilDate")
    public Date getCreationTime() {
        return new Date();
    }

    @Override
    public void reset() {
        confirmed.clear();
        answers.clear();
        indexBase = lastIndex();
        nextSent = 1;
        nextReceived = 1;
        firstSinceRestore = 0;
        lineUpLeftovers();
    }

    @Override
    public void refresh() {}

    private void restore(Checkpoint saved) {
        if (saved.format != FORMAT && saved.format != FIRST_FORMAT) {
            throw new MalformedException("it is stored in format " + saved.format + "; upgrade this gateway");
        }
        format = saved.format;
        lastRequest = saved.lastRequest;
        indexBase = saved.indexBase;
        nextSent = saved.nextSent;
        nextReceived = saved.nextReceived;
        confirmedIndex = saved.confirmedIndex;
        reports = saved.reports;
        localExecutions = saved.localExecutions;
        lastReportAhead = saved.lastReportAhead();
        firstSinceRestore = saved.firstSinceRestore;
        handover = saved.handover;
        snapshot = saved.snapshot;
    }

    /**
     * Repeats are always taken from the front. So they come before whatever has never been repeated, and those since the
     * latest reset before those since an earlier one.
     */
    private void lineUpLeftovers() {
        NavigableMap<Long, List<Long>> repeatsByBase = new TreeMap<>();
        unconfirmed.forEachThrough(indexBase, stored -> {
            long index = stored.key();
            String message = textOf(stored.value());
            long base = Fields.first(message, PossResend.FIELD).equals("Y")
                    ? index - Integer.parseInt(Fields.first(message, MsgSeqNum.FIELD))
                    : -1;
            repeatsByBase.computeIfAbsent(base, unused -> new ArrayList<>()).add(index);
        });
        leftovers.clear();
        repeatsByBase.descendingMap().values().forEach(leftovers::addAll);
    }

    private static String typeOf(String message) {
        return Fields.first(message, MsgType.FIELD);
    }

    private byte[] drop(long index) {
        long before = unconfirmed.bytes();
        byte[] message = unconfirmed.remove(index);
        droppedBytes += before - unconfirmed.bytes();
        return message;
    }
}
