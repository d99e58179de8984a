package io.kestrel.platform.real;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.platform.Address;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The listening sockets of sibling loops. The first loop on an address accepts for all. SO_REUSEPORT would do that too,
 * but would let a second cluster bind the same port and take half of the connections.
 */
final class Ports {
    /** Descriptors kept from peers, because a node that cannot open a segment stops. */
    private static final int RESERVED_FILES = 512;

    /** Connections beyond the limit that may wait to be told so. Any more are closed at once. */
    private static final int MAX_REFUSING = 64;

    private static final int BACKLOG = 65_535;
    private static final long RETRY_ACCEPT_MS = 100;

    /** Takes a new connection on its own loop, with the reason to refuse it if there is one. */
    interface Taker {
        void take(Channel channel, @Nullable String refusal);
    }

    private record Sharer(EventLoop loop, Taker taker) {}

    private final Map<Address, Port> ports = new HashMap<>();
    private final AtomicInteger connections = new AtomicInteger();

    synchronized void join(Address address, Tls tls, EventLoop loop, io.netty.channel.EventLoop io, Taker taker) {
        Port port = ports.get(address);
        if (port == null) {
            port = new Port(loop);
            bind(address, tls, io, port);
            ports.put(address, port);
        }
        port.sharers.add(new Sharer(loop, taker));
    }

    synchronized void leave(EventLoop loop) {
        ports.values().removeIf(port -> port.owner.equals(loop));
        ports.values()
                .forEach(port -> port.sharers.removeIf(sharer -> sharer.loop().equals(loop)));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static void bind(Address address, Tls tls, io.netty.channel.EventLoop io, Port port) {
        InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
        if (local.isUnresolved()) {
            throw cannotListen(address, "the host is unknown");
        }
        tls.requireCertificateFor(local);
        EpollServerSocketChannel channel = new EpollServerSocketChannel(TcpNetwork.familyOf(local));
        channel.config().setReuseAddress(true).setBacklog(BACKLOG);
        channel.pipeline().addLast(port);
        // On the loop's own thread both calls finish before they return.
        io.register(channel);
        ChannelFuture bound = channel.bind(local);
        if (!bound.isSuccess()) {
            channel.close();
            throw cannotListen(address, TcpLink.describe(bound.cause()));
        }
    }

    private static UncheckedIOException cannotListen(Address address, String cause) {
        String message = "cannot listen on " + address + ": " + cause;
        return new UncheckedIOException(message, new IOException(message));
    }

    private static long connectionLimit() {
        long files =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
        return Math.max(files / 2, files - RESERVED_FILES);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private final class Port extends ChannelInboundHandlerAdapter {
        private final EventLoop owner;
        private final List<Sharer> sharers = new CopyOnWriteArrayList<>();
        private final long limit = connectionLimit();
        private int turn;

        Port(EventLoop owner) {
            this.owner = owner;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            Channel channel = (Channel) accepted;
            if (connections.get() >= limit + MAX_REFUSING || !owner.isRunning()) {
                channel.unsafe().closeForcibly();
                return;
            }
            String refusal = connections.incrementAndGet() > limit
                    ? "busy: the server has its limit of " + limit + " connections"
                    : null;
            channel.closeFuture().addListener(closed -> connections.decrementAndGet());
            Sharer sharer = nextSharer();
            sharer.loop().execute(() -> sharer.taker().take(channel, refusal));
        }

        private Sharer nextSharer() {
            synchronized (Ports.this) {
                turn = (turn + 1) % sharers.size();
                return sharers.get(turn);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // The connection is still waiting, so trying again at once would spin.
            owner.log("cannot accept a connection: " + TcpLink.describe(cause));
            context.channel().config().setAutoRead(false);
            context.executor()
                    .schedule(
                            () -> context.channel().config().setAutoRead(true), RETRY_ACCEPT_MS, TimeUnit.MILLISECONDS);
        }
    }
}
