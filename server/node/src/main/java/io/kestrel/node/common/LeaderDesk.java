package io.kestrel.node.common;

import io.kestrel.node.port.CallerSession;
import io.kestrel.node.port.Confirmations;
import io.kestrel.node.routes.Pressures;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.RemoteClock;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Receipt;
import io.kestrel.replication.ReplicaView;
import io.kestrel.replication.raft.GroupClock;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.apply.Applied;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.serve.ResultRelay;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The leader's handling of what clients want in the log: fences, blocks, calls and operators' requests. */
public final class LeaderDesk {

    /** Each query travels to the followers, ahead of the log. */
    private static final int MAX_QUERY_BYTES = 4 << 10;

    private static final String SET_TIME = "set the time";

    private final Platform platform;
    private final String cluster;
    private final String group;
    private final ReplicaView replica;
    private final GroupClock clock;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private final Pressures pressures;
    private final Confirmations confirmations;
    private final Program program;

    /** The streams from nodes that the machine has said it takes, so that no later block waits to ask it. */
    private final Set<String> ownStreams = new HashSet<>();

    private Pressure pressure = Pressure.NONE;
    private long nextPressureNs;

    public LeaderDesk(CommonParts node, Program program) {
        this.platform = node.platform();
        this.cluster = node.config().id();
        this.group = node.group();
        this.replica = node.replica();
        this.clock = node.replica().clock();
        this.adapter = node.adapter();
        this.proposer = node.proposer();
        this.pressures = node.pressures();
        this.confirmations = node.confirmations();
        this.program = program;
        this.nextPressureNs = node.platform().nanoTime();
        clock.markSettingsBy(LeaderDesk::setsTime);
    }

    public void poll(long nowNs) {
        if (nowNs - nextPressureNs >= 0) {
            nextPressureNs = nowNs + 10_000_000;
            pressure = pressures.overall();
        }
        confirmations.poll(nowNs);
        program.releaseAnswers(nowNs);
    }

    public void forget(CallerSession session) {
        confirmations.forget(session);
        session.forgetRequests();
    }

    public void onFence(CallerSession session, NodeMessage.Fence fence) {
        String stream = fence.stream();
        long attempt = fence.attempt();
        if (screen(session, stream, attempt, fence.epoch())) {
            Optional<ResultRelay> relay = relayOf(session, stream);
            propose(
                    session,
                    new LogCommand.Fence(
                            stream,
                            fence.epoch(),
                            session.scope() == Scope.PUBLISH
                                    ? session.link.identity().subject()
                                    : "",
                            session.scope() == Scope.NODE ? fence.lineage() : Lineage.NONE),
                    0,
                    applied -> {
                        relay.ifPresent(ResultRelay::onFenceApplied);
                        if (applied.refusal() == null) {
                            answer(session, stream, attempt, null);
                        } else {
                            session.send(new NodeMessage.Refused(
                                    stream,
                                    attempt,
                                    applied.refusal(),
                                    adapter.senderOf(stream, fence.epoch().generation())));
                        }
                    });
            relay.ifPresent(ResultRelay::onFenceProposed);
        }
    }

    public void onAppend(CallerSession session, NodeMessage.Append append) {
        String stream = append.stream();
        long attempt = append.attempt();
        Block block = append.block();
        if (!block.isIntact()) {
            throw new MalformedException("the block after ID " + block.after().id() + " is damaged");
        }
        if (!screen(session, stream, attempt, append.epoch())) {
            return;
        }
        long longestWaitMs = append.tokenMs() == 0 ? 0 : RemoteClock.millisOf(platform.nanoTime()) - append.tokenMs();
        long sendersMs = append.leastTimeMs() + Math.max(0, longestWaitMs);
        if (longestWaitMs < -RemoteClock.TOLERANCE_MS) {
            // This host's clock has stood still. The sender reads it afresh with its next fence.
            answer(session, stream, attempt, NodeMessage.Refusal.OUT_OF_ORDER);
            return;
        }
        if (append.leastTimeMs() != 0 && adapter.inlet(stream).check(append.epoch()) == null) {
            clock.onSender(stream, append.dateMs(), append.doubtMs(), Math.max(0, longestWaitMs));
        }
        if (block.count() == 0) {
            answer(session, stream, attempt, adapter.inlet(stream).check(append.epoch()));
        } else {
            int bytes = block.messages().capacity();
            Optional<ResultRelay> relay = relayOf(session, stream);

            boolean receipts = stream.startsWith("receipts-") && session.scope() == Scope.NODE;
            // Receipts are timed by the last sequence that they confirm.
            long timedId =
                    receipts ? Receipt.lastSequenceIn(block) : block.last().id();
            var entry =
                    new LogCommand.Append(stream, append.epoch(), block, sendersMs, append.isTick(), clock.laterMs());
            propose(session, entry, bytes, applied -> {
                relay.ifPresent(early -> early.onApplied(adapter.inlet(stream), applied.refusal() != null));
                if (applied.refusal() == null && session.scope() == Scope.NODE) {
                    confirmations.onAppended(session, tailOf(stream, attempt));
                    proposer.time(stream, timedId);
                } else {
                    answer(session, stream, attempt, applied.refusal());
                }
            });
            relay.ifPresent(early -> early.onProposed(adapter.inlet(stream), append.epoch(), block));
            if (receipts) {
                program.onReceiptsProposed(stream, timedId);
            }
        }
    }

