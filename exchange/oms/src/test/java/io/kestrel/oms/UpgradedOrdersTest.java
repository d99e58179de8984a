package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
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
    void anAmendIsRefusedUntilItCanBeExact() {
        maker.reduce(order, 4);
        exchange.startRules(OmsMachine.RULES_VERSION);
        assertRefusesAmends();
        exchange.match(oms, 1, Integer.MAX_VALUE);
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
        while (!oms.stepSnapshot(1 << 20)) {
            assertThat(maker.openOrders()).containsExactly(order);
        }
        assertRefusesAmends();
        assertEndsWith(10, 6);

        for (long total : new long[] {10, 20, 3}) {
            maker.amend(order, 10, total);
            assertEndsWith(10, total);
        }
    }

    @Test
    void anEarlierResultDoesNotEndTheRefusals() {
        maker.reduce(order, 1);
        maker.reduce(order, 3);
        exchange.startRules(OmsMachine.RULES_VERSION);
        exchange.match(oms, 1, Integer.MAX_VALUE);
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);
        exchange.deliver("results-1", oms, 1);

        assertRefusesAmends();
        assertEndsWith(10, 6);
    }

    @Test
    void theRefusalsEndAlthoughNoRequestHasAResult() {
        exchange.startRules(OmsMachine.RULES_VERSION);
        exchange.drain();
        assertThat(maker.reports(Report.Kind.MISSED)).isEmpty();
        maker.amend(order, 11, 8);

        assertEndsWith(11, 8);
    }

    @Test
    void eachGroupWaitsOnlyForItsOwnRequestsToThatMatchingGroup() {
        Exchange wide = Exchange.underRules(1, 2, 2, 2);
        TestOms second = wide.groupOf(2);
        new TradingDesk(wide.groupOf(1), 1).deposit(0, 1_000).logIn(0).buy(1, 10, 10);
        TradingDesk desk = new TradingDesk(second, 2).deposit(0, 1_000).logIn(0);
        long own = desk.buy(1, 10, 10);
        desk.buy(2, 10, 10);
        desk.reduce(own, 4);
        wide.startRules(OmsMachine.RULES_VERSION);
        wide.match(wide.groupOf(1), 1, Integer.MAX_VALUE);
        wide.deliver("results-1", second, Integer.MAX_VALUE);
        desk.amend(own, 10, 10);
        assertThat(desk.refusals()).containsExactly(Outcome.RATE_LIMITED);

        wide.match(second, 1, Integer.MAX_VALUE);
        wide.deliver("receipts-1-2", second, Integer.MAX_VALUE);
        wide.deliver("results-1", second, Integer.MAX_VALUE);
        desk.amend(own, 10, 10);
        wide.drain();
        assertThat(second.openOrders(2, 0)).contains(new OmsReply.Order(own, 1, true, 10, 10, 0, 0));
        assertThat(wide.groups).allMatch(group -> group.venue().strayResults() == 0);
    }

    @Test
    void aSkewOfTheSecondRulesEndsAlthoughSomeChangeIsAlwaysOnItsWay() {
        maker.reduce(order, 4);
        exchange.startRules2();
        maker.amend(order, 10, 10);
        exchange.startRules(OmsMachine.RULES_VERSION);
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

    private void assertRefusesAmends() {
        maker.amend(order, 10, 10);
        assertThat(maker.refusals()).containsExactly(Outcome.RATE_LIMITED);
    }

    private void assertEndsWith(long price, long open) {
        exchange.drain();
        assertThat(oms.openOrders(1, 0))
                .containsExactly(oms.asListed(new OmsReply.Order(order, 1, true, price, open, 0, 0)));
        assertThat(maker.balance(0).frozen()).isEqualTo(price * open);
        assertThat(oms.venue().strayResults()).isZero();
    }
}
