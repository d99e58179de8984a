package io.kestrel.matching;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.Outbox;
import org.agrona.DirectBuffer;

/** An outbox that only collects its messages, for running the books without a cluster. */
public final class MemoryOutbox implements Outbox {
    private final Writer messages = new Writer();
    private Position cleared = new Position(0, 0);
    private long lastId;

    @Override
    public Writer begin() {
        return messages.beginMessage();
    }

    @Override
    public void end() {
        messages.endMessage();
        lastId++;
    }

    @Override
    public void append(Block block) {
        messages.bytes(block.messages());
        lastId += block.count();
    }

    @Override
    public long lastId() {
        return lastId;
    }

    @Override
    public Position last() {
        return new Position(lastId, Checksum.extend(cleared.checksum(), written()));
    }

    @Override
    public Position trimmed() {
        return cleared;
    }

    /** The length-prefixed messages since the last {@link #clear}. */
    public DirectBuffer written() {
        return messages.view();
    }

    public void clear() {
        cleared = last();
        messages.clear();
    }
}
