package io.kestrel.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.UnsafeApi;

/**
 * One thread's way into arrays that other threads write at the same time, each in words of its own. Its views share the arrays' memory, but
 * keep their own sums for the digest, counts of records, and lines for an image. All three can be added up in any order. A view cannot grow.
 */
public final class Fork {
    private final Layouts layouts;
    private final List<Region> views = new ArrayList<>();

    /** Runs for the image that is being read: each its head, and then its words. */
    private long[] saved = new long[0];

    private int savedWords;

    Fork(Layouts layouts) {
        this.layouts = layouts;
    }

    public Pool of(Pool whole) {
        return add(new Pool(whole), whole);
    }

    public LongArray of(LongArray whole) {
        return add(new LongArray(), whole);
    }

    private <R extends Region> R add(R view, R whole) {
        view.whole = whole;
        view.shadow = new Shadow(view, layouts.backlog, this);
        views.add(view);
        return view;
    }

    /** On its own thread, while the memory {@linkplain Memory#setForked is forked}. */
    public void open() {
        for (int at = 0; at < views.size(); at++) {
            views.get(at).follow();
        }
    }

    /** On the memory's thread, once every fork has finished, and before anything else changes it. */
    public void join() {
        for (int at = 0; at < views.size(); at++) {
            views.get(at).addToWhole();
        }
        for (int at = 0; at < savedWords; ) {
            int words = 1 + Shadow.wordsOf(saved[at]);
            long to = layouts.backlog.append(words);
            for (int word = 0; word < words; word++) {
                UnsafeApi.putLong(to + (long) word * Long.BYTES, saved[at++]);
            }
        }
        savedWords = 0;
    }

    /** Copies a run, which counts only if {@link #keepRun} follows. */
    void copyRun(long head, long from) {
        int words = Shadow.wordsOf(head);
        if (saved.length <= savedWords + words) {
            saved = Arrays.copyOf(saved, 2 * (savedWords + words + 1));
        }
        saved[savedWords] = head;
        for (int word = 0; word < words; word++) {
            saved[savedWords + 1 + word] = UnsafeApi.getLong(from + (long) word * Long.BYTES);
        }
    }

    void keepRun() {
        savedWords += 1 + Shadow.wordsOf(saved[savedWords]);
    }
}
