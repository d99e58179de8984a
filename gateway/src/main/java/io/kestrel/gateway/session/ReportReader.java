package io.kestrel.gateway.session;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;

/** Steps through a block of reports. Most are for other gateways' accounts, so it decodes no more than it is asked. */
final class ReportReader {
    private final Reader block = new Reader();
    private final Reader message = new Reader();
    private final Report report = new Report();
    private long id;
    private int account;
    private int start;
    private int length;

    void wrap(Block reports) {
        block.wrap(reports.messages());
        id = reports.after().id();
    }

    boolean next() {
        if (!block.nextMessage(message)) {
            return false;
        }
        id++;
        start = message.position();
        length = message.remaining();
        account = message.count();
        return true;
    }

    long id() {
        return id;
    }

    int account() {
        return account;
    }

    Reader bytes() {
        return message.wrap(block.buffer(), start, length);
    }

    Report decode() {
        return report.read(bytes());
    }
}
