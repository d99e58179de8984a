package io.kestrel.matching;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.Image;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outbox;
import io.kestrel.stream.Outboxes;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** A matching group's state machine: it numbers the orders that reach it, matches them and refuses none. */
public final class MatchingMachine implements Machine {
    /**
     * What one resting order can cost: 260 bytes with wide numbers and a leaf to itself, 9/8 of that again while a snapshot
     * waits for the disk, and 72 in {@link OwnQueues}. Most cost 64.
     */
    public static final long WORST_BYTES_PER_ORDER = 640;

    /** With a leaf to each, this many fill the largest array. */
    public static final long MAX_ORDERS = 60_000_000;

    private static final int LAYOUT_VERSION = 6;
    static final int LAYOUT_OF_RULES_3 = 8;
    static final int LAYOUT_OF_RULES_4 = 9;
    static final int LAYOUT_OF_RULES_5 = 10;

    private final Memory memory = new Memory(LAYOUT_VERSION);
    private final LongArray lastSequence = memory.array(1);
    private final RuleBook ruleBook = new RuleBook(memory);
    private final Queues queues;
    private final Batch batch = new Batch();
    private final RequestDecoder decoder = new RequestDecoder();
    private final int group;
    private final int sliceOrders;
    private final Outboxes outboxes;
    private final Addresser addresser;
    private final Ticker ticker;
    private final Matcher matcher;
    private final Map<String, Sender> senders = new HashMap<>();

    private record Sender(int omsGroup, Outbox receipts) {}

    public MatchingMachine(int group, Outboxes outboxes) {
        this(group, outboxes, Tuning.STANDARD);
    }

    MatchingMachine(int group, Outboxes outboxes, Tuning tuning) {
        memory.since(LAYOUT_OF_RULES_5);
        sliceOrders = tuning.sliceOrders();
        queues = new Queues(memory, tuning, ruleBook);
        this.group = group;
        this.outboxes = outboxes;
        Outbox results = outboxes.named(Streams.results(group));
        addresser = new Addresser(memory, results);
        ticker = new Ticker(memory, queues, ruleBook, results, () -> outboxes.named(Streams.book(group)));
        matcher = new Matcher(memory, batch, queues, ruleBook, ticker, addresser::write);
    }

    @Override
    public boolean receives(String stream) {
        return senders.containsKey(stream)
                || (stream.matches("orders-[1-9][0-9]{0,2}-" + group)
                        && Streams.source(stream) <= Addressees.MAX_GROUP);
    }

    @Override
    public boolean onBlock(String stream, Block block, long timeMs) {
        if (batch.size > 0) {
            throw new IllegalStateException("a block has come before the last one is finished");
        }
        if (block.count() > 0) {
            Sender sender = senders.computeIfAbsent(stream, this::senderOf);
            long first = lastSequence.get(0) + 1;
            lastSequence.add(0, block.count());
            // First, because the orders are accepted however long they take to match.
            Receipt receipt = new Receipt(sender.omsGroup, first, (int) block.count(), timeMs);
            Receipt.CODEC.write(receipt, sender.receipts.begin(), ruleBook.isFirst() ? 1 : 2);
            sender.receipts.end();
            addresser.beginBlock(sender.omsGroup);
            matcher.setTime(timeMs);
            decoder.wrap(block.messages(), first);
            resume();
        }
        return true;
    }

    @Override
    public boolean isPaused() {
        return batch.size > 0;
    }

    @Override
    public void resume() {
        queues.effort.allow(sliceOrders);
        while (batch.size > 0 || decoder.hasMore()) {
            if (batch.size == 0) {
                decoder.fill(batch);
                addresser.noteAccounts(batch);
                matcher.begin();
            }
            if (!matcher.run()) {
                return;
            }
        }
        addresser.endBlock(lastSequence.get(0));
    }

    private Sender senderOf(String orders) {
        int omsGroup = Streams.source(orders);
        return new Sender(omsGroup, outboxes.named(Streams.receipts(group, omsGroup)));
    }

    @Override
    public String vet(Identity caller, boolean query, DirectBuffer body) {
        if (BookCall.isOne(body)) {
            return Ticker.objection(caller, query, BookCall.CODEC.decode(body));
        }
        return RuleBook.objection(caller, query, body);
    }

    @Override
    public DirectBuffer onCommand(DirectBuffer body, long timeMs) {
        if (BookCall.isOne(body)) {
            return BookCall.Page.CODEC.encode(
                    ticker.watch(BookCall.CODEC.decode(body).instrument(), timeMs));
        }
        startRules(Rules.Start.CODEC.decode(body).version(), timeMs);
        return Rules.CODEC.encode(rules());
    }

    @Override
    public DirectBuffer onQuery(DirectBuffer body) {
        return BookCall.Page.CODEC.encode(ticker.levels((BookCall.GetLevels) BookCall.CODEC.decode(body)));
    }

    @Override
    public Rules rules() {
        return ruleBook.rules();
    }

    @Override
    public void startRules(int version, long timeMs) {
        ruleBook.start(version);
        if (ruleBook.hasRules5()) {
            memory.startLayout(LAYOUT_OF_RULES_5);
        } else if (ruleBook.hasRules4()) {
            memory.startLayout(LAYOUT_OF_RULES_4);
        } else if (ruleBook.hasRules3()) {
            memory.startLayout(LAYOUT_OF_RULES_3);
        }
    }

    @Override
    public void startGeneration(long generation) {
        lastSequence.set(0, Generations.carry(lastSequence.get(0), generation));
    }

    @Override
    public long digest() {
        return memory.digest();
    }

    @Override
    public Image image() {
        return memory.image();
    }

    @Override
    public void restore(InputStream image) throws IOException {
        memory.restore(image);
        ruleBook.requireKnown();
    }

    @Override
    public void discard() {
        memory.free();
    }

    public int restingOrders() {
        return queues.orders.size();
    }

    /** The memory that the books, their indexes and their free records occupy. */
    public long stateBytes() {
        return memory.bytes() + matcher.cacheBytes();
    }
}
