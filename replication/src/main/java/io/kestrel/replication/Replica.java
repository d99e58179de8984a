package io.kestrel.replication;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.metrics.Readings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/**
 * One member of a Raft group. It runs its role and changes role; it owns no thread, socket, file or clock.
 */
public final class Replica implements Leadership {
    /** The largest body of a command, which leaves room in a frame for the headers around it. */
    public static final int MAX_BODY_BYTES = Link.MAX_FRAME_BYTES / 2;

    final Platform platform;
    final Settings settings;
    final long incarnation;
    final Snapshots snapshots;
    final Store store;
    final Log log;
    final Membership membership;
    final Agreement agreement;
    final Peers peers;
    final Installer installer;
    final Applier applier;
    final Compactor compactor;
    final Inbox inbox;
    final GroupClock clock;
    final Candidacy candidacy = new Candidacy(this);

    private final StateMachine machine;
    private final ReplicaMetrics metrics = new ReplicaMetrics();

    private Role role;
    private long lastCycleNs;
    private int leaderlessTerms;
    private boolean forced;
    private boolean stopping;
    private long answersFromIndex;
    private String waitingFor = "a leader";

    /** Opens the data folder, and restores the state machine from its snapshot if there is one. */
    public Replica(Platform platform, Settings settings, Key key, Disk disk, Scratchpad pad, StateMachine machine)
            throws IOException {
        this.platform = platform;
        this.settings = settings;
        this.machine = machine;
        this.incarnation = platform.random().nextLong(1, Long.MAX_VALUE);
        Witness witness = new Witness(pad);
        try {
            StoreLoader.checkOwner(settings, disk);
            snapshots = new Snapshots(platform, settings, disk, machine);
            store = StoreLoader.load(platform, settings, disk, witness, snapshots.valid());
        } catch (IOException e) {
            witness.withdraw();
            throw e;
        }
        log = store.log;
        membership = new Membership(settings.members(), snapshots.valid(), log);
        agreement = new Agreement(membership);
        peers = new Peers(this, key);
        installer = new Installer(this);
        applier = new Applier(platform, machine, log, agreement, peers::broadcast);
        applier.startFrom(snapshots.valid());
        compactor = new Compactor(this);
        inbox = new Inbox(this);
        clock = new GroupClock(this);
        lastCycleNs = platform.nanoTime();
        role = new Follower(this, electionWaitNs() + candidacy.reluctanceNs());
    }

    /** Makes a member of a new group. Without this, an empty folder is a member that has lost its disk. */
    public static void format(Settings settings, Disk disk, Scratchpad pad) throws IOException {
        StoreLoader.format(settings, disk, pad);
    }

    /** The first step of a cycle: takes stock of what has arrived, and commits. */
    public void receive(long nowNs) {
        if (agreement.contradictedIndex() > 0) {
            stopDiverged();
            return;
        }
        if (nowNs - lastCycleNs > 3 * settings.heartbeatNs()) {
            role.onStall(nowNs);
        }
        lastCycleNs = nowNs;
        peers.poll(nowNs);
        clock.poll(nowNs);
        if (role instanceof Leader leader) {
            leader.commit(nowNs);
            machine.onCommit(applier.commitIndex(), nowNs);
        }
    }

    /** How many bytes the log has ever taken. Only differences mean anything. */
    public long logPosition() {
        return log.position(log.lastIndex());
    }

    /** The second: sets the disk and the peers to work on what is new, and delivers what has been applied meanwhile. */
    public void forward(long nowNs) {
        if (!stopping) {
            store.flush();
            role.forward(nowNs);
            platform.network().flush();
            applier.collect();
        }
    }

