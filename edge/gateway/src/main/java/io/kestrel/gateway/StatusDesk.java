package io.kestrel.gateway;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Allowance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.platform.Unread;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Rights;
import io.kestrel.protocol.Rules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** Answers operators' links to a process that gives them nothing but its status. */
public final class StatusDesk implements Link.Listener {
    private static final int UNREAD_STATUS_BYTES = 1 << 20;

    /** A key may ask a thousand times a second. */
    private static final long STATUS_NS = 1_000_000;

    private final Platform platform;
    private final String kind;
    private final Supplier<NodeStatus> status;
    private final Predicate<Identity> revoked;
    private final BooleanSupplier knowsRevocations;
    private final Map<Identity, Allowance> askers = new HashMap<>();
    private final Unread unread = new Unread();

    /** An outside key gets no status unless {@code knowsRevocations} holds. {@code kind} names the process in refusals. */
    public StatusDesk(
            Platform platform,
            String kind,
            Supplier<NodeStatus> status,
            Predicate<Identity> revoked,
            BooleanSupplier knowsRevocations) {
        this.platform = platform;
        this.kind = kind;
        this.status = status;
        this.revoked = revoked;
        this.knowsRevocations = knowsRevocations;
    }

    /** The status of a process that is no replica. */
    public static NodeStatus serving(String name, String trouble, List<NodeStatus.Input> inputs) {
        return NodeStatus.withoutLog(name, "serving", trouble, inputs);
    }

    @Override
    public void onOpen(Link link) {
        unread.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        NodeMessage request = NodeMessage.CODEC.decode(frame);
        // In a switchover, the old site's ledgers ask the keeper how far it has come.
        boolean isLeavingLedger =
                kind.equals(NodeConfig.KEEPER) && link.identity().scope() == Scope.LEDGER;
        if (!(isLeavingLedger || Rights.BOOKS.include(link.identity().scope()))
                || !(request instanceof NodeMessage.GetStatus
                        || request instanceof NodeMessage.GetCredentials
                        || request instanceof NodeMessage.GetRules)) {
            throw new MalformedException("a " + kind + " gives only its status, and only to a read, admin or node key");
        } else if (unread.bytesOfHolder(link) > UNREAD_STATUS_BYTES) {
            throw new MalformedException("this key has left too many answers unread at this " + kind);
        } else if (link.isAmong(revoked)) {
            refuse(link, NodeMessage.Rejected.REVOKED);
        } else if (link.identity().isRevocable() && !knowsRevocations.getAsBoolean()) {
            String cause = "order management does not answer, so this " + kind + " " + NodeStatus.CANNOT_TELL;
            refuse(link, new NodeMessage.Rejected(NodeMessage.Rejected.WHOLE_LINK, cause));
        } else {
            answer(link, request);
        }
    }

    @Override
    public void onClose(Link link, String cause) {
        unread.onClose(link);
    }

    private static void refuse(Link link, NodeMessage.Rejected refusal) {
        link.send(NodeMessage.CODEC.encode(refusal));
        link.close();
    }

    private void answer(Link link, NodeMessage request) {
        long nowNs = platform.nanoTime();
        Allowance allowance =
                askers.computeIfAbsent(link.identity(), key -> new Allowance(nowNs, 200 * STATUS_NS, STATUS_NS));
        if (allowance.isSpent(nowNs)) {
            throw new MalformedException("a key may ask a " + kind + " for its status 1,000 times a second");
        }
        allowance.spend(nowNs, STATUS_NS);
        link.send(NodeMessage.CODEC.encode(answerTo(request, link.identity())));
    }

    private NodeMessage answerTo(NodeMessage request, Identity asker) {
        if (request instanceof NodeMessage.GetRules question) {
            return new NodeMessage.Reply(question.call(), Rules.CODEC.encode(Rules.ofReader()));
        }
        return request instanceof NodeMessage.GetCredentials question
                ? question.answer(asker, platform)
                : new NodeMessage.Status(status.get());
    }
}
