package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Recorded.Point;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;

/** A copy that nobody writes, as its ledger is stopped or no longer has that group. One that cannot be read is as one that does not answer. */
public final class IdleShelf implements RequestSource {
    private final Shelf shelf;
    private final LongSupplier keptFromMs;
    private long newestMs;

    /** Once all its parts are older than {@code keptFromMs} it offers none, since what joined them to the rest is then deleted. */
    public IdleShelf(Shelf shelf, LongSupplier keptFromMs) {
        this.shelf = shelf;
        this.keptFromMs = keptFromMs;
    }

    @Override
    public DirectBuffer ask(Question question) {
        return newestMs() < keptFromMs.getAsLong() && question instanceof Question.ListParts
                ? Question.Parts.CODEC.encode(Question.Parts.NONE)
                : shelf.source().ask(question);
    }

    private synchronized long newestMs() {
        try {
            if (!shelf.isLoaded()) {
                List<Part> parts = RequestRecord.partsOf(shelf.stopped(), Point.START, 0);
                newestMs = Long.MAX_VALUE;
                for (int at = parts.size() - 1; at >= 0 && newestMs == Long.MAX_VALUE; at--) {
                    Part part = parts.get(at).sealed()
                            ? parts.get(at)
                            : shelf.describe(parts.get(at)).part();
                    newestMs = part.isDated() ? part.lastMs() : newestMs;
                }
            }
            return newestMs;
        } catch (IOException e) {
            throw new KestrelException(shelf.folder + " cannot be read: " + e, e);
        }
    }
}
