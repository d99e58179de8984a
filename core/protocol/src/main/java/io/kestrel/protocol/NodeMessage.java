package io.kestrel.protocol;

import io.kestrel.platform.Credentials;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Proof;
import io.kestrel.protocol.machine.LostExchange;
import java.util.List;
import org.agrona.DirectBuffer;

/** What a replica and its clients say to each other. Tags below {@link #FIRST_TAG} belong to replication. */
public sealed interface NodeMessage {
    int FIRST_TAG = 32;
    Codec<NodeMessage> CODEC = Codec.of(NodeMessage.class);

    /**
     * Asks for a {@link Leadership} now and after every change.
     *
     * @param stranded the caller needs the leader and hears none. Only a node's key is believed
     * @param steadyMs the caller's monotonic clock, for a leader of 0.6.0
     */
    @Tag(32)
    record Watch(@Since(2) boolean stranded, @Since(6) long steadyMs) implements NodeMessage {
        public Watch(boolean stranded) {
            this(stranded, 0);
        }
    }

    /**
     * A node leads once it has applied all that earlier terms committed. Of two claims, the higher term is right.
     *
     * @param following it hears a leader and keeps up with it, so readers can read from it. A change is not announced
     */
    @Tag(33)
    record Leadership(
            long term,
            boolean leading,
            List<Member> members,
            @Since(2) boolean following) implements NodeMessage {
        public Leadership(long term, boolean leading, List<Member> members) {
            this(term, leading, members, false);
        }
    }

    /** Any node answers with {@link Status}. */
    @Tag(34)
    record GetStatus() implements NodeMessage {}

    @Tag(35)
    record Status(NodeStatus status) implements NodeMessage {}

    /**
     * Shuts out earlier epochs and returns the {@link Tail}, in one committed step. Replies repeat the attempt.
     *
     * @param lineage that of the sending group's committed roll, which shuts out earlier rolls too. Only a node's counts
     */
    @Tag(36)
    record Fence(
            String stream,
            long attempt,
            Epoch epoch,
            @Since(5) Lineage lineage) implements NodeMessage {
        public Fence(String stream, long attempt, Epoch epoch) {
            this(stream, attempt, epoch, Lineage.NONE);
        }
    }

    /**
     * Answered with {@link Tail} once committed. An empty block only asks for the tail, and skips the log.
     *
     * @param leastTimeMs for orders: the time that their deadlines go by had come this far at the sending. Otherwise zero
     * @param steadyMs with such a time: the sender's monotonic clock at that moment, for a receiver of 0.6.0
     * @param isTick whether that time is order management's tick, and no date
     * @param tokenMs with such a time: the receiver's own monotonic clock had come this far at the sending, going by its {@link Tail}s.
     *     So the receiver knows the longest that the block can have waited. Zero if they did not say
     * @param dateMs for orders: the sender's date, which matching's follows. Otherwise zero
     * @param doubtMs with such a date: how much later it may be, while it is disputed
     */
    @Tag(37)
    record Append(
            String stream,
            long attempt,
            Epoch epoch,
            Block block,
            @Since(6) long leastTimeMs,
            @Since(6) long steadyMs,
            @Since(7) boolean isTick,
            @Since(7) long tokenMs,
            @Since(7) long dateMs,
            @Since(7) long doubtMs)
            implements NodeMessage {
        public Append(String stream, long attempt, Epoch epoch, Block block) {
            this(stream, attempt, epoch, block, 0, 0, false, 0, 0, 0);
        }
    }

    /**
     * What the receiver holds, and how much of it every consumer has durably committed.
     *
     * @param steadyMs the receiver's monotonic clock, or zero
     * @param disputesDate whether the receiver's own date is in dispute
     */
    @Tag(38)
    record Tail(
            String stream,
            long attempt,
            Position tail,
            long consumedId,
            Pressure pressure,
            @Since(7) long steadyMs,
            @Since(8) boolean disputesDate)
            implements NodeMessage {
        public Tail(String stream, long attempt, Position tail, long consumedId, Pressure pressure) {
            this(stream, attempt, tail, consumedId, pressure, 0, false);
        }
    }

