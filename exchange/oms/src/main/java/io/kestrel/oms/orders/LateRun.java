package io.kestrel.oms.orders;

import io.kestrel.oms.prefetch.RequestRun;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.machine.PaddedCopy;
import java.util.stream.Stream;

/**
 * One account's late orders and cancels, which a gateway sends in long runs. Nearly all are only refused, and the first few have brought in
 * all that this reads, so the rest go to the desk with no lookahead. What is decided is the same either way.
 */
public final class LateRun {
    /** So many in a row show that a run has begun. */
    public static final int FIRST_FEW = 4;

    private final RequestDesk desk;
    private final Incoming[] next = Stream.generate(Incoming::new).limit(32).toArray(Incoming[]::new);

    LateRun(RequestDesk desk) {
        this.desk = desk;
    }

    public static boolean takes(Incoming request, long tickMs) {
        return request.isLateAt(tickMs) && request.action() <= Incoming.CANCEL;
    }

    /** Applies the requests from a position on that go on from {@code last}, and returns where they end. */
    int applyAfter(Incoming last, PaddedCopy batch, int position, long timeMs, long tickMs) {
        byte[] bytes = batch.bytes();
        int at = position;
        int count;
        do {
            for (count = 0; count < next.length && at < batch.length(); count++) {
                Incoming request = next[count];
                int end = RequestRun.endOfItem(batch, at);
                if (end > batch.length()
                        || !request.readItem(bytes, at + 1, end, Request.HAS_DEADLINE)
                        || request.account != last.account
                        || !takes(request, tickMs)) {
                    break;
                }
                request.slot = last.slot;
                at = end;
            }
            desk.onRequests(next, count, bytes, timeMs);
        } while (count == next.length);
        return at;
    }
}
