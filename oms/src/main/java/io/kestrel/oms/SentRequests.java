package io.kestrel.oms;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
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
@SuppressWarnings("EnumOrdinal") // An echo's constants are stored as they are sent.
final class SentRequests {
    static final int NONE = 0;
    /** New requests for a matching group are refused while this many wait for its receipts. */
    static final int MAX_WAITING = 16 << 20;
    /** Orders that rest give no results to pass them, so older answered entries are dropped. */
    static final int MAX_ANSWERED = 1 << 18;

    private static final Action[] ACTIONS = Action.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();

    // An entry.
    private static final int ACCOUNT = 0;
    private static final int NUMBER = 1;
    private static final int SEQUENCE = 2;
    private static final int ECHO = 3;
    private static final int ENTRY_WORDS = 4;

    /** A chunk's last entry is only a link to the next chunk. */
    private static final int CHUNK_WORDS = 1024;

    // A queue. The free chunks hang from queue 0, which no matching group has.
    private static final int OLDEST = 0;
    private static final int FIRST_WAITING = 1;
    private static final int END = 2;
    private static final int ANSWERED = 3;
    private static final int WAITING = 4;
    private static final int QUEUE_WORDS = 5;
    private static final int FREE_CHUNK = 0;

    // An echo.
    private static final int ECHO_KIND = 0;
    private static final int ECHO_PRICE = 1;
    private static final int ECHO_QUANTITY = 2;
    private static final int ECHO_TARGET = 3;

    private final LongArray queues;
    private final LongArray entries;
    private final Pool echoes;

    SentRequests(Memory memory) {
        queues = memory.array((Instrument.MAX_MATCHING_GROUP + 1) * QUEUE_WORDS);
        entries = memory.array(CHUNK_WORDS);
        echoes = new Pool(memory, 4);
    }

    /** Queues a request. Its content is kept only if it is to be echoed. */
    void add(int group, Request request, boolean echo) {
        int queue = group * QUEUE_WORDS;
        int entry = (int) queues.get(queue + END);
        if (entry == NONE) {
            entry = newChunk();
            queues.set(queue + OLDEST, entry);
            queues.set(queue + FIRST_WAITING, entry);
        }
        entries.set(entry + ACCOUNT, request.account);
        entries.set(entry + NUMBER, request.number);
        entries.set(entry + ECHO, echo ? keep(request) : Pool.NONE);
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

    /** Drops the answered entries before a sequence. Returns the entry that has it, or {@link #NONE}. */
    int advanceTo(int group, long sequence) {
        int queue = group * QUEUE_WORDS;
        while (queues.get(queue + ANSWERED) > 0) {
            int entry = (int) queues.get(queue + OLDEST);
            if (entries.get(entry + SEQUENCE) >= sequence) {
                return entries.get(entry + SEQUENCE) == sequence ? entry : NONE;
            }
            dropOldest(queue);
        }
        return NONE;
    }

    int account(int entry) {
        return (int) entries.get(entry + ACCOUNT);
    }

    /** Zero for {@link #NONE}, and for a request that order management made itself. */
    long number(int entry) {
        return entries.get(entry + NUMBER);
    }

    /** Rebuilds the entry's request, or returns false if it was not kept. */
    boolean echo(int entry, Request into) {
        int echo = (int) entries.get(entry + ECHO);
        if (echo == Pool.NONE) {
            return false;
        }
        long kind = echoes.get(echo, ECHO_KIND);
        into.account = account(entry);
        into.number = number(entry);
        into.instrument = (int) (kind >>> Integer.SIZE);
        into.action = ACTIONS[(int) kind >> 3];
        into.tif = TIFS[(int) kind >> 1 & 3];
        into.buy = (kind & 1) != 0;
        into.price = echoes.get(echo, ECHO_PRICE);
        into.quantity = echoes.get(echo, ECHO_QUANTITY);
        into.target = echoes.get(echo, ECHO_TARGET);
        return true;
    }

    /** The request's action, time in force, side and instrument in one word. */
    static long kindOf(Request request) {
        int choices = request.action.ordinal() << 3 | request.tif.ordinal() << 1 | (request.buy ? 1 : 0);
        return (long) request.instrument << Integer.SIZE | choices;
    }

    private int keep(Request request) {
        int echo = echoes.allocate();
        echoes.set(echo, ECHO_KIND, kindOf(request));
        echoes.set(echo, ECHO_PRICE, request.price);
        echoes.set(echo, ECHO_QUANTITY, request.quantity);
        echoes.set(echo, ECHO_TARGET, request.target);
        return echo;
    }

    private void dropOldest(int queue) {
        int entry = (int) queues.get(queue + OLDEST);
        if (entries.get(entry + ECHO) != Pool.NONE) {
            echoes.free((int) entries.get(entry + ECHO));
        }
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
        return (entry & (CHUNK_WORDS - 1)) == CHUNK_WORDS - 2 * ENTRY_WORDS;
    }
}
