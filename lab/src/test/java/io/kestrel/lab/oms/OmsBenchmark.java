package io.kestrel.lab.oms;

import io.kestrel.lab.tape.Funding;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.Holdings;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.Workload;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.matching.MemoryOutbox;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Image;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Times the order-management machine alone on a generated tape: each request, its receipt and its results. Each phase's
 * log is made first, with the real matcher, and then applied as a follower would apply it. {@code oms/bench} runs it.
 */
final class OmsBenchmark {
    private static final int ACCOUNTS = 40_000;
    private static final int INSTRUMENTS = 600;
    private static final int MILLION = 1_000_000;
    private static final int WARM_UP_MILLIONS = 4;
    private static final int USUAL_BATCH = 300;
    private static final long TIME_MS = 1_800_000_000_000L;

    /** How many requests are on their way to matching and back, and as many again to the bus: 3 ms of peak load. */
    private static final int IN_FLIGHT = 10_000;

    private static final Block NOTHING = new Block(Position.START, Position.START, new UnsafeBuffer(new byte[0]));

    private final Map<String, MemoryOutbox> streams = new HashMap<>();
    private final OmsMachine oms = new OmsMachine(1, this::stream);
    private final MatchingMachine matcher = new MatchingMachine(1, this::stream);
    private final Deque<Block> receiptBlocks = new ArrayDeque<>();
    private final Deque<Block> resultBlocks = new ArrayDeque<>();
    private final Request request = new Request();
    private final long[] restingOrders = new long[ACCOUNTS + 1];
    private final Writer batch = new Writer();
    private final Tape tape;
    private final ByteBuffer chunk = ByteBuffer.allocate(128 << 10);
    private int nextRow;
    private @Nullable Image image;

    /** A gateway's batch, then an earlier batch's receipts, then a still earlier one's results. */
    private record Round(DirectBuffer batch, Block receipts, Excerpt results) {}

    private OmsBenchmark(Tape tape) {
        this.tape = tape;
    }

    /** Arguments: the workload, millions of orders that rest first, millions of requests a phase, and batch sizes. */
    public static void main(String[] args) {
        Workload.Mix mix = Workload.Mix.valueOf(args[0].toUpperCase(Locale.ROOT));
        int resting = Integer.parseInt(args[1]) * MILLION;
        int millions = Integer.parseInt(args[2]);
        int seconds = WARM_UP_MILLIONS + 1 + millions * (args.length - 3);
        OmsBenchmark bench = new OmsBenchmark(
                Generator.generate(new Workload(mix, MILLION, seconds, 0, INSTRUMENTS, ACCOUNTS, false, 1)));
        bench.setUp();
        if (resting > 0) {
            bench.run("resting", resting, USUAL_BATCH, bench::restingOrder);
        }
        bench.run("warm-up", WARM_UP_MILLIONS * MILLION, USUAL_BATCH, bench::nextOnTape);
        for (int at = 3; at < args.length; at++) {
            bench.run("batches of " + args[at], millions * MILLION, Integer.parseInt(args[at]), bench::nextOnTape);
        }
        // Half a second of the exchange's load.
        bench.image = bench.oms.image();
        bench.run("as a snapshot starts", 150_000, USUAL_BATCH, bench::nextOnTape);
    }

