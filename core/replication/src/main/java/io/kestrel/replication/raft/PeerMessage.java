package io.kestrel.replication.raft;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import java.util.List;
import org.agrona.DirectBuffer;

/** What the members of a group say to each other. A reply goes back on the link that the request came by. */
public sealed interface PeerMessage {
    Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

    /** Until these rules have started, a member may be of a release that knows neither {@link AskOpinion} nor {@link Pauses}. */
    int AGREEING_SINCE_RULES = 6;

    /** Until these have, a member may keep no quick digest of a check, at which a snapshot can end. */
    int SNAPSHOT_DIGESTS_SINCE_RULES = 7;

    /** Until these have, a member may ignore the digests of entries that are not committed, and would then release nothing under load. */
    int EARLY_DIGESTS_SINCE_RULES = 7;

    /**
     * Opens a link, so that a node at a wrong address is noticed. It is answered by another, and sent again when the
     * sender's roll or proofs change. So it speaks for every request for a vote and every append that follows it.
     *
     * @param pair shared by a link and its lifeline, which carries nothing and closes first when the sender dies; or 0
     * @param lineage that of the last roll in the sender's log
     * @param proofs see {@link CommittedChanges}
     */
    @Tag(1)
    record Hello(
            String group,
            Member from,
            String to,
            @Since(2) long pair,
            @Since(4) long incarnation,
            @Since(5) Lineage lineage,
            @Since(5) List<Lineage> proofs)
            implements PeerMessage {}

    /**
     * A pre-vote changes nothing. {@code campaign} keeps replies to a forgotten campaign from counting.
     *
     * @param byAll the pre-vote found no majority of admitted members
     * @param electorate the members that the candidate asks, and itself
     */
    @Tag(2)
    record AskVote(
            long term,
            boolean pre,
            long campaign,
            long lastIndex,
            long lastTerm,
            @Since(4) boolean byAll,
            @Since(4) List<Member> electorate)
            implements PeerMessage {
        /** Positive if the candidate's log is better than one that ends so, and negative if it is worse. */
        int compareLog(long otherTerm, long otherIndex) {
            return lastTerm != otherTerm ? Long.compare(lastTerm, otherTerm) : Long.compare(lastIndex, otherIndex);
        }
    }

    /**
     * The answer to {@link AskVote}.
     *
     * @param rival where the voter's log has the candidate's name, if that is elsewhere and the candidate's log is worse
     * @param logEnd where the voter's log ends; empty from an earlier release
     * @param replaying the voter could not soon confirm a leader's state
     * @param pupil empty from an earlier release, which takes no {@link Lesson}
     */
    @Tag(3)
    record Vote(
            long term,
            boolean pre,
            long campaign,
            boolean granted,
            Standing voter,
            @Since(4) List<Member> rival,
            @Since(6) List<LogEnd> logEnd,
            @Since(6) boolean replaying,
            @Since(6) List<Pupil> pupil)
            implements PeerMessage {}

    /**
     * What a {@link Tutor} must know of a voter.
     *
     * @param installing it has loaded a snapshot at {@code commitIndex}, and is fetching the output that goes with it
     */
    record Pupil(long commitIndex, long appliedIndex, boolean installing) {}

    /** Part of what is committed, from a candidate. Its term is the sender's current one, which the sender need not have led. */
    sealed interface Lesson extends PeerMessage {
        long term();
    }

    @Tag(21)
    record CommittedEntries(long term, long prevIndex, long prevTerm, int salt, DirectBuffer entries)
            implements Lesson {}

    @Tag(22)
    record CommittedSnapshot(
            long term,
            long id,
            long index,
            long indexTerm,
            @Since(7) int pieceBytes) implements Lesson {}

    record LogEnd(long term, long index) {
        boolean isBeyond(long otherTerm, long otherIndex) {
            return term != otherTerm ? term > otherTerm : index > otherIndex;
        }
    }

