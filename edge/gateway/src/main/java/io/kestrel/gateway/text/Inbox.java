package io.kestrel.gateway.text;

import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The messages that have been read and wait for their turn. All but the first stay text, which takes a fraction of the memory.
 *
 * @param <M> a decoded message
 */
final class Inbox<M> {
    private static final int MESSAGE_OVERHEAD_BYTES = 48;

    private final ArrayDeque<String> texts = new ArrayDeque<>();
    private final Function<String, M> decoder;
    private @Nullable M head;
    private long bytes;

    Inbox(Function<String, M> decoder) {
        this.decoder = decoder;
    }

    void add(String text) {
        texts.add(text);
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
        return message;
    }

    void clear() {
        texts.clear();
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
