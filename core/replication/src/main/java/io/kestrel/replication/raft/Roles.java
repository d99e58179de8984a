package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Lineage;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.digest.Agreement;
import io.kestrel.replication.log.Store;
import java.util.List;
import java.util.Map;

/** Holds a replica's role, and makes every change of role or term. */
final class Roles {
    final Absentees absentees;

    long campaigns;
    long electionsWon;

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Store store;
    private final Peers peers;
    private final Applier applier;
    private final Agreement agreement;
    private final GroupClock clock;
    private final Installer installer;
    private final Candidacy candidacy;
    private Role role;
    private int leaderlessTerms;
    private long electionsByAll;
    private boolean forced;
    private boolean forked;
    private long answersFromIndex;
    private String waitingFor = "a leader";

    Roles(
            Platform platform,
            ReplicaSettings settings,
            History history,
            Peers peers,
            Applier applier,
            Agreement agreement,
            GroupClock clock,
            Installer installer,
            Candidacy candidacy,
            Absentees absentees) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.store = history.store;
        this.peers = peers;
        this.applier = applier;
        this.agreement = agreement;
        this.clock = clock;
        this.installer = installer;
        this.candidacy = candidacy;
        this.absentees = absentees;
        follow(electionWaitNs() + candidacy.reluctanceNs());
    }

    Role current() {
        return role;
    }

    /** Whether this node has been elected, or hears one that has. */
    boolean hasLeader() {
        return role instanceof Leader
                || (role instanceof Follower follower && follower.hasLiveLeader(platform.nanoTime()));
    }

    /** A role that another gives way to is polled in the same turn. */
    void poll(long nowNs) {
        absentees.poll(nowNs);
        Role polled;
        do {
            polled = role;
            polled.poll(nowNs);
        } while (!polled.equals(role));
    }

    void onApplied(long nowNs) {
        if (role instanceof Leader leader) {
            leader.watchAgreement(nowNs);
            if (leader.isReady()) {
                forced = false;
                leader.runConfirmed();
            }
        }
    }

    void onProofs(List<Lineage> shown) {
        shown.forEach(history.proofs::add);
        heedProofs();
    }

    /** Gives up whatever this node has from an outdated roll, and passes on what it knows. */
    void heedProofs() {
        CommittedChanges proofs = history.proofs;
        if (!installer.isReplacing()) {
            proofs.readLog();
        }
        peers.show(proofs.all());
        if (role instanceof Leader && proofs.ruleOutThisNode()) {
            stepDown("its log lacks a committed change of members");
        }
        if (proofs.doubtAdmission() && store.revokeAdmission()) {
            platform.log("recovering, because the current members do not know its last leader");
            follow(electionWaitNs());
        }
        boolean wasForked = forked;
        forked = proofs.showFork(store.term());
        if (forked && !wasForked) {
            platform.log(
                    "ALARM: two sets of members have each led this group, and this node holds what one of them"
                            + " committed; it takes no part until an operator has chosen (docs/operating/operations.md, Old hosts)");
        }
    }

    boolean isForked() {
        return forked;
    }

    /** Adopts a higher term. Returns whether the term is the current one. */
    boolean observe(long term) {
        if (term > store.term()) {
            if (role instanceof Leader) {
                platform.log("stepping down, because term " + term + " has begun");
            }
            enterTerm(term, "");
            follow(electionWaitNs());
        }
        return term == store.term();
    }

    void enterTerm(long term, String votedFor) {
        store.vote(term, votedFor);
        leaderlessTerms++;
    }

    void follow(long waitNs) {
        applier.setLeading(false);
        role = new Follower(platform, settings, history, peers, agreement, installer, candidacy, this, waitNs);
    }

    Candidate campaign() {
        campaigns++;
        Candidate candidate = new Candidate(
                platform, settings, history, peers, this, candidacy, new Tutor(history, peers, applier), clock);
        role = candidate;
        return candidate;
    }

    /** The leader has handed over, so there is no pre-vote. */
    void takeOver() {
        if (role instanceof Follower && candidacy.canStand(platform.nanoTime())) {
            campaign().stand();
        }
    }

    void lead(Map<String, PeerMessage.Standing> unanimous) {
        platform.log("elected in term " + store.term() + (unanimous.isEmpty() ? "" : " by all members"));
        if (!store.isAdmitted()) {
            store.admit(settings.name());
        }
        electionsWon++;
        applier.setLeading(true);
        role = new Leader(
                platform, settings, history, peers, applier, agreement, clock, candidacy, this::stepDown, unanimous);
        onLeaderFound();
    }

    private void stepDown(String reason) {
        platform.log("stepping down, because " + reason);
        follow(electionWaitNs());
    }

    void onCampaignLost(String cause) {
        waitingFor = cause;
        follow(1 + platform.random().nextLong(settings.heartbeatNs()));
    }

    void onLeaderFound() {
        leaderlessTerms = 0;
        // An election alone admits no other member, so a forced leader may need to win again.
        forced &= role instanceof Leader;
        waitingFor = "a leader";
    }

    /** Doubles with each term that found no leader, so that a slow disk or network still elects one. */
    long electionWaitNs() {
        long waitNs = settings.electionTimeoutNs() << Math.min(Math.max(0, leaderlessTerms - 1), 4);
        return waitNs + platform.random().nextLong(waitNs / 2);
    }

    void answerFrom(long index) {
        answersFromIndex = index;
    }

    long answersFromIndex() {
        return answersFromIndex;
    }

    String waitingFor() {
        return waitingFor;
    }

    Vetting vetting() {
        return candidacy.vetting;
    }

    boolean isForced() {
        return forced;
    }

    /** Admits this node on an operator's word. Returns why not, or empty. */
    String force() {
        if (role instanceof Leader || (hasLeader() && store.isAdmitted())) {
            return "the group has a leader, and " + settings.name() + " is admitted";
        }
        platform.log("admitted by force, with entries through " + history.log.lastIndex());
        if (!hasLeader()) {
            observe(Eras.nextAfter(store.term(), platform.epochMillis()));
        }
        forced = true;
        history.onForced();
        candidacy.preparedTerm = store.term();
        store.admit(settings.name());
        return "";
    }

    /** This node is about to vote. */
    void noteElection(boolean byAll) {
        electionsByAll += byAll ? 1 : 0;
    }

    long electionsByAll() {
        return electionsByAll;
    }
}
