package io.kestrel.node.port;

import io.kestrel.client.RevokedKeys;
import io.kestrel.platform.Identity;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A group that was added lacks the revocations from before that, until setup has copied them. Meanwhile its members ask the first group. */
public final class EarlierRevocations {
    private static final long LOOK_NS = 20_000_000;

    private volatile @Nullable RevokedKeys list;
    private BooleanSupplier copied = () -> true;
    private long lookedNs;

    /** Asks until {@code areCopied} holds, which may read the machine. */
    public void follow(RevokedKeys firstGroups, BooleanSupplier areCopied, long nowNs) {
        list = firstGroups;
        copied = areCopied;
        lookedNs = nowNs - LOOK_NS;
    }

    /** Only while the machine is at rest. */
    public void poll(long nowNs) {
        RevokedKeys asking = list;
        if (asking == null) {
            return;
        }
        asking.poll(nowNs);
        if (nowNs - lookedNs >= LOOK_NS) {
            lookedNs = nowNs;
            if (copied.getAsBoolean()) {
                list = null;
                asking.close();
            }
        }
    }

    boolean areAwaited() {
        RevokedKeys asking = list;
        return asking != null && !asking.isKnown();
    }

    /** Any thread may ask. */
    boolean contains(Identity key) {
        RevokedKeys asking = list;
        return asking != null && asking.contains(key);
    }
}
