package io.kestrel.replication;

import io.kestrel.platform.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The leader's view of one follower, and the sending of its log to it. */
final class Progress {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int UNSYNCED_BYTES = 16 << 20;
    /** Under load a spare follower gets entries this often, which also bounds the cost of another's stall. */
    private static final long SPARE_EVERY_NS = 2_000_000;
    /** This many sends in a row are not yet load. */
    private static final int SPARE_BURST = 8;

    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);

    final String name;
    long syncedIndex;
    long round;
    long heardNs;
    PeerMessage.Standing standing = new PeerMessage.Standing(0, false, false);

    PeerMessage.Fitness fitness = PeerMessage.Fitness.UNKNOWN;
    PeerMessage.@Nullable Reach reach;
    long reachNs;

    /** For a recovering follower: the entry that it must hold to be admitted, or 0 until one is chosen. */
    long admitIndex;

    /** The incarnation that took part in this leader's unanimous election, or 0. */
    long vouched;

    /** Until every member has logged its move, the process that it displaces could still be elected. */
    boolean moving;

    /** Whether the last commit did without it. Larger batches then save it, the leader and a shared disk work. */
    boolean spare;

    private final Settings settings;
    private final History history;
    private final Peers peers;
    private final Trail trail;
    private final Log log;
    private long sentIndex;
    private long attempt;
    private long toldCommitIndex;
    private long spareTurnNs;
    /** The time that it last gave by its own clock, or 0, and when that arrived. */
    private long stampNs;

    private long stampHeardNs;

    /** Where sending last started afresh. Until the follower acknowledges more, its window counts from here. */
    private long windowStart;

    Progress(Settings settings, History history, Peers peers, Trail trail, String name, long sentIndex, long heardNs) {
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.trail = trail;
        this.log = history.log;
        this.name = name;
        this.sentIndex = sentIndex;
        this.windowStart = sentIndex;
        this.heardNs = heardNs;
        this.spareTurnNs = heardNs;
    }

    /** Whether its silence or its answers say anything about this leader's majority. */
    boolean counts() {
        return standing.admitted() || standing.incarnation() == vouched;
    }

    /**
     * Whether it is still in touch. A lost packet holds up its answers for 200 ms or more, so for a while its reports
     * on its own link count too.
     */
    boolean isHeard(long nowNs) {
        long timeoutNs = settings.electionTimeoutNs();
        return nowNs - heardNs < 3 * timeoutNs
                || (reach != null && nowNs - reachNs < 3 * timeoutNs && nowNs - heardNs < 8 * settings.patienceNs());
    }

    /** The index after which it needs the leader's log. */
    long neededAfter() {
        return needsSnapshot() ? history.snapshots.valid().index() : Math.max(syncedIndex, windowStart);
    }

    void onAck(PeerMessage.Ack ack, long nowNs) {
        if (ack.follower().incarnation() != standing.incarnation()) {
            syncedIndex = 0;
            admitIndex = 0;
            fitness = PeerMessage.Fitness.UNKNOWN;
            reach = null;
        }
        standing = ack.follower();
        heardNs = nowNs;
        if (ack.sentNs() != 0) {
            stampNs = ack.sentNs();
            stampHeardNs = nowNs;
        }
        round = Math.max(round, ack.round());
        syncedIndex = Math.max(syncedIndex, Math.min(ack.syncedIndex(), log.lastIndex()));
        sentIndex = Math.max(sentIndex, syncedIndex);
    }

    void onMismatch(PeerMessage.Mismatch mismatch) {
        if (mismatch.attempt() == attempt) {
            attempt++;
            sentIndex = log.lastNotAbove(mismatch.index(), mismatch.indexTerm());
            syncedIndex = Math.max(0, Math.min(syncedIndex, sentIndex));
            windowStart = sentIndex;
        }
    }

    /** Whatever was on the old link may be lost, so the next heartbeat finds out where the follower is. */
    void onConnected() {
        // It may have rebooted, and have another clock.
        stampNs = 0;
        attempt++;
        sentIndex = log.lastIndex();
        windowStart = sentIndex;
    }

    /** Sends what the follower lacks, as far as its link and its disk keep up. Returns whether more could go. */
    boolean sendEntries(long leaderRound, long nowNs) {
        Link link = peers.link(name);
        if (link == null
                || needsSnapshot()
                || sentIndex == log.lastIndex()
                || (isResting(nowNs) && log.bytesAfter(sentIndex) < BATCH_BYTES)
                || link.queuedBytes() > BATCH_BYTES
                || log.position(sentIndex) - log.position(Math.max(syncedIndex, windowStart)) > UNSYNCED_BYTES) {
            return false;
        }
        Log.Slice slice = log.sliceAfter(sentIndex, log.lastIndex(), BATCH_BYTES);
        send(leaderRound, slice.salt(), slice.entries(), 0);
        sentIndex = slice.lastIndex();
        takeTurn(nowNs);
        return sentIndex < log.lastIndex();
    }

    void sendCommit(long nowNs) {
        if (toldCommitIndex < sentIndex && !isResting(nowNs)) {
            toldCommitIndex = history.commitIndex();
            peers.tell(
                    name,
                    new PeerMessage.Commit(history.term(), toldCommitIndex, trail.lastIndex(), trail.lastDigest()));
        }
    }

    void sendHeartbeat(long leaderRound, Lag.@Nullable Horizon proved) {
        if (needsSnapshot()) {
            Snapshot snapshot = history.snapshots.valid();
            peers.ask(
                    name,
                    new PeerMessage.OfferSnapshot(
                            history.term(), leaderRound, snapshot.id(), snapshot.index(), snapshot.term()));
        } else {
            // Its stamp was made before it arrived, so this errs towards the past.
            send(
                    leaderRound,
                    0,
                    NOTHING,
                    proved == null || stampNs == 0
                            ? PeerMessage.Append.UNPROVED
                            : stampNs - Math.max(0, stampHeardNs - proved.asOfNs()));
        }
    }

    private boolean isResting(long nowNs) {
        return spare && nowNs - spareTurnNs < 0;
    }

    private void takeTurn(long nowNs) {
        spareTurnNs =
                nowNs + Math.min(0, Math.max(spareTurnNs - nowNs, -SPARE_BURST * SPARE_EVERY_NS)) + SPARE_EVERY_NS;
    }

    private boolean needsSnapshot() {
        return sentIndex < log.baseIndex();
    }

    private void send(long leaderRound, int salt, DirectBuffer entries, long asOfNs) {
        long commitIndex = history.commitIndex();
        toldCommitIndex = commitIndex;
        // The entry was made after the follower started, and committed without it: so no vote or acknowledgement that
        // it has forgotten can still matter. A unanimous election proves the same.
        boolean admit = admitIndex > 0 && (commitIndex >= admitIndex || (standing.incarnation() == vouched && !moving));
        peers.ask(
                name,
                new PeerMessage.Append(
                        history.term(),
                        sentIndex,
                        log.termAt(sentIndex),
                        commitIndex,
                        leaderRound,
                        attempt,
                        admit ? standing.incarnation() : 0,
                        admitIndex,
                        salt,
                        entries,
                        asOfNs,
                        trail.lastIndex(),
                        trail.lastDigest()));
    }
}
