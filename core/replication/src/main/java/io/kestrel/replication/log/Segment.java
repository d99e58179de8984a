package io.kestrel.replication.log;

import java.nio.ByteBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** One log file and its image in memory: a header, then entries. */
public final class Segment {
    public static final int HEADER_BYTES = 256;
    public static final Envelope<Header> HEADER = new Envelope<>(Header.class);

    /** Files are reused under their old names, so {@code serial} orders them. Entries follow {@code prevIndex}. */
    public record Header(String owner, long serial, int salt, long prevIndex, long prevTerm) {}

    /** A file and the memory that mirrors it, which may be a mapping of the file. */
    record Slot(String file, ByteBuffer memory, boolean mapped) {
        Slot(String file, ByteBuffer memory) {
            this(file, memory, false);
        }
    }

    final Header header;
    Slot slot;
    final UnsafeBuffer bytes;

    /** Where each live entry starts, then where the last one ends. */
    private final IntArrayList bounds = new IntArrayList();

    private final int capacity;
    /** The size of the log before this segment, counted from any fixed point. */
    long startPosition;

    /** Bytes already handed to the disk. */
    int flushed;

    /** Bytes due to the disk. A cut does not lower it: the next segment's header may name the last of these entries. */
    int filled = HEADER_BYTES;

    Segment(Header header, Slot slot) {
        this.header = header;
        this.slot = slot;
        this.bytes = new UnsafeBuffer(slot.memory());
        this.capacity = bytes.capacity();
        bounds.addInt(HEADER_BYTES);
    }

    long prevIndex() {
        return header.prevIndex();
    }

    long lastIndex() {
        return header.prevIndex() + bounds.size() - 1;
    }

    /** Where the entry after {@code index} starts. */
    int endOf(long index) {
        return bounds.getInt((int) (index - header.prevIndex()));
    }

    int end() {
        return bounds.getInt(bounds.size() - 1);
    }

    /** Whether hardly any of its file has been written. */
    boolean isStub() {
        return filled - HEADER_BYTES < capacity / 8;
    }

    /** Reads from a mapping of its file from now on. Returns the memory that it no longer uses. */
    ByteBuffer spillTo(ByteBuffer mapping) {
        ByteBuffer memory = slot.memory();
        slot = new Slot(slot.file(), mapping, true);
        bytes.wrap(mapping);
        return memory;
    }

    void extend(int entryBytes) {
        filled = end() + entryBytes;
        bounds.addInt(filled);
    }

    /** Forgets later entries. Their bytes stay in the file, where a later segment overrules them. */
    void cutAfter(long index) {
        while (bounds.size() > 1 && lastIndex() > index) {
            bounds.removeAt(bounds.size() - 1);
        }
    }
}
