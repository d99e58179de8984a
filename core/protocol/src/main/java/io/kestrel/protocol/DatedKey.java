package io.kestrel.protocol;

import java.time.Instant;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A transfer's key that begins with the Unix time in milliseconds at which it was made, as in {@code @1799390000000-wire-17}.
 * Such a key is not mistaken for one of many millions of older ones. Make it once and store it, since a key with another time
 * names another transfer.
 */
public final class DatedKey {
    private static final Pattern DATE = Pattern.compile("@([0-9]{13})-");

    private DatedKey() {}

    public static String of(Instant made, String reference) {
        return String.format(Locale.ROOT, "@%013d-%s", made.toEpochMilli(), reference);
    }

    /** Zero for a plain key. */
    public static long timeMs(String key) {
        Matcher date = DATE.matcher(key);
        return date.lookingAt() ? Long.parseLong(date.group(1)) : 0;
    }
}
