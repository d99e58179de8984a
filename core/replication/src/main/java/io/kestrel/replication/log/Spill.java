package io.kestrel.replication.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Frees the memory of a long log's oldest segments, one at a time, by having them read from their files. */
final class Spill {
    private final Slots slots;
    /** Segments up to this one have had their turn. */
    private long serial;

    private @Nullable Segment segment;
    private @Nullable ByteBuffer mapping;

    Spill(Slots slots) {
        this.slots = slots;
    }

    /** Whether it waits for a segment, and this one has not had its turn. */
    boolean wants(Segment next) {
        return segment == null && next.header.serial() > serial && !next.slot.mapped();
    }

    void begin(Segment synced) {
        serial = synced.header.serial();
        segment = synced;
        slots.map(synced.slot, synced.filled, found -> {
            mapping = found.orElse(null);
            segment = found.isPresent() ? synced : null;
        });
    }

    /** Only while no other thread reads the log. Segments before {@code firstSerial} have left it. */
    void finish(long firstSerial) {
        if (segment != null && mapping != null) {
            slots.release(serial < firstSerial ? mapping : segment.spillTo(mapping));
            segment = null;
            mapping = null;
        }
    }
}
