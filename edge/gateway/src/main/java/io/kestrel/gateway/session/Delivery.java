package io.kestrel.gateway.session;

import io.kestrel.gateway.session.reports.HeldReports;
import io.kestrel.gateway.session.reports.ReportReader;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.TraderMessage;
import org.jspecify.annotations.Nullable;

/**
 * Gives a session each of its numbered reports once and in order. A trader who has just reconnected, or who reads
 * slowly, is simply behind: what it has missed is read again from the stream.
 */
final class Delivery {

    private final Sessions sessions;
    private final OmsGroup group;
    private final Session session;
    private final TraderPort port;
    private final Outflow outflow;
    private final Point logon;

    private boolean live;
    private boolean closed;
    private long sentReport;
    /** While behind: the next report lies after this ID. */
    private long cursorId;
    /** Whether the cursor is only the trader's word. */
    private boolean cursorClaimed;
    /** The account's latest report that the feed has seen, which lies at or before {@link #latestId}. */
    private long latestReport;

    private long latestId;

    /** Where the reports that are still kept begin, as of the latest snapshot. */
    private Point beforeKept = Point.START;
    /** The last report that the snapshot after the latest loss includes. */
    private long snapshotReport;

    /** From a drop copy's snapshot until it has caught up. Its statuses may take longer to read than reports are kept. */
    private @Nullable HeldReports held;

    Delivery(Sessions sessions, OmsGroup group, Session session, TraderPort port, Point logon) {
        this.sessions = sessions;
        this.group = group;
        this.session = session;
        this.port = port;
        this.outflow = new Outflow(session);
        this.logon = logon;
        this.latestReport = logon.lastReport();
        this.latestId = logon.streamId();
    }

    int account() {
        return session.account();
    }

    long streamId() {
        return live ? group.feed.lastId() : cursorId;
    }

    long latestId() {
        return latestId;
    }

    void resumeAfter(long lastReport, long streamId) {
        sentReport = lastReport;
        cursorId = Math.min(streamId, latestId);
        cursorClaimed = cursorId > 0;
        catchUp();
    }

    /** Sends the account's state in place of the reports from before the logon, or through the one that it names. */
    void startWithSnapshot() {
        long lastReport = session.logon.resume() ? session.logon.lastReport() : logon.lastReport();
        beforeKept = lastReport == logon.lastReport() ? logon : new Point(0, lastReport, 0);
        sentReport = lastReport;
        cursorId = beforeKept.streamId();
        beginSnapshot();
    }

    private void beginSnapshot() {
        if (port.replaysAllThatIsKept() && held == null) {
            held = new HeldReports();
            sessions.countLongQueues(1);
        }
        new SnapshotSender(session, port, this).start();
    }

    private void stopHolding() {
        if (held != null) {
            held = null;
            sessions.countLongQueues(-1);
        }
    }

    void close() {
        closed = true;
        stopHolding();
        group.catchUp.remove(this);
    }

    void onLive(long number, ReportReader report) {
        if (number != latestReport + 1) {
            String gap = "account " + account() + " has report " + number + " after " + latestReport + ", at stream ID "
                    + report.id();
            sessions.platform.log("closing a session: " + gap);
            session.close(CloseCause.UNAVAILABLE, gap);
            return;
        }
        latestReport = number;
        latestId = report.id();
        if (live && number > sentReport) {
            offer(report);
        } else if (held != null && number > sentReport) {
            held.offer(number, report, sessions.queueLimitBytes());
        }
    }

    /** Takes one of the account's reports from a scan, and returns whether it wants more. */
    boolean onScanned(ReportReader report) {
        try {
            return takeScanned(report);
        } catch (RuntimeException fault) {
            session.fail(fault);
            return false;
        }
    }

    private boolean takeScanned(ReportReader report) {
        long number = report.decode().number;
        if (number <= sentReport) {
            return true;
        }
        if (number > sentReport + 1) {
            onNotFoundThrough(number - 1, report.id() - 1);
            return false;
        }
        if (!offerFromBehind(report)) {
            return false;
        }
        goLiveIfLevel();
        return !live;
    }

