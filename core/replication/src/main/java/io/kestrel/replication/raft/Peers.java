package io.kestrel.replication.raft;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OldRelease;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.routing.Dialer;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.log.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * This node's links to the other members. All stay open, so that an election costs no connecting. Each has a lifeline, by
 * which the member learns of this node's death at once.
 *
 * <p>Votes and acknowledgements count only on these links, so the address that is dialled decides who a member is. It is
 * the log's, unless this node is searching: see {@link #follow}.
 */
final class Peers {
    private static final long IDLE_NS = 500_000_000;

    interface Listener {
        void onConnected(String name);

        void onMessage(Member from, Link link, PeerMessage message);
    }

    private final Platform platform;
    private final ReplicaSettings settings;
    private final Membership membership;
    private final long incarnation;
    private final Key key;
    private final Listener listener;
    private final Writer out = new Writer();
    private final List<Peer> peers = new ArrayList<>();

    private final Member self;

    /** The configuration's addresses, corrected by what processes say of themselves. */
    private final Map<String, Address> hints = new HashMap<>();

    /** Processes that are dialled for a while in the place of silent members. See {@link #dialInstead}. */
    private final Map<String, Address> standIns = new HashMap<>();

    private long standInsEndNs;
    private @Nullable Member lastLeader;
    private @Nullable Member invited;
    private boolean wasForced;
    private Lineage greetedAs = Lineage.NONE;
    private List<Lineage> proofs = List.of();
    private List<Member> dialled = List.of();
    private List<Member> located = List.of();

    Peers(
            Platform platform,
            ReplicaSettings settings,
            Membership membership,
            long incarnation,
            Key key,
            Listener listener) {
        this.incarnation = incarnation;
        this.platform = platform;
        this.settings = settings;
        this.membership = membership;
        this.key = key;
        this.listener = listener;
        settings.members().forEach(member -> hints.put(member.name(), member.address()));
        this.self = new Member(settings.name(), requireNonNull(hints.get(settings.name())));
    }

    /** The members, at the addresses that are dialled. */
    List<Member> members() {
        return located;
    }

    /** Whether the process that is dialled by this name, or this one, is not where the log has it. */
    boolean isElsewhere(String name) {
        return located.stream()
                .anyMatch(member ->
                        member.name().equals(name) && membership.rivalOf(member).isPresent());
    }

    /** Where this node's last leader or {@link Tutor} has called from. Its log may not know yet. */
    Optional<Member> lastLeader() {
        return Optional.ofNullable(lastLeader);
    }

    void onLeader(Member leader) {
        lastLeader = leader;
    }

    void onGreeting(Link link, PeerMessage.Hello hello) {
        Member process = hello.from();
        Peer peer = named(process.name());
        greet(process, link);
        if (peer != null && peer.member.equals(process)) {
            peer.onAlive(hello.incarnation());
        }
        if (!process.name().equals(settings.name())
                && !process.address().equals(hints.put(process.name(), process.address()))) {
            dialled = List.of();
        }
    }

    void greet(Member process, Link link) {
        reply(link, greeting(process, 0));
    }

    /** Greets every peer again if this node's roll or its proofs have changed. */
    @SuppressWarnings("ReferenceEquality") // Every turn comes here.
    void show(List<Lineage> latest) {
        if (latest != proofs || !greetedAs.isSameRoll(membership.lineage())) {
            proofs = latest;
            greetedAs = membership.lineage();
            peers.forEach(peer -> tell(peer.member.name(), greeting(peer.member, 0)));
        }
    }

    /**
     * Makes the links those to the log's members. A node that was forced, or has itself been moved with its disk, may have
     * no leader that could log the new addresses. It searches by the hints, but what it finds elsewhere than the log says
     * counts only in an election by all members.
     */
    @SuppressWarnings("ReferenceEquality") // Comparing equal lists would make an iterator at every turn.
    void follow(boolean forced) {
        if (dialled != membership.current() || forced != wasForced) {
            wasForced = forced;
            redraw(forced || membership.rivalOf(self).isPresent());
        }
    }

    /**
     * A group that waits for all its members has no leader that could log a dead one's replacement. So the operator names
     * that here, and it counts only among all. Nothing else may: a host that was itself replaced looks just the same.
     * Returns why not, or empty.
     */
    String dialInstead(Member replacement) {
        String name = replacement.name();
        if (membership.rivalOf(replacement).isEmpty() || name.equals(self.name())) {
            return self.name() + " is not the leader";
        } else if (link(name) != null && !located.contains(replacement)) {
            return self.name() + " still hears the " + name + " that is to be replaced; stop that first";
        }
        standIns.put(name, replacement.address());
        standInsEndNs = platform.nanoTime() + Leader.INVITATION_NS;
        dialled = List.of();
        return "";
    }

    boolean hasStandIns() {
        return !standIns.isEmpty();
    }

    /** Goes back to the log's addresses once there is a leader, or the operator has stopped asking. */
    void reviewStandIns(boolean led, long nowNs) {
        if (led || nowNs - standInsEndNs >= 0) {
            standIns.clear();
            dialled = List.of();
        }
    }

