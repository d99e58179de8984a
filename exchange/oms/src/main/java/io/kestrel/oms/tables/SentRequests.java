package io.kestrel.oms.tables;

import static io.kestrel.state.Fields.getLong;

import io.kestrel.protocol.Instrument;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.util.List;

/**
 * For each matching group, a queue of the requests written to its orders stream. A receipt says only "your next n have
 * these sequences", so this is what turns it into answers. An answered entry stays until results pass its sequence, to
 * name the request that caused them.
 *
 * <p>An entry is known by its index in one array, which is cut into linked chunks so that queues grow without copying.
 * A run is some entries that follow each other in one chunk.
 */
public final class SentRequests {
    /** In place of the number of a request whose entry has been dropped. */
    public static final long FORGOTTEN = -1;

    private static final int NONE = 0;
    /** New orders for a matching group are refused while this many wait for its receipts. */
    public static final int MAX_WAITING = 16 << 20;
    /** Orders that rest give no results to pass them, so older answered entries are dropped. */
    public static final int MAX_ANSWERED = 1 << 18;

    // An entry.
    private static final int SLOT = 0;

    /** Beside the slot: the entry is one of several for one request. */
    private static final long IS_PART = 1L << Integer.SIZE;

    /** Beside that: it is a copy of a request that any group may answer. */
    private static final long IS_COPY = IS_PART << 1;

    private static final int NUMBER = 1;
    private static final int SEQUENCE = 2;
    private static final int ENTRY_WORDS = 3;

    /** A chunk's entries are followed by one word, which links it to the next chunk. */
    private static final int CHUNK_WORDS = 1024;

    private static final int LINK = CHUNK_WORDS - 1;

    // A queue, whose reference is its matching group.
    private static final int OLDEST = 0;
    private static final int FIRST_WAITING = 1;
    private static final int END = 2;
    private static final int ANSWERED = 3;

    /** With {@link #LAST_ANSWERED}: places among all the requests ever sent to the group, from 1. */
    private static final int LAST_SENT = 4;

    private static final int LAST_ANSWERED = 5;
    private static final int QUEUE_WORDS = 6;

    private final Pool queues;
    private final LongArray entries;
    private final LongArray freeChunk;
    /** By slot and number, how many parts an unanswered request still needs. */
    private final Table partsLeft;

    /** By matching group. Counted only under the fourth rules. */
    private final LongArray waitingCopies;

    public final Overdrafts overdrafts;

