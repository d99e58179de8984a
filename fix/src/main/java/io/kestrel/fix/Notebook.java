package io.kestrel.fix;

import io.kestrel.gateway.session.Session;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A FIX session's state, kept as its account's notes in order management. Changes are saved together, one save at a
 * time, so a successor always finds the state of one moment.
 */
final class Notebook {
    private static final DirectBuffer REMOVED = new UnsafeBuffer(new byte[0]);
    private static final int KIND_BITS = 2;
    /** One more message, or a logon's replay, still fits in a call. */
    private static final int ROOMY_BYTES = 256 << 10;

    private static final int KEY_BYTES = 8;

    /** What a note holds. The order of the constants is the stored format. */
    enum Kind {
        CHECKPOINT,
        TICKET,
        MESSAGE
    }

    private final Session session;
    private final long token;
    private final Map<Long, DirectBuffer> changes = new LinkedHashMap<>();
    private final Map<Long, DirectBuffer> loaded = new TreeMap<>();
    private long changedBytes;
    private long begunSaves;
    private long finishedSaves;
    private boolean wanted;

    Notebook(Session session, long token) {
        this.session = session;
        this.token = token;
    }

    /** Reads every note, then passes on the last request of the session that wrote them. */
    void load(LongConsumer then) {
        loadAfter(0, then);
    }

    /** Hands over the loaded notes of one kind, in the order of their numbers. */
    void take(Kind kind, BiConsumer<Long, DirectBuffer> taker) {
        loaded.entrySet().removeIf(note -> {
            long number = note.getKey() >>> KIND_BITS;
            boolean match = key(kind, number) == note.getKey();
            if (match) {
                taker.accept(number, note.getValue());
            }
            return match;
        });
    }

    void put(Kind kind, long number, DirectBuffer value) {
        changes.put(key(kind, number), value);
        changedBytes += KEY_BYTES + value.capacity();
    }

    void remove(Kind kind, long number) {
        put(kind, number, REMOVED);
    }

    boolean hasRoom() {
        return changedBytes < ROOMY_BYTES;
    }

    /** Asks for a save of the state as it is now, and returns the number that {@link #isSaved} will know it by. */
    long nextSave() {
        wanted = true;
        return begunSaves + 1;
    }

    boolean isSaved(long save) {
        return save <= finishedSaves;
    }

    boolean isSaveDue() {
        return begunSaves == finishedSaves && (wanted || !changes.isEmpty());
    }

    void save(Runnable then) {
        List<Note> notes = new ArrayList<>(changes.size());
        changes.forEach((key, value) -> notes.add(new Note(key, value)));
        changes.clear();
        changedBytes = 0;
        wanted = false;
        begunSaves++;
        session.call(new OmsCall.StoreNotes(session.account(), token, notes), reply -> {
            if (!(reply instanceof OmsReply.Failed)) {
                finishedSaves++;
                then.run();
            } else {
                session.close(CloseCause.UNAVAILABLE, "cannot save the FIX session: " + reply);
            }
        });
    }

    private void loadAfter(long key, LongConsumer then) {
        session.call(new OmsCall.GetNotes(session.account(), key), reply -> {
            if (!(reply instanceof OmsReply.Notes page)) {
                session.close(CloseCause.UNAVAILABLE, "cannot load the FIX session: " + reply);
            } else if (page.notes().isEmpty()) {
                then.accept(page.writersLastRequest());
            } else {
                page.notes().forEach(note -> loaded.put(note.key(), Writer.copyOf(note.value())));
                loadAfter(page.notes().get(page.notes().size() - 1).key(), then);
            }
        });
    }

    @SuppressWarnings("EnumOrdinal")
    private static long key(Kind kind, long number) {
        return (number << KIND_BITS) | (kind.ordinal() + 1);
    }
}
