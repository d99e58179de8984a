package io.kestrel.protocol.routing;

import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A link to whichever member leads a group. It keeps a standby link to every member, and members announce their
 * leadership on these, so a failover costs no connecting and no searching.
 *
 * <p>A leader may fall silent here and yet keep its group. The members that are heard are then told, so that one of them
 * can take over, and a reader goes on from one of them meanwhile.
 *
 * <p>A member's address may pass to a node of another group. So nothing that a node says counts until it has shown a
 * roll that shares a name with the last leader's, or at first with the one that was given.
 * What the program's other links and its file have learnt of the group counts too: see {@link Roll}.
 */
public final class GroupLink {
    private static final long PROBE_NS = 500_000_000;
    private static final long SILENT_NS = 3_000_000_000L;

    /** A leader is asked this often. Counting such periods of silence, not their sum, allows for a pause of this process. */
    private static final long QUICK_PROBE_NS = 100_000_000;

    /** The leader is out of sight after this many, which outlasts both an election and a lost packet. */
    private static final int LOST_PROBES = 4;

    /** A process that has just started may take this many more to connect. */
    private static final int START_PROBES = 10;

    /** Hears the leader. */
    public interface Listener {
        /** Whether a leader that is out of sight holds anything up. */
        default boolean needsLeader() {
            return true;
        }

        /** Whether a follower can stand in for a leader that is out of sight. It is then treated as the leader. */
        default boolean takesStandIn() {
            return false;
        }

        /** Whether connections are dialled anew after {@link GroupLink#LOST_PROBES} unanswered probes, while no leader is in sight. */
        default boolean redialsSoon() {
            return false;
        }

        /** Whatever was sent earlier may be lost, and will not be answered. See {@link GroupLink#hasLeader}. */
        void onLeaderChange();

        /** Buffers in the message are valid only during this call. */
        void onMessage(NodeMessage message);
    }

    /** Hears every member, leading or not. */
    public interface Members {
        void onOpen(Link member);

        /** Buffers in the message are valid only during this call. */
        void onMessage(Link member, NodeMessage message);

        void onClose(Link member);
    }

    private static final Listener NOBODY = new Listener() {
        @Override
        public boolean needsLeader() {
            return false;
        }

        @Override
        public void onLeaderChange() {}

        @Override
        public void onMessage(NodeMessage message) {}
    };

    private final Platform platform;
    private final Key key;
    private final Listener listener;
    private final Writer out = new Writer();
    private final List<Standby> standbys = new ArrayList<>();
    private final Roll shared;
    private List<Member> roll;
    private @Nullable Members everyone;
    private @Nullable Link leader;
    private boolean standingIn;
    private boolean everHeard;
    private long term;
    private int missedProbes = -START_PROBES;
    private long quickProbeNs;

    public GroupLink(Platform platform, List<Member> members, Key key, Listener listener) {
        this.platform = platform;
        this.key = key;
        this.listener = listener;
        this.quickProbeNs = platform.nanoTime();
        this.roll = members;
        this.shared = Rolls.of(platform).find(members);
        adopt(members);
        adopt(shared.leads());
    }

    /** A link that only keeps this program's {@link Roll} of the group current. */
    public static GroupLink watching(Platform platform, List<Member> members, Key key) {
        return new GroupLink(platform, members, key, NOBODY);
    }

    /** For a reader that chooses among the members itself. */
    public static GroupLink toAll(Platform platform, List<Member> members, Key key, Members listener) {
        GroupLink group = new GroupLink(platform, members, key, NOBODY);
        group.everyone = listener;
        return group;
    }

    /** That of the last leader that was heard. */
    public long term() {
        return term;
    }

    /** The members, as the last leader named them. Until one has, those that were given. */
    public List<Member> roll() {
        return roll;
    }

    public @Nullable Link leader() {
        return leader;
    }

    public boolean isLeader(Link member) {
        return member.equals(leader);
    }

    public void poll(long nowNs) {
        boolean quick = nowNs - quickProbeNs >= QUICK_PROBE_NS;
        if (quick) {
            quickProbeNs = nowNs;
            missedProbes = Math.min(missedProbes + 1, LOST_PROBES);
            if (leader == null) {
                adopt(shared.leads());
            }
        }
        for (int i = 0; i < standbys.size(); i++) {
            standbys.get(i).poll(nowNs, quick);
        }
    }

    /**
     * Whether a leader has been heard lately. A closed link counts as a silent one, so that those who see it close and
     * those who do not lose sight of a dead leader together.
     */
    public boolean isInSight() {
        return everHeard && missedProbes < LOST_PROBES;
    }

    public boolean hasLeader() {
        return leader != null;
    }

    /** Sends to the leader, or does nothing if there is none. */
    public void send(NodeMessage message) {
        if (leader != null) {
            send(leader, message);
        }
    }

    /** Why each member is not the leader, for an error message. */
    public String describe() {
        return standbys.stream().map(Standby::describe).collect(Collectors.joining("; "));
    }

    /** Why most members refuse this key or this release, which no waiting will change; or else empty. */
    public String refusal() {
        if (leader != null) {
            return "";
        }
        int refusing = 0;
        for (Standby standby : standbys) {
            refusing += standby.isRefused() ? 1 : 0;
        }
        return 2 * refusing > standbys.size() ? describe() : "";
    }

    /** Closes the link to the leader, so that nothing that was sent on it is answered. */
    public void redialLeader() {
        follow(null);
    }

    public void close() {
        standbys.forEach(standby -> standby.dialer.stop());
        leader = null;
    }

    public void send(Link link, NodeMessage message) {
        link.send(NodeMessage.CODEC.write(message, out.clear()).view());
    }

