package io.kestrel.protocol.machine;

import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Varints;

/** A {@link Result} without its {@link Addressees}, in the manner of {@link FlatRequest}. */
@SuppressWarnings("EnumOrdinal") // As on the wire.
public final class FlatResult {
    public static final int FILL = Result.Kind.FILL.ordinal();
    public static final int CANCELLED = Result.Kind.CANCELLED.ordinal();
    public static final int MISSED = Result.Kind.MISSED.ordinal();
    public static final int AMENDED = Result.Kind.AMENDED.ordinal();

    private static final int REDUCED = Result.Kind.REDUCED.ordinal();
    private static final int REASONS = CancelReason.values().length;

    public int kind;
    public long sequence;
    public int instrument;
    public int account;
    public long request;
    public long quantity;
    public long timeMs;

    /** See {@link Addressees#indirect}. */
    public boolean indirect;

    /** See {@link Result#stop}. */
    public long stop;

    /** The code of a {@link CancelReason}. */
    public int reason;

    /** Set only by an amend, which also sets the price. */
    public long open;

    // Set only by a fill.
    /** One or zero. */
    public int takerBuys;

    public int makerAccount;
    public long makerRequest;
    public long price;
    public long makerRate;
    public long takerRate;
    public boolean auction;

    /**
     * Reads the fields that follow the addressees, which {@link FlatRequest#PADDING_BYTES} follow in turn. Returns false
     * if they do not fill the message, or a number is long. Then {@link Result#read} must judge it.
     */
    public boolean read(int head, byte[] from, int start, int end) {
        kind = head & 3;
        indirect = Addressees.isIndirect(head);
        long wide = Varints.wideWordAt(from, start);
        int length = Varints.wideBytes(wide);
        int spare = Long.BYTES - length;
        sequence = Varints.decodeWide(wide);
        int at = start;

        int word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word));
        instrument = Varints.decode(word);

        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word));
        account = Varints.decode(word);

        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word));
        request = Varints.decode(word);

        if (kind == FILL) {
            takerBuys = head >>> 2 & 1;
            auction = (head & 0x80) != 0;
            word = Varints.wordAt(from, at += length);
            spare |= Integer.BYTES - (length = Varints.bytes(word));
            makerAccount = Varints.decode(word);

            word = Varints.wordAt(from, at += length);
            spare |= Integer.BYTES - (length = Varints.bytes(word));
            makerRequest = Varints.decode(word);

            word = Varints.wordAt(from, at += length);
            spare |= Integer.BYTES - (length = Varints.bytes(word));
            price = Varints.decode(word);
        }
        int ifQuantity = (kind - MISSED) >> 31;
        word = Varints.wordAt(from, at += length);
        spare |= Integer.BYTES - (length = Varints.bytes(word) & ifQuantity);
        quantity = Varints.decode(word) & ifQuantity;
        timeMs = 0;
        if ((at += length) < end) {
            wide = Varints.wideWordAt(from, at);
            spare |= Long.BYTES - (length = Varints.wideBytes(wide));
            timeMs = Varints.decodeWide(wide);
            at += length;
        }
        makerRate = 0;
        takerRate = 0;
        reason = 0;
        stop = 0;
        return spare >= 0 && (at == end || (at < end && readRest(from, at, end)));
    }

    private boolean readRest(byte[] from, int at, int end) {
        return kind == FILL
                ? readRates(from, at, end)
                : kind == REDUCED ? readTerms(from, at, end) : readReason(from, at, end);
    }

    /** An amend's result is sent as a reduce's that goes on with a price. */
    private boolean readTerms(byte[] from, int start, int end) {
        int first = Varints.wordAt(from, start);
        int at = start + Varints.bytes(first);
        int second = Varints.wordAt(from, at);
        kind = AMENDED;
        price = Varints.decode(first);
        open = Varints.decode(second);
        return price != 0
                && Math.max(at - start, Varints.bytes(second)) <= Integer.BYTES
                && at + Varints.bytes(second) == end;
    }

    private boolean readReason(byte[] from, int at, int end) {
        reason = from[at] & 0xFF;
        return kind == CANCELLED && at + 1 == end && reason < REASONS;
    }

    private boolean readRates(byte[] from, int start, int end) {
        int maker = Varints.wordAt(from, start);
        int at = start + Varints.bytes(maker);
        int ifTaker = (at - end) >> 31;
        int taker = Varints.wordAt(from, at);
        int takerBytes = Varints.bytes(taker) & ifTaker;
        makerRate = Varints.unzigzag(Varints.decode(maker));
        takerRate = Varints.decode(taker) & ifTaker;
        return Math.max(at - start, takerBytes) <= Integer.BYTES && at + takerBytes == end;
    }

    @EveryField(of = Result.class, except = "lag")
    public void set(Result result) {
        kind = result.kind.ordinal();
        sequence = result.sequence;
        instrument = result.instrument;
        account = result.account;
        request = result.request;
        quantity = result.quantity;
        timeMs = result.timeMs;
        open = result.open;
        takerBuys = result.takerBuys ? 1 : 0;
        makerAccount = result.makerAccount;
        makerRequest = result.makerRequest;
        price = result.price;
        makerRate = result.makerRate;
        takerRate = result.takerRate;
        auction = result.auction;
        reason = result.reason.ordinal();
        indirect = result.to.indirect;
        stop = result.stop;
    }
}
