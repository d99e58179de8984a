package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.tables.NumberedOrders;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rules of a shared account, one at a time. */
class SharedAccountsTest {
    private final Exchange exchange = new Exchange(1, 2, 3);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk numbered = exchange.fundedDesk(1, 1_000_000, 0);
    private final SharedTrader phone = new SharedTrader(oms, 1);

    @BeforeEach
    void share() {
        oms.tickMs = 500;
        numbered.buy(1, 10, 1);
        oms.apply(new OmsChange.SetShared(1, true, false));
    }

    @Test
    void theNumbersHaveOneOwnerAtATime() {
        assertThat(numbered.reports(Report.Kind.SESSION_ENDED))
                .singleElement()
                .returns(Submission.SHARED_ACCOUNT, end -> end.outcome);
        numbered.buy(1, 10, 1);
        assertThat(numbered.logIn(Submission.TAKE_OVER).reports(Report.Kind.LOGIN_REFUSED))
                .hasSize(1);
        SharedRequest order = phone.buy(10, 1);
        assertThat(phone.send(order).request()).isEqualTo(2);

        oms.apply(new OmsChange.SetShared(1, false, false));

        assertThat(numbered.logIn(Submission.TAKE_OVER).reports(Report.Kind.LOGGED_IN))
                .singleElement()
                .returns(2L, login -> login.lastRequest);
        assertThat(phone.send(phone.buy(10, 1)).code()).isEqualTo("not_shared");
        assertThat(phone.send(order).request()).isEqualTo(2);
    }

    @Test
    void aRequestIsPendingUntilMatchingHasIt() {
        List<SharedRequest> both = List.of(phone.buy(10, 1), phone.cancelAll());
        assertThat(SharedTrader.send(oms, both))
                .allMatch(answer -> answer.code().equals("pending") && !answer.isFinal());
        exchange.drain();
        assertThat(SharedTrader.send(oms, both)).allMatch(answer -> answer.isAccepted() && answer.repeated());
    }

    @Test
    void aCancelThatOvertakesItsOrderKeepsItOut() {
        SharedRequest order = phone.buy(10, 1);
        assertThat(phone.send(phone.cancel(order.id())).outcome()).isEqualTo(Outcome.NOT_OPEN);
        assertThat(phone.send(order).code()).isEqualTo("cancelled");
        assertThat(numbered.openOrders()).containsExactly(1L);
    }

    @Test
    void anOpenOrderIsKnownByItsFirstIdAtAnyAgeAndAClosedOneIsForgotten() {
        SharedRequest order = phone.buy(10, 5);
        phone.send(order);
        exchange.drain();
        pass(1_000_000);
        Request amend = Requests.buy(0, 0, 11, 7);
        amend.action = Action.AMEND;
        phone.send(phone.request(amend, order.id(), 0));
        exchange.drain();
        assertThat(phone.send(order).isAccepted()).isTrue();
        assertThat(phone.lookUp(order.id()).open())
                .singleElement()
                .returns(order.id().toString(), OmsReply.Order::clientOrderId)
                .returns(11L, OmsReply.Order::price);

        phone.send(phone.cancel(order.id()));
        exchange.drain();
        assertThat(phone.lookUp(order.id()).closed()).hasSize(1);
        pass(RequestId.MOST_AGE_MS + 1);

        assertThat(phone.send(order).code()).isEqualTo("too_old");
        assertThat(oms.machine.needsTicks()).isFalse();
    }

    @Test
    void theDeadlineCountsFromTheIdsDateAndRunsOnByTheTick() {
        SharedRequest order = phone.request(Requests.buy(0, 0, 10, 1), RequestId.NONE, -9_000);
        assertThat(phone.send(order).code()).isEqualTo("pending");
        oms.tickMs += 1_001;
        exchange.drain();
        assertThat(phone.lookUp(order.id()).closed().get(0).reason()).isEqualTo(CancelReason.DEADLINE);
        assertThat(phone.send(phone.request(Requests.buy(0, 0, 10, 1), RequestId.NONE, -10_001))
                        .code())
                .isEqualTo("expired");
    }

