package io.kestrel.oms.tables;

import io.kestrel.oms.memory.Fingerprint;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;

/**
 * The IDs that shared accounts have used, each with its answer. A row is <em>recent</em> while it is in the queue for being forgotten.
 * That of an open order leaves the queue instead, and joins it again when the order closes.
 */
@SuppressWarnings("EnumOrdinal") // An outcome is stored as it is sent.
public final class RequestIds {
    /** About 1,000 requests a second. */
    public static final int MOST_RECENT_AN_ACCOUNT = 120_000;

    /** While half of the room is taken, IDs are forgotten at this age. That is past the usual deadline. */
    public static final long LEAST_KEPT_MS = 15_000;

    /** A row with its part of the index. They count as notes. */
    private static final int BYTES_EACH = 96;

    private static final Outcome[] OUTCOMES = Outcome.values();

    /** The low half. The high half is the next row in the queue. */
    private static final int SLOT = 0;

    private static final int ID_HIGH = 1;
    private static final int CONTENT = 2;

    /** Zero for an ID that was cancelled before it came. */
    private static final int NUMBER = 3;

    /** A refusal's code; or a matching group and the place among those sent to it; or {@link #IN_PARTS}. */
    private static final int ANSWER = 4;

    /** Since when it is recent, or zero if it is not. */
    private static final int RECENT_MS = 5;

    /** Its row in {@link SharedOrders} if it has entered an order, or {@link #REFUSED_ORDER}. */
    private static final int ORDER = 6;

    private static final int FIELDS = 7;

    private static final long IN_PARTS = -1;
    private static final long REFUSED_ORDER = 1L << Integer.SIZE;
    private static final int GROUP_SHIFT = 48;

    private static final int OLDEST = 0;
    private static final int NEWEST = 1;
    private static final int LENGTH = 2;

    public final SharedOrders orders;

    private final SharedAccounts accounts;
    private final SentRequests sent;
    private final Capacities capacities;
    private final VenueTable venue;

    /** By a fingerprint of slot and ID, so that no trader can choose IDs that pile up in the index. */
    private final Table rows;

    private final LongArray queue;

    RequestIds(
            Memory sinceRules7,
            Memory sinceRules8,
            VenueTable venue,
            SharedAccounts accounts,
            SentRequests sent,
            Capacities capacities) {
        this.accounts = accounts;
        this.sent = sent;
        this.capacities = capacities;
        this.venue = venue;
        rows = new Table(sinceRules7, FIELDS);
        queue = sinceRules7.array(3);
        orders = new SharedOrders(sinceRules7, sinceRules8, venue, this);
    }

    /** {@link Pool#NONE} if the ID is not remembered. */
    public int find(int slot, RequestId id) {
        return keyOf(slot, id).findIn(rows);
    }

    /** Returns the row. */
    public int addRefused(int slot, RequestId id, long content, long number, Outcome refusal, boolean isOrder) {
        int row = add(slot, id, content, number, refusal.ordinal());
        rows.set(row, ORDER, isOrder ? REFUSED_ORDER : 0);
        return row;
    }

    /** For the latest request that was sent to the group, or for 0 one that has gone out in parts. Returns the row. */
    public int addSent(int slot, RequestId id, long content, long number, int group) {
        long answer =
                group == 0 ? IN_PARTS : (long) group << GROUP_SHIFT | (sent.lastAnswered(group) + sent.waiting(group));
        return add(slot, id, content, number, answer);
    }

    public void addCancelled(int slot, RequestId id) {
        add(slot, id, 0, 0, 0);
    }

    private int add(int slot, RequestId id, long content, long number, long answer) {
        int row = keyOf(slot, id).insertInto(rows);
        rows.set(row, SLOT, slot);
        rows.set(row, ID_HIGH, id.high());
        rows.set(row, CONTENT, content);
        rows.set(row, NUMBER, number);
        rows.set(row, ANSWER, answer);
        accounts.countBytes(slot, BYTES_EACH);
        makeRecent(row, id.timeMs());
        return row;
    }

    /** Whether a request of other content has used the ID. */
    public boolean hasOtherThan(int row, long content) {
        return number(row) != 0 && rows.get(row, CONTENT) != content;
    }

    public SharedAnswer answer(int row, boolean repeated) {
        if (number(row) == 0) {
            return SharedAnswer.of(row == Pool.NONE ? SharedAnswer.Kind.UNKNOWN : SharedAnswer.Kind.CANCELLED);
        }
        long answer = rows.get(row, ANSWER);
        int group = (int) (answer >> GROUP_SHIFT);
        boolean waits = answer == IN_PARTS
                ? sent.awaitsParts(slot(row), number(row))
                : group != 0 && answer - ((long) group << GROUP_SHIFT) > sent.lastAnswered(group);
        return new SharedAnswer(
                waits ? SharedAnswer.Kind.PENDING : SharedAnswer.Kind.DECIDED,
                group == 0 ? OUTCOMES[(int) answer] : Outcome.ACCEPTED,
                number(row),
                repeated);
    }

