package io.kestrel.lab.oms;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.lab.tape.Funding;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.HoldingKeys;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.Workload;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.MemoryOutbox;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An order makes no garbage in either machine, from its request to its trade. */
class OrderGarbageTest {
    private static final int ACCOUNTS = 200;
    private static final int INSTRUMENTS = 10;
    private static final int BATCH = 5_000;
    private static final int BATCHES = 8;
    /** What a batch itself may take. One object for each hundred requests is more. */
    private static final long BATCH_BYTES = 512;

    private static final long TIME_MS = RecordedLog.TIME_MS;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Map<String, MemoryOutbox> streams = new HashMap<>();
    private final OmsMachine oms = new OmsMachine(1, this::stream);
    private final MatchingMachine matching = new MatchingMachine(1, this::stream);

    @ParameterizedTest
    @EnumSource(names = {"BURST", "STEADY", "QUOTING"})
    void aBatchAllocatesNothingForItsRequests(Workload.Mix mix) {
        Tape tape = Generator.generate(new Workload(mix, BATCH, BATCHES, 0, INSTRUMENTS, ACCOUNTS, false, 1));
        open(tape);

        // The first batches load classes, and any may grow a buffer.
        long leastBytes = IntStream.range(0, BATCHES)
                .mapToLong(batch -> bytesToTrade(tape, batch * BATCH))
                .min()
                .orElseThrow();

        assertThat(stream("trades-1").lastId()).isGreaterThan(500);
        assertThat(oms.awaitingReceipt(1)).isZero();
        assertThat(leastBytes).isLessThan(BATCH_BYTES);
    }

    private void open(Tape tape) {
        oms.startRules(oms.rules().known(), TIME_MS);
        matching.startRules(matching.rules().known(), TIME_MS);
        change(new OmsChange.SetSupplyCap(Long.MAX_VALUE));
        change(new OmsChange.AddAccounts(new AccountRange(1, ACCOUNTS, 1)));
        change(new OmsChange.ListInstruments(IntStream.rangeClosed(1, INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, "I" + id, "1", "1", 1))
                .toList()));
        change(new OmsChange.Transfer(
                "funds",
                LongStream.of(HoldingKeys.on(tape))
                        .mapToObj(held -> new OmsChange.Movement(
                                HoldingKeys.account(held),
                                HoldingKeys.asset(held),
                                Funding.AMPLE.of(HoldingKeys.asset(held))))
                        .toList()));
        Writer logins = new Writer();
        IntStream.rangeClosed(1, ACCOUNTS).forEach(account -> Submission.login(logins, account, 1, 1, 1, 0));
        oms.onSubmit(new LogCommand.Submit(logins.view()), TIME_MS);
    }

    private long bytesToTrade(Tape tape, int firstRow) {
        Writer batch = new Writer();
        for (int row = firstRow; row < firstRow + BATCH; row++) {
            Submission.request(batch, 1, tape.get(row, new Request()));
        }
        long bytes = bytesOf(oms, () -> oms.onSubmit(new LogCommand.Submit(batch.view()), TIME_MS));
        Block orders = drain("orders-1-1");
        bytes += bytesOf(matching, () -> matching.onBlock("orders-1-1", orders, TIME_MS));
        Block receipts = drain("receipts-1-1");
        bytes += bytesOf(oms, () -> oms.onBlock("receipts-1-1", receipts, TIME_MS));
        Excerpt results = Excerpt.of(drain("results-1"), 1, new Writer());
        bytes += bytesOf(oms, () -> oms.onExcerpt("results-1", results));
        streams.values().forEach(MemoryOutbox::clear);
        return bytes;
    }

    private long bytesOf(Machine machine, Runnable entry) {
        long before = threads.getCurrentThreadAllocatedBytes();
        entry.run();
        while (machine.isPaused()) {
            machine.resume();
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private void change(OmsChange change) {
        OmsCall call = new OmsCall.Admin(new Identity(Scope.ADMIN, "test", 1), change);
        assertThat(OmsReply.CODEC.decode(oms.onCommand(OmsCall.CODEC.encode(call), TIME_MS)))
                .isInstanceOf(OmsReply.Done.class);
    }

    private Block drain(String name) {
        MemoryOutbox stream = stream(name);
        return new Block(stream.trimmed(), stream.last(), Writer.copyOf(stream.written()));
    }

    private MemoryOutbox stream(String name) {
        return streams.computeIfAbsent(name, unused -> new MemoryOutbox());
    }
}
