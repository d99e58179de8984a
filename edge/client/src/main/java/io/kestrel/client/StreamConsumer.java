package io.kestrel.client;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named consumer of a published stream. Nothing that it has not committed is trimmed, however long it stays away,
 * until it is retired. One thread may poll while others commit.
 */
public final class StreamConsumer implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int MESSAGES_PER_POLL = 100_000;

    private final Bus bus;
    private final String stream;
    private final String name;
    private final long registration;
    private final StreamReader reader;
    private final long openedId;

    /** The last position whose checksum is known. */
    private volatile Position read;

    private volatile boolean closed;

    private StreamConsumer(Bus bus, String stream, String name, long registration, Chain from, Position read) {
        this.bus = bus;
        this.stream = stream;
        this.name = name;
        this.registration = registration;
        this.openedId = from.lastId();
        this.read = read;
        this.reader = bus.read(stream, from);
    }

    /**
     * Reads after the name's last commit. What followed that commit comes again. Only an admin key registers a name that is
     * new; with a read key, an operator must have.
     */
    public static StreamConsumer open(Bus bus, String stream, String name) {
        return open(bus, stream, name, TIMEOUT);
    }

    /** The same, waiting for the bus only so long. */
    public static StreamConsumer open(Bus bus, String stream, String name, Duration timeout) {
        BusCall.Cursors cursors = bus.register(stream, name, timeout);
        long committedId = cursors.consumers().stream()
                .filter(cursor -> cursor.consumer().equals(name))
                .findFirst()
                .orElseThrow(() -> new KestrelException(name + " was retired from " + stream + " as it registered"))
                .id();
        Position opened = cursors.opened();
        Chain from = opened.id() == committedId ? Chain.after(opened) : Chain.after(committedId);
        return new StreamConsumer(bus, stream, name, cursors.registrationOf(name), from, opened);
    }

    /** The same, but reads after a position that was stored together with its effects. */
    public static StreamConsumer resume(Bus bus, String stream, String name, Position after) {
        return resume(bus, stream, name, Chain.after(after), TIMEOUT);
    }

    /** The same for a place whose checksum may be unknown, waiting for the bus only so long. */
    public static StreamConsumer resume(Bus bus, String stream, String name, Chain from, Duration timeout) {
        long registration = bus.register(stream, name, timeout).registrationOf(name);
        return new StreamConsumer(
                bus, stream, name, registration, from, from.position().orElse(Position.START));
    }

    /** The ID after which it began to read. */
    public long openedId() {
        return openedId;
    }

    /** See {@link BusCall.Cursors#registrationOf}. */
    public long registration() {
        return registration;
    }

    /**
     * The messages that have come, up to about 100,000, or none if none came in time. Fails as {@link StreamReader#poll}
     * does, once all that came before the failure has been returned.
     */
    public List<Message> poll(Duration wait) {
        return poll(wait, MESSAGES_PER_POLL);
    }

    /** The same, but it takes no further block once it has {@code enough} messages. */
    public synchronized List<Message> poll(Duration wait, int enough) {
        List<Message> messages = new ArrayList<>();
        Block block = reader.poll(wait);
        while (block != null) {
            read = block.last();
            messages.addAll(Message.allOf(block));
            block = messages.size() < enough ? queuedBlock() : null;
        }
        return messages;
    }

    /**
     * Lets the stream be trimmed through {@code id}. Call it only once those messages' effects are durable. It fails if the name has
     * been retired since this consumer was opened, or if the bus has lost messages of a publish key that this consumer has read.
     * While {@code oms-1} has no leader, it waits for up to {@code trim_margin_ms}, unless this consumer is closed.
     */
    public void commit(long id) {
        Position proof = read;
        long deliveredId = Math.max(openedId, proof.id());
        if (id > deliveredId) {
            throw new IllegalArgumentException(
                    name + " cannot commit ID " + id + " of " + stream + ": it has read only to " + deliveredId);
        }
        while (true) {
            try {
                bus.call(new BusCall.Commit(stream, name, id, registration, proof), TIMEOUT);
                return;
            } catch (KestrelException e) {
                if (closed || !BusCall.Cursors.UNCONFIRMED.equals(e.getMessage())) {
                    throw e;
                }
            }
        }
    }

    /** Stops reading. The name stays registered. */
    @Override
    public void close() {
        closed = true;
        reader.close();
    }

    private @Nullable Block queuedBlock() {
        try {
            return reader.poll(Duration.ZERO);
        } catch (KestrelException ended) {
            // A reader that has failed does so again at the next poll.
            return null;
        }
    }
}
