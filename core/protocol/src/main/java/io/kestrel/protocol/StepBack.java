package io.kestrel.protocol;

import io.kestrel.platform.MalformedException;
import java.util.List;
import org.agrona.DirectBuffer;

/** Moves the deadlines of waiting {@link Submission}s along with a step back of the log's time, so that it lengthens none. */
public final class StepBack {
    /** Healthy estimates of that time differ by less. */
    public static final long LEAST_MS = 50;

    /** Since the entries before this one, the log's time has fallen behind a member's steady clock by so much. */
    public record Seen(long beforeIndex, long stepMs) {}

    private StepBack() {}

    /** How far the time has stepped back since an entry. The list is in the log's order. */
    public static long since(long index, List<Seen> steps) {
        return steps.stream()
                .filter(step -> index < step.beforeIndex)
                .mapToLong(Seen::stepMs)
                .findFirst()
                .orElse(0);
    }

    /** Changes the items between two positions in place. Each keeps its length, by which it is confirmed. */
    public static void moveDeadlines(Writer items, int start, int end, long stepMs) {
        DirectBuffer view = items.view();
        byte[] bytes = items.room(0);
        Reader item = new Reader();
        Request request = new Request();
        for (int at = start, next; at < end && (next = at + 1 + (bytes[at] & 0xFF)) <= end; at = next) {
            try {
                if (item.wrap(view, at + 1, next - at - 1).varint() == 0) {
                    continue;
                }
                int prefix = item.position();
                request.readPrefix(item);
                // Only rates would come before it, and no trader may send those.
                if (request.deadlineMs > 0 && (request.prefixBits() & Request.HAS_RATES) == 0) {
                    lower(bytes, prefix + 1, Math.max(1, request.deadlineMs - stepMs));
                }
            } catch (MalformedException e) {
                // Order management skips it.
            }
        }
    }

    /** Writes a smaller number over a varint, in as many bytes. */
    private static void lower(byte[] bytes, int start, long value) {
        int at = start;
        long rest = value;
        for (; bytes[at] < 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
    }
}