    /** In the answer to a node's fence, {@code proof} is the latest roll of its group that the receiver knows. */
    @Tag(39)
    record Refused(
            String stream,
            long attempt,
            Refusal cause,
            @Since(5) Lineage proof) implements NodeMessage {
        public Refused(String stream, long attempt, Refusal cause) {
            this(stream, attempt, cause, Lineage.NONE);
        }
    }

    /**
     * Asks any node that is not recovering for the messages after {@code afterId}, through {@code lastId}.
     * {@link Long#MAX_VALUE} follows the stream for good; a bounded range must be wholly held. The reader chooses the
     * subscription's number. At most {@link #WINDOW_BYTES} and one block are sent beyond what {@link Credit} confirms.
     * Only a replica that fetches a bounded range is sent more.
     */
    @Tag(40)
    record Subscribe(long subscription, String stream, long afterId, long lastId) implements NodeMessage {
        public static final int WINDOW_BYTES = 2 << 20;
    }

    @Tag(41)
    record Messages(long subscription, Block block) implements NodeMessage {}

    /**
     * Follows a results stream as {@link Subscribe} does, but is sent only what concerns one order-management group. It
     * may be {@link Relayed} results before the bus has committed them, and waits if it is ahead of the bus.
     */
    @Tag(60)
    record SubscribeFor(long subscription, String stream, long afterId, int omsGroup) implements NodeMessage {
        public Subscribe whole() {
            return new Subscribe(subscription, stream, afterId, Long.MAX_VALUE);
        }
    }

    @Tag(61)
    record Picked(long subscription, Excerpt excerpt) implements NodeMessage {}

    /** As {@link Picked}, but the bus has only proposed these results, which are of this generation. */
    @Tag(101)
    record Relayed(long subscription, long generation, Excerpt excerpt) implements NodeMessage {}

    /** Tells a {@link SubscribeFor} that the bus has committed its stream through this ID. */
    @Tag(102)
    record Held(long subscription, long lastId) implements NodeMessage {}

    /**
     * Follows a reports stream, but is sent only these accounts' reports, as {@link Picked}. In its excerpts each report
     * comes after a number: how far its ID lies beyond the previous report's, or beyond the start of the range. Any node
     * that is not recovering serves this, whether or not it leads, and waits if it has yet to reach {@code afterId}.
     *
     * @param ranges more accounts, from each first to each last, of which none is named twice
     */
    @Tag(63)
    record SubscribeAccounts(
            long subscription,
            String stream,
            long afterId,
            List<Integer> accounts,
            @Since(5) List<AccountRange> ranges) implements NodeMessage {
        public SubscribeAccounts(long subscription, String stream, long afterId, List<Integer> accounts) {
            this(subscription, stream, afterId, accounts, List.of());
        }

        public Subscribe whole() {
            return new Subscribe(subscription, stream, afterId, Long.MAX_VALUE);
        }
    }

    /** Answered with {@link AccountsChanged}. */
    @Tag(64)
    record ChangeAccounts(long subscription, List<Integer> added, List<Integer> removed) implements NodeMessage {}

    /** The oldest unanswered change holds for every report that is committed from now on. */
    @Tag(65)
    record AccountsChanged(long subscription) implements NodeMessage {}

    /** Any node answers with {@link End}. */
    @Tag(66)
    record GetEnd(String stream) implements NodeMessage {}

    /** The last ID that the node would serve now. Zero while it is recovering. */
    @Tag(67)
    record End(long lastId) implements NodeMessage {}

    /** The reader has dealt with this many bytes of messages since it subscribed. */
    @Tag(42)
    record Credit(long subscription, long bytes) implements NodeMessage {}

