package io.kestrel.oms;

import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Request;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/**
 * For each matching group, a queue of the requests written to its orders stream. A receipt says only "your next n have
 * these sequences", so this is what turns it into answers. An answered entry stays until results pass its sequence, to
 * name the request that caused them.
 *
 * <p>An entry is known by its index in one array, which is cut into linked chunks so that queues grow without copying.
 */
final class SentRequests {
    private static final int NONE = 0;
    /** New requests for a matching group are refused while this many wait for its receipts. */
    static final int MAX_WAITING = 16 << 20;
    /** Orders that rest give no results to pass them, so older answered entries are dropped. */
    static final int MAX_ANSWERED = 1 << 18;

    // An entry.
    private static final int ACCOUNT = 0;
    private static final int NUMBER = 1;
    private static final int SEQUENCE = 2;

    private static final int ENTRY_WORDS = 3;

    /** A chunk's entries are followed by one word, which links it to the next chunk. */
    private static final int CHUNK_WORDS = 1024;

    // A queue. The free chunks hang from queue 0, which no matching group has.
    private static final int OLDEST = 0;
    private static final int FIRST_WAITING = 1;
    private static final int END = 2;
    private static final int ANSWERED = 3;
    private static final int WAITING = 4;
    private static final int QUEUE_WORDS = 5;
    private static final int FREE_CHUNK = 0;

    private final LongArray queues;
    private final LongArray entries;

    SentRequests(Memory memory) {
        queues = memory.array((Instrument.MAX_MATCHING_GROUP + 1) * QUEUE_WORDS);
        entries = memory.array(CHUNK_WORDS);
    }

    void add(int group, Request request) {
        int queue = group * QUEUE_WORDS;
        int entry = (int) queues.get(queue + END);
        if (entry == NONE) {
            entry = newChunk();
            queues.set(queue + OLDEST, entry);
            queues.set(queue + FIRST_WAITING, entry);
        }
        entries.set(entry + ACCOUNT, request.account);
        entries.set(entry + NUMBER, request.number);

        if (isLastInChunk(entry)) {
            entries.set(entry + ENTRY_WORDS, newChunk());
        }
        queues.set(queue + END, next(entry));
        queues.add(queue + WAITING, 1);
    }

    long waiting(int group) {
        return queues.get(group * QUEUE_WORDS + WAITING);
    }

    /** Lists as many of the oldest {@code limit} waiting entries as fit, and returns how many. */
    int peekWaiting(int group, int[] into, int limit) {
        int count = Math.min(limit, into.length);
        int entry = (int) queues.get(group * QUEUE_WORDS + FIRST_WAITING);
        for (int at = 0; at < count; at++) {
            into[at] = entry;
            entry = next(entry);
        }
        return count;
    }

    /** Gives the oldest waiting entry its sequence, and returns it. */
    int answerNext(int group, long sequence) {
        int queue = group * QUEUE_WORDS;
        int entry = (int) queues.get(queue + FIRST_WAITING);
        entries.set(entry + SEQUENCE, sequence);
        queues.set(queue + FIRST_WAITING, next(entry));
        queues.add(queue + WAITING, -1);
        if (queues.add(queue + ANSWERED, 1) > MAX_ANSWERED) {
            dropOldest(queue);
        }
        return entry;
    }

    /** Drops the answered entries before a sequence. Returns the number of the request that has it, or zero. */
    long advanceTo(int group, long sequence) {
        int queue = group * QUEUE_WORDS;
        while (queues.get(queue + ANSWERED) > 0) {
            int entry = (int) queues.get(queue + OLDEST);
            if (entries.get(entry + SEQUENCE) >= sequence) {
                return entries.get(entry + SEQUENCE) == sequence ? number(entry) : 0;
            }
            dropOldest(queue);
        }
        return 0;
    }

    int account(int entry) {
        return (int) entries.get(entry + ACCOUNT);
    }

    /** Zero for a request that order management made itself. */
    long number(int entry) {
        return entries.get(entry + NUMBER);
    }

    private void dropOldest(int queue) {
        int entry = (int) queues.get(queue + OLDEST);

        queues.set(queue + OLDEST, next(entry));
        queues.add(queue + ANSWERED, -1);
        if (isLastInChunk(entry)) {
            int chunk = entry & -CHUNK_WORDS;
            entries.set(chunk, queues.get(FREE_CHUNK));
            queues.set(FREE_CHUNK, chunk);
        }
    }

    private int newChunk() {
        int chunk = (int) queues.get(FREE_CHUNK);
        if (chunk == NONE) {
            chunk = entries.length();
            entries.grow(Math.addExact(chunk, CHUNK_WORDS));
        } else {
            queues.set(FREE_CHUNK, entries.get(chunk));
        }
        return chunk;
    }

    private int next(int entry) {
        return isLastInChunk(entry) ? (int) entries.get(entry + ENTRY_WORDS) : entry + ENTRY_WORDS;
    }

    private static boolean isLastInChunk(int entry) {
        return (entry & (CHUNK_WORDS - 1)) == CHUNK_WORDS - 1 - ENTRY_WORDS;
    }
}
