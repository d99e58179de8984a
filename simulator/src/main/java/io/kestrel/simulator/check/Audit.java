package io.kestrel.simulator.check;

import io.kestrel.matching.ReferenceMatcher;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.simulator.check.AccountRecord.Answer;
import io.kestrel.simulator.check.AccountRecord.Execution;
import io.kestrel.simulator.check.Violation.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The check of a drained exchange. It replays the traders' own copies of their requests through the reference matcher,
 * in the order that the receipts give, and derives from that every answer, result, trade, report and balance.
 */
public final class Audit {
    private record RequestId(int account, long number) {}

    private final Wiretap wiretap;
    private final List<AccountRecord> accounts;
    private final int omsGroups;
    private final Funds funds = new Funds();
    private final Map<RequestId, Answer> accepted = new HashMap<>();
    private final Map<Integer, List<Execution>> executionsByAccount = new HashMap<>();

    /** Account a is at index a - 1, and belongs to order-management group (a - 1) % omsGroups + 1. */
    public Audit(Wiretap wiretap, List<AccountRecord> accounts, int omsGroups) {
        this.wiretap = wiretap;
        this.accounts = accounts;
        this.omsGroups = omsGroups;
    }

    public void check(int matchingGroups, List<OmsChange.Movement> deposits, List<OmsReply.Balance> balances) {
        deposits.forEach(deposit -> funds.deposit(deposit.account(), deposit.asset(), deposit.amount()));
        for (int group = 1; group <= matchingGroups; group++) {
            List<Result> results = replay(group);
            Violation.requireEqual(
                    Rule.ACCEPTED_ORDERS_SURVIVE,
                    Streams.results(group),
                    wiretap.stream(Streams.results(group)).decode(in -> fields(new Result().read(in))),
                    results.stream().map(Audit::fields).toList());
            checkTrades(group, results);
            results.forEach(this::expectReports);
        }
        for (AccountRecord account : accounts) {
            checkAnswers(account);
            checkExecutions(account);
        }
        Violation.requireEqual(Rule.FUNDS, "balances", Funds.comparable(balances), funds.balances());
        if (balances.stream().anyMatch(balance -> balance.available() < 0)) {
            throw new Violation(Rule.FUNDS, "an account is overdrawn: " + balances);
        }
    }

    private List<Result> replay(int group) {
        ReferenceMatcher matcher = new ReferenceMatcher();
        List<Result> results = new ArrayList<>();
        List<Request> input = inputOf(group);
        long sequence = 0;
        for (Request request : input) {
            RequestId id = new RequestId(request.account, request.number);
            if (accepted.put(id, new Answer(Outcome.ACCEPTED, group, ++sequence)) != null) {
                throw new Violation(Rule.EXACTLY_ONCE, id + " reached matching twice");
            }
            results.addAll(matcher.apply(sequence, request));
        }
        input.forEach(
                order -> funds.freezeFor(order, matcher.openQuantity(order.instrument, order.account, order.number)));
        return results;
    }

    private List<Request> inputOf(int group) {
        List<Receipt> receipts = new ArrayList<>();
        List<Queue<Request>> orders = new ArrayList<>();
        for (int oms = 1; oms <= omsGroups; oms++) {
            receipts.addAll(wiretap.stream(Streams.receipts(group, oms)).decode(Receipt.CODEC::read));
            orders.add(
                    new ArrayDeque<>(wiretap.stream(Streams.orders(oms, group)).decode(in -> new Request().read(in))));
        }
        List<Request> input = new ArrayList<>();
        receipts.sort(Comparator.comparingLong(Receipt::firstSequence));
        for (Receipt receipt : receipts) {
            Queue<Request> sent = orders.get(receipt.omsGroup() - 1);
            if (receipt.firstSequence() != input.size() + 1 || receipt.count() > sent.size()) {
                throw new Violation(Rule.EXACTLY_ONCE, receipt + " came after sequence " + input.size());
            }
            for (int i = 0; i < receipt.count(); i++) {
                Request order = sent.remove();
                input.add(accounts.get(order.account - 1).request(order.number));
            }
        }
        if (!orders.stream().allMatch(Queue::isEmpty)) {
            throw new Violation(Rule.ACCEPTED_ORDERS_SURVIVE, "funded orders never reached matching-" + group);
        }
        return input;
    }

