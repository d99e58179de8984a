package io.kestrel.operations.csv;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Writes fields as CSV, so that users' text is inert in a spreadsheet and can be recovered exactly: drop one leading
 * apostrophe, and decode each {@code %XX} as a byte of UTF-8.
 */
public final class Csv {
    /** Makes a cell text. */
    static final char GUARD = '\'';

    /**
     * Where semicolons separate cells, quotes in the middle of a line protect nothing, so a semicolon stays only before a
     * word. Control characters could forge a line or drive a terminal.
     */
    private static final Pattern ESCAPED = Pattern.compile("[%\\p{Cc}]|;(?! \\p{L})");

    private static final Pattern QUOTED = Pattern.compile("[,;\"]");

    /** Formulas start with some of these, and a spreadsheet may trim others away. */
    private static final Pattern SIGN_FIRST = Pattern.compile("[^\\p{L}\\p{N}]");

    /** Has no letters but those of a number, a date, a time or a truth value. */
    private static final Pattern VALUE = Pattern.compile("(?i)(?:\\P{L}|(?:(?<=\\d ?)(?:[etz]|[ap]m?)|true|false"
            + "|jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?"
            + "|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)(?!\\p{L}))++");

    private Csv() {}

    /** An ID, which must stay text even if it looks like a number or a date. */
    public record Reference(String text) {}

    /** Without a line end. */
    public static String row(Object... fields) {
        var row = new StringJoiner(",");
        for (Object field : fields) {
            row.add(field(field));
        }
        return row.toString();
    }

    private static String field(Object field) {
        if (field instanceof Enum<?> constant) {
            return constant.name().toLowerCase(Locale.ROOT);
        } else if (field instanceof Reference reference) {
            return text(reference.text, VALUE.matcher(reference.text).matches());
        }
        return field instanceof String text ? text(text, false) : field.toString();
    }

    /** Nearly every field is, and the patterns would be a third of a long statement's time. */
    private static boolean isPlain(String text) {
        for (int at = 0; at < text.length(); at++) {
            char next = text.charAt(at);
            boolean word = next < 128 && Character.isLetterOrDigit(next);
            if (!word && (at == 0 || "-.:_+".indexOf(next) < 0)) {
                return false;
            }
        }
        return true;
    }

    private static String text(String text, boolean guarded) {
        if (isPlain(text)) {
            return guarded ? GUARD + text : text;
        }
        String plain =
                ESCAPED.matcher(text).replaceAll(found -> URLEncoder.encode(found.group(), StandardCharsets.UTF_8));
        String cell = guarded || SIGN_FIRST.matcher(text).lookingAt() ? GUARD + plain : plain;
        return QUOTED.matcher(cell).find() ? '"' + cell.replace("\"", "\"\"") + '"' : cell;
    }
}
