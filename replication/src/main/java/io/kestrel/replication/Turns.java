package io.kestrel.replication;

/**
 * Keeps a group's members from taking snapshots at the same time, so that a majority is always at full speed. It is only
 * a courtesy: a lost message or a tie lets two overlap.
 */
final class Turns {
    private final Replica replica;
    private long freeAtNs;
    private long nextNoticeNs;

    Turns(Replica replica) {
        this.replica = replica;
        freeAtNs = replica.platform.nanoTime();
        nextNoticeNs = freeAtNs;
    }

    boolean isFree() {
        return replica.platform.nanoTime() - freeAtNs >= 0;
    }

    /** The wait is random, or two members that wait for a third would start together. */
    void onPeerBusy() {
        long timeoutNs = replica.settings.electionTimeoutNs();
        freeAtNs = replica.platform.nanoTime()
                + 2 * timeoutNs
                + replica.platform.random().nextLong(4 * timeoutNs);
    }

    /** A copy that is over within two heartbeats is not worth anyone's waiting. */
    void start() {
        nextNoticeNs = replica.platform.nanoTime() + 2 * replica.settings.heartbeatNs();
    }

    /** Called often while this node is copying its state. */
    void keep() {
        long nowNs = replica.platform.nanoTime();
        if (nowNs - nextNoticeNs >= 0) {
            nextNoticeNs = nowNs + replica.settings.electionTimeoutNs();
            replica.peers.broadcast(new PeerMessage.TakingSnapshot());
        }
    }
}
