package io.kestrel.node.port;

import io.kestrel.protocol.NodeMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells senders what has been applied. That only opens their windows and lets them trim, so under load it is said in
 * bulk: each message would cost this leader a send and the sender a wake-up, on an order's path.
 */
public final class Confirmations {
    private static final long EVERY_NS = 2_000_000;

    private final Map<CallerSession, Owed> owed = new LinkedHashMap<>();
    private long nextNs;

    private static final class Owed {
        final Map<String, NodeMessage.Tail> tails = new LinkedHashMap<>();
        int submittedBytes;

        @Nullable
        IntFunction<NodeMessage.Submitted> submitted;
    }

    public Confirmations(long nowNs) {
        nextNs = nowNs;
    }

    /** The function makes the message from the bytes in all. It is called at the sending, so that the time in it is fresh. */
    public void onSubmitted(CallerSession session, int bytes, IntFunction<NodeMessage.Submitted> submitted) {
        Owed due = owedTo(session);
        due.submittedBytes += bytes;
        due.submitted = submitted;
    }

    public void onAppended(CallerSession session, NodeMessage.Tail tail) {
        owedTo(session).tails.put(tail.stream(), tail);
    }

    public void poll(long nowNs) {
        if (!owed.isEmpty() && nowNs - nextNs >= 0) {
            nextNs = nowNs + EVERY_NS;
            owed.forEach(Confirmations::send);
            owed.clear();
        }
    }

    public void forget(CallerSession session) {
        owed.remove(session);
    }

    private Owed owedTo(CallerSession session) {
        return owed.computeIfAbsent(session, key -> new Owed());
    }

    private static void send(CallerSession session, Owed owed) {
        if (owed.submittedBytes > 0 && owed.submitted != null) {
            session.send(owed.submitted.apply(owed.submittedBytes));
        }
        owed.tails.values().forEach(session::send);
    }
}
