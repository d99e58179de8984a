package io.kestrel.operations.recovery;

import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.log.Envelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.agrona.concurrent.UnsafeBuffer;

/** A small file that holds one checksummed record. */
public final class RecordFile {
    private static final int MAX_BYTES = 16 << 20;

    private RecordFile() {}

    public static <T> void write(Path file, Class<T> type, T value) throws IOException {
        write(file, type, 1, value);
    }

    static <T> void write(Path file, Class<T> type, int format, T value) throws IOException {
        DurableFiles.write(
                file, Writer.copyOf(new Envelope<>(type, format).seal(value)).byteArray());
    }

    public static <T> T read(Path file, Class<T> type) throws IOException {
        return read(file, type, 1);
    }

    /** Of this format, or an earlier one. */
    static <T> T read(Path file, Class<T> type, int format) throws IOException {
        try {
            T value = Files.size(file) > MAX_BYTES
                    ? null
                    : new Envelope<>(type, format).open(new UnsafeBuffer(Files.readAllBytes(file)), 0);
            if (value == null) {
                throw new IllegalArgumentException(file + " is damaged");
            }
            return value;
        } catch (MalformedException e) {
            throw new IllegalArgumentException(
                    file + " is not a " + type.getSimpleName().toLowerCase(Locale.ROOT), e);
        }
    }
}
