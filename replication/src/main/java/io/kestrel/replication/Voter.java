package io.kestrel.replication;

import io.kestrel.platform.Link;

/** Answers candidates. A recovering node answers too, but says that it is one, and then counts only among all. */
final class Voter {
    private final Replica replica;
    private final Store store;
    private long grantedCampaign;

    Voter(Replica replica) {
        this.replica = replica;
        this.store = replica.store;
    }

    void onAsk(String from, Link link, PeerMessage.AskVote ask) {
        int logOrder = ask.lastTerm() != replica.log.lastTerm()
                ? Long.compare(ask.lastTerm(), replica.log.lastTerm())
                : Long.compare(ask.lastIndex(), replica.log.lastIndex());
        if (ask.pre()) {
            reply(link, ask, preVote(from, ask, logOrder));
            return;
        }
        replica.observe(ask.term());
        boolean free = store.votedFor().isEmpty() || store.votedFor().equals(from);
        if (ask.term() < store.term() || !free || logOrder < 0) {
            reply(link, ask, false);
        } else if (grantedCampaign != ask.campaign()) {
            grantedCampaign = ask.campaign();
            store.vote(ask.term(), from);
            if (replica.role() instanceof Follower follower) {
                follower.campaignAt(replica.platform.nanoTime() + replica.electionWaitNs());
            }
            store.whenSynced(() -> reply(link, ask, ask.term() == store.term()));
        }
    }

    private boolean preVote(String from, PeerMessage.AskVote ask, int logOrder) {
        long nowNs = replica.platform.nanoTime();
        Role role = replica.role();
        if (role instanceof Leader
                || (role instanceof Follower follower && follower.hasLiveLeader(nowNs))
                || replica.isDiskStuck(nowNs)) {
            return false;
        }
        boolean granted = ask.term() > store.term() && logOrder >= 0;
        if (logOrder < 0) {
            replica.candidacy.onRivalRefused(ask.lastIndex(), nowNs);
        }
        if (role instanceof Follower follower) {
            if (granted) {
                follower.defer(nowNs);
            } else if (logOrder < 0 && !follower.leader().isEmpty()) {
                // The leader is gone, and this node has the better log: it need not wait for its turn.
                follower.campaignAt(nowNs);
            }
        } else if (granted
                && role instanceof Candidate candidate
                && candidate.isPreVoting()
                && (logOrder > 0 || from.compareTo(replica.name()) < 0)
                && replica.platform.random().nextInt(8) > 0) {
            // One of two rivals gives way, or they would split the vote. Not always, as the other may be unable to win.
            replica.follow(replica.settings.electionTimeoutNs() / 4);
        }
        return granted;
    }

    private void reply(Link link, PeerMessage.AskVote ask, boolean granted) {
        replica.peers.reply(
                link, new PeerMessage.Vote(store.term(), ask.pre(), ask.campaign(), granted, replica.standing()));
    }
}
