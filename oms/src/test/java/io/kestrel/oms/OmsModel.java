package io.kestrel.oms;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.Balance;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Report.Kind;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TradingState;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One order-management group in the plainest form: maps, unbounded numbers, and nothing forgotten. */
final class OmsModel {
    private static final BigInteger MAX_LONG = BigInteger.valueOf(Long.MAX_VALUE);

    /** A request that used up a number, and the order that it entered. */
    private static final class Entry {
        final Request request;

        Outcome outcome = Outcome.ACCEPTED;
        int group;
        long sequence;
        long open;
        long filled;
        BigInteger improvement = BigInteger.ZERO;

        Entry(Request request) {
            this.request = request;
        }

        int asset() {
            return request.buy ? 0 : request.instrument;
        }

        BigInteger frozen() {
            return BigInteger.valueOf(open).multiply(BigInteger.valueOf(request.buy ? request.price : 1));
        }
    }

    private static final class Account {
        final List<Entry> entries = new ArrayList<>();
        /** Available and frozen together. */
        final Map<Integer, Long> owned = new TreeMap<>();

        long reports;
        long sessions;
        long token;
        boolean live;
        int options;
        boolean stopped;
    }

    private record Place(int group, long sequence) {}

    final Map<Integer, TradingState> states = new HashMap<>();
    final List<String> trades = new ArrayList<>();
    private final Exchange exchange;
    private final int group;
    private final Map<Integer, Account> accounts = new TreeMap<>();
    private final Map<Integer, Deque<Entry>> waiting = new HashMap<>();
    private final Map<Place, Entry> sequenced = new HashMap<>();
    private final List<Report> reports = new ArrayList<>();

    OmsModel(Exchange exchange, int group) {
        this.exchange = exchange;
        this.group = group;
    }

    /** The reports since the last call. */
    List<Report> reports() {
        List<Report> taken = List.copyOf(reports);
        reports.clear();
        return taken;
    }

    long lastRequest(int account) {
        return account(account).entries.size();
    }

    long session(int account) {
        return account(account).sessions;
    }

    Request request(int account, long number) {
        return entry(account, number).request;
    }

    /** Returns whether the funds could be moved. */
    boolean move(int id, int asset, long amount) {
        if (amount < 0 && (account(id).stopped || available(id, asset) < -amount)) {
            return false;
        }
        account(id).owned.merge(asset, amount, Math::addExact);
        return true;
    }

    void stop(int id, boolean stopped, boolean cancelOrders) {
        account(id).stopped = stopped;
        if (cancelOrders) {
            openOrders(id).stream()
                    .map(OmsReply.Order::instrument)
                    .distinct()
                    .forEach(instrument -> send(new Entry(Requests.of(id, 0, Action.CANCEL_ALL, instrument, 0))));
        }
    }

    /** Logs in with a token above all earlier ones of the same client, and returns it. */
    long login(int id, int options) {
        Account account = account(id);
        account.live = true;
        account.options = options;
        Report report = report(Kind.LOGGED_IN, id, 0);
        report.session = ++account.sessions;
        report.lastRequest = lastRequest(id);
        report.lastReport = account.reports;
        return ++account.token;
    }

    long disconnect(int id) {
        Account account = account(id);
        stop(id, account.stopped, account.live && (account.options & Submission.CANCEL_ON_DISCONNECT) != 0);
        account.live = false;
        return account.token;
    }

    void onRequest(long session, Request request) {
        Account account = account(request.account);
        long last = lastRequest(request.account);
        if (!account.live || session != account.sessions) {
            return;
        }
        if (request.number == last + 1) {
            take(account, request);
        } else if (request.number > last) {
            misnumbered(request, Outcome.SKIPS_AHEAD);
        } else if (request.number < 1 || last - request.number >= Report.RESEND_WINDOW) {
            misnumbered(request, Outcome.TOO_OLD);
        } else if (!Requests.describe(request).equals(Requests.describe(request(request.account, request.number)))) {
            misnumbered(request, Outcome.OTHER_CONTENT);
        } else {
            Entry first = entry(request.account, request.number);
            if (first.outcome != Outcome.ACCEPTED || first.sequence != 0) {
                answer(Kind.RESENT, first);
            }
        }
    }

    private void take(Account account, Request request) {
        Entry entry = new Entry(request);
        entry.open = request.entersOrder() ? request.quantity : 0;
        entry.outcome = judge(account, entry);
        account.entries.add(entry);
        if (entry.outcome == Outcome.ACCEPTED) {
            send(entry);
        } else {
            entry.open = 0;
            answer(Kind.REFUSED, entry);
        }
    }

    private Outcome judge(Account account, Entry entry) {
        Request request = entry.request;
        List<TradingState> applying = List.of(
                states.getOrDefault(0, TradingState.OPEN), states.getOrDefault(request.instrument, TradingState.OPEN));
        if (request.instrument < 1 || request.instrument > Exchange.INSTRUMENTS) {
            return Outcome.UNKNOWN_INSTRUMENT;
        } else if (request.entersOrder() && request.price < 1) {
            return Outcome.INVALID_PRICE;
        } else if ((request.entersOrder() || request.action == Action.REDUCE) && request.quantity < 1) {
            return Outcome.INVALID_QUANTITY;
        } else if (applying.contains(TradingState.HALTED)) {
            return Outcome.HALTED;
        } else if (!request.entersOrder()) {
            return Outcome.ACCEPTED;
        } else if (applying.contains(TradingState.CANCEL_ONLY)) {
            return Outcome.CANCEL_ONLY;
        } else if (account.stopped) {
            return Outcome.ACCOUNT_STOPPED;
        }
        boolean funded = entry.frozen().compareTo(BigInteger.valueOf(available(request.account, entry.asset()))) <= 0;
        return funded ? Outcome.ACCEPTED : Outcome.INSUFFICIENT_FUNDS;
    }

