package io.kestrel.protocol;

/** One message of a results stream. Mutable so that one instance can serve a whole block. */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public final class Result {
    /** What happened. */
    public enum Kind {
        FILL,
        CANCELLED,
        REDUCED,
        MISSED
    }

    private static final Kind[] KINDS = Kind.values();

    public final Addressees to = new Addressees();

    public Kind kind = Kind.FILL;

    /** The causing request's position in its matching group's input. */
    public long sequence;

    public int instrument;

    /** With {@link #request}: the taker of a fill, the order cancelled or reduced, or the request that missed. */
    public int account;

    public long request;

    /** Fills only: the taker's side. */
    public boolean takerBuys;

    public int makerAccount;
    public long makerRequest;
    public long price;
    public long quantity;

    public void write(Writer out) {
        to.write(kind.ordinal() | (kind == Kind.FILL && takerBuys ? 4 : 0), out);
        byte[] bytes = out.room(8 * Varints.MAX_BYTES);
        int at = Varints.putWide(bytes, out.length(), sequence);
        at = Varints.put(bytes, at, (long) instrument);
        at = Varints.put(bytes, at, (long) account);
        at = Varints.put(bytes, at, request);
        if (kind == Kind.FILL) {
            at = Varints.put(bytes, at, (long) makerAccount);
            at = Varints.put(bytes, at, makerRequest);
            at = Varints.put(bytes, at, price);
        }
        out.extendTo(kind == Kind.MISSED ? at : Varints.put(bytes, at, quantity));
    }

    public Result read(Reader in) {
        int head = to.read(in);
        // Storing a reference into an old object costs the collector a fence.
        if (kind != KINDS[head & 3]) {
            kind = KINDS[head & 3];
        }
        takerBuys = (head & 4) != 0;
        sequence = in.varint();
        instrument = in.count();
        account = in.count();
        request = in.varint();
        boolean fill = kind == Kind.FILL;
        makerAccount = fill ? in.count() : 0;
        makerRequest = fill ? in.varint() : 0;
        price = fill ? in.varint() : 0;
        quantity = kind == Kind.MISSED ? 0 : in.varint();
        return this;
    }
}
