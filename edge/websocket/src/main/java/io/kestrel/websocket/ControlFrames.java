package io.kestrel.websocket;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.util.List;

/**
 * Leaves the upgrade to Netty, and gives the control frames to the connection. Netty would answer each Ping however much is
 * unread, and a Close ahead of the messages that came before it. The connection also sends the one Close frame, to which Netty would
 * add its own.
 */
final class ControlFrames extends WebSocketServerProtocolHandler {
    private final WebSocketServer.Controls connection;

    ControlFrames(WebSocketServerProtocolConfig config, WebSocketServer.Controls connection) {
        super(config);
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, WebSocketFrame frame, List<Object> out) {
        if (frame instanceof CloseWebSocketFrame close) {
            connection.onCloseFrame(close.statusCode());
        } else if (frame instanceof PingWebSocketFrame) {
            connection.onPing(ByteBufUtil.getBytes(frame.content()));
        } else if (frame instanceof PongWebSocketFrame) {
            connection.onIdleFrame();
        } else {
            if (!frame.content().isReadable() && !frame.isFinalFragment()) {
                connection.onIdleFrame();
            }
            out.add(frame.retain());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) throws Exception {
        if (failure instanceof WebSocketHandshakeException) {
            super.exceptionCaught(context, failure);
        } else {
            context.fireExceptionCaught(failure);
        }
    }

    /** Netty would fail every write after a Close frame, even the empty one that waits for it to leave. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // It is the promise.
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        context.write(message, promise);
    }
}
