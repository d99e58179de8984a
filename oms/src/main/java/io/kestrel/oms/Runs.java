package io.kestrel.oms;

import org.jspecify.annotations.Nullable;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import io.kestrel.protocol.PaddedCopy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Cuts entries into {@link Run}s and looks ahead for each. That is half the work of applying, and changes nothing, so it
 * can be done while an entry is still being committed. A run that was made early is used only for the very same bytes, and so
 * what is applied never depends on whether or when it was.
 */
final class Runs<R extends Run> {
    /** More lines than these runs have would push each other out of the second cache. */
    private static final int MOST_FORESEEN = 64;

    private final OmsState state;
    private final Supplier<R> blank;
    private final Consumer<R> lookahead;
    private final PaddedCopy coming = new PaddedCopy();
    private final OneToOneConcurrentArrayQueue<R> foreseen = new OneToOneConcurrentArrayQueue<>(MOST_FORESEEN);
    private final OneToOneConcurrentArrayQueue<R> spare = new OneToOneConcurrentArrayQueue<>(4 * MOST_FORESEEN);
    private final R own;
    private @Nullable R lent;

    Runs(OmsState state, Supplier<R> blank, Consumer<R> lookahead) {
        this.state = state;
        this.lookahead = lookahead;
        this.blank = blank;
 own = blank.get();
    }

    /** These messages will probably be applied after those foreseen so far. */
    void foresee(DirectBuffer messages) {
        coming.copy(messages);
        for (int position = 0; position < coming.length(); ) {
            R run = spare.poll();
            run = prepare(run == null ? blank.get() : run, coming, position);
            run.remember(coming, state.shape());
            position = run.end;
            while (!foreseen.offer(run)) {
                Thread.onSpinWait();
            }
        }
    }

    /** The run that starts at a position, with its lines in the cache. It is valid until the next call to this method. */
    R at(PaddedCopy entry, int position) {
        if (lent != null) {
            spare.offer(lent);
        }
        lent = foreseen.poll();
        if (lent != null && lent.standsFor(entry, position, state.shape())) {
            lent.touch();
 lent.lines.fetchAgain();
            return lent;
        }
        return prepare(own, entry, position);
    }

    private R prepare(R run, PaddedCopy entry, int position) {
        run.start = position;
        run.decode(entry);
        run.lines.clear();
        // A flood of logins would have the lookahead compiled for good as if its loops never ran.
        if (run.count > 0) {
            lookahead.accept(run);
        }
        return run;
    }
}
