package io.kestrel.fix;

import io.kestrel.client.ReportCursor;
import io.kestrel.protocol.Codec;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.field.MsgType;

/**
 * The engine's sequence numbers and sent messages, and the last report that they cover, in a notebook.
 *
 * <p>Messages are filed under an index that, unlike their sequence number, goes on through a reset. Those that the
 * trader has not confirmed outlive the reset as leftovers, to be sent again.
 */
final class SessionStore implements MessageStore {
    /** Reports wait while this many messages are unconfirmed. Beyond twice as many the oldest are dropped. */
    static final int MAX_UNCONFIRMED = 65_536;
    /** For a trader who loses its own last messages. */
    private static final int KEPT_AFTER_CONFIRMATION = 1_000;

    private static final int FORMAT = 1;
    private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

    private record Checkpoint(
            int format,
            long indexBase,
            int nextSent,
            int nextReceived,
            long confirmedIndex,
            ReportCursor reports,
            long localExecutions) {}

    private final Notebook notebook;
    private final NavigableMap<Long, String> confirmed = new TreeMap<>();
    private final NavigableMap<Long, String> unconfirmed = new TreeMap<>();
    private long indexBase;
    private int nextSent = 1;
    private int nextReceived = 1;
    private long confirmedIndex;
    private ReportCursor reports;
    private long savedReport;
    private long localExecutions;

    /** {@code fresh} is where reports start for an account that has never used FIX. */
    SessionStore(Notebook notebook, ReportCursor fresh) {
        this.notebook = notebook;
        this.reports = fresh;
        notebook.take(Notebook.Kind.CHECKPOINT, (number, bytes) -> restore(CODEC.decode(bytes)));
        notebook.take(
                Notebook.Kind.MESSAGE,
                (index, bytes) -> (index <= confirmedIndex && index > indexBase ? confirmed : unconfirmed)
                        .put(index, bytes.getStringWithoutLengthUtf8(0, bytes.capacity())));
        savedReport = reports.lastReport();
    }

    ReportCursor reports() {
        return reports;
    }

    /** Every report through this one has been turned into its message. */
    void cover(ReportCursor cursor) {
        reports = cursor;
    }

    /** A successor would start after this report, or a later one. */
    long savedReport() {
        return savedReport;
    }

    /** Numbers the execution reports that no numbered report has caused. */
    long nextLocalExecution() {
        return ++localExecutions;
    }

    void save(Runnable then) {
        Checkpoint now =
                new Checkpoint(FORMAT, indexBase, nextSent, nextReceived, confirmedIndex, reports, localExecutions);
        notebook.put(Notebook.Kind.CHECKPOINT, 0, CODEC.encode(now));
        notebook.save(() -> {
            savedReport = now.reports.lastReport();
            then.run();
        });
    }

    long lastIndex() {
        return indexBase + nextSent - 1;
    }

    int unconfirmed() {
        return unconfirmed.size();
    }

    /** The trader has processed every message through this index. */
    void confirm(long index) {
        if (index <= Math.max(confirmedIndex, indexBase) || index > lastIndex()) {
            return;
        }
        confirmedIndex = index;
        Map<Long, String> read = unconfirmed.subMap(indexBase, false, index, true);
        confirmed.putAll(read);
        read.clear();
        trim(confirmed, KEPT_AFTER_CONFIRMATION);
        notebook.nextSave();
    }

    boolean hasLeftover() {
        return !unconfirmed.isEmpty() && unconfirmed.firstKey() <= indexBase;
    }

    String takeLeftover() {
        Map.Entry<Long, String> oldest = unconfirmed.pollFirstEntry();
        notebook.remove(Notebook.Kind.MESSAGE, oldest.getKey());
        return oldest.getValue();
    }

    @Override
    public boolean set(int sequence, String message) {
        // The engine fills the gaps that session messages leave.
        String type = MessageUtils.getStringField(message, MsgType.FIELD);
        if (!MessageUtils.isAdminMessage(type)) {
            unconfirmed.put(indexBase + sequence, message);
            notebook.put(
                    Notebook.Kind.MESSAGE,
                    indexBase + sequence,
                    new UnsafeBuffer(message.getBytes(StandardCharsets.UTF_8)));
            trim(unconfirmed, 2 * MAX_UNCONFIRMED);
        }
        return true;
    }

    @Override
    public void get(int first, int last, Collection<String> into) {
        if (first <= last && last > 0) {
            long after = indexBase + Math.max(first, 1) - 1;
            into.addAll(confirmed.subMap(after, false, indexBase + last, true).values());
            into.addAll(unconfirmed.subMap(after, false, indexBase + last, true).values());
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
        trim(confirmed, 0);
        indexBase = lastIndex();
        nextSent = 1;
        nextReceived = 1;
    }

    @Override
    public void refresh() {}

    private void restore(Checkpoint saved) {
        if (saved.format != FORMAT) {
            throw new IllegalStateException(
                    "a FIX session is stored in format " + saved.format + "; upgrade this gateway");
        }
        indexBase = saved.indexBase;
        nextSent = saved.nextSent;
        nextReceived = saved.nextReceived;
        confirmedIndex = saved.confirmedIndex;
        reports = saved.reports;
        localExecutions = saved.localExecutions;
    }

    private void trim(NavigableMap<Long, String> messages, int kept) {
        while (messages.size() > kept) {
            notebook.remove(Notebook.Kind.MESSAGE, messages.pollFirstEntry().getKey());
        }
    }
}