    private void checkTrades(int group, List<Result> results) {
        for (int oms = 1; oms <= omsGroups; oms++) {
            List<List<Number>> expected = new ArrayList<>();
            for (int i = 0; i < results.size(); i++) {
                Result result = results.get(i);
                if (result.kind == Result.Kind.FILL && (result.account - 1) % omsGroups + 1 == oms) {
                    Trade trade = tradeOf(group, i + 1, result);
                    funds.settle(trade);
                    expected.add(fields(trade));
                }
            }
            List<List<Number>> actual = wiretap.stream(Streams.trades(oms)).decode(in -> new Trade().read(in)).stream()
                    .filter(trade -> trade.matchingGroup == group)
                    .map(Audit::fields)
                    .toList();
            Violation.requireEqual(Rule.EXACTLY_ONCE, Streams.trades(oms) + " of matching-" + group, actual, expected);
        }
    }

    private void expectReports(Result result) {
        Report.Kind kind = Report.Kind.valueOf(result.kind.name());
        executionsOf(result.account)
                .add(new Execution(kind, result.instrument, result.request, result.price, result.quantity));
        if (kind == Report.Kind.FILL) {
            executionsOf(result.makerAccount)
                    .add(new Execution(kind, result.instrument, result.makerRequest, result.price, result.quantity));
        }
    }

    private void checkAnswers(AccountRecord account) {
        for (long number = 1; number <= account.lastRequest(); number++) {
            RequestId id = new RequestId(account.account(), number);
            Answer told = account.answer(number);
            Answer truth = accepted.get(id);
            boolean right = told == null
                    ? account.lostReports()
                    : truth == null ? told.outcome() != Outcome.ACCEPTED : told.equals(truth);
            if (!right) {
                throw new Violation(Rule.ACCEPTED_ORDERS_SURVIVE, id + " got " + told + ", but matching has " + truth);
            }
        }
    }

    /** Order is defined only within an instrument, since instruments may be in different groups. */
    private void checkExecutions(AccountRecord account) {
        Comparator<Execution> byInstrument = Comparator.comparingInt(Execution::instrument);
        List<Execution> actual =
                account.executions().stream().sorted(byInstrument).toList();
        List<Execution> expected =
                executionsOf(account.account()).stream().sorted(byInstrument).toList();
        if (!account.lostReports() || !isSubsequence(actual, expected)) {
            Violation.requireEqual(Rule.EXACTLY_ONCE, "reports of account " + account.account(), actual, expected);
        }
    }

    private List<Execution> executionsOf(int account) {
        return executionsByAccount.computeIfAbsent(account, ignored -> new ArrayList<>());
    }

    private static boolean isSubsequence(List<Execution> part, List<Execution> whole) {
        int found = 0;
        for (Execution execution : whole) {
            found += found < part.size() && part.get(found).equals(execution) ? 1 : 0;
        }
        return found == part.size();
    }

    private static Trade tradeOf(int group, long resultId, Result fill) {
        Trade trade = new Trade();
        trade.matchingGroup = group;
        trade.resultId = resultId;
        trade.instrument = fill.instrument;
        trade.buyer = fill.takerBuys ? fill.account : fill.makerAccount;
        trade.seller = fill.takerBuys ? fill.makerAccount : fill.account;
        trade.price = fill.price;
        trade.quantity = fill.quantity;
        return trade;
    }

    private static List<Number> fields(Trade t) {
        return List.of(t.resultId, t.instrument, t.buyer, t.seller, t.price, t.quantity);
    }

    private static List<Object> fields(Result r) {
        return List.of(
                r.kind,
                r.sequence,
                r.instrument,
                r.account,
                r.request,
                r.takerBuys,
                r.makerAccount,
                r.makerRequest,
                r.price,
                r.quantity);
    }
}
