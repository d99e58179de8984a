package io.kestrel.replication.raft;

import io.kestrel.platform.Link;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.digest.Agreement;
import io.kestrel.replication.log.Log;
import io.kestrel.replication.log.UsualTime;
import io.kestrel.replication.snapshot.Snapshot;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The leader's view of one follower, and the sending of its log to it. */
final class Progress {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int UNSYNCED_BYTES = 16 << 20;
    /** A spare rests for so many times what a sync takes it, or for a heartbeat if that is less. */
    private static final int REST_SYNCS = 16;

    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);

    final String name;
    long syncedIndex;
    long round;
    long heardNs;
    PeerMessage.Standing standing = new PeerMessage.Standing(0, false, false);

    PeerMessage.Fitness fitness = PeerMessage.Fitness.UNKNOWN;
    PeerMessage.@Nullable Reach reach;
    long reachNs;

    /** When it was last seen to be in no better zone than the leader, or to be worse off. */
    long unpreferredNs;

    /** For a recovering follower: the entry that it must hold to be admitted, or 0 until one is chosen. */
    long admitIndex;

    /** The incarnation that took part in this leader's unanimous election, or 0. */
    long vouched;

    /** Until every member has logged its move, the process that it displaces could still be elected. */
    boolean moving;

    /** Whether commits can do without it, and how slow it was taken to be for that. See {@link Spares}. */
    boolean spare;

    long rankNs;

    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Agreement agreement;
    private final Log log;
    private long sentIndex;
    private long attempt;
    /** The snapshot that it has loaded, and whose output it is still fetching; or 0. */
    private long restoredIndex;

    private long toldCommitIndex;
    private long toldDigestIndex;
    private final UsualTime usual = new UsualTime();

    /** How much it has been asked to sync, when that last was the whole log, and when it was last asked at all. */
    private long askedIndex;

    private long askedNs;
    private long lastAskedNs;

    /** The request that is being timed, or 0, and when it was made. */
    private long timedIndex;

    private long timedNs;

    /** The time that it last gave by its own clock, or 0, and when that arrived. */
    private long stampNs;

    private long stampHeardNs;

    /** Where sending last started afresh. Until the follower acknowledges more, its window counts from here. */
    private long windowStart;

    /** Where its log was last found to end. A new link says nothing about that. */
    private long foundIndex;

    Progress(
            ReplicaSettings settings,
            History history,
            Peers peers,
            Agreement agreement,
            String name,
            long sentIndex,
            long heardNs) {
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.agreement = agreement;
        this.log = history.log;
        this.name = name;
        this.sentIndex = sentIndex;
        this.windowStart = sentIndex;
        this.foundIndex = sentIndex;
        this.heardNs = heardNs;
        this.askedIndex = sentIndex;
        this.askedNs = heardNs;
        this.unpreferredNs = heardNs;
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

    /** Whether the next commit, and the release that follows it, could count on it. */
    boolean canCommit() {
        return standing.admitted()
                && history.counts(name)
                && peers.link(name) != null
                && !needsSnapshot()
                && fitness.backlogNs() <= settings.heartbeatNs()
                && log.bytesAfter(syncedIndex) - log.bytesAfter(history.commitIndex()) <= 2 * BATCH_BYTES;
    }

    /** Whether it has been asked to sync something, and has not said that it has. */
    boolean owes() {
        return timedIndex != 0;
    }

    /** For how long. */
    long owedNs(long nowNs) {
        return owes() ? nowNs - timedNs : 0;
    }

    /** How long it usually takes to acknowledge new entries. */
    long usualNs() {
        return usual.ns();
    }

    /** The index after which it needs the leader's log. */
    long neededAfter() {
        if (hasLoadedSnapshot()) {
            return restoredIndex;
        }
        if (!needsSnapshot()) {
            return Math.max(log.baseIndex(), Math.max(syncedIndex, foundIndex));
        }
        return isContinued(fitness.fetchingIndex())
                ? fitness.fetchingIndex()
                : history.snapshots.valid().index();
    }

    boolean isWorthKeepingFor(long nowNs) {
        return nowNs - heardNs < 4 * settings.stuckDiskNs();
    }

    /** Whether it has yet to get a snapshot, or the output that goes with one. */
    boolean isRebuilding() {
        return needsSnapshot() || hasLoadedSnapshot();
    }

    boolean isFetching() {
        return needsSnapshot() && !hasLoadedSnapshot();
    }

    private boolean hasLoadedSnapshot() {
        return isContinued(restoredIndex);
    }

    /** Only a snapshot that this leader's log continues is of any use. It may be an earlier leader's. */
    private boolean isContinued(long snapshotIndex) {
        return snapshotIndex > 0 && snapshotIndex >= log.baseIndex();
    }

    void onAck(PeerMessage.Ack ack, long nowNs) {
        if (ack.follower().incarnation() != standing.incarnation()) {
            syncedIndex = 0;
            admitIndex = 0;
            fitness = PeerMessage.Fitness.UNKNOWN;
            reach = null;
        }
        standing = ack.follower();
        restoredIndex = ack.restoredIndex();
        heardNs = nowNs;
        if (ack.sentNs() != 0) {
            stampNs = ack.sentNs();
            stampHeardNs = nowNs;
        }
        round = Math.max(round, ack.round());
        syncedIndex = Math.max(syncedIndex, Math.min(ack.syncedIndex(), log.lastIndex()));
        sentIndex = Math.max(sentIndex, syncedIndex);
        askedIndex = Math.max(askedIndex, syncedIndex);
        if (timedIndex != 0 && timedIndex <= syncedIndex) {
            usual.record(nowNs - timedNs);
            timedIndex = askedIndex > syncedIndex ? askedIndex : 0;
            timedNs = lastAskedNs;
        }
    }

    void onMismatch(PeerMessage.Mismatch mismatch) {
        if (mismatch.attempt() == attempt) {
            attempt++;
            sentIndex = log.lastNotAbove(mismatch.index(), mismatch.indexTerm());
            syncedIndex = Math.max(0, Math.min(syncedIndex, sentIndex));
            forgetAsking();
            windowStart = sentIndex;
            foundIndex = sentIndex;
        }
    }

    /** Whatever was on the old link may be lost, so the next heartbeat finds out where the follower is. */
    void onConnected() {
        // It may have rebooted, and have another clock.
        stampNs = 0;
        attempt++;
        sentIndex = log.lastIndex();
        windowStart = sentIndex;
        forgetAsking();
    }

    /**
     * Sends what the follower lacks, as far as its link and its disk keep up. Returns whether more could go.
     *
     * @param serves whether it has readers, and so gets its entries at once even while it need not sync them
     */
    boolean sendEntries(long leaderRound, boolean newEntries, boolean serves, long nowNs) {
        Link link = peers.link(name);
        if (link == null || needsSnapshot() || askedIndex == log.lastIndex()) {
            return false;
        }
        boolean resting = isResting(newEntries, nowNs);
        boolean sends = sentIndex < log.lastIndex()
                && !isGathering(nowNs)
                && (serves || !resting)
                && link.queuedBytes() <= BATCH_BYTES
                && log.position(sentIndex) - log.position(Math.max(syncedIndex, windowStart)) <= UNSYNCED_BYTES;
        if (sends) {
            Log.Slice slice = log.sliceAfter(sentIndex, log.lastIndex(), BATCH_BYTES);
            send(leaderRound, slice.salt(), slice.entries(), 0, resting);
            sentIndex = slice.lastIndex();
        } else if (!resting && askedIndex < sentIndex) {
            send(leaderRound, 0, NOTHING, PeerMessage.Append.UNPROVED, false);
        }
        if (!resting && askedIndex < sentIndex) {
            onAsked(nowNs);
        }
        return sends && sentIndex < log.lastIndex();
    }

    /** One that {@code serves} readers is also told of a digest that comes after its commit, since its own release waits for that. */
    void sendCommit(boolean serves) {
        long digestIndex = agreement.indexShownTo(name);
        boolean awaitsDigest = toldDigestIndex < Math.min(digestIndex, history.commitIndex());
        if (toldCommitIndex < Math.min(sentIndex, history.commitIndex())
                || (serves && awaitsDigest && digestIndex <= sentIndex)) {
            toldCommitIndex = history.commitIndex();
            toldDigestIndex = digestIndex;
            peers.tell(
                    name,
                    new PeerMessage.Commit(
                            history.term(),
                            toldCommitIndex,
                            digestIndex,
                            agreement.trail.digestAt(digestIndex),
                            agreement.vouchesTo(name)));
        }
    }

    void sendHeartbeat(long leaderRound, Lag.@Nullable Horizon proved) {
        if (needsSnapshot()) {
            Snapshot snapshot = history.snapshots.valid();
            peers.ask(
                    name,
                    new PeerMessage.OfferSnapshot(
                            history.term(),
                            leaderRound,
                            snapshot.id(),
                            snapshot.index(),
                            snapshot.term(),
                            log.baseIndex(),
                            settings.pieceBytes()));
        } else {
            // Its stamp was made before it arrived, so this errs towards the past.
            send(
                    leaderRound,
                    0,
                    NOTHING,
                    proved == null || stampNs == 0
                            ? PeerMessage.Append.UNPROVED
                            : stampNs - Math.max(0, stampHeardNs - proved.asOfNs()),
                    askedIndex < sentIndex);
        }
    }

    /** Such a member has no time to rest in. If it did, a commit that came to need it would wait for it twice over. */
    private boolean isSlow() {
        return usual.ns() >= settings.heartbeatNs() / 2;
    }

    /** A frame for each entry would only make a slow spare slower, so it gets a few for each of its syncs. */
    private boolean isGathering(long nowNs) {
        return spare
                && isSlow()
                && nowNs - lastAskedNs < Math.min(usual.ns() / 4, settings.heartbeatNs())
                && log.bytesAfter(sentIndex) < BATCH_BYTES;
    }

    /** A rest ends with new entries if they come soon, so that the spare is timed beside the others. */
    private boolean isResting(boolean newEntries, long nowNs) {
        long restNs = Math.min(settings.heartbeatNs(), REST_SYNCS * usual.ns());
        return spare
                && !isSlow()
                && nowNs - askedNs < (newEntries ? restNs : 2 * restNs)
                && log.bytesAfter(askedIndex) < BATCH_BYTES;
    }

    private void onAsked(long nowNs) {
        if (timedIndex == 0) {
            timedIndex = sentIndex;
            timedNs = nowNs;
        }
        askedIndex = sentIndex;
        lastAskedNs = nowNs;
        // What is left over follows at once.
        askedNs = sentIndex == log.lastIndex() ? nowNs : askedNs;
    }

    private void forgetAsking() {
        askedIndex = sentIndex;
        timedIndex = 0;
    }

    private boolean needsSnapshot() {
        return sentIndex < log.baseIndex();
    }

    private void send(long leaderRound, int salt, DirectBuffer entries, long asOfNs, boolean unhurried) {
        long commitIndex = history.commitIndex();
        toldCommitIndex = commitIndex;
        toldDigestIndex = agreement.indexShownTo(name);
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
                        toldDigestIndex,
                        agreement.trail.digestAt(toldDigestIndex),
                        unhurried,
                        agreement.vouchesTo(name),
                        history.rebuild.saidIndex()));
    }
}
