package io.kestrel.ledger;

import io.kestrel.client.Bus;
import io.kestrel.client.KestrelException;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Moves the ledgers' cursors of one stream on the bus, never beyond what enough separate databases hold.
 *
 * <p>A ledger that stays behind that point holds the trim for {@link #GRACE_NS}, which covers a restart. Then the
 * others move its cursor for it, because it can copy from them, and one lost disk must not fill the bus. The built-in bus
 * does that only once a majority of them has asked.
 */
final class TrimRelease {
    static final long GRACE_NS = 10_000_000_000L;
    static final String NOT_TAKEN = "the bus has not taken the cursor: ";

    /** A repaired bus may have forgotten the cursors, or have been given old ones. */
    private static final long REFRESH_NS = 2_000_000_000;

    private static final Duration BUS_TIMEOUT = Duration.ofSeconds(2);

    private record Sample(long timeNs, long safeId) {}

    private final Bus bus;
    private final String stream;
    private final String own;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private List<BusCall.Cursor> cursors = List.of();
    private long tailId;
    private long refreshedNs;
    private long longSafeId;

    TrimRelease(Bus bus, String stream, String ledger) {
        this.bus = bus;
        this.stream = stream;
        this.own = Ledgers.cursorOf(ledger);
    }

    /** The last ID that {@code needed} separate storages hold. */
    static long safeId(List<PostedExtents.Copy> copies, int needed) {
        return copies.stream()
                .collect(Collectors.toMap(PostedExtents.Copy::storage, PostedExtents.Copy::lastId, Math::min))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .skip(needed - 1)
                .findFirst()
                .orElse(0L);
    }

    /** Blocks on the bus. Returns why it has not taken the cursors, or nothing. */
    String step(long nowNs, long ownId, long safeId) {
        samples.addLast(new Sample(nowNs, safeId));
        while (nowNs - samples.getFirst().timeNs >= GRACE_NS) {
            longSafeId = samples.removeFirst().safeId;
        }
        try {
            refresh(nowNs);
            for (BusCall.Cursor cursor : cursors) {
                long id = Math.min(safeId, cursor.consumer().equals(own) ? Math.max(ownId, longSafeId) : longSafeId);
                // A topic reaches the start of a generation only with its first message.
                id = Generations.isStart(id) ? Math.min(id, tailId) : id;
                if (cursor.consumer().equals(Ledgers.SHARED_CURSOR)) {
                    // This ledger's own cursor now holds the trim in its place.
                    call(new BusCall.Retire(stream, cursor.consumer()));
                } else if (Ledgers.isCursor(cursor.consumer()) && cursor.id() < id) {
                    call(new BusCall.Commit(stream, cursor.consumer(), id));
                }
            }
            return "";
        } catch (KestrelException e) {
            cursors = List.of();
            return NOT_TAKEN + e.getMessage();
        }
    }

    private void refresh(long nowNs) {
        if (cursors.isEmpty() || nowNs - refreshedNs >= REFRESH_NS) {
            refreshedNs = nowNs;
            call(new BusCall.Describe(stream));
        }
        if (cursors.stream().noneMatch(cursor -> cursor.consumer().equals(own))) {
            call(new BusCall.Register(stream, own));
        }
    }

    private void call(BusCall call) {
        BusCall.Cursors answer = bus.call(call, BUS_TIMEOUT);
        cursors = answer.consumers();
        tailId = answer.tail().id();
    }
}
