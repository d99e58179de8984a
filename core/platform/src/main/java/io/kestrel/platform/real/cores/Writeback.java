package io.kestrel.platform.real.cores;

import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Has Linux write a file's cached bytes in small steps, ahead of its sync. A sync alone hands the disk megabytes at once, and the logs'
 * syncs wait behind them. This makes nothing durable, and the sync that follows reports any failure. See journal/slowest-trades.md.
 */
public final class Writeback {
    static final long STEP_BYTES = 64 << 10;

    /** Steps grow where they would fall behind 200 MB/s, as on a disk that is far away. */
    static final long MOST_NS_PER_BYTE = 5;

    // Linux's numbers on x86-64.
    private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
    private static final int WRITE_AND_WAIT = 7;

    interface Step {
        void write(long fromBytes, long bytes);
    }

    private Writeback() {}

    /** The file must already be open for its sync, which then hears of every failed write. Does nothing unless {@link Urgency} is enabled. */
    public static void inSteps(Path file, long fromBytes, long toBytes) {
        if (toBytes - fromBytes > STEP_BYTES) {
            Urgency.ifEnabled(() -> write(file, fromBytes, toBytes));
        }
    }

    static void write(Path file, long fromBytes, long toBytes) {
        int descriptor = Libc.open(file.toString(), READ_ONLY_AND_CLOSE_ON_EXEC);
        if (descriptor >= 0) {
            Step step = (at, bytes) -> Libc.sync_file_range(descriptor, at, bytes, WRITE_AND_WAIT);
            walk(fromBytes, toBytes, System::nanoTime, step);
            Libc.close(descriptor);
        }
    }

    static void walk(long fromBytes, long toBytes, LongSupplier clockNs, Step step) {
        long startNs = clockNs.getAsLong();
        for (long at = fromBytes & -STEP_BYTES; at < toBytes; ) {
            long dueBytes = fromBytes + (clockNs.getAsLong() - startNs) / MOST_NS_PER_BYTE;
            long end = Math.max(at + STEP_BYTES, dueBytes & -STEP_BYTES);
            step.write(at, end - at);
            at = end;
        }
    }
}
