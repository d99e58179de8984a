package io.kestrel.replication.raft;

import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.log.Store;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers candidates. A recovering node answers too, but says that it is one, and then counts only among all. */
final class Voter {
    private record Question(Member from, Link link, PeerMessage.AskVote ask, boolean ruledOut, long heardNs) {}

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Candidacy candidacy;
    private final Roles roles;
    private final Store store;
    private long grantedCampaign;
    private @Nullable Question lastPreVote;

    Voter(Platform platform, ReplicaSettings settings, History history, Peers peers, Candidacy candidacy, Roles roles) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.candidacy = candidacy;
        this.roles = roles;
        this.store = history.store;
    }

    /** A log that is {@code ruledOut} by the {@link CommittedChanges} counts as worse than any, however it ends. */
    void onAsk(Member candidate, Link link, PeerMessage.AskVote ask, boolean ruledOut) {
        if (ask.term() == Absentees.ONLY_ASKING || history.proofs.showFork(ask.term()) || (ruledOut && !ask.pre())) {
            reply(link, ask, false, List.of());
            return;
        }
        String from = candidate.name();
        int logOrder = ruledOut ? -1 : ask.compareLog(history.log.lastTerm(), history.log.lastIndex());
        if (ask.pre()) {
            lastPreVote = new Question(candidate, link, ask, ruledOut, platform.nanoTime());
            Optional<Member> rival = history.membership.rivalOf(candidate).filter(member -> logOrder < 0);

            reply(
                    link,
                    ask,
                    fitsFile(candidate, ask) && preVote(from, ask, logOrder),
                    rival.stream().toList());
            return;
        }
        roles.observe(ask.term());
        // Two processes may stand under one name, so a vote is for one campaign.
        boolean free = store.votedFor().isEmpty() || grantedCampaign == ask.campaign();
        if (ask.term() < store.term() || !free || logOrder < 0) {
            reply(link, ask, false, List.of());
        } else if (grantedCampaign != ask.campaign()) {
            grantedCampaign = ask.campaign();
            roles.noteElection(ask.byAll());
            store.vote(ask.term(), from);
            if (roles.current() instanceof Follower follower) {
                follower.campaignAt(platform.nanoTime() + roles.electionWaitNs());
            }
            store.whenSynced(() -> reply(link, ask, ask.term() == store.term(), List.of()));
        }
    }

    /** A member that saw the leader go a moment sooner has been refused, and need not wait to ask again. */
    void onLeaderLost() {
        Question last = lastPreVote;
        if (last != null && platform.nanoTime() - last.heardNs < settings.heartbeatNs()) {
            onAsk(last.from, last.link, last.ask, last.ruledOut);
        }
    }

    /** An election by all needs every pre-vote, so the vote itself is not checked. */
    private boolean fitsFile(Member candidate, PeerMessage.AskVote ask) {
        if (roles.absentees.isJustFormatted() && !settings.members().contains(candidate)) {
            return false;
        }
        return roles.absentees
                .awaited(ask.electorate(), ask.lastTerm(), ask.lastIndex())
                .isEmpty();
    }

    private boolean preVote(String from, PeerMessage.AskVote ask, int logOrder) {
        long nowNs = platform.nanoTime();
        Role role = roles.current();
        if (role instanceof Leader
                || (role instanceof Follower follower && follower.hasLiveLeader(nowNs))
                || history.isDiskStuck(nowNs)) {
            return false;
        }
        boolean granted = ask.term() > store.term() && logOrder >= 0;
        if (logOrder < 0) {
            candidacy.onRivalRefused(ask.lastIndex(), nowNs);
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
                && (logOrder > 0 || from.compareTo(settings.name()) < 0)
                && platform.random().nextInt(8) > 0) {
            // One of two rivals gives way, or they would split the vote. Not always, as the other may be unable to win.
            roles.follow(settings.electionTimeoutNs() / 4);
        }
        return granted;
    }

    private void reply(Link link, PeerMessage.AskVote ask, boolean granted, List<Member> rival) {
        peers.reply(
                link,
                new PeerMessage.Vote(
                        store.term(),
                        ask.pre(),
                        ask.campaign(),
                        granted,
                        history.standing(),
                        rival,
                        List.of(new PeerMessage.LogEnd(history.log.lastTerm(), history.log.lastIndex())),
                        candidacy.isReplaying(),
                        List.of(candidacy.asPupil())));
    }
}
