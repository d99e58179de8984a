package io.kestrel.node.bus;

import static java.util.Objects.requireNonNull;

import io.kestrel.bus.BusMachine;
import io.kestrel.client.Caller;
import io.kestrel.node.port.CallerSession;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.ConsumerList;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.replication.ReplicaView;
import io.kestrel.replication.raft.Lag;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bus group's {@link ConsumerList} in step with the one in the first order-management group, since no sender would refill
 * it. A name changes there first, and the bus adopts the result. A cursor moves on the bus first, and is confirmed once it has been
 * copied, as is a message of a guest's stream. Whichever side has gone back is given the other's list.
 */
final class ConsumerCopy {
    private static final long LOOK_NS = 10_000_000;

    /** A restore may have changed what order management holds. */
    private static final long RECHECK_NS = 5_000_000_000L;

    private static final long RETRY_NS = 200_000_000;
    private static final long NONE = -1;

    private record Waiting(
            CallerSession session, BusCall.Registration change, long endNs, Consumer<BusCall.Cursors> reply) {}

    private final Platform platform;
    private final int busGroup;
    private final boolean active;
    private final ReplicaView replica;
    private final Lag lag;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private final Supplier<Caller> dial;
    private final HeldReplies replies;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private @Nullable Caller oms;

    /** What order management is known to hold. */
    private @Nullable ConsumerList kept;

    private boolean omsHasVersions;
    private boolean omsMayKeepEnds;
    private long omsRecovery;
    private boolean comparedInThisLead;

    /** The last held reply when the two lists were last the same. Cursors change only with such a reply. */
    private long comparedNumber = NONE;

    private boolean recalled;

    /** Whether a step waits for the bus's own group. */
    private boolean busy;

    /** Names and cursors take turns, so that a flood of either holds up neither. */
    private boolean changeIsNext;

    private long lookedNs;
    private long checkedNs;

    ConsumerCopy(
            int busGroup,
            boolean active,
            boolean mayBeOld,
            Lag lag,
            MachineAdapter adapter,
            Proposer proposer,
            Supplier<Caller> dial,
            HeldReplies replies,
            Platform platform) {
        this.platform = platform;
        this.busGroup = busGroup;
        this.active = active;
        this.replica = lag.replica();
        this.lag = lag;
        this.adapter = adapter;
        this.proposer = proposer;
        this.dial = dial;
        this.replies = replies;
        this.recalled = !mayBeOld;
        this.lookedNs = platform.nanoTime();
        this.checkedNs = lookedNs - RECHECK_NS;
    }

    /** Whether this member is known to have every cursor that was ever confirmed. */
    boolean isRecalled() {
        return recalled;
    }

    /** Whether this leader knows which IDs the guests' streams have used. */
    boolean knowsEnds() {
        return !active || comparedInThisLead;
    }

    /** Has a caller's command done, and sends the reply as soon as that may be. */
    void submit(CallerSession session, DirectBuffer command, Consumer<DirectBuffer> send) {
        BusCall call = active ? BusCall.CODEC.decode(command) : null;
        if (call == null || isLocal(session, call)) {
            proposer.propose(new LogCommand.Call(command), applied -> send.accept(requireNonNull(applied.reply())));
            return;
        }
        Consumer<BusCall.Cursors> reply = answer -> send.accept(BusCall.Cursors.CODEC.encode(answer));
        if (call instanceof BusCall.Registration change) {
            waiting.add(new Waiting(session, change, platform.nanoTime() + HeldReplies.LONGEST_NS, reply));
            if (!omsHasVersions) {
                // Its rules may have started since the last answer.
                checkedNs = lookedNs - RECHECK_NS;
            }
        } else {
            log(call, answer -> replies.hold(session, call, answer, reply));
        }
    }

    /** A consumer's {@code open} is a commit of nothing. A reader that has no cursor must make no work for order management. */
    private boolean isLocal(CallerSession session, BusCall call) {
        if (BusHolds.isHold(call.consumer())) {
            return true;
        }
        return call instanceof BusCall.Commit commit
                ? commit.id() <= 0 || BusCall.isReserved(call.consumer())
                : session.scope() == Scope.READ && bus().hasAdopted() && !bus().isRegistered(call);
    }

