package io.kestrel.node;

import io.kestrel.bus.BusMachine;
import io.kestrel.client.Caller;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.ConsumerList.Entry;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.replication.Lag;
import io.kestrel.replication.ReplicaView;
import io.kestrel.stream.Host;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Proposer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A bus leader keeps a copy of its consumers and their cursors in the first order-management group, since no sender would refill
 * those. It confirms a change once the copy has it. A member whose disk may be old first recalls whatever the copy has.
 */
final class ConsumerCopy {
    private static final long LOOK_NS = 10_000_000;

    /** A restore may have changed the copy. */
    private static final long RECHECK_NS = 5_000_000_000L;

    private static final long RECALL_NS = 200_000_000;
    private static final long NONE = -1;

    private final int busGroup;
    private final boolean active;
    private final ReplicaView replica;
    private final Lag lag;
    private final Host host;
    private final Proposer proposer;
    private final Supplier<Caller> dial;
    private final HeldReplies replies;
    private @Nullable Caller oms;

    /** What order management is known to hold. */
    private @Nullable List<Entry> copied;

    /** The streams and names that are registered both here and there. */
    private Set<List<String>> assured = new HashSet<>();
    /** An earlier release keeps no copy. */
    private boolean unsupported;

    /** The last held reply when the cursors were last compared with the copy. They change only with such a reply. */
    private long comparedNumber = NONE;

    private boolean recalled;
    private boolean confirming;
    private long lookedNs;
    private long checkedNs;

    ConsumerCopy(
            int busGroup,
            boolean active,
            boolean mayBeOld,
            Lag lag,
            Host host,
            Proposer proposer,
            Supplier<Caller> dial,
            HeldReplies replies,
            long nowNs) {
        this.busGroup = busGroup;
        this.active = active;
        this.replica = lag.replica();
        this.lag = lag;
        this.host = host;
        this.proposer = proposer;
        this.dial = dial;
        this.replies = replies;
        this.recalled = !mayBeOld;
        this.lookedNs = nowNs;
        this.checkedNs = nowNs - RECHECK_NS;
    }

    /** Whether this member is known to have every cursor that was ever confirmed. */
    boolean isRecalled() {
        return recalled;
    }

    /** What sends the reply to a log's command, as soon as that may be. */
    Consumer<DirectBuffer> replierOf(Session session, DirectBuffer command, Consumer<DirectBuffer> reply) {
        if (!active) {
            return reply;
        }
        BusCall call = BusCall.CODEC.decode(command);
        return body -> {
            BusCall.Cursors answer = BusCall.Cursors.CODEC.decode(body);
            if (answer.error().isEmpty() && needsCopy(call)) {
                replies.hold(session, call, answer, sent -> reply.accept(BusCall.Cursors.CODEC.encode(sent)));
            } else {
                reply.accept(body);
            }
        };
    }

    /** A reader's {@code open} is a commit of nothing. */
    private boolean needsCopy(BusCall call) {
        if (call instanceof BusCall.Commit commit) {
            return commit.id() > 0 && !BusCall.isReserved(call.consumer()) && !BusHolds.isHold(call.consumer());
        }
        List<String> name = List.of(call.stream(), call.consumer());
        if (call instanceof BusCall.Retire) {
            assured.remove(name);
        }
        return !BusHolds.isHold(call.consumer()) && !assured.contains(name);
    }

    void forget(Session session) {
        replies.forget(session);
    }

    /** Nothing that was asked under one lead is acted on under the next. */
    void onLeadChanged() {
        hangUp();
        copied = null;
        assured = new HashSet<>();
        replies.onLeadChanged();
        confirming = false;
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
        if (nowNs - lookedNs < LOOK_NS) {
            return;
        }
        lookedNs = nowNs;
        replies.poll();
        if (caller.unanswered() > 0 || confirming) {
            return;
        }
        long number = replies.lastNumber();
        // The rules that keep a copy may have started since the last answer.
        if ((unsupported && comparedNumber != number)
                || nowNs - checkedNs >= (recalled && (copied != null || unsupported) ? RECHECK_NS : RECALL_NS)) {
            checkedNs = nowNs;
            ask(caller, new OmsCall.GetVenue(), venue -> onVenue(caller, venue, number));
        } else if (copied != null && comparedNumber != number) {
            keep(caller);
        }
    }

    private void onVenue(Caller caller, OmsReply reply, long number) {
        if (reply instanceof OmsReply.Venue venue) {
            unsupported = venue.rulesVersion() < BusCall.Recall.RULES;
            recalled |= unsupported;
            if (unsupported) {
                comparedNumber = number;
                replies.releaseThrough(number);
            } else {
                ask(caller, new OmsCall.GetConsumers(busGroup), this::onCopy);
            }
        }
    }

    /** A follower proposes nothing, and looks again. */
    private void onCopy(OmsReply reply) {
        if (!(reply instanceof OmsReply.Consumers copy) || !(recalled || hasAppliedEarlierTerms())) {
            return;
        }
        List<BusCall> missed = recalled ? List.of() : ((BusMachine) host.machine()).missedUnderRules4(copy.list());
        if (missed.isEmpty()) {
            recalled = true;
            copied = copy.list().entries();
            comparedNumber = NONE;
        }
        for (BusCall call : missed) {
            proposer.propose(
                    new LogCommand.Call(BusCall.CODEC.encode(call)),
                    applied -> recalled |= call.equals(missed.get(missed.size() - 1)));
        }
    }

    /** Until then the log may hold a registration whose retirement only the copy has. */
    private boolean hasAppliedEarlierTerms() {
        return replica.hasLeader() && lag.hasApplied(0);
    }

    /** A leader that has been deposed must not overwrite its successor's copy. */
    private void keep(Caller caller) {
        List<Entry> own = ((BusMachine) host.machine()).list().entries();
        long number = replies.lastNumber();
        comparedNumber = number;
        if (own.equals(copied)) {
            onCopied(own, number);
            return;
        }
        confirming = true;
        proposer.confirm(() -> {
            confirming = false;
            copied = null;
            ask(
                    caller,
                    new OmsCall.KeepConsumers(busGroup, new io.kestrel.protocol.ConsumerList(own, 0, 0), 0),
                    reply -> {
                        if (reply instanceof OmsReply.Done) {
                            onCopied(own, number);
                        }
                    });
        });
    }

    private void onCopied(List<Entry> own, long number) {
        copied = own;
        if (number == replies.lastNumber()) {
            assured = new HashSet<>(own.stream()
                    .filter(entry -> !entry.retired())
                    .map(entry -> List.of(entry.stream(), entry.name()))
                    .toList());
        }
        replies.releaseThrough(number);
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
