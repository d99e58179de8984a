package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/** This group's place in each results stream, by which it checks that an excerpt has left out none of its results. */
final class ResultChains {
    /** What {@link #inspect} returns for an excerpt that is incomplete. */
    static final long BROKEN = -1;

    private final int omsGroup;
    /** By matching group: the last result taken, and the end of the last excerpt. */
    private final LongArray lastPicked;

    private final LongArray readThrough;
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Result result = new Result();

    ResultChains(int omsGroup, Memory memory) {
        this.omsGroup = omsGroup;
        lastPicked = memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        readThrough = memory.array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    /** Returns the last sequence that this group had been given when the excerpt's last result arose, or 0 if unknown. */
    long inspect(int group, Excerpt excerpt) {
        long id = excerpt.after().id();
        boolean any = false;
        try {
            for (messages.wrap(excerpt.messages()); messages.nextMessage(message); any = true) {
                int start = message.position();
                int length = message.remaining();
                result.to.read(message);
                if (!any && result.to.group != 0) {
                    id = lastPicked.get(group);
                } else if (!any && lastPicked.get(group) != readThrough.get(group)) {
                    // Results that name no group come before all others, so none of them is ever passed over.
                    return BROKEN;
                }
                id += result.to.backFor(omsGroup);
                if (messages.remaining() == 0) {
                    message.wrap(excerpt.messages(), start, length);
                }
            }
        } catch (MalformedException e) {
            return BROKEN;
        }
        return excerpt.lastPickedId() != (any ? id : 0) ? BROKEN : any ? ownSequence() : 0;
    }

    /** The ID of an inspected excerpt's next result, after the one at {@code previousId}, or first if that is 0. */
    long idOf(int group, Excerpt excerpt, long previousId, Addressees to) {
        long fromId =
                previousId != 0 ? previousId : to.group == 0 ? excerpt.after().id() : lastPicked.get(group);
        return fromId + to.backFor(omsGroup);
    }

    void advance(int group, Excerpt excerpt) {
        lastPicked.set(group, Math.max(lastPicked.get(group), excerpt.lastPickedId()));
        readThrough.set(group, excerpt.last().id());
    }

    private long ownSequence() {
        try {
            result.read(message);
            return Math.max(0, result.sequence - (result.to.makerGroup == omsGroup ? result.to.makerLag : 0));
        } catch (MalformedException e) {
            return 0;
        }
    }
}
