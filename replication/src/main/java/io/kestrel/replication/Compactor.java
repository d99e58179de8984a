package io.kestrel.replication;

/** Decides when to snapshot, so that a restart has little to replay, and when to let go of the log. */
final class Compactor {
    /** Of applying. A random quarter, the wait for a turn and a cold process can bring a replay to twice this. */
    private static final long SNAPSHOT_EVERY_NS = 5_000_000_000L;

    /** A backup renews its hold far more often, and one that has died costs only this delay. */
    private static final long HOLD_NS = 5_000_000_000L;

    final Turns turns;

    private final Replica replica;
    private final Applier applier;
    private final Log log;
    private long dueAfterBytes;
    private long dueAtSpentNs;
    private long heldUntilNs;
    private boolean wanted;

    Compactor(Replica replica) {
        this.replica = replica;
        this.applier = replica.applier;
        this.log = replica.log;
        turns = new Turns(replica);
        heldUntilNs = replica.platform.nanoTime();
        drawThresholds();
    }

    void requestSnapshot() {
        wanted = true;
    }

    /** Puts off the snapshots that nobody has asked for. Returns whether one that is asked for now would start at once. */
    boolean holdSnapshots() {
        heldUntilNs = replica.platform.nanoTime() + HOLD_NS;
        return !wanted && !replica.snapshots.isBusy();
    }

    /** {@code neededAfter} is the index after which a live follower still needs this node's log. */
    void poll(long neededAfter) {
        long appliedIndex = applier.appliedIndex();
        if (replica.installer.isBusy() || applier.finishedIndex() < appliedIndex) {
            return;
        }
        long everyBytes = replica.settings.snapshotEveryBytes();
        long snapshotIndex = replica.snapshots.valid().index();
        boolean patient = log.bytesAfter(log.baseIndex()) < 4 * everyBytes;
        boolean due = applier.cost.spentNs() >= dueAtSpentNs
                || log.position(appliedIndex) - log.position(snapshotIndex) >= dueAfterBytes;
        // A new snapshot would send a follower that is fetching the last one back to its start.
        boolean awaited = patient && neededAfter <= snapshotIndex;
        // At high rates a large state would otherwise be copied without a break, which slows every write to it.
        // So would it slow a node that is catching up.
        due = due && (!patient || (replica.snapshots.hasRested() && !applier.isFarBehind() && turns.isFree()));
        due = due && (replica.platform.nanoTime() - heldUntilNs >= 0 || replica.isLogFull());
        // What a node replays by itself may yet be given up by a forced admission.
        if ((wanted || (due && !awaited && replica.hasLeader())) && !replica.snapshots.isBusy()) {
            wanted = false;
            drawThresholds();
            turns.start();
            replica.snapshots.take(
                    appliedIndex,
                    log.termAt(appliedIndex),
                    applier.appliedTimeMs(),
                    replica.membership.settle(appliedIndex),
                    replica.agreement.confirmed());
        }
        if (replica.snapshots.isReadingImage()) {
            turns.keep();
        }
        // However often it snapshots, every member keeps some log, so that a peer that was briefly away needs no copy.
        replica.store.compactThrough(patient ? Math.min(snapshotIndex, neededAfter) : snapshotIndex, everyBytes);
    }

    /** Members have the same log, and would otherwise all write their snapshots at once. */
    private void drawThresholds() {
        dueAfterBytes = spread(replica.settings.snapshotEveryBytes());
        dueAtSpentNs = applier.cost.spentNs() + spread(SNAPSHOT_EVERY_NS);
    }

    private long spread(long least) {
        return least + replica.platform.random().nextLong(least / 4 + 1);
    }
}
