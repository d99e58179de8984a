package io.kestrel.protocol;

/** A trader's request, the same from client to book. Mutable so that one instance can serve a whole batch. */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public final class Request {
    private static final Action[] ACTIONS = Action.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();
    private static final int HAS_TOTAL_BEFORE = 1 << 6;

    public int account;
    public long number;
    public Action action = Action.NEW;
    public int instrument;
    public boolean buy;
    public TimeInForce tif = TimeInForce.GTC;
    public long price;
    public long quantity;
    public long target;

    /**
     * Only in an amend that order management has forwarded: the order's total after its earlier reduces and amends, or 0
     * if it is known not to be open. An order that is still open has had all of those in full, so the total less the open
     * lots is what has filled.
     */
    public long totalBefore;

    /** Whether this request enters an order, and so has a side, time in force, price and quantity. */
    public boolean entersOrder() {
        return action == Action.NEW || action == Action.REPLACE;
    }

    /** Whether it has a price, a quantity and a time in force. An amend's is {@code POST} if it must not take. */
    public boolean hasPrice() {
        return entersOrder() || action == Action.AMEND;
    }

    public boolean hasTarget() {
        return action != Action.NEW && action != Action.CANCEL_ALL;
    }

    int head() {
        return action.ordinal() | (hasPrice() ? tif.ordinal() << 3 : 0) | (entersOrder() && buy ? 1 << 5 : 0);
    }

    public void write(Writer out) {
        boolean priced = hasPrice();
        boolean forwarded = action == Action.AMEND && totalBefore != 0;
        out.u8(head() | (forwarded ? HAS_TOTAL_BEFORE : 0));
        out.varint(account).varint(number).varint(instrument);
        if (priced) {
            out.varint(price);
        }
        if (priced || action == Action.REDUCE) {
            out.varint(quantity);
        }
        if (hasTarget()) {
            out.varint(target);
        }
        if (forwarded) {
            out.varint(totalBefore);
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
        boolean priced = hasPrice();
        TimeInForce newTif = TIFS[priced ? head >> 3 & 3 : 0];
        if (tif != newTif) {
            tif = newTif;
        }
        buy = entersOrder() && (head & 1 << 5) != 0;
        account = in.count();
        number = in.varint();
        instrument = in.count();
        price = priced ? in.varint() : 0;
        quantity = priced || action == Action.REDUCE ? in.varint() : 0;
        target = hasTarget() ? in.varint() : 0;
        totalBefore = action == Action.AMEND && (head & HAS_TOTAL_BEFORE) != 0 ? in.varint() : 0;
        return this;
    }
}
