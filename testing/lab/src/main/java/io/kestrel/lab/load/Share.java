package io.kestrel.lab.load;

import java.time.Instant;
import java.util.Optional;

/**
 * The part of a tape that one machine plays: every {@code of}-th account, starting with account {@code number}.
 *
 * @param start when every share's clock begins; empty to begin as soon as this one is ready
 */
public record Share(int number, int of, Optional<Instant> start) {
    public static final Share WHOLE = new Share(1, 1, Optional.empty());

    public Share {
        if (number < 1 || number > of) {
            throw new IllegalArgumentException("there is no share " + number + " of " + of);
        }
        if (of > 1 && start.isEmpty()) {
            throw new IllegalArgumentException("--share needs --start-at, so that all shares keep one clock");
        }
    }

    /** Reads {@code K/N}. */
    public static Share parse(String text, Optional<Instant> start) {
        if (!text.matches("[0-9]{1,4}/[0-9]{1,4}")) {
            throw new IllegalArgumentException("--share must be like 2/8, not '" + text + "'");
        }
        String[] parts = text.split("/", -1);
        return new Share(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), start);
    }

    boolean has(int account) {
        return (account - 1) % of == number - 1;
    }

    /** The first share also waits for the others, and records the streams and balances. */
    public boolean isFirst() {
        return number == 1;
    }
}
