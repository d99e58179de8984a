package io.kestrel.stream;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A leader's way into its log. It tells each proposer what its command did, for as long as the node leads. */
public final class Proposer implements Host.Observer {
    /** An entry takes 24 bytes, so with the default ring the stopwatch has 3 MiB a stream, and ten seconds under load. */
    private static final int RING_BYTES_PER_TIMED_ENTRY = 128;

    private static final int MOST_TIMED_ENTRIES = 1 << 17;

    private static final class Waiter {
        final long index;
        final Consumer<Applied> done;
        final long arrivedNs;
        long committedNs;

        // What the stopwatch files it under, if anything.
        boolean batch;
        String stream = "";
        long lastId;

        Waiter(long index, Consumer<Applied> done, long arrivedNs) {
            this.index = index;
            this.done = done;
            this.arrivedNs = arrivedNs;
        }

        /** Receipts go by the last sequence that they confirm. */
        void describe(LogCommand command) {
            batch = command instanceof LogCommand.Submit;
            if (command instanceof LogCommand.Intake intake) {
                stream = intake.stream();
                lastId = intake.excerpt().last().id();
            } else if (command instanceof LogCommand.Append append) {
                stream = append.stream();
                Block block = append.block();
                lastId = stream.startsWith("receipts-")
                        ? Receipt.lastSequenceIn(block)
                        : block.last().id();
            }
        }
    }

    private final Platform platform;
    private final Supplier<Replica> replica;
    private final Buffers buffers;
    private final Stopwatch stopwatch;
    private final Writer out = new Writer();
    private final Deque<Waiter> uncommitted = new ArrayDeque<>();
    private final Deque<Waiter> waiters = new ArrayDeque<>();

    public Proposer(Platform platform, Supplier<Replica> replica, Buffers buffers, long ringBytes) {
        this.platform = platform;
        this.replica = replica;
        this.buffers = buffers;
        stopwatch = new Stopwatch((int) Math.min(MOST_TIMED_ENTRIES, 1 + ringBytes / RING_BYTES_PER_TIMED_ENTRY));
    }

    /** Does nothing once the lead is lost, and then {@code done} never runs. */
    public void propose(LogCommand command, Consumer<Applied> done) {
        propose(command, false, done);
    }

    /** Only the cluster's own streams are {@code timed}, since each costs the stopwatch memory. */
    public void propose(LogCommand command, boolean timed, Consumer<Applied> done) {
        if (replica.get().isLeading()) {
            long index = replica.get()
                    .propose(LogCommand.CODEC.write(command, out.clear()).view());
            Waiter waiter = new Waiter(index, done, platform.nanoTime());
            if (timed) {
                waiter.describe(command);
            }
            uncommitted.addLast(waiter);
            waiters.addLast(waiter);
        }
    }

    public Stopwatch stopwatch() {
        return stopwatch;
    }

    /** See {@link Replica#confirm}. */
    public void confirm(Runnable action) {
        if (replica.get().isLeading()) {
            replica.get().confirm(action);
        }
    }

    /** How many commands are proposed and not yet applied. */
    public int waiting() {
        return waiters.size();
    }

    /** Another leader may put other commands at these indexes. */
    public void forget() {
        uncommitted.clear();
        waiters.clear();
    }

    @Override
    public void onApplied(long index, Applied applied) {
        if (!waiters.isEmpty() && waiters.getFirst().index == index) {
            Waiter waiter = waiters.removeFirst();
            if (applied.refusal() == null) {
                time(waiter);
            }
            waiter.done.accept(applied);
        }
    }

    @Override
    public void onCommit(long index, long nowNs) {
        while (!uncommitted.isEmpty() && uncommitted.getFirst().index <= index) {
            Waiter waiter = uncommitted.removeFirst();
            // With one member, an entry can be proposed after the turn's clock was read.
            waiter.committedNs = Math.max(waiter.arrivedNs, nowNs);
        }
    }

    /** Gateways' batches go by the orders that they became. */
    private void time(Waiter waiter) {
        if (!waiter.stream.isEmpty()) {
            time(waiter, waiter.stream, waiter.lastId);
        } else if (waiter.batch) {
            for (MessageBuffer buffer : buffers.all()) {
                if (buffer.name().startsWith("orders-")) {
                    time(waiter, buffer.name(), buffer.lastId());
                }
            }
        }
    }

    private void time(Waiter waiter, String stream, long lastId) {
        stopwatch.record(stream, lastId, waiter.arrivedNs, waiter.committedNs, platform.nanoTime());
    }
}
