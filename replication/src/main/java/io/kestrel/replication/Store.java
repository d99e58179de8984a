package io.kestrel.replication;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.metrics.Durations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The log and the ballot, and how much of them is on disk. Nothing is promised to a peer before it is. */
final class Store {
    private record Piece(String file, boolean first, ByteBuffer bytes) {}

    final Log log;
    final Durations syncTimes = new Durations();

    private final Platform platform;
    private final Disk disk;
    private final Worker worker;
    private final Witness witness;
    private final Slots slots;
    private List<Runnable> waiting = new ArrayList<>();

    private Ballot ballot;
    private Ballot syncedBallot;
    private boolean admitted;
    private long syncedIndex;
    private long syncedSerial;

    /** The serial of the last ballot handed to the disk. The next one goes to the other slot. */
    private long flushedSerial = -1;

    private boolean syncing;
    private long syncingIndex;
    private long syncStartNs;
    private long usualSyncNs;
    private long lastSyncNs;

    /** Used only by the worker. */
    private Disk.@Nullable Appender openFile;

    Store(Platform platform, Disk disk, Witness witness, Slots slots, Log log, Ballot ballot, boolean admitted) {
        this.platform = platform;
        this.disk = disk;
        this.worker = platform.urgentWorker("log");
        this.witness = witness;
        this.slots = slots;
        this.log = log;
        this.ballot = ballot;
        this.syncedBallot = ballot;
        this.admitted = admitted;
        this.syncedIndex = log.lastIndex();
        testify();
    }

    long term() {
        return ballot.term();
    }

    String votedFor() {
        return ballot.votedFor();
    }

    boolean lostData() {
        return ballot.lostData();
    }

    /** Whether this node has provably forgotten nothing, so that its votes and acknowledgements count. */
    boolean isAdmitted() {
        return admitted;
    }

    long syncedIndex() {
        return syncedIndex;
    }

    /** How long the sync in progress has taken. */
    long syncAgeNs(long nowNs) {
        return syncing ? nowNs - syncStartNs : 0;
    }

    /** A moving mean of finished syncs, in which one stall counts for little. */
    long usualSyncNs() {
        return usualSyncNs;
    }

    /** The mean takes several syncs to rise, and a disk that has just become slow must not pass for a quick one. */
    long worstRecentSyncNs(long nowNs) {
        return Math.max(usualSyncNs, Math.max(lastSyncNs, syncAgeNs(nowNs)));
    }

    void vote(long term, String votedFor) {
        change(term, votedFor, ballot.lostData());
    }

    /** Admits the node once it has durably given away its vote in this term, which it may have cast and forgotten. */
    void admit(String leader) {
        change(term(), votedFor().isEmpty() ? leader : votedFor(), false);
        whenSynced(() -> {
            admitted = true;
            testify();
        });
    }

    /** Runs an action once everything so far is on disk. */
    void whenSynced(Runnable action) {
        waiting.add(action);
    }

    long append(long term, long timeMs, int type, DirectBuffer payload) {
        return log.append(term, timeMs, type, syncedIndex, payload);
    }

    void cutAfter(long index) {
        log.cutAfter(index);
        syncedIndex = Math.min(syncedIndex, index);
        syncingIndex = Math.min(syncingIndex, index);
        testify();
    }

    /** Goes on after a snapshot that is already on disk. */
    void restartAfter(long index, long term) {
        log.restartAfter(index, term);
        syncedIndex = index;
        syncingIndex = index;
        testify();
    }

    void compactThrough(long index, long keptBytes) {
        log.compactThrough(Math.min(index, syncedIndex), syncedSerial, keptBytes);
    }

