package io.kestrel.matching;

import io.kestrel.matching.book.Batch;
import io.kestrel.matching.book.BookTuning;
import io.kestrel.matching.book.Item;
import io.kestrel.matching.book.Queues;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.matching.rules.BookStates;
import io.kestrel.matching.rules.Matcher;
import io.kestrel.matching.rules.Ticker;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.machine.FlatRequest;
import io.kestrel.state.Memory;
import io.kestrel.stream.MemoryOutbox;

/** The books with no decoding, encoding or streams, for timing them as other order books are timed. */
public final class BareBooks {
    public static final int ROW_LONGS = 5;

    private final Memory memory = new Memory(0);
    private final RulesVersion ruleBook = new RulesVersion(memory);
    private final Batch batch = new Batch();
    private final Queues queues = new Queues(memory, BookTuning.STANDARD, ruleBook);
    private final Matcher matcher = new Matcher(
            memory,
            batch,
            queues,
            ruleBook,
            new Ticker(memory, queues, ruleBook, new MemoryOutbox(), MemoryOutbox::new),
            new BookStates(memory),
            this::consume,
            stop -> {},
            (instrument, ceiling) -> {});
    private long sequence;
    private long results;
    private long checksum;

    public BareBooks() {
        ruleBook.start(RulesVersion.KNOWN);
    }

    /** Puts a request in the form that {@link #apply} takes. It must not be an amend, and its instrument must be below 2^24. */
    public static void pack(Request request, long[] rows, int row) {
        FlatRequest flat = new FlatRequest();
        flat.set(request);
        int at = row * ROW_LONGS;
        rows[at] = (long) request.account << Integer.SIZE | (long) request.instrument << Byte.SIZE | flat.head;
        rows[at + 1] = request.number;
        rows[at + 2] = request.price;
        rows[at + 3] = request.quantity;
        rows[at + 4] = request.target;
    }

    /** What {@link #checksum} becomes with one more result. */
    public static long extend(long checksum, Result result) {
        return checksum * 31
                + (result.price + 1) * result.quantity
                + result.makerAccount
                + result.sequence * result.request;
    }

    public void apply(long[] rows) {
        for (int at = 0; at < rows.length; ) {
            at = fill(rows, at);
            matcher.begin();
            do {
                queues.effort.allow(BookTuning.STANDARD.sliceOrders());
            } while (!matcher.run());
        }
    }

    private int fill(long[] rows, int from) {
        int size = Math.min(Batch.CAPACITY, (rows.length - from) / ROW_LONGS);
        for (int row = 0; row < size; row++) {
            int at = from + row * ROW_LONGS;
            Item item = batch.items[row];
            item.sequence = sequence + row + 1;
            item.head = (int) rows[at] & 0xFF;
            item.instrument = (int) rows[at] >>> Byte.SIZE;
            item.account = (int) (rows[at] >>> Integer.SIZE);
            item.number = rows[at + 1];
            item.price = rows[at + 2];
            item.quantity = rows[at + 3];
            item.target = rows[at + 4];
        }
        sequence += size;
        batch.size = size;
        return from + size * ROW_LONGS;
    }

    private void consume(Result result) {
        checksum = extend(checksum, result);
        results++;
    }

    public long results() {
        return results;
    }

    public long checksum() {
        return checksum;
    }

    public int restingOrders() {
        return queues.orders.size();
    }

    public long stateBytes() {
        return memory.bytes() + matcher.cacheBytes();
    }
}
