package io.kestrel.monitoring;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.Address;
import io.kestrel.platform.real.StrangerLimit;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A few fixed pages that can only be read, on threads of their own, one request to a connection. Without TLS it serves only
 * loopback. When it is full, the connection that has kept it waiting longest makes way, so idle ones shut nobody out.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails closes the channel.
public final class WebServer implements AutoCloseable {
    static final int MAX_CONNECTIONS = 128;

    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final long REQUEST_SECONDS = 5;
    private static final long RESPONSE_SECONDS = 15;

    private final Map<String, WebPage> pages;
    private final @Nullable SslContext tls;
    private final EventLoopGroup sockets;
    private final Channel port;

    /** At most one thread a connection, so a slow page delays no other. */
    private final ExecutorService threads = Executors.newCachedThreadPool(new DefaultThreadFactory("http-page", true));

    /** The connections that wait for their callers, to ask or to read, oldest first. */
    private final Set<Channel> awaited = new LinkedHashSet<>();

    private int answering;

    /** Serves each page at exactly its path. Port 0 takes any free one. */
    public WebServer(Address address, @Nullable SslContext tls, Map<String, WebPage> pages) {
        this.pages = pages;
        this.tls = tls;
        InetSocketAddress local = socketFor(address, tls);
        sockets =
                new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http", true), EpollIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(sockets)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        admit(channel);
                    }
                })
                .bind(local)
                .awaitUninterruptibly();
        port = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new KestrelException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
    }

    /** Refuses any but a loopback address without TLS. */
    public static InetSocketAddress socketFor(Address address, @Nullable SslContext tls) {
        InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
        if (tls == null && (local.isUnresolved() || !local.getAddress().isLoopbackAddress())) {
            throw new IllegalArgumentException("serving HTTP on " + address + " needs TLS");
        }
        return local;
    }

    /** What every answer has, here and in the API. */
    @SuppressWarnings("JavaUtilDate") // Netty formats only that.
    public static FullHttpResponse withUsualHeaders(FullHttpResponse response) {
        response.headers()
                .set(HttpHeaderNames.DATE, new Date())
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set("x-content-type-options", "nosniff");
        return response;
    }

    public int port() {
        return ((InetSocketAddress) port.localAddress()).getPort();
    }

    @Override
    public void close() {
        sockets.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        threads.shutdownNow();
    }

    private void admit(Channel channel) {
        channel.pipeline().addLast(new StrangerLimit());
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
                        new Exchange());
        awaited.add(channel);
        channel.closeFuture().addListener(closed -> awaited.remove(channel));
        if (awaited.size() + answering > MAX_CONNECTIONS) {
            Channel oldest = awaited.iterator().next();
            awaited.remove(oldest);
            drop(oldest);
        }
    }

    /** Past the handlers, since TLS would first wait to say goodbye. */
    public static void drop(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }

    private FullHttpResponse answer(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return WebPage.line(400, "this is not an HTTP request");
        }
        if (!RequestHead.hasSingleHost(request)) {
            return WebPage.line(400, RequestHead.NO_SINGLE_HOST);
        }
        if (tls == null && !RequestHead.namesLoopback(request)) {
            return WebPage.line(403, RequestHead.NOT_LOOPBACK);
        }
        WebPage page = pages.get(RequestHead.target(request).rawPath());
        if (page == null) {
            return WebPage.line(404, "no such page");
        }
        if (!request.method().name().matches("GET|HEAD")) {
            FullHttpResponse refusal = WebPage.line(405, "this page can only be read");
            refusal.headers().set(HttpHeaderNames.ALLOW, "GET, HEAD");
            return refusal;
        }
        try {
            return page.get(request.headers());
        } catch (IOException | RuntimeException e) {
            return WebPage.line(500, "the page has failed: " + e);
        }
    }

    /** One connection's request and response. */
    private final class Exchange extends SimpleChannelInboundHandler<Object> {
        private @Nullable Future<?> deadline;
        private boolean asked;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            dropAfter(REQUEST_SECONDS, context.channel());
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            cancelDeadline();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            Channel channel = context.channel();
            if (message instanceof HttpRequest request && !asked) {
                asked = true;
                channel.config().setAutoRead(false);
                awaited.remove(channel);
                answering++;
                dropAfter(RESPONSE_SECONDS, channel);
                threads.execute(() -> {
                    FullHttpResponse response = answer(request);
                    channel.eventLoop().execute(() -> send(channel, response));
                });
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            drop(context.channel());
        }

        private void send(Channel channel, FullHttpResponse response) {
            answering--;
            if (channel.isOpen()) {
                awaited.add(channel);
            }
            withUsualHeaders(response)
                    .headers()
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                    .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'");
            channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }

        private void dropAfter(long seconds, Channel channel) {
            cancelDeadline();
            deadline = channel.eventLoop().schedule(() -> drop(channel), seconds, TimeUnit.SECONDS);
        }

        private void cancelDeadline() {
            if (deadline != null) {
                deadline.cancel(false);
            }
        }
    }
}
