package io.kestrel.fix;

import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** One account's notes, answered at once. */
final class FakeKeeper implements Notebook.Keeper {
    static final long CAPACITY_BYTES = 1 << 30;

    final SessionRoom room = new SessionRoom(new MemoryPool(CAPACITY_BYTES));
    long freeBytes = CAPACITY_BYTES;

    private final NavigableMap<Long, DirectBuffer> notes = new TreeMap<>();

    /** What the next logon finds. */
    Notebook load() {
        Notebook notebook = new Notebook(this, room, 1, 1);
        notebook.load(lastRequest -> {});
        return notebook;
    }

    long storedBytes() {
        return notes.values().stream()
                .mapToLong(value -> (long) value.capacity() + Notebook.NOTE_OVERHEAD_BYTES)
                .sum();
    }

    @Override
    public void call(OmsCall call, Consumer<OmsReply> answer) {
        if (call instanceof OmsCall.StoreNotes store) {
            store.notes()
                    .forEach(note -> notes.compute(
                            note.key(), (key, old) -> note.value().capacity() == 0 ? null : note.value()));
            answer.accept(new OmsReply.NotesStored(freeBytes, CAPACITY_BYTES));
        } else {
            answer.accept(new OmsReply.Notes(
                    notes.tailMap(((OmsCall.GetNotes) call).afterKey(), false).entrySet().stream()
                            .map(note -> new Note(note.getKey(), note.getValue()))
                            .toList(),
                    0));
        }
    }

    @Override
    public void fail(String cause) {
        throw new AssertionError(cause);
    }
}
