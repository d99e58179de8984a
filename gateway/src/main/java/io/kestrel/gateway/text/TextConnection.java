package io.kestrel.gateway.text;

import static java.util.Objects.requireNonNull;

import io.kestrel.gateway.session.Session;
import io.kestrel.gateway.session.TraderPort;
import io.kestrel.platform.Identity;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.TraderMessage;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of a text protocol's connection that is not about its messages: it reads only as fast as they are taken,
 * writes once a cycle, and makes sure that a symbol is known before its message is.
 *
 * @param <M> a decoded message
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public abstract class TextConnection<M> extends ChannelInboundHandlerAdapter implements TraderPort {
    private static final long LOGON_NS = 5_000_000_000L;
    private static final long LINGER_MS = 2_000;
    private static final int MESSAGES_PER_TURN = 64;

    protected final TextServer server;

    private final Channel channel;
    private final Class<M> type;
    private final ArrayDeque<M> inbox = new ArrayDeque<>();
    private @Nullable Session session;
    private boolean due;
    private boolean paused;
    private boolean awaitingListings;
    private boolean headLookedUp;
    private boolean closed;

    protected TextConnection(TextServer server, Channel channel, Class<M> type) {
        this.server = server;
        this.channel = channel;
        this.type = type;
        server.sessions().timers().at(server.loop().nanoTime() + LOGON_NS, () -> {
            if (session == null) {
                end(CloseCause.SILENT, "no logon came in time");
            }
        });
    }

    /** Takes the first message. It calls {@link #logOn} or {@link #end}, or throws {@link MalformedException}. */
    protected abstract void onFirst(M message);

    /** Takes a later message. Throwing {@link MalformedException} ends the connection. */
    protected abstract void onMessage(M message);

    /** The symbol that a message names, or empty. */
    protected abstract String symbolOf(M message);

    /** Whether {@link #onMessage} may be called now. Call {@link #serveSoon} when that becomes so. */
    protected abstract boolean isReady();

    /** Runs after the messages of each turn. */
    protected abstract void afterTurn();

    /** Writes what the protocol can say about the end. */
    protected abstract void onClose(TraderMessage.Closed cause);

    protected final void logOn(String key, TraderMessage.Logon logon) {
        logon.requireSupported();
        Identity identity;
        try {
            identity = server.keys().verify(key);
        } catch (MalformedException e) {
            end(CloseCause.NOT_ALLOWED, String.valueOf(e.getMessage()));
            return;
        }
        session = server.sessions().logOn(identity, logon, this);
    }

    protected final Session session() {
        return requireNonNull(session);
    }

    protected final void end(CloseCause cause, String detail) {
        if (session != null) {
            session.close(cause, detail);
        } else if (!closed) {
            close(new TraderMessage.Closed(cause, detail));
        }
    }

    protected final boolean isClosed() {
        return closed;
    }

    /** Whether the peer's silence is this side's doing. */
    protected final boolean isDeaf() {
        return !inbox.isEmpty() || !channel.isWritable();
    }

    protected final void write(Object message) {
        channel.write(message, channel.voidPromise());
        serveSoon();
    }

    /** Holds messages back until the instruments are up to date. */
    protected final void refreshListings(Runnable then) {
        awaitingListings = true;
        session().listings().refresh(() -> {
            awaitingListings = false;
            if (!closed) {
                then.run();
                serveSoon();
            }
        });
    }

    protected final void serveSoon() {
        if (!due) {
            due = true;
            server.serveSoon(this);
        }
    }

    @Override
    public long queuedBytes() {
        return channel.isWritable()
                ? TextServer.UNREAD_BYTES.high() - channel.bytesBeforeUnwritable()
                : TextServer.UNREAD_BYTES.high();
    }

    @Override
    public final void pauseReads(boolean pause) {
        paused = pause;
        serveSoon();
    }

    @Override
    public final void close(TraderMessage.Closed cause) {
        closed = true;
        inbox.clear();
        onClose(cause);
        // Behind what is queued, and after this call: closing a channel calls its handlers.
        channel.eventLoop()
                .execute(() -> channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(flushed -> channel.close()));
        channel.eventLoop().schedule(() -> channel.close(), LINGER_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        if (!closed) {
            inbox.add(type.cast(message));
        }
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        serveSoon();
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        serveSoon();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        endLater(CloseCause.SILENT, "the connection was closed");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Throwable root = failure.getCause() == null ? failure : failure.getCause();
        endLater(
                root instanceof IOException ? CloseCause.SILENT : CloseCause.MALFORMED,
                String.valueOf(root.getMessage()));
    }

    /** For a failure that is noticed inside a call from the session. */
    protected final void endLater(CloseCause cause, String detail) {
        server.loop().execute(() -> end(cause, detail));
    }

    final void serve() {
        due = false;
        try {
            takeMessages();
        } catch (MalformedException e) {
            end(CloseCause.MALFORMED, String.valueOf(e.getMessage()));
        }
        if (!closed) {
            afterTurn();
            channel.flush();
            channel.config().setAutoRead(!isDeaf());
        }
    }

    private void takeMessages() {
        if (session == null && !inbox.isEmpty()) {
            onFirst(inbox.remove());
        }
        for (int taken = 0;
                !inbox.isEmpty() && !paused && !awaitingListings && channel.isWritable() && isReady();
                taken++) {
            if (taken == MESSAGES_PER_TURN) {
                serveSoon();
                return;
            }
            String symbol = symbolOf(inbox.element());
            if (!headLookedUp
                    && !symbol.isEmpty()
                    && session().listings().of(symbol).id() == 0) {
                headLookedUp = true;
                refreshListings(() -> {});
            } else {
                headLookedUp = false;
                onMessage(inbox.remove());
            }
        }
    }
}
