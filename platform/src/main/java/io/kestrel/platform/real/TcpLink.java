package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The life of one connection: handshake, frames, close. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures to exceptionCaught or channelInactive.
final class TcpLink extends ChannelInboundHandlerAdapter implements Link, FrameReader.Sink {
    private static final int CONNECT_MS = 2_000;
    private static final long LINGER_MS = 2_000;
    private static final int KEEPALIVE_IDLE_S = 30;
    private static final int KEEPALIVE_INTERVAL_S = 10;
    private static final int KEEPALIVE_PROBES = 3;

    /** Two reads a turn keep a flooding peer from delaying the duty cycles. */
    private static final RecvByteBufAllocator READS =
            new AdaptiveRecvByteBufAllocator(2048, 2048, 1 << 20).maxMessagesPerRead(2);

    private final TcpNetwork network;
    private final EventLoop loop;
    private final io.netty.channel.EventLoop io;
    private final int maxFrameBytes;
    private final Link.Listener listener;
    private final String peer;
    private final FrameReader reader = new FrameReader(this);
    private final FrameWriter writer = new FrameWriter();
    private @Nullable Channel channel;
    private @Nullable Handshake handshake;
    private @Nullable Identity identity;
    private @Nullable Future<?> deadline;
    private boolean dialled;
    private boolean known;
    private boolean open;
    private boolean closed;
    private boolean dirty;

    TcpLink(
            TcpNetwork network,
            EventLoop loop,
            io.netty.channel.EventLoop io,
            int maxFrameBytes,
            Link.Listener listener,
            String peer) {
        this.network = network;
        this.loop = loop;
        this.io = io;
        this.maxFrameBytes = maxFrameBytes;
        this.listener = listener;
        this.peer = peer;
    }

    /** Starts a link that the program asked for, and so must hear the end of. */
    void dial(Handshake client, Identity own) {
        known = true;
        dialled = true;
        identity = own;
        accept(client);
    }

    /** Starts a link that the program hears of only if the handshake succeeds. */
    void accept(Handshake side) {
        handshake = side;
        abortAfter(network.handshakeMs(), "the handshake with " + peer + " took over " + network.handshakeMs() + " ms");
    }

    void attach(Channel socket, @Nullable ChannelHandler encryption) {
        channel = socket;
        socket.config()
                .setAllocator(FrameWriter.BUFFERS)
                .setRecvByteBufAllocator(READS)
                .setConnectTimeoutMillis(CONNECT_MS);
        socket.config().setOption(ChannelOption.TCP_NODELAY, true);
        socket.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        socket.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_S);
        socket.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_S);
        socket.config().setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBES);
        if (encryption != null) {
            socket.pipeline().addLast(encryption);
        }
        socket.pipeline().addLast(this);
        io.register(socket);
    }

    void connect(InetSocketAddress to) {
        requireNonNull(channel).connect(to).addListener(attempt -> {
            if (!attempt.isSuccess()) {
                abort("cannot connect to " + peer + ": " + describe(attempt.cause()));
            }
        });
    }

    @Override
    public void send(DirectBuffer frame, int offset, int length) {
        if (length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(
                    "a frame of " + length + " bytes is over the limit of " + MAX_FRAME_BYTES);
        }
        if (open) {
            write(frame, offset, length);
        }
    }

    @Override
    public long queuedBytes() {
        ChannelOutboundBuffer unsent = channel == null ? null : channel.unsafe().outboundBuffer();
        return writer.bytes() + (unsent == null ? 0 : unsent.totalPendingWriteBytes());
    }

    @Override
    public void pauseReads(boolean paused) {
        if (open) {
            requireNonNull(channel).config().setAutoRead(!paused);
        }
    }

    @Override
    public Identity identity() {
        return requireNonNull(identity);
    }

    @Override
    public void close() {
        if (open) {
            closeGently("closed by this end");
        } else {
            abort("closed by this end");
        }
    }

    @Override
    public String toString() {
        return identity == null ? peer : identity.subject() + " at " + peer;
    }

    boolean isDialled() {
        return dialled;
    }

    boolean isClosed() {
        return closed;
    }

    void flush() {
        dirty = false;
        Channel socket = requireNonNull(channel);
        writer.drainTo(socket);
        if (!closed) {
            socket.flush();
        } else if (socket.isActive()) {
            // Closing with input unread would reset the connection, and the peer might never see our last frames.
            socket.config().setAutoRead(true);
            socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(sent -> ((DuplexChannel) socket).shutdownOutput());
        }
    }

    void abort(String cause) {
        end(cause);
        cancelDeadline();
        if (channel != null) {
            // From the head of the pipeline, so that TLS does not wait to say goodbye.
            channel.unsafe().close(channel.unsafe().voidPromise());
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (handshake != null) {
            handshake.start(this::write);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            reader.read(bytes);
        } catch (MalformedException e) {
            refuse(String.valueOf(e.getMessage()));
        } catch (Throwable failure) {
            loop.fail(failure);
        } finally {
            bytes.release();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abort("closed by " + peer);
        reader.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            loop.fail(cause);
        }
        String tlsFailure = Tls.explain(cause);
        if (tlsFailure != null && !known && !closed) {
            loop.log("closing the link with " + peer + ": " + tlsFailure);
        }
        abort("the link to " + peer + " failed: " + (tlsFailure != null ? tlsFailure : describe(cause)));
    }

    @Override
    public boolean wantsFrames() {
        return !closed && loop.isRunning();
    }

    @Override
    public int maxFrameBytes() {
        return open ? maxFrameBytes : Handshake.MAX_FRAME_BYTES;
    }

    @Override
    public void onFrame(DirectBuffer frame) {
        if (open) {
            listener.onFrame(this, frame);
            return;
        }
        Identity proven = requireNonNull(handshake).onFrame(frame, this::write);
        if (proven != null) {
            identity = proven;
            handshake = null;
            known = true;
            open = true;
            cancelDeadline();
            listener.onOpen(this);
        }
    }

    /** The innermost message, without the name of the system call that Netty puts before it. */
    static String describe(Throwable failure) {
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        String message = root.getMessage();
        return message == null
                ? root.getClass().getSimpleName()
                : message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
    }

    private void refuse(String cause) {
        if (handshake != null) {
            handshake.refuse(cause, this::write);
        }
        if (open || !known) {
            loop.log("closing the link with " + this + ": " + cause);
        }
        closeGently(cause);
    }

    private void write(byte[] frame) {
        write(new UnsafeBuffer(frame), 0, frame.length);
    }

    private void write(DirectBuffer frame, int offset, int length) {
        markDirty();
        writer.add(requireNonNull(channel), frame, offset, length);
    }

    private void markDirty() {
        if (!dirty) {
            network.markDirty(this);
            dirty = true;
        }
    }

    private void closeGently(String cause) {
        if (!closed) {
            end(cause);
            markDirty();
            abortAfter(LINGER_MS, cause);
        }
    }

    private void end(String cause) {
        if (!closed && known) {
            loop.execute(() -> listener.onClose(this, cause));
        }
        closed = true;
        open = false;
        handshake = null;
    }

    private void abortAfter(long delayMs, String cause) {
        cancelDeadline();
        deadline = io.schedule(() -> abort(cause), delayMs, TimeUnit.MILLISECONDS);
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
            deadline = null;
        }
    }
}
