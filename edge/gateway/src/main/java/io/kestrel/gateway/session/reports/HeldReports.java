package io.kestrel.gateway.session.reports;

import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Writer;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Copies of some of an account's reports with consecutive numbers, which outlast a trim of the stream. */
public final class HeldReports {
    private static final int OVERHEAD_BYTES = 96;

    private record Held(long number, long streamId, DirectBuffer bytes) {}

    private final ArrayDeque<Held> reports = new ArrayDeque<>();
    private final ReportReader reader = new ReportReader();
    private long bytes;

    /** Passes over one that would leave a gap, or if {@code limitBytes} are held. */
    public void offer(long number, ReportReader report, long limitBytes) {
        if (bytes < limitBytes && (reports.isEmpty() || reports.getLast().number() == number - 1)) {
            Reader message = report.bytes();
            var copy = Writer.copyOf(new UnsafeBuffer(message.buffer(), message.position(), message.remaining()));
            reports.add(new Held(number, report.id(), copy));
            bytes += copy.capacity() + OVERHEAD_BYTES;
        }
    }

    public void dropThrough(long number) {
        while (firstNumber() <= number) {
            bytes -= reports.remove().bytes().capacity() + OVERHEAD_BYTES;
        }
    }

    /** {@link Long#MAX_VALUE} if there is none. */
    public long firstNumber() {
        return reports.isEmpty() ? Long.MAX_VALUE : reports.element().number();
    }

    public ReportReader first() {
        return reader.show(reports.element().streamId(), reports.element().bytes());
    }
}
