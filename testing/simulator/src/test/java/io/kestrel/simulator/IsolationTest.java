package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Trade;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SettlingConsumer;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.Positions;
import io.kestrel.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With two groups of each kind, the loss of a whole group delays only what that group holds. */
class IsolationTest {
    private static final long BUDGET_BYTES = 8 << 10;
    private static final String EVERY_TRADE = "every trade of the first group is published";

    @ParameterizedTest
    @ValueSource(strings = {"oms-2", "matching-2"})
    void theOthersTradeOnWhileAGroupIsDead(String group) {
        Scenario scenario = twoOfEach(ExchangeSize.of(3));
        scenario.group(group).hosts().forEach(SimHost::crash);
        assertThatTheFirstGroupsTrade(scenario);
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-2", "matching-2"})
    void theOthersTradeOnWhileAGroupIsFrozen(String group) {
        Scenario scenario = twoOfEach(ExchangeSize.of(3));
        scenario.group(group).hosts().forEach(SimHost::pause);
        assertThatTheFirstGroupsTrade(scenario);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOthersTradesArePublishedWhileABusGroupIsLost(boolean frozen) {
        Scenario scenario = twoOfEach(ExchangeSize.of(3));
        scenario.group("bus-2").hosts().forEach(frozen ? SimHost::pause : SimHost::crash);

        KnownBug.expectFailure("JN-14", EVERY_TRADE, () -> assertThatTheFirstGroupsTrade(scenario));
    }

    /** A trades stream is in the order of settlement, so the first trade that waits for its result holds up the later ones. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostBusGroupDelaysOnlyItsStreamsAndTheTradesBehindItsResults(boolean frozen) {
        Scenario scenario = twoOfEach(ExchangeSize.of(3));
        scenario.group("bus-2").hosts().forEach(frozen ? SimHost::pause : SimHost::crash);
        SettlingConsumer settlement = scenario.exchange.settlement();
        long heldId = settlement.committedId("results-2");

        for (int round = 0; round < 5; round++) {
            long readId = settlement.committedId("results-1");
            tradeAndRest(scenario);
            assertThat(scenario.exchange.hasSettledEveryResult()).isTrue();
            assertThat(settlement.committedId("results-1"))
                    .isGreaterThan(readId)
                    .isEqualTo(scenario.output(scenario.awaitLeader("matching-1"), "results-1")
                            .last()
                            .id());
        }

        scenario.exchange.auditWithoutTheBus();
        assertThat(settlement.committedId("trades-1"))
                .isEqualTo(scenario.exchange.wiretap().stream("trades-1").decode(in -> new Trade().read(in)).stream()
                        .takeWhile(trade -> trade.matchingGroup == 1 || trade.resultId <= heldId)
                        .count());
        assertThat(scenario.exchange.traders().pressureRefusals()).isZero();
        scenario.healAndAudit();
    }

    @Test
    void statusNamesATradeThatWaitsForTheBusToCommitItsResult() {
        Scenario scenario = twoOfEach(ExchangeSize.of(3));
        SimReplica oms = scenario.awaitLeader("oms-1");
        SimReplica bus = scenario.awaitLeader("bus-2");
        scenario.trade(50);
        scenario.peersOf(bus).forEach(follower -> follower.host().pause());

        scenario.exchange.await("a trade waits for its result", () -> {
            // Few make a trade of oms-1 in matching-2.
            scenario.exchange.traders().send(20);
            return scenario.output(oms, "trades-1").stuck().contains("has yet to commit the results");
        });
        scenario.healAndAudit();
    }

    @Test
    void aDeadOrderManagementGroupClosesTheVenueOnlyAtTheDiskBudget() {
        Scenario scenario = twoOfEach(ExchangeSize.of(3, BUDGET_BYTES));
        scenario.group("oms-2").hosts().forEach(SimHost::crash);
        SimReplica matching = scenario.awaitLeader("matching-1");
        scenario.exchange.await("an order is refused for lack of room", () -> {
            scenario.exchange.traders().send(3);
            return scenario.exchange.traders().pressureRefusals() > 0;
        });
        assertThat(scenario.output(matching, "results-1").heldBytes()).isBetween(BUDGET_BYTES * 3 / 4, BUDGET_BYTES);
        scenario.healAndAudit();
    }

    private static Scenario twoOfEach(ExchangeSize one) {
        return new Scenario(new ExchangeSize(3, 2, 2, 2, one.tuning()));
    }

    private static void tradeAndRest(Scenario scenario) {
        for (int burst = 0; burst < 100; burst++) {
            scenario.exchange.traders().send(3);
            scenario.world.runFor(10 * World.MILLIS);
        }
        scenario.waitSeconds(1);
    }

    /** Ten seconds are longer than every timeout, so nothing is merely waiting to give up. */
    private static void assertThatTheFirstGroupsTrade(Scenario scenario) {
        SettlingConsumer settlement = scenario.exchange.settlement();
        SimReplica oms = scenario.awaitLeader("oms-1");
        SimReplica matching = scenario.awaitLeader("matching-1");
        long settledId = settlement.committedId("trades-1");
        int roundsWithTrades = 0;
        // A round's random orders need not cross, so each step of their way is checked in every round.
        for (int round = 0; round < 10 && roundsWithTrades < 5; round++) {
            long orderId = scenario.output(oms, "orders-1-1").last().id();
            long resultId = scenario.output(matching, "results-1").last().id();
            tradeAndRest(scenario);
            NodeStatus.Output orders = scenario.output(oms, "orders-1-1");
            assertThat(orders.publishedId())
                    .isGreaterThan(orderId)
                    .isEqualTo(orders.last().id());
            assertThat(Positions.of(scenario.statusOf(oms))
                            .received("results-1")
                            .id())
                    .isGreaterThan(resultId)
                    .isEqualTo(scenario.output(matching, "results-1").last().id());
            long tradeId = scenario.output(oms, "trades-1").last().id();
            assertThat(settlement.committedId("trades-1")).as(EVERY_TRADE).isEqualTo(tradeId);
            roundsWithTrades += tradeId > settledId ? 1 : 0;
            settledId = tradeId;
        }
        assertThat(roundsWithTrades).isEqualTo(5);
        assertThat(scenario.exchange.traders().pressureRefusals()).isZero();
        scenario.healAndAudit();
    }
}
