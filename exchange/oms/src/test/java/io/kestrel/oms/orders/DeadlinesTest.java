package io.kestrel.oms.orders;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.Requests;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TradingDesk;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that come late, to order management or to matching. */
class DeadlinesTest {
    private static final long LIFE_MS = 5_000;

    private Exchange exchange = new Exchange(1, 1, 2);
    private TestOms oms = exchange.groups.get(0);

    @Test
    void anOrderIsTakenAtItsDeadlineAndRefusedJustAfter() {
        TradingDesk desk = desk(1);

        long timely = desk.send(by(oms.timeMs, desk.order(1, true, 10, 1)));
        desk.send(by(oms.timeMs - 1, desk.order(1, true, 10, 2)));

        assertThat(desk.refusals()).containsExactly(Outcome.EXPIRED);
        assertThat(desk.openOrders()).containsExactly(timely);
        assertThat(desk.balance(0).frozen()).isEqualTo(10);
    }

    @Test
    void aLateCopyOfAFilledOrderGetsItsFirstAnswerOrTooOld() {
        desk(2).sell(1, 10, 1);
        TradingDesk desk = desk(1);
        Request order = by(oms.timeMs + LIFE_MS, desk.order(1, true, 10, 1));
        desk.send(order);
        exchange.drain();
        assertThat(oms.trades()).hasSize(1);
        oms.timeMs += 2 * LIFE_MS;

        oms.submit(batch -> Submission.request(batch, 1, order));
        oms.submit(batch -> Submission.request(batch, 1, by(1, order)));
        desk.send(Report.RESEND_WINDOW, () -> desk.order(1, true, 1, 1));
        oms.submit(batch -> Submission.request(batch, 1, order));

        assertThat(desk.reports(Report.Kind.RESENT, Report.Kind.MISNUMBERED, Report.Kind.REFUSED))
                .extracting(report -> report.outcome)
                .containsExactly(Outcome.ACCEPTED, Outcome.ACCEPTED, Outcome.TOO_OLD);
    }

    @Test
    void aLongRunOfLateRequestsIsDecidedAsEachWouldBeAlone() {
        assertThat(answersInBatchesOf(1_000)).isEqualTo(answersInBatchesOf(1));
    }

    /** Now and then a run changes its account, or has a request that is timely, resent, or for an order that is open. */
    private static List<String> answersInBatchesOf(int size) {
        Exchange venue = new Exchange(1, 1, 2);
        TestOms group = venue.groupOf(1);
        List<TradingDesk> desks = List.of(new TradingDesk(group, 1), new TradingDesk(group, 2));
        desks.forEach(desk -> desk.deposit(0, 100_000).logIn(0));
        SplittableRandom random = new SplittableRandom(1);
        List<Request> requests = new ArrayList<>();
        long[] numbers = new long[2];
        for (int who = 0; requests.size() < 3_000; who ^= random.nextInt(60) == 0 ? 1 : 0) {
            Action change = random.nextInt(30) == 0 ? Action.REDUCE : Action.CANCEL;
            Request request = random.nextBoolean()
                    ? desks.get(who).order(1, true, 10, 2)
                    : desks.get(who).change(change, Math.max(1, numbers[who] - 9), 0, 1);
            request.number = random.nextInt(50) == 0 ? numbers[who] : ++numbers[who];
            requests.add(by(random.nextInt(40) == 0 ? 0 : 1, request));
        }
        for (int from = 0; from < requests.size(); from += size) {
            List<Request> some = requests.subList(from, from + size);
            group.submit(batch -> some.forEach(request -> Submission.request(batch, 1, request)));
        }
        venue.drain();
        List<Report> reports = group.reports();
        assertThat(reports).extracting(report -> report.outcome).contains(Outcome.EXPIRED, Outcome.NOT_OPEN);
        assertThat(reports).extracting(report -> report.kind).contains(Report.Kind.CANCELLED);
        return reports.stream().map(Report::toString).toList();
    }

