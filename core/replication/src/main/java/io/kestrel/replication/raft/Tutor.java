package io.kestrel.replication.raft;

import io.kestrel.platform.Link;
import io.kestrel.protocol.Eras;
import io.kestrel.replication.log.Log;
import io.kestrel.replication.snapshot.Snapshot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Brings a candidate's voters up to date before the election, so that its winner can serve at once. It sends only what is
 * committed, which every later leader has too, and so needs no term of its own.
 */
final class Tutor {
    private static final int LESSON_BYTES = 64 << 10;
    private static final int LESSONS_AT_ONCE = 32;

    private final History history;
    private final Peers peers;
    private final Applier applier;
    private final Log log;

    /** By voter, the commit index of each that lags, and the one that it had at its last lessons. */
    private final Map<String, Long> lagging = new LinkedHashMap<>();

    private final Map<String, Long> taught = new HashMap<>();

    Tutor(History history, Peers peers, Applier applier) {
        this.history = history;
        this.peers = peers;
        this.applier = applier;
        this.log = history.log;
    }

    /** Returns whether the voter has yet to get or apply much that this node can give it. */
    boolean examine(String voter, PeerMessage.Vote vote) {
        lagging.remove(voter);
        for (PeerMessage.Pupil pupil : vote.pupil()) {
            if (isOfThisEra(log.lastTerm())
                    && (pupil.commitIndex() == 0
                            || isOfThisEra(vote.logEnd().get(0).term()))
                    && lags(pupil)) {
                lagging.put(voter, pupil.commitIndex());
            }
        }
        return lagging.containsKey(voter);
    }

    /** Returns whether it sent anything. */
    boolean teach() {
        boolean sent = false;
        for (String voter : lagging.keySet()) {
            Long commitIndex = lagging.get(voter);
            Link link = peers.link(voter);
            if (link != null
                    && link.queuedBytes() <= LESSON_BYTES
                    && !commitIndex.equals(taught.put(voter, commitIndex))) {
                sendAfter(commitIndex, link);
                sent = true;
            }
        }
        return sent;
    }

    /** A forced admission may have given up what an earlier era committed. Only a leader can sort that out. */
    private boolean isOfThisEra(long term) {
        return Eras.of(term) == Eras.of(history.term());
    }

    private boolean lags(PeerMessage.Pupil pupil) {
        if (pupil.installing()) {
            return pupil.commitIndex() <= applier.releasedIndex();
        }
        return pupil.commitIndex() < log.baseIndex()
                || log.bytesAfter(pupil.appliedIndex()) - log.bytesAfter(history.commitIndex())
                        > Math.min(LESSON_BYTES, applier.quickBytes());
    }

    private void sendAfter(long commitIndex, Link link) {
        if (commitIndex < log.baseIndex()) {
            Snapshot snapshot = history.snapshots.valid();
            peers.reply(
                    link,
                    new PeerMessage.CommittedSnapshot(
                            history.term(),
                            snapshot.id(),
                            snapshot.index(),
                            snapshot.term(),
                            history.snapshots.pieceBytes()));
            return;
        }
        long index = commitIndex;
        for (int sent = 0; sent < LESSONS_AT_ONCE && index < history.commitIndex(); sent++) {
            Log.Slice slice = log.sliceAfter(index, history.commitIndex(), LESSON_BYTES);
            peers.reply(
                    link,
                    new PeerMessage.CommittedEntries(
                            history.term(), index, log.termAt(index), slice.salt(), slice.entries()));
            index = slice.lastIndex();
        }
    }
}
