package io.kestrel.requests;

import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Request;
import io.kestrel.requests.parquet.DamagedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/** Turns a spool into rows. It goes through it once, to pair requests with their times and receipts, and decodes each row when that is due. */
final class SpooledRows implements Closeable {
    private static final Outcome[] OUTCOMES = Outcome.values();

    // For each request: its message's offset, and where its time and its receipt are among the numbers. Zero is none.
    private static final int OWN = 0;
    private static final int TIME = 1;
    private static final int RECEIPT = 2;
    private static final int OFFSETS = 3;

    /** So many rows' messages are fetched together, since each is far from the last. */
    private static final int STRIDE = 64;

    private static final int USUAL_BYTES = 30;

    /** Returns whether it wants more. The row is reused. */
    @FunctionalInterface
    interface Sink {
        boolean take(long[] row) throws IOException;
    }

    /** What has been seen of one matching group. */
    private static final class Group {
        /** For each request that was sent there, its place and its number in this part. */
        final Pairs sent = new Pairs(STRIDE);

        int answered;
        long receiptMs;
        long resultMs;
    }

    /** A list of two ints in a long. */
    private static final class Pairs {
        long[] all;
        int size;

        Pairs(int room) {
            all = new long[room];
        }

        void dropFirst(int count) {
            size -= count;
            System.arraycopy(all, count, all, 0, size);
        }

        void add(long high, int low) {
            if (size == all.length) {
                all = Arrays.copyOf(all, 2 * size);
            }
            all[size++] = high << Integer.SIZE | low;
        }

        long[] sorted() {
            return RadixSort.sorted(Arrays.copyOf(all, size), Integer.SIZE);
        }
    }

    private final Spool.Mapped spool;
    private final Question.Filter filter;
    private final Position last;
    private final Reader in = new Reader();
    private final int[] due = new int[STRIDE];
    private final Request request = new Request();
    private final OrderEvent event = new OrderEvent();
    private final Group[] groups =
            Stream.generate(Group::new).limit(Instrument.MAX_MATCHING_GROUP + 1).toArray(Group[]::new);
    private final List<Recorded.Cut> cut = new ArrayList<>();
    private final List<Recorded.Led> leaders = new ArrayList<>();
    private final List<Recorded.Counted> censuses = new ArrayList<>();

    /** An account, with a request's number in this part or an event's offset. */
    private final Pairs requests;

    private final Pairs events = new Pairs(STRIDE);
    private int[] offsets;

    /** Each time and its tick, and each receipt's first place, first sequence and time. Together they stay in the cache. */
    private final LongArrayList numbers = new LongArrayList();

    private int time;
    private long firstMs = Long.MAX_VALUE;
    private long lastMs;

    /** Keeps the compiler from dropping the reads that only fetch. */
    @SuppressWarnings("UnusedVariable")
    private int fetched;

    SpooledRows(Path file, String cluster, long lastId, Question.Filter filter) throws IOException {
        spool = new Spool.Mapped(file, cluster);
        this.filter = filter;
        numbers.addLong(0);
        numbers.addLong(0);
        // Doubling up to a whole part would take more than a small heap has.
        int room = STRIDE
                + (filter.equals(Question.Filter.ALL)
                        ? (int) Math.max(0, lastId - spool.header.after().id())
                        : 0);
        requests = new Pairs(room);
        offsets = new int[OFFSETS * room];
        last = spool.visit(lastId, this::index);
        if (last.id() < lastId) {
            spool.close();
            throw new DamagedException(file);
        }
    }

    /** As it would be sealed. */
    Summary summary() {
        return new Summary(
                Summary.FORMAT,
                spool.header.cluster(),
                new Part(
                        spool.header.life(),
                        spool.header.after().id(),
                        last.id(),
                        true,
                        Math.min(firstMs, lastMs),
                        lastMs),
                last,
                cut,
                leaders,
                censuses,
                IntStream.range(1, groups.length)
                        .mapToObj(number -> new Summary.Reached(
                                number, Math.min(groups[number].receiptMs, groups[number].resultMs)))
                        .filter(reached -> reached.timeMs() > 0)
                        .toList());
    }

    void read(PartTable table, int skip, Sink sink) throws IOException {
        boolean ofRequests = table == PartTable.REQUESTS;
        long[] keys = (ofRequests ? requests : events).sorted();
        long[] row = new long[table.columns().size()];
        for (int at = skip; at < keys.length; at++) {
            if (at % STRIDE == 0) {
                fetch(keys, at, ofRequests);
            }
            if (ofRequests) {
                readRequest((int) keys[at] * OFFSETS, row);
            } else {
                Results.set(event.read(bodyAt((int) keys[at])), row);
            }
            if (!sink.take(row)) {
                return;
            }
        }
    }

    @Override
    public void close() {
        spool.close();
    }

    private void index(int offset) {
        int kind = spool.bytes.getByte(offset + 1) & 0xFF;
        if (kind < Recorded.TIME) {
            indexRequest(offset);
        } else if (kind == Recorded.EVENT) {
            indexEvent(offset);
        } else if (kind == Recorded.TIME) {
            time = numbers.size();
            numbers.addLong(bodyAt(offset).varint());
            numbers.addLong(in.remaining() > 0 ? in.varint() : numbers.getLong(time));
            noteTime(numbers.getLong(time));
        } else if (kind == Recorded.RECEIPT) {
            indexReceipt(offset);
        } else {
            indexMark(Recorded.CODEC.read(messageAt(offset)));
        }
    }