    private void send(Entry entry) {
        waiting.computeIfAbsent(exchange.matchingGroupOf(entry.request.instrument), unused -> new ArrayDeque<>())
                .add(entry);
    }

    void onReceipt(int matchingGroup, Receipt receipt) {
        for (int at = 0; receipt.omsGroup() == group && at < receipt.count(); at++) {
            Entry entry = requireNonNull(waiting.get(matchingGroup)).remove();
            entry.group = matchingGroup;
            entry.sequence = receipt.firstSequence() + at;
            sequenced.put(new Place(matchingGroup, entry.sequence), entry);
            if (entry.request.number != 0) {
                answer(Kind.ACCEPTED, entry);
            }
        }
    }

    void onResult(int matchingGroup, long id, Result result) {
        if (result.kind == Result.Kind.FILL) {
            if (owns(result.account)) {
                fill(entry(result.account, result.request), result, false);
                int buyer = result.takerBuys ? result.account : result.makerAccount;
                int seller = result.takerBuys ? result.makerAccount : result.account;
                trades.add(List.of(matchingGroup, id, result.instrument, buyer, seller, result.price, result.quantity)
                        .toString());
            }
            if (owns(result.makerAccount)) {
                fill(entry(result.makerAccount, result.makerRequest), result, true);
            }
        } else if (owns(result.account)) {
            Entry order = entry(result.account, result.request);
            Entry cause = requireNonNull(sequenced.get(new Place(matchingGroup, result.sequence)));
            Report report;
            if (result.kind == Result.Kind.MISSED) {
                order.open = 0;
                report = report(Kind.MISSED, result.account, result.request);
                report.instrument = result.instrument;
            } else {
                report = execute(Kind.valueOf(result.kind.name()), order, result.quantity);
                report.cause = cause.request.number;
            }
        }
    }

    private void fill(Entry order, Result fill, boolean maker) {
        long lots = order.request.buy ? fill.quantity : -fill.quantity;
        Map<Integer, Long> owned = account(order.request.account).owned;
        owned.merge(fill.instrument, lots, Math::addExact);
        owned.merge(0, Math.multiplyExact(-lots, fill.price), Math::addExact);
        order.filled += fill.quantity;
        order.improvement =
                order.improvement.add(BigInteger.valueOf(Math.multiplyExact(order.request.price - fill.price, lots)));
        Report report = execute(Kind.FILL, order, fill.quantity);
        report.price = fill.price;
        report.maker = maker;
    }

    private Report execute(Kind kind, Entry order, long lots) {
        assertThat(order.sequence).as("an order is answered before it executes").isPositive();
        order.open -= lots;
        Report report = report(kind, order.request.account, order.request.number);
        report.instrument = order.request.instrument;
        report.buy = order.request.buy;
        report.orderPrice = order.request.price;
        report.quantity = lots;
        report.open = order.open;
        report.filled = order.filled;
        report.improvement = order.improvement.min(MAX_LONG).longValue();
        return report;
    }

    List<Balance> balances() {
        List<Balance> balances = new ArrayList<>();
        accounts.forEach((id, account) -> account.owned.forEach((asset, owned) ->
                balances.add(new Balance(id, asset, available(id, asset), owned - available(id, asset)))));
        return balances;
    }

    List<OmsReply.Order> openOrders(int account) {
        return account(account).entries.stream()
                .filter(entry -> entry.open > 0)
                .map(entry -> new OmsReply.Order(
                        entry.request.number,
                        entry.request.instrument,
                        entry.request.buy,
                        entry.request.price,
                        entry.open,
                        entry.filled,
                        entry.improvement.min(MAX_LONG).longValue()))
                .toList();
    }

    private long available(int id, int asset) {
        long available = account(id).owned.getOrDefault(asset, 0L);
        for (Entry entry : account(id).entries) {
            available -=
                    entry.open > 0 && entry.asset() == asset ? entry.frozen().longValueExact() : 0;
        }
        return available;
    }

    private void misnumbered(Request request, Outcome error) {
        Report report = report(Kind.MISNUMBERED, request.account, request.number);
        report.outcome = error;
        report.lastRequest = lastRequest(request.account);
    }

    private void answer(Kind kind, Entry entry) {
        Report report = report(kind, entry.request.account, entry.request.number);
        report.outcome = entry.outcome;
        report.group = entry.group;
        report.sequence = entry.sequence;
    }

    private Report report(Kind kind, int account, long request) {
        Report report = new Report();
        report.kind = kind;
        report.account = account;
        report.request = request;
        report.number = kind.isNumbered() ? ++account(account).reports : 0;
        reports.add(report);
        return report;
    }

    private boolean owns(int account) {
        return exchange.groupOf(account).group == group;
    }

    private Entry entry(int account, long number) {
        return account(account).entries.get((int) number - 1);
    }

    private Account account(int id) {
        return accounts.computeIfAbsent(id, unused -> new Account());
    }
}
