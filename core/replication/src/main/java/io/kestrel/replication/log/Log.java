package io.kestrel.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The entries since the last compaction, in memory or mapped into it. Files are only ever appended to: cutting the log starts a new
 * segment, whose header overrules the older entries in one atomic write.
 */
public final class Log {
    private static final int MOST_STUBS = 8;

    private final String owner;
    private final Slots slots;
    private final RandomGenerator random;
    private final List<Segment> segments = new ArrayList<>();
    private final LogEntry cursor = new LogEntry();
    private final Spill spill;
    private int stubs;
    private long nextSerial;
    private long flushingSerial;
    private long baseIndex;
    private long baseTerm;

    /** Continues after the loaded segments, or after the base if there are none. */
    public Log(
            String owner,
            Slots slots,
            RandomGenerator random,
            List<Segment> loaded,
            long nextSerial,
            long baseIndex,
            long baseTerm) {
        this.owner = owner;
        this.slots = slots;
        this.spill = new Spill(slots);
        this.random = random;
        this.nextSerial = nextSerial;
        this.baseIndex = baseIndex;
        this.baseTerm = baseTerm;
        loaded.forEach(this::link);
        long last = loaded.isEmpty() ? baseIndex : lastIndex();
        start(last, termAt(last), 0);
    }

    /** The entries after this index are held. */
    public long baseIndex() {
        return baseIndex;
    }

    public long lastIndex() {
        return active().lastIndex();
    }

    public long lastTerm() {
        return termAt(lastIndex());
    }

    public long termAt(long index) {
        return index == baseIndex ? baseTerm : entry(index).term();
    }

    /** Whether this entry is held, or is the base. */
    public boolean has(long index, long term) {
        return index >= baseIndex && index <= lastIndex() && termAt(index) == term;
    }

    /** A view that is valid until the next call to the log. */
    public LogEntry entry(long index) {
        Segment segment = segmentOf(index);
        return cursor.wrap(segment.bytes, segment.endOf(index - 1));
    }

    /** The log's size through {@code index}. Only differences mean anything. */
    public long position(long index) {
        if (index <= baseIndex) {
            return baseIndex == lastIndex() ? endPosition() : positionIn(segmentOf(baseIndex + 1), baseIndex);
        }
        return positionIn(segmentOf(index), index);
    }

    /** While a snapshot is being installed, the applied index is beyond the log. */
    public long bytesAfter(long index) {
        return index >= lastIndex() ? 0 : endPosition() - position(index);
    }

