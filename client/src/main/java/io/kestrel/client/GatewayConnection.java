package io.kestrel.client;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** One attempt to talk to one gateway. It sends heartbeats, and gives up on a gateway that is dead or frozen. */
final class GatewayConnection implements Link.Listener {
    /** A busy gateway may take this long over a handshake, however short the heartbeats are. */
    private static final long MIN_OPENING_NS = 3_000_000_000L;

    private final TraderLoop loop;
    private final TraderSession session;
    private final Address address;
    private final long heartbeatNs;
    private final Link link;
    private final Runnable tick = this::tick;
    private boolean open;
    private boolean closed;
    private long heardNs;
    private long sentNs;
    private long tickedNs;

    GatewayConnection(TraderLoop loop, TraderSession session, Address address, Key key, int heartbeatMs) {
        this.loop = loop;
        this.session = session;
        this.address = address;
        this.heartbeatNs = TimeUnit.MILLISECONDS.toNanos(heartbeatMs);
        this.heardNs = loop.platform.nanoTime();
        this.tickedNs = heardNs;
        this.link = loop.platform.network().connect(address, key, this);
        // At a random phase, so that sessions which start together do not beat together.
        loop.timers.at(heardNs + loop.platform.random().nextLong(heartbeatNs / 2 + 1), tick);
    }

    Address address() {
        return address;
    }

    void send(TraderMessage message) {
        send(TraderMessage.CODEC.write(message, loop.out.clear()), loop.platform.nanoTime());
    }

    void send(Writer frame, long nowNs) {
        sentNs = nowNs;
        link.send(frame.view());
    }

    /** The session hears no more from this connection. */
    void close() {
        closed = true;
        link.close();
    }

    @Override
    public void onOpen(Link opened) {
        open = true;
        heardNs = loop.platform.nanoTime();
        if (!closed) {
            session.onOpen(this);
        }
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame) {
        heardNs = loop.platform.nanoTime();
        if (!closed) {
            session.onFrame(frame, this);
        }
    }

    @Override
    public void onClose(Link from, String cause) {
        if (!closed) {
            session.onLost(address + ": " + cause);
        }
    }

    private void tick() {
        if (closed) {
            return;
        }
        long nowNs = loop.platform.nanoTime();
        long limitNs = Math.max(TraderMessage.SILENT_HEARTBEATS * heartbeatNs, open ? 0 : MIN_OPENING_NS);
        // After a pause of this process the gateway's frames are still waiting to be read.
        boolean wasPaused = nowNs - tickedNs > 2 * heartbeatNs;
        tickedNs = nowNs;
        if (nowNs - heardNs > limitNs && !wasPaused) {
            session.onLost(address + ": silent for " + TimeUnit.NANOSECONDS.toMillis(nowNs - heardNs) + " ms");
            return;
        }
        if (open && nowNs - sentNs >= heartbeatNs) {
            send(loop.out.clear().u8(TraderMessage.REQUESTS), nowNs);
        }
        loop.timers.at(nowNs + heartbeatNs / 2, tick);
    }
}
