package io.kestrel.node.bus;

import io.kestrel.bus.BusMachine;
import io.kestrel.client.Caller;
import io.kestrel.config.ClusterConfig;
import io.kestrel.node.common.CommonParts;
import io.kestrel.node.common.Program;
import io.kestrel.node.common.Upkeep;
import io.kestrel.node.port.CallerSession;
import io.kestrel.node.routes.Route;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.raft.Lag;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.publish.TrimMargin;
import io.kestrel.stream.serve.ResultRelay;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A node of the built-in bus: it keeps each stream until its consumers have read it, relays results, and takes guests' streams. */
public final class BusProgram implements Program {
    private final CommonParts node;
    private final Relays relays = new Relays();
    private final LedgerCommits ledgerCommits = new LedgerCommits();
    private final Guests guests;
    private final GuestCommits guestCommits;
    private final GuestEnds guestEnds;
    private @Nullable DiskDoubt doubt;
    private ConsumerCopy consumerCopy;
    private NewBus newBus;

    public BusProgram(CommonParts node) {
        this.node = node;
        guests = new Guests(
                node.adapter(), node.buffers(), node.config().tuning().streamBudgetBytes());
        guestCommits = new GuestCommits(node.buffers(), node.proposer());
        guestEnds = new GuestEnds(node.adapter());
        consumerCopy = consumerCopyOf(false, false);
        newBus = new NewBus(node, List.of(), null, consumerCopy);
    }

    @Override
    public void awaitSetup() throws IOException {
        doubt = new DiskDoubt(node.platform(), node.disk(), new Lag(node.replica()));
        guard(doubt);
    }

    /** A member that may not know all of its consumers trims nothing. */
    @Override
    public Route routeOf(MessageBuffer buffer) {
        LongSupplier consumedId = () -> consumerCopy.isRecalled() ? consumedId(buffer.name(), Long.MAX_VALUE) : 0;
        TrimMargin margin = new TrimMargin(
                TimeUnit.MILLISECONDS.toNanos(node.routes().config().tuning().trimMarginMs()));
        Route route = new Route(buffer, node.proposer(), consumedId, () -> {
            margin.onHeld(consumedId.getAsLong(), node.platform().nanoTime());
            return margin.passedId();
        });
        // A guest has a share of its own, and must not be able to stop trading.
        return isForGuests(buffer.name()) ? route.apart() : route;
    }

    @Override
    public long consumedId(String stream, long tailId) {
        return Math.min(tailId, ((BusMachine) node.adapter().machine()).consumedId(stream));
    }

    /** It only keeps the streams of others. */
    @Override
    public List<String> visibleStreams() {
        return List.of();
    }

    @Override
    public boolean intercept(CallerSession session, NodeMessage message) {
        if (!newBus.screen(session, message)) {
            return true;
        }
        if (message instanceof NodeMessage.SubscribeFor subscribe) {
            node.feeds().onSubscribe(session, subscribe, relays.of(subscribe.stream()));
            return true;
        }
        if (session.scope() == Scope.PUBLISH
                && (message instanceof NodeMessage.Fence || message instanceof NodeMessage.Append)
                && node.replica().isLeading()
                && !consumerCopy.knowsEnds()) {
            // It dials again.
            session.close();
            return true;
        }
        // By name, since the stream's group may have been added after this node read the cluster's file.
        if (message instanceof NodeMessage.Skip skip && node.replica().isLeading()) {
            if (isForGuests(skip.stream())) {
                skipLostTail(session, skip);
            } else {
                skipTo(skip.to(), session, skip);
            }
            return true;
        }
        return false;
    }

    /** A skip drops all that is before it, and a guest's stream has no other copy. */
    private void skipLostTail(CallerSession session, NodeMessage.Skip skip) {
        BusMachine bus = (BusMachine) node.adapter().machine();
        String stream = skip.stream();
        if (!bus.hasLostTail(stream)) {
            session.send(new NodeMessage.Reply(skip.call(), Upkeep.NOTHING));
        } else if (bus.awaitedOn(stream).isEmpty()) {
            skipTo(bus.usedThrough(stream), session, skip);
        } else {
            session.send(new NodeMessage.Rejected(
                    skip.call(),
                    bus.awaitedOn(stream).get(0)
                            + " has yet to commit the messages before the lost ones; let it catch up, or retire it"));
        }
    }