    /** The last index up to {@code index} whose term is at most {@code term}; below the base if none is held. */
    public long lastNotAbove(long index, long term) {
        long low = baseIndex - 1;
        long high = Math.min(index, lastIndex());
        if (high < baseIndex) {
            return high;
        }
        while (low < high) {
            long middle = (low + high + 1) >> 1;
            if (termAt(middle) <= term) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Whole entries as they are stored. */
    public record Slice(long lastIndex, int salt, DirectBuffer entries) {}

    /** At least one entry after {@code index}, and more through {@code lastIndex} while they fit. */
    public Slice sliceAfter(long index, long lastIndex, int maxBytes) {
        Segment segment = segmentOf(index + 1);
        int from = segment.endOf(index);
        long last = index + 1;
        while (last < Math.min(lastIndex, segment.lastIndex()) && segment.endOf(last + 1) - from <= maxBytes) {
            last++;
        }
        return new Slice(
                last, segment.header.salt(), new UnsafeBuffer(segment.bytes, from, segment.endOf(last) - from));
    }

    long append(long term, long timeMs, int type, long syncedIndex, DirectBuffer payload) {
        int size = LogEntry.sizeFor(payload.capacity());
        if (active().end() + size > active().bytes.capacity()) {
            start(lastIndex(), lastTerm(), size);
        }
        Segment segment = active();
        LogEntry.write(
                segment.bytes,
                segment.end(),
                segment.header.salt(),
                lastIndex() + 1,
                term,
                timeMs,
                type,
                syncedIndex,
                payload);
        segment.extend(size);
        return lastIndex();
    }

    void cutAfter(long index) {
        start(index, termAt(index), 0);
    }

    /** Drops every entry, and goes on after an installed snapshot. */
    void restartAfter(long index, long term) {
        baseIndex = index;
        baseTerm = term;
        start(index, term, 0);
    }

    /** Each start and each cut leaves a segment nearly empty, with a whole file and its memory. Whether there are many. */
    public boolean isScattered() {
        return stubs > MOST_STUBS;
    }

    /** Frees the segments that end by {@code index} and that the disk has finished with, but keeps so many bytes. */
    void compactThrough(long index, long syncedSerial, long keptBytes) {
        while (segments.size() > 1 && segments.get(0).header.serial() < syncedSerial) {
            // A segment that was overruled whole has no entries, and waits for the same index as the one that did it.
            long last = Math.min(segments.get(0).lastIndex(), lowestLaterStart());
            if (last > index || (bytesAfter(last) < keptBytes && stubs <= MOST_STUBS / 2)) {
                return;
            }
            if (last > baseIndex) {
                baseTerm = termAt(last);
                baseIndex = last;
            }
            Segment freed = segments.remove(0);
            stubs -= freed.isStub() ? 1 : 0;
            slots.recycle(freed.slot);
        }
    }

    /** Leaves only about so many of the last bytes in this process's own memory. No other thread may be reading. */
    void spill(long syncedSerial, long residentBytes) {
        spill.finish(segments.get(0).header.serial());
        for (int i = 0; segments.get(i).header.serial() < syncedSerial; i++) {
            if (endPosition() - segments.get(i + 1).startPosition < residentBytes) {
                return;
            }
            if (spill.wants(segments.get(i))) {
                spill.begin(segments.get(i));
            }
        }
    }

    /** How much of the process's own memory the entries take. */
    long residentBytes() {
        return segments.stream()
                .filter(segment -> !segment.slot.mapped())
                .mapToLong(segment -> segment.filled)
                .sum();
    }

    /** The segments with bytes that the disk has not been given, oldest first. */
    List<Segment> unflushed() {
        int from = segments.size();
        while (from > 0 && segments.get(from - 1).header.serial() >= flushingSerial) {
            from--;
        }
        flushingSerial = active().header.serial();
        return segments.subList(from, segments.size());
    }

    boolean isFlushed() {
        return active().flushed == active().end();
    }

    private long lowestLaterStart() {
        long lowest = Long.MAX_VALUE;
        for (int i = 1; i < segments.size(); i++) {
            lowest = Math.min(lowest, segments.get(i).prevIndex());
        }
        return lowest;
    }

    private void start(long prevIndex, long prevTerm, int entryBytes) {
        Segment.Header header = new Segment.Header(owner, nextSerial++, random.nextInt(), prevIndex, prevTerm);
        Segment segment = new Segment(header, slots.take(Segment.HEADER_BYTES + entryBytes));
        DirectBuffer sealed = Segment.HEADER.seal(header);
        if (sealed.capacity() > Segment.HEADER_BYTES) {
            throw new IllegalArgumentException("the name is too long: " + owner);
        }
        segment.bytes.putBytes(0, sealed, 0, sealed.capacity());
        link(segment);
    }

    private void link(Segment segment) {
        stubs += !segments.isEmpty() && active().isStub() ? 1 : 0;
        segment.startPosition = segments.isEmpty() ? 0 : endPosition();
        segments.forEach(earlier -> earlier.cutAfter(segment.prevIndex()));
        segments.add(segment);
    }

    private Segment active() {
        return segments.get(segments.size() - 1);
    }

    private long endPosition() {
        return positionIn(active(), lastIndex());
    }

    private static long positionIn(Segment segment, long index) {
        return segment.startPosition + segment.endOf(index) - Segment.HEADER_BYTES;
    }

    private Segment segmentOf(long index) {
        if (index > baseIndex && index <= lastIndex()) {
            for (int i = segments.size() - 1; i >= 0; i--) {
                if (segments.get(i).prevIndex() < index) {
                    return segments.get(i);
                }
            }
        }
        throw new IllegalStateException("entry " + index + " is not in (" + baseIndex + ", " + lastIndex() + "]");
    }
}
