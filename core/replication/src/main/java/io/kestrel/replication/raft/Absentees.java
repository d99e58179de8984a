package io.kestrel.replication.raft;

import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.replication.ReplicaSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that may have forgotten a change of members out of an election by the roll from before it. "All members" of
 * such a roll can be just bad disks and hosts that have left. The cluster's file is the only other evidence of who the
 * members are. It can hold an election up, and never gives a vote.
 */
final class Absentees {
    /** The term of a request for a vote that only asks how far a log goes. Nobody grants it. */
    static final long ONLY_ASKING = 0;

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Key key;
    private final Map<Member, Inquiry> inquiries = new LinkedHashMap<>();
    private List<Member> lastAwaited = List.of();
    private long awaitedNs;

    Absentees(Platform platform, ReplicaSettings settings, History history, Key key) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.key = key;
    }

    /**
     * The file's members without whom this node must not help to elect a log that ends so: those that are not asked, and
     * may have a better one. One alone holds nothing up, since a majority of the roll has logged a single change.
     */
    List<Member> awaited(List<Member> electorate, long lastTerm, long lastIndex) {
        if (history.store.isAdmitted() && !isJustFormatted()) {
            return List.of();
        }
        List<Member> unasked = settings.members().stream()
                .filter(member -> !electorate.contains(member))
                .toList();
        if (unasked.size() <= 1) {
            return List.of();
        }
        awaitedNs = platform.nanoTime();
        List<Member> absent = unasked.stream()
                .filter(member ->
                        !inquiries.computeIfAbsent(member, Inquiry::new).isNoFurther(lastTerm, lastIndex))
                .toList();
        lastAwaited = absent.size() > 1 ? absent : List.of();
        return lastAwaited;
    }

    /** Those for whom this node has lately held up an election, its own or another's. */
    List<Member> silent() {
        return lastAwaited;
    }

    /** Such a node is admitted only on the operator's word that the file's members are a new group. */
    boolean isJustFormatted() {
        return history.store.isAdmitted() && history.log.lastIndex() == 0;
    }

    /** Asks for as long as an election has use for the answers. */
    void poll(long nowNs) {
        if (inquiries.isEmpty()) {
            return;
        }
        if (nowNs - awaitedNs < freshNs()) {
            inquiries.values().forEach(inquiry -> inquiry.poll(nowNs));
        } else {
            inquiries.values().forEach(Inquiry::hangUp);
            inquiries.clear();
            lastAwaited = List.of();
        }
    }

    private long freshNs() {
        return 2 * settings.stuckDiskNs();
    }

    /** Asks one of the file's members, which may never have heard of this node, on a link that carries no votes. */
    private final class Inquiry implements Link.Listener {
        private final Member member;
        private @Nullable Link link;
        private long nextNs = platform.nanoTime();
        private Lineage lineage = Lineage.NONE;
        private PeerMessage.@Nullable LogEnd end;
        private long askedNs;
        private long asOfNs;

        Inquiry(Member member) {
            this.member = member;
        }

        /** A log that lacks a committed change of members counts as worse than any. */
        boolean isNoFurther(long lastTerm, long lastIndex) {
            return end != null
                    && platform.nanoTime() - asOfNs < freshNs()
                    && (!end.isBeyond(lastTerm, lastIndex) || history.proofs.ruleOut(lineage, history.term()));
        }

        void poll(long nowNs) {
            if (nowNs - nextNs >= 0) {
                hangUp();
                askedNs = nowNs;
                nextNs = nowNs + freshNs();
                link = platform.network().connect(member.address(), key, this);
            }
        }

        void hangUp() {
            if (link != null) {
                link.close();
                link = null;
                nextNs = askedNs + settings.electionTimeoutNs();
            }
        }

        @Override
        public void onOpen(Link opened) {
            Member self = settings.members().stream()
                    .filter(each -> each.name().equals(settings.name()))
                    .findFirst()
                    .orElseThrow();
            opened.send(PeerMessage.CODEC.encode(new PeerMessage.Hello(
                    settings.groupStamp(),
                    self,
                    member.name(),
                    platform.random().nextLong(),
                    history.incarnation,
                    history.membership.lineage(),
                    history.proofs.all())));
            opened.send(PeerMessage.CODEC.encode(new PeerMessage.AskVote(
                    ONLY_ASKING, true, 0, history.log.lastIndex(), history.log.lastTerm(), false, List.of())));
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame) {
            PeerMessage message = PeerMessage.CODEC.decode(frame);
            if (message instanceof PeerMessage.Hello hello) {
                lineage = hello.lineage();
                hello.proofs().forEach(history.proofs::add);
            } else if (message instanceof PeerMessage.Vote vote) {
                end = vote.logEnd().stream().findFirst().orElse(null);
                asOfNs = askedNs;
                hangUp();
            }
        }

        @Override
        public void onClose(Link closed, String cause) {
            if (closed.equals(link)) {
                hangUp();
            }
        }
    }
}