    private boolean offerFromBehind(ReportReader report) {
        cursorClaimed = false;
        if (!offer(report)) {
            return false;
        }
        cursorId = report.id();
        return true;
    }

    /** A scan has passed the place where the next report should have been. */
    void onNotFound() {
        onNotFoundThrough(latestReport, latestId);
    }

    private void onNotFoundThrough(long report, long streamId) {
        if (cursorClaimed && cursorId > group.catchUp.trimmedId()) {
            session.guard(() -> resumeAfter(sentReport, 0));
            return;
        }
        if (held == null || held.firstNumber() > report) {
            onLostThrough(report, streamId);
        } else if (held.firstNumber() == sentReport + 1) {
            session.guard(this::catchUp);
        } else {
            onLostThrough(held.firstNumber() - 1, held.first().id() - 1);
        }
    }

    private void onLostThrough(long report, long streamId) {
        // The oldest reports are trimmed while a snapshot is read. That only widens the gap that it stands for.
        boolean sameGap = sentReport == beforeKept.lastReport() && report <= snapshotReport;
        beforeKept = new Point(0, report, streamId);
        if (sameGap) {
            session.guard(() -> resumeAfter(report, streamId));
        } else {
            session.guard(this::sendSnapshot);
        }
    }

    private void sendSnapshot() {
        if (!closed) {
            port.send(new TraderMessage.ReportsLost(sentReport));
            beginSnapshot();
        }
    }

    /**
     * Where reports go on after a snapshot that was begun at this point. What was lost before the logon must not cost the
     * requests since then their reports, so those are sent although the snapshot includes them. The same holds for the requests
     * since an earlier connection's snapshot.
     */
    Point resumptionAfter(Point snapshot) {
        if (port.replaysAllThatIsKept()) {
            snapshotReport = sentReport < beforeKept.lastReport() ? snapshot.lastReport() : 0;
            return beforeKept;
        }
        Point earlier = port.unfinishedSnapshot();
        if (sentReport < earlier.lastReport() && snapshot.lastRequest() > earlier.lastRequest()) {
            return earlier;
        }
        return sentReport < logon.lastReport() && snapshot.lastRequest() > logon.lastRequest() ? logon : snapshot;
    }

    void whenDrained(Runnable next) {
        outflow.whenDrained(next);
    }

    private boolean offer(ReportReader report) {
        if (session.isKeyInDoubt()) {
            fallBehind(report);
            session.when(() -> !session.isKeyInDoubt(), this::catchUp);
            return false;
        }
        if (port.queuedBytes() > Sessions.LEAST_QUEUED_BYTES && outflow.isFull()) {
            fallBehind(report);
            whenDrained(this::catchUp);
            return false;
        }
        if (port.namesSymbols() && !group.listings.canShow(report.decode())) {
            fallBehind(report);
            group.listings.lookUp(report.decode(), () -> whenDrained(this::catchUp));
            return false;
        }
        sentReport++;
        if (held != null) {
            held.dropThrough(sentReport);
        }
        if (report.isLate()) {
            port.sendLateReport(report.id(), report.bytes());
        } else {
            port.sendReport(report.id(), report.bytes());
        }
        return true;
    }

    private void fallBehind(ReportReader next) {
        live = false;
        cursorId = next.id() - 1;
    }

    private void goLiveIfLevel() {
        live = sentReport >= latestReport;
        if (live) {
            stopHolding();
        }
    }

    private void catchUp() {
        while (held != null && held.firstNumber() == sentReport + 1) {
            if (!offerFromBehind(held.first())) {
                return;
            }
        }
        goLiveIfLevel();
        if (Eras.hasLeapt(sentReport, latestReport) && !port.replaysAllThatIsKept()) {
            // Before a leap, the same numbers may stand for other reports than the trader has had. Later, so that the
            // port has answered the logon.
            session.later(0, this::sendSnapshot);
        } else if (!live) {
            group.catchUp.add(this);
        }
    }
}
