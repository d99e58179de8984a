package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.RequestContent;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An account's requests that have no answer. The latest are in a ring of primitives. One that waits while thousands after it
 * are answered, as for a lost group, is moved out of it.
 */
final class Unanswered {
    private static final int WORDS = RequestContent.WORDS;
    private static final long ANSWERED = -1;

    /** A ring with more slots than this grows only if most are in use. */
    private static final int CHEAP_SLOTS = 1 << 12;

    private final NavigableMap<Long, long[]> stragglers = new TreeMap<>();
    private long[] ring = new long[4 * WORDS];
    /** Of those in the ring. */
    private long oldest;

    private long next;
    private int count;

    void startAt(long number) {
        oldest = number;
        next = number;
    }

    long oldest() {
        return stragglers.isEmpty() ? oldest : stragglers.firstKey();
    }

    /** The first that has no answer from this number on, or {@link #next}. */
    long firstFrom(long number) {
        Long straggler = number < oldest && !stragglers.isEmpty() ? stragglers.ceilingKey(number) : null;
        if (straggler != null) {
            return straggler;
        }
        long at = Math.max(number, oldest);
        while (at < next && ring[slot(at, ring)] == ANSWERED) {
            at++;
        }
        return at;
    }

    long next() {
        return next;
    }

    int count() {
        return count;
    }

    /** Keeps a request under the next number, and returns that. */
    long add(Request request, long deadlineMs) {
        if ((next - oldest) * WORDS == ring.length) {
            makeRoom();
        }
        long given = request.deadlineMs;
        request.deadlineMs = deadlineMs;
        RequestContent.pack(request, ring, slot(next, ring));
        request.deadlineMs = given;
        count++;
        return next++;
    }

    /** Sets all fields but the account. */
    Request get(long number, Request into) {
        long[] words = number < oldest ? requireNonNull(stragglers.get(number)) : ring;
        RequestContent.unpack(into, words, slot(number, words));
        into.number = number;
        return into;
    }

    /** Returns whether the request was waiting. Answers from different matching groups overtake each other. */
    boolean remove(long number) {
        if (number < oldest) {
            boolean waited = !stragglers.isEmpty() && stragglers.remove(number) != null;
            count -= waited ? 1 : 0;
            return waited;
        }
        if (number >= next || ring[slot(number, ring)] == ANSWERED) {
            return false;
        }
        ring[slot(number, ring)] = ANSWERED;
        count--;
        oldest = firstFrom(oldest);
        return true;
    }

    private void makeRoom() {
        if (next - oldest <= Math.max(CHEAP_SLOTS, 2L * (count - stragglers.size()))) {
            grow();
        } else {
            int at = slot(oldest, ring);
            stragglers.put(oldest, Arrays.copyOfRange(ring, at, at + WORDS));
            oldest = firstFrom(oldest + 1);
        }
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
