package io.kestrel.fix;

import io.kestrel.protocol.Request;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import quickfix.Responder;

/**
 * Holds what a session does to the outside world, messages and requests alike, until a successor would know of it.
 */
final class Outbox implements Responder {
    private record Held<T>(long save, T item) {}

    private final Notebook notebook;
    private final ArrayDeque<Held<String>> messages = new ArrayDeque<>();
    private final ArrayDeque<Held<Request>> requests = new ArrayDeque<>();
    private long heldBytes;
    private boolean disconnected;
    private boolean ahead;

    Outbox(Notebook notebook) {
        this.notebook = notebook;
    }

    void submit(Request request) {
        requests.add(new Held<>(notebook.nextSave(), request));
    }

    /** What {@code sender} sends waits only for the messages before it, because a successor would send it too. */
    void sendAhead(Runnable sender) {
        ahead = true;
        sender.run();
        ahead = false;
    }

    @Override
    public boolean send(String message) {
        messages.add(new Held<>(ahead ? 0 : notebook.nextSave(), message));
        heldBytes += message.length();
        return true;
    }

    @Override
    public void disconnect() {
        disconnected = true;
    }

    @Override
    public String getRemoteAddress() {
        return "trader";
    }

    long heldBytes() {
        return heldBytes;
    }

    /** Whether the engine has ended the conversation. */
    boolean isDisconnected() {
        return disconnected;
    }

    boolean isEmpty() {
        return messages.isEmpty() && requests.isEmpty();
    }

    void release(Consumer<Request> toExchange, Consumer<String> toTrader) {
        while (!requests.isEmpty() && notebook.isSaved(requests.element().save())) {
            toExchange.accept(requests.remove().item());
        }
        StringBuilder text = new StringBuilder();
        while (!messages.isEmpty() && notebook.isSaved(messages.element().save())) {
            text.append(messages.remove().item());
        }
        if (!text.isEmpty()) {
            heldBytes -= text.length();
            toTrader.accept(text.toString());
        }
    }
}
