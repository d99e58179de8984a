package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Varints;
import java.util.Arrays;

/** Requests of a gateway's batch, and after them at most one other item. */
final class RequestRun extends Run {
    /** The session of a dealt item that has turned out to be no request that the rules know. */
    static final long UNREADABLE = 0;

    /** In place of an account, for an item that must be applied alone. */
    static final int BARRIER = -1;

    /** A bit for each action that always names an instrument. */
    private static final int ON_ONE_INSTRUMENT = 1 << Incoming.NEW
            | 1 << Incoming.CANCEL
            | 1 << Incoming.REDUCE
            | 1 << Incoming.REPLACE
            | 1 << Incoming.AMEND;

    private static final Request NOTHING = new Request();

    final Incoming[] requests = new Incoming[MESSAGES];

    /** Where the other item starts, or {@link #end} if there is none. */
    int otherItem;

    private final Venue venue;
    private final Submission submission = new Submission();

    RequestRun(Venue venue) {
        super(RequestLookahead.MOST_LINES);
        this.venue = venue;
        Arrays.setAll(requests, unused -> new Incoming());
    }

    @Override
    void decode(PaddedCopy batch) {
        count = 0;
        end = start;
        while (true) {
            otherItem = end = readUsualRequests(batch);
            if (count == MESSAGES || end == batch.length()) {
                return;
            }
            // An item that claims more than is left takes the rest of the batch with it.
            end = Math.min(endOfItem(batch, otherItem), batch.length());
            if (!readUnusualRequest(batch, otherItem, requests[count])) {
                return;
            }
            if (requests[count++].cancelsEverywhere()) {
                // Its work must count before the next item is applied.
                otherItem = end;
                return;
            }
        }
    }

    /** Reads items that have been dealt out, which needs the fifth rules. */
    void decode(PaddedCopy batch, Items items, int first, int size) {
        byte[] bytes = batch.bytes();
        for (int item = 0; item < size; item++) {
            int at = items.detail(first + item);
            Incoming request = requests[item];
            if (!request.readItem(bytes, at + 1, endOfItem(batch, at), Request.HAS_DEADLINE)
                    && !readUnusualRequest(batch, at, request)) {
                request.set(NOTHING);
                request.session = UNREADABLE;
            }
        }
        count = size;
    }

    /**
     * The account of the item that starts here, or {@link #BARRIER}. It reads as little as it can, so the item may yet be unreadable. This
     * spoils the run.
     */
    int accountOf(PaddedCopy batch, int at) {
        byte[] bytes = batch.bytes();
        // Most sessions have a number of one byte. A varint's last byte is not negative, which shows whether all of it
        // was skipped.
        int head = bytes[at + 1] >= 0 ? at + 2 : at + 1 + Varints.wideBytes(Varints.wideWordAt(bytes, at + 1));
        if (bytes[head - 1] >= 0 && bytes[head] == (Request.PREFIX | Request.HAS_DEADLINE)) {
            head += 1 + Varints.wideBytes(Varints.wideWordAt(bytes, head + 1));
        }
        int account = Varints.wordAt(bytes, head + 1);
        if ((bytes[at + 1] & 0x7F) != 0
                && bytes[head - 1] >= 0
                && Varints.bytes(account) <= Integer.BYTES
                && (ON_ONE_INSTRUMENT >>> (bytes[head] & 7) & 1) != 0
                && endOfItem(batch, at) <= batch.length()) {
            return Varints.decode(account);
        }
        Incoming request = requests[0];
        return readUnusualRequest(batch, at, request) && !request.cancelsEverywhere() ? request.account : BARRIER;
    }

    /** Returns where the first item that it has not taken starts. */
    private int readUsualRequests(PaddedCopy batch) {
        byte[] bytes = batch.bytes();
        int length = batch.length();
        int at = end;
        int size = count;
        int prefixBits = venue.hasRules5() ? Request.HAS_DEADLINE : 0;
        for (; size < MESSAGES && at < length; size++) {
            int itemEnd = at + 1 + (bytes[at] & 0xFF);
            if (itemEnd > length || !requests[size].readItem(bytes, at + 1, itemEnd, prefixBits)) {
                break;
            }
            at = itemEnd;
        }
        count = size;
        return at;
    }

    private boolean readUnusualRequest(PaddedCopy batch, int at, Incoming request) {
        Reader item = batch.reader(at + 1, endOfItem(batch, at));
        try {
            submission.read(item);
        } catch (MalformedException e) {
            return false;
        }
        if (submission.kind != Submission.Kind.REQUEST || submission.session == 0 || isUnknown(submission, venue)) {
            return false;
        }

        request.set(submission.request);
        request.end = item.position();
        item = batch.reader(at + 1, endOfItem(batch, at));
        request.session = item.varint();
        submission.request.readPrefix(item);
        request.start = item.position();
        return true;
    }

    /** Whether the rules in force have no such request, or let no trader send it. */
    static boolean isUnknown(Submission request, Venue venue) {
        int forbidden = venue.hasRules5() ? Request.HAS_RATES : ~0;
        return (request.request.prefixBits() & forbidden) != 0
                || (request.request.action == Action.AMEND && !venue.hasRules2());
    }

    static int endOfItem(PaddedCopy batch, int at) {
        return at + 1 + (batch.bytes()[at] & 0xFF);
    }
}
