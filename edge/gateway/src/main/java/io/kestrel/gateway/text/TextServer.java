package io.kestrel.gateway.text;

import io.kestrel.gateway.Polls;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.platform.Address;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One port of a text protocol, served on one of a gateway's loops. It needs TLS unless it is on loopback. */
public final class TextServer {
    /** A connection with this much unread is not read either. Reports are held back well before. */
    static final WriteBufferWaterMark UNREAD_BYTES = new WriteBufferWaterMark(4 << 20, 8 << 20);

    static final AttributeKey<PortQuota.Place> PLACE = AttributeKey.valueOf("place");

    /** One read at a time, of at most this much, bounds the messages that wait for their turn. */
    private static final int READ_BYTES = 16 << 10;
    /** After this long the loop's other work comes first. */
    private static final long TURN_NS = 2_000_000;

    /** A session that has closed still has its logout and its last requests to send. */
    private static final long WINDING_UP_NS = 1_000_000_000;

    private final EventLoop loop;

    private final Sessions sessions;
    private final TextMemory memory;
    private final Polls polls;
    private final ArrayDeque<TextConnection<?>> due = new ArrayDeque<>();
    private int connections;
    private long usedUntilNs;

    /** Call it on the loop, and have that {@link #poll} it. */
    public TextServer(EventLoop loop, Sessions sessions, TextMemory memory) {
        this.loop = loop;

        this.sessions = sessions;
        this.memory = memory;
        usedUntilNs = loop.nanoTime();
        polls = new Polls(usedUntilNs);
    }

    /** Serves the connections, and then sends what they have given the sessions. Returns whether work is left. */
    public boolean poll(long nowNs) {
        polls.onCycle(nowNs, loop.unreadSinceNs());
        serveDue();

        return sessions.poll(loop.nanoTime()) || !due.isEmpty();
    }

    /**
     * Deals the connections to these servers in turn. On the chosen one's loop, {@code protocol} adds a new connection's codecs,
     * and last its {@link TextConnection}.
     */
    public void listen(
            Address address, Tls tls, List<TextServer> among, BiConsumer<TextServer, ChannelPipeline> protocol) {
        SslContext encryption = tls.serverContext(address);
        // On the loop's own thread the binding is over when this returns.
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.netty())
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new Dealer(
                        among,
                        new PortQuota(memory.sessionsPerPort(), memory.strangersPerPort(), loop.admissions()),
                        encryption,
                        protocol))
                // The bootstrap insists on one, although the dealer lets no connection through to it.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address.host(), address.port());
        var unused = bound.addListener(result -> loop.guard(() -> {
            if (!result.isSuccess()) {
                String message =
                        "cannot listen on " + address + ": " + result.cause().getMessage();
                throw new UncheckedIOException(message, new IOException(message));
            }
        }));
    }

    /** Whether it has had no connection for a while. */
    public boolean isUnused(long nowNs) {
        return connections == 0 && nowNs - usedUntilNs >= 0;
    }

    public EventLoop loop() {
        return loop;
    }

    public Sessions sessions() {
        return sessions;
    }

    public TextMemory memory() {
        return memory;
    }

    Polls polls() {
        return polls;
    }

    void serveSoon(TextConnection<?> connection) {
        due.add(connection);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void admit(
            SocketChannel channel,
            PortQuota quota,
            @Nullable SslContext encryption,
            Consumer<ChannelPipeline> protocol) {
        PortQuota.Place place = quota.enter(channel.remoteAddress().getHostString(), channel::close);
        channel.attr(PLACE).set(place);
        connections++;
        channel.closeFuture().addListener(closed -> {
            connections--;
            usedUntilNs = loop.nanoTime() + WINDING_UP_NS;
            place.leave();
        });
        if (encryption != null) {
            channel.pipeline().addLast(encryption.newHandler(channel.alloc()));
        }
        loop.guard(() -> protocol.accept(channel.pipeline()));
    }

    /** Returns whether it has served any. */
    boolean serveDue() {
        int count = due.size();
        long endNs = count == 0 ? 0 : loop.nanoTime() + TURN_NS;
        for (int i = 0; i < count && (i == 0 || loop.nanoTime() < endNs); i++) {
            due.remove().serve();
        }
        return count > 0;
    }

    /** Hands each accepted connection to the next server's loop. */
    private static final class Dealer extends ChannelInboundHandlerAdapter {
        private final List<TextServer> servers;
        private final PortQuota quota;
        private final @Nullable SslContext encryption;
        private final BiConsumer<TextServer, ChannelPipeline> protocol;
        private int turn;

        Dealer(
                List<TextServer> servers,
                PortQuota quota,
                @Nullable SslContext encryption,
                BiConsumer<TextServer, ChannelPipeline> protocol) {
            this.servers = servers;
            this.quota = quota;
            this.encryption = encryption;
            this.protocol = protocol;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            TextServer server = servers.get(turn);
            turn = (turn + 1) % servers.size();
            Channel channel = (Channel) accepted;
            channel.config().setWriteBufferWaterMark(UNREAD_BYTES).setOption(ChannelOption.TCP_NODELAY, true);
            channel.config()
                    .setRecvByteBufAllocator(
                            new AdaptiveRecvByteBufAllocator(64, 2_048, READ_BYTES).maxMessagesPerRead(1));
            channel.pipeline().addLast(new ChannelInitializer<SocketChannel>() {
                @Override
                protected void initChannel(SocketChannel registered) {
                    server.admit(registered, quota, encryption, pipeline -> protocol.accept(server, pipeline));
                }
            });
            var unused = server.loop.netty().register(channel);
        }
    }
}
