package io.kestrel.node.bus;

import io.kestrel.client.RevokedKeys;
import io.kestrel.config.ClusterConfig;
import io.kestrel.node.common.CommonParts;
import io.kestrel.node.port.CallerSession;
import io.kestrel.node.port.EarlierRevocations;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Rules;
import io.kestrel.replication.ReplicaView;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bus that was formatted may be replacing one whose consumers and revocations it lacks. Until it is set up it holds every
 * trim, and serves an outside key only on order management's word that the key is not revoked.
 *
 * <p>One that has lost its tail lacks revocations too. So every member asks for them when it starts, and the leader logs those
 * that are missing. A member whose disk is in doubt waits for that answer as a new one does, and for its consumers' cursors.
 */
final class NewBus {
    private static final long COMPARE_NS = 1_000_000_000;
    private static final String AWAITED = "oms-1 to say which keys are revoked";

    private final Platform platform;
    private final ClusterConfig config;
    private final Key key;
    private final ReplicaView replica;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private final List<String> streams;
    private final @Nullable DiskDoubt doubt;
    private final ConsumerCopy consumers;
    private boolean setUp;
    private boolean done;
    private boolean asksFirst;
    private long comparedNs;
    private volatile @Nullable RevokedKeys revoked;

    /** It does nothing without {@code doubt}, which a warm-up's or a simulated bus lacks. {@code streams} are those that a new one holds. */
    NewBus(CommonParts node, List<String> streams, @Nullable DiskDoubt doubt, ConsumerCopy consumers) {
        this.platform = node.platform();
        this.config = node.config();
        this.key = node.key();
        this.replica = node.replica();
        this.adapter = node.adapter();
        this.proposer = node.proposer();
        this.streams = streams;
        this.setUp = streams.isEmpty();
        this.done = doubt == null;
        this.doubt = doubt;
        this.consumers = consumers;
        this.comparedNs = platform.nanoTime() - COMPARE_NS;
    }

    /** They come before the rules are started, so the next leader logs them again if only a part was committed. */
    List<LogCommand> firstHolds() {
        List<LogCommand> holds = new ArrayList<>();
        if (!setUp && !hasRules() && adapter.inputs().isEmpty()) {
            for (String stream : streams) {
                for (String hold : List.of(BusHolds.SETUP, BusHolds.REPAIR)) {
                    holds.add(new LogCommand.Call(BusCall.CODEC.encode(new BusCall.Register(stream, hold))));
                }
            }
        }
        return holds;
    }

    /** Only while the machine is at rest. */
    void poll(long nowNs) {
        if (done) {
            return;
        }
        RevokedKeys asking = revoked;
        asking = asking == null ? new RevokedKeys(platform, config.members("oms-1"), key) : asking;
        revoked = asking;
        asking.poll(nowNs);
        asksFirst = mustAskFirst(mayServeReaders());
        if (asking.isKnown() && nowNs - comparedNs >= COMPARE_NS) {
            comparedNs = nowNs;
            List<Identity> lacking = EarlierRevocations.lacking(asking, adapter);
            lacking.forEach(other -> proposer.propose(new LogCommand.Revoke(key.identity(), other), applied -> {}));
            done = lacking.isEmpty() && !isWaiting() && setUp && consumers.isRecalled();
        }
        if (done) {
            hangUp();
            asksFirst = false;
            if (doubt != null) {
                doubt.end();
            }
        }
    }

    void hangUp() {
        RevokedKeys asking = revoked;
        revoked = null;
        if (asking != null) {
            asking.close();
        }
    }

    /** Any thread may ask. */
    boolean refuses(Identity caller) {
        RevokedKeys known = revoked;
        return known != null && known.contains(caller);
    }

    /** Ends the session unless its message may be served. A caller that was only too early dials again. */
    boolean screen(CallerSession session, NodeMessage message) {
        if (done) {
            return true;
        }
        if (session.link.isAmong(this::refuses)) {
            session.closeAsRevoked();
            return false;
        }
        if (!session.link.identity().isOutside()) {
            return true;
        }
        if (message instanceof NodeMessage.GetStatus && mustAskFirst(true)) {
            session.send(new NodeMessage.Rejected(NodeMessage.Rejected.WHOLE_LINK, "it waits for " + AWAITED));
            session.close();
            return false;
        }
        if (message instanceof NodeMessage.GetStatus
                || message instanceof NodeMessage.GetRules
                || message instanceof NodeMessage.Watch) {
            return true;
        }
        if (message instanceof NodeMessage.Control control && mustAskFirst(true)) {
            session.send(new NodeMessage.Rejected(control.call(), replica.name() + " waits for " + AWAITED));
            return false;
        }
        boolean lacksCursors = message instanceof NodeMessage.Call && replica.isLeading() && !consumers.isRecalled();
        if (lacksCursors || mustAskFirst(mayServeReaders())) {
            session.close();
            return false;
        }
        return true;
    }

    /** Why no reader is served, or empty. */
    String trouble() {
        return asksFirst ? AWAITED : "";
    }

    /** One that waits for its readmission tells them why it does not. */
    private boolean mayServeReaders() {
        return replica.hasLeader() || !replica.isRecovering();
    }

    private boolean mustAskFirst(boolean serves) {
        return !knowsRevocations() && ((serves && doubt != null && doubt.isMarked()) || isWaiting());
    }

    private boolean knowsRevocations() {
        RevokedKeys known = revoked;
        return known != null && known.isKnown();
    }

    private boolean isWaiting() {
        if (setUp) {
            return false;
        }
        if (!hasRules()) {
            return replica.isLeading();
        }
        setUp = streams.stream()
                .flatMap(stream -> cursorsOf(adapter.machine(), stream))
                .noneMatch(cursor -> cursor.consumer().equals(BusHolds.SETUP));
        return !setUp;
    }

    private static Stream<BusCall.Cursor> cursorsOf(Machine bus, String stream) {
        return BusCall.Cursors.CODEC
                .decode(bus.onQuery(BusCall.CODEC.encode(new BusCall.Describe(stream))))
                .consumers()
                .stream();
    }

    private boolean hasRules() {
        return adapter.machine().rules().started() >= Rules.BASELINE;
    }
}
