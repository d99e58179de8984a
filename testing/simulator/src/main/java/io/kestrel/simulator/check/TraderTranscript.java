package io.kestrel.simulator.check;

import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TradeId;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.check.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What one account's trader has sent and received. It outlives the trader's process, as a trader's own log would. */
public final class TraderTranscript {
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
                            : report.kind == Report.Kind.FILL
                                    ? report.tradeId() + fee(report.fee, report.feeAsset)
                                    : "");
        }

        private static String fee(long units, int asset) {
            return units == 0 ? "" : " for " + units + " of asset " + asset;
        }

        /** For the taker's order, or the maker's. */
        static Execution of(Result result, boolean maker, TradeId id) {
            long request = maker ? result.makerRequest : result.request;
            boolean amended = result.kind == Result.Kind.AMENDED;
            return new Execution(
                    Report.Kind.valueOf(result.kind.name()),
                    result.instrument,
                    request,
                    result.price,
                    result.quantity,
                    result.timeMs,
                    amended ? result.open + " open" : result.kind == Result.Kind.FILL ? id + fee(result, maker) : "");
        }

        private static String fee(Result fill, boolean maker) {
            SimInstrument market = SimInstrument.of(fill.instrument);
            long units = maker ? market.makerFee(fill) : market.takerFee(fill);
            return fee(units, market.assetOf(fill.takerBuys != (maker && units > 0)));
        }
    }

    private final int account;
    private final List<Request> requests = new ArrayList<>();
    private final Map<Long, Answer> answers = new HashMap<>();
    private final Set<Long> reportedAnswers = new HashSet<>();
    private final List<Execution> executions = new ArrayList<>();
    private final List<TradeId> busts = new ArrayList<>();
    private final Map<Long, DirectBuffer> reports = new HashMap<>();
    private long lastReport;
    private boolean lostReports;
    private boolean cancelsOnDisconnect;
    private final Map<Long, Long> latestDeadlinesMs = new HashMap<>();

    /** Each pair that it has been given, with the last request that it had made when the pair was certainly replaced. */
    private final Map<FeeRates, Long> ratesUntil = new HashMap<>(Map.of(FeeRates.NONE, Long.MAX_VALUE));

    public TraderTranscript(int account) {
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

    /** Each session that sends a request gives it a deadline of its own. This one is no later than that true time. */
    public void giveDeadline(long request, long latestMs) {
        latestDeadlinesMs.merge(request, latestMs, Math::max);
    }

    /** Zero if it never had one. */
    long latestDeadlineMs(long request) {
        return latestDeadlinesMs.getOrDefault(request, 0L);
    }

    /** Its orders may have these rates from now on. */
    public void mayPay(FeeRates rates) {
        ratesUntil.put(rates, Long.MAX_VALUE);
    }

    /** The requests that it has yet to make must have them. */
    public void mustPay(FeeRates rates) {
        ratesUntil.replaceAll((other, until) -> other.equals(rates) ? until : Math.min(until, lastRequest()));
    }

    boolean mayHavePaid(Request order) {
        return order.number <= ratesUntil.getOrDefault(new FeeRates(order.makerRate, order.takerRate), 0L);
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

    /** Its answer must say the same, whenever that comes. */
    public void onAcceptedEarly(TraderMessage.AcceptedEarly early) {
        Answer answer = new Answer(Outcome.ACCEPTED, early.group(), early.sequence());
        Answer earlier = answers.put(early.request(), answer);
        if (earlier != null && !earlier.equals(answer)) {
            throw new Violation(Rule.EXACTLY_ONCE, "after " + earlier + " came: " + early);
        }
    }

    public void onReport(Report report) {
        if (report.account != account || report.number != lastReport + 1) {
            throw new Violation(
                    Rule.EXACTLY_ONCE, "after report " + lastReport + " of " + account + " came: " + report);
        }
        lastReport++;
        compare(report);
        if (report.kind == Report.Kind.ACCEPTED || report.kind == Report.Kind.REFUSED) {
            onAnswer(report);
            if (!reportedAnswers.add(report.request)) {
                throw new Violation(Rule.EXACTLY_ONCE, "a request took effect again: " + report);
            }
        } else if (report.kind == Report.Kind.BUSTED) {
            busts.add(report.tradeId());
        } else if (lostReports || reportedAnswers.contains(report.request)) {
            executions.add(Execution.of(report));
        } else {
            throw new Violation(Rule.EXACTLY_ONCE, "before its request's answer came: " + report);
        }
    }

    /** A number has one content, for the trader and every watcher. */
    public void compare(Report report) {
        Writer bytes = new Writer();
        report.write(bytes);
        DirectBuffer content = Writer.copyOf(bytes.view());
        if (!reports.computeIfAbsent(report.number, first -> content).equals(content)) {
            throw new Violation(Rule.EXACTLY_ONCE, "another session was told otherwise than: " + report);
        }
    }

    List<TradeId> busts() {
        return busts;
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
