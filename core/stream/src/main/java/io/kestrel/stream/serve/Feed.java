package io.kestrel.stream.serve;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves one subscription from a buffer: every message of the range in order, or else an explicit error. */
public final class Feed {
    private static final int BLOCK_BYTES = 128 << 10;

    /** A peer syncs a file and a folder for each block that it fetches, and may be at another site. */
    private static final int PEERS_BLOCK_BYTES = 1 << 20;

    private static final int PEERS_WINDOW_BYTES = 8 << 20;

    /** Each becomes an entry in order management's log, which new orders wait behind at every stage. */
    private static final int EXCERPT_BYTES = 16 << 10;

    /** A ledger commits every 50 ms, and each block costs this node a send and the ledger two wake-ups. */
    private static final long GATHER_NS = 10_000_000;

    private final NodeMessage.Subscribe request;
    private final MessageBuffer buffer;
    private final Consumer<NodeMessage> reader;
    private Cursor cursor;
    /** Set if the reader gets only the results of one order-management group. */
    private @Nullable Writer picked;

    private final @Nullable ResultRelay relay;
    private int omsGroup;

    /** Beyond the cursor's after a relayed block. */
    private long sentId;

    private long toldHeldId = -1;
    private long sentBytes;
    private long creditedBytes;
    private final boolean gathers;
    private long gatheredPeriod;
    private long gatheredId;
    private boolean over;
    private LongSupplier releasedId = () -> Long.MAX_VALUE;
    private int blockBytes = BLOCK_BYTES;
    private int windowBytes = NodeMessage.Subscribe.WINDOW_BYTES;

    public Feed(NodeMessage.Subscribe request, MessageBuffer buffer, Consumer<NodeMessage> reader) {
        this(request, buffer, reader, null);
        if (request.afterId() > buffer.lastId() || (!follows() && request.lastId() > buffer.lastId())) {
            end(cursor.isTrimmed() ? NodeMessage.Absence.TRIMMED : NodeMessage.Absence.NOT_YET_WRITTEN);
        }
    }

    private Feed(
            NodeMessage.Subscribe request,
            MessageBuffer buffer,
            Consumer<NodeMessage> reader,
            @Nullable ResultRelay relay) {
        this.request = request;
        this.buffer = buffer;
        this.reader = reader;
        this.relay = relay;
        this.cursor = new Cursor(buffer, request.afterId());
        this.sentId = cursor.id();
        this.gathers = follows() && request.stream().startsWith("trades-");
    }

    public Feed(
            NodeMessage.SubscribeFor request,
            MessageBuffer buffer,
            @Nullable ResultRelay relay,
            Consumer<NodeMessage> reader) {
        this(request.whole(), buffer, reader, relay);
        picked = new Writer();
        blockBytes = EXCERPT_BYTES;
        omsGroup = request.omsGroup();
    }

    /** For a peer that fills a hole. */
    public Feed inBulk() {
        blockBytes = PEERS_BLOCK_BYTES;
        windowBytes = PEERS_WINDOW_BYTES;
        return this;
    }

    /** Later messages wait until that ID has risen. */
    public Feed through(LongSupplier id) {
        releasedId = id;
        return this;
    }

    public long number() {
        return request.subscription();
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

    /** Whether to {@link #poll} now for one of the cluster's own nodes, none of which is in a hurry for trades. */
    public boolean hasGathered(long nowNs) {
        long period = Math.floorDiv(nowNs, GATHER_NS);
        if (period != gatheredPeriod) {
            gatheredPeriod = period;
            gatheredId = buffer.lastId();
        }
        return !gathers || sentId < gatheredId;
    }

    /** Returns whether more could be sent at once. */
    public boolean poll() {
        if (isOver()) {
            return false;
        }
        boolean more = sentId < buffer.lastId() && sendCommitted();
        if (relay != null && !isOver()) {
            sendEarly(relay);
        }
        return more;
    }

    private void sendEarly(ResultRelay from) {
        for (ResultRelay.Early early = from.after(sentId); early != null && hasRoom(); early = from.after(sentId)) {
            Excerpt excerpt = pick(early.block());
            sentId = excerpt.last().id();
            reader.accept(new NodeMessage.Relayed(request.subscription(), early.generation(), excerpt));
        }
        if (toldHeldId < buffer.lastId() && (toldHeldId < sentId || hasRoom())) {
            toldHeldId = buffer.lastId();
            reader.accept(new NodeMessage.Held(request.subscription(), toldHeldId));
        }
    }

    /** The reader's share of a block, counted against its window. */
    private Excerpt pick(Block block) {
        Excerpt excerpt = Excerpt.of(block, omsGroup, requireNonNull(picked));
        sentBytes += excerpt.windowBytes();
        return excerpt;
    }

    private boolean hasRoom() {
        return sentBytes - creditedBytes < windowBytes;
    }

    private boolean sendCommitted() {
        if (cursor.id() != sentId) {
            cursor = new Cursor(buffer, sentId);
        }
        if (cursor.isTrimmed()) {
            end(NodeMessage.Absence.TRIMMED);
            return false;
        }
        Block block = hasRoom() ? cursor.next(Math.min(request.lastId(), releasedId.getAsLong()), blockBytes) : null;
        sentId = cursor.id();
        if (block != null && picked != null) {
            reader.accept(new NodeMessage.Picked(request.subscription(), pick(block)));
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