    SentRequests(Memory memory) {
        overdrafts = new Overdrafts(memory.since(OmsState.LAYOUT_OF_RULES_6));
        queues = new Pool(memory, QUEUE_WORDS);
        queues.markAsCounts();
        while (queues.size() < Instrument.MAX_MATCHING_GROUP) {
            queues.allocate();
        }
        freeChunk = memory.array(1);
        entries = memory.array(CHUNK_WORDS);
        partsLeft = new Table(memory.since(OmsState.LAYOUT_OF_RULES_2), 1);
        waitingCopies = memory.since(OmsState.LAYOUT_OF_RULES_4).array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    /** Gives a group its first chunk, unless it has one. */
    public void open(int group) {
        if (queues.get(group, END) == NONE) {
            int chunk = newChunk();
            queues.set(group, OLDEST, chunk);
            queues.set(group, FIRST_WAITING, chunk);
            queues.set(group, END, chunk);
        }
    }

    /** Returns the request's place. */
    public long add(int group, int slot, long number) {
        return append(group, slot, number);
    }

    public void addPart(int group, int slot, long number) {
        append(group, slot | IS_PART, number);
    }

    /** Adds a part that is not needed once another group has answered. */
    public void addCopy(int group, int slot, long number) {
        append(group, slot | IS_PART | IS_COPY, number);
        waitingCopies.add(group, 1);
    }

    public long waitingCopies(int group) {
        return waitingCopies.get(group);
    }

    /** Call it for each part of an answered run. */
    public void onPartAnswered(int group, long run, int at) {
        if ((getLong(run, at * ENTRY_WORDS + SLOT) & IS_COPY) != 0) {
            waitingCopies.add(group, -1);
        }
    }

    public void expectParts(int slot, long number, int parts) {
        partsLeft.set(partsLeft.insert(slot, number), 0, parts);
    }

    boolean awaitsParts(int slot, long number) {
        return partsLeft.find(slot, number) != Pool.NONE;
    }

    /** Returns whether it was the last that the request needed. */
    public boolean answerPart(int slot, long number) {
        int row = partsLeft.find(slot, number);
        boolean last = row != Pool.NONE && partsLeft.add(row, 0, -1) == 0;
        if (last) {
            partsLeft.remove(row);
            overdrafts.remove(slot, number);
        }
        return last;
    }

    private long append(int group, long slot, long number) {
        long queue = queues.edit(group);
        int entry = (int) getLong(queue, END);
        long address = entries.edit(entry, ENTRY_WORDS);
        entries.putLong(address, SLOT, slot);
        entries.putLong(address, NUMBER, number);
        int end = entry + ENTRY_WORDS;
        if ((end & LINK) == LINK) {
            int chunk = newChunk();
            entries.set(end, chunk);
            end = chunk;
        }
        queues.putLong(queue, END, end);
        count(queue, LAST_SENT, 1);
        return getLong(queue, LAST_SENT);
    }

    public long lastAnswered(int group) {
        return queues.get(group, LAST_ANSWERED);
    }

    public long waiting(int group) {
        long queue = queues.view(group);
        return getLong(queue, LAST_SENT) - getLong(queue, LAST_ANSWERED);
    }

    /** What a search of the waiting entries has found. */
    public enum Wait {
        WAITING,
        NOT_WAITING,
        UNKNOWN
    }

    /** Whether a request waits for a group's receipt, from at most {@code limit} of the oldest entries. */
    public Wait waitOf(int group, int slot, long number, long limit) {
        long waiting = waiting(group);
        int entry = (int) queues.get(group, FIRST_WAITING);
        for (long left = Math.min(waiting, limit); left > 0; left--, entry = after(entry, 1)) {
            // An account's numbers rise along a queue.
            if ((int) entries.get(entry + SLOT) == slot && entries.get(entry + NUMBER) >= number) {
                return entries.get(entry + NUMBER) == number && isUnanswered(entry) ? Wait.WAITING : Wait.NOT_WAITING;
            }
        }
        return waiting > limit ? Wait.UNKNOWN : Wait.NOT_WAITING;
    }

    /**
     * Lists an account's requests that wait for a group's receipt. It stops once it has read {@code mostRead} entries or listed
     * {@code mostListed}, and returns the last place that it has read, or zero at the queue's end.
     */
    public long listWaiting(int group, int slot, long afterPlace, int mostRead, int mostListed, List<Long> requests) {
        long end = lastAnswered(group) + waiting(group);
        long start = Math.min(Math.max(afterPlace, lastAnswered(group)), end);
        long place = lastAnswered(group);
        int entry = (int) queues.get(group, FIRST_WAITING);
        while (place < start) {
            int leap = (int) Math.min(start - place, leftInChunk(entry));
            entry = after(entry, leap);
            place += leap;
        }
        for (; place < Math.min(end, start + mostRead) && requests.size() < mostListed; place++) {
            if ((int) entries.get(entry + SLOT) == slot && entries.get(entry + NUMBER) > 0 && isUnanswered(entry)) {
                requests.add(entries.get(entry + NUMBER));
            }
            entry = after(entry, 1);
        }
        return place == end ? 0 : place;
    }

    /** A copy still waits after another group has answered its request. */
    private boolean isUnanswered(int entry) {
        int slot = (int) entries.get(entry + SLOT);
        return (entries.get(entry + SLOT) & IS_PART) == 0
                || partsLeft.find(slot, entries.get(entry + NUMBER)) != Pool.NONE;
    }

    /** How long the run of the oldest waiting entries is, given that at least {@code limit} wait. */
    public int waitingRun(int group, int limit) {
        return Math.min(limit, leftInChunk((int) queues.get(group, FIRST_WAITING)));
    }

    /** Gives that run its sequences. Returns its address for the static methods, valid until the next change. */
    public long answer(int group, int length, long firstSequence) {
        long queue = queues.edit(group);
        while (getLong(queue, ANSWERED) + length > MAX_ANSWERED) {
            int excess = (int) getLong(queue, ANSWERED) + length - MAX_ANSWERED;
            drop(queue, Math.min(excess, leftInChunk((int) getLong(queue, OLDEST))));
        }
        int first = (int) getLong(queue, FIRST_WAITING);
        long run = entries.edit(first, length * ENTRY_WORDS);
        for (int at = 0; at < length; at++) {
            entries.putLong(run, at * ENTRY_WORDS + SEQUENCE, firstSequence + at);
        }
        queues.putLong(queue, FIRST_WAITING, after(first, length));
        count(queue, LAST_ANSWERED, length);
        count(queue, ANSWERED, length);
        return run;
    }

    public static int slot(long run, int at) {
        return (int) getLong(run, at * ENTRY_WORDS + SLOT);
    }

    public static boolean isPart(long run, int at) {
        return (getLong(run, at * ENTRY_WORDS + SLOT) & IS_PART) != 0;
    }

    /** Zero for a request that order management made itself. */
    public static long number(long run, int at) {
        return getLong(run, at * ENTRY_WORDS + NUMBER);
    }

    /** Drops the answered entries before a sequence. Returns the {@link #number} of the one that has it, or {@link #FORGOTTEN}. */
    public long advanceTo(int group, long sequence) {
        long queue = queues.edit(group);
        while (getLong(queue, ANSWERED) > 0) {
            int entry = (int) getLong(queue, OLDEST);
            long gap = sequence - entries.get(entry + SEQUENCE);
            if (gap <= 0) {
                return gap == 0 ? entries.get(entry + NUMBER) : FORGOTTEN;
            }
            // Sequences are consecutive unless another group's orders came between.
            int leap = (int) Math.min(gap, Math.min(getLong(queue, ANSWERED), leftInChunk(entry)));
            drop(queue, entries.get(entry + (leap - 1) * ENTRY_WORDS + SEQUENCE) < sequence ? leap : 1);
        }
        return FORGOTTEN;
    }

    /** As {@link #advanceTo}, but it drops nothing while the entry is in the oldest one's chunk. Only under the fifth rules. */
    public long numberOf(int group, long sequence) {
        long queue = queues.view(group);
        int oldest = (int) getLong(queue, OLDEST);
        long gap = sequence - entries.get(oldest + SEQUENCE);
        int entry = oldest + (int) gap * ENTRY_WORDS;
        boolean isNear = gap >= 0 && gap < getLong(queue, ANSWERED) && entry < (oldest | LINK);
        return isNear && entries.get(entry + SEQUENCE) == sequence
                ? entries.get(entry + NUMBER)
                : advanceTo(group, sequence);
    }

    private void drop(long queue, int length) {
        int first = (int) getLong(queue, OLDEST);
        queues.putLong(queue, OLDEST, after(first, length));
        count(queue, ANSWERED, -length);
        if (length == leftInChunk(first)) {
            int chunk = first & -CHUNK_WORDS;
            entries.set(chunk, freeChunk.get(0));
            freeChunk.set(0, chunk);
        }
    }

    private void count(long queue, int field, int change) {
        queues.putLong(queue, field, getLong(queue, field) + change);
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

    /** The entry that follows a run. */
    private int after(int first, int length) {
        int end = first + length * ENTRY_WORDS;
        return (end & LINK) == LINK ? (int) entries.get(end) : end;
    }

    private static int leftInChunk(int entry) {
        return (LINK - (entry & LINK)) / ENTRY_WORDS;
    }
}
