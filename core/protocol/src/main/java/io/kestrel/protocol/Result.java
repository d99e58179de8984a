package io.kestrel.protocol;

/** One message of a results stream. Mutable so that one instance can serve a whole block. */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public final class Result {
    /** What happened. */
    public enum Kind {
        FILL,
        CANCELLED,
        REDUCED,
        MISSED,
        /** Has the new {@link #price} and {@link #open}. It is written as a reduction with those added. */
        AMENDED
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

    /** The lots filled, cancelled or taken off. An amend that adds lots takes off none. */
    public long quantity;

    /** Amends only: the lots that are open afterwards, before any fills that the amend causes. */
    public long open;

    /** The Unix time of the log entry that caused it. Zero in results from 0.1.0. */
    public long timeMs;

    /** The last sequence that one of its addressees had been given when it arose. */
    public long sequenceFor(int omsGroup) {
        return Math.max(0, sequence - (to.makerGroup == omsGroup ? to.makerLag : 0));
    }

    public void write(Writer out) {
        Kind written = kind == Kind.AMENDED ? Kind.REDUCED : kind;
        to.write(written.ordinal() | (kind == Kind.FILL && takerBuys ? 4 : 0), out);
        byte[] bytes = out.room(9 * Varints.MAX_BYTES);
        int at = Varints.putWide(bytes, out.length(), sequence);
        at = Varints.put(bytes, at, (long) instrument);
        at = Varints.put(bytes, at, (long) account);
        at = Varints.put(bytes, at, request);
        if (kind == Kind.FILL) {
            at = Varints.put(bytes, at, (long) makerAccount);
            at = Varints.put(bytes, at, makerRequest);
            at = Varints.put(bytes, at, price);
        }
        if (kind != Kind.MISSED) {
            at = Varints.put(bytes, at, quantity);
        }
        if (timeMs != 0 || kind == Kind.AMENDED) {
            at = Varints.putWide(bytes, at, timeMs);
        }
        if (kind == Kind.AMENDED) {
            at = Varints.put(bytes, Varints.put(bytes, at, price), open);
        }
        out.extendTo(at);
    }

    /** The reader must hold exactly one message. Fields that a later release has added are passed over. */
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
        timeMs = in.addedVarint();
        open = 0;
        // A later release's plain reduction may have more fields, after a price of zero.
        if (kind == Kind.REDUCED && (price = in.addedVarint()) != 0) {
            kind = Kind.AMENDED;
            open = in.varint();
        }
        return this;
    }
}
