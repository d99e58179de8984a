package io.kestrel.oms;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply.Balance;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.util.List;
import java.util.function.Supplier;

/** One account's trader for tests. It numbers its requests, and each method that sends one returns the number. */
public final class TradingDesk {
    private final TestOms oms;
    private final int account;
    private long session;
    private long lastRequest;
    private int transfers;

    public TradingDesk(TestOms oms, int account) {
        this.oms = oms;
        this.account = account;
    }

    public TradingDesk deposit(int asset, long amount) {
        oms.apply(new OmsChange.Transfer(
                account + "-" + transfers++, List.of(new OmsChange.Movement(account, asset, amount))));
        return this;
    }

    public TradingDesk logIn(int options) {
        long token = ++session;
        oms.submit(batch -> Submission.login(batch, account, token, 1, 1, options));
        return this;
    }

    public void disconnect() {
        oms.submit(batch -> Submission.disconnect(batch, account, session));
    }

    public long buy(int instrument, long price, long quantity) {
        return send(order(instrument, true, price, quantity));
    }

    public long sell(int instrument, long price, long quantity) {
        return send(order(instrument, false, price, quantity));
    }

    /** Of an order on instrument 1, like {@link #reduce} and {@link #cancel}. */
    public long amend(long target, long price, long total) {
        return send(change(Action.AMEND, target, price, total));
    }

    public long reduce(long target, long lots) {
        return send(change(Action.REDUCE, target, 0, lots));
    }

    public long cancel(long target) {
        return send(change(Action.CANCEL, target, 0, 0));
    }

    public long cancelAll(int instrument) {
        return send(Requests.of(account, 0, Action.CANCEL_ALL, instrument, 0));
    }

    public Request order(int instrument, boolean buy, long price, long quantity) {
        Request request = Requests.sell(account, 0, price, quantity);
        request.instrument = instrument;
        request.buy = buy;
        return request;
    }

    public Request change(Action action, long target, long price, long quantity) {
        Request request = Requests.of(account, 0, action, 1, target);
        request.price = price;
        request.quantity = quantity;
        return request;
    }

    public long send(Request request) {
        return send(1, () -> request);
    }

    /** Sends a request under the number of the last. */
    public void resend(Request request) {
        lastRequest--;
        send(request);
    }

    /** Sends one batch, and returns its last number. */
    public long send(int count, Supplier<Request> requests) {
        oms.submit(batch -> {
            for (int sent = 0; sent < count; sent++) {
                Request request = requests.get();
                request.number = ++lastRequest;
                Submission.request(batch, session, request);
            }
        });
        return lastRequest;
    }

    /** Sends one batch, all of which is shed. */
    public void shed(List<Request> requests) {
        Writer run = new Writer();
        for (Request request : requests) {
            request.number = ++lastRequest;
            Submission.request(run, session, request);
        }
        oms.submit(batch -> {
            Submission.shed(batch, run.length());
            batch.bytes(run.view());
        });
    }

    /** This account's among the group's reports since they were last read, which drops the others'. */
    public List<Report> reports(Report.Kind... kinds) {
        return oms.reports().stream()
                .filter(report -> report.account == account && List.of(kinds).contains(report.kind))
                .toList();
    }

    public List<Outcome> refusals() {
        return reports(Report.Kind.REFUSED).stream()
                .map(report -> report.outcome)
                .toList();
    }

    public List<Long> openOrders() {
        return oms.openOrders(account, 0).stream().map(order -> order.request()).toList();
    }

    public Balance balance(int asset) {
        return oms.balances(OmsCall.GetBalances.of(account)).stream()
                .filter(balance -> balance.asset() == asset)
                .findFirst()
                .orElseThrow();
    }
}
