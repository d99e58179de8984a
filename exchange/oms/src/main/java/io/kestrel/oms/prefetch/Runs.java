package io.kestrel.oms.prefetch;

import io.kestrel.oms.runs.Run;
import io.kestrel.protocol.machine.PaddedCopy;
import java.util.function.Consumer;

/** Cuts entries into {@link Run}s and looks ahead for each. That is half the work of applying, and changes nothing. */
public final class Runs<R extends Run> {
    private final R run;
    private final Consumer<R> lookahead;

    public Runs(R run, Consumer<R> lookahead) {
        this.run = run;
        this.lookahead = lookahead;
    }

    /** The run that starts at a position, with its lines in the cache. It is valid until the next call. */
    public R at(PaddedCopy entry, int position) {
        run.start = position;
        run.decode(entry);
        // A flood of logins would have the lookahead compiled for good as if its loops never ran.
        if (run.count > 0) {
            lookahead.accept(run);
        }
        return run;
    }
}
