package io.kestrel.simulator.check;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TradeId;
import io.kestrel.simulator.check.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one account's trader has sent and received. It outlives the trader's process, as a trader's own log would. */
public final class AccountRecord {
    record Answer(Outcome outcome, int group, long sequence) {}

    /** One change to an order, or a miss, in the terms that reports and results share. */
    record Execution(
            Report.Kind kind, int instrument, long request, long price, long quantity, long timeMs, String detail) {
        static Execution of(Report report) {
            boolean amended = report.kind == Report.Kind.AMENDED;
            return new Execution(
                    report.kind,
                    report.instrument,
                    report.request,
                    amended ? report.orderPrice : report.price,
                    report.quantity,
                    report.timeMs,
                    amended
                            ? report.open + " open"
                            : report.kind == Report.Kind.FILL ? report.tradeId().toString() : "");
        }

        /** {@code request} is the taker's or the maker's. */
        static Execution of(Result result, long request, TradeId id) {
            boolean amended = result.kind == Result.Kind.AMENDED;
            return new Execution(
                    Report.Kind.valueOf(result.kind.name()),
                    result.instrument,
                    request,
                    result.price,
                    result.quantity,
                    result.timeMs,
                    amended ? result.open + " open" : result.kind == Result.Kind.FILL ? id.toString() : "");
        }
    }

    private final int account;
    private final List<Request> requests = new ArrayList<>();
    private final Map<Long, Answer> answers = new HashMap<>();
    private final Set<Long> reportedAnswers = new HashSet<>();
    private final List<Execution> executions = new ArrayList<>();
    private long lastReport;
    private boolean lostReports;
    private boolean cancelsOnDisconnect;

    public AccountRecord(int account) {
        this.account = account;
    }

    public int account() {
        return account;
    }

    /** For all of its sessions. Call it before the first. */
    public void askForCancelOnDisconnect() {
        cancelsOnDisconnect = true;
    }

    public boolean cancelsOnDisconnect() {
        return cancelsOnDisconnect;
    }

    public long lastRequest() {
        return requests.size();
    }

    public long lastReport() {
        return lastReport;
    }

    public Request request(long number) {
        return requests.get((int) number - 1);
    }

    /** Gives a request the account's next number. */
    public void add(Request request) {
        request.account = account;
        request.number = lastRequest() + 1;
        requests.add(request);
    }

    /** Takes the answer to a first send or a resend, which must all agree. */
    public void onAnswer(Report report) {
        if (report.outcome == Outcome.TOO_OLD && report.request + Report.RESEND_WINDOW <= lastRequest()) {
            return;
        }
        if (report.kind == Report.Kind.MISNUMBERED) {
            throw new Violation(Rule.EXACTLY_ONCE, "a well-numbered request got: " + report);
        }
        Answer answer = new Answer(report.outcome, report.group, report.sequence);
        Answer earlier = answers.put(report.request, answer);
        if (earlier != null && !earlier.equals(answer)) {
            throw new Violation(Rule.EXACTLY_ONCE, "after " + earlier + " came: " + report);
        }
    }

    public void onReport(Report report) {
        if (report.account != account || report.number != lastReport + 1) {
            throw new Violation(
                    Rule.EXACTLY_ONCE, "after report " + lastReport + " of " + account + " came: " + report);
        }
        lastReport++;
        if (report.kind == Report.Kind.ACCEPTED || report.kind == Report.Kind.REFUSED) {
            onAnswer(report);
            if (!reportedAnswers.add(report.request)) {
                throw new Violation(Rule.EXACTLY_ONCE, "a request took effect again: " + report);
            }
        } else if (lostReports || reportedAnswers.contains(report.request)) {
            executions.add(Execution.of(report));
        } else {
            throw new Violation(Rule.EXACTLY_ONCE, "before its request's answer came: " + report);
        }
    }

    /** The trader was told that reports had expired, and got a snapshot as of this one. */
    public void onReportsLostThrough(long report) {
        lostReports = true;
        lastReport = report;
    }

    boolean lostReports() {
        return lostReports;
    }

    @Nullable
    Answer answer(long request) {
        return answers.get(request);
    }

    List<Execution> executions() {
        return executions;
    }
}
