package io.kestrel.simulator.check;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.protocol.machine.Receipt;
import io.kestrel.reference.ReferenceMatcher;
import io.kestrel.simulator.check.TraderTranscript.Answer;
import io.kestrel.simulator.check.TraderTranscript.Execution;
import io.kestrel.simulator.check.Violation.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The check of a drained exchange. It replays the traders' own copies of their requests through the reference matcher,
 * in the order that the receipts give, and derives from that every answer, result, trade, report and balance.
 */
public final class FinalAudit {
    private record RequestId(int account, long number) {}

    /** A mass cancel goes once to each instrument, and with instrument 0 once to each group that it only waits for. */
    private record Part(int instrument, int awaitedGroup) {}

    /** What has one sequence in a matching group, with the time of its entry. A pull has no message. */
    private record Input(int omsGroup, @Nullable Forwarded message, long timeMs, SendersTimes.Sendings sendings) {}

    /** A message of an orders stream: a request or a directive. */
    private record Forwarded(
            @Nullable Request request,
            boolean marked,
            @Nullable Directive directive) {
        static Forwarded read(Reader in) {
            if (Directive.isOne(in)) {
                return new Forwarded(null, false, Directive.CODEC.read(in));
            }
            Reader head = new Reader().wrap(in.buffer(), in.position(), in.remaining());
            new Request().readPrefix(head);
            boolean marked = (head.u8() & Directive.PROTECTED) != 0;
            return new Forwarded(new Request().read(in), marked, null);
        }
    }

    private record Told(Receipt receipt, @Nullable Notice notice) {
        static Told read(Reader in) {
            Receipt receipt = Receipt.read(in);
            return new Told(receipt, receipt.count() == 0 ? Notice.CODEC.read(in) : null);
        }
    }

    /** No simulated exchange is restored from a backup. */
    private static final int GENERATION = 1;

    private final Wiretap wiretap;
    private final List<TraderTranscript> accounts;
    private final int omsGroups;
    private final ExpectedFunds funds = new ExpectedFunds();
    private final List<ReferenceMatcher> matchers = new ArrayList<>();
    private final Map<RequestId, Map<Part, Answer>> accepted = new HashMap<>();
    private final Map<TradeId, Trade> trades = new HashMap<>();
    private final Map<Integer, Long> oldestOpen = new HashMap<>();
    private final Map<Integer, List<Execution>> executionsByAccount = new HashMap<>();