    @Tag(43)
    record Unsubscribe(long subscription) implements NodeMessage {}

    /** Ends a subscription. The node holds the IDs after {@code trimmedId}, through {@code lastId}, less the holes. */
    @Tag(44)
    record Unavailable(
            long subscription,
            Absence cause,
            long trimmedId,
            long lastId,
            @Since(2) List<Hole> holes) implements NodeMessage {
        public Unavailable(long subscription, Absence cause, long trimmedId, long lastId) {
            this(subscription, cause, trimmedId, lastId, List.of());
        }
    }

    /** A command goes through the log. A query changes nothing, and sees all that was committed before it was sent. */
    @Tag(45)
    record Call(long call, boolean query, DirectBuffer body) implements NodeMessage {}

    @Tag(46)
    record Reply(long call, DirectBuffer body) implements NodeMessage {}

    /** The node refuses a call or control request for good, and did nothing. */
    @Tag(47)
    record Rejected(long call, String cause) implements NodeMessage {
        /** In place of a call's number: the key itself is refused, and the link closes. */
        public static final long WHOLE_LINK = -1;

        public static final Rejected REVOKED = new Rejected(WHOLE_LINK, "refused: this key is revoked");
    }

    /**
     * A gateway's batch for the leader's log. A link may have {@link #WINDOW_BYTES} of batches that no
     * {@link Submitted} has confirmed. A change of leader drops any number of the last ones.
     *
     * @param timeMs the time that its deadlines go by, at the sending. Zero if the gateway knows none
     * @param steadyMs the gateway's monotonic clock at that moment, for a leader of 0.6.0
     */
    @Tag(48)
    record Submit(
            DirectBuffer batch,
            @Since(6) long timeMs,
            @Since(6) long steadyMs) implements NodeMessage {
        public static final int WINDOW_BYTES = 512 << 10;

        public Submit(DirectBuffer batch) {
            this(batch, 0, 0);
        }
    }

    /**
     * The oldest unconfirmed batches, of this size in all, have been applied.
     *
     * @param timeMs the time that deadlines go by, at some moment since then; zero under rules that know no deadlines
     * @param index only release 0.6.0 gives it or reads it
     * @param steps likewise
     * @param dateMs the latest date that was possible at that moment, for deadlines in Unix time; zero if the time is itself a date
     * @param waitedMs how long the last of them had to wait for room in the log
     * @param takesShed whether the rules know {@link Submission#shed}
     */
    @Tag(49)
    record Submitted(
            int bytes,
            @Since(5) long timeMs,
            @Since(6) long index,
            @Since(6) List<Step> steps,
            @Since(7) long dateMs,
            @Since(7) int waitedMs,
            @Since(7) boolean takesShed)
            implements NodeMessage {
        public record Step(long beforeIndex, long stepMs) {}

        public Submitted(int bytes, long timeMs, long dateMs) {
            this(bytes, timeMs, 0, List.of(), dateMs, 0, false);
        }

        public Submitted afterWaiting(int millis, boolean shedIsKnown) {
            return new Submitted(bytes, timeMs, index, steps, dateMs, millis, shedIsKnown);
        }
    }

    /** A {@link Submit}'s time was ahead of the leader's tick, so its deadlines are too late. It is dropped, and the link closes. */
    @Tag(183)
    record TickIsBehind() implements NodeMessage {}

    /** An operator's request to this very node, answered with an empty {@link Reply} or {@link Rejected}. */
    sealed interface Control extends NodeMessage {
        long call();
    }

    /** Starts handing leadership to a member, or to the best placed one if the name is empty. */
    @Tag(50)
    record TransferLeadership(long call, String to) implements Control {}

