package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Address;
import io.kestrel.platform.Allowance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Network;
import io.kestrel.platform.Worker;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The links of one loop. */
final class TcpNetwork implements Network {
    private static final long PEER_EVENT_NS = 1_000_000_000;
    private static final int MAX_EVENT_CHARS = 1_000;

    final Unwritten unwritten;

    private final EventLoop loop;

    private final EventLoop.Host host;
    private final Scratch scratch = new Scratch();
    private final Handshake.Tools tools = new Handshake.Tools();
    private final Map<String, Worker> resolvers = new HashMap<>();

    private final Allowance peerEvents = new Allowance(System.nanoTime(), 100 * PEER_EVENT_NS, PEER_EVENT_NS);

    /** Accepted links that have yet to prove a key, oldest first. */
    private final Set<TcpLink> strangers = new LinkedHashSet<>();

    /** The links that a {@link Lifeline} holds, whose sockets Netty no longer watches. */
    final Set<TcpLink> tied = new HashSet<>();

    private long unloggedEvents;
    private @Nullable Inet4Address loopbackSource;

    TcpNetwork(EventLoop loop, EventLoop.Host host) {
        this.loop = loop;

        this.host = host;
        this.unwritten = new Unwritten(host.keys() != null);
    }

    @Override
    public void listen(Address address, int maxFrameBytes, Link.Listener listener) {
        requireLoop();
        KeyCheck keys = loop.keys();
        host.ports().join(address, host.tls(), loop, (fd, peer) -> accept(fd, peer, keys, maxFrameBytes, listener));
    }

    @Override
    public Link connect(Address address, Key key, Link.Listener listener) {
        requireLoop();
        TcpLink link = new TcpLink(this, loop, Link.MAX_FRAME_BYTES, listener, address.toString());
        link.dial(
                new ClientHandshake(
                        key,
                        tools,
                        () -> Tls.requiredName(requireNonNull(link.wire()).encryption())),
                key.identity());
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        if (literal != null) {
            connect(link, address, new InetSocketAddress(literal, address.port()));
        } else {
            // Look-ups block, and a dead host's must not delay a live one's.
            resolvers
                    .computeIfAbsent(address.host(), name -> loop.abandonedWorker("dns-" + name))
                    .call(
                            () -> new InetSocketAddress(address.host(), address.port()),
                            to -> connect(link, address, to));
        }
        return link;
    }

    @Override
    public void flush() {
        unwritten.writeSome();
    }

    void dialLoopbackFrom(Inet4Address source) {
        loopbackSource = source;
    }

    Scratch scratch() {
        return scratch;
    }

    /** {@code key} is null if it was never admitted. */
    void onAcceptedClosed(TcpLink link, @Nullable Identity key) {
        strangers.remove(link);
        host.ports().admissions().onClosed(key);
    }

    /** Logs what a peer has caused, but not so often or at such length that a peer could fill the disk. */
    void logPeer(String event) {
        if (peerEvents.isSpent(loop.nanoTime())) {
            unloggedEvents++;
            return;
        }
        peerEvents.spend(loop.nanoTime(), PEER_EVENT_NS);
        loop.log(event.substring(0, Math.min(event.length(), MAX_EVENT_CHARS))
                + (unloggedEvents > 0 ? " (and " + unloggedEvents + " such events were not logged)" : ""));
        unloggedEvents = 0;
    }

    long handshakeMs() {
        return host.handshakeMs();
    }

    void markDirty(TcpLink link) {
        requireLoop();
        unwritten.add(link);
    }

    void markUnhurried(TcpLink link) {
        requireLoop();
        unwritten.addUnhurried(link);
    }

    /** Netty closes the other sockets when its loop shuts down. */
    void close() {
        List.copyOf(tied).forEach(link -> link.abort("closed by this end"));
        host.ports().leave(loop);
    }

    private void connect(TcpLink link, Address address, InetSocketAddress to) {
        if (link.isClosed()) {
            return;
        }
        if (to.isUnresolved()) {
            link.abort("the host " + address.host() + " is unknown");
            return;
        }
        boolean local = to.getAddress() instanceof Inet4Address peer && peer.isLoopbackAddress();
        link.connect(
                local ? loopbackSource : null,
                to,
                () -> host.tls().isRequiredFor(to) ? host.tls().client(address) : null);
    }

    private void accept(int fd, InetSocketAddress peer, KeyCheck keys, int maxFrameBytes, Link.Listener listener) {
        while (!strangers.isEmpty() && host.ports().admissions().isCrowded()) {
            strangers.iterator().next().abort("a newer connection has taken its place");
        }
        TcpLink link = new TcpLink(this, loop, maxFrameBytes, listener, NetUtil.toSocketAddressString(peer));
        SocketBytes wire = link.attach(fd);
        strangers.add(link);
        link.accept(new ServerHandshake(
                keys,
                tools,
                key -> host.tls().objection(peer, wire.encryption(), key),
                key -> admit(link, key),
                () -> loop.execute(link::resumeHandshake)));
        wire.serve(host.tls());
    }

    private @Nullable String admit(TcpLink link, Identity key) {
        String objection = host.ports().admissions().admit(key);
        if (objection == null) {
            strangers.remove(link);
        }
        return objection;
    }

    private void requireLoop() {
        if (!loop.isCurrent()) {
            throw new IllegalStateException(
                    "the network was used from " + Thread.currentThread().getName() + ", which is not its loop");
        }
    }
}
