package io.kestrel.feed;

import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.StrangerLimit;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.websocket.OpenSockets;
import io.kestrel.websocket.WebSocketServer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A feed's WebSocket port, whose connections are dealt to its loops in turn. It needs TLS unless it is on loopback. */
public final class FeedServer {
    /** A connection with its first 128 subscriptions takes about half of this. */
    private static final long CONNECTION_BYTES = 48 << 10;

    /** For the process's own files and links, and its other two ports. */
    private static final long RESERVED_FILES = 768;

    /** Linux doubles it. Left to itself it would let each stalled socket take megabytes of the host's memory. */
    private static final int SEND_BUFFER_BYTES = 256 << 10;

    private static final int READ_BYTES = 2 << 10;

    private record Lane(EventLoop loop, Directory directory, Distributor distributor) {}

    public final OpenSockets sockets = new OpenSockets();

    private final MemoryPool subscriptions;
    private final FeedConnections seats;
    private final List<Lane> lanes = new ArrayList<>();

    public FeedServer(long heapBytes, long openFiles) {
        subscriptions = new MemoryPool(heapBytes / 6);
        seats = new FeedConnections(Math.toIntExact(
                Math.min(heapBytes / CONNECTION_BYTES, Math.max(openFiles / 2, openFiles - RESERVED_FILES))));
    }

    /** Call it on the loop, for each one before {@link #listen}. */
    public Distributor serveOn(EventLoop loop, WatchedBooks market, ClusterConfig config, Key key) {
        Lane lane = new Lane(
                loop, new Directory(loop, config, key), market.distributeOn(loop, subscriptions, Distributor.ALONE_NS));
        loop.add(lane.directory::poll);
        lanes.add(lane);
        return lane.distributor;
    }

    /** Learns of the order-management groups that are new in the cluster's file. Any thread may call it. */
    public void onGrowth(ClusterConfig grown) {
        lanes.forEach(lane -> lane.loop.execute(() -> lane.directory.onGrowth(grown)));
    }

    /** Why subscribers are refused, or empty. Any thread may ask. */
    public String trouble() {
        return lanes.stream().anyMatch(lane -> lane.directory.isOutdated())
                ? "order management does not say what is listed"
                : "";
    }

    /** Returns once the port is open. Call it on none of the loops. */
    public void listen(EventLoop acceptor, Address address, Tls tls) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor.netty())
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new Dealer(tls.serverContext(address)))
                // The bootstrap insists on one, although the dealer lets no connection through to it.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage());
        }
    }

    /** Any thread may ask. */
    public void measure(Readings out) {
        out.add(Metric.CONNECTIONS, "none", seats.taken());
    }

    private final class Dealer extends ChannelInboundHandlerAdapter {
        private final @Nullable SslContext encryption;
        private int turn;

        Dealer(@Nullable SslContext encryption) {
            this.encryption = encryption;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            Lane lane = lanes.get(turn);
            turn = (turn + 1) % lanes.size();
            SocketChannel channel = (SocketChannel) accepted;
            // Here, so that connections which wait for a busy loop count too.
            FeedConnections.Seat seat = seats.take(
                    channel.remoteAddress().getHostString(),
                    () -> lane.loop.execute(() -> channel.unsafe().close(channel.voidPromise())));
            if (seat == null) {
                channel.unsafe().closeForcibly();
                return;
            }
            channel.config()
                    .setTcpNoDelay(true)
                    .setSendBufferSize(SEND_BUFFER_BYTES)
                    .setWriteBufferWaterMark(FeedConnection.UNREAD_BYTES)
                    .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(1));
            channel.pipeline().addLast(new ChannelInitializer<SocketChannel>() {
                @Override
                protected void initChannel(SocketChannel registered) {
                    lane.loop.guard(() -> admit(registered, lane, seat));
                }
            });
            var unused = lane.loop.netty().register(channel);
        }

        private void admit(SocketChannel channel, Lane lane, FeedConnections.Seat seat) {
            lane.loop.admissions().countGuests(1);
            var unused = channel.closeFuture().addListener(closed -> {
                seat.leave();
                lane.loop.admissions().countGuests(-1);
            });
            channel.pipeline().addLast(new StrangerLimit());
            if (encryption != null) {
                channel.pipeline().addLast(encryption.newHandler(channel.alloc()));
            }
            var connection = new FeedConnection(lane.loop, channel, lane.directory, lane.distributor);
            WebSocketServer.addCodecs(channel.pipeline(), connection).addLast(connection);
            sockets.add(channel);
        }
    }
}