    /** A node that is to become a member, or null. It takes effect at the next {@link #follow}. */
    void alsoDial(@Nullable Member joiner) {
        if (!Objects.equals(joiner, invited)) {
            invited = joiner;
            dialled = List.of();
        }
    }

    void poll(long nowNs) {
        for (int i = 0; i < peers.size(); i++) {
            peers.get(i).poll(nowNs);
        }
    }

    /** Sends a message that is due an answer. Long silence after one gets a new connection. */
    void ask(String name, PeerMessage message) {
        Peer peer = named(name);
        if (peer != null && !peer.waiting) {
            peer.waiting = true;
            peer.askedNs = platform.nanoTime();
        }
        tell(name, message);
    }

    void tell(String name, PeerMessage message) {
        Link link = link(name);
        if (link != null) {
            reply(link, message);
        }
    }

    void broadcast(PeerMessage message) {
        peers.forEach(peer -> tell(peer.member.name(), message));
    }

    /** A frozen peer's link is closed before its queue can grow without bound. */
    void reply(Link link, PeerMessage message) {
        if (link.queuedBytes() > 4L * Link.MAX_FRAME_BYTES) {
            link.close();
        } else {
            link.send(PeerMessage.CODEC.write(message, out.clear()).view());
        }
    }

    @Nullable
    Link link(String name) {
        Peer peer = named(name);
        return peer == null ? null : peer.dialer.link();
    }

    private PeerMessage.Hello greeting(Member to, long pair) {
        return new PeerMessage.Hello(
                settings.groupStamp(), self, to.name(), pair, incarnation, membership.lineage(), proofs);
    }

    private @Nullable Peer named(String name) {
        for (int i = 0; i < peers.size(); i++) {
            if (peers.get(i).member.name().equals(name)) {
                return peers.get(i);
            }
        }
        return null;
    }

    /** An older release's roll may be outdated, but no greeting outweighs it where the file says the same. */
    private Member locate(Member logged, boolean searching) {
        boolean inDoubt =
                searching || (!membership.isBinding() && !settings.members().contains(logged));
        return new Member(logged.name(), (inDoubt ? hints : standIns).getOrDefault(logged.name(), logged.address()));
    }

    private void redraw(boolean searching) {
        dialled = membership.current();
        located = dialled.stream().map(member -> locate(member, searching)).toList();
        List<Member> wanted = new ArrayList<>(located);
        if (invited != null && !invited.isNamedIn(located)) {
            wanted.add(invited);
        }
        peers.removeIf(peer -> {
            boolean stale = !wanted.contains(peer.member);
            if (stale) {
                peer.dialer.stop();
                peer.dropLifeline();
            }
            return stale;
        });
        for (Member member : wanted) {
            if (!member.name().equals(settings.name()) && named(member.name()) == null) {
                peers.add(new Peer(member));
            }
        }
    }

    private final class Peer implements Link.Listener {
        private final Member member;
        private final Dialer dialer;
        private @Nullable Dialer lifeline;
        private boolean waiting;
        private long askedNs;

        /** The incarnation at the other end of the link, or 0 until it has answered the greeting. */
        private long reached;

        Peer(Member member) {
            this.member = member;
            this.askedNs = platform.nanoTime();
            this.dialer = new Dialer(platform, member.address(), key, this);
        }

        void poll(long nowNs) {
            dialer.poll(nowNs);
            if (lifeline != null) {
                lifeline.poll(nowNs);
            }
            if (waiting && dialer.link() != null && nowNs - askedNs > settings.stuckDiskNs()) {
                waiting = false;
                dialer.redial();
            } else if (!waiting && dialer.link() != null && nowNs - askedNs > IDLE_NS) {
                ask(member.name(), new PeerMessage.Ping(false));
            }
        }

        @Override
        public void onOpen(Link link) {
            waiting = false;
            reached = 0;
            var hello = greeting(member, platform.random().nextLong());
            reply(link, hello);
            lifeline = new Dialer(platform, member.address(), key, new Lifeline(hello));
            listener.onConnected(member.name());
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            waiting = false;
            PeerMessage message = PeerMessage.CODEC.decode(frame);
            if (message instanceof PeerMessage.Hello answer && !OldRelease.sent(PeerMessage.CODEC, answer, frame)) {
                reached = answer.incarnation();
            } else if (reached == 0) {
                throw new MalformedException(OldRelease.refusal(member.name()));
            }
            listener.onMessage(member, link, message);
        }

        @Override
        public void onClose(Link link, String cause) {
            dropLifeline();
        }

        /** A killed process's sockets can outlast its restart, and would swallow votes and digests. */
        void onAlive(long process) {
            if (dialer.link() != null && reached != 0 && reached != process) {
                dialer.redial();
            }
        }

        void dropLifeline() {
            if (lifeline != null) {
                lifeline.stop();
                lifeline = null;
            }
        }
    }

    private final class Lifeline implements Link.Listener {
        private final PeerMessage.Hello hello;

        Lifeline(PeerMessage.Hello hello) {
            this.hello = hello;
        }

        @Override
        public void onOpen(Link link) {
            reply(link, hello);
        }

        /** This is the greeting's answer. Anything that arrives after the tie ends the lifeline. */
        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            link.tieToProcess();
        }

        @Override
        public void onClose(Link link, String cause) {}
    }
}
