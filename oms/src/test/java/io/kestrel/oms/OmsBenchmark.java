package io.kestrel.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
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
 * Times the order-management machine alone: each request, its receipt and its results. Each phase's log is made first,
 * with the real matcher, and then applied as a follower would apply it.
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

    /** A gateway's batch, then an earlier batch's receipts, then a still earlier one's results. */
    private record Round(DirectBuffer batch, Block receipts, Block results, Excerpt excerpt) {
        Round(DirectBuffer batch, Block receipts, Block results) {
            this(batch, receipts, results, Excerpt.of(results, 1, new Writer()));
        }
    }

    public static void main(String[] args) {
        int resting = Integer.parseInt(args[0]);
        int requests = Integer.parseInt(args[1]);
        int batchSize = Integer.parseInt(args[2]);
        OmsBenchmark benchmark = new OmsBenchmark();
        benchmark.setUp();
        benchmark.run("warm-up", benchmark.record(2_000_000, batchSize, benchmark.traffic::steady));
        benchmark.run("growing", benchmark.record(resting, batchSize, benchmark.traffic::resting));
        benchmark.run("steady", benchmark.record(requests, batchSize, benchmark.traffic::steady));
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

    private List<Round> record(int requests, int batchSize, Supplier<Request> source) {
        List<Round> rounds = new ArrayList<>();
        TestStream orders = new TestStream();
        for (int sent = 0; sent < requests; sent += batchSize) {
            streams.values().forEach(TestStream::clear);
            orders.clear();
            batch.clear();
            for (int at = 0; at < batchSize; at++) {
                Request request = source.get();
                Submission.request(batch, 1, request);
                request.write(orders.begin());
                orders.end();
            }
            matcher.onBlock("orders-1-1", orders.all(), 0);
            int lag = IN_FLIGHT / batchSize;
            rounds.add(new Round(
                    Writer.copyOf(batch.view()),
                    delay("receipts-1-1", receiptBlocks, lag),
                    delay("results-1", resultBlocks, 2 * lag)));
        }
        return rounds;
    }

    private Block delay(String stream, Deque<Block> onTheirWay, int batches) {
        onTheirWay.add(stream(stream).all().copy());
        return onTheirWay.size() > batches ? onTheirWay.remove() : new TestStream().all();
    }

    private void run(String phase, List<Round> rounds) {
        long submitNs = 0;
        long receiptNs = 0;
        long resultNs = 0;
        long reportBytes = 0;
        TestStream orders = stream("orders-1-1");
        TestStream reports = stream("reports-1");
        TestStream trades = stream("trades-1");
        long firstOrder = orders.lastId();
        long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
        for (Round round : rounds) {
            long startNs = System.nanoTime();
            oms.onSubmit(round.batch, 0);
            long submittedNs = System.nanoTime();
            oms.onBlock("receipts-1-1", round.receipts, 0);
            long answeredNs = System.nanoTime();
            oms.onExcerpt("results-1", round.excerpt);
            resultNs += System.nanoTime() - answeredNs;
            receiptNs += answeredNs - submittedNs;
            submitNs += submittedNs - startNs;
            reportBytes += reports.bytes();
            orders.clear();
            reports.clear();
            trades.clear();
        }
        long allocated = threads.getCurrentThreadAllocatedBytes() - allocatedBefore;
        double count = (double) (orders.lastId() - firstOrder);
        OmsReply.Venue venue =
                (OmsReply.Venue) OmsReply.CODEC.decode(oms.onQuery(OmsCall.CODEC.encode(new OmsCall.GetVenue())));
        if (venue.strayResults() != 0 || venue.awaitingReceipt() > IN_FLIGHT) {
            throw new IllegalStateException("the machine and the matcher disagree: " + venue);
        }
        System.out.printf(
                "%s: %d open; a request has %.2f results, %.1f report bytes, %.2f bytes allocated;"
                        + " ns in submit %.0f, receipt %.0f, results %.0f; %.2f million requests/s%n",
                phase,
                oms.openOrders(),
                rounds.stream().mapToLong(round -> round.results.count()).sum() / count,
                reportBytes / count,
                allocated / count,
                submitNs / count,
                receiptNs / count,
                resultNs / count,
                count * 1e3 / (submitNs + receiptNs + resultNs));
    }

    private TestStream stream(String name) {
        return requireNonNull(streams.get(name));
    }
}
