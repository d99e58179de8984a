package io.kestrel.fix;

import io.kestrel.protocol.Note;
import java.util.List;

/** The answer to one ResendRequest, made a page at a time. The library would make all of it in one call. */
final class Resend {
    private final SessionStore store;
    private final Engine engine;
    private final long indexBase;
    private final int last;
    private int next;

    Resend(SessionStore store, Engine engine, int first, int last) {
        this.store = store;
        this.engine = engine;
        this.indexBase = store.indexOf(0);
        this.next = first;
        this.last = last;
    }

    /** Appends the next messages, with a gap fill wherever none is stored, and returns whether there are more. */
    boolean appendPage(StringBuilder text) {
        if (store.indexOf(0) != indexBase) {
            return false;
        }
        List<Note> page = store.after(indexBase + next - 1).stream()
                .filter(message -> message.key() <= indexBase + last)
                .toList();
        for (Note message : page) {
            fillGap((int) (message.key() - indexBase), text);
            text.append(engine.asDuplicate(SessionStore.textOf(message.value())));
            next++;
        }
        if (page.isEmpty()) {
            fillGap(last + 1, text);
        }
        return next <= last;
    }

    private void fillGap(int end, StringBuilder text) {
        if (next < end) {
            text.append(engine.gapFill(next, end));
            next = end;
        }
    }
}
