package io.kestrel.matching;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Varints;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns a block into batches. It reads what {@link Request#read} reads, with no jump that depends on the action or on the
 * length of a number, and leaves to that method every message that is malformed or has a number of over four bytes.
 */
final class RequestDecoder {
    /** A message cut short is read as far as a whole one could go before that is noticed. */
    private static final int PADDING_BYTES = 64;

    private final Request request = new Request();
    private final Reader reader = new Reader();
    private byte[] bytes = new byte[0];
    private DirectBuffer view = new UnsafeBuffer(bytes);
    private int position;
    private int limit;
    private long sequence;

    /** Copies the messages, which may then outlive their entry of the log. */
    void wrap(DirectBuffer messages, long firstSequence) {
        limit = messages.capacity();
        if (bytes.length < limit + PADDING_BYTES) {
            bytes = new byte[2 * limit + PADDING_BYTES];
            view = new UnsafeBuffer(bytes);
        }
        messages.getBytes(0, bytes, 0, limit);
        position = 0;
        sequence = firstSequence;
    }

    boolean hasMore() {
        return position < limit;
    }

    void fill(Batch batch) {
        byte[] from = bytes;
        Item[] items = batch.items;
        int at = position;
        int size = 0;
        while (at < limit && size < items.length) {
            int start = at + 1;
            at = start + (from[at] & 0xFF);
            Item item = items[size];
            item.sequence = sequence++;
            if (readShort(from, start, at, item) || readAny(start, at, item)) {
                size++;
            }
        }
        position = at;
        batch.size = size;
    }

    private static boolean readShort(byte[] from, int start, int end, Item item) {
        int head = from[start];
        item.setHead(head);
        int action = head & 7;
        int at = start + 1;

        int word = Varints.wordAt(from, at);
        int length = Varints.bytes(word);
        int spare = Integer.BYTES - length;
        item.account = Varints.decode(word);
        at += length;

        word = Varints.wordAt(from, at);
        length = Varints.bytes(word);
        spare |= Integer.BYTES - length;
        item.number = Varints.decode(word);
        at += length;

        word = Varints.wordAt(from, at);
        length = Varints.bytes(word);
        spare |= Integer.BYTES - length;
        item.instrument = Varints.decode(word);
        at += length;

        // A field that the action lacks is read all the same, and then not stepped over or used.
        word = Varints.wordAt(from, at);
        length = Varints.bytes(word) & -Item.entersOrder(action);
        spare |= Integer.BYTES - length;
        item.price = Varints.decode(word);
        at += length;

        word = Varints.wordAt(from, at);
        length = Varints.bytes(word) & -Item.hasQuantity(action);
        spare |= Integer.BYTES - length;
        item.quantity = Varints.decode(word);
        at += length;

        word = Varints.wordAt(from, at);
        length = Varints.bytes(word) & -Item.hasTarget(action);
        spare |= Integer.BYTES - length;
        item.target = Varints.decode(word);
        return (spare | (end - at - length) | (Item.CANCEL_ALL - action)) >= 0;
    }

    private boolean readAny(int start, int end, Item item) {
        try {
            request.read(reader.wrap(view, start, end - start));
        } catch (MalformedException e) {
            // It names nobody to answer, and throwing would stop every replica here. It keeps its sequence number.
            return false;
        }
        item.account = request.account;
        item.number = request.number;
        item.instrument = request.instrument;
        item.price = request.price;
        item.quantity = request.quantity;
        item.target = request.target;
        return true;
    }
}
