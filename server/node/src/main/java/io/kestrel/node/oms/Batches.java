package io.kestrel.node.oms;

import io.kestrel.node.port.CallerSession;
import io.kestrel.node.port.Confirmations;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Leadership;
import io.kestrel.stream.apply.Applied;
import io.kestrel.stream.apply.Proposer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Gateways' batches on their way into order management's log. All that have come since the last entry become one, because a leader
 * pays for each entry in its log, its sends and its look-ahead, and a gateway's batch is often a dozen orders.
 */
final class Batches {
    private static final int ENTRY_BYTES = 16 << 10;

    /**
     * Entries are a sync apart, since a closer one would wait for the disk anyway, and then two syncs more. Each causes a dozen syncs
     * along its path, and fewer of those are quicker. What that saves is wake-ups, so a slow disk makes it worth no more than this.
     * A round trip is left out, since entries share no queue for it. See journal/log-agent.md.
     */
    private static final long MOST_EXTRA_GAP_NS = 2_000_000;

    /**
     * Receipts and results wait behind the requests that are in the log. So while applying is the limit, the log gets only what takes this long
     * to apply, beyond the round trips of its commit and its digests. Further requests wait here, where gateways take turns. With much less, one
     * late member leaves the others idle. See journal/top-rate.md.
     */
    private static final long UNAPPLIED_NS = 10_000_000;

    private static final int LEAST_UNAPPLIED_BYTES = 2 * ENTRY_BYTES;

    /** Only a window of results can be on its way. */
    private static final int MOST_UNAPPLIED_BYTES = NodeMessage.Subscribe.WINDOW_BYTES / 2;

    private record Part(CallerSession gateway, int bytes, int waitedMs) {}

    private final Platform platform;
    private final Leadership replica;
    private final Proposer proposer;
    private final InputControl input;
    private final Confirmations confirmations;
    private final DeadlineClock clock;
    /** Gateways with batches that wait for room, which take turns. */
    private final GatewayTurns<CallerSession> waiting = new GatewayTurns<>();

    private final Writer entry = new Writer();
    private List<Part> parts = new ArrayList<>();
    private long proposedNs;
    private int unappliedBytes;

    Batches(
            Platform platform,
            Leadership replica,
            Proposer proposer,
            InputControl input,
            Confirmations confirmations,
            DeadlineClock clock) {
        this.platform = platform;
        this.replica = replica;
        this.proposer = proposer;
        this.input = input;
        this.confirmations = confirmations;
        this.clock = clock;
    }

    void onSubmit(CallerSession gateway, NodeMessage.Submit submit) {
        gateway.submitting = true;
        if (!replica.isLeading()) {
            // A later batch on this link could otherwise overtake the one that is dropped here.
            gateway.link.close();
            return;
        }
        if (clock.isBehind(submit.timeMs())) {
            gateway.send(new NodeMessage.TickIsBehind());
            gateway.close();
            return;
        }
        DirectBuffer items = submit.batch();
        gateway.charge(items.capacity());
        if (waiting.isEmpty() && hasRoom()) {
            pass(gateway, items, 0);
        } else {
            if (gateway.batches.isEmpty()) {
                waiting.add(gateway, items);
            }
            gateway.batches.addLast(new CallerSession.WaitingBatch(Writer.copyOf(items), platform.nanoTime()));
        }
    }

    /** Proposes the batches that this turn has read, unless they had better wait for more. */
    void poll(long nowNs) {
        while (!waiting.isEmpty() && hasRoom()) {
            CallerSession gateway = waiting.next();
            CallerSession.WaitingBatch batch = gateway.batches.removeFirst();
            pass(gateway, batch.items(), (int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, nowNs - batch.arrivedNs())));
            if (!gateway.batches.isEmpty()) {
                waiting.add(gateway, gateway.batches.getFirst().items());
            }
        }
        if (parts.isEmpty()) {
            return;
        }
        long syncNs = replica.steadySyncNs();
        long gapNs = syncNs + Math.min(2 * syncNs, MOST_EXTRA_GAP_NS);
        if (nowNs - proposedNs >= gapNs) {
            proposedNs = nowNs;
            propose();
        } else {
            platform.wakeBy(proposedNs + gapNs);
        }
    }

    void forget(CallerSession gateway) {
        waiting.remove(gateway);
    }

    /** The lead has changed, and gateways send again whatever is unconfirmed. */
    void clear() {
        waiting.clear();
        parts.clear();
        unappliedBytes = 0;
        entry.clear();
    }

    /** See {@link InputControl#hold}. */
    void hold(int millis) {
        input.hold(millis);
        propose();
    }

    private boolean hasRoom() {
        return (unappliedBytes < unappliedLimitBytes() || replica.isCaughtUp()) && input.isOpen();
    }

    private long unappliedLimitBytes() {
        long bytes = replica.bytesAppliedIn(UNAPPLIED_NS + 2 * proposer.usualCommitNs());
        return Math.max(LEAST_UNAPPLIED_BYTES, Math.min(MOST_UNAPPLIED_BYTES, bytes));
    }

    /** Proposes all that has been let in. */
    private void propose() {
        if (parts.isEmpty()) {
            return;
        }
        List<Part> proposed = parts;
        parts = new ArrayList<>();
        proposer.propose(clock.entryFor(entry.view()), applied -> onApplied(proposed, applied));
        entry.clear();
    }

    private void pass(CallerSession gateway, DirectBuffer batch, int waitedMs) {
        input.onPassed(batch.capacity());
        unappliedBytes += batch.capacity();
        entry.bytes(batch);
        parts.add(new Part(gateway, batch.capacity(), waitedMs));
        // An item that is cut short would run on into the next gateway's batch.
        if (entry.length() >= ENTRY_BYTES || Block.countIn(batch) < 0) {
            propose();
        }
    }

    private void onApplied(List<Part> proposed, Applied applied) {
        for (Part part : proposed) {
            unappliedBytes -= part.bytes;
            part.gateway.onAnswered(part.bytes);
            confirmations.onSubmitted(
                    part.gateway,
                    part.bytes,
                    bytes -> clock.confirmation(bytes).afterWaiting(part.waitedMs, input.takesShed()));
        }
        for (Applied.End end : applied.ends()) {
            if (end.stream().startsWith("orders-")) {
                proposer.time(end.stream(), end.lastId());
            }
        }
    }
}
