package io.kestrel.stream.buffer;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import io.kestrel.stream.buffer.LoadedPages.Load;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a buffer in order, from ring and disk alike, so that refill and live output are one path. It never blocks: when
 * a segment is on its way from disk or from a peer it has nothing yet.
 */
public final class Cursor {
    private final MessageBuffer buffer;
    private long id;

    /** The position at {@link #id}, once it is known. */
    private @Nullable Position position;

    /** Where the last read ended, in the page that starts after {@code pageAfterId}. */
    private long pageAfterId = -1;

    private int offset;
    private @Nullable Load current;
    private @Nullable Load ahead;

    public Cursor(MessageBuffer buffer, long afterId) {
        this.buffer = buffer;
        this.id = afterId;
    }

    public long id() {
        return id;
    }

    public boolean isTrimmed() {
        return id < buffer.trimmedId();
    }

    /** Whether the next message is lost here, until a peer supplies it. */
    public boolean isAtHole() {
        return id < buffer.lastId() && buffer.openFrom(id) == null && buffer.pageFrom(id) == null;
    }

    /** The cursor's position with its checksum, or null if its page is not at hand yet. */
    public @Nullable Position position() {
        if (position == null) {
            if (id == buffer.trimmed().id()) {
                position = buffer.trimmed();
            } else {
                locate();
            }
        }
        return position;
    }

    /**
     * The next messages, through {@code lastId} at most and of about {@code maxBytes} at most, or null if there are none
     * at hand. The block is valid until the buffer next changes.
     */
    public @Nullable Block next(long lastId, int maxBytes) {
        // The page may go on beyond what is released.
        long throughId = Math.min(lastId, buffer.lastId());
        Block page = id < throughId ? locate() : null;
        if (page == null) {
            return null;
        }
        Position after = requireNonNull(position);
        DirectBuffer messages = page.messages();
        int start = offset;
        if (page.last().id() <= throughId && messages.capacity() - start <= maxBytes) {
            offset = messages.capacity();
            position = page.last();
        } else {
            position = walk(page, after, throughId, start + maxBytes);
        }
        id = position.id();
        return new Block(after, position, new UnsafeBuffer(messages, start, offset - start));
    }

    /** Moves to the end of a block that another cursor has just read, and returns where this one stood in it. */
    public Position skipWith(Cursor other, Block block) {
        offset = 0;
        Position stood = walk(block, block.after(), id, Integer.MAX_VALUE);
        id = other.id;
        position = other.position;
        pageAfterId = other.pageAfterId;
        offset = other.offset;
        current = other.current;
        ahead = other.ahead;
        return stood;
    }

    /** Finds the page with the next message, and sets the offset and position in it. */
    private @Nullable Block locate() {
        Block block = isTrimmed() ? null : buffer.openFrom(id);
        Page page = block != null || isTrimmed() ? null : buffer.pageFrom(id);
        if (page != null) {
            block = page.block != null ? page.block : load(page);
        }
        if (block != null && block.after().id() != pageAfterId) {
            offset = 0;
            Position found = walk(block, block.after(), id, Integer.MAX_VALUE);
            if (position != null && !position.equals(found)) {
                throw new IllegalStateException(buffer.name() + " holds two histories: " + position + " and " + found);
            }
            pageAfterId = block.after().id();
            position = found;
        }
        return block;
    }

    private Position walk(Block page, Position from, long toId, int toOffset) {
        DirectBuffer messages = page.messages();
        int start = offset;
        int end = Math.min(toOffset, messages.capacity());
        long reached = from.id();
        for (; reached < toId && offset < end; reached++) {
            offset += 1 + (messages.getByte(offset) & 0xFF);
        }
        return new Position(reached, Checksum.extend(from.checksum(), messages, start, offset - start));
    }

    private @Nullable Block load(Page page) {
        if (current == null || !current.isOf(page)) {
            current = ahead != null && ahead.isOf(page) ? ahead : buffer.load(page);
            ahead = null;
        } else if (ahead == null && offset > 0 && position != null) {
            Page following = buffer.pageFrom(page.lastId);
            ahead = following != null && following.block == null ? buffer.load(following) : null;
        }
        return current.block;
    }
}
