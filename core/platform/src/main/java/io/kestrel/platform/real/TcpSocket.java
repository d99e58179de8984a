package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * A socket that a loop watches. It is Netty's socket without a channel: over thousands of connections, each object of a
 * channel and its pipeline is a cache miss for every message.
 */
abstract class TcpSocket extends Socket implements EpollIoHandle {
    // Linux's numbers for these options.
    private static final int IPPROTO_IP = 0;
    private static final int IP_BIND_ADDRESS_NO_PORT = 24;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_KEEPIDLE = 4;
    private static final int TCP_KEEPINTVL = 5;
    private static final int TCP_KEEPCNT = 6;

    private static final int KEEPALIVE_IDLE_S = 30;
    private static final int KEEPALIVE_INTERVAL_S = 10;
    private static final int KEEPALIVE_PROBES = 3;

    private final EventLoop loop;
    private @Nullable IoRegistration registration;

    TcpSocket(int fd, EventLoop loop) {
        super(fd);
        this.loop = loop;
    }

    /** A new descriptor for an address. Sockets that are accepted from it inherit its options. */
    static int open(InetSocketAddress address) throws IOException {
        Socket socket = LinuxSocket.newSocketStream(
                address.getAddress() instanceof Inet4Address ? SocketProtocolFamily.INET : SocketProtocolFamily.INET6);
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        socket.setIntOpt(IPPROTO_TCP, TCP_KEEPIDLE, KEEPALIVE_IDLE_S);
        socket.setIntOpt(IPPROTO_TCP, TCP_KEEPINTVL, KEEPALIVE_INTERVAL_S);
        socket.setIntOpt(IPPROTO_TCP, TCP_KEEPCNT, KEEPALIVE_PROBES);
        return socket.intValue();
    }

    /** {@code readable} is also true at the end of the input and after an error, whatever is being watched. */
    abstract void onReady(boolean readable, boolean writable);

    /** Called once, while the descriptor is still open. */
    void beforeClose() {}

    /** Called once, after the descriptor has been closed. */
    void onClosed() {}

    /** Fixes the address to connect from, and leaves the choice of a port until the peer is known. */
    final void bindHost(InetAddress source) throws IOException {
        setIntOpt(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
        bind(new InetSocketAddress(source, 0));
    }

    final void watch(boolean reads, boolean writes) {
        if (isOpen()) {
            if (registration == null) {
                // On the loop's own thread this finishes before it returns.
                registration = requireNonNull(
                        ((IoEventLoop) loop.netty()).register(this).getNow());
            }
            EpollIoOps events = reads ? EpollIoOps.EPOLLRDHUP.with(EpollIoOps.EPOLLIN) : EpollIoOps.EPOLLRDHUP;
            registration.submit(writes ? events.with(EpollIoOps.EPOLLOUT) : events);
        }
    }

    final void unwatch() {
        if (registration != null) {
            registration.cancel();
            registration = null;
        }
    }

    @Override
    public final FileDescriptor fd() {
        return this;
    }

    @Override
    public final void handle(IoRegistration ignored, IoEvent event) {
        EpollIoOps ready = ((EpollIoEvent) event).ops();
        loop.onReady(this, ready.value() != EpollIoOps.EPOLLOUT.value(), ready.contains(EpollIoOps.EPOLLOUT));
    }

    /** Netty calls this too, when the loop ends. */
    @Override
    public final void close() {
        if (isOpen()) {
            beforeClose();
            if (registration != null) {
                registration.cancel();
            }
            try {
                super.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            onClosed();
        }
    }
}
