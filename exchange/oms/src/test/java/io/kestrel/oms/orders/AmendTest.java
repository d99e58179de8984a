package io.kestrel.oms.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TestStream;
import io.kestrel.oms.TradingDesk;
import io.kestrel.oms.tables.Amends;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.Balance;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report.Kind;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import org.junit.jupiter.api.Test;

class AmendTest {
    private final Exchange exchange = new Exchange(1, 1, 2);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk maker = new TradingDesk(oms, 1).deposit(0, 1_000).logIn(0);
    private final TradingDesk taker = new TradingDesk(oms, 2).deposit(1, 100).logIn(0);

    @Test
    void aMakerWithAThousandRequotesSixHundred() {
        long order = maker.buy(1, 60, 10);
        maker.amend(order, 61, 10);
        maker.amend(order, 59, 10);
        assertThat(maker.balance(0).frozen()).isEqualTo(610);
        exchange.drain();

        assertThat(maker.refusals()).isEmpty();
        assertThat(maker.balance(0)).isEqualTo(new Balance(1, 0, 410, 590));
    }

    /** A FIX gateway finds their ClOrdIDs by these. */
    @Test
    void afterOldCausesAreForgottenAnAmendStillHasItsOwnAndACancelItsSequence() {
        long order = maker.buy(1, 60, 10);
        exchange.drain();
        oms.reports();
        maker.amend(order, 61, 10);
        maker.cancel(order);
        taker.deposit(1, SentRequests.MAX_ANSWERED);
        taker.send(SentRequests.MAX_ANSWERED + 10, () -> taker.order(1, false, 100, 1));
        exchange.drain();

        assertThat(maker.reports(Kind.ACCEPTED, Kind.AMENDED, Kind.CANCELLED))
                .extracting(report -> report.kind, report -> report.sequence, report -> report.cause)
                .containsExactly(
                        tuple(Kind.ACCEPTED, 2L, 0L),
                        tuple(Kind.ACCEPTED, 3L, 0L),
                        tuple(Kind.AMENDED, 0L, 2L),
                        tuple(Kind.CANCELLED, 3L, 0L));
    }

    @Test
    void theFirstRulesPassOverAnAmend() {
        TestOms old = Exchange.underRules(1, 1, 1, 2).groupOf(1);
        TradingDesk trader = new TradingDesk(old, 1).deposit(0, 1_000).logIn(0);
        trader.amend(trader.buy(1, 60, 10), 61, 10);

        assertThat(old.machine.skippedItems()).isOne();
        assertThat(old.machine.awaitingReceipt(1)).isOne();
    }

    @Test
    void fillsOnTheirWayArePaidForAtTheOldPriceAndCountTowardsTheNewTotal() {
        long order = maker.buy(1, 100, 10);
        taker.sell(1, 100, 6);
        maker.amend(order, 50, 20);
        assertThat(maker.refusals()).containsExactly(Outcome.INSUFFICIENT_FUNDS);
        maker.deposit(0, 500);
        long amend = maker.amend(order, 50, 20);
        assertThat(maker.balance(0).frozen()).isEqualTo(1_500);
        exchange.drain();

        assertThat(maker.balance(0)).isEqualTo(new Balance(1, 0, 200, 700));
        assertThat(maker.reports(Kind.AMENDED)).singleElement().satisfies(report -> {
            assertThat(report.cause).isEqualTo(amend);
            assertThat(report.open).isEqualTo(14);
            assertThat(report.orderPrice - report.improvement / report.filled).isEqualTo(100);
        });
    }

    @Test
    void aSellCannotMoveToAPriceAtWhichItsAverageWouldBeLost() {
        long order = taker.sell(1, 100, 10);
        maker.buy(1, 100, 4);
        taker.amend(order, Long.MAX_VALUE, 10);
        assertThat(taker.refusals()).containsExactly(Outcome.INVALID_PRICE);
        taker.amend(order, Long.MAX_VALUE / 10, 10);
        taker.amend(order, 101, 10);
        exchange.drain();

        assertThat(taker.reports(Kind.AMENDED))
                .map(report -> report.orderPrice + report.improvement / report.filled)
                .containsExactly(100L, 100L);
    }

