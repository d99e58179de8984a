package io.kestrel.replication;

/** Applies committed entries, a bounded amount at a time, and decides when to snapshot and compact. */
final class Applier {
    /** About a millisecond of orders, which is how long a finished sync or a new entry may wait for the loop. */
    private static final int BYTES_PER_CYCLE = 24 << 10;

    private static final int FAR_BEHIND_BYTES = 8 << 20;

    private final Replica replica;
    private final StateMachine machine;
    private final Log log;
    final Turns turns;
    private long commitIndex;
    private long appliedIndex;
    private long timeMs;
    private long snapshotAfterBytes;
    private boolean snapshotWanted;

    Applier(Replica replica, StateMachine machine) {
        this.replica = replica;
        this.machine = machine;
        this.log = replica.log;
        turns = new Turns(replica);
        skipTo(replica.snapshots.valid());
        drawThreshold();
    }

    long commitIndex() {
        return commitIndex;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    /** A paused entry counts as applied, but a query would see only part of it. */
    long finishedIndex() {
        return machine.isPaused() ? appliedIndex - 1 : appliedIndex;
    }

    /** The time of the log's last entry. */
    long lastTimeMs() {
        return log.lastIndex() > appliedIndex ? log.entry(log.lastIndex()).timeMs() : timeMs;
    }

    boolean isFarBehind() {
        return log.bytesAfter(appliedIndex) > FAR_BEHIND_BYTES;
    }

    void commit(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    void skipTo(Snapshot snapshot) {
        appliedIndex = snapshot.index();
        timeMs = snapshot.timeMs();
        commit(snapshot.index());
    }

    void requestSnapshot() {
        snapshotWanted = true;
    }

    /** Returns whether committed entries are left. */
    boolean run() {
        if (replica.installer.isBusy()) {
            return false;
        }
        if (machine.isPaused()) {
            machine.resume();
        }
        for (int budget = BYTES_PER_CYCLE; budget > 0 && appliedIndex < commitIndex && !machine.isPaused(); ) {
            Entry entry = log.entry(++appliedIndex);
            budget -= entry.size();
            timeMs = entry.timeMs();
            if (entry.type() == Entry.COMMAND) {
                machine.apply(appliedIndex, timeMs, entry.payload());
            } else {
                long digest = machine.digest();
                replica.agreement.record(replica.name(), appliedIndex, digest);
                replica.peers.broadcast(new PeerMessage.Digest(appliedIndex, digest));
            }
        }
        return appliedIndex < commitIndex || machine.isPaused();
    }

    /** {@code neededAfter} is the index after which a live follower still needs this node's log. */
    void tidy(long neededAfter) {
        if (replica.installer.isBusy() || machine.isPaused()) {
            return;
        }
        long everyBytes = replica.settings.snapshotEveryBytes();
        long snapshotIndex = replica.snapshots.valid().index();
        boolean patient = log.bytesAfter(log.baseIndex()) < 4 * everyBytes;
        boolean due = log.position(appliedIndex) - log.position(snapshotIndex) >= snapshotAfterBytes;
        // A new snapshot would send a follower that is fetching the last one back to its start.
        boolean awaited = patient && neededAfter <= snapshotIndex;
        // At high rates a large state would otherwise be copied without a break, which slows every write to it.
        // So would it slow a node that is catching up.
        due &= !patient || (replica.snapshots.hasRested() && !isFarBehind() && turns.isFree());
        if ((snapshotWanted || (due && !awaited)) && !replica.snapshots.isBusy()) {
            snapshotWanted = false;
            drawThreshold();
            turns.start();
            replica.snapshots.take(
                    appliedIndex, log.termAt(appliedIndex), timeMs, replica.membership.settle(appliedIndex));
        }
        if (replica.snapshots.isReadingImage()) {
            turns.keep();
        }
        // Followers keep some log too, so that a new leader can serve a peer that is slightly behind.
        if (log.bytesAfter(snapshotIndex) > everyBytes / 4) {
            replica.store.compactThrough(patient ? Math.min(snapshotIndex, neededAfter) : snapshotIndex);
        }
    }

    /** Members have the same log, and would otherwise all write their snapshots at once. */
    private void drawThreshold() {
        long everyBytes = replica.settings.snapshotEveryBytes();
        snapshotAfterBytes = everyBytes + replica.platform.random().nextLong(everyBytes / 4 + 1);
    }
}
