package io.kestrel.simulator.kafka;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.check.StreamRecord;
import io.kestrel.simulator.check.Violation;
import io.kestrel.simulator.check.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;

/** One topic with its coordinator. It knows epochs and sequence numbers, and nothing of terms or previous IDs. */
final class Partition {
    /** Small enough for the smallest log file. */
    private static final int FETCH_BYTES = 256;

    /** A marker, or one message. Each has the producer's state after it, so that a cut takes that back too. */
    private record Entry(int epoch, int nextSequence, int messages) {}

    private final String stream;
    private final StreamRecord record;
    private final Consumer<String> trace;
    private final List<Entry> log = new ArrayList<>(List.of(new Entry(0, 0, 0)));
    private final List<Block> messages = new ArrayList<>();
    private final Map<String, Long> cursors = new TreeMap<>();
    private int writtenBack = 1;
    private int issuedEpoch;
    private long newestTerm;

    Partition(String stream, StreamRecord record, Consumer<String> trace) {
        this.trace = trace;
        this.stream = stream;
        this.record = record;
    }

    /** Whoever asks last gets the highest, whatever their term. One that the partition has seen is asked for again. */
    int issueEpoch() {
        issuedEpoch = Math.max(issuedEpoch, last().epoch) + 1;
        return issuedEpoch;
    }

    boolean mark(int epoch) {
        return epoch > last().epoch && log.add(new Entry(epoch, 0, messages.size()));
    }

    /** The tail that a leader will publish from. From now on no earlier term may write. */
    Position tailFor(long term) {
        newestTerm = Math.max(newestTerm, term);
        return tail();
    }

    Position tail() {
        return messages.isEmpty()
                ? Position.START
                : messages.get(messages.size() - 1).last();
    }

    /** {@code term} is only for the checks. */
    boolean append(int epoch, int sequence, Block block, long term) {
        if (epoch < last().epoch || sequence != (epoch == last().epoch ? last().nextSequence : 0)) {
            trace.accept("refuses a batch of " + stream + " from term " + term);
            return false;
        }
        if (term < newestTerm) {
            throw new Violation(Rule.FENCING, "term " + term + " wrote to " + stream + " after term " + newestTerm);
        }
        if (!block.after().equals(tail())) {
            throw new Violation(Rule.ONE_CONTENT_AN_ID, stream + " went from " + tail() + " to " + block.after());
        }
        record.see("term " + term, block);
        for (int at = 0, next = sequence; at < block.messages().capacity(); ) {
            int length = 1 + (block.messages().getByte(at) & 0xFF);
            messages.add(Block.of(tail(), 1, new UnsafeBuffer(block.messages(), at, length)));
            log.add(new Entry(epoch, ++next, messages.size()));
            at += length;
        }
        return true;
    }

    /** Empty if nothing follows the ID. */
    Optional<Block> read(long afterId) {
        var bytes = new Writer();
        int id = (int) afterId;
        while (id < messages.size() && bytes.view().capacity() < FETCH_BYTES) {
            bytes.bytes(messages.get(id++).messages());
        }
        return id == afterId
                ? Optional.empty()
                : Optional.of(new Block(
                        messages.get((int) afterId).after(),
                        messages.get(id - 1).last(),
                        Writer.copyOf(bytes.view())));
    }

    void commit(String consumer, long id) {
        cursors.merge(consumer, id, Math::max);
    }

    long consumedId() {
        return cursors.values().stream().min(Long::compare).orElse(0L);
    }

    void writeBack() {
        writtenBack = log.size();
    }

    /** The topic and the coordinator each lose an amount of their own. */
    void losePower(RandomGenerator random) {
        int before = messages.size();
        log.subList(random.nextInt(writtenBack, log.size() + 1), log.size()).clear();
        messages.subList(last().messages, before).clear();
        issuedEpoch = random.nextInt(issuedEpoch + 1);
        writeBack();
        if (messages.size() < before) {
            trace.accept("loses the tail of " + stream + " after ID " + messages.size());
        }
    }

    private Entry last() {
        return log.get(log.size() - 1);
    }
}
