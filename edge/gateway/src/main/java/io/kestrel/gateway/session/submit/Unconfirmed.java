package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.Writer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The items that have been submitted and not yet applied, end to end. */
final class Unconfirmed {
    private Writer items = new Writer();
    private Writer spare = new Writer();
    private int confirmed;
    private long everConfirmed;

    /** One batch at a time is timed: where it ends, or zero, and when it was sent. */
    private long timedEnd;

    private long timedNs;
    private long roundTripNs;
    private long confirmedSentNs;
    private boolean timedAny;

    int bytes() {
        return items.length() - confirmed;
    }

    long everConfirmedBytes() {
        return everConfirmed;
    }

    /** How long a recent batch took to be confirmed. */
    long roundTripNs() {
        return roundTripNs;
    }

    /** When a batch was sent that has been confirmed. Valid once {@link #hasTimedAny}. */
    long confirmedSentNs() {
        return confirmedSentNs;
    }

    boolean hasTimedAny() {
        return timedAny;
    }

    /** How long the batch that is being timed has waited so far, or zero. */
    long waitNs(long nowNs) {
        return timedEnd == 0 ? 0 : nowNs - timedNs;
    }

    void add(DirectBuffer batch, long nowNs) {
        items.bytes(batch);
        if (timedEnd == 0) {
            timedEnd = everConfirmed + bytes();
            timedNs = nowNs;
        }
    }

    void confirm(int count, long nowNs) {
        if (count < 0 || count > bytes()) {
            throw new IllegalStateException(count + " bytes were confirmed, of " + bytes() + " that were submitted");
        }
        confirmed += count;
        everConfirmed += count;
        if (timedEnd != 0 && everConfirmed >= timedEnd) {
            timedEnd = 0;
            roundTripNs = nowNs - timedNs;
            confirmedSentNs = timedNs;
            timedAny = true;
        }
        if (confirmed >= bytes()) {
            Writer rest = spare.clear().bytes(items.view(), confirmed, bytes());
            spare = items;
            items = rest;
            confirmed = 0;
        }
    }

    /** Cuts them anew, so that a new leader gets a few large batches and not the hundreds that gathered without one. */
    void forEachBatch(int wantedBytes, Consumer<DirectBuffer> send) {
        DirectBuffer all = items.view();
        for (int start = confirmed, end; start < all.capacity(); start = end) {
            end = Backlog.endOfItems(all, start, wantedBytes);
            send.accept(new UnsafeBuffer(all, start, end - start));
        }
    }
}
