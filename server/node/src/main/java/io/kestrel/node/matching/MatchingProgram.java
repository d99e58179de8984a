package io.kestrel.node.matching;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.node.common.CommonParts;
import io.kestrel.node.common.Program;
import io.kestrel.node.common.Upkeep;
import io.kestrel.node.port.CallerSession;
import io.kestrel.node.routes.Route;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.intake.Origin;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** A matching node: it publishes results, receipts and books, and watches the groups that send it orders. */
public final class MatchingProgram implements Program {
    private final CommonParts node;
    private final SilenceWatch silences;
    private final RoomWatch room;

    public MatchingProgram(CommonParts node) {
        this.node = node;
        room = new RoomWatch(node);
        silences = new SilenceWatch(
                node.group(), node.replica(), node.proposer(), node.replica().clock());
        node.replica().clock().followSenders();
    }

    @Override
    public Route routeOf(MessageBuffer buffer) {
        return switch (Streams.kind(buffer.name())) {
            case "receipts" -> node.routes().toGroup(buffer, "oms-" + Streams.destination(buffer.name()));
            case "book" -> node.routes().retained(buffer).apart();
            default -> node.routes().toBus(buffer);
        };
    }

    @Override
    public List<String> visibleStreams() {
        int number = Streams.source(node.group());
        return List.of(Streams.results(number), Streams.book(number));
    }

    @Override
    public boolean intercept(CallerSession session, NodeMessage message) {
        if (message instanceof NodeMessage.Append append) {
            silences.onHeard(session, append.stream());
        } else if (message instanceof NodeMessage.Fence fence) {
            silences.onHeard(session, fence.stream());
        } else if (message instanceof NodeMessage.SubscribeFor subscribe) {
            serveResults(session, subscribe);
            return true;
        } else if (message instanceof NodeMessage.GoOnFrom given && concernsOnlyThisGroup(given)) {
            Runnable done = () -> session.send(new NodeMessage.Reply(given.call(), Upkeep.NOTHING));
            node.preparation().goOnFrom(session.link.identity(), given, done);
            return true;
        }
        return false;
    }

    /** For order management while the bus is late. The subscription ends with the lead, so its origin stays true. */
    private void serveResults(CallerSession session, NodeMessage.SubscribeFor subscribe) {
        Epoch epoch = node.routes().epoch();
        if (epoch == null) {
            session.send(new NodeMessage.Rejected(subscribe.subscription(), "only the leader serves results this way"));
            return;
        }
        Origin origin = new Origin(epoch, node.proposer().lineage().brief());
        session.send(new NodeMessage.Reply(subscribe.subscription(), Origin.CODEC.encode(origin)));
        node.feeds().onSubscribe(session, subscribe, null);
    }

    private boolean concernsOnlyThisGroup(NodeMessage.GoOnFrom given) {
        return given.published().isEmpty()
                && given.exchanges().stream()
                        .allMatch(lost ->
                                node.adapter().machine().receives(lost.span().orders()));
    }

    @Override
    public void onCommand(CallerSession session, long call, DirectBuffer command, Consumer<NodeMessage> answer) {
        node.call(command, reply -> answer.accept(new NodeMessage.Reply(call, reply)));
    }

    @Override
    public boolean mayHaveBeenAdded() {
        return Streams.source(node.group()) > 1;
    }

    /** It is sent nothing before it has an instrument. */
    @Override
    public boolean isSetUp() {
        return !node.adapter().inputs().isEmpty();
    }

    @Override
    public void onLeadChanged() {
        silences.onLeadChanged();
        room.onLeadChanged();
    }

    @Override
    public boolean wantsOnlyCancels(String stream) {
        return room.isAnyOtherShort(stream);
    }

    @Override
    public void lookAtMachine(long nowNs, boolean leading) {
        MatchingMachine matching = (MatchingMachine) node.adapter().machine();
        room.poll(matching, nowNs, leading);
        if (leading) {
            silences.poll(matching, nowNs);
        }
    }
}