    /** Account a is at index a - 1, and belongs to order-management group (a - 1) % omsGroups + 1. */
    public FinalAudit(Wiretap wiretap, List<TraderTranscript> accounts, int omsGroups) {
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
                    results.stream().map(FinalAudit::fields).toList());
            checkTrades(group, results);
            for (int i = 0; i < results.size(); i++) {
                expectReports(results.get(i), new TradeId(GENERATION, group, i + 1));
            }
        }
        for (TraderTranscript account : accounts) {
            checkAnswers(account);
            checkExecutions(account);
        }
        checkBusts();
        Violation.requireEqual(Rule.FUNDS, "balances", ExpectedFunds.comparable(balances), funds.balances());
        if (balances.stream().anyMatch(balance -> balance.available() < 0)) {
            throw new Violation(Rule.FUNDS, "an account is overdrawn: " + balances);
        }
        for (int oms = 1; oms <= omsGroups; oms++) {
            new RebuiltBalances(wiretap, oms, omsGroups).check(deposits, balances);
        }
    }

    /** After {@link #check}: the state that the reference matcher has reached for an instrument. */
    public TradingState stateOf(Instrument instrument) {
        ReferenceMatcher matcher = matchers.get(instrument.matchingGroup() - 1);
        return matcher.state(instrument.id());
    }

    /** The same for the venue, in its strictest group. */
    public TradingState venueState() {
        return matchers.stream().map(matcher -> matcher.state(0)).reduce(TradingState.OPEN, TradingState::stricter);
    }

    private List<Result> replay(int group) {
        ReferenceMatcher matcher = new ReferenceMatcher();
        matchers.add(matcher);
        List<Result> results = new ArrayList<>();
        List<Request> requests = new ArrayList<>();
        List<Result> actual = wiretap.stream(Streams.results(group)).decode(in -> new Result().read(in));
        Set<Long> cancelledAsLate = actual.stream()
                .filter(result -> result.reason == CancelReason.DEADLINE)
                .map(result -> result.sequence)
                .collect(Collectors.toSet());
        long sequence = 0;
        for (Input next : inputOf(group)) {
            expireAsLogged(matcher, sequence, results, actual);
            if (next.message != null) {
                expire(matcher, sequence, next.timeMs, next.timeMs, results);
            }
            sequence++;
            List<Result> caused = List.of();
            if (next.message == null) {
                caused = matcher.pull(sequence, account -> (account - 1) % omsGroups + 1 == next.omsGroup);
            } else if (next.message.directive != null) {
                caused = matcher.follow(sequence, next.omsGroup, next.message.directive);
            } else if (next.message.request != null) {
                Request request = accept(next.message.request, next.message.marked, group, sequence);
                requests.add(request);
                checkDeadline(request, next.message.request.deadlineMs, next.sendings);
                request.deadlineMs =
                        asJudged(next.message.request.deadlineMs, next.sendings, cancelledAsLate.contains(sequence));
                if (expiredOnArrivalByALaterDate(
                        request,
                        sequence,
                        next.timeMs,
                        actual.subList(Math.min(results.size(), actual.size()), actual.size()))) {
                    request.expiryMs = 1;
                }
                matcher.completeAmend(request);
                matcher.setTime(next.timeMs);
                caused = matcher.apply(sequence, request, next.message.marked);
            }
            if (next.timeMs == 0) {
                throw new Violation(Rule.EXACTLY_ONCE, "sequence " + sequence + " was matched with no time");
            }
            caused.forEach(result -> result.timeMs = next.timeMs);
            results.addAll(caused);
        }
        expireAsLogged(matcher, sequence, results, actual);
        for (Request order : requests) {
            long open = matcher.openQuantity(order.instrument, order.account, order.number);
            funds.freezeFor(order, matcher.price(order.instrument, order.account, order.number), open);
            if (open > 0) {
                oldestOpen.merge(order.account, order.number, Math::min);
            }
        }
        return results;
    }

    /** In true time, a request has no longer to live than its trader gave it. Under a tick that holds whatever the wall clocks do. */
    private void checkDeadline(Request request, long forwardedMs, SendersTimes.Sendings sendings) {
        if (forwardedMs == 0) {
            return;
        }
        long givenMs = accounts.get(request.account - 1).latestDeadlineMs(request.number);
        long trueMs = forwardedMs - (sendings.byTick ? sendings.aheadMs : 0);
        boolean comparable = sendings.byTick ? !wiretap.hasAnyBeenSlow() : wiretap.allHaveKeptTrueTime();
        if (givenMs == 0 || (comparable && trueMs > givenMs)) {
            throw new Violation(
                    Rule.ACCEPTED_ORDERS_SURVIVE,
                    new RequestId(request.account, request.number) + " has a deadline of " + trueMs
                            + ", but its trader's was " + givenMs);
        }
    }

    /** A deadline for the reference matcher, which knows only the date. Matching has the benefit of any doubt about the sender's time. */
    private long asJudged(long deadlineMs, SendersTimes.Sendings sendings, boolean wasCancelled) {
        long leastMs =
                sendings.byTick && !wiretap.hasAnyBeenSlow() ? sendings.leastAtArrivalMs() : sendings.firstSentMs;
        if (deadlineMs != 0 && deadlineMs < (wasCancelled ? sendings.latestMs : leastMs)) {
            return 1;
        }
        return sendings.byTick ? 0 : deadlineMs;
    }

    /** No stream shows the times that a leader logs between blocks, so each is taken from the first result that it caused. */
    private void expireAsLogged(ReferenceMatcher matcher, long sequence, List<Result> results, List<Result> actual) {
        boolean more = true;
        while (more && results.size() < actual.size()) {
            Result next = actual.get(results.size());
            more = next.sequence <= sequence && expire(matcher, sequence, next.timeMs, judgedDateMs(next), results);
        }
    }

    private boolean expiredOnArrivalByALaterDate(Request order, long sequence, long timeMs, List<Result> toCome) {
        return toCome.stream()
                .takeWhile(result -> result.sequence <= sequence)
                .filter(result -> result.account == order.account && result.request == order.number)
                .limit(1)
                .anyMatch(result -> result.timeMs == timeMs && judgedDateMs(result) > timeMs);
    }

    /** Orders expire by the latest date that is possible. That is later than their entry's only if some clock is wrong. */
    private long judgedDateMs(Result result) {
        return result.reason != CancelReason.EXPIRED || wiretap.allHaveKeptTrueTime()
                ? result.timeMs
                : Math.max(result.timeMs, accounts.get(result.account - 1).request(result.request).expiryMs);
    }

    /** Returns whether any order has expired. */
    private static boolean expire(
            ReferenceMatcher matcher, long sequence, long timeMs, long dateMs, List<Result> results) {
        matcher.setTime(timeMs);
        List<Result> expired = matcher.expire(sequence, dateMs);
        expired.forEach(result -> result.timeMs = timeMs);
        return results.addAll(expired);
    }

    /** A trade that any group has busted must be undone once, in both, and both sides must be told once. */
    private void checkBusts() {
        List<Trade> busted = IntStream.rangeClosed(1, omsGroups)
                .boxed()
                .flatMap(oms -> wiretap.stream(Streams.changes(oms)).decode(Change.CODEC::read).stream())
                .flatMap(change ->
                        change.event() instanceof Change.Transferred moved ? moved.reversal().stream() : Stream.empty())
                .map(reversal -> reversal.bust().id())
                .distinct()
                .map(id -> requireNonNull(trades.get(id)))
                .toList();
        busted.forEach(trade ->
                funds.undo(trade, SimInstrument.of(trade.instrument), account -> (account - 1) % omsGroups + 1));
        for (TraderTranscript account : accounts) {
            List<String> told =
                    account.busts().stream().map(TradeId::toString).sorted().toList();
            List<String> own = busted.stream()
                    .filter(trade -> trade.buyer == account.account() || trade.seller == account.account())
                    .map(trade -> trade.id().toString())
                    .filter(id -> !account.lostReports() || told.contains(id))
                    .sorted()
                    .toList();
            Violation.requireEqual(Rule.EXACTLY_ONCE, "busts of account " + account.account(), told, own);
        }
    }

    /** Notes the answer that a request is owed, and returns it {@link #asSent}. Order management's own cancels have none. */
    private Request accept(Request forwarded, boolean marked, int group, long sequence) {
        boolean protects = accounts.get(forwarded.account - 1).cancelsOnDisconnect();
        if (forwarded.number == 0 && protects && !forwarded.hasPrice()) {
            return forwarded;
        }
        Request request = asSent(forwarded);
        RequestId id = new RequestId(request.account, request.number);
        if (request.entersOrder() && marked != protects) {
            throw new Violation(Rule.ACCEPTED_ORDERS_SURVIVE, id + " has the wrong mark for cancel-on-disconnect");
        }
        if (request.entersOrder() && !accounts.get(request.account - 1).mayHavePaid(forwarded)) {
            throw new Violation(Rule.FUNDS, id + " has fee rates that were not its account's");
        }
        Map<Part, Answer> parts = accepted.computeIfAbsent(id, unused -> new HashMap<>());
        boolean waitsTwice = parts.entrySet().stream()
                .anyMatch(old ->
                        old.getValue().group() == group && (request.instrument == 0 || old.getKey().instrument == 0));
        Part part = new Part(request.instrument, request.instrument == 0 ? group : 0);
        if (waitsTwice || parts.put(part, new Answer(Outcome.ACCEPTED, group, sequence)) != null) {
            throw new Violation(Rule.EXACTLY_ONCE, id + " reached matching twice");
        }
        return request;
    }

    private List<Input> inputOf(int group) {
        List<Told> receipts = new ArrayList<>();
        List<Queue<Forwarded>> orders = new ArrayList<>();
        for (int oms = 1; oms <= omsGroups; oms++) {
            receipts.addAll(wiretap.stream(Streams.receipts(group, oms)).decode(Told::read));
            orders.add(
                    new ArrayDeque<>(wiretap.stream(Streams.orders(oms, group)).decode(Forwarded::read)));
        }
        receipts.removeIf(told -> told.notice != null && !(told.notice instanceof Notice.Pulled));
        receipts.sort(Comparator.comparingLong(told -> told.receipt.firstSequence() + told.receipt.count()));
        List<Input> input = new ArrayList<>();
        for (Told told : receipts) {
            Receipt receipt = told.receipt;
            if (told.notice != null) {
                input.add(new Input(receipt.omsGroup(), null, receipt.timeMs(), new SendersTimes.Sendings()));
            }
            Queue<Forwarded> sent = orders.get(receipt.omsGroup() - 1);
            if (receipt.firstSequence() != input.size() + 1 || receipt.count() > sent.size()) {
                throw new Violation(Rule.EXACTLY_ONCE, receipt + " came after sequence " + input.size());
            }
            for (int i = 0; i < receipt.count(); i++) {
                StreamRecord stream = wiretap.stream(Streams.orders(receipt.omsGroup(), group));
                SendersTimes.Sendings sendings = stream.sendersTimes.of(stream.lastId() - sent.size() + 1);
                input.add(new Input(receipt.omsGroup(), sent.remove(), receipt.timeMs(), sendings));
            }
        }
        if (!orders.stream().allMatch(Queue::isEmpty)) {
            throw new Violation(Rule.ACCEPTED_ORDERS_SURVIVE, "funded orders never reached matching-" + group);
        }
        return input;
    }

    /** The trader's own copy, unless that is a mass cancel on every instrument, which is forwarded once for each. */
    private Request asSent(Request forwarded) {
        Request sent = accounts.get(forwarded.account - 1).request(forwarded.number);
        if (sent.instrument == 0 && sent.action == forwarded.action) {
            return forwarded;
        }
        Writer bytes = new Writer();
        sent.write(bytes);
        Request copy = new Request().read(new Reader().wrap(bytes.view()));
        copy.makerRate = forwarded.makerRate;
        copy.takerRate = forwarded.takerRate;
        return copy;
    }

    private void checkTrades(int group, List<Result> results) {
        for (int oms = 1; oms <= omsGroups; oms++) {
            List<List<Object>> expected = new ArrayList<>();
            for (int i = 0; i < results.size(); i++) {
                Result result = results.get(i);
                if (result.kind == Result.Kind.FILL && (result.account - 1) % omsGroups + 1 == oms) {
                    Trade trade = tradeOf(group, i + 1, result);
                    funds.settle(trade, SimInstrument.of(trade.instrument), account -> (account - 1) % omsGroups + 1);
                    trades.put(trade.id(), trade);
                    expected.add(fields(trade));
                }
            }
            List<List<Object>> actual = wiretap.stream(Streams.trades(oms)).decode(in -> new Trade().read(in)).stream()
                    .filter(trade -> trade.matchingGroup == group)
                    .map(FinalAudit::fields)
                    .toList();
            Violation.requireEqual(Rule.EXACTLY_ONCE, Streams.trades(oms) + " of matching-" + group, actual, expected);
        }
    }

    private void expectReports(Result result, TradeId id) {
        executionsOf(result.account).add(Execution.of(result, false, id));
        if (result.kind == Result.Kind.FILL) {
            executionsOf(result.makerAccount).add(Execution.of(result, true, id));
        }
    }

    private void checkAnswers(TraderTranscript account) {
        for (long number = 1; number <= account.lastRequest(); number++) {
            RequestId id = new RequestId(account.account(), number);
            Answer told = account.answer(number);
            Collection<Answer> truth = accepted.getOrDefault(id, Map.of()).values();
            boolean right = told == null
                    ? account.lostReports()
                    : truth.isEmpty() ? told.outcome() != Outcome.ACCEPTED : truth.contains(told);
            if (!right) {
                throw new Violation(Rule.ACCEPTED_ORDERS_SURVIVE, id + " got " + told + ", but matching has " + truth);
            }
            long oldest = oldestOpen.getOrDefault(account.account(), number);
            if (!truth.isEmpty() && account.request(number).instrument == 0 && oldest < number) {
                throw new Violation(
                        Rule.ACCEPTED_ORDERS_SURVIVE, "order " + oldest + " outlived the mass cancel " + id);
            }
        }
    }

    /** Order is defined only within an instrument, since instruments may be in different groups. */
    private void checkExecutions(TraderTranscript account) {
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
        trade.timeMs = fill.timeMs;
        trade.generation = GENERATION;
        trade.takerBuys = fill.takerBuys;
        trade.buyerRequest = fill.takerBuys ? fill.request : fill.makerRequest;
        trade.sellerRequest = fill.takerBuys ? fill.makerRequest : fill.request;
        trade.makerFee = SimInstrument.of(fill.instrument).makerFee(fill);
        trade.takerFee = SimInstrument.of(fill.instrument).takerFee(fill);
        return trade;
    }

    private static List<Object> fields(Trade t) {
        return List.of(
                t.id(),
                t.instrument,
                t.buyer,
                t.seller,
                t.price,
                t.quantity,
                t.timeMs,
                t.takerBuys,
                t.buyerRequest,
                t.sellerRequest,
                t.makerFee,
                t.takerFee);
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
                r.quantity,
                r.open,
                r.timeMs,
                r.makerRate,
                r.takerRate,
                r.reason,
                r.auction,
                r.to.indirect);
    }
}
