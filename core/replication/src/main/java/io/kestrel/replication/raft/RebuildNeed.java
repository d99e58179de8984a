package io.kestrel.replication.raft;

import io.kestrel.replication.ReplicaSettings;

/** How much log a member that is being rebuilt will need. Every member keeps that, since any may lead by then. */
final class RebuildNeed {
    private final ReplicaSettings settings;
    private long saidIndex;
    private long keptAfterIndex;
    private long saidNs;

    RebuildNeed(ReplicaSettings settings) {
        this.settings = settings;
    }

    /** Takes the leader's word, which may be this node's. Zero releases nothing, as a new leader has yet to find out. */
    void onSaid(long afterIndex, long nowNs) {
        saidIndex = afterIndex;
        if (afterIndex > 0) {
            keptAfterIndex = afterIndex;
            saidNs = nowNs;
        }
    }

    long saidIndex() {
        return saidIndex;
    }

    long neededAfter(long nowNs) {
        return keptAfterIndex > 0 && nowNs - saidNs < settings.stuckDiskNs() ? keptAfterIndex : Long.MAX_VALUE;
    }
}