    @Test
    void whateverOnlyLowersARiskIsTakenHoweverLate() {
        TradingDesk desk = desk(1);
        long order = desk.buy(1, 10, 9);
        desk.buy(1, 10, 1);
        desk.buy(2, 10, 1);

        desk.send(by(1, desk.change(Action.AMEND, order, 11, 9)));
        desk.send(by(1, desk.change(Action.REPLACE, order, 9, 1)));
        desk.send(by(1, desk.change(Action.REDUCE, order, 0, 1)));
        desk.send(by(1, desk.change(Action.AMEND, order, 10, 5)));
        exchange.drain();
        assertThat(desk.balance(0).frozen()).isEqualTo(70);
        desk.send(by(1, desk.change(Action.CANCEL, order, 0, 0)));
        desk.send(by(1, desk.change(Action.CANCEL_ALL, 0, 0, 0)));
        desk.send(by(1, Requests.of(1, 0, Action.CANCEL_ALL, 0, 0)));
        exchange.drain();

        assertThat(desk.refusals()).containsExactly(Outcome.EXPIRED, Outcome.EXPIRED);
        assertThat(desk.openOrders()).isEmpty();
    }

    @Test
    void aLateCancelWithNothingToCancelIsAnsweredAtOnce() {
        TradingDesk desk = desk(1);
        long expired = desk.send(by(1, desk.order(1, true, 10, 1)));

        desk.send(by(1, desk.change(Action.CANCEL, expired, 0, 0)));
        desk.send(by(1, desk.change(Action.REDUCE, expired, 0, 1)));
        desk.send(by(oms.timeMs, desk.change(Action.CANCEL, expired, 0, 0)));

        assertThat(desk.refusals()).containsExactly(Outcome.EXPIRED, Outcome.NOT_OPEN, Outcome.NOT_OPEN);
        exchange.drain();
        assertThat(desk.reports(Report.Kind.MISSED)).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"NEW", "REPLACE", "AMEND"})
    void whatExpiresOnItsWayToMatchingIsCancelledAndReleasesItsFunds(Action action) {
        desk(2).sell(1, 20, 5);
        TradingDesk desk = desk(1).logIn(Submission.CANCEL_ON_DISCONNECT);
        long resting = action == Action.NEW ? 0 : desk.buy(1, 10, 5);
        exchange.drain();
        Request late = desk.change(action, resting, 20, 5);
        late.buy = true;

        desk.send(by(oms.timeMs + LIFE_MS, late));
        oms.timeMs += LIFE_MS + 100;
        exchange.drain();

        assertThat(oms.trades()).isEmpty();
        assertThat(desk.reports(Report.Kind.REFUSED, Report.Kind.CANCELLED))
                .extracting(report -> report.kind)
                .containsOnly(Report.Kind.CANCELLED);
        assertThat(desk.openOrders()).isEmpty();
        assertThat(desk.balance(0).frozen()).isZero();
        assertThat(oms.venue().strayResults()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60_000, -60_000})
    void onlyTheTickJudgesInEitherGroup(long aheadMs) {
        TradingDesk desk = desk(1);
        oms.tickMs = oms.timeMs + aheadMs;

        desk.send(by(oms.tickMs - 1, desk.order(1, true, 10, 1)));
        long timely = desk.send(by(oms.tickMs, desk.order(1, true, 10, 1)));
        matchAfter(0, 120_000);
        desk.send(by(oms.tickMs, desk.order(1, true, 10, 1)));
        oms.tickMs++;
        matchAfter(0, -120_000);

        assertThat(desk.refusals()).containsExactly(Outcome.EXPIRED);
        assertThat(desk.openOrders()).containsExactly(timely);
        assertThat(oms.machine.tick().lastMs()).isEqualTo(oms.tickMs - 1);
    }

    @Test
    void theSixthRulesPassOverATick() {
        startOverUnderRules(6);
        TradingDesk desk = desk(1);
        oms.tickMs = oms.timeMs - 60_000;

        desk.send(by(oms.timeMs - 1, desk.order(1, true, 10, 1)));
        desk.send(by(oms.timeMs, desk.order(1, true, 10, 1)));
        matchAfter(100, 0);

        assertThat(desk.refusals()).containsExactly(Outcome.EXPIRED);
        assertThat(desk.openOrders()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60_000, -60_000})
    void aDeadlineMeansTheSameMomentWhereMatchingsClocksDiffer(long aheadMs) {
        startOverUnderRules(6);
        TradingDesk desk = desk(1);
        for (int learning = 0; learning < 2; learning++) {
            desk.buy(1, 1, 1);
            matchAfter(0, aheadMs);
        }

        long timely = desk.send(by(oms.timeMs + LIFE_MS, desk.order(1, true, 10, 1)));
        matchAfter(LIFE_MS - 100, aheadMs);
        long late = desk.send(by(oms.timeMs + LIFE_MS, desk.order(1, true, 10, 1)));
        matchAfter(LIFE_MS + 100, aheadMs);

        assertThat(desk.openOrders()).contains(timely).doesNotContain(late);
    }

    @Test
    void anOrderThatIsOnItsWayWhenTheEstimateFallsIsStillHeldToTheOldOne() {
        startOverUnderRules(6);
        TradingDesk desk = desk(1);
        desk.send(by(oms.timeMs + LIFE_MS, desk.order(1, true, 10, 1)));
        oms.timeMs -= 60_000;
        exchange.match(oms, 1, Integer.MAX_VALUE);
        oms.timeMs += 60_000;
        desk.send(by(oms.timeMs + LIFE_MS, desk.order(1, true, 10, 1)));

        exchange.deliver(Streams.receipts(1, 1), oms, Integer.MAX_VALUE);
        assertThat(oms.machine.deadlinesAheadMs(1)).isZero();
        matchAfter(0, -60_000);
        assertThat(oms.machine.deadlinesAheadMs(1)).isBetween(-60_100L, -60_000L);
    }

    @Test
    void theSixthRulesRefuseAnOrderWhoseDeadlineMatchingMightNotRead() {
        startOverUnderRules(4);
        oms.startRules(6);
        TradingDesk desk = desk(1);

        desk.send(by(oms.timeMs + LIFE_MS, desk.order(1, true, 10, 1)));

        assertThat(desk.refusals()).containsExactly(Outcome.HALTED);
    }

    @Test
    void aMatchingGroupUnderOlderRulesGetsNoPrefix() {
        startOverUnderRules(4);
        oms.startRules(5);
        TradingDesk desk = desk(1);

        for (int round = 0; round < 2; round++) {
            desk.send(by(oms.timeMs, desk.order(1, true, 10, 1)));
            exchange.drain();
        }

        assertThat(exchange.matcher(1).restingOrders()).isEqualTo(2);
    }

    @Test
    void aPrefixIsPassedOverBeforeTheFifthRulesAndATradersRatesAlways() {
        TradingDesk current = desk(1);
        Request cheap = current.order(1, true, 10, 1);
        cheap.makerRate = -1;
        current.send(cheap);
        TestOms newer = oms;
        startOverUnderRules(4);
        TradingDesk old = desk(1);
        old.send(by(oms.timeMs, old.order(1, true, 10, 1)));

        for (TestOms each : List.of(newer, oms)) {
            assertThat(each.venue().skippedItems()).isEqualTo(1);
            assertThat(each.openOrders(1, 0)).isEmpty();
        }
    }

    private void startOverUnderRules(int version) {
        exchange = Exchange.underRules(version, 1, 1, 2);
        oms = exchange.groups.get(0);
    }

    private void matchAfter(long delayMs, long aheadMs) {
        oms.timeMs += delayMs + aheadMs;
        exchange.match(oms, 1, Integer.MAX_VALUE);
        oms.timeMs -= aheadMs;
        exchange.deliver(Streams.receipts(1, 1), oms, Integer.MAX_VALUE);
        exchange.deliver(Streams.results(1), oms, Integer.MAX_VALUE);
    }

    private TradingDesk desk(int account) {
        return new TradingDesk(oms, account).deposit(0, 1_000).deposit(1, 1_000).logIn(0);
    }

    private static Request by(long deadlineMs, Request request) {
        request.deadlineMs = deadlineMs;
        return request;
    }
}
