package io.kestrel.protocol.machine;

import io.kestrel.protocol.Report;
import io.kestrel.protocol.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The {@link Report}s that accept the requests of one receipt, where those describe no order. Like a {@link RefusedRun}, it encodes the time once. */
public final class AcceptedRun {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    @SuppressWarnings("EnumOrdinal") // As on the wire.
    private static final byte KIND = (byte) Report.Kind.ACCEPTED.ordinal();

    private static final int MOST_REPORT_BYTES = 7 * Varints.MAX_BYTES;

    private final byte[] reports;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private int end;
    private int count;
    private int group;
    private long time;
    private int timeBytes;

    public AcceptedRun(int mostRequests) {
        reports = new byte[mostRequests * MOST_REPORT_BYTES];
    }

    /** Leaves it empty, for a time that {@link RefusedRun#takes}. */
    public void begin(int matchingGroup, long timeMs) {
        group = matchingGroup;
        timeBytes = Varints.putWide(reports, 0, timeMs);
        time = (long) WORDS.get(reports, 0);
        end = 0;
        count = 0;
    }

    public void add(int account, long report, long request, long sequence) {
        byte[] to = reports;
        int first = end;
        int at = Varints.put(to, first + 1, (long) account);
        to[at] = KIND;
        at = Varints.put(to, at + 1, report);
        at = Varints.put(to, at, request);
        at = Varints.putSmall(to, at, group);
        at = Varints.putWide(to, at, sequence);
        WORDS.set(to, at, time);
        end = at + timeBytes;
        to[first] = (byte) (end - first - 1);
        count++;
    }

    public int count() {
        return count;
    }

    /** With their length bytes. The view is valid until the next call. */
    public DirectBuffer reports() {
        view.wrap(reports, 0, end);
        return view;
    }
}