    @Test
    void aFullTableBlocksNoCancelAndNoOtherAccount() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 200_000, true));
        List<SharedRequest> orders = new ArrayList<>();
        do {
            orders.add(phone.buy(1, 1));
        } while (phone.send(orders.get(orders.size() - 1)).request() != 0);
        assertThat(phone.send(phone.buy(1, 1)).isFinal()).isFalse();

        assertThat(phone.send(phone.cancel(orders.get(0).id())).code()).isEqualTo("pending");
        assertThat(phone.send(phone.cancel(orders.get(0).id())).code()).isEqualTo("overloaded");
        assertThat(phone.send(phone.cancelAll()).code()).isEqualTo("pending");
        assertThat(phone.send(phone.cancelAll()).code()).isEqualTo("overloaded");
        new TradingDesk(oms, 2).deposit(0, 100);
        oms.apply(new OmsChange.SetShared(2, true, false));
        SharedTrader other = new SharedTrader(oms, 2);
        assertThat(other.send(other.buy(1, 1)).code()).isEqualTo("pending");

        pass(16_000);
        assertThat(phone.send(phone.buy(1, 1)).code()).isEqualTo("pending");
    }

    @Test
    void oneAccountsOrdersAndRefusalsLeaveRoomForAnothersIds() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 2_000_000, true));
        for (int round = 0; round < 8; round++) {
            pass(16_000);
            for (int order = 0; order < 3_000; order++) {
                phone.send(phone.buy(1, 1));
            }
        }
        TradingDesk other = exchange.fundedDesk(2, 100, 0);
        Request named = other.order(1, true, 1, 1);
        named.clientOrderId = "mine";
        other.send(named);

        assertThat(other.openOrders()).hasSize(1);
    }

    @Test
    void onlyAnOperatorLowersAFloorThatAWrongDateHasRaised() {
        pass(3_600_000);
        phone.send(phone.cancelAll());
        pass(200_000);
        oms.timeMs -= 3_700_000;
        assertThat(phone.send(phone.buy(10, 1)).code()).isEqualTo("too_old");

        oms.apply(new OmsChange.SetShared(1, true, true));
        pass(1);

        assertThat(phone.send(phone.buy(10, 1)).code()).isEqualTo("pending");
    }

    @Test
    void anOrderFromAWrongDateThatClosesLaterDoesNotRaiseTheFloorAgain() {
        pass(3_600_000);
        SharedRequest order = phone.buy(10, 1);
        phone.send(order);
        phone.send(phone.cancel(phone.buy(10, 1).id()));
        exchange.drain();
        pass(200_000);
        oms.timeMs -= 3_700_000;
        oms.apply(new OmsChange.SetShared(1, true, true));
        pass(1);
        phone.send(phone.cancel(order.id()));
        exchange.drain();
        assertThat(phone.lookUp(order.id()).closed()).hasSize(1);

        pass(200_000);

        assertThat(phone.send(phone.buy(10, 1)).code()).isEqualTo("pending");
    }

    @Test
    void aRevocationTellsTheAccountsConnectionsToAskAgain() {
        oms.reports();
        oms.apply(new OmsChange.Revoke(new Identity(Scope.TRADE, "1", 1)));

        assertThat(numbered.reports(Report.Kind.SESSION_ENDED)).singleElement().returns(0L, notice -> notice.token);
        assertThat(oms.query(new OmsCall.GetSharing(phone.key()), OmsReply.Watch.class)
                        .outcome())
                .isEqualTo(Outcome.REVOKED_KEY);
    }

    @Test
    void aBackupOfEarlierRulesShutsOutWhatTheLostOnesMayHaveTaken() {
        TestOms older = Exchange.underRules(6, 1, 1, 1).groupOf(1);
        SharedTrader trader = new SharedTrader(older, 1);
        SharedRequest lost = trader.cancelAll();
        assertThat(older.machine.vet(
                        TestOms.NODE, false, OmsCall.CODEC.encode(new OmsCall.SubmitShared(List.of(lost)))))
                .contains("version 7");
        older.recover(2, true);
        older.startRules(7);
        older.apply(new OmsChange.SetShared(1, true, false));

        assertThat(trader.send(lost).code()).isEqualTo("too_old");
    }

    @Test
    void aNumberedOrderIsFoundAndCancelledByItsIdAndNotEnteredAgain() {
        SharedRequest order = placeByNumber(1);

        assertThat(phone.send(order).code()).isEqualTo("too_old");
        assertThat(phone.lookUp(order.id()).open()).singleElement().returns(2L, OmsReply.Order::request);
        SharedRequest cancel = phone.cancel(order.id());
        phone.send(cancel);
        exchange.drain();

        assertThat(phone.send(cancel).isAccepted()).isTrue();
        assertThat(numbered.openOrders()).containsExactly(1L);
        assertThat(phone.send(phone.cancel(order.id())).code()).isEqualTo("not_open");
        assertThat(phone.lookUp(order.id()))
                .returns("unknown", closed -> closed.answer().code())
                .returns(true, OmsReply.SharedOrder::mayBeNumbered);
        assertThat(phone.lookUp(phone.buy(1, 1).id()).mayBeNumbered()).isFalse();
    }

    @Test
    void aNumberedOrderFromAFastClockIsNotEnteredAgainWhenItsDateHasCome() {
        SharedRequest order = placeByNumber(1, 12_000);
        pass(9_000);

        assertThat(phone.send(order).code()).isEqualTo("too_old");
    }

    @Test
    void aNumberedOrdersIdFromTheFarFutureLocksNobodyOut() {
        SharedRequest order = placeByNumber(1, 1_000_000_000);

        assertThat(phone.send(phone.cancel(order.id())).code()).isEqualTo("pending");
    }

    @Test
    void aNumberedOrderOfEarlierRulesIsFoundBehindASharedOne() {
        Exchange before = Exchange.underRules(7, 1, 1, 1);
        TestOms older = before.groupOf(1);
        TradingDesk desk = before.fundedDesk(1, 1_000, 0);
        SharedTrader trader = new SharedTrader(older, 1);
        older.apply(new OmsChange.SetShared(1, true, false));
        trader.send(trader.buy(10, 1));
        older.apply(new OmsChange.SetShared(1, false, false));
        RequestId id = trader.buy(10, 1).id();
        desk.logIn(Submission.TAKE_OVER);
        Request named = desk.order(1, true, 10, 1);
        named.clientOrderId = id.toString();
        // The shared order has the desk's first number.
        desk.buy(1, 10, 1);
        desk.send(named);
        older.apply(new OmsChange.SetShared(1, true, false));
        before.drain();
        assertThat(desk.openOrders()).containsExactly(1L, 2L);
        older.startRules(8);
        older.timeMs++;

        assertThat(trader.lookUp(id).open()).hasSize(1);
        trader.send(trader.cancel(id));
        before.drain();

        assertThat(desk.openOrders()).containsExactly(1L);
        assertThat(trader.lookUp(id).mayBeNumbered()).isTrue();
    }

    @Test
    void aNumberedOrderBehindTooManyOthersIsNotCalledClosed() {
        SharedRequest last = placeByNumber(NumberedOrders.MOST_READ);

        assertThat(phone.send(phone.cancel(last.id())).isFinal()).isFalse();
        assertThat(phone.lookUp(last.id()).mayBeNumbered()).isTrue();
        assertThat(phone.send(phone.cancel(phone.buy(1, 1).id())).code()).isEqualTo("not_open");
    }

    /** Returns the last of them, as a shared request. */
    private SharedRequest placeByNumber(int orders) {
        return placeByNumber(orders, 0);
    }

    private SharedRequest placeByNumber(int orders, long aheadMs) {
        oms.apply(new OmsChange.SetShared(1, false, false));
        numbered.logIn(Submission.TAKE_OVER);
        SharedRequest last = phone.request(Requests.buy(0, 0, 10, 1), RequestId.NONE, aheadMs);
        for (int left = orders; left > 0; left--) {
            Request named = numbered.order(1, true, 10, 1);
            named.clientOrderId = left > 1 ? "" : last.id().toString().toUpperCase(Locale.ROOT);
            numbered.send(named);
        }
        oms.apply(new OmsChange.SetShared(1, true, false));
        exchange.drain();
        pass(1);
        return last;
    }

    @Test
    void aCancelAllFollowsASymbolThatHasMoved() {
        exchange.drain();
        oms.apply(new OmsChange.Relist(1, "2", "1"));
        exchange.drain();
        Request onNewBook = Requests.buy(0, 0, 10, 1);
        onNewBook.instrument = oms.venue().instruments();
        SharedRequest order = phone.request(onNewBook, RequestId.NONE, 0);
        phone.send(order);
        exchange.drain();
        assertThat(phone.lookUp(order.id()).open()).hasSize(1);

        Request ofOldBook = Requests.of(0, 0, Action.CANCEL_ALL, 0, 0);
        ofOldBook.instrument = 1;
        phone.send(phone.request(ofOldBook, RequestId.NONE, 0));
        exchange.drain();

        assertThat(numbered.openOrders()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"CANCEL", "CANCEL_ALL"})
    void aFirstCancelFromASlowClockIsTakenOnceInACrowdedTable(Action action) {
        SharedRequest order = phone.buy(10, 1);
        phone.send(order);
        SharedRequest late = lateCancel(action, order.id());
        crowdOutTheIds();
        assertThat(phone.send(phone.request(Requests.buy(0, 0, 10, 1), RequestId.NONE, -30_000))
                        .code())
                .isEqualTo("too_old");

        assertThat(phone.send(late).code()).isEqualTo("pending");
        crowdOutTheIds();
        crowdOutTheIds();
        assertThat(phone.send(late).code()).isEqualTo("too_old");
        exchange.drain();
        assertThat(numbered.openOrders()).doesNotContain(2L);
    }

    @ParameterizedTest
    @EnumSource(names = {"CANCEL", "CANCEL_ALL"})
    void aCancelThatWasItselfCancelledStaysOut(Action action) {
        SharedRequest order = phone.buy(10, 1);
        phone.send(order);
        SharedRequest late = lateCancel(action, order.id());
        phone.send(phone.cancel(late.id()));
        assertThat(phone.send(late).code()).isEqualTo("cancelled");
        crowdOutTheIds();

        assertThat(phone.send(late).code()).isEqualTo("too_old");
    }

    private SharedRequest lateCancel(Action action, RequestId order) {
        return phone.request(Requests.of(0, 0, action, 0, 0), action == Action.CANCEL ? order : RequestId.NONE, -1_000);
    }

    /** Keeps half of the room taken for 16 s, so that all earlier IDs are forgotten. */
    private void crowdOutTheIds() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 200_000, true));
        phone.send(phone.buy(0, 1));
        for (int account = 2; account <= 3; account++) {
            pass(account == 2 ? 8_000 : 0);
            oms.apply(new OmsChange.SetShared(account, true, false));
            SharedTrader other = new SharedTrader(oms, new TradeKey(account, 1, 0), new SplittableRandom(oms.timeMs));
            for (int request = 0; request < 300; request++) {
                other.send(other.buy(0, 1));
            }
        }
        pass(8_000);
    }

    @Test
    void ordersThatCloseTogetherLeaveOtherAccountsTheirRoom() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 200_000, true));
        List<SharedTrader> traders = new ArrayList<>(List.of(phone));
        for (int account = 2; account <= 3; account++) {
            new TradingDesk(oms, account).deposit(0, 1_000);
            oms.apply(new OmsChange.SetShared(account, true, false));
            traders.add(new SharedTrader(oms, account));
        }
        for (int round = 0; round < 10; round++) {
            for (SharedTrader trader : traders.subList(0, 2)) {
                IntStream.range(0, 100).forEach(order -> trader.send(trader.buy(1, 1)));
            }
            pass(RequestId.MOST_AGE_MS + 1);
        }
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 150_000, true));
        traders.subList(0, 2).forEach(trader -> trader.send(trader.cancelAll()));
        exchange.drain();

        assertThat(traders.get(2).send(traders.get(2).cancelAll()).code()).isEqualTo("pending");
    }

    private void pass(long millis) {
        oms.timeMs += millis;
        oms.tickMs += millis;
        oms.command(TestOms.NODE, new OmsCall.Tick());
    }
}
