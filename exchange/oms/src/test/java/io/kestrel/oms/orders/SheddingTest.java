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
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that a gateway has shed in an overload. */
class SheddingTest {
    private Exchange exchange = new Exchange(1, 1, 2);
    private TestOms oms = exchange.groups.get(0);
    private TradingDesk desk = desk();

    @Test
    void ordersAreRefusedAndWhateverLowersARiskIsTaken() {
        long order = desk.buy(1, 10, 9);
        long other = desk.buy(1, 10, 1);
        desk.buy(2, 10, 1);

        desk.shed(List.of(
                desk.order(1, true, 10, 1),
                desk.change(Action.CANCEL, 4, 0, 0),
                desk.change(Action.AMEND, order, 11, 9),
                desk.change(Action.REPLACE, order, 9, 1),
                desk.change(Action.REDUCE, order, 0, 1),
                desk.change(Action.AMEND, order, 10, 5),
                desk.change(Action.CANCEL, other, 0, 0),
                Requests.of(1, 0, Action.CANCEL_ALL, 2, 0)));
        exchange.drain();

        assertThat(desk.refusals())
                .containsExactly(Outcome.OVERLOADED, Outcome.NOT_OPEN, Outcome.OVERLOADED, Outcome.OVERLOADED);
        assertThat(desk.openOrders()).containsExactly(order);
        assertThat(desk.balance(0).frozen()).isEqualTo(50);
    }

    @Test
    void eachHasItsNumberedAnswerAndItsRowAndTheNextIsServed() {
        desk.buy(1, 10, 1);
        exchange.drain();
        oms.reports();
        long rowsBefore = oms.stream(Streams.requests(1)).lastId();

        desk.shed(Stream.generate(() -> desk.order(1, true, 10, 1)).limit(300).toList());

        assertThat(oms.stream(Streams.requests(1)).lastId()).isEqualTo(rowsBefore + 1 + 300);
        List<Report> refusals = desk.reports(Report.Kind.REFUSED);
        assertThat(refusals).hasSize(300).allMatch(report -> report.number == report.request);
        long served = desk.buy(1, 10, 1);
        assertThat(desk.openOrders()).containsExactly(1L, served);
    }

    @Test
    void aRunThatIsSubmittedAgainChangesNothingAndAResendGetsItsFirstAnswer() {
        Request served = desk.order(1, true, 10, 1);
        desk.send(served);
        exchange.drain();
        Request refused = desk.order(1, true, 10, 2);
        desk.shed(List.of(refused));
        oms.reports();

        Writer both = new Writer();
        List.of(served, refused).forEach(request -> Submission.request(both, 1, request));
        oms.submit(batch -> {
            Submission.shed(batch, both.length());
            batch.bytes(both.view()).bytes(both.view());
        });
        desk.resend(desk.order(1, true, 10, 3));

        assertThat(oms.reports())
                .allMatch(report -> !report.kind.isNumbered())
                .extracting(report -> report.outcome)
                .containsExactly(
                        Outcome.ACCEPTED,
                        Outcome.OVERLOADED,
                        Outcome.ACCEPTED,
                        Outcome.OVERLOADED,
                        Outcome.OTHER_CONTENT);
        assertThat(desk.openOrders()).containsExactly(served.number);
    }

    @Test
    void aRunTakesEveryFirstCancelButIsNoWayRoundTheTurns() {
        long last = desk.send(500, () -> desk.order(1, true, 1, 1));
        List<Request> cancels = Stream.iterate(0L, at -> at + 1)
                .limit(2 * last)
                .map(at -> desk.change(Action.CANCEL, 1 + at / 2, 0, 0))
                .toList();

        desk.shed(cancels);
        exchange.drain();

        assertThat(desk.refusals()).hasSize(500 - IdleRequests.PER_SECOND).containsOnly(Outcome.OVERLOADED);
        assertThat(desk.openOrders()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void plainRunsGiveTheBytesAndTheResendsThatTheDeskWould(long seed) {
        assertThat(outputOfRuns(seed, false)).isEqualTo(outputOfRuns(seed, true));
    }

    /** A run is left to the desk if it has a request of another session, which does nothing itself. */
    private static List<Object> outputOfRuns(long seed, boolean byTheDesk) {
        Exchange venue = new Exchange(1, 1, 2);
        TestOms group = venue.groups.get(0);
        TradingDesk trader = new TradingDesk(group, 1).deposit(0, 100_000).logIn(0);
        SplittableRandom random = new SplittableRandom(seed);
        List<Request> sent = new ArrayList<>();
        List<String> reports = new ArrayList<>();
        for (int run = 0; run < 30; run++) {
            Writer items = new Writer();
            boolean shed = run % 3 != 0;
            for (int at = 0, count = random.nextInt(1, shed ? 400 : 30); at < count; at++) {
                Request request = anyRequest(trader, sent.size() + 1, random);
                sent.add(request);
                Submission.request(items, 1, request);
                if (byTheDesk && at % 50 == 0) {
                    Submission.request(items, 2, request);
                    Submission.request(items, 2, request);
                }
            }
            group.submit(batch -> {
                if (shed) {
                    Submission.shed(batch, items.length());
                }
                batch.bytes(items.view());
            });
            venue.drain();
            group.submit(batch -> sent.subList(Math.max(0, sent.size() - 70), sent.size())
                    .forEach(again -> Submission.request(batch, 1, again)));
            group.reports().forEach(report -> reports.add(report.toString()));
        }
        assertThat(String.join("\n", reports)).contains("overloaded", "not_open", "expired", "cancelled");
        return List.of(
                reports,
                group.stream(Streams.reports(1)).last(),
                group.stream(Streams.requests(1)).last());
    }

    private static Request anyRequest(TradingDesk trader, long number, SplittableRandom random) {
        Action action = List.of(Action.CANCEL, Action.REDUCE, Action.REPLACE, Action.AMEND)
                .get(random.nextInt(20) < 17 ? 0 : random.nextInt(4));
        Request request = random.nextBoolean()
                ? trader.order(1, true, 1L << (random.nextInt(4) * 11), 2)
                : trader.change(action, Math.max(1, number - random.nextInt(1 << random.nextInt(10))), 1, 1);
        request.number = number;
        request.deadlineMs = random.nextInt(20) == 0 ? 1 : random.nextBoolean() ? 0 : 1L << 50;
        request.expiryMs = request.action == Action.NEW && random.nextInt(20) == 0 ? 1L << 50 : 0;
        return request;
    }

    @Test
    void aRefusalNamesItsOrderByTheTradersId() {
        Request named = desk.order(1, true, 10, 1);
        named.clientOrderId = "A-1";

        desk.shed(List.of(named));

        assertThat(desk.reports(Report.Kind.REFUSED)).singleElement().satisfies(report -> {
            assertThat(report.clientOrderId()).isEqualTo("A-1");
            assertThat(report.outcome).isEqualTo(Outcome.OVERLOADED);
        });
    }

    @Test
    void earlierRulesSkipTheItemAndServeTheRequests() {
        exchange = Exchange.underRules(6, 1, 1, 2);
        oms = exchange.groups.get(0);
        desk = desk();

        desk.shed(List.of(desk.order(1, true, 10, 1)));

        assertThat(desk.openOrders()).containsExactly(1L);
        assertThat(oms.venue().skippedItems()).isEqualTo(1);
    }

    private TradingDesk desk() {
        return new TradingDesk(oms, 1).deposit(0, 1_000).logIn(0);
    }
}
