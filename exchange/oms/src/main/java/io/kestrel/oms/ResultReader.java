package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.FlatResult;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Varints;
import io.kestrel.state.LongArray;

/**
 * Decodes excerpts of the results streams. It keeps this group's place in each stream,
 * by which it checks that an excerpt has left out none of its results.
 */
final class ResultReader {
    /** What {@link #open} returns for an excerpt that is incomplete. */
    static final long BROKEN = -1;

    private final int omsGroup;
    /** By matching group: the last result taken, and the end of the last excerpt. */
    private final LongArray lastPicked;

    private final LongArray readThrough;
    private final PaddedCopy messages = new PaddedCopy();
    private final Result result = new Result();
    private final Runs<ResultRun> runs;
    private final ResultRun decoded;
    private final Glance glance = new Glance();
    private int position;
    private long lastId;

    ResultReader(int omsGroup, OmsState state) {
        this.omsGroup = omsGroup;
        decoded = new ResultRun(omsGroup);
        lastPicked = state.memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        readThrough = state.memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        runs = new Runs<>(state, () -> new ResultRun(omsGroup), new ResultLookahead(state)::run);
    }

    void foresee(Excerpt excerpt) {
        runs.foresee(excerpt.messages());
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
            return result.read(message).sequenceFor(omsGroup);
        } catch (MalformedException e) {
            return 0;
        }
    }

    boolean hasMore() {
        return position < messages.length();
    }

    int bytesLeft() {
        return messages.length() - position;
    }

    PaddedCopy messages() {
        return messages;
    }

    /** Reads on in a whole excerpt. */
    ResultRun nextRun() {
        ResultRun run = runs.at(messages, position);
        position = run.end;
        return run;
    }

    /** What dealing a result out takes. If the rest of it turns out not to decode, these mean nothing, and do no harm. */
    static final class Glance {
        int start;
        long id;
        long sequence;
        int account;
        int makerAccount;
        boolean isFill;
        boolean hasCause;
    }

    /** Reads on in a whole excerpt, but only as far into the next result as its accounts. The object is used again. */
    Glance glance() {
        byte[] bytes = messages.bytes();
        int head = bytes[position + 1];
        int at = position + 2;
        long sequence = Varints.wideWordAt(bytes, at);
        int instrument = Varints.wordAt(bytes, at += Varints.wideBytes(sequence));
        int account = Varints.wordAt(bytes, at += Varints.bytes(instrument));
        int request = Varints.wordAt(bytes, at += Varints.bytes(account));
        int maker = Varints.wordAt(bytes, at + Varints.bytes(request));
        int kind = head & 3;
        // A length less one has this bit only if its number has not ended within the word.
        int tooLong = (Varints.wideBytes(sequence) - 1) >>> 1
                | (Varints.bytes(instrument) - 1)
                | (Varints.bytes(account) - 1)
                | (kind == FlatResult.FILL ? (Varints.bytes(request) - 1) | (Varints.bytes(maker) - 1) : 0);
        glance.start = position;
        if (Addressees.areIn(head) || (tooLong & Integer.BYTES) != 0) {
            return readWhole();
        }
        position += 1 + (bytes[position] & 0xFF);
        glance.id = ++lastId;
        glance.sequence = Varints.decodeWide(sequence);
        glance.account = Varints.decode(account);
        glance.makerAccount = Varints.decode(maker);
        glance.isFill = kind == FlatResult.FILL;
        glance.hasCause = ResultRun.hasCause(kind, Addressees.isIndirect(head));
        return glance;
    }

    private Glance readWhole() {
        position = decoded.read(messages, position, 0);
        FlatResult whole = decoded.results[0];
        glance.id = lastId += decoded.idSteps[0];
        glance.sequence = whole.sequence;
        glance.account = whole.account;
        glance.makerAccount = whole.makerAccount;
        glance.isFill = whole.kind == FlatResult.FILL;
        glance.hasCause = ResultRun.hasCause(whole.kind, whole.indirect);
        return glance;
    }

    /** Gives a run's results their IDs. Call it once for each run, in order. */
    void identify(ResultRun run) {
        for (int at = 0; at < run.count; at++) {
            run.ids[at] = lastId += run.idSteps[at];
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
