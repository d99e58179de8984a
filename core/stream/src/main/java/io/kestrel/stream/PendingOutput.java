package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.stream.buffer.MessageBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** One stream as its machine sees it: where it ends, and what has been written since its buffer last took delivery. */
public final class PendingOutput extends MemoryOutbox {
    public final String name;
    public final boolean lean;

    private final List<PendingOutput> changed;

    /** What the buffer must do before it takes the messages. */
    private final List<Consumer<MessageBuffer>> earlier = new ArrayList<>(0);

    private Position trimmed = Position.START;
    private boolean listed;
    private int deliveredBytes;
    private long digest;

    /** It puts itself in {@code changed} whenever it has something new to deliver, such as that it exists. */
    public PendingOutput(String name, boolean lean, List<PendingOutput> changed) {
        this.name = name;
        this.lean = lean;
        this.changed = changed;
        list();
    }

    @Override
    public void end() {
        super.end();
        list();
    }

    @Override
    public void append(DirectBuffer more, int count) {
        super.append(more, count);
        list();
    }

    @Override
    public void append(Block block) {
        super.append(block);
        list();
    }

    @Override
    public Position trimmed() {
        return trimmed;
    }

    public void trim(Position through) {
        trimmed = through;
        list();
    }

    /** Goes on after a position, with nothing before it left to read. */
    public void skipTo(Position position) {
        Block before = block().copy();
        earlier.add(buffer -> {
            buffer.append(before);
            buffer.skipTo(position, position);
        });
        startAt(position, position);
    }

    /** For a snapshot, to which the buffer moves by itself. */
    public void startAt(Position newTrimmed, Position newLast) {
        startAfter(newLast);
        trim(newTrimmed);
    }

    /** Brings a digest of where the stream ends up to date, and returns what that added to it. An empty stream's is 0. */
    public long advanceDigest() {
        long before = digest;
        digest = (lastId() * 0x9E3779B97F4A7C15L + checksum()) * (2L * name.hashCode() + 1);
        return digest - before;
    }

    public void deliverTo(MessageBuffer buffer) {
        if (!earlier.isEmpty()) {
            earlier.forEach(step -> step.accept(buffer));
        }
        deliver(block(), trimmed, buffer);
        onDelivered();
    }

    public static void deliver(Block block, Position trimmed, MessageBuffer buffer) {
        buffer.append(block);
        if (!trimmed.equals(buffer.trimmed())) {
            buffer.trim(trimmed);
        }
    }

    /** Whether it has more to deliver than its {@link #block} and its trim. */
    public boolean hasSkipped() {
        return !earlier.isEmpty();
    }

    public void onDelivered() {
        earlier.clear();
        deliveredBytes = Math.max(messages.length(), deliveredBytes / 2);
        clear();
        listed = false;
    }

    @Override
    public String toString() {
        return name;
    }

    private void list() {
        if (!listed) {
            listed = true;
            messages.reclaim(deliveredBytes);
            changed.add(this);
        }
    }
}