    private void onLeadership(Link link, NodeMessage.Leadership claim) {
        // With no leader in sight a lower term is believed too: the group may have been restored from a backup.
        if (claim.leading() && standingIn && link.equals(leader)) {
            term = claim.term();
            standingIn = false;
        } else if (claim.leading() && (leader == null || standingIn || claim.term() > term)) {
            term = claim.term();
            follow(link);
        } else if (!claim.leading() && link.equals(leader) && !(standingIn && claim.following())) {
            follow(null);
        } else if (claim.following() && missedProbes == LOST_PROBES && listener.takesStandIn()) {
            follow(link);
            standingIn = true;
        }
    }

    private void adopt(List<Member> members) {
        for (Member member : members) {
            if (standbys.stream().noneMatch(standby -> standby.member.equals(member))) {
                standbys.add(new Standby(member));
            }
        }
    }

    /** A member that is known at two addresses keeps both, since the caller may reach it only by the one that it gave. */
    private void onLeadersRoll(List<Member> members) {
        roll = members;
        shared.onLeadersRoll(members);
        adopt(roll);
        for (Standby standby : List.copyOf(standbys)) {
            if (!standby.member.isNamedIn(roll) && (leader == null || !leader.equals(standby.dialer.link()))) {
                standbys.remove(standby);
                standby.dialer.stop();
            }
        }
    }

    /** The link to the old leader is closed, or it could lead again and answer what was sent to it before. */
    private void follow(@Nullable Link link) {
        if (leader != null && !leader.equals(link)) {
            leader.close();
        }
        leader = link;
        standingIn = false;
        if (link != null) {
            onLeaderHeard();
        }
        listener.onLeaderChange();
    }

    private void onLeaderHeard() {
        everHeard = true;
        missedProbes = 0;
        quickProbeNs = platform.nanoTime();
    }

    private final class Standby implements Link.Listener {
        private final Member member;
        private final Dialer dialer;
        private long heardNs;
        private long probedNs;
        private String rejection = "";
        private boolean belongs;
        private String stranger = "";

        Standby(Member member) {
            this.member = member;
            this.dialer = new Dialer(platform, member.address(), key, this);
        }

        void poll(long nowNs, boolean quick) {
            dialer.poll(nowNs);
            Link link = dialer.link();
            // The others are asked one probe early. If they are as slow to answer as the leader, the group is just far
            // away.
            boolean missed = missedProbes >= LOST_PROBES - 1
                    && (listener.needsLeader() || listener.takesStandIn() || listener.redialsSoon());
            // A leader is asked even while it is heard, or a distant one would fall silent a round trip after each
            // spell of traffic.
            boolean isLeader = link != null && link.equals(leader);
            if (link != null && (nowNs - probedNs >= (isLeader ? QUICK_PROBE_NS : PROBE_NS) || (quick && missed))) {
                long silentNs = missed && listener.redialsSoon() ? LOST_PROBES * QUICK_PROBE_NS : SILENT_NS;
                if (probedNs - heardNs > silentNs) {
                    dialer.redial();
                }
                // On a silent link the word would arrive once the cut has healed, and seem to be about a later leader.
                boolean stranded =
                        belongs && missedProbes == LOST_PROBES && listener.needsLeader() && heardNs - probedNs > 0;
                probedNs = nowNs;
                probe(link, stranded);
            }
        }

        private void probe(Link link, boolean stranded) {
            send(link, new NodeMessage.Watch(stranded, Math.floorDiv(probedNs, 1_000_000)));
        }

        boolean isRefused() {
            return !rejection.isEmpty() || dialer.isRefused();
        }

        String describe() {
            String state = dialer.link() == null ? dialer.lastFailure() : stranger.isEmpty() ? "connected" : stranger;
            return member.name() + ": " + (rejection.isEmpty() ? state : rejection);
        }

        @Override
        public void onOpen(Link link) {
            heardNs = platform.nanoTime();
            probedNs = heardNs;
            probe(link, false);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            heardNs = platform.nanoTime();
            if (link.equals(leader)) {
                onLeaderHeard();
            }
            NodeMessage message = NodeMessage.CODEC.decode(frame);
            if (message instanceof NodeMessage.Rejected rejected
                    && rejected.call() == NodeMessage.Rejected.WHOLE_LINK) {
                rejection = rejected.cause();
            } else if (message instanceof NodeMessage.Leadership claim) {
                rejection = "";
                onClaim(link, claim);
            } else if (everyone != null && belongs) {
                everyone.onMessage(link, message);
            } else if (link.equals(leader)) {
                listener.onMessage(message);
            }
        }

        private void onClaim(Link link, NodeMessage.Leadership claim) {
            if (!belongs) {
                if (!Member.shareAName(claim.members(), roll) && !Member.shareAName(claim.members(), shared.leads())) {
                    stranger = "the node at " + member.address() + " is of another group, with the members "
                            + claim.members().stream().map(Member::name).collect(Collectors.joining(", "));
                    return;
                }
                belongs = true;
                stranger = "";
                if (everyone != null) {
                    everyone.onOpen(link);
                }
            }
            onLeadership(link, claim);
            if (leader == null) {
                // The leader may be a member that is not known here, or that an uncommitted roll had left out.
                adopt(claim.members());
            } else if (link.equals(leader) && claim.leading()) {
                onLeadersRoll(claim.members());
            }
        }

        @Override
        public void onClose(Link link, String cause) {
            belongs = false;
            stranger = "";
            if (link.equals(leader)) {
                follow(null);
            }
            if (everyone != null) {
                everyone.onClose(link);
            }
        }
    }
}
