package io.kestrel.ledger.record;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Cuts blocks. */
public final class Blocks {
    private Blocks() {}

    /** The messages after one ID through another, or as many of them as the block has. It must reach {@code afterId}. */
    public static Block slice(Block block, long afterId, long lastId) {
        DirectBuffer messages = block.messages();
        long skipped = Math.max(0, afterId - block.after().id());
        int start = offsetAfter(messages, 0, skipped);
        Position after = new Position(
                block.after().id() + skipped, Checksum.extend(block.after().checksum(), messages, 0, start));
        if (lastId >= block.last().id()) {
            return new Block(after, block.last(), new UnsafeBuffer(messages, start, messages.capacity() - start));
        }
        int count = (int) (lastId - after.id());
        return Block.of(after, count, new UnsafeBuffer(messages, start, offsetAfter(messages, start, count) - start));
    }

    /** Of a changes stream. */
    public static Change firstChange(Block block) {
        Reader message = new Reader();
        new Reader().wrap(block.messages()).nextMessage(message);
        return Change.CODEC.read(message);
    }

    private static int offsetAfter(DirectBuffer messages, int start, long count) {
        int at = start;
        for (long i = 0; i < count; i++) {
            at += 1 + (messages.getByte(at) & 0xFF);
        }
        return at;
    }
}
