package io.kestrel.replication.raft;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.digest.Agreement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Passes each peer's message to the role or the part of the replica that it is for. */
public final class PeerInbox {
    private record Caller(Member process, long pair, Lineage lineage) {}

    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Agreement agreement;
    private final SecondOpinions opinions;
    private final GroupClock clock;
    private final GroupTick tick;
    private final Turns turns;
    private final Installer installer;
    private final Roles roles;
    private final Voter voter;
    private final Map<Link, Caller> callers = new LinkedHashMap<>();
    private boolean stopped;

    PeerInbox(
            ReplicaSettings settings,
            History history,
            Peers peers,
            Agreement agreement,
            SecondOpinions opinions,
            GroupClock clock,
            GroupTick tick,
            Turns turns,
            Installer installer,
            Voter voter,
            Roles roles) {
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.agreement = agreement;
        this.opinions = opinions;
        this.clock = clock;
        this.tick = tick;
        this.turns = turns;
        this.installer = installer;
        this.roles = roles;
        this.voter = voter;
    }

    /** Takes a frame from a link that a peer opened. */
    public void onFrame(Link link, DirectBuffer frame) {
        PeerMessage message = PeerMessage.CODEC.decode(frame);
        Caller from = callers.get(link);
        if (from != null) {
            if (message instanceof PeerMessage.Hello again) {
                callers.put(link, new Caller(from.process, from.pair, again.lineage()));
            }
            onMessage(from.process, link, message);
        } else if (message instanceof PeerMessage.Hello hello
                && hello.group().equals(settings.groupStamp())
                && hello.to().equals(settings.name())) {
            callers.put(link, new Caller(hello.from(), hello.pair(), hello.lineage()));
            roles.onProofs(hello.proofs());
            peers.onGreeting(link, hello);
        } else {
            throw new MalformedException(
                    "this is " + settings.name() + " of " + settings.groupStamp() + ", which the caller did not greet");
        }
    }

    /** A link ends with its lifeline. Closing it keeps a dead leader's last frames from passing for signs of life. */
    public void onClose(Link link) {
        Caller gone = callers.get(link);
        if (gone == null) {
            return;
        }
        for (Link each : List.copyOf(callers.keySet())) {
            if (requireNonNull(callers.get(each)).pair == gone.pair) {
                callers.remove(each);
                each.close();
                installer.onClose(each);
                if (roles.current() instanceof Follower follower && follower.onClose(each) && !stopped) {
                    voter.onLeaderLost();
                }
            }
        }
    }

    /** From now on, messages are dropped. */
    void stop() {
        stopped = true;
    }

