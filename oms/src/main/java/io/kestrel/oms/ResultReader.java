package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.FlatResult;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import java.util.Arrays;

/**
 * Decodes excerpts of the results streams. It keeps this group's place in each, by which it checks that an excerpt has
 * left out none of its results.
 */
final class ResultReader {
    /** What {@link #open} returns for an excerpt that is incomplete. */
    static final long BROKEN = -1;

    /** What {@link #readSome} has read, and their IDs. What does not decode is for account 0, which no group has. */
    final FlatResult[] next = new FlatResult[Worklist.MESSAGES];

    final long[] ids = new long[Worklist.MESSAGES];

    private final int omsGroup;
    /** By matching group: the last result taken, and the end of the last excerpt. */
    private final LongArray lastPicked;

    private final LongArray readThrough;
    private final PaddedCopy messages = new PaddedCopy();
    private final Result result = new Result();
    private int position;
    private long lastId;

    ResultReader(int omsGroup, Memory memory) {
        this.omsGroup = omsGroup;
        lastPicked = memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        readThrough = memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        Arrays.setAll(next, unused -> new FlatResult());
    }

    /** Returns the last sequence that this group had been given when the excerpt's last result arose, or 0 if unknown. */
    long open(int group, Excerpt excerpt) {
        messages.copy(excerpt.messages());
        position = 0;
        if (messages.length() == 0) {
            return excerpt.lastPickedId() == 0 ? 0 : BROKEN;
        }
        boolean named = Addressees.areIn(messages.bytes()[1]);
        // Results that name no group come before all others, so none of them is ever passed over.
        if (!named && lastPicked.get(group) != readThrough.get(group)) {
            return BROKEN;
        }
        lastId = named ? lastPicked.get(group) : excerpt.after().id();
        try {
            return followChain(excerpt.lastPickedId());
        } catch (MalformedException e) {
            return BROKEN;
        }
    }

    private long followChain(long lastPickedId) {
        byte[] bytes = messages.bytes();
        long id = lastId;
        int start = 0;
        int end = 0;
        while (end < messages.length()) {
            start = end + 1;
            end = start + (bytes[end] & 0xFF);
            if (end == start || end > messages.length()) {
                return BROKEN;
            }
            if (Addressees.areIn(bytes[start])) {
                result.to.read(messages.reader(start, end));
                id += result.to.backFor(omsGroup);
            } else {
                id++;
            }
        }
        return id == lastPickedId ? ownSequence(messages.reader(start, end)) : BROKEN;
    }

    private long ownSequence(Reader message) {
        try {
            result.read(message);
            return Math.max(0, result.sequence - (result.to.makerGroup == omsGroup ? result.to.makerLag : 0));
        } catch (MalformedException e) {
            return 0;
        }
    }

    /** Reads on in a whole excerpt. Returns how many results, or 0 at its end. */
    int readSome() {
        byte[] bytes = messages.bytes();
        int length = messages.length();
        int end = position;
        int count = 0;
        for (; count < next.length && end < length; count++) {
            int start = end + 1;
            end = start + (bytes[end] & 0xFF);
            int head = bytes[start];
            int fields = start + 1;
            if (Addressees.areIn(head)) {
                Reader message = messages.reader(start, end);
                result.to.read(message);
                fields = message.position();
                lastId += result.to.backFor(omsGroup) - 1;
            }
            ids[count] = ++lastId;
            if (!next[count].read(head, bytes, fields, end)) {
                readUnusual(messages.reader(start, end), next[count]);
            }
        }
        position = end;
        return count;
    }

    private void readUnusual(Reader message, FlatResult into) {
        try {
            into.set(result.read(message));
        } catch (MalformedException e) {
            into.kind = FlatResult.MISSED;
            into.account = 0;
        }
    }

    /** The ID through which a matching group's results have been applied. */
    long lastId(int group) {
        return readThrough.get(group);
    }

    void advance(int group, Excerpt excerpt) {
        lastPicked.set(group, Math.max(lastPicked.get(group), excerpt.lastPickedId()));
        readThrough.set(group, excerpt.last().id());
    }
}
