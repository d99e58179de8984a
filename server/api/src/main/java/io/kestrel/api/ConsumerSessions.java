package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The sessions that this node has open: one at most for each consumer's name and stream, whatever its keys' serials. For any thread. */
final class ConsumerSessions implements AutoCloseable {
    /** Longer than any call takes. */
    static final Duration MOST_IDLE = Duration.ofMinutes(1);

    /** What the bus sends ahead of a reader, and a few pages. */
    private static final long BYTES_A_SESSION = 16 << 20;

    @FunctionalInterface
    interface Opening {
        ConsumerSession open(Key key, String stream) throws IOException;
    }

    private record Name(String consumer, String stream) {}

    private record Used(ConsumerSession session, long atNs) {}

    private final int room;
    private final Opening opening;
    private final LongSupplier clockNs;
    private final Map<Name, Used> sessions = new HashMap<>();
    private boolean closed;

    ConsumerSessions(int room, Opening opening, LongSupplier clockNs) {
        this.room = room;
        this.opening = opening;
        this.clockNs = clockNs;
    }

    static int roomIn(long heapBytes) {
        return (int) (heapBytes / BYTES_A_SESSION);
    }

    synchronized @Nullable ConsumerSession find(Key key, String stream) {
        var name = new Name(key.identity().subject(), stream);
        Used used = sessions.get(name);
        if (used == null || !used.session.key.equals(key)) {
            return null;
        }
        sessions.put(name, new Used(used.session, clockNs.getAsLong()));
        return used.session;
    }

    /** Ends any that the name has under another key. */
    ConsumerSession open(Key key, String stream) throws IOException {
        var name = new Name(key.identity().subject(), stream);
        ConsumerSession session;
        Used former;
        synchronized (this) {
            session = find(key, stream);
            if (session != null) {
                return session;
            }
            if (closed) {
                throw new KestrelException("the cluster's file has just changed");
            }
            if (sessions.size() >= room && !sessions.containsKey(name)) {
                throw new Refusal(
                        503, "this API already reads for " + room + " consumers; raise its heap_mib, or use another");
            }
            session = opening.open(key, stream);
            former = sessions.put(name, new Used(session, clockNs.getAsLong()));
        }
        if (former != null) {
            former.session.close();
        }
        return session;
    }

    void closeIdle() {
        closeUnusedFor(MOST_IDLE);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        closeUnusedFor(Duration.ZERO);
    }

    private void closeUnusedFor(Duration time) {
        List<ConsumerSession> ended = new ArrayList<>();
        synchronized (this) {
            long nowNs = clockNs.getAsLong();
            sessions.values().removeIf(used -> nowNs - used.atNs >= time.toNanos() && ended.add(used.session));
        }
        ended.forEach(ConsumerSession::close);
    }
}