    /** Each instrument has a twin for the orders that only rest, so that the tape gives the same results with them. */
    private void setUp() {
        oms.startRules(oms.rules().known(), TIME_MS);
        matcher.startRules(matcher.rules().known(), TIME_MS);
        change(new OmsChange.SetSupplyCap(Long.MAX_VALUE));
        change(new OmsChange.AddAccounts(new AccountRange(1, ACCOUNTS, 1)));
        change(new OmsChange.ListInstruments(IntStream.rangeClosed(1, 2 * INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, "I" + id, "1", "1", 1))
                .toList()));
        for (long holding : Holdings.on(tape)) {
            int asset = Holdings.asset(holding);
            Movement deposit = new Movement(Holdings.account(holding), asset, Funding.AMPLE.of(asset));
            change(new OmsChange.Transfer("deposit " + holding, List.of(deposit)));
        }
        for (int account = 1; account <= ACCOUNTS; account++) {
            Submission.login(batch, account, 1, 1, 1, 0);
        }
        oms.onSubmit(batch.view(), 0);
    }

    private void change(OmsChange change) {
        OmsCall call = new OmsCall.Admin(new Identity(Scope.ADMIN, "bench", 1), change);
        if (OmsReply.CODEC.decode(oms.onCommand(OmsCall.CODEC.encode(call), 0)) instanceof OmsReply.Failed failed) {
            throw new IllegalStateException(failed.cause());
        }
    }

    private Request restingOrder(int count) {
        tape.get(count % tape.rows(), request);
        request.action = Action.NEW;
        request.number = ++restingOrders[request.account];
        request.instrument += INSTRUMENTS;
        request.buy = true;
        request.tif = TimeInForce.GTC;
        request.price = 1_000L + count % 500;
        request.quantity = 1L + count % 100;
        return request;
    }

    private Request nextOnTape(int unused) {
        tape.get(nextRow++, request);
        request.number += restingOrders[request.account];
        request.target += restingOrders[request.account];
        return request;
    }

    private List<Round> record(int requests, int batchSize, IntFunction<Request> source) {
        List<Round> rounds = new ArrayList<>();
        MemoryOutbox orders = new MemoryOutbox();
        for (int sent = 0; sent + batchSize <= requests; sent += batchSize) {
            batch.clear();
            for (int at = 0; at < batchSize; at++) {
                Submission.request(batch, 1, source.apply(sent + at));
                request.write(orders.begin());
                orders.end();
            }
            matcher.onBlock("orders-1-1", drain(orders), TIME_MS);
            while (matcher.isPaused()) {
                matcher.resume();
            }
            receiptBlocks.add(drain(stream("receipts-1-1")));
            resultBlocks.add(drain(stream("results-1")));
            int lag = IN_FLIGHT / batchSize;
            rounds.add(new Round(
                    Writer.copyOf(batch.view()),
                    receiptBlocks.size() > lag ? receiptBlocks.remove() : NOTHING,
                    excerptOf(resultBlocks.size() > 2 * lag ? resultBlocks.remove() : NOTHING)));
        }
        while (!resultBlocks.isEmpty()) {
            Block receipts = receiptBlocks.isEmpty() ? NOTHING : receiptBlocks.remove();
            rounds.add(new Round(NOTHING.messages(), receipts, excerptOf(resultBlocks.remove())));
        }
        return rounds;
    }

    private static Excerpt excerptOf(Block results) {
        return Excerpt.of(results, 1, new Writer());
    }

    private static Block drain(MemoryOutbox stream) {
        Block block = new Block(stream.trimmed(), stream.last(), Writer.copyOf(stream.written()));
        stream.clear();
        return block;
    }

    private void run(String phase, int requests, int batchSize, IntFunction<Request> source) {
        List<Round> rounds = record(requests, batchSize, source);
        List<MemoryOutbox> outputs = List.of(stream("orders-1-1"), stream("reports-1"), stream("trades-1"));
        outputs.forEach(MemoryOutbox::clear);
        long[] passNs = new long[3];
        long[] bytes = new long[outputs.size()];
        Histogram roundNs = new Histogram(3);
        long allocated = 0;
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (Round round : rounds) {
            allocated -= threads.getCurrentThreadAllocatedBytes();
            long startNs = System.nanoTime();
            if (image != null) {
                image.writeTo(chunk.clear());
            }
            oms.onSubmit(round.batch, TIME_MS);
            long submittedNs = System.nanoTime();
            oms.onBlock("receipts-1-1", round.receipts, TIME_MS);
            long answeredNs = System.nanoTime();
            if (round.results.lastPickedId() != 0 && oms.onExcerpt("results-1", round.results) != null) {
                throw new IllegalStateException("results were refused");
            }
            long endNs = System.nanoTime();
            allocated += threads.getCurrentThreadAllocatedBytes();
            passNs[0] += submittedNs - startNs;
            passNs[1] += answeredNs - submittedNs;
            passNs[2] += endNs - answeredNs;
            roundNs.recordValue(endNs - startNs);
            for (int at = 0; at < bytes.length; at++) {
                bytes[at] += outputs.get(at).written().capacity();
                outputs.get(at).clear();
            }
        }
        if (oms.strayResults() != 0 || oms.awaitingReceipt(1) != 0) {
            throw new IllegalStateException("the machine and the matcher disagree");
        }
        double count = requests - requests % batchSize;
        System.out.printf(
                Locale.ROOT,
                "%s: %.0f ns a request (submit %.0f, receipt %.0f, results %.0f), %.0f in the median round;"
                        + " worst round %.1f ms; %d open;"
                        + " bytes in batches %.1f, results %.1f, orders %.1f, reports %.1f, trades %.1f, allocated %.1f%n",
                phase,
                (passNs[0] + passNs[1] + passNs[2]) / count,
                passNs[0] / count,
                passNs[1] / count,
                passNs[2] / count,
                (double) roundNs.getValueAtPercentile(50) / batchSize,
                roundNs.getMaxValue() / 1e6,
                oms.openOrders(),
                rounds.stream().mapToLong(round -> round.batch.capacity()).sum() / count,
                rounds.stream()
                                .mapToLong(round -> round.results.messages().capacity())
                                .sum()
                        / count,
                bytes[0] / count,
                bytes[1] / count,
                bytes[2] / count,
                allocated / count);
    }

    private MemoryOutbox stream(String name) {
        return streams.computeIfAbsent(name, unused -> new MemoryOutbox());
    }
}