    @Test
    void aBuyThatHasFilledCheaplyCannotMoveToAPriceAtWhichItsAverageWouldBeLost() {
        long lots = 4_000_000_000L;
        long order = maker.deposit(0, 2 * lots).buy(1, 1, lots + 1);
        taker.deposit(1, lots).sell(1, 1, lots);
        exchange.drain();
        maker.amend(order, lots, lots + 1);
        assertThat(maker.refusals()).containsExactly(Outcome.INVALID_PRICE);
        maker.amend(order, Long.MAX_VALUE / (lots + 1), lots + 1);
        maker.amend(order, 2, lots + 1);
        exchange.drain();

        assertThat(maker.reports(Kind.AMENDED))
                .map(report -> report.orderPrice - report.improvement / report.filled)
                .containsExactly(1L, 1L);
    }

    @Test
    void aBuyWhoseNewTotalHasFilledIsCancelledAtAnyPrice() {
        long order = maker.buy(1, 10, 10);
        taker.sell(1, 10, 6);
        exchange.drain();
        long amend = maker.amend(order, Long.MAX_VALUE, 6);
        exchange.drain();

        assertThat(maker.reports(Kind.CANCELLED)).map(report -> report.cause).containsExactly(amend);
    }

    @Test
    void aBuyCannotGrowToATotalAtWhichItsAverageCouldBeLost() {
        long price = Long.MAX_VALUE / 10;
        taker.sell(1, 1, 9);
        long order = maker.deposit(0, 10 * price - 1_000).buy(1, price, 10);
        exchange.drain();
        maker.amend(order, price, 11);

        assertThat(maker.refusals()).containsExactly(Outcome.INVALID_PRICE);
    }

    @Test
    void aTradersOwnTotalBeforeIsIgnored() {
        long order = maker.buy(1, 10, 10);
        taker.sell(1, 10, 6);
        Request amend = maker.change(Action.AMEND, order, 10, 10);
        amend.totalBefore = 4;
        maker.send(amend);
        exchange.drain();

        assertThat(oms.openOrders(1, 0)).containsExactly(new OmsReply.Order(order, 1, true, 10, 4, 6, 0));
    }

    @Test
    void whileOnlyCancelsAreAllowedAnAmendMayOnlyLowerTheTotal() {
        long order = maker.buy(1, 10, 10);
        oms.apply(new OmsChange.SetTrading(1, TradingState.CANCEL_ONLY));
        maker.amend(order, 10, 8);
        maker.amend(order, 10, 9);
        maker.amend(order, 9, 7);
        exchange.drain();

        assertThat(maker.refusals()).containsExactly(Outcome.CANCEL_ONLY, Outcome.CANCEL_ONLY);
        assertThat(maker.balance(0).frozen()).isEqualTo(80);
    }

    @Test
    void anAmendThatCannotBeCountedOrKeptIsRefused() {
        long order = maker.buy(1, 10, 10);
        maker.amend(order, 1L << 32, 1L << 32);
        Request immediate = maker.change(Action.AMEND, order, 10, 10);
        immediate.tif = TimeInForce.IOC;
        maker.send(immediate);
        maker.send(Amends.MAX_FOR_ORDER + 1, () -> maker.change(Action.AMEND, order, 11, 10));

        assertThat(maker.refusals())
                .containsExactly(Outcome.INSUFFICIENT_FUNDS, Outcome.INVALID_TIF, Outcome.RATE_LIMITED);
        assertThat(maker.balance(0).frozen()).isEqualTo(110);
    }

    @Test
    void anAmendedOrCancelledThatContradictsTheOrderIsCounted() {
        long order = maker.buy(1, 10, 10);
        exchange.drain();
        maker.amend(order, 11, 10);
        Result result = new Result();
        result.sequence = result.request = result.account = result.instrument = 1;
        TestStream results = new TestStream();
        result.kind = Result.Kind.AMENDED;
        result.price = 11;
        result.open = 11;
        result.write(results.begin());
        results.end();
        result.kind = Result.Kind.CANCELLED;
        result.quantity = 9;
        result.write(results.begin());
        results.end();

        oms.offer("results-1", results.all());

        assertThat(oms.venue().strayResults()).isEqualTo(2);
        assertThat(maker.balance(0).frozen()).isEqualTo(110);
    }
}
