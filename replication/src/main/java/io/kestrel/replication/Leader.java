package io.kestrel.replication;

import io.kestrel.protocol.Member;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;

/** Appends entries, replicates them, and commits those that a majority of admitted members has synced. */
final class Leader implements Role {
    private record Confirmation(long round, long index, Runnable action) {}

    final Succession succession;

    private final Replica replica;
    private final Log log;
    private final Map<String, Progress> followers = new LinkedHashMap<>();
    private final Deque<Confirmation> confirmations = new ArrayDeque<>();
    private final long firstIndex;

    private final long startNs;
    /** The same as an array, since every turn goes through them several times, and an iterator would be garbage. */
    private Progress[] each = {};

    private long round = 1;
    private long nextHeartbeatNs;
    private long checkIndex;
    private long commandIndex;

    private long nextCheckNs;
    private long caughtUpNs;
    private boolean endorsed;
    private boolean sending;
    private boolean excusable;
    private long excusedUntilNs;

    /** {@code unanimous} holds the voters if the election needed them all, and is otherwise empty. */
    Leader(Replica replica, Map<String, PeerMessage.Standing> unanimous) {
        this.replica = replica;
        this.log = replica.log;
        this.startNs = replica.platform.nanoTime();
        replica.clock.onElected();
        this.nextHeartbeatNs = startNs;
        this.excusedUntilNs = startNs;
        this.caughtUpNs = startNs;
        this.firstIndex = appendMembers(replica.membership.current());
        this.succession = new Succession(replica, followers.values(), firstIndex);
        unanimous.forEach((name, voter) -> {
            Progress follower = followers.get(name);
            if (follower != null) {
                follower.vouched = voter.incarnation();
                follower.standing = voter;
            }
        });
    }

    /** Whether it has applied all earlier terms, its state is endorsed and undisputed, and it is not handing over. */
    boolean isReady() {
        return endorsed && !replica.agreement.isDisputed() && !succession.isYielding();
    }

    /**
     * A new leader waits for a majority to confirm its state, but not for followers that are still replaying. It then
     * serves on the last comparison that there is, as a sitting leader does between two checks.
     */
    void seekEndorsement(long nowNs) {
        if (endorsed) {
            return;
        }
        if (replica.applier.appliedIndex() < firstIndex) {
            caughtUpNs = nowNs;
            return;
        }
        long confirmedIndex = replica.agreement.confirmed().index();
        endorsed = confirmedIndex >= firstIndex || (confirmedIndex > 0 && isMajorityReplaying());
    }

    /** Whether a majority has had time to apply this term's first entry, is still there, and has not done so. */
    private boolean isMajorityReplaying() {
        long graceNs = replica.settings.electionTimeoutNs() / 2;
        return hasMajority(follower -> follower.heardNs - caughtUpNs > graceNs)
                && !hasMajority(follower -> follower.fitness.appliedIndex() >= firstIndex);
    }

    boolean isSending() {
        return sending;
    }

    long propose(DirectBuffer command) {
        commandIndex = append(Entry.COMMAND, command);
        return commandIndex;
    }

    void confirm(Runnable action) {
        confirmations.addLast(new Confirmation(round + 1, replica.applier.commitIndex(), action));
    }

    @Override
    public void poll(long nowNs) {
        if (hasMajority(follower -> follower.counts() && follower.isHeard(nowNs))) {
            excusable = true;
        } else if (nowNs - excusedUntilNs >= 0) {
            replica.stepDown("it cannot hear a majority of admitted members");
            return;
        }
        if (replica.isDiskStuck(nowNs)) {
            replica.stepDown("its disk is stuck");
            return;
        }
        if (nowNs - nextCheckNs >= 0
                && checkIndex <= replica.applier.commitIndex()
                && !succession.isYielding()
                && replica.agreement.confirmed().index() < Math.max(commandIndex, firstIndex)) {
            appendCheck();
        }
        boolean roundWanted = !confirmations.isEmpty() && confirmations.getLast().round > round;
        if (roundWanted) {
            round++;
        }
        forward(nowNs);
        if (roundWanted || nowNs - nextHeartbeatNs >= 0) {
            nextHeartbeatNs = nowNs + replica.settings.heartbeatNs();
            followers.values().forEach(follower -> follower.sendHeartbeat(round));
        }
        if (!endorsed
                && !replica.agreement.isDisputed()
                && nowNs - caughtUpNs > 3 * replica.settings.electionTimeoutNs()) {
            succession.onUnendorsed(nowNs);
        }
        succession.poll(nowNs);
    }

    @Override
    public void forward(long nowNs) {
        sending = false;
        for (Progress follower : each) {
            sending |= follower.sendEntries(round, nowNs);
        }
    }

    void shareCommit(long nowNs) {
        if (replica.applier.commitIndex() == log.lastIndex()) {
            followers.values().forEach(follower -> follower.sendCommit(nowNs));
        }
    }

    @Override
    public void onStall(long nowNs) {
        if (excusable) {
            excusable = false;
            excusedUntilNs = nowNs + replica.settings.electionTimeoutNs() / 4;
        }
    }

    /** Runs the confirmations whose round a majority has answered. */
    void runConfirmed() {
        while (!confirmations.isEmpty()) {
            Confirmation next = confirmations.getFirst();
            if (replica.applier.finishedIndex() < next.index
                    || !hasMajority(follower -> follower.standing.admitted() && follower.round >= next.round)) {
                return;
            }
            confirmations.removeFirst().action.run();
        }
    }