    private void indexRequest(int offset) {
        if (bodyAt(offset).varint() % 2 == 1) {
            in.varint();
            in.varint();
        }
        int group = in.u8();
        long place = in.varint();
        if (filter.instrument() == 0) {
            // The account follows the request's first byte.
            request.readPrefix(in);
            in.skip(1);
            request.account = in.count();
        } else {
            request.read(in);
        }
        if (filter.takes(request.account, request.instrument)) {
            int number = requests.size;
            if (offsets.length == number * OFFSETS) {
                offsets = Arrays.copyOf(offsets, 2 * offsets.length);
            }
            offsets[number * OFFSETS + OWN] = offset;
            offsets[number * OFFSETS + TIME] = time;
            requests.add(request.account, number);
            if (group != 0) {
                groups[group].sent.add(place, number);
            }
        }
    }

    private void indexEvent(int offset) {
        noteTime(event.read(bodyAt(offset)).timeMs);
        if (event.resultId != 0) {
            groups[event.matchingGroup].resultMs = event.timeMs;
        } else if (event.kind == OrderEvent.Kind.TRIGGERED) {
            groups[event.matchingGroup].receiptMs = event.timeMs;
        }
        if (filter.takes(event.account, event.instrument)) {
            events.add(event.account, offset);
        }
    }

    private void indexReceipt(int offset) {
        Group group = groups[bodyAt(offset).u8()];
        long firstPlace = in.varint();
        int count = in.count();
        int receipt = numbers.size();
        numbers.addLong(firstPlace);
        numbers.addLong(in.varint());
        group.receiptMs = in.varint();
        numbers.addLong(group.receiptMs);
        if (group.answered > group.sent.size / 2) {
            group.sent.dropFirst(group.answered);
            group.answered = 0;
        }
        for (; group.answered < group.sent.size; group.answered++) {
            long sent = group.sent.all[group.answered];
            if (distance(firstPlace, sent >>> Integer.SIZE) >= count) {
                return;
            }
            offsets[(int) sent * OFFSETS + RECEIPT] = receipt;
        }
    }

    private void indexMark(Recorded mark) {
        if (mark instanceof Recorded.Cut first) {
            cut.add(first);
            noteTime(first.timeMs());
        } else if (mark instanceof Recorded.Led led) {
            leaders.add(led);
        } else if (mark instanceof Recorded.Counted census) {
            Group group = groups[census.matchingGroup()];
            long holdsMs = Math.max(census.timeMs(), Math.max(group.receiptMs, group.resultMs));
            censuses.add(new Recorded.Counted(census.matchingGroup(), census.afterId(), holdsMs, census.matchedMs()));
        } else {
            throw new NoOtherCase(mark);
        }
    }

    private void noteTime(long timeMs) {
        firstMs = Math.min(firstMs, timeMs);
        lastMs = Math.max(lastMs, timeMs);
    }

    private void fetch(long[] keys, int first, boolean ofRequests) {
        int sum = 0;
        for (int at = first; at < Math.min(keys.length, first + STRIDE); at++) {
            due[at - first] = ofRequests ? offsets[(int) keys[at] * OFFSETS] : (int) keys[at];
        }
        int lastByte = spool.bytes.capacity() - 1;
        for (int offset : due) {
            sum += spool.bytes.getByte(offset) + spool.bytes.getByte(Math.min(lastByte, offset + USUAL_BYTES));
        }
        fetched = sum;
    }

    private void readRequest(int at, long[] row) {
        long timeMs = numbers.getLong(offsets[at + TIME]);
        Outcome outcome = messageAt(offsets[at + OWN]).choice(OUTCOMES);
        long key = in.varint();
        row[RequestTable.KEY_SERIAL.index()] = key / 2;
        row[RequestTable.BROKER_FIRST.index()] = key % 2 == 1 ? in.varint() : 0;
        row[RequestTable.BROKER_LAST.index()] = key % 2 == 1 ? in.varint() : 0;
        row[RequestTable.MATCHING_GROUP.index()] = in.u8();
        long place = in.varint();
        RequestTable.setTerms(request.read(in), timeMs, numbers.getLong(offsets[at + TIME] + 1), row);
        row[RequestTable.ID_HIGH.index()] = in.remaining() > 0 ? in.varint() : 0;
        row[RequestTable.ID_LOW.index()] = in.remaining() > 0 ? in.varint() : 0;
        row[RequestTable.SIZED_BY.index()] = in.remaining() > 0 ? in.u8() + 1 : 0;
        if (offsets[at + RECEIPT] == 0) {
            row[RequestTable.OUTCOME.index()] =
                    outcome == Outcome.ACCEPTED ? RequestTable.PENDING : RequestTable.code(outcome);
            row[RequestTable.SEQUENCE.index()] = 0;
            row[RequestTable.MATCHED_AFTER_MS.index()] = RequestTable.MATCHED_AFTER_MS.absent();
        } else {
            int receipt = offsets[at + RECEIPT];
            long sequence = numbers.getLong(receipt + 1) + distance(numbers.getLong(receipt), place);
            RequestTable.accept(row, RequestTable.MATCHING_GROUP.of(row), sequence, numbers.getLong(receipt + 2));
        }
    }

    private static long distance(long fromPlace, long toPlace) {
        return (toPlace - fromPlace) & (Recorded.PLACES - 1);
    }

    private Reader messageAt(int offset) {
        return in.wrap(spool.bytes, offset + 1, spool.bytes.getByte(offset) & 0xFF);
    }

    private Reader bodyAt(int offset) {
        messageAt(offset).skip(1);
        return in;
    }
}
