package io.kestrel.fix;

import io.kestrel.protocol.Request;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.Responder;

/**
 * Holds what a session does to the outside world, messages and requests alike, until a successor would know of it.
 */
final class HeldOutput implements Responder {
    private record Held(long save, Request item) {}

    /** A message, or in its place a resend. */
    private record Outgoing(
            long save, String text, @Nullable Resend resend) {}

    private static final String SEQUENCE_RESET = "\u000135=4\u0001";

    private final SessionNotes sessionNotes;
    private final ArrayDeque<Outgoing> messages = new ArrayDeque<>();
    private final ArrayDeque<Held> requests = new ArrayDeque<>();
    private long heldBytes;
    private int resends;
    private boolean disconnected;
    private boolean ahead;

    HeldOutput(SessionNotes sessionNotes) {
        this.sessionNotes = sessionNotes;
    }

    /** It leaves after this save, and after the requests before it. */
    void submit(Request request, long save) {
        requests.add(new Held(save, request));
    }

    /** What {@code sender} sends waits only for the messages before it, because a successor would send it too. */
    void sendAhead(Runnable sender) {
        ahead = true;
        sender.run();
        ahead = false;
    }

    void send(Resend resend) {
        messages.add(new Outgoing(sessionNotes.nextSave(), "", resend));
        resends++;
    }

    /** The library's only sequence resets are the gap fills of resends, which it is given nothing for. */
    @Override
    public boolean send(String message) {
        if (!message.contains(SEQUENCE_RESET)) {
            messages.add(new Outgoing(ahead ? 0 : sessionNotes.nextSave(), message, null));
            heldBytes += message.length();
        }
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

    int heldRequests() {
        return requests.size();
    }

    long heldBytes() {
        return heldBytes;
    }

    /** One resend may be under way, so that the trader is still heard during a long one. */
    boolean hasRoom(long limitBytes) {
        return heldBytes < limitBytes && resends < 2;
    }

    /** Whether the engine has ended the conversation. */
    boolean isDisconnected() {
        return disconnected;
    }

    /** Whether the next message waits for order management, and not for the trader to read. */
    boolean awaitsSave() {
        return !messages.isEmpty() && !sessionNotes.isSaved(messages.element().save());
    }

    boolean isEmpty() {
        return messages.isEmpty() && requests.isEmpty();
    }

    /** Returns whether any have left. */
    boolean releaseRequests(Consumer<Request> toExchange) {
        int before = requests.size();
        while (!requests.isEmpty() && sessionNotes.isSaved(requests.element().save())) {
            Request request = requests.remove().item;
            toExchange.accept(request);
            request.memo = null;
        }
        return requests.size() < before;
    }

    /** Takes the messages that may leave, as far as the next page of a resend. Returns whether any have. */
    boolean releaseMessages(Consumer<String> toTrader) {
        int before = messages.size();
        while (!messages.isEmpty() && sessionNotes.isSaved(messages.element().save())) {
            Outgoing next = messages.element();
            if (next.resend == null) {
                heldBytes -= next.text.length();
                toTrader.accept(next.text);
            } else {
                StringBuilder page = new StringBuilder();
                boolean more = next.resend.appendPage(page);
                toTrader.accept(page.toString());
                if (more) {
                    return true;
                }
                resends--;
            }
            messages.remove();
        }
        return messages.size() < before;
    }
}
