package io.kestrel.gateway;

import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.platform.Allowance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.TraderMessage;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/**
 * One loop of a gateway process. It serves traders in the binary protocol and answers operators' questions. It stores
 * nothing, and shares nothing with other loops, so there may be any number of them.
 */
public final class Gateway {
    private static final int UNREAD_STATUS_BYTES = 1 << 20;

    /** A key may ask a thousand times a second. */
    private static final long STATUS_NS = 1_000_000;

    private static final String UNKNOWN =
            "order management does not answer, so this gateway cannot tell whether the key has been revoked";

    private final Platform platform;
    private final String name;
    private final Sessions sessions;
    private final Predicate<Identity> revoked;
    private final BinaryConnection.Scratch scratch = new BinaryConnection.Scratch();
    private final IdentityHashMap<Link, BinaryConnection> traders = new IdentityHashMap<>();

    private final Map<Identity, Allowance> askers = new HashMap<>();

    private BooleanSupplier knowsRevocations = () -> true;

    /** Listens on the node's address, and adds its own duty cycle. {@code revoked} is asked about operators' keys. */
    public Gateway(Platform platform, ClusterConfig config, String nodeName, Key nodeKey, Predicate<Identity> revoked) {
        this.revoked = revoked;
        this.platform = platform;
        this.name = nodeName;
        this.sessions = new Sessions(platform, config, nodeKey);
        platform.network().listen(config.node(nodeName).address(), TraderMessage.MAX_FRAME_BYTES, new Door());
        platform.add(sessions::poll);
    }

    /** For a gateway whose list of revoked keys can fall behind. An outside key gets no status while it may have. */
    public Gateway knowingRevocationsWhile(BooleanSupplier current) {
        knowsRevocations = current;
        return this;
    }

    public Sessions sessions() {
        return sessions;
    }

    public NodeStatus status() {
        return new NodeStatus(
                name,
                "serving",
                0,
                "",
                sessions.trouble(),
                List.of(),
                0,
                0,
                0,
                0,
                0,
                List.of(),
                sessions.reportsSeen());
    }

    private final class Door implements Link.Listener {
        @Override
        public void onOpen(Link link) {
            if (link.identity().scope() == Scope.TRADE) {
                traders.put(link, new BinaryConnection(platform, sessions, scratch, link));
            }
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            BinaryConnection trader = traders.get(link);
            if (trader != null) {
                trader.onFrame(frame);
            } else if (frame.capacity() > 0 && frame.getByte(0) < NodeMessage.FIRST_TAG) {
                String detail = "trading needs an account's trade key, not " + link.identity();
                link.send(TraderMessage.CODEC.encode(new TraderMessage.Closed(CloseCause.NOT_ALLOWED, detail)));
                link.close();
            } else if (link.identity().scope() == Scope.PUBLISH
                    || link.queuedBytes() > UNREAD_STATUS_BYTES
                    || !(NodeMessage.CODEC.decode(frame) instanceof NodeMessage.GetStatus)) {
                throw new MalformedException("a gateway gives only its status, and only to a read, admin or node key");
            } else if (revoked.test(link.identity())) {
                link.send(NodeMessage.CODEC.encode(NodeMessage.Rejected.REVOKED));
                link.close();
            } else if (link.identity().isOutside() && !knowsRevocations.getAsBoolean()) {
                link.send(NodeMessage.CODEC.encode(new NodeMessage.Rejected(NodeMessage.Rejected.WHOLE_LINK, UNKNOWN)));
                link.close();
            } else {
                sendStatus(link);
            }
        }

        private void sendStatus(Link link) {
            long nowNs = platform.nanoTime();
            Allowance allowance =
                    askers.computeIfAbsent(link.identity(), key -> new Allowance(nowNs, 200 * STATUS_NS, STATUS_NS));
            if (allowance.isSpent(nowNs)) {
                throw new MalformedException("a key may ask a gateway for its status 1,000 times a second");
            }
            allowance.spend(nowNs, STATUS_NS);
            link.send(NodeMessage.CODEC.encode(new NodeMessage.Status(status())));
        }

        @Override
        public void onClose(Link link, String cause) {
            BinaryConnection trader = traders.remove(link);
            if (trader != null) {
                trader.onLinkClosed(cause);
            }
        }
    }
}