    private Optional<ResultRelay> relayOf(CallerSession publisher, String stream) {
        return publisher.scope() == Scope.NODE ? program.relayOf(stream) : Optional.empty();
    }

    /** A node that does not lead stays silent: the caller is told of each new leader, and sends again. */
    public void onCall(CallerSession session, NodeMessage.Call call) {
        long number = call.call();
        if (!replica.isLeading()) {
            return;
        }
        Machine machine = adapter.machine();
        String refusal = machine.vet(session.link.identity(), call.query(), call.body());
        if (!refusal.isEmpty()) {
            if (program.isStateIntact()) {
                Consumer<NodeMessage> send = session.hold(refusal.length());
                proposer.whenAgreed(() -> send.accept(new NodeMessage.Rejected(number, refusal)));
            }
            return;
        }
        int bytes = call.body().capacity();
        if (call.query() && bytes > MAX_QUERY_BYTES) {
            session.send(new NodeMessage.Rejected(number, "a query is at most " + MAX_QUERY_BYTES + " bytes"));
        } else if (call.query()) {
            session.charge(bytes);
            DirectBuffer body = Writer.copyOf(call.body());
            proposer.confirm(() -> session.deferQuery(() -> {
                session.onAnswered(bytes);
                query(session, number, body);
            }));
        } else {
            DirectBuffer command = machine.entryFor(session.link.identity(), call.body());
            session.charge(bytes);
            program.onCommand(session, number, command, answer -> {
                session.onAnswered(bytes);
                session.send(answer);
            });
        }
    }

    /** {@code replication} does its own part of the request first, and returns why not, or empty. */
    public void onControl(
            CallerSession session, NodeMessage.Control control, Function<NodeMessage.Control, String> replication) {
        Runnable done = () -> session.send(new NodeMessage.Reply(control.call(), Upkeep.NOTHING));
        String refusal = Names.objection(control);
        refusal = refusal.isEmpty() ? replication.apply(control) : refusal;
        if (!refusal.isEmpty()) {
            session.send(new NodeMessage.Rejected(control.call(), refusal));
        } else if (control instanceof NodeMessage.Revoke revoke) {
            proposeFor(session, control, new LogCommand.Revoke(session.link.identity(), revoke.key()), applied -> {
                if (applied.refusal() == null) {
                    done.run();
                } else {
                    session.send(new NodeMessage.Rejected(
                            control.call(),
                            group + " holds its limit of " + MachineAdapter.MAX_REVOKED + " revoked keys"));
                }
            });
        } else if (control instanceof NodeMessage.StartReading start) {
            proposeFor(
                    session,
                    control,
                    new LogCommand.StartReading(start.stream(), start.after()),
                    applied -> done.run());
        } else if (control instanceof NodeMessage.SetTime) {
            setTime(session, control);
        } else if (control instanceof NodeMessage.ChangeMembers) {
            proposeFor(
                    session,
                    control,
                    new LogCommand.Note(session.link.identity(), "changed the members"),
                    applied -> done.run());
        } else {
            done.run();
        }
    }

