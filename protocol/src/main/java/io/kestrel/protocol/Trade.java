package io.kestrel.protocol;

/** One message of a trades stream: a fill, ready to settle. Mutable so that one instance can serve a whole block. */
public final class Trade {
    /** With {@link #resultId}: the fill, in that matching group's results. */
    public int matchingGroup;

    public long resultId;
    public int instrument;
    public int buyer;
    public int seller;
    public long price;
    public long quantity;

    public void write(Writer out) {
        byte[] bytes = out.room(7 * Varints.MAX_BYTES);
        int at = Varints.put(bytes, out.length(), (long) matchingGroup);
        at = Varints.putWide(bytes, at, resultId);
        at = Varints.put(bytes, at, (long) instrument);
        at = Varints.put(bytes, at, (long) buyer);
        at = Varints.put(bytes, at, (long) seller);
        at = Varints.put(bytes, at, price);
        out.extendTo(Varints.put(bytes, at, quantity));
    }

    public Trade read(Reader in) {
        matchingGroup = in.count();
        resultId = in.varint();
        instrument = in.count();
        buyer = in.count();
        seller = in.count();
        price = in.varint();
        quantity = in.varint();
        return this;
    }
}