    /**
     * Adds or removes one member. Answered once committed.
     *
     * @param seenIndex the leader's last index when the sender read the members, so that a late copy undoes no later
     *     change; or 0 for no such check
     * @param others the groups that must have committed the last change first, where the sender finds them
     */
    @Tag(51)
    record ChangeMembers(
            long call,
            List<Member> members,
            @Since(4) long seenIndex,
            @Since(7) List<Group> others) implements Control {
        /** Follows their names in a refusal that passes by itself, if they have leaders. */
        public static final String AWAITED = " must first commit the last change of members";

        public record Group(String name, List<Member> members) {}

        public ChangeMembers(long call, List<Member> members) {
            this(call, members, 0, List.of());
        }
    }

    /** From a restore, which needs a leader of the bus. Lets a rebooted member win although no other group confirms its members. */
    @Tag(249)
    record ElectUnconfirmed(long call) implements Control {}

    /**
     * Has a leader send its log to a node that is not yet a member, and admit it, for the next ten seconds. It counts
     * for nothing meanwhile. The leader's status names it once it is keeping up. A node with no leader instead
     * dials it for that long in the place of the silent member of that name, for an election by all.
     */
    @Tag(55)
    record Invite(long call, Member joiner) implements Control {}

    @Tag(52)
    record TakeSnapshot(long call) implements Control {}

    /**
     * For a few seconds the node starts no snapshot unasked, so one that is asked for starts at once and is not replaced.
     * The answer is {@link Rejected} while a snapshot is being written, and the hold is renewed all the same.
     */
    @Tag(110)
    record HoldSnapshots(long call) implements Control {}

    /** Has a leader take its hosts' clocks as the date, or for matching that of order management. The reply is a {@link Done}. */
    @Tag(230)
    record SetTime(long call) implements Control {
        public record Done(long dateMs, long movedMs) {
            public static final Codec<Done> CODEC = Codec.of(Done.class);
        }
    }

    /** Declares this node's log good enough, although too many members have lost theirs to prove it. */
    @Tag(53)
    record ForceAdmission(long call) implements Control {}

    /** Precedes a forced admission that gives up published changes, or directives: if this node leads, they keep their IDs, and broker keys their claims. */
    @Tag(99)
    record GoOnFrom(
            long call,
            List<NodeStatus.Input> published,
            @Since(6) List<LostExchange> exchanges,
            @Since(6) List<Identity> claims)
            implements Upkeep {}

    /**
     * Precedes a forced admission: if this node leads, it revokes whichever of these its log has lost, before any input.
     *
     * @param forked its log ends in entries that were never committed, and readers have seen what took their place
     */
    @Tag(118)
    record KeepRevoked(
            long call, List<Identity> keys, @Since(8) boolean forked) implements Upkeep {
        public KeepRevoked(long call, List<Identity> keys) {
            this(call, keys, false);
        }
    }

    /** Has this group's nodes refuse a read, publish or admin key from now on. Answered once committed. */
    @Tag(54)
    record Revoke(long call, Identity key) implements Control {}

    /** Has a new order-management group read results from here on. It does nothing once the group has sent orders there. */
    @Tag(62)
    record StartReading(long call, String stream, Position after) implements Control {}

    /** Any replica that could serve the stream answers with its {@link StreamExtent}. */
    @Tag(200)
    record GetExtent(long call, String stream) implements Upkeep {}

    /** From a process that lacks the cluster's secret, about its callers. Any replica answers with {@link Vouched}. */
    @Tag(210)
    record Vouch(long call, List<Proof> proofs) implements NodeMessage {
        public static final int MAX_PROOFS = 48;
    }

    /**
     * A verdict for each proof, in order.
     *
     * @param current whether the replica would know of any secret that has been retired
     */
    @Tag(211)
    record Vouched(long call, boolean current, List<Verdict> verdicts) implements NodeMessage {}

    /** The last frame of a handshake, unless there is a refusal. */
    record Verdict(DirectBuffer welcome, String refusal) {}

    /** Any replica answers with an account's {@link Key}. */
    @Tag(212)
    record IssueKey(long call, Identity key) implements Upkeep {
        public static final Codec<Key> REPLY = Codec.of(Key.class);
    }

