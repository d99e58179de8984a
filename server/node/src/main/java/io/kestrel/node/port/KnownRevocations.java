package io.kestrel.node.port;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.raft.Lag;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys that a replica refuses, and whether it can know of them all. Its applied state alone may be old. */
public final class KnownRevocations {
    private static final long LOOK_NS = 20_000_000;
    /** With no word from a leader for so long, requests are refused instead of waiting. */
    private static final long ALONE_NS = 5_000_000_000L;

    public final EarlierRevocations earlier = new EarlierRevocations();

    private final Platform platform;
    private final Lag lag;
    private final MachineAdapter adapter;

    private volatile Set<Identity> applied = Set.of();
    /** Those in the log's unapplied end, when that was last read. */
    private volatile Set<Identity> logged = Set.of();

    private volatile boolean awaited = true;
    private boolean alone;
    /** Every revocation from before this time is applied. */
    private long knownNs;

    private Lag.@Nullable Horizon target;
    private long heardNs;
    private long lookedNs;

    public KnownRevocations(Platform platform, Lag lag, MachineAdapter adapter) {
        this.platform = platform;
        this.lag = lag;
        this.adapter = adapter;
        heardNs = platform.nanoTime();
        lookedNs = heardNs;
        knownNs = heardNs - Identity.REVOCATION_DELAY_NS;
        applied = adapter.revoked();
        logged = readLog();
    }

    /** Any thread may ask. */
    public boolean contains(Identity key) {
        return applied.contains(key) || logged.contains(key) || earlier.contains(key);
    }

    boolean contains(Link link) {
        return contains(link.identity()) || contains(link.origin());
    }

    /** Applied or not. For a new leader, which will commit all of its log, these are all that there are. */
    public Set<Identity> inWholeLog() {
        Set<Identity> all = readLog();
        all.addAll(adapter.revoked());
        return all;
    }

    /** Whether this node may have missed one. Any thread may ask. */
    public boolean areAwaited() {
        return awaited;
    }

    /** The opposite, as of this instant. */
    public boolean areKnown() {
        return isCurrent(platform.nanoTime());
    }

    /** Whether it has given up finding out, until it hears a leader again. */
    boolean isAlone() {
        return alone;
    }

    /** Whether this node would know if the key's revocation had succeeded by then. */
    public boolean areKnownFor(Identity key, long timeNs) {
        return !key.isRevocable() || isCurrent(timeNs);
    }

    /** Whether a key is sure not to be revoked. A leader that is behind with applying has every revocation in its log. */
    boolean clears(Link link) {
        long nowNs = platform.nanoTime();
        if (!contains(link) && !areKnownFor(link.identity(), nowNs)) {
            Lag.Horizon led = lag.replica().isLeading() ? horizon() : null;
            if (led == null || nowNs - led.asOfNs() >= Identity.REVOCATION_DELAY_NS) {
                return false;
            }
            logged = readLog();
        }
        return !contains(link);
    }

    /** Whether a message that came at this time cannot be served yet. */
    boolean holdsUp(Identity key, NodeMessage message, long arrivedNs) {
        // A recovering node refuses subscriptions anyway, and calls and blocks go through a majority.
        return (message instanceof NodeMessage.Control
                        || message instanceof NodeMessage.GetStatus
                        || (message instanceof NodeMessage.Call && earlier.areAwaited())
                        || (message instanceof NodeMessage.Subscribe
                                && !lag.replica().isRecovering()))
                && !areKnownFor(key, arrivedNs);
    }

    /** Returns whether any answer may have changed. */
    boolean poll(long nowNs) {
        boolean changed = false;
        if (nowNs - lookedNs >= (awaited && !alone ? 0 : LOOK_NS)) {
            changed = look(nowNs);
        }
        if (applied.size() != adapter.revoked().size()) {
            applied = adapter.revoked();
            changed = true;
        }
        awaited = !isCurrent(nowNs);
        return changed;
    }

    private boolean isCurrent(long timeNs) {
        return timeNs - knownNs < Identity.REVOCATION_DELAY_NS;
    }

    private Lag.@Nullable Horizon horizon() {
        return earlier.areAwaited() ? null : lag.horizon();
    }

    private boolean look(long nowNs) {
        // After a freeze it has yet to try.
        heardNs = nowNs - lookedNs > Identity.REVOCATION_DELAY_NS ? nowNs : heardNs;
        lookedNs = nowNs;
        Lag.Horizon latest = horizon();
        if (latest != null && latest.asOfNs() - heardNs > 0) {
            heardNs = latest.asOfNs();
        }
        boolean wasAlone = alone;
        alone = nowNs - heardNs > ALONE_NS;
        if (alone && !wasAlone) {
            logged = readLog();
        }
        Lag.Horizon next = target == null || (latest != null && lag.hasApplied(latest.index())) ? latest : target;
        target = next;
        if (next == null || !lag.hasApplied(next.index())) {
            return alone != wasAlone;
        }
        target = null;
        boolean held = !isCurrent(nowNs);
        knownNs = next.asOfNs() - knownNs > 0 ? next.asOfNs() : knownNs;
        if (isCurrent(nowNs)) {
            logged = Set.of();
        }
        return held || alone != wasAlone;
    }

    private Set<Identity> readLog() {
        Set<Identity> found = new HashSet<>();
        lag.forEachUnapplied(command -> {
            if (Codec.isOfKind(command, LogCommand.Revoke.class)) {
                found.add(((LogCommand.Revoke) LogCommand.CODEC.decode(command)).key());
            }
        });
        return found;
    }
}
