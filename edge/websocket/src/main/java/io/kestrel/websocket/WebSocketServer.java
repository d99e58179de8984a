package io.kestrel.websocket;

import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.Address;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.CloseCause;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import java.util.List;
import java.util.function.Function;

/** Serves traders in JSON over WebSocket. */
public final class WebSocketServer {
    private static final int MAX_MESSAGE_BYTES = 4 << 10;

    private static final WebSocketServerProtocolConfig PROTOCOL = WebSocketServerProtocolConfig.newBuilder()
            .websocketPath("/")
            .checkStartsWith(true)
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .closeOnProtocolViolation(false)
            .sendCloseFrame(null)
            .build();

    /** Hears the frames that make no message. */
    public interface Controls {
        void onPing(byte[] payload);

        /** The status is negative if the frame has none. */
        void onCloseFrame(int status);

        void onIdleFrame();

        /** A frame has broken a rule of RFC 6455 that has this status. The connection must end. */
        void onBadFrame(int status, String rule);
    }

    private WebSocketServer() {}

    /** Call it on the first server's loop. Connections are dealt to the servers, each of which has its own market data. */
    public static OpenSockets listen(
            List<TextServer> servers, Function<TextServer, MarketData> markets, Address address, Tls tls) {
        var sockets = new OpenSockets();
        servers.get(0).listen(address, tls, servers, (server, pipeline) -> {
            var connection = new WebSocketConnection(server, markets.apply(server), pipeline.channel());
            addCodecs(pipeline, connection).addLast(connection);
            sockets.add(pipeline.channel());
        });
        return sockets;
    }

    /** The next handler gets each message as a string. */
    public static ChannelPipeline addCodecs(ChannelPipeline pipeline, Controls controls) {
        return pipeline.addLast(
                new HttpServerCodec(),
                new HttpObjectAggregator(MAX_MESSAGE_BYTES),
                new ControlFrames(PROTOCOL, controls),
                new WebSocketFrameAggregator(MAX_MESSAGE_BYTES),
                new TextDecoder(controls));
    }

    /** The status of the Close frame that follows a {@code closed} message. */
    public static int statusOf(CloseCause cause) {
        return (cause.isRetryable() ? WebSocketCloseStatus.TRY_AGAIN_LATER : WebSocketCloseStatus.POLICY_VIOLATION)
                .code();
    }

    /** Turns frames into their text. */
    private static final class TextDecoder extends MessageToMessageDecoder<Object> {
        private final Controls controls;

        TextDecoder(Controls controls) {
            super(Object.class);
            this.controls = controls;
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            if (failure instanceof CorruptedWebSocketFrameException corrupt) {
                controls.onBadFrame(corrupt.closeStatus().code(), String.valueOf(failure.getMessage()));
            } else if (failure instanceof TooLongFrameException) {
                controls.onBadFrame(
                        WebSocketCloseStatus.MESSAGE_TOO_BIG.code(),
                        "a message has over " + MAX_MESSAGE_BYTES + " bytes");
            } else {
                context.fireExceptionCaught(failure);
            }
        }

        @Override
        protected void decode(ChannelHandlerContext context, Object frame, List<Object> out) {
            if (frame instanceof TextWebSocketFrame text) {
                out.add(text.text());
            } else {
                controls.onBadFrame(WebSocketCloseStatus.INVALID_MESSAGE_TYPE.code(), "messages must be text frames");
            }
        }
    }
}