    /** Any process answers with what it holds and uses now. */
    @Tag(117)
    record GetCredentials(long call) implements Upkeep {
        public static final Codec<Credentials.Summary> REPLY = Codec.of(Credentials.Summary.class);

        public NodeMessage answer(Identity caller, Platform platform) {
            String objection = Rights.toSend(this).objectionTo(caller);
            return objection.isEmpty()
                    ? new Reply(call, REPLY.encode(Credentials.of(platform).summary()))
                    : new Rejected(call, objection);
        }
    }

    /**
     * From a standby site, to a leader, which replies with the next {@link LogPiece}. A link's first says where to start.
     *
     * @param life that of the standby's copy, or 0 to start after the leader's snapshot
     * @param keptIndex how much of the log a promotion would keep, or 0
     * @param lagMs the age of what a promotion would keep
     */
    @Tag(220)
    record ReadLog(long call, long life, long afterIndex, long afterTerm, long keptIndex, long lagMs)
            implements NodeMessage {}

    /** The requests behind backup and repair. Some have a {@link Reply} with a body. */
    sealed interface Upkeep extends Control {}

    /** Has the order-management leader keep gateways' batches waiting. Answered once all earlier ones are applied. */
    @Tag(70)
    record HoldInput(long call, int millis) implements Upkeep {
        public static final int MAX_MILLIS = 1000;
    }

    /** Offset 0 opens the node's snapshot, which then stays readable on this link. The last piece is empty. */
    @Tag(71)
    record ReadSnapshot(long call, long offset) implements Upkeep {}

    /** Has a node with no leader work out, on a copy, where its whole log leads, and compare that with others' tails. */
    @Tag(72)
    record Rehearse(long call, List<NodeStatus.Input> tails) implements Upkeep {}

    /** Moves a stream on the bus forward, over messages that its sender has trimmed. Answered once committed. */
    @Tag(73)
    record Skip(long call, String stream, Position to) implements Upkeep {}

    /** With Kafka, has a stream's sender commit a {@code LogCommand.ReplaceRegistry}, and returns its reply. */
    @Tag(171)
    record ReplaceRegistry(long call, DirectBuffer command) implements Upkeep {}

    /** Any replica answers with its {@link Rules}. */
    @Tag(74)
    record GetRules(long call) implements Upkeep {}

    /** Any replica answers with the memory that it can give to its state. */
    @Tag(90)
    record GetMemory(long call) implements Upkeep {}

    /** Any replica answers with the latest roll that another group has shown. */
    @Tag(247)
    record GetRoll(long call, String group, long generation) implements Upkeep {}

    /** Shows a leader the committed roll of a group that sends no fences. Answered once committed. */
    @Tag(248)
    record KeepRoll(long call, String group, long generation, Lineage lineage) implements Upkeep {}

    /** Any replica answers with the {@link EntryTimes} from when it last led: of the entry with one ID and the one before, or all for 0. */
    @Tag(100)
    record GetEntryTimes(long call, String stream, @Since(7) long id) implements Upkeep {
        public GetEntryTimes(long call, String stream) {
            this(call, stream, 0);
        }
    }

    /** Why a receiver did not take a fence or an append. */
    enum Refusal {
        NOT_LEADER,
        STALE_TERM,
        OTHER_CLUSTER,
        /** The block does not start at the tail, its epoch was never fenced, or its token is ahead of the receiver's clock. */
        OUT_OF_ORDER,
        /** The receiver does not take this stream, or not yet. */
        NOT_WANTED,
        /** An excerpt lacks a result that concerns the receiver. */
        INCOMPLETE
    }

    /** Why a node cannot supply a range. */
    enum Absence {
        TRIMMED,
        NOT_YET_WRITTEN,
        DAMAGED,
        RECOVERING,
        UNKNOWN_STREAM
    }
}
