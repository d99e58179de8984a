package io.kestrel.fix;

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
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A FIX session's state, kept as its account's notes in order management. Changes are saved together, one save at a
 * time, so a successor always finds the state of one moment. While it {@link #isLazy}, a change that nothing waits for causes no save.
 */
final class SessionNotes {
    /** About what a note costs beyond its bytes, here and in order management. */
    static final int NOTE_OVERHEAD_BYTES = 128;

    private static final DirectBuffer REMOVED = new UnsafeBuffer(new byte[0]);
    /** One more message, or a logon's replay, still fits in a call. */
    private static final int ROOMY_BYTES = 256 << 10;

    /** A little over the second after which a session with reports asks for a confirmation, which saves it. */
    private static final int MOST_UNSAVED_TICKS = 6;

    private static final int KEY_BYTES = 8;
    private static final long DROP_COPY_BYTES = 1L << 30;

    /** What a note holds. Its key is its number followed by the kind's code, of so many bits. */
    enum Kind {
        CHECKPOINT(1, 4),
        // 0.4.0 takes these two for later checkpoints, so the first one's format must turn it away.
        UNCONFIRMED_PAGE(9, 4),
        MEMOS(5, 3),
        TICKET(2, 2),
        MESSAGE(3, 2),
        TICKET_PAGE(0, 3),
        MESSAGE_PAGE(4, 3);

        private final int code;
        private final int bits;

        Kind(int code, int bits) {
            this.code = code;
            this.bits = bits;
        }
    }

    /** The way to the account's group. */
    interface Keeper {
        /** The answer does not come if the session ends first. */
        void call(OmsCall call, Consumer<OmsReply> answer);

        /** Ends the session. */
        void fail(String cause);

        /** Whether the session only watches, so that nothing of it outlasts its connection. */
        default boolean isDropCopy() {
            return false;
        }

        /** Whether requests may carry {@link Memos} and client order IDs. */
        boolean takesMemos();
    }

    private final Keeper keeper;
    private final SessionRoom room;
    private final int account;
    private final long token;
    private final Map<Long, DirectBuffer> changes = new LinkedHashMap<>();
    private final Map<Long, DirectBuffer> loaded = new TreeMap<>();
    private final List<Runnable> writers = new ArrayList<>();
    private long changedBytes;
    private long tickedBytes;
    private int unsavedTicks;
    private long begunSaves;
    private long finishedSaves;
    private boolean wanted;

    SessionNotes(Keeper keeper, SessionRoom room, int account, long token) {
        this.keeper = keeper;
        this.room = room;
        this.account = account;
        this.token = token;
    }

    boolean isDropCopy() {
        return keeper.isDropCopy();
    }

    boolean takesMemos() {
        return keeper.takesMemos();
    }

    boolean isLazy() {
        return room.isAmple() && takesMemos();
    }

    /** What a keeper answers that keeps nothing. */
    static OmsReply answerOfNoKeeper(OmsCall call) {
        return call instanceof OmsCall.GetNotes
                ? new OmsReply.Notes(List.of(), 0)
                : new OmsReply.NotesStored(DROP_COPY_BYTES, DROP_COPY_BYTES);
    }

    /** Reads every note, then passes on the last request of the session that wrote them. */
    void load(LongConsumer then) {
        loadAfter(0, 0, then);
    }

    /** Hands over the loaded notes of one kind, in the order of their numbers. */
    void take(Kind kind, BiConsumer<Long, DirectBuffer> taker) {
        loaded.entrySet().removeIf(note -> {
            long number = note.getKey() >>> kind.bits;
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

    /** The writer then puts what it has held back. */
    void beforeEachSave(Runnable writer) {
        writers.add(writer);
    }

    /** Counts a note of at most this length, which a writer holds back. */
    void expect(int length) {
        changedBytes += KEY_BYTES + length;
    }

    /** Asks for a save of changes that have stopped, or are old. Returns whether nothing has happened since the last tick. */
    boolean tick() {
        boolean quiet = changedBytes == tickedBytes;
        wanted |= changedBytes > 0 && (quiet || ++unsavedTicks > MOST_UNSAVED_TICKS);
        tickedBytes = changedBytes;
        return quiet;
    }

    long unsavedBytes() {
        return changedBytes;
    }

    boolean hasRoom() {
        return changedBytes < ROOMY_BYTES;
    }

    /** Asks for a save of the state as it is now, and returns the number that {@link #isSaved} will know it by. */
    long nextSave() {
        wanted = true;
        return comingSave();
    }

    /** The same number, without asking. */
    long comingSave() {
        return begunSaves + 1;
    }

    /** The save after which nothing that has changed so far is unsaved. It is asked for if need be. */
    long saveOfChanges() {
        return changedBytes > 0 ? nextSave() : begunSaves;
    }

    boolean isSaved(long save) {
        return save <= finishedSaves;
    }

    boolean isSaveDue() {
        return begunSaves == finishedSaves && (wanted || changedBytes > (isLazy() ? ROOMY_BYTES / 2 : 0));
    }

    void save(Runnable then) {
        writers.forEach(Runnable::run);
        List<Note> notes = new ArrayList<>(changes.size());
        changes.forEach((key, value) -> notes.add(new Note(key, value)));
        changes.clear();
        changedBytes = 0;
        tickedBytes = -1;
        unsavedTicks = 0;
        wanted = false;
        begunSaves++;
        keeper.call(new OmsCall.StoreNotes(account, token, notes), reply -> {
            if (reply instanceof OmsReply.NotesStored stored) {
                room.onStored(stored);
                finishedSaves++;
                then.run();
            } else {
                keeper.fail("cannot save the FIX session: " + reply);
            }
        });
    }

    private void loadAfter(long key, long heldBytes, LongConsumer then) {
        if (!room.canLoad(heldBytes)) {
            keeper.fail("cannot load the FIX session: this gateway's memory for sessions is full");
            return;
        }
        keeper.call(new OmsCall.GetNotes(account, key), reply -> {
            if (!(reply instanceof OmsReply.Notes page)) {
                keeper.fail("cannot load the FIX session: " + reply);
            } else if (page.notes().isEmpty()) {
                then.accept(page.writersLastRequest());
            } else {
                long bytes = heldBytes;
                for (Note note : page.notes()) {
                    loaded.put(note.key(), Writer.copyOf(note.value()));
                    bytes += note.value().capacity() + Tickets.TICKET_BYTES;
                }
                loadAfter(page.notes().get(page.notes().size() - 1).key(), bytes, then);
            }
        });
    }

    static long key(Kind kind, long number) {
        return (number << kind.bits) | kind.code;
    }
}
