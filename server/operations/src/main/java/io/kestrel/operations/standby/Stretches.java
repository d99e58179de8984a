package io.kestrel.operations.standby;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.util.function.Consumer;

/** Reads a stream's reel in blocks of a useful size. For one thread. */
final class Stretches {
    private static final int MOST_MESSAGES = 16_384;

    final Reel<Block> reel;

    private final Reel<Block>.Cursor cursor;
    private final Writer messages = new Writer();

    Stretches(Reel<Block> reel) {
        this.reel = reel;
        this.cursor = reel.new Cursor();
    }

    boolean hasAfter(long id) {
        return reel.start() <= id && id < reel.end();
    }

    /** Whether the stream passes through a position, as far as the reel has it. */
    boolean has(Position position) throws IOException {
        long id = position.id();
        Position last = reel.newest().last();
        return id >= last.id()
                ? position.equals(last)
                : reel.start() <= id
                        && Blocks.slice(cursor.after(id), id, id + 1).after().equals(position);
    }

    /** The block is valid until the next call. */
    Block after(long id) throws IOException {
        return after(id, reel.end());
    }

    private Block after(long id, long endId) throws IOException {
        long lastId = Math.min(endId, id + MOST_MESSAGES);
        Block first = Blocks.slice(cursor.after(id), id, lastId);
        messages.clear().bytes(first.messages());
        Position last = first.last();
        while (last.id() < lastId) {
            Block next = Blocks.slice(cursor.after(last.id()), last.id(), lastId);
            messages.bytes(next.messages());
            last = next.last();
        }
        return new Block(first.after(), last, messages.view());
    }

    void forEachAfter(long afterId, Consumer<Block> visitor) throws IOException {
        forEachBetween(afterId, reel.end(), visitor);
    }

    void forEachBetween(long afterId, long lastId, Consumer<Block> visitor) throws IOException {
        for (long id = afterId; id < lastId; ) {
            Block block = after(id, lastId);
            id = block.last().id();
            visitor.accept(block);
        }
    }
}
