package io.kestrel.lab.oms;

import io.kestrel.config.Tuning;
import io.kestrel.lab.oms.RecordedLog.Entry;
import io.kestrel.lab.oms.RecordedLog.Pass;
import io.kestrel.lab.tape.Workload;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Address;
import io.kestrel.platform.Disk;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Identity;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.Scope;
import io.kestrel.platform.Scratchpad;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.FileDisk;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Member;
import io.kestrel.replication.Replica;
import io.kestrel.replication.Settings;
import io.kestrel.stream.Applied;
import io.kestrel.stream.Buffers;
import io.kestrel.stream.Host;
import io.kestrel.stream.LogCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;

/**
 * Offers a recorded log at a rate to a group of one, on a real loop and worker, and times each entry from when it was due
 * until it has been applied. The loop spins for each request in place of its sockets. No snapshot is taken.
 */
final class PacedReplica implements DutyCycle, Host.Observer, Scratchpad {
    private static final int BATCH = 300;
    private static final int PHASE_REQUESTS = 3_000_000;
    private static final long SOCKET_NS_A_REQUEST = 120;

    private record Proposed(long index, long dueNs) {}

    private final byte[] witness = new byte[CAPACITY];
    private final Deque<Proposed> proposed = new ArrayDeque<>();
    private final Histogram waitsNs = new Histogram(3);
    private final Replica replica;
    private CompletableFuture<Long> done = new CompletableFuture<>();
    private List<Entry> entries = List.of();
    private int next;
    private long dueNs;
    private long stepNs;

    private PacedReplica(EventLoop loop, Keys keys, Disk disk) throws IOException {
        Tuning tuning = Tuning.DEFAULT;
        List<Member> alone = List.of(new Member("a", new Address("127.0.0.1", 1)));
        Settings settings = new Settings("bench", "oms-1", "a", alone, 1_000_000_000, tuning.logSegmentBytes(), 1L << 40);
        Replica.format(settings, disk, this);
        Buffers buffers = new Buffers(loop, disk, "bench", tuning.streamSegmentBytes(), tuning.ringBytes());
        Host host = new Host(loop.computeWorker("apply"), buffers, outboxes -> new OmsMachine(1, outboxes), this);
        replica = new Replica(loop, settings, keys.issue(new Identity(Scope.NODE, "a", 1)), disk, this, host);
        loop.add(this);
    }

    /** Arguments: an empty folder, and thousands of requests a second for each phase. */
    public static void main(String[] args) throws IOException {
        int millions = args.length * PHASE_REQUESTS / 1_000_000;
        RecordedLog log = new RecordedLog(new Workload(Workload.Mix.STEADY, 1_000_000, millions, 0, 600, 40_000, false, 1));
        Keys keys = new Keys(Keys.newClusterSecret());
        try (EventLoop loop = EventLoop.server("bench", keys, Tls.NONE); FileDisk disk = FileDisk.lock(Path.of(args[0]))) {
            PacedReplica paced = loop.call(() -> new PacedReplica(loop, keys, disk));
            List<Entry> setUp = log.setUp().stream().map(command -> new Entry(Pass.RESULTS, LogCommand.CODEC.encode(command))).toList();
            paced.offer(loop, setUp, 1);
            for (int at = 1; at < args.length; at++) {
                System.out.println(args[at] + ",000/s: " + paced.offer(loop, log.nextOnTape(PHASE_REQUESTS, BATCH), Integer.parseInt(args[at])));
            }
        }
    }

    private String offer(EventLoop loop, List<Entry> phase, int thousandsASecond) {
        System.gc();
        long startNs = loop.call(() -> {
            done = new CompletableFuture<>();
            waitsNs.reset();
            entries = phase;
            next = 0;
            stepNs = BATCH * 1_000_000L / thousandsASecond;
            return dueNs = System.nanoTime();
        });
        double rate = PHASE_REQUESTS * 1e3 / (double) (done.join() - startNs);
        return String.format(Locale.ROOT, "%.2f million/s, p50 %.1f ms, p99 %.1f", rate, (double) waitsNs.getValueAtPercentile(50) / 1e6, (double) waitsNs.getValueAtPercentile(99) / 1e6);
    }

    @Override
    public boolean run(long nowNs) {
        replica.receive(nowNs);
        for (int taken = 0; taken < 30 && next < entries.size() && nowNs >= dueNs && replica.isLeading() && replica.hasRoom(); taken++) {
            Entry entry = entries.get(next++);
            proposed.add(new Proposed(replica.propose(entry.command()), dueNs));
            if (entry.pass() == Pass.REQUESTS) {
                dueNs += stepNs;
                for (long endNs = System.nanoTime() + BATCH * SOCKET_NS_A_REQUEST; System.nanoTime() < endNs; ) {
                    Thread.onSpinWait();
                }
            }
        }
        replica.forward(nowNs);
        replica.apply(nowNs);
        replica.send(nowNs);
        // As a busy leader does, it polls.
        return !done.isDone();
    }

    @Override
    public void onApplied(Applied applied) {
        if (applied.refusal() != null) {
            throw new IllegalStateException("entry " + applied.index() + " was refused: " + applied.refusal());
        }
        if (!proposed.isEmpty() && proposed.element().index == applied.index()) {
            waitsNs.recordValue(System.nanoTime() - proposed.remove().dueNs);
            if (proposed.isEmpty() && next == entries.size()) {
                done.complete(System.nanoTime());
            }
        }
    }

    @Override
    public synchronized byte[] read() {
        return witness.clone();
    }

    @Override
    public synchronized void write(int offset, DirectBuffer bytes) {
        bytes.getBytes(0, witness, offset, bytes.capacity());
    }
}
