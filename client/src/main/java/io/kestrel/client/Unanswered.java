package io.kestrel.client;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;

/** An account's consecutive requests from the oldest without an answer on, in a ring of primitives. */
@SuppressWarnings("EnumOrdinal") // Ordinals never leave this class.
final class Unanswered {
    private static final Action[] ACTIONS = Action.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();
    private static final int WORDS = 4;
    private static final long ANSWERED = -1;

    private long[] ring = new long[4 * WORDS];
    private long oldest;
    private long next;
    private int count;

    void startAt(long number) {
        oldest = number;
        next = number;
    }

    long oldest() {
        return oldest;
    }

    long next() {
        return next;
    }

    int count() {
        return count;
    }

    /** Keeps a request under the next number, and returns that. */
    long add(Request request) {
        if ((next - oldest) * WORDS == ring.length) {
            grow();
        }
        int at = slot(next, ring);
        ring[at] = Integer.toUnsignedLong(request.instrument) << 16
                | request.action.ordinal() << 8
                | request.tif.ordinal() << 1
                | (request.buy ? 1 : 0);
        ring[at + 1] = request.price;
        ring[at + 2] = request.quantity;
        ring[at + 3] = request.target;
        count++;
        return next++;
    }

    boolean contains(long number) {
        return number >= oldest && number < next && ring[slot(number, ring)] != ANSWERED;
    }

    /** Sets all fields but the account. */
    Request get(long number, Request into) {
        int at = slot(number, ring);
        long head = ring[at];
        into.number = number;
        into.instrument = (int) (head >>> 16);
        into.action = ACTIONS[(int) (head >>> 8) & 0xFF];
        into.tif = TIFS[(int) (head >>> 1) & 0x7F];
        into.buy = (head & 1) != 0;
        into.price = ring[at + 1];
        into.quantity = ring[at + 2];
        into.target = ring[at + 3];
        return into;
    }

    /** Returns whether the request was waiting. Answers from different matching groups overtake each other. */
    boolean remove(long number) {
        if (!contains(number)) {
            return false;
        }
        ring[slot(number, ring)] = ANSWERED;
        count--;
        while (oldest < next && ring[slot(oldest, ring)] == ANSWERED) {
            oldest++;
        }
        return true;
    }

    private void grow() {
        long[] larger = new long[2 * ring.length];
        for (long number = oldest; number < next; number++) {
            System.arraycopy(ring, slot(number, ring), larger, slot(number, larger), WORDS);
        }
        ring = larger;
    }

    private static int slot(long number, long[] ring) {
        return (int) (number * WORDS) & (ring.length - 1);
    }
}
