package io.kestrel.gateway.session;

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

    int bytes() {
        return items.length() - confirmed;
    }

    long everConfirmedBytes() {
        return everConfirmed;
    }

    void add(DirectBuffer batch) {
        items.bytes(batch);
    }

    void confirm(int count) {
        if (count < 0 || count > bytes()) {
            throw new IllegalStateException(count + " bytes were confirmed, of " + bytes() + " that were submitted");
        }
        confirmed += count;
        everConfirmed += count;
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
