package io.kestrel.matching;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Request;
import org.agrona.DirectBuffer;

/** Turns a block into batches. */
final class RequestDecoder {
    private final Request request = new Request();
    private final PaddedCopy block = new PaddedCopy();
    private int position;
    private long sequence;

    /** Copies the messages, which may then outlive their entry of the log. */
    void wrap(DirectBuffer messages, long firstSequence) {
        block.copy(messages);
        position = 0;
        sequence = firstSequence;
    }

    boolean hasMore() {
        return position < block.length();
    }

    void fill(Batch batch) {
        byte[] from = block.bytes();
        int limit = block.length();
        Item[] items = batch.items;
        int at = position;
        int size = 0;
        while (at < limit && size < items.length) {
            int start = at + 1;
            at = start + (from[at] & 0xFF);
            Item item = items[size];
            item.sequence = sequence++;
            if (item.read(from, start, at) || readAny(start, at, item)) {
                size++;
            }
        }
        position = at;
        batch.size = size;
    }

    private boolean readAny(int start, int end, Item item) {
        try {
            item.set(request.read(block.reader(start, end)));
            return true;
        } catch (MalformedException e) {
            // It names nobody to answer, and throwing would stop every replica here. It keeps its sequence number.
            return false;
        }
    }
}
