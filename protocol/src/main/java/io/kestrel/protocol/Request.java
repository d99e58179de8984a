package io.kestrel.protocol;

/** A trader's request, the same from client to book. Mutable so that one instance can serve a whole batch. */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public final class Request {
    private static final Action[] ACTIONS = Action.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();

    public int account;
    public long number;
    public Action action = Action.NEW;
    public int instrument;
    public boolean buy;
    public TimeInForce tif = TimeInForce.GTC;
    public long price;
    public long quantity;
    public long target;

    /** Whether this request enters an order, and so has a side, time in force, price and quantity. */
    public boolean entersOrder() {
        return action == Action.NEW || action == Action.REPLACE;
    }

    public boolean hasTarget() {
        return action != Action.NEW && action != Action.CANCEL_ALL;
    }

    int head() {
        return action.ordinal() | (entersOrder() ? tif.ordinal() << 3 | (buy ? 1 << 5 : 0) : 0);
    }

    public void write(Writer out) {
        boolean enters = entersOrder();
        out.u8(head());
        out.varint(account).varint(number).varint(instrument);
        if (enters) {
            out.varint(price);
        }
        if (enters || action == Action.REDUCE) {
            out.varint(quantity);
        }
        if (hasTarget()) {
            out.varint(target);
        }
    }

    /** Fields that the action does not use become zero. Values are not judged here: a price may be negative. */
    public Request read(Reader in) {
        int head = in.u8();
        // Storing a reference into an old object costs the collector a fence.
        Action newAction = Reader.choice(ACTIONS, head & 7);
        if (action != newAction) {
            action = newAction;
        }
        boolean enters = entersOrder();
        TimeInForce newTif = TIFS[enters ? head >> 3 & 3 : 0];
        if (tif != newTif) {
            tif = newTif;
        }
        buy = enters && (head & 1 << 5) != 0;
        account = in.count();
        number = in.varint();
        instrument = in.count();
        price = enters ? in.varint() : 0;
        quantity = enters || action == Action.REDUCE ? in.varint() : 0;
        target = hasTarget() ? in.varint() : 0;
        return this;
    }
}
