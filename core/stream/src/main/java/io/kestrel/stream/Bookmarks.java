package io.kestrel.stream;

import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Since;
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
    public static final int RESERVING_SINCE_RULES = 5;

    /** A new life's log may have forgotten fences, so it makes up for 2,048 of them unseen. */
    public static final long LEAP_OFFSETS = 4096;

    /**
     * The message after {@code id} goes to {@code offset}. A stream that has moved has another name for each of its topics.
     *
     * @param life the sender's {@link Epoch#life}, or 0 under rules 4
     */
    public record Mark(
            String stream, long id, long offset, @Since(5) long life) {
        public Mark(String stream, long id, long offset) {
            this(stream, id, offset, 0);
        }
    }

    private final NavigableMap<String, Mark> marks = new TreeMap<>();

    /**
     * Returns how many more offsets must be used up before any message is written, and takes the mark only if that is none.
     * The first mark of a new life is taken at once, as it will be after a leap.
     *
     * @param afterGap whether IDs have just been skipped, which no number of fences should make up for
     */
    public long place(Mark next, boolean afterGap) {
        Mark last = marks.get(next.stream);
        long lacking = last == null || afterGap || Generations.of(next.id) != Generations.of(last.id)
                ? 0
                : Math.max(0, (last.offset - last.id) - (next.offset - next.id));
        if (next.life > Math.max(Epoch.FIRST_LIFE, last == null ? 0 : last.life)) {
            lacking += LEAP_OFFSETS;
            keep(new Mark(next.stream, next.id, next.offset + lacking, next.life));
        } else if (lacking == 0) {
            keep(next);
        }
        return lacking;
    }

    /** Comes before a fence, which may be read and then lost before its mark is logged. The next mark has to make up for these offsets too. */
    public void reserve(String stream, long offsets) {
        marks.computeIfPresent(stream, (same, last) -> new Mark(stream, last.id, last.offset + offsets, last.life));
    }

    void keep(Mark mark) {
        marks.put(mark.stream, mark);
    }

    List<Mark> all() {
        return List.copyOf(marks.values());
    }
}