    private void setTime(CallerSession session, NodeMessage.Control control) {
        OptionalLong movedMs = clock.takeSource();
        if (movedMs.isEmpty()) {
            session.send(new NodeMessage.Rejected(control.call(), clock.whyNoSource()));
            return;
        }
        platform.log("an operator has moved the date by " + movedMs.getAsLong() + " ms");
        program.onTimeSet();
        var done = new NodeMessage.SetTime.Done(clock.timeMs(), movedMs.getAsLong());
        proposeFor(
                session,
                control,
                new LogCommand.Note(session.link.identity(), SET_TIME),
                applied -> session.send(
                        new NodeMessage.Reply(control.call(), NodeMessage.SetTime.Done.CODEC.encode(done))));
    }

    private static boolean setsTime(DirectBuffer command) {
        return Codec.isOfKind(command, LogCommand.Note.class)
                && LogCommand.CODEC.decode(command) instanceof LogCommand.Note note
                && note.action().equals(SET_TIME);
    }

    /** A query changes nothing, so whatever goes wrong in one need cost nobody else anything. */
    private void query(CallerSession session, long call, DirectBuffer body) {
        DirectBuffer answer;
        try {
            answer = Writer.copyOf(adapter.machine().onQuery(body));
        } catch (RuntimeException e) {
            session.send(new NodeMessage.Rejected(call, "the query failed: " + e));
            return;
        }
        Consumer<NodeMessage> send = session.hold(body.capacity() + answer.capacity());
        proposer.whenCorroborated(
                body,
                answer,
                () -> !session.isClosed(),
                agreed -> send.accept(
                        agreed.capacity() == 0
                                ? new NodeMessage.Rejected(call, "the query failed")
                                : new NodeMessage.Reply(call, agreed)));
    }

    private void proposeFor(
            CallerSession session, NodeMessage.Control control, LogCommand command, Consumer<Applied> done) {
        propose(session, command, 0, session.whileLeading(control.call(), done));
    }

    private void propose(CallerSession session, LogCommand command, int bytes, Consumer<Applied> done) {
        session.charge(bytes);
        proposer.propose(command, applied -> {
            session.onAnswered(bytes);
            done.accept(applied);
        });
    }

    /** Refuses what need not enter the log. Returns whether the request goes on. */
    private boolean screen(CallerSession session, String stream, long attempt, Epoch epoch) {
        if (session.scope() != Scope.NODE && !Streams.isValidName(stream)) {
            throw new MalformedException(
                    "a stream's name is up to 64 lower-case letters, digits, dashes and underscores");
        }
        // The cluster's own streams come only from its nodes.
        boolean guest = session.scope() == Scope.PUBLISH && program.isForGuests(stream);
        session.require(session.scope() == Scope.NODE || guest, "publish this stream to " + group);
        NodeMessage.Refusal refusal = !replica.isLeading()
                ? NodeMessage.Refusal.NOT_LEADER
                : !epoch.cluster().equals(cluster)
                        ? NodeMessage.Refusal.OTHER_CLUSTER
                        : isWanted(session, stream, guest) ? null : NodeMessage.Refusal.NOT_WANTED;
        if (refusal != null) {
            answer(session, stream, attempt, refusal);
        }
        return refusal == null;
    }

    private boolean isWanted(CallerSession session, String stream, boolean guest) {
        if (!guest && ownStreams.contains(stream)) {
            return true;
        }
        if (!adapter.machine().receives(stream)) {
            return false;
        }
        if (!guest) {
            ownStreams.add(stream);
        }
        String subject = session.link.identity().subject();
        return !guest || (pressure == Pressure.NONE && program.hasRoomForGuest(stream, subject));
    }

    private void answer(CallerSession session, String stream, long attempt, NodeMessage.@Nullable Refusal refusal) {
        if (refusal != null) {
            session.send(new NodeMessage.Refused(stream, attempt, refusal));
        } else if (session.scope() == Scope.NODE) {
            session.send(tailOf(stream, attempt));
        } else {
            program.confirmToGuest(session, tailOf(stream, attempt));
        }
    }

    private NodeMessage.Tail tailOf(String stream, long attempt) {
        Position tail = adapter.inlet(stream).tail();
        return new NodeMessage.Tail(
                stream,
                attempt,
                tail,
                program.consumedId(stream, tail.id()),
                pressureOn(stream),
                RemoteClock.nonZero(RemoteClock.millisOf(platform.nanoTime())),
                clock.isDisputed());
    }

    private Pressure pressureOn(String stream) {
        return program.wantsOnlyCancels(stream) ? pressure.worse(Pressure.CANCEL_ONLY) : pressure;
    }
}
