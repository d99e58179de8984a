package io.kestrel.cli;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Standard output for rows. Unlike {@code System.out}, it is buffered and reports a full disk or a closed pipe. */
final class Output implements Closeable {
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");
    private static final Pattern FORMULA = Pattern.compile("^[=+@-]");

    private final OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);

    /** Writes one CSV row. */
    void row(Object... fields) {
        text(Arrays.stream(fields).map(Output::csv).collect(Collectors.joining(",", "", "\n")));
    }

    void text(CharSequence lines) {
        try {
            out.write(lines.toString().getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void flush() throws IOException {
        out.flush();
    }

    @Override
    public void close() throws IOException {
        flush();
    }

    private static String csv(Object field) {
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
