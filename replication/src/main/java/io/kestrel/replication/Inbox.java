package io.kestrel.replication;

import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Passes each peer's message to the role or the part of the replica that it is for. */
final class Inbox {
    private final Replica replica;
    private final Voter voter;
    private final Map<Link, String> callers = new HashMap<>();

    Inbox(Replica replica) {
        this.replica = replica;
        this.voter = new Voter(replica);
    }

    /** Takes a frame from a link that a peer opened. */
    void onFrame(Link link, DirectBuffer frame) {
        PeerMessage message = PeerMessage.CODEC.decode(frame);
        String from = callers.get(link);
        if (from != null) {
            onMessage(from, link, message);
        } else if (message instanceof PeerMessage.Hello hello
                && hello.group().equals(replica.settings.groupStamp())
                && hello.to().equals(replica.name())) {
            callers.put(link, hello.from().name());
            replica.peers.locate(hello.from());
        } else {
            throw new MalformedException("this is " + replica.name() + " of " + replica.settings.groupStamp()
                    + ", which the caller did not greet");
        }
    }

    void onClose(Link link) {
        if (callers.remove(link) != null && replica.role() instanceof Follower follower) {
            follower.onClose(link);
        }
    }

    void onMessage(String from, Link link, PeerMessage message) {
        if (replica.isStopping()) {
            return;
        }
        if (message instanceof PeerMessage.Append append) {
            if (accept(link, append.term())) {
                ((Follower) replica.role()).onAppend(from, link, append);
            }
        } else if (message instanceof PeerMessage.Commit commit) {
            if (commit.term() == replica.term() && replica.role() instanceof Follower follower) {
                follower.onCommit(commit.index());
            }
        } else if (message instanceof PeerMessage.Ack ack) {
            if (replica.observe(ack.term()) && replica.role() instanceof Leader leader) {
                leader.onAck(from, ack);
            }
        } else if (message instanceof PeerMessage.Fitness || message instanceof PeerMessage.Reach) {
            if (replica.role() instanceof Leader leader) {
                leader.onNews(from, message);
            }
        } else if (message instanceof PeerMessage.Mismatch mismatch) {
            if (replica.observe(mismatch.term()) && replica.role() instanceof Leader leader) {
                leader.onMismatch(from, mismatch);
            }
        } else if (message instanceof PeerMessage.AskVote ask) {
            voter.onAsk(from, link, ask);
        } else if (message instanceof PeerMessage.Vote vote) {
            replica.observe(vote.term());
            if (replica.role() instanceof Candidate candidate) {
                candidate.onVote(from, vote);
            }
        } else if (message instanceof PeerMessage.Digest digest) {
            replica.agreement.onPeerDigest(from, digest.index(), digest.digest());
        } else if (message instanceof PeerMessage.TakingSnapshot) {
            replica.compactor.turns.onPeerBusy();
        } else if (message instanceof PeerMessage.Ping ping) {
            if (!ping.isReply()) {
                replica.peers.reply(link, new PeerMessage.Ping(true));
            }
        } else if (message instanceof PeerMessage.AskTime ask) {
            replica.peers.reply(link, new PeerMessage.Time(ask.askedMs(), replica.platform.epochMillis()));
        } else if (message instanceof PeerMessage.Time time) {
            replica.clock.onTime(from, time);
        } else if (message instanceof PeerMessage.StillLeading still) {
            if (still.term() == replica.term() && still.isReply() && replica.role() instanceof Follower follower) {
                follower.onStillLeading();
            } else if (still.term() == replica.term() && replica.role() instanceof Leader) {
                replica.peers.reply(link, new PeerMessage.StillLeading(still.term(), true));
            }
        } else if (message instanceof PeerMessage.TakeOver takeOver) {
            if (takeOver.term() == replica.term()
                    && replica.role() instanceof Follower
                    && replica.candidacy.canStand(replica.platform.nanoTime())) {
                replica.campaign(true);
            }
        } else if (message instanceof PeerMessage.OfferSnapshot offer) {
            if (accept(link, offer.term())) {
                ((Follower) replica.role()).onOffer(from, link, offer);
            }
        } else {
            replica.installer.onMessage(link, message);
        }
    }

    /** Whether a message that claims to lead this term is to be followed. A stale leader is told so. */
    private boolean accept(Link link, long term) {
        if (!replica.observe(term)) {
            replica.peers.reply(link, new PeerMessage.Mismatch(replica.term(), -1, 0, 0));
            return false;
        }
        if (replica.role() instanceof Leader) {
            throw new IllegalStateException("term " + term + " has two leaders");
        }
        if (replica.role() instanceof Candidate) {
            replica.follow(replica.electionWaitNs());
        }
        return true;
    }
}
