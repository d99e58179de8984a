package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves one subscription from a buffer: every message of the range in order, or else an explicit error. */
public final class Feed {
    private static final int BLOCK_BYTES = 128 << 10;

    private final NodeMessage.Subscribe request;
    private final MessageBuffer buffer;
    private final Consumer<NodeMessage> reader;
    private final Cursor cursor;
    /** Set if the reader gets only the results of one order-management group. */
    private @Nullable Writer picked;

    private int omsGroup;
    private long sentBytes;
    private long creditedBytes;
    private boolean over;

    public Feed(NodeMessage.Subscribe request, MessageBuffer buffer, Consumer<NodeMessage> reader) {
        this.request = request;
        this.buffer = buffer;
        this.reader = reader;
        this.cursor = new Cursor(buffer, request.afterId());
        if (request.afterId() > buffer.lastId() || (!follows() && request.lastId() > buffer.lastId())) {
            end(cursor.isTrimmed() ? NodeMessage.Absence.TRIMMED : NodeMessage.Absence.NOT_YET_WRITTEN);
        }
    }

    public Feed(NodeMessage.SubscribeFor request, MessageBuffer buffer, Consumer<NodeMessage> reader) {
        this(request.whole(), buffer, reader);
        picked = new Writer();
        omsGroup = request.omsGroup();
    }

    public boolean follows() {
        return request.lastId() == Long.MAX_VALUE;
    }

    public boolean isOver() {
        return over || cursor.id() >= request.lastId();
    }

    public void credit(long bytes) {
        creditedBytes = Math.max(creditedBytes, Math.min(bytes, sentBytes));
    }

    public void end(NodeMessage.Absence cause) {
        over = true;
        reader.accept(new NodeMessage.Unavailable(
                request.subscription(), cause, buffer.trimmedId(), buffer.lastId(), buffer.holes()));
    }

    /** Returns whether more could be sent at once. */
    public boolean poll() {
        if (isOver() || cursor.id() == buffer.lastId()) {
            return false;
        }
        if (cursor.isTrimmed()) {
            end(NodeMessage.Absence.TRIMMED);
            return false;
        }
        Block block = sentBytes - creditedBytes < NodeMessage.Subscribe.WINDOW_BYTES
                ? cursor.next(request.lastId(), BLOCK_BYTES)
                : null;
        if (block != null && picked != null) {
            Excerpt excerpt = Excerpt.of(block, omsGroup, picked);
            sentBytes += excerpt.windowBytes();
            reader.accept(new NodeMessage.Picked(request.subscription(), excerpt));
        } else if (block != null) {
            sentBytes += block.messages().capacity();
            reader.accept(new NodeMessage.Messages(request.subscription(), block));
        } else if (!follows() && cursor.isAtHole()) {
            // The reader may be the very peer that this node would ask, so it must not be kept waiting.
            end(NodeMessage.Absence.DAMAGED);
        }
        return block != null && cursor.id() < buffer.lastId();
    }
}
