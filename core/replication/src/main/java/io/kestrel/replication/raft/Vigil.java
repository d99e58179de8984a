package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.replication.ReplicaSettings;

/** Times a wait by the loop's turns, so that a pause of the whole process does not pass for a hang of one thread. */
final class Vigil {
    private final ReplicaSettings settings;
    private long lookedNs;
    private long waitedNs;

    Vigil(Platform platform, ReplicaSettings settings) {
        this.settings = settings;
        this.lookedNs = platform.nanoTime();
    }

    /** The wait goes on, and has lasted for at most so long. */
    void onLook(long nowNs, long mostNs) {
        waitedNs = Math.min(mostNs, waitedNs + Math.min(nowNs - lookedNs, settings.patienceNs()));
        lookedNs = nowNs;
    }

    boolean isOverdue() {
        return waitedNs > settings.stuckDiskNs();
    }
}
