package io.kestrel.fix;

import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** One account's notes, answered at once unless it {@link #delaysSaves}. */
final class FakeKeeper implements SessionNotes.Keeper {
    static final long CAPACITY_BYTES = 1 << 30;

    final SessionRoom room = new SessionRoom(new MemoryPool(CAPACITY_BYTES));
    long freeBytes = CAPACITY_BYTES;
    long writtenBytes;
    boolean upgraded;
    boolean dropCopy;
    boolean delaysSaves;
    private final List<Runnable> unfinishedSaves = new ArrayList<>();
    private final Map<Long, Note> memosOnTheirWay = new HashMap<>();

    private final NavigableMap<Long, DirectBuffer> notes = new TreeMap<>();

    /** What the next logon finds. */
    SessionNotes load() {
        unfinishedSaves.clear();
        memosOnTheirWay.clear();
        SessionNotes sessionNotes = new SessionNotes(this, room, 1, 1);
        sessionNotes.load(lastRequest -> {});
        return sessionNotes;
    }

    long storedBytes() {
        return notes.values().stream()
                .mapToLong(value -> (long) value.capacity() + SessionNotes.NOTE_OVERHEAD_BYTES)
                .sum();
    }

    int count(SessionNotes.Kind kind) {
        List<Long> numbers = new ArrayList<>();
        load().take(kind, (number, value) -> numbers.add(number));
        return numbers.size();
    }

    void finishSave() {
        if (!unfinishedSaves.isEmpty()) {
            unfinishedSaves.remove(0).run();
        }
    }

    void onSubmitted(Request request) {
        if (request.memo != null) {
            Writer item = new Writer();
            Submission.request(item, 1, request);
            memosOnTheirWay.put(
                    request.number, new Note(new Reader().wrap(request.memo).varint(), item.view()));
        }
    }

    void onApplied(long request) {
        Note memo = memosOnTheirWay.remove(request);
        if (memo != null) {
            notes.merge(
                    memo.key(),
                    memo.value(),
                    (old, added) -> new Writer().bytes(old).bytes(added).view());
        }
    }

    @Override
    public boolean takesMemos() {
        return upgraded;
    }

    @Override
    public boolean isDropCopy() {
        return dropCopy;
    }

    @Override
    public void call(OmsCall call, Consumer<OmsReply> answer) {
        if (call instanceof OmsCall.StoreNotes store) {
            writtenBytes += OmsCall.CODEC.encode(store).capacity();
            unfinishedSaves.add(() -> {
                store.notes()
                        .forEach(note -> notes.compute(
                                note.key(), (key, old) -> note.value().capacity() == 0 ? null : note.value()));
                answer.accept(new OmsReply.NotesStored(freeBytes, CAPACITY_BYTES));
            });
            if (!delaysSaves) {
                finishSave();
            }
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