    private void skipTo(Position position, CallerSession session, NodeMessage.Skip skip) {
        node.proposer()
                .propose(
                        new LogCommand.Skip(session.link.identity(), skip.stream(), position),
                        session.whileLeading(
                                skip.call(),
                                applied -> session.send(new NodeMessage.Reply(skip.call(), Upkeep.NOTHING))));
    }

    @Override
    public void onCommand(CallerSession session, long call, DirectBuffer command, Consumer<NodeMessage> answer) {
        String objection = session.scope() == Scope.LEDGER
                ? LedgerCommits.objectionTo(
                        command,
                        (BusMachine) node.adapter().machine(),
                        node.routes().config())
                : "";
        if (!objection.isEmpty()) {
            answer.accept(new NodeMessage.Rejected(call, objection));
            return;
        }
        DirectBuffer entry = session.scope() == Scope.LEDGER
                ? ledgerCommits.entryFor(
                        session.link.identity().subject(),
                        command,
                        (BusMachine) node.adapter().machine(),
                        node.routes().config())
                : command;
        guestCommits.submit(session, entry, consumerCopy, reply -> answer.accept(new NodeMessage.Reply(call, reply)));
    }

    @Override
    public void lookAtMachine(long nowNs, boolean leading) {
        newBus.poll(nowNs);
        consumerCopy.poll(nowNs);
        guestEnds.poll();
    }

    @Override
    public void beforeForwarding(long nowNs) {
        noticeAdmission();
    }

    @Override
    public void releaseAnswers(long nowNs) {
        guestCommits.poll();
    }

    @Override
    public void onLeadChanged() {
        noticeAdmission();
        relays.forget();
        consumerCopy.onLeadChanged();
    }

    @Override
    public List<LogCommand> foundingCommands() {
        return newBus.firstHolds();
    }

    @Override
    public void forget(CallerSession session) {
        guestCommits.forget(session);
        guestEnds.forget(session);
        consumerCopy.forget(session);
    }

    @Override
    public Optional<ResultRelay> relayOf(String stream) {
        return stream.startsWith("results-") ? Optional.of(relays.of(stream)) : Optional.empty();
    }

    @Override
    public boolean isForGuests(String stream) {
        return BusCall.isGuestStream(stream);
    }

    @Override
    public boolean hasRoomForGuest(String stream, String subject) {
        return guests.hasRoom(stream, subject);
    }

    @Override
    public void confirmToGuest(CallerSession session, NodeMessage.Tail tail) {
        guestEnds.confirm(session, tail);
    }

    @Override
    public LongSupplier releasedIdOf(String stream) {
        return isForGuests(stream)
                ? () -> ((BusMachine) node.adapter().machine()).releasedId(stream)
                : Program.super.releasedIdOf(stream);
    }

    @Override
    public List<String> alarms() {
        return guestEnds.alarms();
    }

    @Override
    public boolean refuses(Identity key) {
        return newBus.refuses(key);
    }

    @Override
    public String trouble() {
        return newBus.trouble();
    }

    private void noticeAdmission() {
        if (doubt != null && doubt.noticeAdmission()) {
            guard(doubt);
        }
    }

    private void guard(DiskDoubt current) {
        List<String> streams = node.config().publishedStreams().stream()
                .filter(stream -> node.config().busOf(stream).equals(node.group()))
                .toList();
        consumerCopy.hangUp();
        newBus.hangUp();
        consumerCopy = consumerCopyOf(true, current.isMarked());
        newBus = new NewBus(node, streams, current, consumerCopy);
    }

    private ConsumerCopy consumerCopyOf(boolean active, boolean mayBeOld) {
        Platform platform = node.platform();
        ClusterConfig config = node.config();
        return new ConsumerCopy(
                Streams.source(node.group()),
                active,
                mayBeOld,
                new Lag(node.replica()),
                node.adapter(),
                node.proposer(),
                () -> new Caller(platform, config.members("oms-1"), node.key()),
                new HeldReplies(
                        platform, TimeUnit.MILLISECONDS.toNanos(config.tuning().trimMarginMs())),
                platform);
    }
}
