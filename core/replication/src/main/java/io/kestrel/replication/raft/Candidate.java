package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.replication.ReplicaSettings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs one campaign: a pre-vote that changes nothing, then a vote. There are two ways to win each. An admitted node
 * needs a majority of admitted members. Any node may instead be granted by <em>all</em> members, which shows that its
 * log is the best of all, and so holds every committed entry that any disk still has.
 */
final class Candidate implements Role {
    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Roles roles;
    private final Candidacy candidacy;
    private final Tutor tutor;
    private final GroupClock clock;
    private final long campaign;
    private final Map<String, PeerMessage.Standing> preVotes = new HashMap<>();
    private final Map<String, PeerMessage.Standing> votes = new HashMap<>();
    private final Set<String> answered = new HashSet<>();
    /** Voters that are not at the log's addresses, and so count only among all. */
    private final Set<String> elsewhere = new HashSet<>();

    /** The voters that could not soon confirm a leader's state, and this node while it could not. */
    private final Set<String> replaying = new HashSet<>();

    private @Nullable Member rival;
    private boolean pre = true;
    private boolean byAll;
    private boolean asked;
    private long nextAskNs;
    private long deadlineNs;

    Candidate(
            Platform platform,
            ReplicaSettings settings,
            History history,
            Peers peers,
            Roles roles,
            Candidacy candidacy,
            Tutor tutor,
            GroupClock clock) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.roles = roles;
        this.candidacy = candidacy;
        this.tutor = tutor;
        this.clock = clock;
        this.campaign = platform.random().nextLong();
        this.deadlineNs = platform.nanoTime() + roles.electionWaitNs();
        preVotes.put(settings.name(), history.standing());
    }

    boolean isPreVoting() {
        return pre;
    }

    @Override
    public void poll(long nowNs) {
        noteReplay(settings.name(), candidacy.isReplaying());
        if (pre
                && !awaitsReplay()
                && isEnough(preVotes)
                && clock.objectionToLeading().isEmpty()) {
            byAll = !isMajority(preVotes);
            roles.noteElection(byAll);
            stand();
        } else if (pre && isEnough(preVotes) && tutor.teach()) {
            asked = false;
        }
        if (!pre && isEnough(votes)) {
            win();
        } else if (nowNs - deadlineNs >= 0) {
            String cause = explain();
            if (rival != null && !cause.equals(roles.waitingFor())) {
                platform.log("refused: " + cause);
            }
            roles.onCampaignLost(cause);
        } else if (!asked || nowNs - nextAskNs >= 0) {
            asked = true;
            nextAskNs = nowNs + settings.heartbeatNs() / 2;
            PeerMessage ask = new PeerMessage.AskVote(
                    history.term() + (pre ? 1 : 0),
                    pre,
                    campaign,
                    history.log.lastIndex(),
                    history.log.lastTerm(),
                    byAll,
                    peers.members());
            for (Member member : history.membership.current()) {
                if (!(pre ? preVotes : votes).containsKey(member.name())
                        || (pre && replaying.contains(member.name()))) {
                    peers.ask(member.name(), ask);
                }
            }
        }
    }

    /** A replacement that may not yet be logged has only completed the election, and joins by an ordinary change. */
    private void win() {
        boolean byMajority = isMajority(votes);
        if (!byMajority
                && !roles.isForced()
                && !roles.vetting().allowsChange()
                && !peers.isElsewhere(settings.name())) {
            votes.keySet().removeIf(peers::isElsewhere);
            peers.reviewStandIns(true, platform.nanoTime());
            peers.follow(false);
        }
        roles.lead(byMajority ? Map.of() : votes);
    }

    /** Moves on to the real vote. The node's own vote counts once it is on disk. */
    void stand() {
        pre = false;
        roles.enterTerm(history.term() + 1, settings.name());
        history.store.whenSynced(() -> votes.put(settings.name(), history.standing()));
        asked = false;
        deadlineNs = platform.nanoTime() + roles.electionWaitNs();
    }

    void onVote(String from, PeerMessage.Vote vote) {
        if (vote.campaign() == campaign && vote.pre() == pre && history.membership.placeOf(from) >= 0) {
            answered.add(from);
            vote.rival().forEach(member -> rival = member);
            if (peers.isElsewhere(from)) {
                elsewhere.add(from);
            }
            if (vote.granted()) {
                noteReplay(from, tutor.examine(from, vote) || vote.replaying());
                (pre ? preVotes : votes).put(from, vote.voter());
            }
        }
    }

    private void noteReplay(String member, boolean replays) {
        if (replays) {
            replaying.add(member);
        } else {
            replaying.remove(member);
        }
    }

    /** A leader can say nothing until a majority has computed its state, so none is elected before a majority could. */
    private boolean awaitsReplay() {
        return !replaying.isEmpty() && preVotes.size() - replaying.size() < history.membership.majority();
    }

    private boolean isEnough(Map<String, PeerMessage.Standing> grants) {
        return grants.containsKey(settings.name())
                && !history.proofs.ruleOutThisNode()
                && (isMajority(grants) || isUnanimous(grants));
    }

    private boolean isMajority(Map<String, PeerMessage.Standing> grants) {
        return history.store.isAdmitted()
                && !peers.isElsewhere(settings.name())
                && grants.entrySet().stream()
                                .filter(grant -> grant.getValue().admitted()
                                        && !elsewhere.contains(grant.getKey())
                                        && history.counts(grant.getKey()))
                                .count()
                        >= history.membership.majority();
    }

    /**
     * Every voter must be the incarnation that granted the pre-vote. Then all votes were cast after all restarts, and
     * the term is above any in which a forgotten vote could still elect someone.
     */
    private boolean isUnanimous(Map<String, PeerMessage.Standing> grants) {
        int size = history.membership.current().size();
        return grants.size() == size
                && awaited().isEmpty()
                && (roles.isForced()
                        || grants.values().stream()
                                        .filter(PeerMessage.Standing::lostData)
                                        .count()
                                <= (size - 1) / 2)
                && grants.entrySet().stream().allMatch(grant -> {
                    PeerMessage.Standing before = preVotes.get(grant.getKey());
                    return before != null
                            && before.incarnation() == grant.getValue().incarnation();
                })
                && (roles.isForced()
                        || (roles.vetting().allowsElection()
                                && objectionToMoves().isEmpty()));
    }

    /**
     * What this node waits for before it can lead members that are not where the log has them, or empty. Most must stay, so that
     * one of them keeps the old hosts from electing a leader. Only a group that moves as a whole does without that.
     */
    private String objectionToMoves() {
        long staying = peers.members().stream()
                .filter(member -> !peers.isElsewhere(member.name()))
                .count();
        if (staying > 0 && staying < history.membership.majority()) {
            return "most members to be at their old addresses, or none. Move one at a time, or the whole group";
        }
        return staying > 0
                        && peers.isElsewhere(settings.name())
                        && !roles.vetting().allowsChange()
                ? "every other group to show that it has the last change of members, since this node has moved with its disk."
                        + " Start them, or start this node on an empty folder"
                : "";
    }

    private List<Member> awaited() {
        return roles.absentees.awaited(peers.members(), history.log.lastTerm(), history.log.lastIndex());
    }

    private String explain() {
        if (rival != null) {
            return "its group's log has " + rival.name() + " at " + rival.address()
                    + ". If this host was replaced, stop this node for good; if it is the replacement, run kestrel members";
        }
        List<String> absent = roles.absentees.silent().stream()
                .map(member -> member.name() + " at " + member.address())
                .toList();
        if (!absent.isEmpty()) {
            return String.join(", ", absent) + ", which its file has and its log lacks, as on an old disk."
                    + " Start them; if the file is wrong, correct it and start this node again";
        }
        List<String> silent = history.membership.current().stream()
                .map(Member::name)
                .filter(name -> !name.equals(settings.name()) && !answered.contains(name))
                .toList();
        if (silent.isEmpty() && history.proofs.ruleOutThisNode()) {
            return "a leader from among the current members, since its log lacks a change of them."
                    + " If this host has left the group, stop this node for good";
        }
        if (awaitsReplay() && isEnough(preVotes)) {
            return String.join(" or ", new TreeSet<>(replaying)) + " to replay its log";
        }
        Optional<String> date = clock.objectionToLeading();
        if (date.isPresent() && isEnough(preVotes)) {
            return date.get();
        }
        if (silent.isEmpty() && roles.vetting().isWanted(platform.nanoTime())) {
            return "most nodes of another group to confirm its group's members, or all if they have rebooted too,"
                    + " since its disk may be an old one. Start them";
        }
        if (silent.isEmpty() && !objectionToMoves().isEmpty()) {
            return objectionToMoves();
        }
        if (pre && preVotes.size() == history.membership.current().size()) {
            return "most members have lost data, so accepted input may be gone; restore a disk, or force this node's admission";
        }
        return silent.isEmpty()
                ? "an election"
                : "a majority of admitted members, or else all members; no answer from " + String.join(", ", silent);
    }
}