    /** The third: has what is committed applied. Returns whether work is left. */
    public boolean apply(long nowNs) {
        if (stopping) {
            return false;
        }
        if (applier.isAtRest()) {
            compactor.poll(role instanceof Leader leader ? leader.neededAfter(nowNs) : Long.MAX_VALUE);
            snapshots.poll();
        }
        boolean more = !installer.isBusy() && applier.run();
        if (role instanceof Leader leader) {
            leader.seekEndorsement(nowNs);
            if (leader.isReady()) {
                forced = false;
                leader.runConfirmed();
            }
        }
        return more;
    }

    /** The last: replicates and syncs what was proposed. Returns whether work is left. */
    public boolean send(long nowNs) {
        if (stopping) {
            return false;
        }

        Role polled;
        do {
            polled = role;
            polled.poll(nowNs);
        } while (!polled.equals(role));
        store.flush();
        return role instanceof Leader leader && leader.isSending();
    }

    /** Whether the machine holds just what has been delivered, and can be read without waiting. */
    public boolean isMachineAtRest() {
        return applier.isAtRest();
    }

    /** Waits for that, for as long as a few milliseconds. */
    public void settleMachine() {
        applier.settle();
    }

    /** Tells followers of a commit that no further entry will bring them. For a group whose followers have readers. */
    public void shareCommit(long nowNs) {
        if (role instanceof Leader leader) {
            leader.shareCommit(nowNs);
        }
    }

    /** Takes a frame from a link that a peer opened. */
    public void onFrame(Link link, DirectBuffer frame) {
        inbox.onFrame(link, frame);
    }

    public void onClose(Link link) {
        inbox.onClose(link);
    }

    public String name() {
        return settings.name();
    }

    public long term() {
        return store.term();
    }

    public List<Member> members() {
        return peers.members();
    }

    /** The other members, and the leader: a node that is far behind may know only members who have since left. */
    public List<Member> repairSources() {
        Stream<Member> leader =
                role instanceof Follower follower ? peers.find(follower.leader()).stream() : Stream.empty();
        return Stream.concat(members().stream(), leader)
                .filter(member -> !member.name().equals(name()))
                .distinct()
                .toList();
    }

    @Override
    public boolean isLeading() {
        return role instanceof Leader leader && leader.isReady() && !stopping;
    }

    /** Whether this node has been elected, or hears one that has. */
    public boolean hasLeader() {
        return role instanceof Leader
                || (role instanceof Follower follower && follower.hasLiveLeader(platform.nanoTime()));
    }

    /** Whether this node hears a leader, and keeps up with it. */
    public boolean isFollowing() {
        return role instanceof Follower && hasLeader() && !isRecovering() && !applier.isFarBehind();
    }

    /** Gives a spare machine this node's snapshot and its whole log, committed or not. It blocks the loop. */
    public void replayInto(StateMachine spare) throws IOException {
        for (long index = snapshots.loadInto(spare).index() + 1; index <= log.lastIndex(); index++) {
            Entry entry = log.entry(index);
            if (entry.type() == Entry.COMMAND) {
                spare.apply(index, entry.timeMs(), entry.payload());
            }
            for (spare.deliver(); spare.isPaused(); spare.deliver()) {
                spare.resume();
            }
        }
    }

    /** A readmitted node votes as soon as it holds the log, and answers once it has applied that too. */
    public boolean isRecovering() {
        return !store.isAdmitted() || installer.isBusy() || applier.appliedIndex() < answersFromIndex;
    }

    public Candidacy candidacy() {
        return candidacy;
    }

    /** Whether the log is keeping up, so that new input is welcome. */
    public boolean hasRoom() {
        return log.bytesAfter(applier.appliedIndex()) < 6 << 20;
    }

    /** Whether snapshots have fallen so far behind that the log must stop growing. */
    public boolean isLogFull() {
        return log.bytesAfter(snapshots.valid().index()) > Math.max(8 * settings.snapshotEveryBytes(), 64 << 20);
    }

    @Override
    public long propose(DirectBuffer command) {
        return ((Leader) role).propose(command);
    }

    @Override
    public void confirm(Runnable action) {
        ((Leader) role).confirm(action);
    }

