package io.kestrel.matching.book;

import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.machine.FlatRequest;

/**
 * One request of a {@link Batch}, and what {@link LookAhead} found for it.
 */
@SuppressWarnings("EnumOrdinal") // As on the wire.
public final class Item extends FlatRequest {
    static final int GTC = TimeInForce.GTC.ordinal();
    static final int IOC = TimeInForce.IOC.ordinal();
    public static final int FOK = TimeInForce.FOK.ordinal();
    public static final int POST = TimeInForce.POST.ordinal();

    public long sequence;

    /** Of the instrument's book. A request that enters no order counts as a sell. */
    public int side;

    /** {@link Orders#PROTECTED} or zero, for an order that rests. */
    public int protection;

    // The target's bucket in the index; probably the target itself; and the order before it in the bucket, or none.
    public int targetBucket;
    public int order;
    public int previous;

    // Where an order that rests would go.
    public int bucket;
    public int pile;
    public long key;
    public int node;

    /** It stands for an order that its account has not just sent. See {@link Addressees#indirect}. */
    public boolean indirect;

    /** The venue is acting on that order. Any other indirect item is a stop that has been triggered. */
    public boolean byVenue;

    /** One or zero, to be used without a jump. */
    public int mayRest() {
        return (1 << GTC | 1 << POST) >>> tif() & 1;
    }

    /** For a replace that has cancelled its target. */
    public void makeNew() {
        head += NEW - action();
    }

    /** For an amend that has taken its target out of the book, to enter it again under its own number. */
    public void becomeTarget(int targetSide, long open, int piles) {
        makeNew();
        number = target;
        quantity = open;
        bucket = targetBucket;
        moveTo(targetSide, price, piles);
    }

    /** For an order that is to trade what it can, and not rest. */
    public void makeImmediate() {
        setTif(IOC);
    }

    public void setTif(int tif) {
        head += (tif - tif()) << 3;
    }

    /** For an order that is to rest in another place than was looked up. */
    public void moveTo(int otherSide, long sortedBy, int piles) {
        side = otherSide;
        key = Books.key(side, sortedBy);
        pile = Owners.pile(account, book(), piles);
        node = Queues.NO_LEAF;
    }

    public int book() {
        return Books.bookOf(side);
    }
}