    void forget(CallerSession session) {
        replies.forget(session);
        waiting.removeIf(request -> request.session.equals(session));
    }

    /** Nothing that was asked under one lead is acted on under the next. */
    void onLeadChanged() {
        hangUp();
        kept = null;
        comparedInThisLead = false;
        replies.onLeadChanged();
        busy = false;
        checkedNs = lookedNs - RECHECK_NS;
    }

    /** Only while the machine is at rest. */
    void poll(long nowNs) {
        if (!active || (recalled && !replica.isLeading())) {
            hangUp();
            return;
        }
        Caller caller = oms == null ? dial.get() : oms;
        oms = caller;
        caller.poll(nowNs);
        if (nowNs - lookedNs >= LOOK_NS) {
            lookedNs = nowNs;
            replies.poll();
            failOverdue(nowNs);
        } else if (waiting.isEmpty()) {
            return;
        }
        if (caller.unanswered() > 0 || busy) {
            return;
        }
        ConsumerList theirs = kept;
        boolean awaitsRules = !omsMayKeepEnds && mayKeepEnds();
        if (nowNs - checkedNs >= (recalled && theirs != null && !awaitsRules ? RECHECK_NS : RETRY_NS)) {
            checkedNs = nowNs;
            ask(caller, new OmsCall.GetConsumers(busGroup), this::onRead);
        } else if (theirs != null
                && (comparedNumber != replies.lastNumber()
                        || !waiting.isEmpty()
                        || mayStartEnds(theirs)
                        || !bus().uncopiedEnds().isEmpty())
                && hasAppliedEarlierTerms()) {
            step(caller, theirs);
        }
    }

    private void failOverdue(long nowNs) {
        while (!waiting.isEmpty() && nowNs - waiting.getFirst().endNs >= 0) {
            waiting.remove()
                    .reply
                    .accept(
                            BusCall.Cursors.failed(
                                    "oms-1 keeps the consumers' names, and does not answer. This may yet take effect, and is safe to repeat"));
        }
    }

    private void onRead(OmsReply reply) {
        if (reply instanceof OmsReply.Consumers read) {
            // Or over a slow link the next question would always be due before this answer was used.
            checkedNs = platform.nanoTime();
            kept = read.list();
            omsHasVersions = read.hasVersions();
            omsMayKeepEnds = read.mayKeepEnds();
            omsRecovery = read.recovery();
            comparedNumber = NONE;
        }
    }

    /** Until then the log may hold a registration whose retirement only order management has. */
    private boolean hasAppliedEarlierTerms() {
        return replica.hasLeader() && lag.hasApplied(0);
    }

    private void step(Caller caller, ConsumerList theirs) {
        ConsumerList adopted = bus().list();
        long number = replies.lastNumber();
        ConsumerList own = adopted.keepsEnds() ? adopted.reaching(bus().uncopiedEnds()) : adopted;
        // The leader logs the ends that have been copied, which releases those messages on every member.
        if (catchUp(replica.isLeading() ? adopted : own, allowingForRecovery(theirs, adopted))) {
            return;
        }
        recalled = true;
        if (!replica.isLeading() || (own.version() > 0 && !omsHasVersions) || (own.keepsEnds() && !omsMayKeepEnds)) {
            // A group that was restored from an earlier release's backup has yet to start its rules.
            kept = null;
        } else if (own.version() == 0 && omsHasVersions && mayAdopt()) {
            keep(caller, own.first(platform.epochMillis()), theirs, () -> {});
        } else if (mayStartEnds(own)) {
            boolean remembers = bus().hasHadGuestMessages();
            keep(caller, own.reaching(List.of()).afterRecovery(omsRecovery, remembers), theirs, () -> {});
        } else if (changeIsNext && !waiting.isEmpty()) {
            changeIsNext = false;
            change(caller, waiting.getFirst(), own, theirs);
        } else if (own.equals(theirs)) {
            onCopied(number);
        } else {
            keep(caller, own, theirs, () -> onCopied(number));
        }
    }

