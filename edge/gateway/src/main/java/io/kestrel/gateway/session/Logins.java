package io.kestrel.gateway.session;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import java.util.HashMap;
import java.util.Map;

/**
 * The logins whose clients still wait for an answer. One that seems overtaken is submitted once more, since this gateway may
 * only have lagged. If it is refused again its client must come anew, which one that has gone does not.
 */
final class Logins {
    private record Attempt(int account, long token) {}

    private final Map<Attempt, Runnable> unanswered = new HashMap<>();

    void submit(int account, long token, Runnable login) {
        unanswered.put(new Attempt(account, token), login);
        login.run();
    }

    void forget(int account, long token) {
        unanswered.remove(new Attempt(account, token));
    }

    /** Whether the report has had a login submitted again, which its session need not hear. */
    boolean absorbs(ReportReader reader) {
        if (unanswered.isEmpty()) {
            return false;
        }
        Report report = reader.decode();
        if (report.kind == Report.Kind.LOGGED_IN) {
            forget(report.account, report.token);
        }
        boolean overtaken = report.kind == Report.Kind.LOGIN_REFUSED && report.outcome == Outcome.TOO_OLD;
        Runnable again = overtaken ? unanswered.remove(new Attempt(report.account, report.token)) : null;
        if (again != null) {
            again.run();
        }
        return again != null;
    }
}
