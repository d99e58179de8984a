package io.kestrel.replication;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies committed entries, a bounded amount at a time, and decides when to snapshot and compact. */
final class Applier {
    private static final int BYTES_PER_CYCLE = 128 << 10;

    private final Replica replica;
    private final StateMachine machine;
    private final Log log;
    private long commitIndex;
    private long appliedIndex;
    private long timeMs;
    private long snapshotAfterBytes;
    private boolean snapshotWanted;
    private final Map<String, Long> upToDateAtNs = new TreeMap<>();
    private long nextHandoverNs;

    Applier(Replica replica, StateMachine machine) {
        this.replica = replica;
        this.machine = machine;
        this.log = replica.log;
        nextHandoverNs = replica.platform.nanoTime();
        skipTo(replica.snapshots.valid());
        drawThreshold();
    }

    long commitIndex() {
        return commitIndex;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    /** The time of the log's last entry. */
    long lastTimeMs() {
        return log.lastIndex() > appliedIndex ? log.entry(log.lastIndex()).timeMs() : timeMs;
    }

    boolean isFarBehind() {
        return log.bytesAfter(appliedIndex) > 64L * BYTES_PER_CYCLE;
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
        // The state stands still while it is written, so no write has to save an old value.
        if (replica.installer.isBusy() || replica.snapshots.isReadingImage()) {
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
    void tidy(long neededAfter, @Nullable Leader leader) {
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
        due &= !patient || (replica.snapshots.hasRested() && !isFarBehind());
        due = due && (!patient || isMyTurn());
        if (due && leader != null && patient) {
            // A leader cannot stand still. It waits until its followers have had their turns, and then becomes one.
            long nowNs = replica.platform.nanoTime();
            if (log.position(appliedIndex) - log.position(snapshotIndex) >= 2 * everyBytes
                    && nowNs - nextHandoverNs >= 0) {
                nextHandoverNs = nowNs + 10 * replica.settings.electionTimeoutNs();
                leader.transferTo("");
            }
        } else if ((snapshotWanted || (due && !awaited)) && !replica.snapshots.isBusy()) {
            snapshotWanted = false;
            drawThreshold();
            replica.snapshots.take(
                    appliedIndex, log.termAt(appliedIndex), timeMs, replica.membership.settle(appliedIndex));
        }
        // Followers keep some log too, so that a new leader can serve a peer that is slightly behind.
        if (log.bytesAfter(snapshotIndex) > everyBytes / 4) {
            replica.store.compactThrough(patient ? Math.min(snapshotIndex, neededAfter) : snapshotIndex);
        }
    }

    void onPeerApplied(String peer, long index) {
        if (index >= log.lastIndex() || (index >= log.baseIndex() && log.bytesAfter(index) < 8L * BYTES_PER_CYCLE)) {
            upToDateAtNs.put(peer, replica.platform.nanoTime());
        }
    }

    /** A member that is taking its turn, or catching up after it, sends no recent digests. */
    private boolean isMyTurn() {
        long nowNs = replica.platform.nanoTime();
        return upToDateAtNs.values().stream().allMatch(atNs -> nowNs - atNs < 2 * replica.settings.electionTimeoutNs());
    }

    /** Members have the same log, and would otherwise all write their snapshots at once. */
    private void drawThreshold() {
        long everyBytes = replica.settings.snapshotEveryBytes();
        snapshotAfterBytes = everyBytes + replica.platform.random().nextLong(everyBytes / 4 + 1);
    }
}
