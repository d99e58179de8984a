package io.kestrel.gateway.session;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.submit.Pausable;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TraderMessage;
import java.util.List;

/** What a session needs of a wire format. No call may close the session. */
public interface TraderPort extends Pausable {
    /** What the cursor of a logon stands for, given the account's latest. A format may have shortened its numbers. */
    default ReportCursor resolve(ReportCursor given, ReportCursor latest) {
        return given;
    }

    /**
     * The account's older connections are fenced, and requests may be submitted. Reports wait for
     * {@link Session#sendReportsAfter}.
     *
     * @param asked where the logon asked them to start
     */
    void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked);

    /** After {@link #onLoggedOn}, whether the trader has been told. A format may have more to learn first. */
    default boolean hasAnsweredLogon() {
        return true;
    }

    /**
     * Sends a report.
     *
     * @param streamId the trader now has all of its reports through this ID
     * @param report one encoded {@link Report}, valid only during this call
     */
    void sendReport(long streamId, Reader report);

    /** The same for an execution from a backlog, which need not hold up other traders' answers. */
    default void sendLateReport(long streamId, Reader report) {
        sendReport(streamId, report);
    }

    /** Whether the logon is one of many to a shared account, and so ousts nobody. */
    default boolean sharesAccount() {
        return false;
    }

    /** Whether it needs {@link Session#listings} to hold what a report names. */
    default boolean namesSymbols() {
        return false;
    }

    /** Sends a notice of lost reports or a part of a snapshot. */
    void send(TraderMessage message);

    /** Whether the snapshot after lost reports is followed by those that are still kept, although it includes their effects. */
    default boolean replaysAllThatIsKept() {
        return false;
    }

    /** Whether the format keeps each request until it is answered, and so needs {@link #onPending}. */
    default boolean tracksRequests() {
        return false;
    }

    /**
     * Comes before a snapshot's last part, any number of times. Between them, the calls name all requests that are unanswered after
     * the account's report {@code lastReport}, and the amends of open orders that have no result by then.
     */
    default void onPending(List<Long> requests, long lastReport) {}

    /** Where reports were to go on after the latest snapshot, if the format keeps that over connections. */
    default Point unfinishedSnapshot() {
        return Point.START;
    }

    /** Tells the trader why, and closes the connection. It is the last call. */
    void close(TraderMessage.Closed closed);

    /** Follows the close of a session whose work threw. A simulated link throws it again, so that no test passes over it. */
    default void onFault(RuntimeException fault) {}

    /** Bytes that are on their way to the trader. */
    long queuedBytes();

    /** Those of them that wait for the trader to read. A port may overstate {@link #queuedBytes} to hold reports back. */
    default long unreadBytes() {
        return queuedBytes();
    }

    /** All that the trader is known not to have read, wherever it waits. A fall shows that it reads. It may cost a system call. */
    default long outstandingBytes() {
        return queuedBytes();
    }

    /** Whether the trader's word that it has read may be among messages that this side has yet to take. */
    default boolean mayHoldConfirmation() {
        return false;
    }
}