    void onMessage(Member sender, Link link, PeerMessage message) {
        if (stopped
                || (isMembersWord(message) && history.membership.rivalOf(sender).isPresent())) {
            return;
        }
        String from = sender.name();
        if (message instanceof PeerMessage.Append append) {
            if (accept(sender, link, append.term())) {
                ((Follower) roles.current()).onAppend(from, link, append);
            }
        } else if (message instanceof PeerMessage.Commit commit) {
            if (commit.term() == history.term()
                    && !isRuledOut(sender, link, commit.term())
                    && roles.current() instanceof Follower follower) {
                follower.onCommit(commit);
            }
        } else if (message instanceof PeerMessage.Ack ack) {
            if (roles.observe(ack.term()) && roles.current() instanceof Leader leader) {
                leader.onAck(from, ack);
            }
        } else if (message instanceof PeerMessage.Fitness || message instanceof PeerMessage.Reach) {
            if (roles.current() instanceof Leader leader) {
                leader.onNews(from, message);
            }
        } else if (message instanceof PeerMessage.Mismatch mismatch) {
            if (roles.observe(mismatch.term()) && roles.current() instanceof Leader leader) {
                leader.onMismatch(from, mismatch);
            }
        } else if (message instanceof PeerMessage.AskVote ask) {
            voter.onAsk(sender, link, ask, isRuledOut(sender, link, ask.term()));
        } else if (message instanceof PeerMessage.Hello hello) {
            roles.onProofs(hello.proofs());
        } else if (message instanceof PeerMessage.Vote vote) {
            roles.observe(vote.term());
            if (roles.current() instanceof Candidate candidate) {
                candidate.onVote(from, vote);
            }
        } else if (message instanceof PeerMessage.Digest digest) {
            agreement.onPeerDigest(from, digest.index(), digest.digest());
        } else if (message instanceof PeerMessage.Pauses pauses) {
            agreement.slices.onPeer(from, pauses.index(), pauses.digests());
        } else if (message instanceof PeerMessage.AskOpinion ask) {
            opinions.onAsk(link, ask);
        } else if (message instanceof PeerMessage.Opinion opinion) {
            if (opinion.term() == history.term() && roles.current() instanceof Leader) {
                opinions.onOpinion(from, opinion);
            }
        } else if (message instanceof PeerMessage.TakingSnapshot) {
            turns.onPeerBusy();
        } else if (message instanceof PeerMessage.Ping ping) {
            if (!ping.isReply()) {
                peers.reply(link, new PeerMessage.Ping(true));
            }
        } else if (message instanceof PeerMessage.AskTime ask) {
            peers.reply(link, clock.answer(ask, tick.answer()));
            tick.onAsked(from, ask);
        } else if (message instanceof PeerMessage.Time time) {
            clock.onTime(from, time);
            tick.onAnswer(time.tick(), time.askedMs(), history.term());
        } else if (message instanceof PeerMessage.StillLeading still) {
            if (still.term() == history.term() && still.isReply() && roles.current() instanceof Follower follower) {
                follower.onStillLeading();
            } else if (still.term() == history.term() && roles.current() instanceof Leader) {
                peers.reply(link, new PeerMessage.StillLeading(still.term(), true));
            }
        } else if (message instanceof PeerMessage.TakeOver takeOver) {
            if (takeOver.term() == history.term() && !isRuledOut(sender, link, takeOver.term())) {
                roles.takeOver();
            }
        } else if (message instanceof PeerMessage.OfferSnapshot offer) {
            if (accept(sender, link, offer.term())) {
                ((Follower) roles.current()).onOffer(from, link, offer);
            }
        } else if (message instanceof PeerMessage.Lesson lesson) {
            // Requests for votes wait behind lessons, and their sender gives up a link that stays silent.
            peers.reply(link, new PeerMessage.Ping(true));
            if (!roles.hasLeader() && accept(sender, link, lesson.term())) {
                ((Follower) roles.current()).onLesson(from, link, lesson);
            }
        } else if (message instanceof PeerMessage.SnapshotPiece
                || message instanceof PeerMessage.FetchSnapshot
                || message instanceof PeerMessage.SnapshotBad) {
            installer.onMessage(link, message);
        } else if (!(message instanceof PeerMessage.Hello)) {
            throw new NoOtherCase(message);
        }
    }

    /** These count for a member. Anyone may stand or lead, since this node's log may be behind a move. */
    private static boolean isMembersWord(PeerMessage message) {
        return message instanceof PeerMessage.Ack
                || message instanceof PeerMessage.Digest
                || message instanceof PeerMessage.Pauses
                || message instanceof PeerMessage.Opinion
                || message instanceof PeerMessage.Fitness
                || message instanceof PeerMessage.Reach
                || message instanceof PeerMessage.TakingSnapshot;
    }

    /** Whether a caller lacks a committed change of members, whatever its term. If so it is shown the proof. */
    private boolean isRuledOut(Member sender, Link link, long term) {
        Caller caller = callers.get(link);
        boolean ruledOut = caller != null && history.proofs.ruleOut(caller.lineage, term);
        if (ruledOut) {
            peers.greet(sender, link);
        }
        return ruledOut;
    }

    /** Whether a message that claims to lead this term is to be followed. A stale leader is told so. */
    private boolean accept(Member sender, Link link, long term) {
        if (isRuledOut(sender, link, term) || history.proofs.showFork(term)) {
            return false;
        }
        if (!roles.observe(term)) {
            peers.reply(link, new PeerMessage.Mismatch(history.term(), -1, 0, 0));
            return false;
        }
        if (roles.current() instanceof Leader) {
            throw new IllegalStateException("term " + term + " has two leaders");
        }
        if (roles.current() instanceof Candidate) {
            roles.follow(roles.electionWaitNs());
        }
        peers.onLeader(sender);
        return true;
    }
}
