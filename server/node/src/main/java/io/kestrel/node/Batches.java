package io.kestrel.node;

import io.kestrel.platform.Knobs;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.ReplicaView;
import io.kestrel.stream.Applied;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Proposer;
import java.util.function.LongSupplier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Gateways' batches on their way into order management's log. All that have come since the last entry become one, because a leader
 * pays for each entry in its log, its sends and its look-ahead, and a gateway's batch is often a dozen orders.
 */
final class Batches {
    private static final int ENTRY_BYTES = 16 << 10;

    /** While an entry is being committed the disks are busy, and the next may as well grow for this long. */
    private static final LongSupplier GROW = Knobs.of("grow", 1500);
    private static final LongSupplier RIDE = Knobs.of("ride", 99999);

    /**
     * Each entry causes a dozen syncs along its path. After one of this size, which means load, the next waits this long even
     * if the disks are idle: fewer syncs are so much quicker that trades leave sooner. See journal/order-path.md.
     */
    private static final int BUSY_BYTES = 2 << 10;

    private static final LongSupplier GAP = Knobs.of("gap", 1200);

    private record Part(Session gateway, int bytes) {}

    private final ReplicaView replica;
    private final Proposer proposer;
    private final Valve valve;
    private final Confirmations confirmations;
    /** Gateways with batches that wait for the valve, which take turns. */
    private final Deque<Session> waiting = new ArrayDeque<>();

    private final Writer entry = new Writer();
    private List<Part> parts = new ArrayList<>();
    private long proposedNs;
    private long gapNs;

    Batches(ReplicaView replica, Proposer proposer, Valve valve, Confirmations confirmations) {
        this.replica = replica;
        this.proposer = proposer;
        this.valve = valve;
        this.confirmations = confirmations;
    }

    void onSubmit(Session gateway, DirectBuffer batch) {
        gateway.submitting = true;
        if (!replica.isLeading()) {
            // A later batch on this link could otherwise overtake the one that is dropped here.
            gateway.link.close();
            return;
        }
        gateway.charge(batch.capacity());
        if (waiting.isEmpty() && valve.isOpen()) {
            pass(gateway, batch);
        } else {
            if (gateway.batches.isEmpty()) {
                waiting.addLast(gateway);
            }
            gateway.batches.addLast(Writer.copyOf(batch));
        }
    }

    /** Proposes the batches that this turn has read, unless they had better wait for more. */
    void poll(long nowNs) {
        while (!waiting.isEmpty() && valve.isOpen()) {
            Session gateway = waiting.removeFirst();
            pass(gateway, gateway.batches.removeFirst());
            if (!gateway.batches.isEmpty()) {
                waiting.addLast(gateway);
            }
        }
        if (parts.isEmpty()) {
            return;
        }
        long waitNs = proposer.isCommitting() ? GROW.getAsLong() * 1000 : gapNs;
        if (nowNs - proposedNs >= waitNs || (nowNs - proposedNs >= RIDE.getAsLong() * 1000 && proposer.hasNewEntries(nowNs))) {
            proposedNs = nowNs;
            gapNs = entry.length() >= BUSY_BYTES / 2 ? GAP.getAsLong() * 1000 : 0;
            propose();
        } else {
            proposer.wakeBy(proposedNs + waitNs);
        }
    }

    void forget(Session gateway) {
        waiting.remove(gateway);
    }

    /** The lead has changed, and gateways send again whatever is unconfirmed. */
    void clear() {
        waiting.clear();
        parts.clear();
        entry.clear();
    }

    /** See {@link Valve#hold}. */
    void hold(int millis) {
        valve.hold(millis);
        propose();
    }

    /** Proposes all that has passed the valve. */
    private void propose() {
        if (parts.isEmpty()) {
            return;
        }
        List<Part> proposed = parts;
        parts = new ArrayList<>();
        proposer.propose(new LogCommand.Submit(entry.view()), applied -> onApplied(proposed, applied));
        entry.clear();
    }

    private void pass(Session gateway, DirectBuffer batch) {
        valve.onPassed(batch.capacity());
        entry.bytes(batch);
        parts.add(new Part(gateway, batch.capacity()));
        // An item that is cut short would run on into the next gateway's batch.
        if (entry.length() >= ENTRY_BYTES || Block.countIn(batch) < 0) {
            propose();
        }
    }

    private void onApplied(List<Part> proposed, Applied applied) {
        for (Part part : proposed) {
            part.gateway.onAnswered(part.bytes);
            confirmations.onSubmitted(part.gateway, part.bytes);
        }
        for (Applied.End end : applied.ends()) {
            if (end.stream().startsWith("orders-")) {
                proposer.time(end.stream(), end.lastId());
            }
        }
    }
}
