package io.kestrel.replication.log;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads what is still sound in a damaged folder's log files, and changes nothing. */
public record Salvage(Disk disk) {
    /**
     * Visits every command whose entry is sound, in no order and whether or not the log still has it: also those behind damage, and those
     * in files that a start has set aside.
     */
    public void forEachCommand(Consumer<DirectBuffer> commands) throws IOException {
        for (String name : disk.list()) {
            if (name.matches("(damaged-)?log-[0-9]+")) {
                try (Disk.File file = disk.open(name)) {
                    search(file, commands);
                } catch (IOException ignored) {
                    // A bad sector hides this file. The folder is known to be damaged already.
                }
            }
        }
    }

    private static void search(Disk.File segment, Consumer<DirectBuffer> commands) throws IOException {
        Segment.Header header = Segment.HEADER.read(segment, 0, Segment.HEADER_BYTES);
        if (header == null) {
            return;
        }
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(segment.size()));
        segment.read(0, bytes.duplicate());
        UnsafeBuffer entries = new UnsafeBuffer(bytes);
        LogEntry entry = new LogEntry();
        for (int at = Segment.HEADER_BYTES; at + LogEntry.HEADER_BYTES <= entries.capacity(); ) {
            // The index is checked first, since any bytes may pass for the length of a long entry.
            long place = entry.wrap(entries, at).index() - header.prevIndex();
            boolean sound = place > 0 && place <= at / LogEntry.HEADER_BYTES && entry.isIntact(header.salt());
            if (sound && entry.type() == LogEntry.COMMAND) {
                commands.accept(entry.payload());
            }
            at += sound ? entry.size() : LogEntry.ALIGNMENT;
        }
    }
}
