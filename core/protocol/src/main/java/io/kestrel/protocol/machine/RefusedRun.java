package io.kestrel.protocol.machine;

import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Varints;
import io.kestrel.protocol.Writer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The {@link Report}s and the {@link Recorded} rows of one account's refusals at one time, where those describe no order. They have the usual
 * bytes, but what they all share is encoded once and stored a word at a time.
 */
@SuppressWarnings("EnumOrdinal") // As on the wire.
public final class RefusedRun {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] reports;
    private final byte[] rows;
    private final byte[] scratch = new byte[2 * Long.BYTES];
    private final UnsafeBuffer view = new UnsafeBuffer();
    private int reportsEnd;
    private int rowsEnd;

    // Each of these is a word, and how many of its bytes count.
    private long accountAndKind;
    private int accountAndKindBytes;
    private long time;
    private int timeBytes;
    private long keyAndPlace;
    private int keyAndPlaceBytes;

    public RefusedRun(int mostRequests) {
        reports = new byte[mostRequests * Writer.MAX_MESSAGE_BYTES];
        rows = new byte[reports.length];
    }

    /** Whether a time fits. */
    public static boolean takes(long timeMs) {
        return timeMs > 0 && timeMs >>> (2 * Varints.BITS) == 0;
    }

    /** For requests that the account's own key, of this serial, has sent. */
    public void describe(int account, long keySerial, long timeMs) {
        accountAndKindBytes = Varints.put(scratch, 0, (long) account);
        scratch[accountAndKindBytes++] = (byte) Report.Kind.REFUSED.ordinal();
        accountAndKind = (long) WORDS.get(scratch, 0);
        timeBytes = Varints.put(scratch, 0, timeMs);
        time = (long) WORDS.get(scratch, 0);
        keyAndPlaceBytes = Varints.put(scratch, 0, 2 * keySerial);
        scratch[keyAndPlaceBytes++] = 0;
        scratch[keyAndPlaceBytes++] = 0;
        keyAndPlace = (long) WORDS.get(scratch, 0);
    }

    public void clear() {
        reportsEnd = 0;
        rowsEnd = 0;
    }

    /** The request's bytes lie in a {@link PaddedCopy}. */
    public void add(long report, long request, byte outcome, byte[] padded, int start, int end) {
        byte[] to = reports;
        int first = reportsEnd;
        WORDS.set(to, first + 1, accountAndKind);
        int at = Varints.put(to, first + 1 + accountAndKindBytes, report);
        at = Varints.put(to, at, request);
        to[at] = outcome;
        WORDS.set(to, at + 1, time);
        to[first] = (byte) (at + timeBytes - first);
        reportsEnd = at + 1 + timeBytes;

        to = rows;
        first = rowsEnd;
        int length = end - start;
        to[first] = (byte) (1 + keyAndPlaceBytes + length);
        to[first + 1] = outcome;
        WORDS.set(to, first + 2, keyAndPlace);
        at = first + 2 + keyAndPlaceBytes;
        WORDS.set(to, at, (long) WORDS.get(padded, start));
        WORDS.set(to, at + Long.BYTES, (long) WORDS.get(padded, start + Long.BYTES));
        WORDS.set(to, at + 2 * Long.BYTES, (long) WORDS.get(padded, start + 2 * Long.BYTES));
        if (length > 3 * Long.BYTES) {
            System.arraycopy(padded, start, to, at, length);
        }
        rowsEnd = at + length;
    }

    /** With their length bytes. The view is valid until the next call. */
    public DirectBuffer reports() {
        view.wrap(reports, 0, reportsEnd);
        return view;
    }

    /** Likewise. */
    public DirectBuffer rows() {
        view.wrap(rows, 0, rowsEnd);
        return view;
    }
}
