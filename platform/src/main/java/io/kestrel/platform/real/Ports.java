package io.kestrel.platform.real;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.platform.Address;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.NativeInetAddress;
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

    /** Accepting is cheap, and a full listen queue costs whoever it drops a second. */
    private static final int ACCEPTS_PER_TURN = 4_096;

    private static final long RETRY_ACCEPT_MS = 100;

    /** Takes a new connection on its own loop, with the reason to refuse it if there is one. */
    interface Taker {
        void take(int fd, InetSocketAddress peer, @Nullable String refusal);
    }

    private record Sharer(EventLoop loop, Taker taker) {}

    private final Map<Address, Port> ports = new HashMap<>();
    private final AtomicInteger connections = new AtomicInteger();

    synchronized void join(Address address, Tls tls, EventLoop loop, Taker taker) {
        Port port = ports.get(address);
        if (port == null) {
            port = bind(address, tls, loop);
            ports.put(address, port);
        }
        port.sharers.add(new Sharer(loop, taker));
    }

    synchronized void leave(EventLoop loop) {
        ports.values().removeIf(port -> port.owner.equals(loop));
        ports.values()
                .forEach(port -> port.sharers.removeIf(sharer -> sharer.loop().equals(loop)));
    }

    /** An accepted connection has been closed. */
    void onClosed() {
        connections.decrementAndGet();
    }

    private Port bind(Address address, Tls tls, EventLoop loop) {
        InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
        if (local.isUnresolved()) {
            throw cannotListen(address, "the host is unknown");
        }
        tls.requireCertificateFor(local);
        try {
            Port port = new Port(TcpSocket.open(local), loop);
            port.bindAndListen(local);
            return port;
        } catch (IOException | ChannelException e) {
            throw cannotListen(address, TcpLink.describe(e));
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

    private final class Port extends TcpSocket {
        private final EventLoop owner;
        private final List<Sharer> sharers = new CopyOnWriteArrayList<>();
        private final long limit = connectionLimit();

        /** A length, and then an address and port of either family. */
        private final byte[] peerBytes = new byte[26];

        private int turn;

        Port(int fd, EventLoop owner) {
            super(fd, owner);
            this.owner = owner;
        }

        void bindAndListen(InetSocketAddress local) throws IOException {
            try {
                setReuseAddress(true);
                bind(local);
                listen(BACKLOG);
            } catch (IOException e) {
                close();
                throw e;
            }
            watch(true, false);
        }

        @Override
        void onReady(boolean readable, boolean writable) {
            try {
                for (int taken = 0; taken < ACCEPTS_PER_TURN; taken++) {
                    int accepted = accept(peerBytes);
                    if (accepted < 0) {
                        return;
                    }
                    deal(accepted, NativeInetAddress.address(peerBytes, 1, peerBytes[0]));
                }
            } catch (IOException e) {
                // The connection is still waiting, so trying again at once would spin.
                owner.log("cannot accept a connection: " + TcpLink.describe(e));
                watch(false, false);
                var unused = owner.netty().schedule(() -> watch(true, false), RETRY_ACCEPT_MS, TimeUnit.MILLISECONDS);
            }
        }

        private void deal(int accepted, InetSocketAddress peer) throws IOException {
            if (connections.get() >= limit + MAX_REFUSING || !owner.isRunning()) {
                new FileDescriptor(accepted).close();
                return;
            }
            String refusal = connections.incrementAndGet() > limit
                    ? "busy: the server has its limit of " + limit + " connections"
                    : null;
            Sharer sharer = nextSharer();
            sharer.loop().execute(() -> sharer.taker().take(accepted, peer, refusal));
        }

        private Sharer nextSharer() {
            synchronized (Ports.this) {
                turn = (turn + 1) % sharers.size();
                return sharers.get(turn);
            }
        }
    }
}
