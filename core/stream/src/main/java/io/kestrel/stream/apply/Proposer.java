package io.kestrel.stream.apply;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Leadership;
import io.kestrel.stream.LogCommand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A leader's way into its log. It tells each proposer what its command did, for as long as the node leads. */
public final class Proposer implements MachineAdapter.Observer {
    /** An entry takes 24 bytes, so with the default ring the stopwatch has 3 MiB a stream, and ten seconds under load. */
    private static final int RING_BYTES_PER_TIMED_ENTRY = 128;

    private static final int MOST_TIMED_ENTRIES = 1 << 17;

    private static final int SMOOTHED_COMMITS = 16;

    private static final long STALL_NS = 1_000_000_000;

    /** Far beyond an election, or a round trip between sites. */
    private static final long LOGGED_WAIT_NS = 500_000_000;

    private static final class Waiter {
        final long index;
        final Consumer<Applied> done;
        final long arrivedNs;
        long committedNs;

        Waiter(long index, Consumer<Applied> done, long arrivedNs) {
            this.index = index;
            this.done = done;
            this.arrivedNs = arrivedNs;
        }
    }

    private record Answer(long index, Runnable send) {}

    private final Platform platform;
    private final Supplier<Leadership> replica;
    private final Stopwatch stopwatch;
    private final Writer out = new Writer();
    private final Deque<Waiter> uncommitted = new ArrayDeque<>();
    private final Deque<Waiter> waiters = new ArrayDeque<>();

    private final Deque<Answer> answers = new ArrayDeque<>();

    private @Nullable Waiter told;

    private Predicate<String> timedOutputs = stream -> false;
    private long waitLoggedNs;
    private long leadChanges;
    private long appliedTimeMs;
    private long toldNs;
    private long usualCommitNs;

    public Proposer(Platform platform, Supplier<Leadership> replica, long ringBytes) {
        this.platform = platform;
        this.replica = replica;
        toldNs = platform.nanoTime();
        waitLoggedNs = toldNs;
        stopwatch = new Stopwatch((int) Math.min(MOST_TIMED_ENTRIES, 1 + ringBytes / RING_BYTES_PER_TIMED_ENTRY));
    }

    /** Does nothing once the lead is lost, and then {@code done} never runs. */
    public void propose(LogCommand command, Consumer<Applied> done) {
        if (replica.get().isLeading()) {
            long index = replica.get()
                    .propose(LogCommand.CODEC.write(command, out.clear()).view());
            Waiter waiter = new Waiter(index, done, platform.nanoTime());
            uncommitted.addLast(waiter);
            waiters.addLast(waiter);
        }
    }

    /** That of the last entry that had one, whoever proposed it. */
    public long appliedTimeMs() {
        return appliedTimeMs;
    }

    /** How long commands have lately taken to be committed. */
    public long usualCommitNs() {
        return usualCommitNs;
    }

    public Stopwatch stopwatch() {
        return stopwatch;
    }

    /** See {@link Leadership#confirm}. */
    public void confirm(Runnable action) {
        if (replica.get().isLeading()) {
            replica.get().confirm(action);
        }
    }

    /** Sends what has just been read from the machine, once a majority has computed that state. Losing the lead drops it. */
    public void whenAgreed(Runnable send) {
        whenReleased(replica.get().unreleasedIndex(), send);
    }

    /** The same for a query's answer, which a majority must have computed too. {@code send} may get a later one. */
    public void whenCorroborated(
            DirectBuffer query, DirectBuffer answer, BooleanSupplier wanted, Consumer<DirectBuffer> send) {
        long lead = leadChanges;
        replica.get()
                .corroborate(
                        query,
                        answer,
                        () -> lead == leadChanges && wanted.getAsBoolean(),
                        (agreed, index) -> whenReleased(index, () -> send.accept(agreed)));
    }

    private void whenReleased(long index, Runnable send) {
        if (index <= replica.get().releasedIndex()) {
            send.run();
        } else {
            answers.addLast(new Answer(index, send));
        }
    }

    @Override
    public void onReleased(long index) {
        while (!answers.isEmpty() && answers.getFirst().index <= index) {
            answers.removeFirst().send.run();
        }
    }

    /** See {@link Leadership#timeMs}. */
    public long timeMs() {
        return replica.get().timeMs();
    }

    /** See {@link Leadership#lineage}. */
    public Lineage lineage() {
        return replica.get().lineage();
    }

    /** See {@link Leadership#onProof}. */
    public void onProof(Lineage proof) {
        replica.get().onProof(proof);
    }

    /** Whether this leader has long released none of its commands, although it has some or has no room for any. */
    public boolean isStalled(long nowNs) {
        boolean heldUp = waiters.isEmpty() ? !replica.get().hasRoom() : nowNs - waiters.getFirst().arrivedNs > STALL_NS;
        return heldUp && nowNs - toldNs > STALL_NS;
    }

    /** How many commands are proposed and not yet applied. */
    public int waiting() {
        return waiters.size();
    }

    /** Another leader may put other commands at these indexes. */
    public void forget() {
        leadChanges++;
        uncommitted.clear();
        waiters.clear();
        answers.clear();
        if (replica.get().isLeading()) {
            stopwatch.clear();
        }
    }

    @Override
    public void onApplied(Applied applied) {
        if (applied.timeMs() != 0) {
            appliedTimeMs = applied.timeMs();
        }
        if (!waiters.isEmpty() && waiters.getFirst().index == applied.index()) {
            told = waiters.removeFirst();
            toldNs = platform.nanoTime();
            Waiter waiter = told;
            waiter.done.accept(applied);
            keepTimes(waiter, applied.ends());
        }
    }

    private void keepTimes(Waiter waiter, List<Applied.End> ends) {
        for (int i = 0; i < ends.size(); i++) {
            Applied.End end = ends.get(i);
            if (timedOutputs.test(end.stream())) {
                stopwatch.keep(end.stream(), end.lastId(), waiter.arrivedNs, waiter.committedNs, toldNs);
            }
        }
        // Of those that have waited together, the first has waited longest.
        if (toldNs - waiter.arrivedNs >= LOGGED_WAIT_NS && waiter.arrivedNs - waitLoggedNs >= 0) {
            waitLoggedNs = toldNs;
            platform.log("the log stalled: entry " + waiter.index + " took "
                    + TimeUnit.NANOSECONDS.toMillis(waiter.committedNs - waiter.arrivedNs)
                    + " ms to reach a majority's disks, and "
                    + TimeUnit.NANOSECONDS.toMillis(toldNs - waiter.committedNs) + " ms more to be applied and agreed");
        }
    }

    /** Has every command's times filed under the last ID that it wrote to each of these streams. */
    public void timeOutputs(Predicate<String> streams) {
        timedOutputs = streams;
    }

    @Override
    public void onCommit(long index, long nowNs) {
        while (!uncommitted.isEmpty() && uncommitted.getFirst().index <= index) {
            Waiter waiter = uncommitted.removeFirst();
            // With one member, an entry can be proposed after the turn's clock was read.
            waiter.committedNs = Math.max(waiter.arrivedNs, nowNs);
            usualCommitNs += (waiter.committedNs - waiter.arrivedNs - usualCommitNs) / SMOOTHED_COMMITS;
        }
    }

    /** From a command's {@code done}: files its times under the last ID that it brought to a stream. Each stream costs memory. */
    public void time(String stream, long lastId) {
        stopwatch.record(stream, lastId, requireNonNull(told).arrivedNs, told.committedNs, platform.nanoTime());
    }
}
