package io.kestrel.node.oms;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.LedgerQuorum;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.node.common.CommonParts;
import io.kestrel.node.common.LedgerVotes;
import io.kestrel.node.common.Program;
import io.kestrel.node.common.Survey;
import io.kestrel.node.common.Upkeep;
import io.kestrel.node.port.CallerSession;
import io.kestrel.node.routes.Route;
import io.kestrel.node.routes.Routes;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.EarlyAnswers;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Unconfirmed;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.replication.DivergedException;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.intake.ResultIntake;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** An order-management node: it takes gateways' batches, reads results from the bus, and sends orders, trades and reports on. */
public final class OmsProgram implements Program {
    private static final String FLIPPED_BIT =
            "a count in its state has changed without a write; test this host's memory";

    private final CommonParts node;
    private final Routes routes;
    private final int number;
    private final InputControl input;
    private final Batches batches;
    private final SharedInput shared;
    private final MemorySurvey memory;
    private final DeadlineClock deadlines;
    private final HeldReplies replies;
    private final ClosingDesk closings;
    private final EarlyAnswerDesk early;
    private final LedgerVotes<Recorded.Point> releases = new LedgerVotes<>();

    /** By matching group. Every turn walks it by index, since an iterator would be garbage. */
    private final List<ResultIntake> intakes = new ArrayList<>();

    private long recordedId;
    private @Nullable ReportRetention retention;

    private boolean flipped;

    public OmsProgram(CommonParts node) {
        this.node = node;
        routes = node.routes();
        number = Streams.source(node.group());
        Platform platform = node.platform();
        node.proposer().timeOutputs(stream -> stream.startsWith("orders-") || stream.startsWith("reports-"));
        input = new InputControl(platform, node.group(), node.replica(), node.proposer(), node.pressures());
        deadlines = new DeadlineClock(node);
        batches = new Batches(platform, node.replica(), node.proposer(), input, node.confirmations(), deadlines);
        memory = new MemorySurvey(
                platform,
                node.group(),
                node.replica(),
                node.proposer(),
                new Survey(platform, node.key()),
                node.config());
        shared = new SharedInput(node, input, deadlines);
        replies = new HeldReplies(node);
        closings = new ClosingDesk(node);
        early = new EarlyAnswerDesk(node);
        // Gateways read reports from followers.
        node.replica().serveFromFollowers();
        addIntakes();
    }

    @Override
    public Route routeOf(MessageBuffer buffer) {
        return switch (Streams.kind(buffer.name())) {
            case "orders" -> toMatching(buffer, Streams.destination(buffer.name()));
            case "reports" -> retained(buffer);
            case "requests" -> untilRecorded(buffer);
            case "trades" -> routes.toBus(buffer, new Holdback(intakes));
            default -> routes.toBus(buffer);
        };
    }

    @Override
    public List<String> visibleStreams() {
        return List.of(
                Streams.trades(number), Streams.changes(number), Streams.reports(number), Streams.requests(number));
    }

    @Override
    public boolean intercept(CallerSession session, NodeMessage message) {
        if (message instanceof NodeMessage.Submit submit) {
            batches.onSubmit(session, submit);
        } else if (message instanceof NodeMessage.SubscribeAccounts subscribe
                && subscribe.stream().equals(Streams.reports(number))) {
            node.feeds().onSubscribe(session, subscribe);
        } else if (message instanceof NodeMessage.ChangeAccounts change && change.subscription() == EarlyAnswers.CALL) {
            early.onChange(session, change);
        } else if (message instanceof NodeMessage.Append append) {
            early.onAppend(session, append);
            return false;
        } else if (message instanceof NodeMessage.GoOnFrom given
                && given.published().stream().allMatch(tail -> tail.name().equals(Streams.changes(number)))
                && given.claims().stream()
                        .allMatch(key -> key.scope() == Scope.BROKER
                                && AccountRange.ofSubject(key.subject()).isPresent())
                && given.exchanges().stream()
                        .allMatch(lost -> lost.span()
                                .isPossibleFor(number, routes.config().groups("matching")))) {
            Runnable done = () -> session.send(new NodeMessage.Reply(given.call(), Upkeep.NOTHING));
            node.preparation().goOnFrom(session.link.identity(), given, done);
        } else {
            return false;
        }
        return true;
    }

    @Override
    public void onCommand(CallerSession session, long call, DirectBuffer command, Consumer<NodeMessage> answer) {
        Consumer<DirectBuffer> replied = reply -> answer.accept(new NodeMessage.Reply(call, reply));
        Optional<Unconfirmed> waits = replies.kindOf(command);
        if (waits.isPresent()) {
            node.call(
                    command,
                    reply -> replies.confirm(
                            session,
                            waits.get(),
                            reply,
                            doubt -> answer.accept(
                                    doubt.isEmpty()
                                            ? new NodeMessage.Reply(call, reply)
                                            : new NodeMessage.Rejected(call, doubt))));
        } else if (Codec.isOfKind(command, OmsCall.SubmitShared.class)) {
            shared.onCommand(call, command, answer);
        } else if (Codec.isOfKind(command, OmsCall.TellReturns.class)) {
            replied.accept(Upkeep.NOTHING);
        } else if (Codec.isOfKind(command, OmsCall.GetDate.class)) {
            closings.tellDate(machine(), replied);
        } else if (Codec.isOfKind(command, OmsCall.CloseDays.class)) {
            closings.close(machine(), (OmsCall.CloseDays) OmsCall.CODEC.decode(command), replied);
        } else {
            node.call(entryFor(session, command), replied);
        }
    }

