package io.kestrel.protocol;

/**
 * A {@link Request} for the state machines' hottest loops. It holds no references, because storing one costs the collector
 * a fence, and is read with no jump that depends on the action or on the length of a number.
 */
@SuppressWarnings("EnumOrdinal") // As on the wire.
public class FlatRequest {
    /** A message that is cut short is read this far before that is noticed. */
    public static final int PADDING_BYTES = 64;

    public static final int NEW = Action.NEW.ordinal();
    public static final int CANCEL = Action.CANCEL.ordinal();
    public static final int REDUCE = Action.REDUCE.ordinal();
    public static final int REPLACE = Action.REPLACE.ordinal();
    public static final int CANCEL_ALL = Action.CANCEL_ALL.ordinal();

    /** The first byte on the wire. Like every field, it has zeros for what the action does not use. */
    public int head;

    public int account;
    public int instrument;
    public long number;
    public long price;
    public long quantity;
    public long target;

    public final int action() {
        return head & 7;
    }

    public final int tif() {
        return head >>> 3 & 3;
    }

    // These give one or zero, to be used without a jump.

    public final int buys() {
        return head >>> 5;
    }

    public final int entersOrder() {
        return (1 << NEW | 1 << REPLACE) >>> action() & 1;
    }

    public final int hasQuantity() {
        return (1 << NEW | 1 << REPLACE | 1 << REDUCE) >>> action() & 1;
    }

    public final int hasTarget() {
        return (1 << CANCEL | 1 << REDUCE | 1 << REPLACE) >>> action() & 1;
    }

    /**
     * Reads a request that fills a message, which {@link #PADDING_BYTES} follow. Returns false if it does not, or has a
     * number of over four bytes. Then {@link Request#read} must judge it.
     */
    public final boolean read(byte[] from, int start, int end) {
        head = from[start];
        int ifEnters = -entersOrder();
        int ifQuantity = -hasQuantity();
        int ifTarget = -hasTarget();
        head &= 7 | (0x38 & ifEnters);
        int at = start + 1;

        int word = Varints.wordAt(from, at);
        int length = Varints.bytes(word);
        int spare = Integer.BYTES - length;
        account = Varints.decode(word);

        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word));
        number = Varints.decode(word);

        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word));
        instrument = Varints.decode(word);

        // A field that the action lacks is read all the same, and then neither used nor stepped over.
        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word) & ifEnters);
        price = Varints.decode(word) & ifEnters;

        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word) & ifQuantity);
        quantity = Varints.decode(word) & ifQuantity;

        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word) & ifTarget);
        target = Varints.decode(word) & ifTarget;
        return (spare | (CANCEL_ALL - action())) >= 0 && at + length == end;
    }

    public final void set(Request request) {
        head = request.head();
        account = request.account;
        instrument = request.instrument;
        number = request.number;
        price = request.price;
        quantity = request.quantity;
        target = request.target;
    }
}
