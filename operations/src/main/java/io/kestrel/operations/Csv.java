package io.kestrel.operations;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes fields as CSV, so that users' text stays text. */
public final class Csv {
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");
    private static final Pattern FORMULA = Pattern.compile("^[=+@-]");

    private Csv() {}

    /** Without a line end. */
    public static String row(Object... fields) {
        return Arrays.stream(fields).map(Csv::field).collect(Collectors.joining(","));
    }

    private static String field(Object field) {
        if (field instanceof Enum<?> constant) {
            return constant.name().toLowerCase(Locale.ROOT);
        }
        if (!(field instanceof String text)) {
            return field.toString();
        }
        // A spreadsheet would run a cell that starts like a formula.
        String plain = FORMULA.matcher(CONTROL.matcher(text).replaceAll("?")).replaceFirst("'$0");
        return plain.contains(",") || plain.contains("\"") ? '"' + plain.replace("\"", "\"\"") + '"' : plain;
    }
}
