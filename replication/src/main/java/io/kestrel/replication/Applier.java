package io.kestrel.replication;

import java.io.IOException;

/** Applies committed entries, a bounded amount at a time. */
final class Applier {
    /** About a millisecond of orders, which is how long a finished sync or a new entry may wait for the loop. */
    private static final int BYTES_PER_CYCLE = 24 << 10;

    /** For entries that cost far more than their size suggests. */
    private static final long NS_PER_CYCLE = 2_000_000;

    private static final long FAR_BEHIND_NS = 250_000_000;

    final ReplayCost cost = new ReplayCost();

    private final Replica replica;
    private final StateMachine machine;
    private final Log log;
    private long commitIndex;
    private long appliedIndex;
    private long timeMs;
    private boolean afterCommands;

    Applier(Replica replica, StateMachine machine) {
        this.replica = replica;
        this.machine = machine;
        this.log = replica.log;
        skipTo(replica.snapshots.valid());
        recallLastCheck();
    }

    /** The last check says how much was committed, so a restarted node can replay that much without a leader. */
    private void recallLastCheck() {
        for (long index = log.lastIndex(); index > log.baseIndex(); index--) {
            Check check = Check.in(log.entry(index));
            if (!check.equals(Check.NONE)) {
                commit(Math.max(check.commitIndex(), check.confirmed().index()));
                return;
            }
        }
    }

    long commitIndex() {
        return commitIndex;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    long appliedTimeMs() {
        return timeMs;
    }

    /** A paused entry counts as applied, but a query would see only part of it. */
    long finishedIndex() {
        return machine.isPaused() ? appliedIndex - 1 : appliedIndex;
    }

    /** The time of the log's last entry. */
    long lastTimeMs() {
        return log.lastIndex() > appliedIndex ? log.entry(log.lastIndex()).timeMs() : timeMs;
    }

    /** About how long the rest of the log would take to apply. */
    long backlogNs() {
        return cost.estimateNs(log.bytesAfter(appliedIndex));
    }

    boolean isFarBehind() {
        return isFarFromEnd(appliedIndex);
    }

    boolean isFarFromEnd(long index) {
        return cost.estimateNs(log.bytesAfter(index)) > FAR_BEHIND_NS;
    }

    /** Whether it has much to apply that needs no leader. */
    boolean isReplaying() {
        return cost.estimateNs(log.bytesAfter(appliedIndex) - log.bytesAfter(commitIndex))
                > replica.settings.electionTimeoutNs() / 2;
    }

    void commit(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    /** Forgets what it has applied, and known to be committed, beyond its own snapshot. */
    void rewind() throws IOException {
        Snapshot snapshot = replica.snapshots.loadInto(machine);
        commitIndex = 0;
        skipTo(snapshot);
    }

    void skipTo(Snapshot snapshot) {
        appliedIndex = snapshot.index();
        timeMs = snapshot.timeMs();
        commit(snapshot.index());
        replica.agreement.onStateReplaced(snapshot.confirmed(), machine.digest());
    }

    /** Returns whether committed entries are left. */
    boolean run() {
        if (replica.installer.isBusy() || !hasWork()) {
            return false;
        }
        long startNs = replica.platform.nanoTime();
        long spentNs;
        int bytes = 0;
        do {
            if (machine.isPaused()) {
                machine.resume();
            } else {
                bytes += applyNext();
            }
            spentNs = replica.platform.nanoTime() - startNs;
        } while (appliedIndex < commitIndex
                && !machine.isPaused()
                && bytes < BYTES_PER_CYCLE
                && spentNs < NS_PER_CYCLE);
        cost.record(spentNs, bytes);
        machine.deliver();
        return hasWork();
    }

    private boolean hasWork() {
        return appliedIndex < commitIndex || machine.isPaused();
    }

    /** Returns the entry's size. */
    private int applyNext() {
        Entry entry = log.entry(++appliedIndex);
        int size = entry.size();
        timeMs = entry.timeMs();
        if (entry.type() == Entry.COMMAND) {
            afterCommands = true;
            machine.apply(appliedIndex, timeMs, entry.payload());
            return size;
        }
        replica.agreement.onLogged(Check.in(entry).confirmed());
        long digest = machine.digest();
        replica.agreement.onOwnDigest(appliedIndex, digest, afterCommands);
        afterCommands = false;
        replica.peers.broadcast(new PeerMessage.Digest(appliedIndex, digest));
        return size;
    }
}
