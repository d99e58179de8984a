package io.kestrel.lab.load;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Counters in shared memory, through which a load starts its lanes and watches them, whatever process they are in. */
final class Scoreboard {
    /** What each lane counts. */
    enum Counter {
        CONNECTED,
        SENT,
        ANSWERED,
        REFUSED,
        DISCONNECTS,
        RETAKES
    }

    /** Each writer has cache lines of its own. */
    private static final int SLOT_BYTES = 128;

    private static final int STARTED = 0;
    private static final int START_NS = 8;
    private static final int TURN = 16;
    private static final int WARM_UP_US = 24;
    private static final int END_US = 32;

    private final UnsafeBuffer memory;
    private final int lanes;

    Scoreboard(Path file, int lanes) throws IOException {
        this.lanes = lanes;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            memory = new UnsafeBuffer(channel.map(FileChannel.MapMode.READ_WRITE, 0, (lanes + 1L) * SLOT_BYTES));
        }
    }

    /** For a single lane in this process. */
    Scoreboard() {
        lanes = 1;
        memory = new UnsafeBuffer(BufferUtil.allocateDirectAligned(2 * SLOT_BYTES, SLOT_BYTES));
    }

    /** On Linux, {@link System#nanoTime} is one clock for all processes. */
    void start(long startNs, long warmUpUs) {
        memory.putLong(WARM_UP_US, warmUpUs);
        memory.putLong(START_NS, startNs);
        memory.putLongVolatile(STARTED, 1);
    }

    boolean isStarted() {
        return memory.getLongVolatile(STARTED) != 0;
    }

    long startNs() {
        return memory.getLong(START_NS);
    }

    long warmUpUs() {
        return memory.getLong(WARM_UP_US);
    }

    /** Requests that are due from this time on the tape's clock are not sent. */
    long endUs() {
        long endUs = memory.getLongVolatile(END_US);
        return endUs == 0 ? Long.MAX_VALUE : endUs;
    }

    void endAt(long tapeUs) {
        memory.putLongVolatile(END_US, tapeUs);
    }

    /** When playing in order: how many runs of one account's requests have been wholly answered. */
    long turn() {
        return memory.getLongVolatile(TURN);
    }

    void passTurn() {
        memory.getAndAddLong(TURN, 1);
    }

    /** Only the lane itself may call this. */
    void count(int lane, Counter counter) {
        memory.addLongRelease(offset(lane, counter), 1);
    }

    long total(Counter counter) {
        return IntStream.range(0, lanes)
                .mapToLong(lane -> memory.getLongVolatile(offset(lane, counter)))
                .sum();
    }

    @SuppressWarnings("EnumOrdinal") // Every process of a load runs the same jar.
    private static int offset(int lane, Counter counter) {
        return (lane + 1) * SLOT_BYTES + counter.ordinal() * Long.BYTES;
    }
}