    @Override
    public void lookAtMachine(long nowNs, boolean leading) {
        if (flipped) {
            throw new DivergedException(FLIPPED_BIT);
        }
        recordedId = machine().recordedId();
        if (retention != null) {
            retention.poll(machine().hasBrokers(), nowNs);
        }
        if (leading) {
            deadlines.poll(machine(), nowNs);
            closings.logGuess(machine());
            input.poll(machine(), nowNs);
            early.lookAt(machine());
            for (int i = 0; i < intakes.size(); i++) {
                intakes.get(i).lookAtMachine();
            }
        }
    }

    @Override
    public boolean mayHaveBeenAdded() {
        return number > 1;
    }

    @Override
    public boolean isSetUp() {
        return OmsReply.CODEC.decode(machine().onQuery(OmsCall.CODEC.encode(new OmsCall.GetVenue())))
                        instanceof OmsReply.Venue venue
                && venue.supplyCap() > 0;
    }

    @Override
    public void survey(long nowNs) {
        memory.poll(machine(), nowNs);
    }

    @Override
    public void beforeReceiving() {
        for (int i = 0; i < intakes.size(); i++) {
            intakes.get(i).flush();
        }
    }

    @Override
    public void beforeForwarding(long nowNs) {
        batches.poll(nowNs);
    }

    @Override
    public void releaseAnswers(long nowNs) {
        replies.poll(nowNs);
    }

    @Override
    public void onLeadWon() {
        closings.logGuess(machine());
        deadlines.poll(machine(), node.platform().nanoTime());
    }

    @Override
    public void onLeadChanged() {
        batches.clear();
        replies.clear();
        closings.onLeadChanged();
        early.onLeadChanged();
    }

    @Override
    public void onTimeSet() {
        closings.onTimeSet(machine());
    }

    @Override
    public void forget(CallerSession session) {
        batches.forget(session);
        replies.forget(session);
        early.forget(session);
    }

    @Override
    public void onGrowth(ClusterConfig grown) {
        addIntakes();
        memory.onGrowth(grown);
    }

    @Override
    public void setStateBytes(long bytes) {
        memory.setStateBytes(bytes);
    }

    @Override
    public void holdInput(int millis) {
        batches.hold(millis);
    }

    @Override
    public void onReceiptsProposed(String stream, long lastSequence) {
        if (node.config().kafka().isEmpty()) {
            // Their results are one message behind, since the bus relays them at once.
            node.replica().expectAnother();
        }
        for (int i = 0; i < intakes.size(); i++) {
            intakes.get(i).onReceiptsProposed(stream, lastSequence);
        }
    }

    @Override
    public Optional<LogCommand> revocationIfLost(LogCommand.Revoke revoke) {
        OmsCall call = new OmsCall.Admin(revoke.by(), new OmsChange.Revoke(revoke.key()));
        return machine().isRevoked(revoke.key())
                ? Optional.empty()
                : Optional.of(new LogCommand.Call(OmsCall.CODEC.encode(call)));
    }

    /** The lists are the copies of the bus groups' consumers. */
    @Override
    public OptionalInt listReplacedBy(DirectBuffer command) {
        return Codec.isOfKind(command, OmsCall.KeepConsumers.class)
                        && OmsCall.CODEC.decode(command) instanceof OmsCall.KeepConsumers keep
                        && keep.list().version() == 0
                ? OptionalInt.of(keep.busGroup())
                : OptionalInt.empty();
    }

    @Override
    public List<String> alarms() {
        if (!isStateIntact()) {
            return List.of(FLIPPED_BIT);
        }
        return Stream.concat(machine().alarms().stream(), closings.guess(machine()).stream())
                .toList();
    }

    @Override
    public void measure(Readings out) {
        if (isStateIntact()) {
            OmsMetrics.measure(machine(), out);
            out.add(Metric.ALARM, "date_guessed", closings.guess(machine()).isPresent());
        }
    }

    @Override
    public boolean isStateIntact() {
        flipped |= !machine().areCountsIntact();
        return !flipped;
    }

    @Override
    public long standbyLagNs() {
        return node.standby().lagNs();
    }

    private Route retained(MessageBuffer reports) {
        retention = new ReportRetention(node, reports);
        return new Route(reports, node.proposer(), retention::unneededId, retention::unneededId).apart();
    }

    private Route toMatching(MessageBuffer orders, int group) {
        return routes.toGroup(orders, "matching-" + group, deadlines.of(group)).apart();
    }

    /** A ledger's key releases only what a majority of the ledgers have asked to. */
    private DirectBuffer entryFor(CallerSession session, DirectBuffer command) {
        if (session.scope() != Scope.LEDGER
                || !(OmsCall.CODEC.decode(command) instanceof OmsCall.ReleaseRequests release)) {
            return command;
        }
        int needed = LedgerQuorum.copiesNeeded(routes.config(), Streams.requests(number));
        Recorded.Point agreed = releases.cast(session.link.identity().subject(), release.through(), needed)
                .orElse(Recorded.Point.START);
        return OmsCall.CODEC.encode(new OmsCall.ReleaseRequests(agreed));
    }

    private OmsMachine machine() {
        return (OmsMachine) node.adapter().machine();
    }

    private void addIntakes() {
        while (intakes.size() < routes.config().groups("matching")) {
            intakes.add(routes.read(Streams.results(intakes.size() + 1), node.group()));
        }
    }

    /** With no ledger it is kept as reports are, but well within its budget. */
    private Route untilRecorded(MessageBuffer requests) {
        Tuning tuning = routes.config().tuning();
        long keptBytes = Math.min(tuning.reportRetentionBytes(), tuning.streamBudgetBytes() / 4);
        LongSupplier unneededId = () ->
                routes.config().members(NodeConfig.LEDGER).isEmpty() ? requests.trimKeeping(keptBytes) : recordedId;
        return new Route(requests, node.proposer(), unneededId, unneededId);
    }
}
