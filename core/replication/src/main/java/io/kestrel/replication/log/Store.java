package io.kestrel.replication.log;

import io.kestrel.platform.Agent;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.metrics.Durations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** The log and the ballot, and how much of them is on disk. Nothing is promised to a peer before it is. */
public final class Store {
    public final Log log;
    public final Agent agent;
    public final Durations syncTimes = new Durations();

    private final Platform platform;
    private final LogWriter writer;
    private final UsualTime usualSync = new UsualTime();
    private final Witness witness;
    private final Slots slots;
    private final List<Runnable> waiting = new ArrayList<>();
    private final ArrayDeque<LogWriter.Batch> syncing = new ArrayDeque<>();

    private Ballot ballot;
    private Ballot syncedBallot;
    private boolean admitted;
    private boolean admitting;
    private long releasedInTerm;
    private long syncedIndex;
    private long syncedSerial;

    /** The serial of the last ballot handed to the disk. The next one goes to the other slot. */
    private long flushedSerial = -1;

    private long syncStartNs;
    private long steadySyncNs;
    private boolean ranActions;
    private long lastSyncNs;

    public Store(Platform platform, Disk disk, Witness witness, Slots slots, Log log, Ballot ballot, boolean admitted) {
        this.platform = platform;
        this.agent = platform.agent("log");
        this.writer = new LogWriter(disk, agent, witness, this::onSynced);
        this.witness = witness;
        this.slots = slots;
        this.log = log;
        this.ballot = ballot;
        this.syncedBallot = ballot;
        this.admitted = admitted;
        Witness.Promise promise = witness.read();
        this.releasedInTerm = promise == null ? 0 : promise.releasedInTerm();
        this.syncedIndex = log.lastIndex();
        testify();
    }

    public long term() {
        return ballot.term();
    }

    public String votedFor() {
        return ballot.votedFor();
    }

    public boolean lostData() {
        return ballot.lostData();
    }

    /** Whether this node has provably forgotten nothing, so that its votes and acknowledgements count. */
    public boolean isAdmitted() {
        return admitted;
    }

    /**
     * The last term in which a leader's word released this node from a promise, by admitting it or by replacing entries.
     * It is 0 if the node has kept every promise since it was formatted.
     */
    public long releasedInTerm() {
        return releasedInTerm;
    }

    public long syncedIndex() {
        return syncedIndex;
    }

    /** How much has been handed to the disk. */
    public long flushedIndex() {
        return syncing.isEmpty() ? syncedIndex : syncing.getLast().lastIndex;
    }

    /** How long the sync in progress has taken. */
    public long syncAgeNs(long nowNs) {
        return syncing.isEmpty() ? 0 : nowNs - syncStartNs;
    }

    /** A moving mean of finished syncs, in which one stall counts for little. */
    public long usualSyncNs() {
        return usualSync.ns();
    }

    /** It follows the mean down at once, and up by 3% a sync. */
    public long steadySyncNs() {
        return steadySyncNs;
    }

    /** The mean takes several syncs to rise, and a disk that has just become slow must not pass for a quick one. */
    public long worstRecentSyncNs(long nowNs) {
        return Math.max(usualSync.ns(), Math.max(lastSyncNs, syncAgeNs(nowNs)));
    }

    public void vote(long term, String votedFor) {
        change(term, votedFor, ballot.lostData());
    }

    /** Admits the node once it has durably given away its vote in this term, which it may have cast and forgotten. */
    public void admit(String leader) {
        change(term(), votedFor().isEmpty() ? leader : votedFor(), false);
        releasedInTerm = term();
        admitting = true;
        whenSynced(() -> {
            admitted |= admitting;
            admitting = false;
            testify();
        });
    }

    /** Takes back an admission, even one that is under way. Returns whether there was one. */
    public boolean revokeAdmission() {
        if (!admitted && !admitting) {
            return false;
        }
        admitted = false;
        admitting = false;
        witness.clear();
        return true;
    }

    /** Runs an action once everything so far is on disk. */
    public void whenSynced(Runnable action) {
        waiting.add(action);
    }

    public long append(long term, long timeMs, int type, DirectBuffer payload) {
        return log.append(term, timeMs, type, syncedIndex, payload);
    }

    public void cutAfter(long index) {
        releasedInTerm = term();
        log.cutAfter(index);
        syncedIndex = Math.min(syncedIndex, index);
        syncing.forEach(batch -> batch.lastIndex = Math.min(batch.lastIndex, index));
        testify();
    }

    /** Goes on after a snapshot that is already on disk. */
    public void restartAfter(long index, long term) {
        releasedInTerm = term();
        log.restartAfter(index, term);
        syncedIndex = index;
        syncing.forEach(batch -> batch.lastIndex = index);
        testify();
    }

    /** Keeps files ready for the log. */
    public void prepareFiles(long nowNs) {
        slots.poll(nowNs);
    }

    public void compactThrough(long index, long keptBytes) {
        log.compactThrough(Math.min(index, syncedIndex), syncedSerial, keptBytes);
    }

    /** Has what is older than so many bytes of log read from its files. No other thread may be reading the log. */
    public void spill(long residentBytes) {
        log.spill(syncedSerial, residentBytes);
    }

    /** Whether only entries are on their way to the disk, and nothing else has got there since the last {@link #flush}. */
    public boolean isRoutine() {
        return !ranActions && waiting.isEmpty() && ballot.equals(syncedBallot);
    }

    /** Has whatever has arrived synced next. A ballot waits for the disk to rest, so that none is skipped. */
    public void flush() {
        ranActions = false;
        boolean newBallot = !ballot.equals(syncedBallot);
        if (newBallot ? !syncing.isEmpty() : log.isFlushed() && waiting.isEmpty()) {
            return;
        }
        if (syncing.isEmpty()) {
            syncStartNs = platform.nanoTime();
        }
        flushedSerial = ballot.serial();
        LogWriter.Batch batch = writer.write(log, ballot, newBallot);
        if (!batch.equals(syncing.peekLast())) {
            syncing.addLast(batch);
        }
        if (!waiting.isEmpty()) {
            batch.actions.addAll(waiting);
            waiting.clear();
        }
    }

    private void onSynced(LogWriter.Batch batch) {
        syncing.removeFirst();
        lastSyncNs = platform.nanoTime() - syncStartNs;
        syncStartNs += lastSyncNs;
        syncTimes.record(lastSyncNs);
        usualSync.record(lastSyncNs);
        steadySyncNs = Math.min(usualSync.ns(), steadySyncNs + steadySyncNs / 32 + 1_000);
        syncedBallot = batch.ballot;
        syncedIndex = batch.lastIndex;
        syncedSerial = batch.lastSerial;
        testify();
        ranActions |= !batch.actions.isEmpty();
        batch.actions.forEach(Runnable::run);
    }

    private void change(long term, String votedFor, boolean lostData) {
        if (term != term() || !votedFor.equals(votedFor()) || lostData != lostData()) {
            ballot = new Ballot(
                    ballot.owner(), Math.max(flushedSerial, syncedBallot.serial()) + 1, term, votedFor, lostData);
        }
    }

    private void testify() {
        if (admitted) {
            witness.write(syncedBallot, syncedIndex, log.termAt(syncedIndex), releasedInTerm);
        }
    }
}
