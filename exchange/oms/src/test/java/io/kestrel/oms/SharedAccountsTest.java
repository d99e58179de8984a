package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    private void pass(long millis) {
        oms.timeMs += millis;
        oms.tickMs += millis;
        oms.command(TestOms.NODE, new OmsCall.Tick());
    }
}
