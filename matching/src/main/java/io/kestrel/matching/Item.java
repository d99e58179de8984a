package io.kestrel.matching;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;

/**
 * One request of a {@link Batch}, and what {@link LookAhead} found for it. It holds no references, because storing one
 * costs the collector a fence.
 */
@SuppressWarnings("EnumOrdinal") // As on the wire.
final class Item {
    static final int NEW = Action.NEW.ordinal();
    static final int CANCEL = Action.CANCEL.ordinal();
    static final int REDUCE = Action.REDUCE.ordinal();
    static final int REPLACE = Action.REPLACE.ordinal();
    static final int CANCEL_ALL = Action.CANCEL_ALL.ordinal();

    static final int GTC = TimeInForce.GTC.ordinal();
    static final int IOC = TimeInForce.IOC.ordinal();
    static final int FOK = TimeInForce.FOK.ordinal();
    static final int POST = TimeInForce.POST.ordinal();

    long sequence;
    int action;
    int tif;
    int account;
    int instrument;
    long number;
    long price;
    long quantity;
    long target;

    /** Of the instrument's book. Only a request that enters an order has a meaningful lowest bit. */
    int side;

    int targetBucket;

    // Where an order that rests would go.
    int bucket;
    int pile;
    long key;
    int node;

    // These give one or zero, to be used without a jump.

    static int entersOrder(int action) {
        return (1 << NEW | 1 << REPLACE) >>> action & 1;
    }

    static int hasQuantity(int action) {
        return (1 << NEW | 1 << REPLACE | 1 << REDUCE) >>> action & 1;
    }

    static int hasTarget(int action) {
        return (1 << CANCEL | 1 << REDUCE | 1 << REPLACE) >>> action & 1;
    }

    static int mayRest(int tif) {
        return (1 << GTC | 1 << POST) >>> tif & 1;
    }

    /** A request's action, time in force and side, as in its first byte on the wire. */
    static int head(Request request) {
        return request.action.ordinal() | request.tif.ordinal() << 3 | (request.buy ? 1 << 5 : 0);
    }

    void setHead(int head) {
        action = head & 7;
        tif = head >>> 3 & 3;
        side = head >>> 5 & 1;
    }

    int book() {
        return Books.bookOf(side);
    }
}
