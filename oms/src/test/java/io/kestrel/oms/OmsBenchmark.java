package io.kestrel.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * Times the order-management machine alone: each request, its receipt and its results. The real matcher and the
 * generator run on the same thread, untimed, so they disturb the caches as a node's other work would.
 *
 * <p>Arguments: resting orders, timed requests, requests a batch. {@code oms/bench} runs it.
 */
final class OmsBenchmark {
    /** How many requests are on their way to matching and back, and as many again to the bus: 3 ms of peak load. */
    private static final int IN_FLIGHT = 10_000;

    private final Deque<Block> receiptBlocks = new ArrayDeque<>();
    private final Deque<Block> resultBlocks = new ArrayDeque<>();
    private final Map<String, TestStream> streams = new HashMap<>();
    private final OmsMachine oms = new OmsMachine(1, TestOms.outboxes(streams));
    private final MatchingMachine matcher = new MatchingMachine(1, TestOms.outboxes(streams));
    private final Traffic traffic = new Traffic();
    private final Writer batch = new Writer();
    private final com.sun.management.ThreadMXBean threads =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private long submitNs;
    private long receiptNs;
    private long resultNs;
    private long results;
    private long reportBytes;
    private long allocatedBytes;

    public static void main(String[] args) {
        int resting = Integer.parseInt(args[0]);
        int requests = Integer.parseInt(args[1]);
        int batchSize = Integer.parseInt(args[2]);
        OmsBenchmark benchmark = new OmsBenchmark();
        benchmark.setUp();
        benchmark.run("warm-up", 2_000_000, batchSize, benchmark.traffic::steady);
        benchmark.run("growing", resting, batchSize, benchmark.traffic::resting);
        benchmark.run("steady", requests, batchSize, benchmark.traffic::steady);
    }

    private void setUp() {
        change(new OmsChange.SetSupplyCap(Long.MAX_VALUE));
        change(new OmsChange.AddAccounts(new AccountRange(1, Traffic.ACCOUNTS, 1)));
        change(new OmsChange.ListInstruments(IntStream.rangeClosed(1, Traffic.INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, "I" + id, "1", "1", 1))
                .toList()));
        for (int account = 1; account <= Traffic.ACCOUNTS; account++) {
            List<Movement> deposits = new ArrayList<>(List.of(new Movement(account, 0, 1L << 47)));
            for (int index = 0; index < Traffic.INSTRUMENTS_EACH; index++) {
                deposits.add(new Movement(account, traffic.instrument(account, index), 1L << 40));
            }
            change(new OmsChange.Transfer("account " + account, deposits));
            Submission.login(batch, account, 1, 1, 1, 0);
        }
        long startNs = System.nanoTime();
        oms.onSubmit(batch.view(), 0);
        System.out.printf("%d logins in %.1f ms%n", Traffic.ACCOUNTS, (System.nanoTime() - startNs) / 1e6);
    }

    private void change(OmsChange change) {
        DirectBuffer reply = oms.onCommand(OmsCall.CODEC.encode(new OmsCall.Admin(TestOms.ADMIN, change)), 0);
        if (OmsReply.CODEC.decode(reply) instanceof OmsReply.Failed failed) {
            throw new IllegalStateException(failed.cause());
        }
    }

    private void run(String phase, int requests, int batchSize, Supplier<Request> source) {
        submitNs = receiptNs = resultNs = results = reportBytes = allocatedBytes = 0;
        long firstOrder = stream("orders-1-1").lastId();
        for (int sent = 0; sent < requests; sent += batchSize) {
            streams.values().forEach(TestStream::clear);
            batch.clear();
            for (int at = 0; at < batchSize; at++) {
                Submission.request(batch, 1, source.get());
            }
            roundTrip(IN_FLIGHT / batchSize);
        }
        double count = (double) (stream("orders-1-1").lastId() - firstOrder);
        if (count < requests) {
            throw new IllegalStateException("only " + count + " of " + requests + " requests were accepted");
        }
        System.out.printf(
                "%s: %d open; a request has %.2f results, %.1f report bytes, %.2f bytes allocated;"
                        + " ns in submit %.0f, receipt %.0f, results %.0f; %.2f million requests/s%n",
                phase,
                oms.openOrders(),
                results / count,
                reportBytes / count,
                allocatedBytes / count,
                submitNs / count,
                receiptNs / count,
                resultNs / count,
                count * 1e3 / (submitNs + receiptNs + resultNs));
    }

    private void roundTrip(int lagBatches) {
        submitNs += time(() -> oms.onSubmit(batch.view(), 0));
        matcher.onBlock("orders-1-1", stream("orders-1-1").all(), 0);
        receiptBlocks.add(stream("receipts-1").all().copy());
        resultBlocks.add(stream("results-1").all().copy());
        if (receiptBlocks.size() > lagBatches) {
            Block block = receiptBlocks.remove();
            receiptNs += time(() -> oms.onBlock("receipts-1", block, 0));
        }
        if (resultBlocks.size() > 2 * lagBatches) {
            Block block = resultBlocks.remove();
            resultNs += time(() -> oms.onBlock("results-1", block, 0));
            results += block.count();
        }
        reportBytes += stream("reports-1").all().messages().capacity();
    }

    private long time(Runnable work) {
        long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
        long startNs = System.nanoTime();
        work.run();
        long elapsedNs = System.nanoTime() - startNs;
        allocatedBytes += threads.getCurrentThreadAllocatedBytes() - allocatedBefore;
        return elapsedNs;
    }

    private TestStream stream(String name) {
        return requireNonNull(streams.get(name));
    }
}
