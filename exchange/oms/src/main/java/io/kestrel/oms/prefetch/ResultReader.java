package io.kestrel.oms.prefetch;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.machine.FlatResult;
import io.kestrel.protocol.machine.PaddedCopy;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;

/**
 * Decodes excerpts of the results streams, and finds the orders that they name. It keeps this group's place in each stream,
 * by which it checks that an excerpt has left out none of its results.
 */
public final class ResultReader {
    /** What {@link #open} returns for an excerpt that is incomplete. */
    public static final long BROKEN = -1;

    private final int omsGroup;
    /** By matching group: the last result taken, and the end of the last excerpt. */
    private final LongArray lastPicked;

    private final LongArray readThrough;
    private final PaddedCopy messages = new PaddedCopy();
    private final Result result = new Result();
    private final Runs<ResultRun> runs;
    private int position;
    private long lastId;

    /** The next result's order, as a {@link ResultRun} counts them. */
    private int named;

    // Where the current result's order is, and a fill's maker.
    private int slot;
    private int likelyPage;
    private int makerSlot;
    private int makersLikelyPage;

    public ResultReader(int omsGroup, OmsState state) {
        this.omsGroup = omsGroup;
        lastPicked = state.memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        readThrough = state.memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        runs = new Runs<>(new ResultRun(omsGroup), new ResultLookahead(state)::run);
    }

    /** Returns the last sequence that this group had been given when the excerpt's last result arose, or 0 if unknown. */
    public long open(int group, Excerpt excerpt) {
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

    public boolean hasMore() {
        return position < messages.length();
    }

    /** Reads on in a whole excerpt. */
    public ResultRun nextRun() {
        ResultRun run = runs.at(messages, position);
        position = run.end;
        named = 0;
        return run;
    }

    /** Makes one of a run's results the current one. Ask for each of them once, in order. */
    public FlatResult next(ResultRun run, int at) {
        FlatResult current = run.results[at];
        lastId += run.idSteps[at];
        slot = run.slots[named];
        likelyPage = run.likelyPages[named++];
        if (current.kind == FlatResult.FILL) {
            makerSlot = run.slots[named];
            makersLikelyPage = run.likelyPages[named++];
        }
        return current;
    }

    public long currentId() {
        return lastId;
    }

    /** Whether this group has used the account of the current result's order, or of its maker. */
    public boolean hasAccount(boolean maker) {
        return (maker ? makerSlot : slot) != Pool.NONE;
    }

    /** Moves a cursor to that order, if {@link #hasAccount}. */
    public void find(FlatResult current, boolean maker, OrderCursor order) {
        order.account.moveTo(maker ? makerSlot : slot);
        order.moveToRequest(maker ? current.makerRequest : current.request, maker ? makersLikelyPage : likelyPage);
    }

    /** The ID through which a matching group's results have been applied. */
    public long lastId(int group) {
        return readThrough.get(group);
    }

    public void advance(int group, Excerpt excerpt) {
        lastPicked.set(group, Math.max(lastPicked.get(group), excerpt.lastPickedId()));
        readThrough.set(group, excerpt.last().id());
    }
}
