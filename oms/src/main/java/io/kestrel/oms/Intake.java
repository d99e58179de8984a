package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Submission;
import org.agrona.DirectBuffer;

/** Takes a gateway's batch apart, and hands each item to the part that decides on it. */
final class Intake {
    private final Venue venue;
    private final RequestDesk desk;
    private final Sessions sessions;
    private final Reader items = new Reader();
    private final Reader item = new Reader();
    private final Submission submission = new Submission();

    Intake(OmsState state, RequestDesk desk, Sessions sessions) {
        venue = state.venue;
        this.desk = desk;
        this.sessions = sessions;
    }

    void onBatch(DirectBuffer batch, long timeMs) {
        items.wrap(batch);

        while (items.remaining() > 0) {
            if (decodeNext(submission)) {
                apply(submission, timeMs);
            }
        }
    }

    private boolean decodeNext(Submission into) {
        try {
            int length = items.u8();
            // An item that claims more than is left takes the rest of the batch with it.
            int held = Math.min(length, items.remaining());
            into.read(item.wrap(items.buffer(), items.skip(held), held == length ? length : 0));
            return true;
        } catch (MalformedException e) {
            venue.count(Venue.SKIPPED_ITEMS);
            return false;
        }
    }

    private void apply(Submission next, long timeMs) {
        switch (next.kind) {
            case REQUEST -> desk.onRequest(next.session, next.request, timeMs);
            case LOGIN -> sessions.onLogin(next);
            case DISCONNECT -> sessions.onDisconnect(next.account, next.token);
            case LEASE -> sessions.leases().renew(next.gateway);
        }
    }
}