    /** Order management's list, or what must replace both if that group has been recovered since they were compared. */
    private ConsumerList allowingForRecovery(ConsumerList theirs, ConsumerList own) {
        ConsumerList latest = own.version() > theirs.version() ? own.raisedTo(theirs) : theirs.raisedTo(own);
        return latest.keepsEnds() && omsRecovery > latest.recoveries().latest()
                ? latest.afterRecovery(omsRecovery, recalled && own.keepsEnds())
                : theirs;
    }

    /** Returns whether the bus lacks something. A follower logs nothing, and looks again. */
    private boolean catchUp(ConsumerList own, ConsumerList theirs) {
        List<BusCall> missed;
        if (own.version() > 0 || theirs.version() > 0) {
            missed = theirs.isAheadOf(own) ? List.of(new BusCall.Adopt("", theirs)) : List.of();
        } else {
            missed = recalled ? List.of() : bus().missedUnderRules4(theirs);
        }
        if (missed.isEmpty()) {
            return false;
        }
        if (replica.isLeading() && (theirs.keepsEnds() ? mayKeepEnds() : theirs.version() == 0 || mayAdopt())) {
            missed.subList(0, missed.size() - 1).forEach(call -> log(call, answer -> {}));
            logAndWait(missed.get(missed.size() - 1), answer -> recalled = true);
        } else {
            kept = null;
        }
        return true;
    }

    private void change(Caller caller, Waiting request, ConsumerList own, ConsumerList theirs) {
        BusCall.Registration change = request.change;
        Consumer<BusCall.Cursors> done = answer -> {
            if (waiting.remove(request)) {
                replies.hold(request.session, change, answer, request.reply);
            }
        };
        if (own.version() == 0) {
            logAndWait(change, done);
            return;
        }
        String objection = bus().objection(change);
        if (!objection.isEmpty()) {
            done.accept(BusCall.Cursors.failed(objection));
            return;
        }
        // No count would do as the number, since both groups can be taken back.
        ConsumerList next = own.after(change, platform.random().nextLong(1, Long.MAX_VALUE), platform.epochMillis());
        keep(caller, next, theirs, () -> logAndWait(new BusCall.Adopt(change.stream(), next), done));
    }

    /** A list without a version has no condition, so a leader that has been deposed must send none. */
    private void keep(Caller caller, ConsumerList list, ConsumerList replaced, Runnable then) {
        busy = true;
        proposer.confirm(() -> {
            busy = false;
            kept = null;
            ask(caller, new OmsCall.KeepConsumers(busGroup, list, replaced.version()), reply -> {
                if (reply instanceof OmsReply.Done) {
                    kept = list;
                    comparedNumber = NONE;
                    then.run();
                }
            });
        });
    }

    private void onCopied(long number) {
        comparedNumber = number;
        comparedInThisLead = true;
        changeIsNext = true;
        replies.releaseThrough(number);
    }

    private void logAndWait(BusCall call, Consumer<BusCall.Cursors> then) {
        busy = true;
        log(call, answer -> {
            busy = false;
            comparedNumber = NONE;
            then.accept(answer);
        });
    }

    private void log(BusCall call, Consumer<BusCall.Cursors> then) {
        proposer.propose(
                new LogCommand.Call(BusCall.CODEC.encode(call)),
                applied -> then.accept(BusCall.Cursors.CODEC.decode(requireNonNull(applied.reply()))));
    }

    private boolean mayAdopt() {
        return bus().rules().started() >= ConsumerList.RULES;
    }

    private boolean mayKeepEnds() {
        return bus().rules().started() >= ConsumerList.RULES_OF_ENDS;
    }

    private boolean mayStartEnds(ConsumerList list) {
        return list.version() > 0 && !list.keepsEnds() && omsMayKeepEnds && mayKeepEnds();
    }

    private BusMachine bus() {
        return (BusMachine) adapter.machine();
    }

    void hangUp() {
        if (oms != null) {
            oms.close();
            oms = null;
        }
    }

    /** What fails is tried again at the next check. */
    private static void ask(Caller caller, OmsCall call, Consumer<OmsReply> then) {
        caller.call(call instanceof OmsCall.Query, OmsCall.CODEC.encode(call), new Caller.Answer() {
            @Override
            public void onReply(DirectBuffer body) {
                then.accept(OmsReply.CODEC.decode(body));
            }

            @Override
            public void onRejected(String cause) {}
        });
    }
}