    void onAck(String from, PeerMessage.Ack ack) {
        Progress follower = followers.get(from);
        if (follower == null) {
            return;
        }
        follower.onAck(ack, replica.platform.nanoTime());
        if (!ack.follower().admitted() && follower.admitIndex == 0) {
            follower.admitIndex = follower.counts() ? firstIndex : appendCheck();
        }
        // That follower needs this node's output before it can acknowledge anything, so waiting for it would deadlock.
        replica.applier.commit(Math.min(ack.restoredIndex(), log.lastIndex()));
    }

    void onNews(String from, PeerMessage news) {
        Progress follower = followers.get(from);
        if (follower != null && news instanceof PeerMessage.Fitness fitness) {
            follower.fitness = fitness;
        } else if (follower != null && news instanceof PeerMessage.Reach reach) {
            follower.reach = reach;
            follower.reachNs = replica.platform.nanoTime();
        }
    }

    void onMismatch(String from, PeerMessage.Mismatch mismatch) {
        Progress follower = followers.get(from);
        if (follower != null) {
            follower.onMismatch(mismatch);
        }
    }

    void onConnected(String name) {
        Progress follower = followers.get(name);
        if (follower != null) {
            follower.onConnected();
            follower.sendHeartbeat(round);
        }
    }

    /** The index after which some live follower still needs the log. */
    long neededAfter(long nowNs) {
        long needed = Long.MAX_VALUE;
        for (Progress follower : each) {
            if (nowNs - follower.heardNs < replica.settings.stuckDiskNs() * 4) {
                needed = Math.min(needed, follower.neededAfter());
            }
        }
        return needed;
    }

    /** Returns why the members cannot change so, or empty once the change is in the log. */
    String changeMembers(List<Member> members) {
        Set<String> before =
                replica.membership.current().stream().map(Member::name).collect(Collectors.toSet());
        Set<String> after = members.stream().map(Member::name).collect(Collectors.toSet());
        long kept = after.stream().filter(before::contains).count();
        long healthy = 1
                + followers.values().stream()
                        .filter(follower -> after.contains(follower.name) && succession.isHealthy(follower))
                        .count();
        if (replica.membership.changedAt() > replica.applier.commitIndex()) {
            return "the last change of members is not yet committed";
        } else if (after.size() != members.size() || before.size() + after.size() - 2 * kept > 1) {
            return "add or remove one member at a time";
        } else if (!after.contains(replica.name())) {
            return "hand over leadership before removing the leader";
        } else if (healthy <= after.size() / 2) {
            return "only " + healthy + " of the " + after.size() + " members would be admitted and live";
        }
        members.stream()
                .filter(member -> !replica.membership.current().contains(member))
                .forEach(replica.peers::locate);
        appendMembers(members);
        return "";
    }

    void measure(Readings out) {
        out.add(Metric.QUEUE_ITEMS, "confirmations", confirmations.size());
        for (Progress follower : each) {
            out.add(Metric.FOLLOWER_LAG_BYTES, follower.name, log.bytesAfter(follower.syncedIndex));
        }
    }

    void commit(long nowNs) {
        long before = replica.applier.commitIndex();
        long own = replica.store.isAdmitted() ? replica.store.syncedIndex() : 0;
        long best = Math.max(before, syncedByMajority(own, own));
        for (Progress follower : each) {
            if (follower.syncedIndex > best) {
                best = Math.max(best, syncedByMajority(follower.syncedIndex, own));
            }
        }
        if (best > before && best >= firstIndex) {
            replica.applier.commit(best);
            for (Progress follower : each) {
                follower.spare = follower.syncedIndex < best;
            }
            if (before < firstIndex) {
                // The followers' digests are all that this node now waits for.
                nextHeartbeatNs = nowNs;
            }
        }
    }

    private long syncedByMajority(long index, long own) {
        int holders = own >= index ? 1 : 0;
        for (Progress follower : each) {
            if (follower.standing.admitted() && follower.syncedIndex >= index) {
                holders++;
            }
        }
        return holders >= replica.membership.majority() ? index : 0;
    }

    private boolean hasMajority(Predicate<Progress> agrees) {
        int count = 1;
        for (Progress follower : each) {
            count += agrees.test(follower) ? 1 : 0;
        }
        return count >= replica.membership.majority();
    }

    private long appendMembers(List<Member> members) {
        followers.keySet().retainAll(members.stream().map(Member::name).toList());
        for (Member member : members) {
            if (!member.name().equals(replica.name())) {
                // Only the election vouches for a member that has not yet answered, so adding one buys no time.
                followers.computeIfAbsent(member.name(), name -> new Progress(replica, name, log.lastIndex(), startNs));
            }
        }
        each = followers.values().toArray(Progress[]::new);
        return noteCheck(append(Entry.MEMBERS, Membership.Roll.CODEC.encode(new Membership.Roll(members))));
    }

    private long appendCheck() {
        Check check = new Check(replica.agreement.confirmed(), replica.applier.commitIndex());

        return noteCheck(append(Entry.CHECK, Check.CODEC.encode(check)));
    }

    private long noteCheck(long index) {
        checkIndex = index;
        nextCheckNs = replica.platform.nanoTime() + replica.settings.electionTimeoutNs();
        return index;
    }

    private long append(int type, DirectBuffer payload) {
        return replica.append(replica.store.term(), replica.clock.stamp(), type, payload);
    }
}
