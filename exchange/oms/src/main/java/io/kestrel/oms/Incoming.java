package io.kestrel.oms;

import io.kestrel.protocol.FlatRequest;
import io.kestrel.protocol.Varints;

/** A request of a gateway's batch, and what {@link RequestLookahead} found for it. */
final class Incoming extends FlatRequest {
    /** Never zero. */
    long session;

    /** With {@link #end}: where the request's own bytes, which follow any prefix, lie in the batch. */
    int start;

    int end;

    /** Exact, because no account is opened between finding it and using it. */
    int slot;

    /** The asset that an order would freeze. */
    int frozenAsset;

    /** The asset that its fills would bring. */
    int receivedAsset;

    /** The holding that an order will probably freeze. */
    int likelyFunds;

    /** Whether it is a new order or a replace. */
    boolean isOrder() {
        return entersOrder() != 0;
    }

    boolean isBuy() {
        return buys() != 0;
    }

    // What an action does not use is zero, and what it uses must be at least one.

    boolean hasInvalidPrice() {
        return price < hasPrice();
    }

    boolean hasInvalidQuantity() {
        return quantity < hasQuantity();
    }

    boolean cancelsEverywhere() {
        return action() == CANCEL_ALL && instrument == 0;
    }

    /** Reads an item of a batch, or returns false if it is no request or {@link #read} cannot. */
    boolean readItem(byte[] batch, int itemStart, int itemEnd, int prefixBits) {
        int word = Varints.wordAt(batch, itemStart);
        int length = Varints.bytes(word);
        session = Varints.decode(word);
        start = readPrefix(batch, itemStart + length, prefixBits);
        end = itemEnd;
        return session != 0 && length <= Integer.BYTES && read(batch, start, end);
    }
}
