package io.kestrel.platform.real;

import io.kestrel.platform.Address;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.NativeInetAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The listening sockets of sibling loops. The first loop on an address accepts for all. SO_REUSEPORT would do that too,
 * but would let a second cluster bind the same port and take half of the connections.
 */
final class ListeningSockets {
    private static final int BACKLOG = 65_535;

    /** Accepting is cheap, and a full listen queue costs whoever it drops a second. */
    private static final int ACCEPTS_PER_TURN = 4_096;

    private static final long RETRY_ACCEPT_MS = 100;

    /** Takes a new connection on its own loop. */
    interface Taker {
        void take(int fd, InetSocketAddress peer);
    }

    private record Sharer(EventLoop loop, Taker taker) {}

    private final Map<Address, Port> ports = new HashMap<>();
    private final Supplier<Admissions> makeAdmissions;
    private @Nullable Admissions admissions;

    ListeningSockets() {
        this(Admissions::ofThisProcess);
    }

    ListeningSockets(Supplier<Admissions> makeAdmissions) {
        this.makeAdmissions = makeAdmissions;
    }

    /** Made late, since a client has no use for it and should start quickly. */
    synchronized Admissions admissions() {
        admissions = admissions != null ? admissions : makeAdmissions.get();
        return admissions;
    }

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

    private final class Port extends TcpSocket {
        private final EventLoop owner;
        private final List<Sharer> sharers = new CopyOnWriteArrayList<>();
        private final Admissions counts = admissions();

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
            if (!owner.isRunning() || !counts.accept()) {
                new FileDescriptor(accepted).close();
                return;
            }
            Sharer sharer = nextSharer();
            sharer.loop().execute(() -> sharer.taker().take(accepted, peer));
        }

        private Sharer nextSharer() {
            synchronized (ListeningSockets.this) {
                turn = (turn + 1) % sharers.size();
                return sharers.get(turn);
            }
        }
    }
}
