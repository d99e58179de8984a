package io.kestrel.stream;

import io.kestrel.protocol.Generations;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where each stream's tail lay at its latest fence, in a receiver whose fences take up offsets of their own. If that receiver
 * loses fences with its tail, a refill would put later messages at offsets that consumers have committed. The sender keeps this,
 * since whatever the receiver keeps can go with the tail.
 */
public final class Bookmarks {
    public static final int SINCE_RULES = 4;

    /** The message after {@code id} goes to {@code offset}. */
    public record Mark(String stream, long id, long offset) {}

    private final NavigableMap<String, Mark> marks = new TreeMap<>();

    /**
     * Returns how many more offsets must be used up before any message is written, and takes the mark only if that is none.
     *
     * @param afterGap whether IDs have just been skipped, which no number of fences should make up for
     */
    public long place(Mark next, boolean afterGap) {
        Mark last = marks.get(next.stream);
        long lacking = last == null || afterGap || Generations.of(next.id) != Generations.of(last.id)
                ? 0
                : Math.max(0, (last.offset - last.id) - (next.offset - next.id));
        if (lacking == 0) {
            marks.put(next.stream, next);
        }
        return lacking;
    }

    List<Mark> all() {
        return List.copyOf(marks.values());
    }
}
