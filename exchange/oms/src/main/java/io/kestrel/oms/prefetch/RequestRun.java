package io.kestrel.oms.prefetch;

import io.kestrel.oms.orders.LateRun;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.runs.Run;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.machine.PaddedCopy;
import java.util.Arrays;
import java.util.function.LongSupplier;

/** Requests of a gateway's batch, and after them at most one other item. */
public final class RequestRun extends Run {
    public final Incoming[] requests = new Incoming[MESSAGES];

    /** Where the other item starts, or {@link #end} if there is none. */
    public int otherItem;

    /** If that item sheds requests, where they start. They reach to {@link #end}, and are not decoded. Otherwise zero. */
    public int shedStart;

    // How many of the requests will probably enter an order, and start a page.
    public int likelyOrders;
    public int likelyPages;

    private final VenueTable venue;
    private final Submission submission = new Submission();
    private final LongSupplier recentTimeMs;

    /** Whether it stops early, because a {@link LateRun} has probably begun. */
    public boolean endsLate;

    public RequestRun(VenueTable venue, LongSupplier recentTimeMs) {
        super(RequestLookahead.MOST_LINES);
        this.venue = venue;
        this.recentTimeMs = recentTimeMs;
        Arrays.setAll(requests, unused -> new Incoming());
    }

    @Override
    public void decode(PaddedCopy batch) {
        decodeRequests(batch, start, batch.length());
        int shedBytes = otherItem < end && venue.has(Feature.SHEDDING) ? shedBytesOfOtherItem(batch) : 0;
        shedStart = shedBytes == 0 ? 0 : end;
        end += Math.min(shedBytes, batch.length() - end);
    }

    private int shedBytesOfOtherItem(PaddedCopy batch) {
        try {
            submission.read(batch.reader(otherItem + 1, endOfItem(batch, otherItem)));
            return submission.kind == Submission.Kind.SHED ? submission.shedBytes : 0;
        } catch (MalformedException e) {
            return 0;
        }
    }

    /** Reads a part of a batch, in which nothing is shed. */
    public void decodeRequests(PaddedCopy batch, int from, int limit) {
        count = 0;
        end = from;
        while (true) {
            otherItem = end = readUsualRequests(batch, limit);
            if (count == MESSAGES || endsLate || end == limit) {
                return;
            }
            // An item that claims more than is left takes the rest with it.
            end = Math.min(endOfItem(batch, otherItem), limit);
            if (!readUnusualRequest(batch, otherItem)) {
                return;
            }
            if (requests[count - 1].cancelsEverywhere()) {
                // Its work must count before the next item is applied.
                otherItem = end;
                return;
            }
        }
    }

    /** Returns where the first item that it has not taken starts. */
    private int readUsualRequests(PaddedCopy batch, int length) {
        byte[] bytes = batch.bytes();
        int at = end;
        int size = count;
        int prefixBits = venue.hasRules5() ? Request.HAS_DEADLINE : 0;
        long timeMs = recentTimeMs.getAsLong();
        int unknownAction = venue.hasRules2() ? -1 : Incoming.AMEND;
        int lateInARow = 0;
        for (; size < MESSAGES && at < length && lateInARow < LateRun.FIRST_FEW; size++) {
            int itemEnd = at + 1 + (bytes[at] & 0xFF);
            if (itemEnd > length
                    || !requests[size].readItem(bytes, at + 1, itemEnd, prefixBits)
                    || requests[size].action() == unknownAction) {
                break;
            }
            at = itemEnd;
            if (!LateRun.takes(requests[size], timeMs)) {
                lateInARow = 0;
            } else {
                lateInARow =
                        lateInARow > 0 && requests[size].account == requests[size - 1].account ? lateInARow + 1 : 1;
            }
        }
        endsLate = lateInARow == LateRun.FIRST_FEW;
        count = size;
        return at;
    }

    private boolean readUnusualRequest(PaddedCopy batch, int at) {
        Reader item = batch.reader(at + 1, endOfItem(batch, at));
        try {
            submission.read(item);
        } catch (MalformedException e) {
            return false;
        }
        if (submission.kind != Submission.Kind.REQUEST || submission.session == 0 || isUnknown(submission, venue)) {
            return false;
        }
        Incoming request = requests[count++];
        request.set(submission.request);
        request.end = item.position();
        request.itemStart = at;
        request.itemEnd = item.remaining() == 0 ? 0 : endOfItem(batch, at);
        item = batch.reader(at + 1, endOfItem(batch, at));
        request.session = item.varint();
        request.prefixStart = item.position();
        submission.request.readPrefix(item);
        request.start = item.position();
        return true;
    }

    /** Whether the rules in force have no such request, or let no trader send it. */
    public static boolean isUnknown(Submission request, VenueTable venue) {
        int forbidden = venue.hasRules5() ? Request.HAS_RATES : ~0;
        return (request.request.prefixBits() & forbidden) != 0
                || (request.request.action == Action.AMEND && !venue.hasRules2());
    }

    public static int endOfItem(PaddedCopy batch, int at) {
        return at + 1 + (batch.bytes()[at] & 0xFF);
    }
}
