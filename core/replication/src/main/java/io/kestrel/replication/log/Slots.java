package io.kestrel.replication.log;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** Keeps log files ready. Overwriting a file syncs about three times faster than growing one. */
public final class Slots {
    static final String PREFIX = "log-";

    private static final int READY = 3;
    private static final int PAGE_BYTES = 4 << 10;

    /** Files are zeroed in small steps, so that the log's own syncs never queue behind much. */
    private static final int STEP_BYTES = 64 << 10;
    /** Members fill their files together, so zeroing them at full speed would slow a majority's syncs at once. */
    private static final long REST_NS = 3_000_000;

    private static final ByteBuffer ZEROS = ByteBuffer.allocate(4 * STEP_BYTES).asReadOnlyBuffer();

    private final Disk disk;
    private final Worker worker;
    private final int segmentBytes;
    private final Deque<Segment.Slot> free = new ArrayDeque<>();
    private final long mostFree;
    private int adopting;
    private long nextNumber;
    private @Nullable Blank blank;

    /** {@code cycleBytes} is how much log one compaction frees in steady running, which will all be needed again. */
    public Slots(Disk disk, Worker worker, int segmentBytes, long cycleBytes) throws IOException {
        this.mostFree = READY + 1 + cycleBytes / segmentBytes;
        this.disk = disk;
        this.worker = worker;
        this.segmentBytes = segmentBytes;
        for (String file : files(disk)) {
            nextNumber = Math.max(nextNumber, Long.parseLong(file.substring(PREFIX.length())) + 1);
        }
    }

    public static List<String> files(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(file -> file.matches(PREFIX + "\\d{1,18}"))
                .toList();
    }

    /** Large images are off the heap, where the kernel can take them without a copy. */
    static ByteBuffer allocate(int bytes) {
        if (bytes < 1 << 20) {
            return ByteBuffer.allocate(bytes);
        }
        touchAndFree(bytes);
        return ByteBuffer.allocateDirect(bytes);
    }

    /**
     * Java zeroes a buffer in one call, for which a collection must wait with all other threads stopped. On pages that a
     * virtual machine has never touched that is 65 ms. The kernel hands out these pages next. See journal/pauses.md.
     */
    private static void touchAndFree(int bytes) {
        long start = UnsafeApi.allocateMemory(bytes);
        for (long at = start; at < start + bytes; at += PAGE_BYTES) {
            UnsafeApi.putByteVolatile(null, at, (byte) 0);
        }
        UnsafeApi.freeMemory(start);
    }

    /** A ready slot if there is one, or else a new file that will grow as it is written. */
    Segment.Slot take(int leastBytes) {
        Segment.Slot slot = leastBytes <= segmentBytes ? free.pollFirst() : null;
        return slot != null
                ? slot
                : new Segment.Slot(PREFIX + nextNumber++, allocate(Math.max(leastBytes, segmentBytes)));
    }

    void recycle(Segment.Slot slot) {
        if (free.size() < mostFree && !slot.mapped()) {
            free.addLast(slot);
        } else {
            delete(slot.file());
            release(slot.memory());
        }
    }

    /** The collector seldom looks at a buffer that has lived this long. */
    void release(ByteBuffer memory) {
        worker.run(() -> BufferUtil.free(memory), () -> {});
    }

    /** Maps a synced slot's first bytes. It gives nothing if the file has been damaged, since memory then has the only copy. */
    void map(Segment.Slot slot, int bytes, Consumer<Optional<ByteBuffer>> done) {
        worker.call(
                () -> {
                    try (Disk.File file = disk.open(slot.file())) {
                        return Optional.of(file.map(bytes)).filter(slot.memory().slice(0, bytes)::equals);
                    } catch (IOException damaged) {
                        return Optional.<ByteBuffer>empty();
                    }
                },
                done);
    }

    /** Takes over a file that the loaded log does not need. */
    public void adopt(String file) {
        if (free.size() + adopting >= READY) {
            delete(file);
            return;
        }
        adopting++;
        worker.call(() -> allocate(segmentBytes), memory -> {
            adopting--;
            recycle(new Segment.Slot(file, memory));
        });
    }

    private void delete(String file) {
        worker.run(() -> disk.delete(file), () -> {});
    }

    void poll(long nowNs) {
        if (blank == null && free.size() + adopting < READY) {
            blank = new Blank(PREFIX + nextNumber++, nowNs);
        }
        if (blank != null) {
            blank.poll(nowNs);
        }
    }

    /** A new file on its way to being full of zeros. */
    private final class Blank {
        private final String name;
        private long nextStepNs;
        private boolean busy;
        private int zeroedBytes;
        /** Used only by the worker. */
        private Disk.@Nullable Appender file;

        Blank(String name, long nowNs) {
            this.name = name;
            this.nextStepNs = nowNs;
        }

        void poll(long nowNs) {
            // With fewer files to spare, the log is outrunning the small steps.
            boolean hurried = free.size() < READY - 1;
            if (busy || (!hurried && nowNs - nextStepNs < 0)) {
                return;
            }
            busy = true;
            nextStepNs = nowNs + REST_NS;
            int bytes = Math.min(hurried ? ZEROS.capacity() : STEP_BYTES, segmentBytes - zeroedBytes);
            zeroedBytes += bytes;
            if (bytes > 0) {
                worker.run(() -> zero(bytes), () -> busy = false);
            } else {
                worker.call(this::finish, slot -> {
                    blank = null;
                    recycle(slot);
                });
            }
        }

        private void zero(int bytes) throws IOException {
            file = file != null ? file : disk.createBulk(name);
            file.append(ZEROS.slice(0, bytes));
        }

        private Segment.Slot finish() throws IOException {
            requireNonNull(file).finish();
            disk.syncFolder();
            return new Segment.Slot(name, allocate(segmentBytes));
        }
    }
}
