package io.kestrel.lab.drill;

import io.kestrel.client.KestrelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** A drill's evidence and figures. */
final class Evidence {
    private final Consumer<String> log;
    private final boolean timed;
    private final List<String> lines = new ArrayList<>();

    Evidence(Consumer<String> log, boolean timed) {
        this.log = log;
        this.timed = timed;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    void add(String pattern, Object... values) {
        String line = String.format(Locale.ROOT, pattern, values);
        log.accept("         -- " + line);
        lines.add(line);
    }

    /** Records a claim, and fails the drill if it is false. */
    void require(boolean holds, String claim, Object... values) {
        if (!holds) {
            throw new KestrelException("it is not true that " + String.format(Locale.ROOT, claim, values));
        }
        add(claim, values);
    }

    /** For a claim that holds only while every node gets a core when it needs one. */
    void requireIfTimed(boolean holds, String claim) {
        require(holds || !timed, holds || timed ? "%s" : "not enforced, and not true: %s", claim);
    }

    /** Records a time, and fails a timed drill if it is over its limit. */
    void within(String what, long tookUs, Duration limit) {
        require(
                !timed || tookUs <= limit.toNanos() / 1_000,
                timed ? "%s: %,d ms, within %,d" : "%s: %,d ms (limit %,d, not enforced)",
                what,
                tookUs / 1_000,
                limit.toMillis());
    }

    List<String> lines() {
        return List.copyOf(lines);
    }
}
