package io.kestrel.operations;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.Outbox;

/** A stream that only counts its messages. */
public final class DiscardedOutput implements Outbox {
    private final Writer out = new Writer();
    private long lastId;

    @Override
    public Writer begin() {
        return out.clear();
    }

    @Override
    public void end() {
        lastId++;
    }

    @Override
    public void append(Block block) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long lastId() {
        return lastId;
    }

    @Override
    public Position last() {
        return new Position(lastId, 0);
    }

    @Override
    public Position trimmed() {
        return Position.START;
    }
}
