package io.kestrel.cli;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** Standard output for rows. Unlike {@code System.out}, it is buffered and reports a full disk or a closed pipe. */
final class Output implements Closeable {
    private final BufferedWriter out = new BufferedWriter(
            new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8), 1 << 16);

    /** Writes one CSV row. */
    void row(Object... fields) {
        text(Arrays.stream(fields).map(Output::csv).collect(Collectors.joining(",", "", "\n")));
    }

    void text(CharSequence lines) {
        try {
            out.append(lines);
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
        String plain = text.replaceAll("\\p{Cc}", "?").replaceFirst("^[=+@-]", "'$0");
        return plain.contains(",") || plain.contains("\"") ? '"' + plain.replace("\"", "\"\"") + '"' : plain;
    }
}
