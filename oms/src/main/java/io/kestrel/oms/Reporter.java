package io.kestrel.oms;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Report.Kind;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;

/** Writes the reports stream, and numbers each account's reports. */
final class Reporter {
    private final Accounts accounts;
    private final OpenOrders orders;

    private final Outbox outbox;
    private final Report report = new Report();

    Reporter(OmsState state, Outbox outbox) {
        accounts = state.accounts;
        orders = state.orders;

        this.outbox = outbox;
    }

    long lastId() {
        return outbox.lastId();
    }

    void accepted(int account, int slot, long request, int group, long sequence) {
        start(Kind.ACCEPTED, account, slot, request);
        report.group = group;
        report.sequence = sequence;

        send();
    }

    void refused(int slot, Request request, Outcome outcome) {
        start(Kind.REFUSED, request.account, slot, request.number);
        report.outcome = outcome;

        send();
    }

    /** Called once the order has counted the fill, but before the lots are taken off. */
    void filled(int account, int order, Result fill, boolean maker) {
        startExecution(Kind.FILL, account, order, fill.quantity);
        report.price = fill.price;
        report.maker = maker;
        send();
    }

    /** Called before the lots are taken off.  */
    void released(int order, Result result, long cause) {
        startExecution(
                result.kind == Result.Kind.CANCELLED ? Kind.CANCELLED : Kind.REDUCED,
                result.account,
                order,
                result.quantity);
        report.cause = cause;

        send();
    }

    void missed(int slot, Result result) {
        start(Kind.MISSED, result.account, slot, result.request);
        report.instrument = result.instrument;

        send();
    }

    void resent(int slot, Request request, long answer) {
        start(Kind.RESENT, request.account, slot, request.number);
        report.session = accounts.get(slot, Accounts.SESSION);
        report.outcome = ResendWindows.outcome(answer);
        report.group = ResendWindows.group(answer);
        report.sequence = ResendWindows.sequence(answer);
        send();
    }

    void misnumbered(int slot, Request request, Outcome error) {
        start(Kind.MISNUMBERED, request.account, slot, request.number);
        report.session = accounts.get(slot, Accounts.SESSION);
        report.outcome = error;
        report.lastRequest = accounts.get(slot, Accounts.LAST_REQUEST);
        send();
    }

    void loggedIn(int account, int slot) {
        start(Kind.LOGGED_IN, account, slot, 0);
        report.token = accounts.detail(slot, Accounts.TOKEN);
        report.session = accounts.get(slot, Accounts.SESSION);
        report.lastRequest = accounts.get(slot, Accounts.LAST_REQUEST);
        report.lastReport = accounts.get(slot, Accounts.LAST_REPORT);
        send();
    }

    /** Refuses a login, or ends the session that it started. */
    void shutOut(Kind kind, int account, long token, Outcome cause) {
        start(kind, account, Pool.NONE, 0);
        report.token = token;
        report.outcome = cause;
        send();
    }

    private void startExecution(Kind kind, int account, int order, long lots) {
        start(kind, account, orders.slot(order), 0);
        orders.describe(order, report);
        report.quantity = lots;
        report.open -= lots;
    }

    private void start(Kind kind, int account, int slot, long request) {
        report.kind = kind;
        report.account = account;
        report.request = request;

        if (kind.isNumbered()) {
            report.number = accounts.nextReport(slot);
        }
    }

    private void send() {
        report.write(outbox.begin());
        outbox.end();
    }
}
