package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * A volume's fills and changes, in the order in which the group applied them. Each is its kind, its length and its message.
 *
 * <p>A reader of one account gets that account's and the <em>landmarks</em>, which are all that it needs of the others: names,
 * closings, and whatever could be the first thing after a midnight.
 */
interface Events {
    int FILL = 0;
    int CHANGE = 1;

    /** A matching group, and the last of its results that the group had applied. */
    int SETTLED = 2;

    int HEAD_BYTES = 2;

    /** The account under which landmarks are indexed. */
    int LANDMARKS = 0;

    /** In rising order. */
    int[] offsetsOf(int account) throws IOException;

    /** Valid until the next call. */
    DirectBuffer read(int offset, int count) throws IOException;

    /** Copies events, each behind its offset, until the writer has so many bytes. Returns the offset from which to go on. */
    default int copy(int account, int fromOffset, int endOffset, Writer out, int mostBytes) throws IOException {
        int next = fromOffset;
        if (!AccountSet.isTrader(account)) {
            while (next < endOffset && out.length() < mostBytes) {
                next = copy(next, endOffset, out);
            }
            return next;
        }
        int[] landmarks = offsetsOf(LANDMARKS);
        int[] own = offsetsOf(account);
        int[] both = Arrays.copyOf(landmarks, landmarks.length + own.length);
        System.arraycopy(own, 0, both, landmarks.length, own.length);
        Arrays.sort(both);
        for (int offset : both) {
            if (offset >= next && offset < endOffset) {
                if (out.length() >= mostBytes) {
                    return next;
                }
                next = copy(offset, endOffset, out);
            }
        }
        return endOffset;
    }

    private int copy(int offset, int endOffset, Writer out) throws IOException {
        int count = HEAD_BYTES
                + (offset + HEAD_BYTES > endOffset
                        ? 0
                        : read(offset, HEAD_BYTES).getByte(1) & 0xFF);
        if (offset + count > endOffset) {
            throw new KestrelException("no event of the daybook starts at " + offset + " and ends by " + endOffset);
        }
        out.varint(offset).bytes(read(offset, count));
        return offset + count;
    }
}
