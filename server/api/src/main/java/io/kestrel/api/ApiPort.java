package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.monitoring.RequestHead;
import io.kestrel.monitoring.WebServer;
import io.kestrel.platform.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The API's sockets, on a few threads. A connection's next request is read only once its last response has been written. */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails closes the channel.
final class ApiPort implements AutoCloseable {
    static final int MOST_CONNECTIONS_AN_ADDRESS = 256;
    static final int MOST_BODY_BYTES = 4 << 10;

    static final int MOST_CONNECTIONS = 4096;

    /** An order takes one of them about 40 microseconds. */
    private static final int THREADS = Math.min(4, (Runtime.getRuntime().availableProcessors() + 1) / 2);

    /** For a whole request to arrive, and for a response to be taken. */
    private static final long PATIENCE_SECONDS = 30;

    private final Desk desk;
    private final @Nullable SslContext tls;
    private final EventLoopGroup sockets = new MultiThreadIoEventLoopGroup(
            THREADS, new DefaultThreadFactory("api-port", true), EpollIoHandler.newFactory());
    private final Channel listener;
    private final Map<String, Integer> byAddress = new HashMap<>();
    private int connections;

    /** Port 0 takes any free one. */
    ApiPort(Address address, @Nullable SslContext tls, Desk desk) {
        this.desk = desk;
        this.tls = tls;
        ChannelFuture bound = new ServerBootstrap()
                .group(sockets)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        admit(channel);
                    }
                })
                .bind(WebServer.socketFor(address, tls))
                .awaitUninterruptibly();
        listener = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new KestrelException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
    }

    int number() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void close() {
        sockets.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void admit(Channel channel) {
        // One IPv6 host has a whole network's addresses.
        byte[] host = ((InetSocketAddress) channel.remoteAddress()).getAddress().getAddress();
        String address = HexFormat.of().formatHex(Arrays.copyOf(host, Math.min(host.length, Long.BYTES)));
        if (!takePlace(address)) {
            channel.close();
            return;
        }
        channel.closeFuture().addListener(closed -> freePlace(address));
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(new HttpServerCodec(), new Bodies(), new FlowControlHandler(), new Exchanges(address));
    }

    private synchronized boolean takePlace(String address) {
        if (connections == MOST_CONNECTIONS || byAddress.getOrDefault(address, 0) == MOST_CONNECTIONS_AN_ADDRESS) {
            return false;
        }
        connections++;
        byAddress.merge(address, 1, Integer::sum);
        return true;
    }

    private synchronized void freePlace(String address) {
        connections--;
        byAddress.computeIfPresent(address, (same, count) -> count == 1 ? null : count - 1);
    }

    /** The usual one answers by itself at once, which a caller would take for the answer to an earlier request. */
    private static final class Bodies extends HttpObjectAggregator {
        Bodies() {
            super(MOST_BODY_BYTES, true);
        }

        @Override
        protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
            var refused = new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
            refused.setDecoderResult(
                    DecoderResult.failure(new Refusal(413, "a body may have " + MOST_BODY_BYTES + " bytes")));
            context.fireChannelRead(refused);
        }

        @Override
        protected @Nullable Object newContinueResponse(HttpMessage start, int mostBytes, ChannelPipeline pipeline) {
            Object usual = super.newContinueResponse(start, mostBytes, pipeline);
            if (usual instanceof FullHttpResponse refusal && refusal.status().code() >= 400) {
                refusal.release();
                // One that is too large goes to the method above.
                start.setDecoderResult(DecoderResult.failure(new Refusal(400, "Expect can only be 100-continue")));
                return null;
            }
            return usual;
        }
    }

    /** One connection's requests, in turn. */
    private final class Exchanges extends SimpleChannelInboundHandler<FullHttpRequest> {
        private final String address;
        private @Nullable Future<?> deadline;
        private boolean answering;

        Exchanges(String address) {
            this.address = address;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            awaitCaller(context);
            context.read();
        }

        /** What was read may have been only part of a request. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (!answering) {
                context.read();
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            cancelDeadline();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            answering = true;
            cancelDeadline();
            boolean keep = HttpUtil.isKeepAlive(request);
            if (request.decoderResult().cause() instanceof Refusal refusal) {
                send(
                        context,
                        CrossOrigin.allow(Desk.error(refusal.status, String.valueOf(refusal.getMessage()))),
                        false);
            } else if (request.decoderResult().isFailure()) {
                send(context, Desk.error(400, "this is not an HTTP request, or its head is too long"), false);
            } else if (!RequestHead.hasSingleHost(request)) {
                send(context, Desk.error(400, RequestHead.NO_SINGLE_HOST), false);
            } else if (tls == null && !RequestHead.namesLoopback(request)) {
                send(context, Desk.error(403, RequestHead.NOT_LOOPBACK), false);
            } else {
                desk.take(request, address, context.executor(), response -> send(context, response, keep));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            WebServer.drop(context.channel());
        }

        private ChannelFuture send(ChannelHandlerContext context, FullHttpResponse response, boolean keep) {
            response.headers()
                    .set(HttpHeaderNames.CONNECTION, keep ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
            awaitCaller(context);
            return context.writeAndFlush(response).addListener(written -> {
                if (keep && written.isSuccess()) {
                    // Later, or a run of refused requests would nest.
                    context.executor().execute(() -> {
                        answering = false;
                        context.read();
                    });
                } else {
                    context.close();
                }
            });
        }

        private void awaitCaller(ChannelHandlerContext context) {
            deadline = context.executor()
                    .schedule(() -> WebServer.drop(context.channel()), PATIENCE_SECONDS, TimeUnit.SECONDS);
        }

        private void cancelDeadline() {
            if (deadline != null) {
                deadline.cancel(false);
            }
        }
    }
}
