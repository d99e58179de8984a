package io.kestrel.feed;

import io.kestrel.client.BookFeed;
import io.kestrel.protocol.BookChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The trades in an unbroken stretch of one matching group's book stream, up to the present. It forgets the oldest when it is
 * full, and a {@link TapeBackfill} can lengthen it into the past.
 */
final class TradeTape implements BookFeed.Tap {
    /** How far back the stream is read again: about a minute at 300,000 changes a second. */
    static final long LOOKBACK_IDS = 1 << 24;

    /** What a trade takes of the heap. */
    static final int TRADE_BYTES = 160;

    private static final long NONE = Long.MAX_VALUE;

    private record Entry(int instrument, Print trade) {}

    private final int capacity;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final Map<Integer, NavigableMap<Long, Print>> byInstrument = new HashMap<>();

    /** For each instrument, where a watch last began or ran out. */
    private final Map<Integer, Long> lapses = new HashMap<>();

    private long afterId;
    private long lastId;
    private long lostId;
    private long wantedId = NONE;

    /** An empty stretch, which starts after this ID. */
    TradeTape(long afterId, int capacity) {
        this.capacity = capacity;
        this.afterId = afterId;
        this.lastId = afterId;
    }

    @Override
    public void onChange(long streamId, BookChange change) {
        lastId = streamId;
        if (change.kind == BookChange.Kind.LAPSED || change.kind == BookChange.Kind.WATCHED) {
            lapses.put(change.instrument, streamId);
        } else if (Print.isOne(change)) {
            Entry entry = new Entry(change.instrument, Print.of(streamId, change));
            entries.addLast(entry);
            tradesOf(entry.instrument).put(streamId, entry.trade);
            if (entries.size() > capacity) {
                Entry oldest = entries.removeFirst();
                tradesOf(oldest.instrument).remove(oldest.trade.streamId());
                afterId = oldest.trade.streamId();
                lose(afterId);
            }
        }
    }

    long afterId() {
        return afterId;
    }

    long lastId() {
        return lastId;
    }

    /** It will never start before this ID. */
    long floorId() {
        return Math.min(afterId, Math.max(lostId, lastId - LOOKBACK_IDS));
    }

    /** Returns whether it has every trade after the ID. If not, they are wanted. */
    boolean reachBackTo(long id) {
        if (id < afterId) {
            wantedId = Math.min(wantedId, id);
        }
        return id >= afterId;
    }

    /** An empty stretch for what has been wanted since the last call, or null. Whoever still waits will ask again. */
    @Nullable
    TradeTape takeWanted() {
        long id = Math.max(wantedId, floorId());
        wantedId = NONE;
        return id < afterId ? new TradeTape(id, capacity - entries.size()) : null;
    }

    /** The trades after any lower ID cannot be had. */
    void lose(long id) {
        lostId = Math.max(lostId, id);
    }

    /** Takes the stretch before its own, unless it has filled up meanwhile. */
    void prepend(TradeTape earlier) {
        if (earlier.lastId != afterId || entries.size() + earlier.entries.size() > capacity) {
            return;
        }
        earlier.entries.descendingIterator().forEachRemaining(entries::addFirst);
        earlier.byInstrument.forEach(
                (instrument, trades) -> tradesOf(instrument).putAll(trades));
        earlier.lapses.forEach(lapses::putIfAbsent);
        afterId = earlier.afterId;
        lose(earlier.lostId);
    }

    /** Whether the stream may lack some of the instrument's trades after this ID. */
    boolean hasLapsed(int instrument, long id) {
        return lapses.getOrDefault(instrument, 0L) > id;
    }

    List<Print> after(int instrument, long id, int most) {
        List<Print> found = new ArrayList<>();
        // A stream would first count all of them.
        Iterator<Print> trades =
                tradesOf(instrument).tailMap(id, false).values().iterator();
        while (found.size() < most && trades.hasNext()) {
            found.add(trades.next());
        }
        return found;
    }

    private NavigableMap<Long, Print> tradesOf(int instrument) {
        return byInstrument.computeIfAbsent(instrument, unused -> new TreeMap<>());
    }
}
