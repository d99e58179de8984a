package io.kestrel.stream.buffer;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Trickle;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Hole;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Fills the holes in a node's buffers from its peers, and reads segments in turn to find damage before it matters. */
public final class Repairer implements Link.Listener {
    private static final long RETRY_NS = 10_000_000;
    private static final long SILENT_NS = 1_000_000_000;
    private static final long LONGEST_SILENT_NS = 16 * SILENT_NS;
    private static final long SCRUB_NS = 500_000_000;

    private final Platform platform;
    private final Key key;
    private final Buffers buffers;
    private final Supplier<List<Member>> peers;
    private final Map<String, Long> scrubbedIds = new HashMap<>();
    private final Trickle trickle = new Trickle();
    /** Doubles with each peer that stays silent, so that even a distant one with a slow disk has time to answer. */
    private long patienceNs = SILENT_NS;
    /** By stream, how many fetches in a row have found their first message trimmed. */
    private final Map<String, Integer> overtaken = new HashMap<>();

    private int turn;
    private long nextNs;
    private long nextScrubNs;
    private boolean scrubbing;

    private @Nullable Link link;
    private @Nullable MessageBuffer buffer;
    private long fetchedId;
    private long lastId;
    private long fetchedBytes;

    /** Blocks that the disk has yet to sync. The peer's window bounds them, so no other fetch starts meanwhile. */
    private int unsynced;

    public Repairer(Platform platform, Key key, Buffers buffers, Supplier<List<Member>> peers) {
        this.platform = platform;
        this.key = key;
        this.buffers = buffers;
        this.peers = peers;
        this.nextNs = platform.nanoTime();
        this.nextScrubNs = nextNs + SCRUB_NS;
    }

    public void poll(long nowNs) {
        if (unsynced == 0 && nowNs - nextNs >= 0) {
            if (link == null) {
                start(nowNs);
            } else if (trickle.hasMoved(link)) {
                nextNs = nowNs + patienceNs;
            } else {
                patienceNs = Math.min(2 * patienceNs, LONGEST_SILENT_NS);
                finish(false);
            }
        }
        if (!scrubbing && nowNs - nextScrubNs >= 0) {
            nextScrubNs = nowNs + SCRUB_NS;
            buffers.all().forEach(this::scrub);
        }
    }

    /** Peers and damaged streams both take turns, so that a hole which nobody can fill holds up no other. */
    private void start(long nowNs) {
        nextNs = nowNs + RETRY_NS;
        List<MessageBuffer> damaged =
                buffers.all().stream().filter(each -> each.firstHole() != null).toList();
        List<Member> members = damaged.isEmpty() ? List.of() : peers.get();
        if (members.isEmpty()) {
            patienceNs = SILENT_NS;
            overtaken.clear();
        } else {
            buffer = damaged.get(platform.random().nextInt(damaged.size()));
            Hole hole = requireNonNull(buffer.firstHole());
            // Over a long link the trim passes a hole's start before the question arrives. The later half has time.
            fetchedId = overtaken.getOrDefault(buffer.name(), 0) < 2
                    ? hole.afterId()
                    : hole.afterId() + (hole.lastId() - hole.afterId()) / 2;
            lastId = hole.lastId();
            fetchedBytes = 0;
            nextNs = nowNs + patienceNs;
            link = platform.network()
                    .connect(members.get(Math.floorMod(turn, members.size())).address(), key, this);
        }
    }

    /** A peer that has helped is asked the next question too, since another may be silent. */
    private void finish(boolean helped) {
        if (link != null) {
            link.close();
            link = null;
            turn += helped ? 0 : 1;
            nextNs = platform.nanoTime() + (fetchedBytes > 0 ? 0 : RETRY_NS);
        }
    }

    private void scrub(MessageBuffer scrubbed) {
        Page page = scrubbed.pageFrom(Math.max(scrubbed.trimmedId(), scrubbedIds.getOrDefault(scrubbed.name(), 0L)));
        boolean onDisk = page != null && page.block == null;
        scrubbedIds.put(scrubbed.name(), page != null && onDisk ? page.lastId : 0);
        if (page != null && onDisk) {
            scrubbing = true;
            scrubbed.check(page, () -> scrubbing = false);
        }
    }

    @Override
    public void onOpen(Link opened) {
        opened.send(NodeMessage.CODEC.encode(
                new NodeMessage.Subscribe(1, requireNonNull(buffer).name(), fetchedId, lastId)));
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame) {
        MessageBuffer target = requireNonNull(buffer);
        NodeMessage message = NodeMessage.CODEC.decode(frame);
        if (message instanceof NodeMessage.Messages messages && fits(target, messages.block())) {
            fetchedId = messages.block().last().id();
            fetchedBytes += messages.block().messages().capacity();
            long throughBytes = fetchedBytes;
            overtaken.remove(target.name());
            unsynced++;
            target.fill(messages.block(), () -> onSynced(target, throughBytes));
            if (fetchedId < lastId) {
                return;
            }
        } else if (message instanceof NodeMessage.Unavailable absent) {
            // A peer applies only committed trims, so nobody needs what it has trimmed.
            target.onPeerTrimmed(absent.trimmedId());
            if (absent.trimmedId() > fetchedId) {
                overtaken.merge(target.name(), 1, Integer::sum);
            }
        }
        finish(fetchedId == lastId || target.trimmedId() > fetchedId);
    }

    private void onSynced(MessageBuffer target, long throughBytes) {
        unsynced--;
        if (link != null) {
            nextNs = platform.nanoTime() + patienceNs;
            link.send(NodeMessage.CODEC.encode(new NodeMessage.Credit(1, throughBytes)));
        } else if (unsynced == 0 && fetchedId == lastId) {
            platform.log("fetched " + target.name() + " through " + lastId + " from a peer");
        }
    }

    private boolean fits(MessageBuffer target, Block block) {
        return block.after().id() == fetchedId
                && block.last().id() <= lastId
                && block.count() > 0
                && block.last().id() > target.trimmedId()
                && block.isIntact();
    }

    @Override
    public void onClose(Link closed, String cause) {
        if (closed.equals(link)) {
            finish(false);
        }
    }
}
