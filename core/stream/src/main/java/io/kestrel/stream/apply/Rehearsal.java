package io.kestrel.stream.apply;

import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.Disk;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Network;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Since;
import io.kestrel.replication.StateMachine;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outboxes;
import io.kestrel.stream.Positions;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Finds out what a node would publish if its whole log were declared committed. It runs a spare machine over buffers
 * that write nothing, so the node itself stays as it was.
 */
public final class Rehearsal {
    /**
     * Where the log leads, and those of the given tails at which it has other messages.
     *
     * @param rules the version that it starts
     * @param bans one from order management, unless the node is of 0.6.0
     * @param sequence see {@link Machine#lastSequence}. It is zero from a node of 0.7.0
     * @param ledMs see {@link Machine#lastLedMs}
     */
    public record Findings(
            Positions positions,
            List<NodeStatus.Input> contradicted,
            @Since(6) int rules,
            @Since(7) List<KeyBans> bans,
            @Since(8) long sequence,
            @Since(8) long ledMs) {
        public static final Codec<Findings> CODEC = Codec.of(Findings.class);
    }

    /** Gives a spare machine the node's snapshot and its whole log. */
    public interface Replay {
        void into(StateMachine spare) throws IOException;
    }

    private static final int PAGE_BYTES = 1 << 20;
    private static final int RING_BYTES = 64 << 20;

    private final Buffers buffers;
    private final List<NodeStatus.Input> unreached;
    private final List<NodeStatus.Input> contradicted = new ArrayList<>();

    private Rehearsal(Buffers buffers, List<NodeStatus.Input> tails) {
        this.buffers = buffers;
        this.unreached = new ArrayList<>(tails);
    }

    /** {@code tails} are what others have received of this group's streams. */
    public static Findings run(
            Platform platform,
            Disk disk,
            Replay log,
            ComputeWorker worker,
            Function<Outboxes, Machine> factory,
            Function<Machine, List<KeyBans>> bansOf,
            List<NodeStatus.Input> tails)
            throws IOException {
        Rehearsal rehearsal =
                new Rehearsal(new Buffers(new WithoutWorkers(platform), disk, "", PAGE_BYTES, RING_BYTES), tails);
        MachineAdapter adapter = new MachineAdapter(
                worker, rehearsal.buffers, factory, applied -> rehearsal.unreached.removeIf(rehearsal::compare));
        try {
            log.into(adapter);
            // The last entry may have paused, and written more since it was reported.
            rehearsal.unreached.removeIf(rehearsal::compare);
            return new Findings(
                    adapter.positions(),
                    rehearsal.contradicted,
                    adapter.startedRules(),
                    bansOf.apply(adapter.machine()),
                    adapter.machine().lastSequence(),
                    adapter.machine().lastLedMs());
        } finally {
            adapter.machine().discard();
        }
    }

    /** Returns whether the tail has been reached. One within the snapshot gives no position, and was committed anyway. */
    private boolean compare(NodeStatus.Input theirs) {
        MessageBuffer buffer = buffers.find(theirs.name());
        if (buffer == null || buffer.lastId() < theirs.tail().id()) {
            return false;
        }
        Position own = new Cursor(buffer, theirs.tail().id()).position();
        if (own != null && !own.equals(theirs.tail())) {
            contradicted.add(theirs);
        }
        return true;
    }

    /** Drops all work for the disk. */
    private record WithoutWorkers(Platform real) implements Platform, Worker {
        @Override
        public <T> void call(Callable<T> job, Consumer<T> done) {}

        @Override
        public void run(Job job, Runnable done) {
            done.run();
        }

        @Override
        public ComputeWorker computeWorker(String name) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Worker worker(String name) {
            return this;
        }

        @Override
        public long nanoTime() {
            return real.nanoTime();
        }

        @Override
        public long epochMillis() {
            return real.epochMillis();
        }

        @Override
        public RandomGenerator random() {
            return real.random();
        }

        @Override
        public Network network() {
            return real.network();
        }

        @Override
        public void add(DutyCycle cycle) {
            real.add(cycle);
        }

        @Override
        public void log(String event) {
            real.log(event);
        }
    }
}
