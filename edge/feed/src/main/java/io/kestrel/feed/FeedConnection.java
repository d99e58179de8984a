package io.kestrel.feed;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.platform.Allowance;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.StrangerLimit;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Instrument;
import io.kestrel.websocket.JsonFields;
import io.kestrel.websocket.JsonMessage;
import io.kestrel.websocket.MarketData;
import io.kestrel.websocket.OpenSockets;
import io.kestrel.websocket.WebSocketServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** One subscriber's WebSocket on a feed. It needs no logon, and its peer need send nothing but subscriptions. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FeedConnection extends ChannelInboundHandlerAdapter
        implements WebSocketServer.Controls, MarketData.Outlet, Directory.Waiter {
    /** Only the high mark is used, to count what is unread. It is well above one write of market data. */
    static final WriteBufferWaterMark UNREAD_BYTES = new WriteBufferWaterMark(128 << 10, 256 << 10);

    private static final long BEAT_MS = 5_000;
    private static final int STALLED_BEATS = 6;

    /** A connection may send 10,000 frames at once, and then 100 a second. */
    private static final long FRAME_NS = 10_000_000;

    private static final long BURST_NS = 10_000 * FRAME_NS;
    private static final int FRAMES_PER_QUERY = 100;

    /** Far more than the read that is under way when reading stops. */
    private static final int MOST_WAITING_CHARS = 16 << 10;

    private static final int INSTRUMENTS_PER_PAGE = 256;

    private final EventLoop loop;
    private final SocketChannel channel;
    private final Directory directory;
    private final MarketData.Subscriptions subscriptions;
    private final Allowance allowance;

    /** Messages behind one that waits for the instruments to be refreshed. */
    private final Queue<String> waiting = new ArrayDeque<>(1);

    private int waitingChars;

    /** So many of them had come when that was asked for. */
    private int covered;

    private boolean refreshing;
    private boolean fresh;
    private boolean upgraded;
    private boolean closed;
    private boolean sent;
    private int stalledBeats;

    FeedConnection(EventLoop loop, SocketChannel channel, Directory directory, MarketData market) {
        this.loop = loop;
        this.channel = channel;
        this.directory = directory;
        this.subscriptions = market.join(this);
        this.allowance = new Allowance(loop.nanoTime(), BURST_NS, BURST_NS);
        var beats = channel.eventLoop()
                .scheduleWithFixedDelay(() -> loop.guard(this::beat), BEAT_MS, BEAT_MS, TimeUnit.MILLISECONDS);
        // Later, since a failed write closes the channel inside a call from the subscriptions.
        channel.closeFuture()
                .addListener(gone -> loop.execute(() -> {
                    beats.cancel(false);
                    stop();
                }));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof WebSocketServerProtocolHandler.HandshakeComplete) {
            upgraded = true;
            context.pipeline().remove(StrangerLimit.class);
        } else if (OpenSockets.STOPPING.equals(event)) {
            loop.execute(() -> end(CloseCause.UNAVAILABLE, OpenSockets.STOPPING));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        loop.guard(() -> onText((String) message));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Throwable root = failure.getCause() == null ? failure : failure.getCause();
        if (root instanceof IOException) {
            drop();
        } else {
            loop.execute(() -> end(CloseCause.MALFORMED, String.valueOf(root.getMessage())));
        }
    }

    @Override
    public void onPing(byte[] payload) {
        if (charge(1)) {
            write(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)));
        }
    }

    @Override
    public void onCloseFrame(int status) {
        if (!closed) {
            close(Math.max(status, WebSocketCloseStatus.NORMAL_CLOSURE.code()));
        }
    }

    @Override
    public void onBadFrame(int status, String rule) {
        loop.execute(() -> end(CloseCause.MALFORMED, rule, status));
    }

    @Override
    public void onIdleFrame() {
        charge(1);
    }

    @Override
    public long unreadBytes() {
        return Math.max(0, UNREAD_BYTES.high() - channel.bytesBeforeUnwritable());
    }

    @Override
    public void send(JsonMessage message) {
        write(new TextWebSocketFrame(message.toString()));
    }

    @Override
    public void sendFrames(ByteBuf frames) {
        write(frames);
    }

    @Override
    public void onRefreshed(boolean answered) {
        refreshing = false;
        fresh = answered;
        takeWaiting();
    }

    private void onText(String text) {
        if (charge(1)) {
            waiting.add(text);
            waitingChars += text.length();
            if (waitingChars > MOST_WAITING_CHARS) {
                end(CloseCause.UNAVAILABLE, "too many messages are waiting for their turn");
            }
            takeWaiting();
        }
    }

    private void takeWaiting() {
        try {
            while (!refreshing && !waiting.isEmpty()) {
                JsonFields message = JsonFields.parse(waiting.element());
                String type = message.type();
                boolean inDoubt = type.equals("get_instruments")
                        || (message.has("symbol") && directory.mayBeStale(message.peekSymbol()));
                if (inDoubt && covered == 0) {
                    refreshing = true;
                    covered = waiting.size();
                    directory.refresh(this, loop.nanoTime());
                } else {
                    waitingChars -= waiting.remove().length();
                    covered = Math.max(0, covered - 1);
                    take(type, message, inDoubt && !fresh);
                }
            }
        } catch (MalformedException e) {
            end(CloseCause.MALFORMED, String.valueOf(e.getMessage()));
        }
        channel.config().setAutoRead(waiting.isEmpty());
    }

    private void take(String type, JsonFields message, boolean unknown) {
        if (unknown) {
            send(new JsonMessage("failed")
                    .put("symbol", message.peekSymbol())
                    .put("detail", "order management does not say what is listed; try again"));
            return;
        }
        switch (type) {
            case "subscribe", "unsubscribe" -> subscriptions.take(type, message, directory::of);
            case "get_instruments" -> {
                int after = (int) message.number("after", 0, Instrument.MAX_ID, 0);
                message.requireNoMore();
                sendInstruments(after);
            }
            case "heartbeat" -> message.requireNoMore();
            default ->
                throw new MalformedException(
                        "a feed takes only subscribe, unsubscribe, get_instruments and heartbeat, and needs no logon");
        }
    }

    private void sendInstruments(int afterId) {
        if (charge(FRAMES_PER_QUERY)) {
            List<Listed> page = directory
                    .listings
                    .after(afterId)
                    .limit(INSTRUMENTS_PER_PAGE)
                    .toList();
            JsonMessage reply = new JsonMessage("instruments");
            reply.put(
                    "instruments",
                    page,
                    listed -> reply.put("id", listed.id())
                            .put("symbol", listed.symbol())
                            .put("tick", listed.tick().toPlainString())
                            .put("lot", listed.lot().toPlainString()));
            send(reply.put("more", page.size() == INSTRUMENTS_PER_PAGE));
        }
    }

    /** Returns whether the connection goes on. */
    private boolean charge(int frames) {
        long nowNs = loop.nanoTime();
        if (allowance.isSpent(nowNs)) {
            end(CloseCause.UNAVAILABLE, "a connection may send 10,000 messages at once, and then 100 a second");
        } else if (!channel.isWritable()) {
            end(CloseCause.SLOW_READER, "too many answers are unread");
        }
        allowance.spend(nowNs, frames * FRAME_NS);
        return !closed;
    }

    private void beat() {
        stalledBeats = unreadBytes() > 0 && !sent ? stalledBeats + 1 : 0;
        if (!upgraded || closed || stalledBeats >= STALLED_BEATS) {
            drop();
        } else if (!sent && stalledBeats == 0) {
            send(new JsonMessage("heartbeat"));
        }
        sent = false;
    }

    private void write(Object message) {
        sent = true;
        if (channel.isActive()) {
            channel.writeAndFlush(message, channel.voidPromise());
        } else {
            ReferenceCountUtil.release(message);
        }
    }

    private void end(CloseCause cause, String detail) {
        end(cause, detail, WebSocketServer.statusOf(cause));
    }

    private void end(CloseCause cause, String detail, int status) {
        if (!upgraded) {
            stop();
            drop();
        } else if (!closed) {
            send(new JsonMessage("closed")
                    .put("cause", cause)
                    .put("retry", cause.isRetryable())
                    .put("detail", detail));
            close(status);
        }
    }

    /** If the peer reads nothing, the next beat ends it. */
    private void close(int status) {
        stop();
        channel.writeAndFlush(new CloseWebSocketFrame(status, "")).addListener(written -> drop());
    }

    private void stop() {
        closed = true;
        waiting.clear();
        subscriptions.close();
    }

    /** Past the codecs, which would first wait to say goodbye. */
    private void drop() {
        if (channel.isOpen()) {
            channel.pipeline().firstContext().close();
        }
    }
}