    /**
     * Entries, or a heartbeat if there are none.
     *
     * @param round repeated in the reply, to prove that the leader still led when it sent this
     * @param attempt repeated in a refusal, so that the leader rewinds once for a whole pipeline
     * @param admit the incarnation that is admitted once it holds {@code admitIndex}, or 0
     * @param asOfNs in a heartbeat: a time by the follower's clock at which nothing beyond {@code commitIndex} was committed
     * @param digestIndex the command after which the sender had the {@linkplain io.kestrel.replication.digest.Trail quick digest}, or 0
     * @param unhurried the follower is a {@linkplain Spares spare}, and need not sync until an append without this comes
     * @param vouched a majority had that digest
     * @param rebuildIndex a member that is being rebuilt will need the log after this entry; or 0
     */
    @Tag(4)
    record Append(
            long term,
            long prevIndex,
            long prevTerm,
            long commitIndex,
            long round,
            long attempt,
            long admit,
            long admitIndex,
            int salt,
            DirectBuffer entries,
            @Since(4) long asOfNs,
            @Since(5) long digestIndex,
            @Since(5) long digest,
            @Since(5) boolean unhurried,
            @Since(6) boolean vouched,
            @Since(7) long rebuildIndex)
            implements PeerMessage {
        static final long UNPROVED = Long.MIN_VALUE;
    }

    /**
     * The answer to entries once they are synced, and to a heartbeat at once. It is also sent for each new digest.
     *
     * @param syncedIndex how much of this leader's log the follower has on disk
     * @param restoredIndex an index that the follower knows to be committed from a snapshot, or 0
     * @param sentNs by the follower's clock, in the answer to a heartbeat; or 0
     * @param digestIndex as in {@link Append}
     */
    @Tag(5)
    record Ack(
            long term,
            long round,
            long syncedIndex,
            long restoredIndex,
            Standing follower,
            @Since(4) long sentNs,
            @Since(5) long digestIndex,
            @Since(5) long digest)
            implements PeerMessage {}

    /** The follower's log can match the leader's no later than this entry. */
    @Tag(6)
    record Mismatch(long term, long attempt, long index, long indexTerm) implements PeerMessage {}

    /**
     * The heartbeat for a follower that needs a snapshot.
     *
     * @param logAfterIndex the leader has the log after this entry, so any snapshot from there on would do as well
     * @param pieceBytes the size of all pieces but the last; 0 from an earlier release
     */
    @Tag(7)
    record OfferSnapshot(
            long term,
            long round,
            long id,
            long index,
            long indexTerm,
            @Since(7) long logAfterIndex,
            @Since(7) int pieceBytes)
            implements PeerMessage {}

    @Tag(8)
    record FetchSnapshot(long id, long offset) implements PeerMessage {}

    @Tag(9)
    record SnapshotPiece(long id, long offset, boolean gone, DirectBuffer bytes) implements PeerMessage {}

    @Tag(10)
    record SnapshotBad(long id) implements PeerMessage {}

    /** The leader hands over. */
    @Tag(11)
    record TakeOver(long term) implements PeerMessage {}

    @Tag(12)
    record Digest(long index, long digest) implements PeerMessage {}

    /** The sender's quick digests at further pauses of a command. See {@link io.kestrel.replication.digest.Slices}. */
    @Tag(25)
    record Pauses(long index, List<Long> digests) implements PeerMessage {}

    /** Tests an idle link, which could otherwise swallow digests and votes without anyone noticing. */
    @Tag(13)
    record Ping(boolean isReply) implements PeerMessage {}

    /** The leader's commit index and digest, as in an {@link Append}, between heartbeats. */
    @Tag(14)
    record Commit(
            long term,
            long index,
            @Since(5) long digestIndex,
            @Since(5) long digest,
            @Since(6) boolean vouched) implements PeerMessage {}

    /** The sender is copying its state. */
    @Tag(15)
    record TakingSnapshot() implements PeerMessage {}

