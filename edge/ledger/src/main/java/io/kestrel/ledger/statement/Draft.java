package io.kestrel.ledger.statement;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import io.kestrel.requests.RadixSort;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The volume that is being written, in memory. It only grows, so other threads may read a {@link Snapshot}. */
final class Draft {
    /** The midnights that landmarks can place are multiples of this. */
    static final long MINUTE_MS = 60_000;

    static final long DAY_MS = 86_400_000;

    /** On average. A fill has half as many. */
    private static final int MOST_BYTES_AN_EVENT = 60;

    private final Writer events = new Writer();

    /** An account in the high half of each, and an event's offset in the low. */
    private long[] index = new long[64];

    private int indexed;
    private int count;
    private int changesEnd;
    private long day = Long.MAX_VALUE;
    private long latestMs;

    /** The earliest time in each minute since the last closing. Only an event that lowers one can be a day's first. */
    private final Long2LongHashMap earliestMs = new Long2LongHashMap(Long.MAX_VALUE);

    private long plainFromMs;
    private long plainBeforeMs;
    private boolean mayStartDay;

    // The proof of a midnight is the next change, and the next before which all makers' fills are placed.
    private boolean awaitsChange = true;
    private boolean awaitsPlacing = true;

    /** The events so far. */
    static final class Snapshot implements Events {
        final DirectBuffer bytes;

        private final long[] index;
        private final int indexed;

        private Snapshot(Draft draft) {
            bytes = new UnsafeBuffer(draft.events.view());
            index = draft.index;
            indexed = draft.indexed;
        }

        /** Like {@link Draft#index}, in the order of accounts. */
        long[] sortedIndex() {
            return RadixSort.sorted(Arrays.copyOf(index, indexed), Integer.SIZE);
        }

        @Override
        public int[] offsetsOf(int account) {
            IntStream.Builder offsets = IntStream.builder();
            for (int i = 0; i < indexed; i++) {
                if (index[i] >>> Integer.SIZE == account) {
                    offsets.add((int) index[i]);
                }
            }
            return offsets.build().toArray();
        }

        @Override
        public DirectBuffer read(int offset, int count) {
            return new UnsafeBuffer(bytes, offset, count);
        }
    }

    Snapshot snapshot() {
        return new Snapshot(this);
    }

    boolean isFull(int mostEvents) {
        return count >= mostEvents || events.length() >= MOST_BYTES_AN_EVENT * mostEvents;
    }

    /** Counts the changes that it did not keep too. */
    int count() {
        return count;
    }

    /** Whether a time is on a later day than the first event's, in UTC. */
    boolean isOverAt(long timeMs) {
        return timeMs >= plainBeforeMs && Math.floorDiv(timeMs, DAY_MS) > day;
    }

    Volume.Summary summary(int number, Place end, boolean resumable, boolean playable) {
        return new Volume.Summary(number, end, resumable, playable, day, latestMs, events.length(), changesEnd);
    }

    /** Comes before each event. */
    void onTime(long timeMs) {
        latestMs = Math.max(latestMs, timeMs);
        if (timeMs < plainFromMs || timeMs >= plainBeforeMs) {
            day = day == Long.MAX_VALUE ? Math.floorDiv(timeMs, DAY_MS) : day;
            long minute = Math.floorDiv(timeMs, MINUTE_MS);
            if (timeMs < earliestMs.get(minute)) {
                earliestMs.put(minute, timeMs);
                mayStartDay = true;
                awaitsChange = true;
                awaitsPlacing = true;
            }
            plainFromMs = earliestMs.get(minute);
            plainBeforeMs = (minute + 1) * MINUTE_MS;
        }
    }

    void add(Trade fill) {
        count++;
        if (mayStartDay) {
            index(Events.LANDMARKS);
            mayStartDay = false;
        }
        index(fill.buyer);
        index(fill.seller);
        fill.write(events.u8(Events.FILL).beginMessage());
        events.endMessage();
    }

    /** Whether the next change before which all makers' fills are placed may be what proves a day. */
    boolean awaitsPlacing() {
        return awaitsPlacing;
    }

    void addSettled(long matchingGroup, long resultId) {
        index(Events.LANDMARKS);
        events.u8(Events.SETTLED)
                .beginMessage()
                .varint(matchingGroup)
                .varint(resultId)
                .endMessage();
    }

    /** See {@link Replay#hasPlacedAll}. */
    void add(Change change, DirectBuffer message, boolean placedAll) {
        count++;
        boolean closes = change.isClosing();
        boolean landmark = awaitsChange || (awaitsPlacing && placedAll) || closes || concernsAll(change.event());
        if (landmark || change.event() instanceof Change.Transferred) {
            if (landmark) {
                index(Events.LANDMARKS);
            }
            if (change.event() instanceof Change.Transferred moved) {
                index(moved.account());
            }
            events.u8(Events.CHANGE).beginMessage().bytes(message).endMessage();
        }
        changesEnd = events.length();
        mayStartDay = false;
        awaitsChange = false;
        awaitsPlacing &= !placedAll;
        if (closes) {
            earliestMs.clear();
            plainBeforeMs = plainFromMs;
        }
    }

    /** A volume with an opening is never played. */
    private static boolean concernsAll(Change.Event event) {
        return !(event instanceof Change.Transferred
                || event instanceof Change.Operated
                || event instanceof Change.Revoked
                || event instanceof Change.OpeningBalance);
    }

    private void index(int account) {
        if (indexed == index.length) {
            index = Arrays.copyOf(index, 2 * indexed);
        }
        index[indexed++] = (long) account << Integer.SIZE | events.length();
    }
}
