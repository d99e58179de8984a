package io.kestrel.operations.site;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.MemberChanges;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes one group to the other site, in three steps that can each be repeated. As old + new members, a group of three goes to 3 + 2,
 * then to 1 + 2 with a new leader, and then to 0 + 3. Commits cross between the sites only in the second, which copies nothing.
 */
final class GroupMove {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final MemberChanges changes;
    private final Maintenance maintenance;
    private final String group;
    private final List<Member> wanted;
    private String refusal = "";

    /** {@code both} {@linkplain Cluster#spanningSites spans the sites}. */
    GroupMove(Cluster both, String group, List<Member> wanted, Consumer<String> progress) {
        this.changes = new MemberChanges(both, progress);
        this.maintenance = new Maintenance(both, progress);
        this.group = group;
        this.wanted = wanted;
    }

    void prepare() throws IOException {
        add(wanted.subList(0, wanted.size() / 2 + 1));
    }

    void cross() throws IOException {
        shed();
    }

    void finish() throws IOException {
        add(wanted);
        shed();
    }

    private void add(List<Member> members) throws IOException {
        for (Member member : members) {
            if (!Await.until(PATIENCE, () -> addOne(member))) {
                throw new KestrelException(member.name() + " has not joined " + group + refusal + "; run this again");
            }
        }
    }

    /** A refusal passes, since hosts on which a whole site is starting can be slow to elect or to answer. */
    private boolean addOne(Member member) throws IOException {
        try {
            changes.add(group, member);
            return true;
        } catch (KestrelException e) {
            refusal = "; " + e.getMessage();
            return false;
        }
    }

    /** Removes old members until the group has its size again, and has a new one lead. */
    private void shed() throws IOException {
        if (!Await.until(PATIENCE, this::shedOne)) {
            throw new KestrelException(group + " still has its old members" + refusal + "; run this again");
        }
    }

    /** Returns whether nothing was left to do. A refusal passes, since a member can fall behind or lose the lead for a moment. */
    private boolean shedOne() throws IOException {
        try {
            NodeStatus leader = changes.leaderOf(group);
            // A dead one goes first, so that it costs no majority.
            Optional<Member> leaver = leader.members().stream()
                    .filter(member -> !wanted.contains(member) && !member.name().equals(leader.name()))
                    .min(Comparator.comparing(member -> leader.keepingUp().contains(member.name())));
            if (leaver.isPresent() && leader.members().size() > wanted.size()) {
                changes.remove(group, leaver.get());
            } else if (wanted.stream().noneMatch(member -> member.name().equals(leader.name()))) {
                maintenance.handOver(group, wanted.get(0).name());
            } else {
                return true;
            }
        } catch (KestrelException e) {
            refusal = "; " + e.getMessage();
        }
        return false;
    }
}
