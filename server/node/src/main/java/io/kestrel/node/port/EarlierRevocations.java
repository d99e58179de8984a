package io.kestrel.node.port;

import io.kestrel.client.RevokedKeys;
import io.kestrel.platform.Identity;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A group that was added lacks the revocations from before that, until setup has copied them. Meanwhile its members ask the first group. */
public final class EarlierRevocations {
    private static final long LOOK_NS = 20_000_000;
    private static final long LOG_NS = 1_000_000_000;

    private volatile @Nullable RevokedKeys list;
    private BooleanSupplier copied = () -> true;
    private Consumer<Identity> logger = key -> {};
    private long lookedNs;
    private long loggedNs;
    private boolean setUp;

    /** {@code isSetUp} may read the machine. {@code propose} has a leader log a revocation. */
    public void follow(RevokedKeys firstGroups, BooleanSupplier isSetUp, Consumer<Identity> propose, long nowNs) {
        list = firstGroups;
        copied = isSetUp;
        logger = propose;
        lookedNs = nowNs - LOOK_NS;
        loggedNs = nowNs - LOG_NS;
    }

    /** Only while the machine is at rest. */
    public void poll(MachineAdapter adapter, long nowNs) {
        RevokedKeys asking = list;
        if (asking == null) {
            return;
        }
        asking.poll(nowNs);
        if (nowNs - lookedNs < LOOK_NS) {
            return;
        }
        lookedNs = nowNs;
        setUp = setUp || copied.getAsBoolean();
        // An operator can list an instrument before setup has run, so the leader logs them itself.
        List<Identity> lacking = lacking(asking, adapter);
        if (setUp && lacking.isEmpty()) {
            list = null;
            asking.close();
        } else if (!lacking.isEmpty() && nowNs - loggedNs >= LOG_NS) {
            loggedNs = nowNs;
            lacking.forEach(logger);
        }
    }

    /** Those of the list that a group has yet to log, and has room for. */
    public static List<Identity> lacking(RevokedKeys all, MachineAdapter adapter) {
        return all.all().stream()
                .filter(key -> key.reachesReplicas() && !adapter.revoked().contains(key))
                .limit(Math.max(
                        0, MachineAdapter.MAX_REVOKED - adapter.revoked().size()))
                .toList();
    }

    /** Whether a leader must take no input yet. A matching group's first input is its proof that it has them all. */
    public boolean barInput(MachineAdapter adapter) {
        RevokedKeys asking = list;
        return asking != null
                && !setUp
                && adapter.inputs().isEmpty()
                && (!asking.isKnown() || !lacking(asking, adapter).isEmpty());
    }

    boolean areAwaited() {
        RevokedKeys asking = list;
        return asking != null && !asking.isKnown() && !setUp;
    }

    /** Any thread may ask. */
    boolean contains(Identity key) {
        RevokedKeys asking = list;
        return asking != null && asking.contains(key);
    }
}
