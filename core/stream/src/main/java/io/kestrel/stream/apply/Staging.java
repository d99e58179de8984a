package io.kestrel.stream.apply;

import io.kestrel.stream.Positions;
import io.kestrel.stream.buffer.Buffers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.BitUtil;

/**
 * What stretches of commands have done, oldest first. The thread that applies them adds it and goes on, and the loop takes it
 * once it is committed, since a buffer may write to disk whatever it is given.
 */
final class Staging {
    /** One more command may begin below this. Its output is bounded, since a long command pauses, and then waits for its commit. */
    private static final long MOST_BYTES = 4 << 20;

    /** The usual stretch's memory is used again, or it would be most of a node's garbage. */
    private static final int MOST_SPARE_BYTES = 256 << 10;

    private static final int MOST_SPARES = 8;

    /** {@code memory} holds the outputs' messages, which have {@code bytes} in all. One that is {@code marked} can be undone. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Stretch(
            List<Applied> commands,
            List<PendingOutputs.Staged> outputs,
            boolean marked,
            int repliesChecksumBefore,
            byte[] memory,
            int bytes) {}

    private final Deque<Stretch> stretches = new ConcurrentLinkedDeque<>();
    private final Deque<byte[]> spares = new ConcurrentLinkedDeque<>();
    private final AtomicLong bytes = new AtomicLong();

    boolean isEmpty() {
        return stretches.isEmpty();
    }

    boolean hasRoom() {
        return bytes.get() < MOST_BYTES;
    }

    void add(List<Applied> commands, PendingOutputs outputs, boolean marked, int repliesChecksumBefore) {
        int needed = outputs.undeliveredBytes();
        byte[] memory = spares.pollLast();
        if (memory == null || memory.length < needed) {
            memory = new byte[BitUtil.findNextPositivePowerOfTwo(needed)];
        }
        stretches.addLast(
                new Stretch(commands, outputs.stageIn(memory), marked, repliesChecksumBefore, memory, needed));
        bytes.addAndGet(needed);
    }

    Stretch oldest() {
        return stretches.getFirst();
    }

    /** Removes the oldest, whose output goes into the buffers. */
    List<PendingOutputs.Written> deliverOldestTo(Buffers buffers) {
        Stretch oldest = stretches.removeFirst();
        List<PendingOutputs.Written> written = new ArrayList<>(oldest.outputs.size());
        for (PendingOutputs.Staged output : oldest.outputs) {
            written.add(output.deliverTo(buffers));
        }
        bytes.addAndGet(-oldest.bytes);
        if (oldest.memory.length <= MOST_SPARE_BYTES && spares.size() < MOST_SPARES) {
            spares.addLast(oldest.memory);
        }
        return written;
    }

    /** Where each stream that they have changed was before them all. */
    Collection<Positions.Output> outputsBefore(Buffers buffers) {
        Map<String, Positions.Output> before = new TreeMap<>();
        stretches.stream()
                .flatMap(stretch -> stretch.outputs.stream())
                .map(output -> output.before(buffers))
                .forEach(output -> before.putIfAbsent(output.stream(), output));
        return before.values();
    }

    void clear() {
        stretches.clear();
        bytes.set(0);
    }
}