    private static final java.util.function.LongSupplier ACK = io.kestrel.platform.Knobs.of("ack", 0);
private static final java.util.function.LongSupplier EAGER = io.kestrel.platform.Knobs.of("eager", 0);
java.util.function.LongFunction<Runnable> acks = i -> null; long ackedByWorker; int inFlight;
record Batch(Ballot ballot, List<Piece> pieces, Runnable ack) {}
final java.util.Queue<Batch> queued = new java.util.concurrent.ConcurrentLinkedQueue<>();
private void drain() throws IOException { List<Piece> all = new ArrayList<>(); Ballot b = null; Runnable ack = null;
 for (Batch x; (x = queued.poll()) != null;) { b = x.ballot != null ? x.ballot : b; ack = x.ack != null ? x.ack : ack;
  for (Piece p : x.pieces) { Piece l = all.isEmpty() ? null : all.get(all.size() - 1);
   if (l != null && !p.first) all.set(all.size() - 1, new Piece(l.file, l.first, ByteBuffer.allocate(l.bytes.remaining() + p.bytes.remaining()).put(l.bytes).put(p.bytes).flip())); else all.add(p); } }
 write(b, all); if (ack != null) ack.run(); }
/** Starts a sync of whatever has arrived, unless one is under way. */
    void flush() {
        slots.poll(platform.nanoTime());
        if ((syncing && (EAGER.getAsLong() == 0 || log.isFlushed() || !ballot.equals(syncedBallot) || !waiting.isEmpty())) || (log.isFlushed() && ballot.equals(syncedBallot) && waiting.isEmpty())) {
            return;
        }
        List<Piece> pieces = new ArrayList<>(1);
        long serial = syncedSerial;
        for (Segment segment : log.unflushed()) {
            if (segment.flushed < segment.filled) {
                ByteBuffer bytes = segment.slot.memory().slice(segment.flushed, segment.filled - segment.flushed);
                pieces.add(new Piece(segment.slot.file(), segment.flushed == 0, bytes));
                segment.flushed = segment.filled;
            }
            serial = segment.header.serial();
        }
        Ballot next = ballot;
        boolean newBallot = !next.equals(syncedBallot);
        long nextSerial = serial;
        List<Runnable> actions = waiting.isEmpty() ? List.of() : waiting;
        if (!actions.isEmpty()) {
            waiting = new ArrayList<>();
        }
        syncing = true;
        syncingIndex = log.lastIndex();
        syncStartNs = platform.nanoTime();
        flushedSerial = next.serial(); long ti = syncingIndex;io.kestrel.platform.Trace.at(4, ti);
        Runnable ack = ACK.getAsLong() == 1 && !io.kestrel.platform.Knobs.leading ? acks.apply(ti) : null; if (ack != null) ackedByWorker = ti; inFlight++;
queued.add(new Batch(newBallot ? next : null, pieces, ack));
worker.run(() -> {io.kestrel.platform.Trace.at(5, ti); drain();io.kestrel.platform.Trace.at(6, ti);}, () -> {
            syncing = --inFlight > 0;
            long tookNs = platform.nanoTime() - syncStartNs;
            syncTimes.record(tookNs);
            lastSyncNs = tookNs;
            usualSyncNs += (Math.min(tookNs, 4 * usualSyncNs + 1_000_000) - usualSyncNs) / 4;
            syncedBallot = next;io.kestrel.platform.Trace.at(7, ti);
            syncedIndex = Math.min(ti, syncingIndex);
            syncedSerial = nextSerial;
            testify();
            actions.forEach(Runnable::run);
        });
    }

    private void change(long term, String votedFor, boolean lostData) {
        if (term != term() || !votedFor.equals(votedFor()) || lostData != lostData()) {
            ballot = new Ballot(
                    ballot.owner(), Math.max(flushedSerial, syncedBallot.serial()) + 1, term, votedFor, lostData);
        }
    }

    private void testify() {
        if (admitted) {
            witness.write(syncedBallot, syncedIndex, log.termAt(syncedIndex));
        }
    }

    private void write(@Nullable Ballot newBallot, List<Piece> pieces) throws IOException {
        try {
            if (newBallot != null) {
                newBallot.write(disk);
            }
            for (Piece piece : pieces) {
                if (piece.first) {
                    if (openFile != null) {
                        openFile.close();
                    }
                    openFile = disk.createLog(piece.file);
                }
                requireNonNull(openFile).append(piece.bytes);
                if (piece.first) {
                    disk.syncFolder();
                }
            }
        } catch (IOException e) {
            // The page cache may now show bytes that the disk does not hold.
            witness.withdraw();
            throw e;
        }
    }
}