    /** Carries out an operator's request. Returns why not, or empty. A change of members is then in the log. */
    public String control(NodeMessage.Control request) {
        if (request instanceof NodeMessage.TakeSnapshot) {
            compactor.requestSnapshot();
            return "";
        } else if (request instanceof NodeMessage.HoldSnapshots) {
            return compactor.holdSnapshots() ? "" : name() + " is writing a snapshot";
        } else if (request instanceof NodeMessage.ForceAdmission) {
            return force();
        } else if (!isLeading()) {
            return name() + " is not the leader";
        } else if (request instanceof NodeMessage.TransferLeadership transfer) {
            return transfer.to().equals(name()) ? "" : ((Leader) role).succession.begin(transfer.to());
        }
        return request instanceof NodeMessage.ChangeMembers change
                ? ((Leader) role).changeMembers(change.members())
                : "";
    }

    /** {@code trouble} is reported if replication has none of its own. */
    public NodeStatus status(
            String trouble, long digest, List<NodeStatus.Output> outputs, List<NodeStatus.Input> inputs) {
        return new StatusReport(this).with(trouble, digest, outputs, inputs);
    }

    public void measure(Readings out) {
        metrics.measure(this, out);
    }

    void onConnected(String name) {
        clock.onConnected(name);
        if (role instanceof Leader leader) {
            leader.onConnected(name);
        }
    }

    /** Adopts a higher term. Returns whether the term is the current one. */
    boolean observe(long term) {
        if (term > term()) {
            if (role instanceof Leader) {
                platform.log("stepping down, because term " + term + " has begun");
            }
            enterTerm(term, "");
            follow(electionWaitNs());
        }
        return term == term();
    }

    void enterTerm(long term, String votedFor) {
        store.vote(term, votedFor);
        leaderlessTerms++;
    }

    void follow(long waitNs) {
        role = new Follower(this, waitNs);
    }

    void campaign(boolean skipPreVote) {
        metrics.campaigns++;
        Candidate candidate = new Candidate(this);
        role = candidate;
        if (skipPreVote) {
            candidate.stand();
        }
    }

    void lead(Map<String, PeerMessage.Standing> unanimous) {
        platform.log("elected in term " + term() + (unanimous.isEmpty() ? "" : " by all members"));
        if (!store.isAdmitted()) {
            store.admit(name());
        }
        metrics.electionsWon++;
        role = new Leader(this, unanimous);
        onLeaderFound();
    }

    void stepDown(String reason) {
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

    boolean isDiskStuck(long nowNs) {
        return store.syncAgeNs(nowNs) > settings.stuckDiskNs();
    }

    boolean isStopping() {
        return stopping;
    }

    String waitingFor() {
        return waitingFor;
    }

    boolean isForced() {
        return forced;
    }

    Role role() {
        return role;
    }

    PeerMessage.Standing standing() {
        return new PeerMessage.Standing(incarnation, store.isAdmitted(), store.lostData());
    }

    long append(long term, long timeMs, int type, DirectBuffer payload) {
        long index = store.append(term, timeMs, type, payload);
        membership.onAppend(log.entry(index));
        return index;
    }

    void cutAfter(long index) {
        store.cutAfter(index);
        membership.cutAfter(index);
    }

    private String force() {
        if (role instanceof Leader || (hasLeader() && store.isAdmitted())) {
            return "the group has a leader, and " + name() + " is admitted";
        }
        platform.log("admitted by force, with entries through " + log.lastIndex());
        if (!hasLeader()) {
            observe(Eras.nextAfter(term(), platform.epochMillis()));
        }
        forced = true;
        store.admit(name());
        return "";
    }

    private void stopDiverged() {
        if (!stopping) {
            stopping = true;
            snapshots.discard(() -> {
                throw new DivergedException(name(), agreement.contradictedIndex());
            });
        }
    }
}
