package io.kestrel.lab.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.Tuning;
import io.kestrel.lab.oms.RecordedLog.Entry;
import io.kestrel.lab.oms.RecordedLog.Pass;
import io.kestrel.lab.tape.Workload;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.replication.Image;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.buffer.Buffers;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Times what one order-management replica does with its entries: the machine, its outboxes and its message
 * buffers, with no disk or socket. Each phase's log is made first, and then applied. {@code oms/bench} runs it.
 */
final class OmsBenchmark {
    private static final int ACCOUNTS = 40_000;
    private static final int INSTRUMENTS = 600;
    private static final int MILLION = 1_000_000;
    private static final int WARM_UP_MILLIONS = 4;
    private static final int USUAL_BATCH = 300;
    private static final String COLD = "cold";
    private static final String REPLAYED = "replayed";

    /** What a cold phase reads between two entries, in place of the sockets and the other processes: four times the second cache. */
    private static final int EVICTED_WORDS = (4 << 20) / Long.BYTES;

    private final Buffers buffers;
    private final MachineAdapter adapter;
    private final ByteBuffer chunk = ByteBuffer.allocate(128 << 10);
    private final long[] otherMemory = new long[64 * EVICTED_WORDS];
    private boolean appliesEarly;
    private int evictions;
    private long index;
    private @Nullable Image image;

    private OmsBenchmark() throws IOException {
        Tuning tuning = Tuning.DEFAULT;
        buffers = new Buffers(
                idle(Platform.class), idle(Disk.class), "", tuning.streamSegmentBytes(), tuning.ringBytes());
        adapter = new MachineAdapter(
                idle(ComputeWorker.class), buffers, outboxes -> new OmsMachine(1, outboxes), applied -> {
                    if (applied.refusal() != null) {
                        throw new IllegalStateException(
                                "entry " + applied.index() + " was refused: " + applied.refusal());
                    }
                });
    }

    /** Arguments: the workload, millions of orders that rest first, millions of requests a phase, and the phases. */
    public static void main(String[] args) throws IOException {
        Workload.Mix mix = Workload.Mix.valueOf(args[0].toUpperCase(Locale.ROOT));
        int resting = Integer.parseInt(args[1]) * MILLION;
        int millions = Integer.parseInt(args[2]);
        int seconds = WARM_UP_MILLIONS + 1 + millions * (args.length - 3);
        RecordedLog log = new RecordedLog(new Workload(mix, MILLION, seconds, 0, INSTRUMENTS, ACCOUNTS, false, 1));
        OmsBenchmark bench = new OmsBenchmark();
        log.setUp().forEach(command -> bench.apply(LogCommand.CODEC.encode(command)));
        if (resting > 0) {
            bench.run("resting", resting, log.restingOrders(resting, USUAL_BATCH));
        }
        bench.run("warm-up", WARM_UP_MILLIONS * MILLION, log.nextOnTape(WARM_UP_MILLIONS * MILLION, USUAL_BATCH));
        for (int at = 3; at < args.length; at++) {
            int batchSize = Integer.parseInt(args[at].replaceAll("\\D", ""));
            bench.run(args[at], millions * MILLION, log.nextOnTape(millions * MILLION, batchSize));
        }
        // Half a second of the exchange's load.
        List<Entry> entries = log.nextOnTape(150_000, USUAL_BATCH);
        bench.image = bench.adapter.machine().image();
        bench.run("as a snapshot starts", 150_000, entries);
    }

    /** Has no effect, but for the jobs' callbacks, which it runs at once. */
    private static <T> T idle(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (self, method, args) -> {
            if (method.getName().equals("run")) {
                ((Runnable) args[1]).run();
            }
            Class<?> returned = method.getReturnType();
            return returned.isInterface() ? idle(returned) : returned == long.class ? (Object) 0L : null;
        }));
    }

    private void run(String phase, int requests, List<Entry> entries) {
        Map<Pass, Histogram> passNs = new EnumMap<>(Pass.class);
        Stream.of(Pass.values()).forEach(pass -> passNs.put(pass, new Histogram(3)));
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        appliesEarly = !phase.contains(REPLAYED);
        long allocated = -threads.getCurrentThreadAllocatedBytes();
        for (Entry entry : entries) {
            if (phase.startsWith(COLD)) {
                evictCaches();
            }
            if (image != null && entry.pass() == Pass.REQUESTS) {
                image.writeTo(chunk.clear());
            }
            requireNonNull(passNs.get(entry.pass())).recordValue(timedApply(entry.command()));
        }
        allocated += threads.getCurrentThreadAllocatedBytes();
        OmsMachine oms = (OmsMachine) adapter.machine();
        if (oms.strayResults() != 0 || oms.awaitingReceipt(1) != 0) {
            throw new IllegalStateException("the machine and the matcher disagree");
        }
        double allNs = 0;
        StringBuilder passes = new StringBuilder();
        for (Map.Entry<Pass, Histogram> pass : passNs.entrySet()) {
            Histogram ns = pass.getValue();
            allNs += ns.getMean() * (double) ns.getTotalCount();
            passes.append(String.format(
                    Locale.ROOT,
                    "; %s %.0f (%d/%d/%d)",
                    pass.getKey().name().toLowerCase(Locale.ROOT),
                    ns.getMean() * (double) ns.getTotalCount() / requests,
                    ns.getValueAtPercentile(50) / 1_000,
                    ns.getValueAtPercentile(99) / 1_000,
                    ns.getMaxValue() / 1_000));
        }
        System.out.printf(
                Locale.ROOT,
                "%s: %.0f ns a request%s; %d open, %d bytes allocated a request, digest %x%n",
                phase,
                allNs / requests,
                passes,
                oms.openOrders(),
                allocated / requests,
                adapter.digest());
    }

    private long timedApply(DirectBuffer command) {
        long startNs = System.nanoTime();
        apply(command);
        return System.nanoTime() - startNs;
    }

    private void apply(DirectBuffer command) {
        boolean early = appliesEarly && adapter.mayApplyEarly(command);
        adapter.beginStretch(early);
        adapter.apply(++index, RecordedLog.TIME_MS, command);
        if (early) {
            adapter.stage();
            adapter.deliverStaged();
        } else {
            adapter.deliver();
        }
        for (adapter.beginStretch(false); adapter.isPaused(); adapter.deliver()) {
            adapter.resume();
        }
        adapter.release(index);
    }

    private void evictCaches() {
        int start = evictions++ * EVICTED_WORDS & (otherMemory.length - 1);
        long sum = 0;
        for (int at = start; at < start + EVICTED_WORDS; at += 8) {
            sum += otherMemory[at];
        }
        otherMemory[start] = sum;
    }
}
