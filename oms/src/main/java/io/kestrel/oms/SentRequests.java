package io.kestrel.oms;

import static io.kestrel.state.Fields.getLong;
import static io.kestrel.state.Fields.putLong;

import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Request;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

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

    // A queue, whose reference is its matching group.
    private static final int OLDEST = 0;
    private static final int FIRST_WAITING = 1;
    private static final int END = 2;
    private static final int ANSWERED = 3;
    private static final int WAITING = 4;
    private static final int QUEUE_WORDS = 5;

    private final Pool queues;
    private final LongArray entries;
    private final LongArray freeChunk;

    SentRequests(Memory memory) {
        queues = new Pool(memory, QUEUE_WORDS);
        while (queues.size() < Instrument.MAX_MATCHING_GROUP) {
            queues.allocate();
        }
        freeChunk = memory.array(1);
        entries = memory.array(CHUNK_WORDS);
    }

    void add(int group, Request request) {
        long queue = queues.edit(group);
        int entry = (int) getLong(queue, END);
        if (entry == NONE) {
            entry = newChunk();
            putLong(queue, OLDEST, entry);
            putLong(queue, FIRST_WAITING, entry);
        }
        entries.set(entry + ACCOUNT, request.account);
        entries.set(entry + NUMBER, request.number);

        if (isLastInChunk(entry)) {
            entries.set(entry + ENTRY_WORDS, newChunk());
        }
        putLong(queue, END, next(entry));
        count(queue, WAITING, 1);
    }

    long waiting(int group) {
        return queues.get(group, WAITING);
    }

    /** Lists as many of the oldest {@code limit} waiting entries as fit, and returns how many. */
    int peekWaiting(int group, int[] into, int limit) {
        int count = Math.min(limit, into.length);
        int entry = (int) queues.get(group, FIRST_WAITING);
        for (int at = 0; at < count; at++) {
            into[at] = entry;
            entry = next(entry);
        }
        return count;
    }

    /** Gives the oldest waiting entry its sequence, and returns it. */
    int answerNext(int group, long sequence) {
        long queue = queues.edit(group);
        int entry = (int) getLong(queue, FIRST_WAITING);
        entries.set(entry + SEQUENCE, sequence);
        putLong(queue, FIRST_WAITING, next(entry));
        count(queue, WAITING, -1);
        if (count(queue, ANSWERED, 1) > MAX_ANSWERED) {
            dropOldest(queue);
        }
        return entry;
    }

    /** Drops the answered entries before a sequence. Returns the number of the request that has it, or zero. */
    long advanceTo(int group, long sequence) {
        long queue = queues.edit(group);
        while (getLong(queue, ANSWERED) > 0) {
            int entry = (int) getLong(queue, OLDEST);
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

    private void dropOldest(long queue) {
        int entry = (int) getLong(queue, OLDEST);

        putLong(queue, OLDEST, next(entry));
        count(queue, ANSWERED, -1);
        if (isLastInChunk(entry)) {
            int chunk = entry & -CHUNK_WORDS;
            entries.set(chunk, freeChunk.get(0));
            freeChunk.set(0, chunk);
        }
    }

    private static long count(long queue, int field, int change) {
        long count = getLong(queue, field) + change;
        putLong(queue, field, count);
        return count;
    }

    private int newChunk() {
        int chunk = (int) freeChunk.get(0);
        if (chunk == NONE) {
            chunk = entries.length();
            entries.grow(Math.addExact(chunk, CHUNK_WORDS));
        } else {
            freeChunk.set(0, entries.get(chunk));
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
