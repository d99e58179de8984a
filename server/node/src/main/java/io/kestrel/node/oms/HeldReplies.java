package io.kestrel.node.oms;

import io.kestrel.config.ClusterConfig;
import io.kestrel.node.common.CommonParts;
import io.kestrel.node.common.StandbyDesk;
import io.kestrel.node.port.CallerSession;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Unconfirmed;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Confirms a withdrawal or a revocation only once the standby site has it. */
final class HeldReplies {
    private record Held(CallerSession session, Unconfirmed kind, long index, long endNs, Consumer<String> answer) {}

    private final Platform platform;
    private final ClusterConfig config;
    private final MachineAdapter adapter;
    private final StandbyDesk standby;
    /** Each counts against what its session may have unanswered. */
    private final Deque<Held> held = new ArrayDeque<>();

    HeldReplies(CommonParts node) {
        platform = node.platform();
        config = node.config();
        adapter = node.adapter();
        standby = node.standby();
    }

    /** What a command is, if its reply must wait. */
    Optional<Unconfirmed> kindOf(DirectBuffer command) {
        if (!config.sites().hasStandby()
                || config.sites().withdrawsAlone()
                || !Codec.isOfKind(command, OmsCall.Admin.class)) {
            return Optional.empty();
        }
        OmsChange change = ((OmsCall.Admin) OmsCall.CODEC.decode(command)).change();
        if (change instanceof OmsChange.Transfer transfer
                && transfer.movements().stream().anyMatch(movement -> movement.amount() < 0)) {
            return Optional.of(Unconfirmed.WITHDRAWAL);
        }
        return change instanceof OmsChange.Revoke ? Optional.of(Unconfirmed.REVOCATION) : Optional.empty();
    }

    /** Call it as a command is delivered. The answer gets why its reply cannot be confirmed, or nothing. */
    void confirm(CallerSession session, Unconfirmed kind, DirectBuffer reply, Consumer<String> answer) {
        if (!Codec.isOfKind(reply, OmsReply.Done.class)) {
            answer.accept("");
        } else if (kind == Unconfirmed.REVOCATION && standby.lagNs() > StandbyDesk.PATIENCE_NS) {
            // Its caller may have more keys to revoke, which must not each wait for a standby that is away.
            answer.accept(kind.text);
        } else {
            held.add(new Held(
                    session, kind, adapter.appliedIndex(), platform.nanoTime() + StandbyDesk.PATIENCE_NS, answer));
        }
    }

    void poll(long nowNs) {
        while (!held.isEmpty()
                && (held.getFirst().index <= standby.keptIndex() || nowNs - held.getFirst().endNs >= 0)) {
            Held first = held.remove();
            first.answer.accept(first.index <= standby.keptIndex() ? "" : first.kind.text);
        }
    }

    void forget(CallerSession session) {
        held.removeIf(each -> each.session.equals(session));
    }

    void clear() {
        held.clear();
    }
}
