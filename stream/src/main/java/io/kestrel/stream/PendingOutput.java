package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One stream as its machine sees it: where it ends, and what has been written since its buffer last took delivery. */
final class PendingOutput implements Outbox {
    final String name;
    final boolean lean;

    private final List<PendingOutput> changed;
    private final Writer messages = new Writer();
    /** What the buffer must do before it takes the messages. */
    private final List<Consumer<MessageBuffer>> earlier = new ArrayList<>(0);

    private Position after = Position.START;
    private long lastId;
    /** The checksum is brought up to date only when asked for, over all the bytes since. */
    private Position summed = Position.START;

    private int summedBytes;
    private Position trimmed = Position.START;
    private boolean listed;

    /** It puts itself in {@code changed} whenever it has something new to deliver, such as that it exists. */
    PendingOutput(String name, boolean lean, List<PendingOutput> changed) {
        this.name = name;
        this.lean = lean;
        this.changed = changed;
        list();
    }

    @Override
    public Writer begin() {
        return messages.beginMessage();
    }

    @Override
    public void end() {
        messages.endMessage();
        lastId++;
        list();
    }

    @Override
    public void append(Block block) {
        if (!block.after().equals(last())) {
            throw new IllegalStateException(name + " ends at " + last() + ", not " + block.after());
        }
        messages.bytes(block.messages());
        lastId = block.last().id();
        summed = block.last();
        summedBytes = messages.length();
        list();
    }

    @Override
    public long lastId() {
        return lastId;
    }

    @Override
    public Position last() {
        if (summed.id() < lastId) {
            int bytes = messages.length() - summedBytes;
            summed = new Position(lastId, Checksum.extend(summed.checksum(), messages.view(), summedBytes, bytes));
            summedBytes = messages.length();
        }
        return summed;
    }

    @Override
    public Position trimmed() {
        return trimmed;
    }

    void trim(Position through) {
        trimmed = through;
        list();
    }

    /** Goes on after a position, with nothing before it left to read. */
    void skipTo(Position position) {
        Block before = pending().copy();
        earlier.add(buffer -> {
            buffer.append(before);
            buffer.skipTo(position, position);
        });
        startAt(position, position);
    }

    /** For a snapshot, to which the buffer moves by itself. */
    void startAt(Position newTrimmed, Position newLast) {
        messages.clear();
        after = newLast;
        summed = newLast;
        summedBytes = 0;
        lastId = newLast.id();
        trim(newTrimmed);
    }

    void deliverTo(MessageBuffer buffer) {
        if (!earlier.isEmpty()) {
            earlier.forEach(step -> step.accept(buffer));
            earlier.clear();
        }
        buffer.append(pending());
        if (!trimmed.equals(buffer.trimmed())) {
            buffer.trim(trimmed);
        }
        after = summed;
        messages.clear();
        summedBytes = 0;
        listed = false;
    }

    private Block pending() {
        return new Block(after, last(), messages.view());
    }

    private void list() {
        if (!listed) {
            listed = true;
            changed.add(this);
        }
    }
}
