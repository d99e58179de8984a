package io.kestrel.gateway.session.reports;

import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import org.agrona.DirectBuffer;

/** Steps through the reports that were picked for this loop's accounts. */
public final class ReportReader {
    private static final long LATE_MS = 500;

    private final Reader block = new Reader();
    private final Reader message = new Reader();
    private final Report report = new Report();
    private long id;
    private long skippedId;
    private int account;
    private int start;
    private int length;
    private long answerTimeMs;

    /** Leaves out the reports through {@code afterId}. */
    void wrap(Excerpt reports, long afterId) {
        block.wrap(reports.messages());
        id = reports.after().id();
        skippedId = afterId;
    }

    /** Stands at a report that is alone in its buffer. */
    ReportReader show(long streamId, DirectBuffer bytes) {
        id = streamId;
        length = bytes.capacity();
        start = block.wrap(bytes).skip(length);
        account = bytes().count();
        return this;
    }

    public boolean next() {
        do {
            if (block.remaining() == 0) {
                return false;
            }
            id += block.varint();
            block.nextMessage(message);
        } while (id <= skippedId);
        start = message.position();
        length = message.remaining();
        account = message.count();
        return true;
    }

    public long id() {
        return id;
    }

    public int account() {
        return account;
    }

    public Reader bytes() {
        return message.wrap(block.buffer(), start, length);
    }

    public Report decode() {
        if (report.read(bytes()).kind == Report.Kind.ACCEPTED) {
            answerTimeMs = report.timeMs;
        }
        return report;
    }

    /** Whether the report last decoded is an execution that happened well before the answers around it. */
    public boolean isLate() {
        return answerTimeMs - report.timeMs > LATE_MS && report.kind != Report.Kind.REFUSED;
    }
}
