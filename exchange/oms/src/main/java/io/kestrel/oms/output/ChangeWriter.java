package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.AuditEntry;
import io.kestrel.protocol.Streams;
import io.kestrel.state.LongArray;
import io.kestrel.stream.Outbox;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes the changes stream, and keeps each message within a stream's limit. */
public final class ChangeWriter {
    private static final int BY_BYTES = 48;
    private static final int ACTION_BYTES = 170;

    private static final int MATCHING_GROUP = 0;
    private static final int RESULT_ID = 1;

    private final Outbox changes;
    private final Outbox trades;
    private final LongArray dateIsAGuess;

    /**
     * The last fill that is in another group's trades and has yet to be marked, if its matching group is not zero. The mark
     * waits until something else is applied, so that one serves a whole run of a matching group's results.
     */
    private final LongArray unmarked;

    public ChangeWriter(OmsState state, Outbox changes, Outbox trades) {
        this.changes = changes;
        this.trades = trades;
        dateIsAGuess = state.dateIsAGuess;
        unmarked = state.sinceRules3.array(2);
    }

    /** A change that has been applied, and what it did. */
    public void write(AuditEntry entry, List<Change.Event> effects) {
        Change.Event head = new Change.Operated(cut(entry.by().subject(), BY_BYTES), cut(entry.action(), ACTION_BYTES));
        write(entry.timeMs(), entry.number(), head);
        effects.forEach(effect -> write(entry.timeMs(), entry.number(), effect));
    }

    void write(long timeMs, long number, Change.Event event) {
        write(timeMs, number, event, List.of());
    }

    void write(long timeMs, long number, Change.Event event, List<Change.Mark> marks) {
        markMakerFills(timeMs);
        // Without marks the bytes are those of the second rules, whose listings have a second section.
        int version = marks.isEmpty() ? 2 : 3;
        if (version == 3 && marks.get(0) instanceof Change.Closed closed && closed.basis() != Change.Basis.READER) {
            version = 6;
        }
        if (event instanceof Change.Transferred moved && !moved.reversal().isEmpty()) {
            version = moved.reversal().get(0).bust().auction() ? 6 : 5;
        }
        boolean guessed = dateIsAGuess.get(0) != 0;
        if (guessed || (event instanceof Change.OpeningStarted started && started.cutoffLines() > 0)) {
            version = 7;
        }
        Change.CODEC.write(
                new Change(timeMs, trades.lastId(), number, event, marks, guessed), changes.begin(), version);
        changes.end();
    }

    /** Only under the third rules. */
    void mark(long timeMs, Change.Mark mark) {
        String action = mark instanceof Change.Settled settled
                ? "settled " + Streams.results(settled.matchingGroup()) + " through " + settled.resultId()
                : mark instanceof Change.Closed closed ? actionOf(closed) : "began marks";
        write(timeMs, 0, new Change.Operated("oms", action), List.of(mark));
    }

    private static String actionOf(Change.Closed closed) {
        return closed.basis() == Change.Basis.RETURN ? "saw the clocks come back" : "closed the days so far";
    }

    /** The maker's side of a fill has been settled, and another group publishes the trade. Only under the third rules. */
    public void onMakerFill(int matchingGroup, long resultId) {
        unmarked.set(MATCHING_GROUP, matchingGroup);
        unmarked.set(RESULT_ID, resultId);
    }

    public void beforeResults(int matchingGroup, long timeMs) {
        if (unmarked.get(MATCHING_GROUP) != matchingGroup) {
            markMakerFills(timeMs);
        }
    }

    OmsReply.DaysClosed ends() {
        return new OmsReply.DaysClosed(changes.lastId(), trades.lastId());
    }

    private void markMakerFills(long timeMs) {
        int matchingGroup = (int) unmarked.get(MATCHING_GROUP);
        if (matchingGroup != 0) {
            forgetMakerFills();
            mark(timeMs, new Change.Settled(matchingGroup, unmarked.get(RESULT_ID)));
        }
    }

    /** For an opening, which says itself how far the group has settled. */
    void forgetMakerFills() {
        if (unmarked.get(MATCHING_GROUP) != 0) {
            unmarked.set(MATCHING_GROUP, 0);
        }
    }

    /** No key that can be issued has a subject that is cut short. */
    public static Change.Revoked revoked(Identity key) {
        return new Change.Revoked(new Identity(key.scope(), cut(key.subject(), Change.MAX_NAME_BYTES), key.serial()));
    }

    private static String cut(String text, int maxBytes) {
        CharBuffer chars = CharBuffer.wrap(text);
        StandardCharsets.UTF_8.newEncoder().encode(chars, ByteBuffer.allocate(maxBytes), true);
        return text.substring(0, chars.position());
    }
}
