package io.kestrel.gateway;

import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.ProcessorShare;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.TraderMessage;
import java.util.IdentityHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/**
 * One loop of a gateway process. It serves traders in the binary protocol and answers operators' questions. It stores
 * nothing, and shares nothing with other loops, so there may be any number of them.
 */
public final class Gateway {
    private static final long HELD_FRAMES_BYTES = 64 << 20;

    private final Platform platform;
    private final String name;
    private final Sessions sessions;
    private final StatusDesk desk;
    private final Polls polls;
    private final BinaryConnection.Scratch scratch = new BinaryConnection.Scratch();
    private final IdentityHashMap<Link, BinaryConnection> traders = new IdentityHashMap<>();

    private MemoryPool heldFrames = new MemoryPool(HELD_FRAMES_BYTES);
    private BooleanSupplier knowsRevocations = () -> true;
    private BooleanSupplier hasAllPorts = () -> true;

    /** Listens on the node's address, and adds its own duty cycle. {@code revoked} is asked about operators' keys. */
    public Gateway(Platform platform, ClusterConfig config, String nodeName, Key nodeKey, Predicate<Identity> revoked) {
        this.desk = new StatusDesk(platform, "gateway", this::status, revoked, () -> knowsRevocations.getAsBoolean());
        this.platform = platform;
        this.name = nodeName;
        this.sessions = new Sessions(platform, config, nodeKey);
        this.polls = new Polls(platform.nanoTime());
        platform.network().listen(config.node(nodeName).listening(), TraderMessage.MAX_FRAME_BYTES, new Door());
        platform.add(nowNs -> {
            polls.onCycle(nowNs, nowNs);
            return sessions.poll(nowNs);
        });
    }

    /** For a gateway whose list of revoked keys can fall behind. An outside key gets no status while it may have. */
    public Gateway knowingRevocationsWhile(BooleanSupplier current) {
        knowsRevocations = current;
        return this;
    }

    /** For a gateway that opens further ports after this one. Until then its status has it wait. */
    public Gateway startingUntil(BooleanSupplier allPortsOpen) {
        hasAllPorts = allPortsOpen;
        return this;
    }

    /** Sets the room for what is read ahead from the traders that connect from now on. */
    public Gateway readingAheadInto(MemoryPool pool) {
        heldFrames = pool;
        return this;
    }

    public Sessions sessions() {
        return sessions;
    }

    public NodeStatus status() {
        ProcessorShare share = sessions.processorShare();
        String trouble = sessions.trouble();
        if (trouble.isEmpty() && !hasAllPorts.getAsBoolean()) {
            trouble = "its other ports are not open yet";
        }
        return StatusDesk.serving(name, trouble, sessions.reportsSeen())
                .withHealth(share.isStarved() ? share.describe() : "", share.percent());
    }

    private final class Door implements Link.Listener {
        @Override
        public void onOpen(Link link) {
            if (link.identity().scope().isOfAccount()) {
                traders.put(
                        link,
                        new BinaryConnection(
                                platform, sessions, scratch, link, polls.follow(), new HeldFrames(heldFrames)));
            } else {
                desk.onOpen(link);
            }
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            BinaryConnection trader = traders.get(link);
            if (trader != null) {
                trader.onFrame(frame);
            } else if (frame.capacity() > 0 && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG) {
                String detail = "trading needs an account's trade key, not " + link.identity();
                link.send(TraderMessage.CODEC.encode(new TraderMessage.Closed(CloseCause.NOT_ALLOWED, detail)));
                link.close();
            } else {
                desk.onFrame(link, frame);
            }
        }

        @Override
        public void onClose(Link link, String cause) {
            BinaryConnection trader = traders.remove(link);
            if (trader != null) {
                trader.onLinkClosed(cause);
            } else {
                desk.onClose(link, cause);
            }
        }
    }
}