    public long number(int row) {
        return rows.get(row, NUMBER);
    }

    /** Its row in {@link #orders}, or {@link Pool#NONE}. */
    public int order(int row) {
        return (int) rows.get(row, ORDER);
    }

    /** Whether its request was a new order or a replace. */
    public boolean isOrder(int row) {
        return rows.get(row, ORDER) != 0;
    }

    public boolean hasRecent() {
        return queue.get(LENGTH) > 0;
    }

    /** The largest holders are refused first. The rows that have rejoined the queue still have the room of their open orders. */
    public boolean hasRoomFor(int slot) {
        long free = mostRecent() - (queue.get(LENGTH) - orders.requeued());
        return accounts.recentIds(slot) < Math.min(MOST_RECENT_AN_ACCOUNT, free);
    }

    /** Looks at no more than so many of the oldest rows. */
    public void sweep(long timeMs, int limit) {
        for (long left = Math.min(limit, queue.get(LENGTH)); left > 0; left--) {
            int row = (int) queue.get(OLDEST);
            long sinceMs = rows.get(row, RECENT_MS);
            long keptMs = queue.get(LENGTH) > mostRecent() / 2 ? LEAST_KEPT_MS : RequestId.MOST_AGE_MS;
            long latestMs = venue.has(Feature.KEEPING_FUTURE_IDS) ? Math.max(sinceMs, dateOf(row)) : sinceMs;
            if (latestMs > timeMs + RequestId.MOST_AHEAD_MS) {
                // The date has been set back. Forgetting it would raise the floor into the future.
                takeOldest();
                makeRecent(row, latestMs);
            } else if (timeMs - sinceMs <= keptMs) {
                return;
            } else {
                takeOldest();
                forgetUnlessOpen(row);
            }
        }
    }

    long bytes() {
        return (long) rows.size() * BYTES_EACH + orders.bytes();
    }

    long bytesOf(int slot) {
        return accounts.bytes(slot);
    }

    void setOrder(int row, int order) {
        accounts.countBytes(slot(row), SharedOrders.BYTES_EACH);
        rows.set(row, ORDER, order);
    }

    /** The ID's first half. */
    long high(int row) {
        return rows.get(row, ID_HIGH);
    }

    boolean isRecent(int row) {
        return rows.get(row, RECENT_MS) != 0;
    }

    /** Leaves a row that is recent where it is. */
    void makeRecent(int row, long sinceMs) {
        if (isRecent(row)) {
            return;
        }
        rows.set(row, RECENT_MS, Math.max(1, sinceMs));
        if (hasRecent()) {
            rows.add((int) queue.get(NEWEST), SLOT, (long) row << Integer.SIZE);
        } else {
            queue.set(OLDEST, row);
        }
        queue.set(NEWEST, row);
        queue.add(LENGTH, 1);
        accounts.countRecentIds(slot(row), 1);
    }

    private void takeOldest() {
        int row = (int) queue.get(OLDEST);
        queue.set(OLDEST, rows.get(row, SLOT) >>> Integer.SIZE);
        queue.add(LENGTH, -1);
        rows.set(row, SLOT, slot(row));
        rows.set(row, RECENT_MS, 0);
        accounts.countRecentIds(slot(row), -1);
    }

    private void forgetUnlessOpen(int row) {
        if (!orders.isOpen(order(row))) {
            accounts.raiseFloor(slot(row), dateOf(row));
            accounts.countBytes(slot(row), -BYTES_EACH - (order(row) == Pool.NONE ? 0 : SharedOrders.BYTES_EACH));
            orders.forget(order(row));
            rows.remove(row);
        }
    }

    /** They leave half of the notes' room to FIX sessions and open orders. */
    private long mostRecent() {
        return capacities.of(Capacity.NOTE_BYTES) / 2 / (BYTES_EACH + SharedOrders.BYTES_EACH);
    }

    private long dateOf(int row) {
        return new RequestId(high(row), 0).timeMs();
    }

    private int slot(int row) {
        return (int) rows.get(row, SLOT);
    }

    private static Fingerprint keyOf(int slot, RequestId id) {
        return Fingerprint.of(
                new Writer(32).varint(slot).varint(id.high()).varint(id.low()).view());
    }
}
