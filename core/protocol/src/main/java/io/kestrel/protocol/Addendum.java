package io.kestrel.protocol;

import java.nio.charset.StandardCharsets;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What may follow a request in its {@link Submission}: one byte of length, the client order ID in ISO 8859-1, and then perhaps a memo. A memo
 * starts with the key of a {@link Note}. When order management uses up the request's number, it adds the whole item to the end of that note.
 * A memo may be a {@link Spelling} or the mark of {@link #markNamedLots} instead. Before the fifth rules an addendum is ignored.
 */
public final class Addendum {
    public static final int MAX_ID_BYTES = 64;
    /** An ID and a memo of this length fit in an item with any request. */
    public static final int MAX_BYTES = 160;

    private Addendum() {}

    static void write(Request request, Writer out) {
        String id = request.clientOrderId;
        if (id.isEmpty() && request.memo == null) {
            return;
        }
        out.u8(id.length());
        for (int i = 0; i < id.length(); i++) {
            out.u8(id.charAt(i));
        }
        if (request.memo != null) {
            out.bytes(request.memo);
        }
    }

    /** For a memo in a {@link io.kestrel.protocol.machine.PaddedCopy}. Zero, which no note has, unless it starts with a key of up to 56 bits. */
    public static long keyOfMemo(byte[] padded, int start, int end) {
        long word = Varints.wideWordAt(padded, start);
        return Varints.wideBytes(word) <= Math.min(Long.BYTES, end - start) ? Varints.decodeWide(word) : 0;
    }

    /**
     * Says that the trader named the quantity of a request that {@link Request#looksLikeCashAlone}. The mark is no part of the request's
     * content, and the fifth rules pass over it as they do over a spelling without parts.
     */
    public static void markNamedLots(Request request) {
        request.memo = new UnsafeBuffer(new byte[1]);
    }

    /** Whether the memo between two positions is that mark. */
    public static boolean marksNamedLots(byte[] bytes, int start, int end) {
        return end - start == 1 && Spelling.isMemo(bytes, start);
    }

    /** Leaves the reader at the memo. */
    public static String readId(Reader in) {
        byte[] id = new byte[in.u8()];
        in.buffer().getBytes(in.skip(id.length), id);
        return new String(id, StandardCharsets.ISO_8859_1);
    }
}
