package io.kestrel.oms.orders;

import static io.kestrel.protocol.Submission.CANCEL_ON_DISCONNECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TradingDesk;
import io.kestrel.oms.output.MatchingLink;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Report.Kind;
import io.kestrel.protocol.TradingState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancels of all of an account's orders: by its own request, and when it is left without a session. */
class MassCancelTest {
    private final Exchange exchange = new Exchange(1, 2, 2);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk trader = new TradingDesk(oms, 1).deposit(0, 1_000_000);

    @Test
    void instrumentZeroIsAcceptedOnceEveryMatchingGroupHasIt() {
        trader.logIn(0);
        List.of(1, 2, 3).forEach(instrument -> trader.buy(instrument, 1, 1));
        exchange.drain();
        oms.reports();
        oms.apply(new OmsChange.SetTrading(3, TradingState.HALTED));
        long request = trader.cancelAll(0);
        long later = trader.buy(1, 1, 1);

        exchange.match(oms, 1, Integer.MAX_VALUE);
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
        assertThat(trader.reports(Kind.ACCEPTED)).map(report -> report.request).containsExactly(later);
        exchange.drain();

        assertThat(trader.reports(Kind.ACCEPTED, Kind.CANCELLED))
                .map(report -> report.kind == Kind.ACCEPTED ? report.request : -report.cause)
                .containsExactlyInAnyOrder(request, -request, -request, -request);
        assertThat(trader.openOrders()).containsExactly(later);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MatchingLink.MAX_CANCELLING_READ + 1})
    void itWaitsForAGroupThatHasYetToGetAnEarlierCancel(int ordersElsewhere) {
        trader.logIn(CANCEL_ON_DISCONNECT).send(ordersElsewhere, () -> trader.order(1, true, 1, 1));
        trader.buy(2, 1, 1);
        exchange.drain();
        oms.reports();
        trader.disconnect();
        long request = trader.logIn(0).cancelAll(0);

        exchange.match(oms, 1, Integer.MAX_VALUE);
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
        assertThat(trader.reports(Kind.ACCEPTED)).isEmpty();
        exchange.drain();

        assertThat(trader.reports(Kind.ACCEPTED)).map(report -> report.request).containsExactly(request);
        assertThat(trader.openOrders()).isEmpty();
    }

    @Test
    void itDoesNotWaitForAGroupThatHasNoneOfTheAccountsOrders() {
        trader.logIn(CANCEL_ON_DISCONNECT).buy(2, 1, 1);
        trader.cancel(99);
        trader.disconnect();
        long request = trader.logIn(0).cancelAll(0);

        exchange.match(oms, 2, Integer.MAX_VALUE);
        exchange.deliver("receipts-2-1", oms, Integer.MAX_VALUE);
        assertThat(trader.reports(Kind.ACCEPTED)).map(report -> report.request).contains(request);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "1, 1", "2, 1", "1, 2", "2, 2"})
    void withNothingToCancelAnyLiveGroupAnswersItOnce(int liveGroup, int usedInstrument) {
        trader.logIn(0);
        if (usedInstrument != 0) {
            trader.cancelAll(usedInstrument);
        }
        exchange.drain();
        oms.reports();
        long request = trader.cancelAll(0);

        exchange.match(oms, liveGroup, Integer.MAX_VALUE);
        exchange.deliver("receipts-" + liveGroup + "-1", oms, Integer.MAX_VALUE);
        assertThat(trader.reports(Kind.ACCEPTED)).map(report -> report.request).containsExactly(request);
        trader.send(Report.RESEND_WINDOW, () -> trader.order(1, true, 0, 1));
        assertThat(oms.query(new OmsCall.GetOrder(1, request), OmsReply.OrderState.class)
                        .stage())
                .isEqualTo(OmsReply.Stage.CLOSED);
        exchange.drain();
        assertThat(trader.reports(Kind.ACCEPTED)).isEmpty();
    }

    @Test
    void withNothingToCancelItPassesOverALostGroupsFullQueue() {
        oms.apply(new OmsChange.SetCapacity(Capacity.WAITING_REQUESTS, 5, false));
        trader.logIn(0);
        for (int missing = 100; missing < 105; missing++) {
            trader.cancel(missing);
        }
        long request = trader.cancelAll(0);
        exchange.match(oms, 2, Integer.MAX_VALUE);
        exchange.deliver("receipts-2-1", oms, Integer.MAX_VALUE);

        assertThat(trader.reports(Kind.ACCEPTED)).map(report -> report.request).containsExactly(request);
        assertThat(oms.machine.awaitingReceipt(1)).isEqualTo(5);
    }

    @Test
    void withNothingToCancelItLeavesRoomInALostGroupsQueue() {
        oms.apply(new OmsChange.SetCapacity(Capacity.WAITING_REQUESTS, 5, false));
        trader.logIn(0);
        for (int round = 0; round < 20; round++) {
            trader.cancelAll(0);
            exchange.match(oms, 2, Integer.MAX_VALUE);
            exchange.deliver("receipts-2-1", oms, Integer.MAX_VALUE);
        }

        assertThat(trader.reports(Kind.ACCEPTED)).hasSize(20);
        assertThat(oms.machine.awaitingReceipt(1)).isEqualTo(3);
        trader.reduce(trader.buy(1, 1, 2), 1);
        assertThat(trader.refusals()).isEmpty();
    }

    @Test
    void withManyOrdersItWaitsOnlyForTheGroupsThatHaveHadThem() {
        trader.logIn(0).cancel(trader.buy(1, 1, 1));
        exchange.drain();
        trader.send(6_000, () -> trader.order(2, true, 1, 1));
        trader.cancelAll(0);

        assertThat(oms.machine.awaitingReceipt(1)).isZero();
        exchange.drain();
        assertThat(trader.openOrders()).isEmpty();
    }

    @Test
    void waitingCannotFillTheQueueOfAGroupThatIsAway() {
        oms.apply(new OmsChange.SetCapacity(Capacity.WAITING_REQUESTS, 5, false));
        oms.apply(new OmsChange.SetCapacity(Capacity.OPEN_ORDERS, 8, false));
        trader.logIn(0).buy(2, 1, 1);
        for (int round = 0; round < 20; round++) {
            trader.buy(1, 1, 1);
            trader.cancelAll(0);
            exchange.match(oms, 1, Integer.MAX_VALUE);
            exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
            exchange.deliver("results-1", oms, Integer.MAX_VALUE);
        }

        // The account's share is five: its order in the lost group, and four mass cancels beyond the queue's ten.
        assertThat(oms.machine.awaitingReceipt(2)).isEqualTo(14);
        assertThat(trader.refusals()).containsOnly(Outcome.TOO_MANY_ORDERS, Outcome.OVERLOADED);
        TradingDesk other = new TradingDesk(oms, 2).deposit(0, 1_000).logIn(0);
        other.buy(1, 1, 1);
        assertThat(other.refusals()).isEmpty();

        exchange.drain();
        trader.send(6, () -> trader.order(1, true, 1, 1));
        assertThat(trader.openOrders()).hasSize(5);
    }

    @Test
    void aFullQueueRefusesNeitherOneThatHasSomethingToCancelNorOrdersElsewhere() {
        oms.apply(new OmsChange.SetCapacity(Capacity.WAITING_REQUESTS, 5, false));
        trader.logIn(0).buy(2, 1, 1);
        trader.cancelAll(0);
        TradingDesk other = new TradingDesk(oms, 2).deposit(0, 1_000).logIn(0);
        other.send(20, () -> other.order(2, true, 1, 1));

        for (int round = 0; round < 20; round++) {
            trader.buy(1, 1, 1);
            exchange.match(oms, 1, Integer.MAX_VALUE);
            assertThat(exchange.matcher(1).restingOrders()).isOne();
            trader.cancelAll(0);
            exchange.match(oms, 1, Integer.MAX_VALUE);
            assertThat(exchange.matcher(1).restingOrders()).isZero();
        }
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
        assertThat(trader.reports(Kind.ACCEPTED)).as("only the orders").hasSize(20);
        exchange.drain();

        assertThat(trader.reports(Kind.ACCEPTED)).as("all the rest").hasSize(22);
        assertThat(trader.openOrders()).isEmpty();
    }

    /** Before the fourth rules, every group counts as busy for an account with this many orders. */
    @ParameterizedTest
    @CsvSource({"3, 1, 2", "4, 1, 1", "4, 2, 2"})
    void repeatingItSendsOneRequestToEachBusyGroupAndIsAnswered(int rules, int lastInstrument, int busyGroups) {
        Exchange venue = Exchange.underRules(rules, 1, 2, 1);
        TestOms group = venue.groupOf(1);
        TradingDesk desk = new TradingDesk(group, 1).deposit(0, 1_000_000).logIn(0);
        desk.send(5_999, () -> desk.order(1, true, 1, 1));
        desk.buy(lastInstrument, 1, 1);
        desk.cancelAll(0);
        long sent = group.venue().awaitingReceipt();
        desk.cancelAll(0);
        assertThat(group.venue().awaitingReceipt()).isEqualTo(sent + busyGroups);
        venue.drain();

        assertThat(desk.reports(Kind.ACCEPTED)).hasSize(6_002);
        assertThat(desk.openOrders()).isEmpty();
    }

    @Test
    void disconnectingAgainSendsNoMoreCancels() {
        trader.logIn(CANCEL_ON_DISCONNECT).buy(1, 1, 1);
        for (int round = 0; round < 10; round++) {
            trader.logIn(CANCEL_ON_DISCONNECT).disconnect();
        }
        assertThat(oms.venue().awaitingReceipt()).isEqualTo(2);
    }

    @Test
    void aHaltedVenueRefusesIt() {
        oms.apply(new OmsChange.SetTrading(0, TradingState.HALTED));
        trader.logIn(0).cancelAll(0);
        assertThat(trader.refusals()).containsExactly(Outcome.HALTED);
    }

    @Test
    void aLogonThatOnlyLooksLeavesCancelOnDisconnectArmed() {
        long order = trader.logIn(CANCEL_ON_DISCONNECT).buy(1, 1, 1);
        trader.logIn(0).logIn(0);
        exchange.drain();
        assertThat(trader.openOrders()).containsExactly(order);

        trader.disconnect();
        exchange.drain();
        assertThat(trader.openOrders()).isEmpty();
    }

    @Test
    void theLaterSessionsOwnOrdersStayAndACancelThatMissesIsNotReported() {
        trader.logIn(CANCEL_ON_DISCONNECT).buy(1, 1, 1);
        long cancelled = trader.buy(1, 1, 1);
        long own = trader.logIn(0).buy(1, 1, 1);
        trader.cancel(cancelled);
        trader.disconnect();
        exchange.drain();

        assertThat(trader.openOrders()).containsExactly(own);
        assertThat(trader.reports(Kind.MISSED)).isEmpty();
        trader.logIn(0).disconnect();
        exchange.drain();
        assertThat(trader.openOrders()).containsExactly(own);
    }
}
