package io.kestrel.replication;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Keeps log files ready. Overwriting a file syncs about three times faster than growing one. */
final class Slots {
    static final String PREFIX = "log-";

    private static final int READY = 2;

    /** Files are zeroed in small synced steps, so that the log's own syncs never queue behind much. */
    private static final int STEP_BYTES = 128 << 10;

    private final Disk disk;
    private final Worker worker;
    private final int segmentBytes;
    private final Deque<Segment.Slot> free = new ArrayDeque<>();
    private long nextNumber;
    private boolean preparing;

    Slots(Disk disk, Worker worker, int segmentBytes) throws IOException {
        this.disk = disk;
        this.worker = worker;
        this.segmentBytes = segmentBytes;
        for (String file : files(disk)) {
            nextNumber = Math.max(nextNumber, Long.parseLong(file.substring(PREFIX.length())) + 1);
        }
    }

    static List<String> files(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(file -> file.matches(PREFIX + "\\d{1,18}"))
                .toList();
    }

    /** Large images are off the heap, where the kernel can take them without a copy. */
    static ByteBuffer allocate(int bytes) {
        return bytes >= 1 << 20 ? ByteBuffer.allocateDirect(bytes) : ByteBuffer.allocate(bytes);
    }

    /** A ready slot if there is one, or else a new file that will grow as it is written. */
    Segment.Slot take(int leastBytes) {
        Segment.Slot slot = leastBytes <= segmentBytes ? free.pollFirst() : null;
        return slot != null
                ? slot
                : new Segment.Slot(PREFIX + nextNumber++, allocate(Math.max(leastBytes, segmentBytes)));
    }

    void recycle(Segment.Slot slot) {
        free.addLast(slot);
    }

    /** Takes over a file that the loaded log does not need. */
    void adopt(String file) {
        worker.call(() -> allocate(segmentBytes), memory -> recycle(new Segment.Slot(file, memory)));
    }

    void poll() {
        if (!preparing && free.size() < READY) {
            preparing = true;
            String file = PREFIX + nextNumber++;
            worker.call(() -> zeroed(file), slot -> {
                preparing = false;
                recycle(slot);
            });
        }
    }

    private Segment.Slot zeroed(String name) throws IOException {
        ByteBuffer memory = allocate(segmentBytes);
        try (Disk.LogFile file = disk.createLog(name)) {
            for (int at = 0; at < segmentBytes; at += STEP_BYTES) {
                file.append(memory.slice(at, Math.min(STEP_BYTES, segmentBytes - at)));
            }
        }
        disk.syncFolder();
        return new Segment.Slot(name, memory);
    }
}
