package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The second matching group gets its first instrument after the others have started the fifth rules. */
class LateMatchingGroupTest {
    private final Exchange exchange = Exchange.underRules(4, 1, 2, 2, List.of(new Instrument(1, "A", "1", "1", 1)));
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk desk = new TradingDesk(oms, 1).deposit(0, 1_000).logIn(0);

    @BeforeEach
    void upgradeTheOthers() {
        oms.startRules(5);
        exchange.matcher(1).startRules(5, 1);
        exchange.match(oms, 1, Integer.MAX_VALUE);
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
    }

    @Test
    void anOrderWithTermsIsRefusedUntilItIsUpgraded() {
        list();
        buyWithExpiry();
        exchange.drain();
        buyWithExpiry();
        assertThat(desk.refusals()).containsExactly(Outcome.INVALID_OPTIONS, Outcome.INVALID_OPTIONS);
        assertThat(desk.balance(0).frozen()).isZero();

        exchange.matcher(2).startRules(5, 1);
        exchange.drain();
        assertRestsInTheBook(buyWithExpiry());
    }

    @Test
    void anOrderThatPaysFeesIsRefusedUntilItIsUpgraded() {
        oms.apply(new OmsChange.SetFees(0, List.of(new FeeRates(100, 200))));
        list();
        desk.buy(2, 10, 5);
        assertThat(desk.refusals()).containsExactly(Outcome.HALTED);

        exchange.matcher(2).startRules(5, 1);
        exchange.drain();
        assertRestsInTheBook(desk.buy(2, 10, 5));
    }

    @Test
    void aBandIsRefusedButAPlainOrderIsTaken() {
        list();
        assertThat(oms.change(new OmsChange.SetBand(2, 100, 10)).toString()).contains("matching-2 has not started");
        assertRestsInTheBook(desk.buy(2, 10, 5));
    }

    @Test
    void oneThatIsUpgradedAlreadyShowsItWithoutAnOrder() {
        exchange.matcher(2).startRules(5, 1);
        list();
        exchange.drain();
        assertRestsInTheBook(buyWithExpiry());
    }

    private void list() {
        oms.apply(new OmsChange.ListInstruments(List.of(new Instrument(2, "B", "1", "1", 2))));
    }

    private long buyWithExpiry() {
        Request order = desk.order(2, true, 10, 5);
        order.expiryMs = oms.timeMs + 60_000;
        return desk.send(order);
    }

    private void assertRestsInTheBook(long order) {
        exchange.drain();
        assertThat(desk.openOrders()).containsExactly(order);
        desk.cancelAll(2);
        exchange.drain();
        assertThat(desk.openOrders()).isEmpty();
    }
}
