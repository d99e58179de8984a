package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import org.agrona.DirectBuffer;

/** An outbox that only collects its messages. By itself it runs a machine without a cluster. */
public sealed class MemoryOutbox implements Outbox permits PendingOutput {
    final Writer messages = new Writer();
    private Position after = Position.START;
    private long lastId;

    /** The checksum is brought up to date only when asked for, over all the bytes since. */
    private int checksum;

    private int summedBytes;
    private Position last = Position.START;

    @Override
    public final Writer begin() {
        return messages.beginMessage();
    }

    @Override
    public void end() {
        messages.endMessage();
        lastId++;
    }

    @Override
    public void append(DirectBuffer more, int count) {
        messages.bytes(more);
        lastId += count;
    }

    @Override
    public void append(Block block) {
        if (!block.after().equals(last())) {
            throw new IllegalStateException(this + " ends at " + last() + ", not " + block.after());
        }
        messages.bytes(block.messages());
        lastId = block.last().id();
        last = block.last();
        checksum = last.checksum();
        summedBytes = messages.length();
    }

    @Override
    public final long lastId() {
        return lastId;
    }

    @Override
    public final Position last() {
        if (last.id() < lastId) {
            last = new Position(lastId, checksum());
        }
        return last;
    }

    @Override
    public Position trimmed() {
        return after;
    }

    /** The length-prefixed messages since the last {@link #clear}. */
    public final DirectBuffer written() {
        return messages.view();
    }

    public final void clear() {
        startAfter(last());
    }

    final int checksum() {
        if (summedBytes < messages.length()) {
            checksum = Checksum.extend(checksum, messages.view(), summedBytes, messages.length() - summedBytes);
            summedBytes = messages.length();
        }
        return checksum;
    }

    public final Block block() {
        return new Block(after, last(), written());
    }

    final void startAfter(Position position) {
        messages.clear();
        after = position;
        last = position;
        checksum = position.checksum();
        summedBytes = 0;
        lastId = position.id();
    }
}
