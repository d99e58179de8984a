package io.kestrel.gateway.text;

import java.util.ArrayDeque;
import java.util.function.Function;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The messages that have been read and wait for their turn. All but the first stay text, which takes a fraction of the memory.
 *
 * @param <M> a decoded message
 */
final class Inbox<M> {
    private static final int MESSAGE_OVERHEAD_BYTES = 48;

    private final ArrayDeque<String> texts = new ArrayDeque<>();
    private final LongArrayQueue arrivalsNs = new LongArrayQueue();
    private final Function<String, M> decoder;
    private @Nullable M head;
    private long bytes;
    private long takenArrivalNs;

    Inbox(Function<String, M> decoder) {
        this.decoder = decoder;
    }

    void add(String text, long arrivedNs) {
        texts.add(text);
        arrivalsNs.addLong(arrivedNs);
        bytes += bytesOf(text);
    }

    M peek() {
        if (head == null) {
            head = decoder.apply(texts.element());
        }
        return head;
    }

    M take() {
        M message = peek();
        head = null;
        bytes -= bytesOf(texts.remove());
        takenArrivalNs = arrivalsNs.pollLong();
        return message;
    }

    /** The time that was given with the message that was last taken. */
    long takenArrivalNs() {
        return takenArrivalNs;
    }

    void clear() {
        texts.clear();
        arrivalsNs.clear();
        head = null;
        bytes = 0;
    }

    boolean isEmpty() {
        return texts.isEmpty();
    }

    int size() {
        return texts.size();
    }

    long bytes() {
        return bytes;
    }

    private static int bytesOf(String text) {
        return text.length() + MESSAGE_OVERHEAD_BYTES;
    }
}
