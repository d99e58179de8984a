package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import org.junit.jupiter.api.Test;

/** What the first rules have left in the log, or on its way to matching. */
class UpgradedOrdersTest {
    private final Exchange exchange = Exchange.underRules(1, 1, 1, 2);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk maker = new TradingDesk(oms, 1).deposit(0, 1_000).logIn(0);
    private final long order = maker.buy(1, 10, 10);

    @Test
    void aReduceIsCountedOnceItsResultHasCome() {
        maker.reduce(order, 3);
        exchange.startRules(OmsMachine.RULES_VERSION);
        maker.reduce(order, 1);
        exchange.drain();
        maker.amend(order, 11, 8);

        assertEndsWith(11, 8);
    }

    @Test
    void anAmendThatOvertakesItsResultSkewsNoLaterOne() {
        maker.reduce(order, 4);
        exchange.startRules(OmsMachine.RULES_VERSION);
        maker.amend(order, 10, 10);
        exchange.drain();
        maker.amend(order, 10, 20);
        assertEndsWith(10, 20);

        maker.amend(order, 10, 3);
        assertEndsWith(10, 3);
    }

    @Test
    void theSkewEndsAlthoughSomeChangeIsAlwaysOnItsWay() {
        maker.reduce(order, 4);
        exchange.startRules(OmsMachine.RULES_VERSION);
        maker.amend(order, 10, 10);
        exchange.match(oms, 1, Integer.MAX_VALUE);
        maker.amend(order, 12, 30);
        maker.reduce(order, 2);
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
        exchange.deliver("results-1", oms, Integer.MAX_VALUE);
        maker.amend(order, 11, 20);

        assertEndsWith(11, 20);
    }

    @Test
    void aSkewThatTheSecondRulesHaveLeftEndsWithThem() {
        maker.reduce(order, 4);
        exchange.startRules2();
        maker.amend(order, 10, 10);
        exchange.drain();
        maker.amend(order, 10, 20);
        assertEndsWith(10, 16);

        exchange.startRules(3);
        maker.amend(order, 10, 20);
        assertEndsWith(10, 20);
    }

    /** The digest is what release 0.1.0 gives for this one entry. */
    @Test
    void settingTheFirstRulesGivesTheirReleasesDigest() {
        TestOms blank = new TestOms(1);
        blank.apply(new OmsChange.SetRules(1));

        assertThat(blank.machine.digest()).isEqualTo(-8905915917702188459L);
    }

    private void assertEndsWith(long price, long open) {
        exchange.drain();
        assertThat(oms.openOrders(1, 0)).containsExactly(new OmsReply.Order(order, 1, true, price, open, 0, 0));
        assertThat(maker.balance(0).frozen()).isEqualTo(price * open);
        assertThat(oms.venue().strayResults()).isZero();
    }
}
