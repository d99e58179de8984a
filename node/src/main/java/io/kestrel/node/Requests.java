package io.kestrel.node;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.FirstVersion;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.Applied;
import io.kestrel.stream.Host;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Relay;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The leader's handling of what clients want in the log: fences, blocks, calls and gateways' batches. */
final class Requests {

    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);

    private final Parts parts;
    private final Pressures pressures;

    private final Confirmations confirmations;

    private final Batches batches;

    /** The streams from nodes that the machine has said it takes, so that no later block waits to ask it. */
    private final Set<String> ownStreams = new HashSet<>();

    private Pressure pressure = Pressure.NONE;
    private long nextPressureNs;

    Requests(Parts parts, Pressures pressures, Valve valve) {
        this.parts = parts;
        this.pressures = pressures;

        this.confirmations = new Confirmations(parts.platform().nanoTime());
        this.batches = new Batches(parts.proposer(), valve, confirmations);
        this.nextPressureNs = parts.platform().nanoTime();
    }

    void poll(long nowNs) {
        if (nowNs - nextPressureNs >= 0) {
            nextPressureNs = nowNs + 10_000_000;
            pressure = pressures.overall();
        }
        confirmations.poll(nowNs);
        batches.poll(nowNs);
    }

    /** Proposes the batches that this turn has read, unless they had better wait for more. */
    void flush(long nowNs) {
        batches.poll(nowNs);
    }

    /** Nothing that was asked of one leader is done or answered by the next. */
    void forgetAll(Collection<Session> sessions) {
        batches.clear();
        sessions.forEach(this::forget);
    }

    /** See {@link Valve#hold}. */
    void hold(int millis) {
        batches.hold(millis);
    }

    void forget(Session session) {
        batches.forget(session);
        confirmations.forget(session);
        session.forgetRequests();
    }

    void onSubmit(Session session, DirectBuffer batch) {
        session.require(
                session.scope() == Scope.NODE && parts.kind().equals("oms"), "submit requests to " + parts.group());
        session.submitting = true;
        if (!parts.replica().isLeading()) {
            // A later batch on this link could otherwise overtake the one that is dropped here.
            session.link.close();
            return;
        }
        session.charge(batch);
        batches.add(session, batch);
    }

    void onFence(Session session, NodeMessage.Fence fence) {
        String stream = fence.stream();
        long attempt = fence.attempt();
        if (screen(session, stream, attempt, fence.epoch())) {
            Optional<Relay> relay = relayOf(session, stream);
            relay.ifPresent(Relay::onFenceProposed);
            propose(
                    session,
                    new LogCommand.Fence(
                            stream,
                            fence.epoch(),
                            session.scope() == Scope.PUBLISH
                                    ? session.link.identity().subject()
                                    : ""),
                    session.charge(NOTHING),
                    applied -> {
                        relay.ifPresent(Relay::onFenceApplied);
                        answer(session, stream, attempt, applied.refusal());
                    });
        }
    }

    void onAppend(Session session, NodeMessage.Append append) {
        String stream = append.stream();
        long attempt = append.attempt();
        Block block = append.block();
        if (!block.isIntact()) {
            throw new MalformedException("the block after ID " + block.after().id() + " is damaged");
        }
        if (!screen(session, stream, attempt, append.epoch())) {
            return;
        }
        if (block.count() == 0) {
            answer(session, stream, attempt, parts.host().inlet(stream).check(append.epoch()));
        } else {
            int cost = session.charge(block.messages());
            Optional<Relay> relay = relayOf(session, stream);
            relay.ifPresent(early -> early.onProposed(parts.host().inlet(stream), append.epoch(), block));
            // Receipts are timed by the last sequence that they confirm.
            long timedId = stream.startsWith("receipts-") && session.scope() == Scope.NODE
                    ? Receipt.lastSequenceIn(block)
                    : block.last().id();
            propose(session, new LogCommand.Append(stream, append.epoch(), block), cost, applied -> {
                relay.ifPresent(early -> early.onApplied(parts.host().inlet(stream), applied.refusal() != null));
                if (applied.refusal() == null) {
                    confirmations.onAppended(session, tailOf(stream, attempt));
                    if (session.scope() == Scope.NODE) {
                        parts.proposer().time(stream, timedId);
                    }
                } else {
                    answer(session, stream, attempt, applied.refusal());
                }
            });
        }
    }

    private Optional<Relay> relayOf(Session publisher, String stream) {
        return publisher.scope() == Scope.NODE && stream.startsWith("results-")
                ? Optional.of(parts.relay(stream))
                : Optional.empty();
    }

    /** A node that does not lead stays silent: the caller is told of each new leader, and sends again. */
    void onCall(Session session, NodeMessage.Call call) {
        long number = call.call();
        if (!parts.replica().isLeading()) {
            return;
        }
        String refusal = parts.host().machine().vet(session.link.identity(), call.query(), call.body());
        if (!refusal.isEmpty()) {
            session.send(new NodeMessage.Rejected(number, refusal));
            return;
        }
        int cost = session.charge(call.body());
        if (call.query()) {
            DirectBuffer body = Writer.copyOf(call.body());
            parts.proposer()
                    .confirm(() -> session.deferQuery(() -> {
                        session.onAnswered(cost);
                        query(session, number, body);
                    }));
        } else {
            propose(
                    session,
                    new LogCommand.Call(parts.host().machine().entryFor(session.link.identity(), call.body())),
                    cost,
                    applied -> reply(session, number, requireNonNull(applied.reply())));
        }
    }

    void onControl(Session session, NodeMessage.Control control) {
        Runnable done = () -> session.send(new NodeMessage.Reply(control.call(), NOTHING));
        String refusal = session.scope() == Scope.ADMIN ? Names.objection(control) : "this needs an admin key";
        refusal = refusal.isEmpty() ? parts.replica().control(control) : refusal;
        if (!refusal.isEmpty()) {
            session.send(new NodeMessage.Rejected(control.call(), refusal));
        } else if (control instanceof NodeMessage.Revoke revoke) {
            propose(
                    session,
                    new LogCommand.Revoke(session.link.identity(), revoke.key()),
                    session.charge(NOTHING),
                    applied -> {
                        if (applied.refusal() == null) {
                            done.run();
                        } else {
                            session.send(new NodeMessage.Rejected(
                                    control.call(),
                                    parts.group() + " holds its limit of " + Host.MAX_REVOKED + " revoked keys"));
                        }
                    });
        } else if (control instanceof NodeMessage.StartReading start) {
            propose(
                    session,
                    new LogCommand.StartReading(start.stream(), start.after()),
                    session.charge(NOTHING),
                    applied -> done.run());
        } else if (control instanceof NodeMessage.ChangeMembers) {
            propose(
                    session,
                    new LogCommand.Note(session.link.identity(), "changed the members"),
                    session.charge(NOTHING),
                    applied -> done.run());
        } else {
            done.run();
        }
    }

    /** A query changes nothing, so whatever goes wrong in one need cost nobody else anything. */
    private void query(Session session, long call, DirectBuffer body) {
        try {
            reply(session, call, parts.host().machine().onQuery(body));
        } catch (RuntimeException e) {
            session.send(new NodeMessage.Rejected(call, "the query failed: " + e));
        }
    }

    /** A machine answers in the newest version. Matching's replies are the same in all. */
    private void reply(Session session, long call, DirectBuffer body) {
        boolean first = session.link.version() == 1;
        if (first && parts.kind().equals("oms")) {
            body = OmsReply.CODEC.encode(FirstVersion.of(OmsReply.CODEC.decode(body)), 1);
        } else if (first && parts.kind().equals("bus")) {
            body = BusCall.Cursors.CODEC.encode(BusCall.Cursors.CODEC.decode(body), 1);
        }
        session.send(new NodeMessage.Reply(call, body));
    }

    private void propose(Session session, LogCommand command, int cost, Consumer<Applied> done) {
        parts.proposer().propose(command, applied -> {
            session.onAnswered(cost);
            done.accept(applied);
        });
    }

    /** Refuses what need not enter the log. Returns whether the request goes on. */
    private boolean screen(Session session, String stream, long attempt, Epoch epoch) {
        if (session.scope() != Scope.NODE && !Streams.isValidName(stream)) {
            throw new MalformedException(
                    "a stream's name is up to 64 lower-case letters, digits, dashes and underscores");
        }
        // The cluster's own streams come only from its nodes.
        boolean guest = session.scope() == Scope.PUBLISH && parts.kind().equals("bus") && BusCall.isGuestStream(stream);
        session.require(session.scope() == Scope.NODE || guest, "publish this stream to " + parts.group());
        NodeMessage.Refusal refusal = !parts.replica().isLeading()
                ? NodeMessage.Refusal.NOT_LEADER
                : !epoch.cluster().equals(parts.config().id())
                        ? NodeMessage.Refusal.OTHER_CLUSTER
                        : isWanted(session, stream, guest) ? null : NodeMessage.Refusal.NOT_WANTED;
        if (refusal != null) {
            answer(session, stream, attempt, refusal);
        }
        return refusal == null;
    }

    private boolean isWanted(Session session, String stream, boolean guest) {
        if (!guest && ownStreams.contains(stream)) {
            return true;
        }
        if (!parts.host().machine().receives(stream)) {
            return false;
        }
        if (!guest) {
            ownStreams.add(stream);
        }
        String subject = session.link.identity().subject();
        return !guest || (pressure == Pressure.NONE && Guests.hasRoom(parts, stream, subject));
    }

    private void answer(Session session, String stream, long attempt, NodeMessage.@Nullable Refusal refusal) {
        session.send(refusal != null ? new NodeMessage.Refused(stream, attempt, refusal) : tailOf(stream, attempt));
    }

    private NodeMessage.Tail tailOf(String stream, long attempt) {
        Position tail = parts.host().inlet(stream).tail();
        return new NodeMessage.Tail(
                stream, attempt, tail, parts.host().machine().consumedId(stream, tail.id()), pressure);
    }
}