    /**
     * How well a follower could lead, sent with its answer to each heartbeat.
     *
     * @param backlogNs about how long the rest of its log would take to apply
     * @param syncNs how long its syncs have been taking
     * @param unbound its roll is not binding, as after a snapshot that an older release wrote
     * @param processorPercent how much of the processor time that it wants it gets; zero if that is not known
     * @param applyingPercent how much of its time goes on applying; likewise
     * @param zoneRank by its own file, from 1 for the zone that leaders prefer; zero if it does not ask for the lead
     * @param fetchingIndex that of the snapshot that it is fetching, from any member; or zero
     */
    @Tag(16)
    record Fitness(
            long appliedIndex,
            long backlogNs,
            long syncNs,
            Pressure disk,
            @Since(4) boolean unbound,
            @Since(5) int processorPercent,
            @Since(5) int applyingPercent,
            @Since(5) int zoneRank,
            @Since(6) boolean diskStuck,
            @Since(7) long fetchingIndex)
            implements PeerMessage {
        static final Fitness UNKNOWN = new Fitness(-1, 0, 0, Pressure.NONE, false, 0, 0, 0, false, 0);
    }

    /**
     * What a follower is in touch with outside its group.
     *
     * @param blind the streams whose other end has no leader that it hears
     * @param callers the cluster's processes that it hears
     * @param stranded those of them that need the leader and do not hear it
     * @param lossy packets from its leaders have been lost of late
     */
    @Tag(17)
    record Reach(List<String> blind, List<String> callers, List<String> stranded, boolean lossy)
            implements PeerMessage {}

    /** A follower asks a silent leader over its own link, which a lost packet on the leader's does not hold up. */
    @Tag(18)
    record StillLeading(long term, boolean isReply) implements PeerMessage {}

    /** Asks for a member's wall clock. {@code askedMs} is by the asker's own count, and comes back in the answer. */
    @Tag(19)
    record AskTime(long askedMs, @Since(7) long tickTerm) implements PeerMessage {
        public AskTime(long askedMs) {
            this(askedMs, 0);
        }
    }

    @Tag(20)
    record Time(
            long askedMs,
            long epochMillis,
            @Since(7) Date date,
            @Since(7) Tick tick) implements PeerMessage {}

    /**
     * The most that a leader's tick can show. See {@link GroupTick}.
     *
     * @param term that leader's, or zero if the member knows of none
     * @param isOwn whether the member was that leader
     */
    record Tick(long term, boolean isOwn, long mostMs) {}

    /**
     * A member's copy of its group's date. See {@link KeptDate}.
     *
     * @param term that of the leader that it comes from, or zero if the member has none
     * @param serial rises with each word of that leader
     * @param earlierMs with {@code laterMs}: how far the date can lie from {@code timeMs}
     * @param guess whether it was taken from the clocks after a long outage, and no operator has confirmed it
     * @param logIndex where that leader's log ended then, or zero from 0.7.0
     */
    record Date(
            long term,
            long serial,
            long timeMs,
            long earlierMs,
            long laterMs,
            boolean guess,
            @Since(8) long logIndex) {}

    /**
     * A leader's query, for a follower to answer too. See {@link SecondOpinions}.
     *
     * @param firstOpenId the leader has no more use for answers to earlier ones
     * @param index it is to be answered after this entry, or as soon after it as can be
     * @param extent see {@link io.kestrel.replication.StateMachine#extentOf}
     */
    @Tag(23)
    record AskOpinion(long term, long id, long firstOpenId, long index, DirectBuffer query, int extent)
            implements PeerMessage {}

    /** The checksum of the answer that the follower had after an entry. */
    @Tag(24)
    record Opinion(long term, long id, long index, int checksum) implements PeerMessage {}

    /** Whether a node's word counts. {@code incarnation} is new at every start. */
    record Standing(long incarnation, boolean admitted, boolean lostData) {}
}
