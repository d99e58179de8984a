package io.kestrel.lab.tape;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Some seconds of a workload that have a rate of their own, as in an overload. */
public record Surge(int rate, int fromSecond, int seconds) {
    public static final Surge NONE = new Surge(0, 0, 0);

    private static final Pattern FORM = Pattern.compile("([1-9][0-9]{0,7})@([0-9]{1,5})\\+([1-9][0-9]{0,4})");

    /** From {@code RATE@SECOND+LENGTH}, whose second counts from another. */
    public static Surge parse(String text, int afterSeconds) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "a surge is RATE@SECOND+LENGTH in whole numbers, such as 3000000@5+20, and not " + text);
        }
        return new Surge(
                Integer.parseInt(parts.group(1)),
                afterSeconds + Integer.parseInt(parts.group(2)),
                Integer.parseInt(parts.group(3)));
    }

    public int endSecond() {
        return fromSecond + seconds;
    }

    boolean covers(int second) {
        return second >= fromSecond && second < endSecond();
    }
}
