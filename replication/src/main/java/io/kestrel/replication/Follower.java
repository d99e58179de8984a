package io.kestrel.replication;

import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import org.jspecify.annotations.Nullable;

/** Copies a leader's log, and notices when the leader is gone. */
final class Follower implements Role {
    private final Replica replica;
    private final Store store;
    private final Log log;
    private final Entry entry = new Entry();
    private String leader = "";
    private @Nullable Link link;
    private long heardNs;
    private long campaignNs;
    private boolean deferred;
    private long nextAskNs;

    /** How often the leader has answered on this node's link since it was last heard on its own. */
    private int sideAnswers;

    /** How much of the log is known to equal this term's leader's. */
    private long verifiedIndex;

    private long round;
    private long ackedIndex;
    private boolean ackDue;
    private boolean admitting;

    Follower(Replica replica, long waitNs) {
        this.replica = replica;
        this.store = replica.store;
        this.log = replica.log;
        this.campaignNs = replica.platform.nanoTime() + waitNs;
    }

    String leader() {
        return leader;
    }

    /** A little less than the timeout, so that the first to time out finds the others ready. */
    boolean hasLiveLeader(long nowNs) {
        return link != null && nowNs - heardNs < replica.settings.electionTimeoutNs() * 3 / 4;
    }

    /** Sends by the leader's link. */
    void reply(PeerMessage message) {
        if (link != null) {
            replica.peers.reply(link, message);
        }
    }

    void campaignAt(long timeNs) {
        campaignNs = timeNs;
    }

    /** Leaves another candidate time to win, but only once, in case it cannot. */
    void defer(long nowNs) {
        if (!deferred) {
            deferred = true;
            campaignNs = Math.max(campaignNs, nowNs + replica.settings.electionTimeoutNs() / 4);
        }
    }

    @Override
    public void forward(long nowNs) {
        long syncedIndex = Math.min(verifiedIndex, store.syncedIndex());
        if (link != null && (ackDue || syncedIndex > ackedIndex)) {
            ackedIndex = syncedIndex;
            replica.peers.reply(
                    link,
                    new PeerMessage.Ack(
                            store.term(), round, syncedIndex, replica.installer.restoredIndex(), replica.standing()));
            if (ackDue) {
                reply(replica.candidacy.fitness());
            }
            ackDue = false;
        }
    }

    @Override
    public void poll(long nowNs) {
        forward(nowNs);
        if (link != null && nowNs - nextAskNs >= 0) {
            nextAskNs = nowNs + 2 * replica.settings.heartbeatNs();
            replica.peers.tell(leader, new PeerMessage.StillLeading(store.term(), false));
        }
        if (nowNs - campaignNs >= 0) {
            replica.installer.abandon();
            if (replica.candidacy.shouldStand(nowNs)) {
                replica.campaign(false);
            }
        }
    }

    @Override
    public void onStall(long nowNs) {
        // Only once, so that a loop that is always slow still notices a lost leader.
        if (link != null) {
            defer(nowNs);
        }
    }

    void onClose(Link closed) {
        if (closed.equals(link)) {
            link = null;
            campaignNs = replica.platform.nanoTime() + turnNs();
        }
    }

    void onStillLeading() {
        if (link != null) {
            sideAnswers++;
            trustLeader();
        }
    }

    void onCommit(long index) {
        replica.applier.commit(Math.min(index, verifiedIndex));
    }

    void onOffer(String from, Link via, PeerMessage.OfferSnapshot offer) {
        hear(from, via, offer.round());
        ackDue = true;
        if (replica.installer.isReplacing()) {
            return;
        }
        if (offer.index() <= replica.applier.commitIndex() || log.has(offer.index(), offer.indexTerm())) {
            replica.installer.abandon();
            verifiedIndex = Math.max(verifiedIndex, offer.index());
        } else {
            replica.installer.onOffer(via, offer.id());
        }
    }

    void onAppend(String from, Link via, PeerMessage.Append append) {
        hear(from, via, append.round());
        ackDue |= append.entries().capacity() == 0;
        if (replica.installer.isReplacing()) {
            return;
        }
        if (append.prevIndex() >= log.baseIndex() && !log.has(append.prevIndex(), append.prevTerm())) {
            long index = Math.max(log.baseIndex(), log.lastNotAbove(append.prevIndex(), append.prevTerm()));
            replica.peers.reply(
                    via, new PeerMessage.Mismatch(store.term(), append.attempt(), index, log.termAt(index)));
            return;
        }
        replica.installer.abandon();
        verifiedIndex = Math.max(verifiedIndex, take(append));
        long commitIndex = Math.min(append.commitIndex(), verifiedIndex);
        replica.applier.commit(commitIndex);
        if (append.admit() == replica.incarnation
                && !admitting
                && !store.isAdmitted()
                && verifiedIndex >= append.admitIndex()) {
            admitting = true;
            replica.answerFrom(Math.min(commitIndex, append.admitIndex()));
            store.admit(from);
            store.whenSynced(() -> {
                ackDue = true;
                replica.platform.log("readmitted by " + from + " at entry " + append.admitIndex());
            });
        }
    }

    /** Returns the last index that now matches the leader's log. */
    private long take(PeerMessage.Append append) {
        long index = append.prevIndex();
        for (int at = 0; at < append.entries().capacity(); at += entry.size()) {
            if (!entry.wrap(append.entries(), at).isIntact(append.salt()) || entry.index() != index + 1) {
                throw new MalformedException("entry " + (index + 1) + " arrived damaged");
            }
            if (entry.index() > log.baseIndex() && !log.has(entry.index(), entry.term())) {
                if (entry.index() <= replica.applier.commitIndex()) {
                    // Only a deposed leader can send this, and only to a node that has forgotten the later term.
                    if (!store.isAdmitted()) {
                        return index;
                    }
                    throw new IllegalStateException(leader + " contradicts committed entry " + entry.index());
                }
                if (entry.index() <= log.lastIndex()) {
                    replica.cutAfter(index);
                }
                replica.append(entry.term(), entry.timeMs(), entry.type(), entry.payload());
            }
            index++;
        }
        return index;
    }

    private void hear(String from, Link via, long leaderRound) {
        if (!from.equals(leader)) {
            leader = from;
            replica.onLeaderFound();
            replica.installer.onLeaderFound();
            replica.platform.log("following " + from + " in term " + store.term());
        }
        // A leader that wakes from a pause may answer a few questions before its heartbeat arrives, but no more.
        if (sideAnswers > 5 && via.equals(link)) {
            replica.candidacy.onPacketLost();
        }
        link = via;
        round = Math.max(round, leaderRound);
        sideAnswers = 0;
        trustLeader();
        nextAskNs = heardNs + 3 * replica.settings.heartbeatNs();
    }

    private void trustLeader() {
        deferred = false;
        heardNs = replica.platform.nanoTime();
        campaignNs = heardNs + replica.settings.electionTimeoutNs() + turnNs();
    }

    /** Members stand in list order after the leader, which avoids both split votes and random waits. */
    private long turnNs() {
        Membership members = replica.membership;
        int turn = Math.floorMod(
                members.placeOf(replica.name()) - members.placeOf(leader) - 1,
                members.current().size());
        return (turn + (store.isAdmitted() ? 0 : 10)) * replica.settings.heartbeatNs()
                + replica.candidacy.reluctanceNs();
    }
}
