package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.fault.BusOutage;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.Positions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Order management takes its results from matching while the bus is late, and from the bus otherwise. */
class BusOutageTest {
    @ParameterizedTest
    @EnumSource
    void severalGroupsSettleEveryResultWithoutTheBus(BusOutage outage) {
        Scenario scenario =
                new Scenario(new ExchangeSize(3, 2, 2, 2, ExchangeSize.of(3).tuning()));

        outage.play(scenario.exchange);

        scenario.healAndAudit();
    }

    @Test
    void matchingServesResultsOnlyWhileTheBusIsLate() {
        Scenario scenario = new Scenario(3);
        SimReplica oms = scenario.awaitLeader("oms-1");
        SimReplica matching = scenario.awaitLeader("matching-1");
        scenario.trade(2_000);
        scenario.waitSeconds(2);
        assertThat(scenario.sentBy(matching)).noneMatch(NodeMessage.Picked.class::isInstance);

        scenario.group("bus-1").hosts().forEach(SimHost::pause);
        scenario.trade(2_000);
        scenario.awaitLog(oms, "from matching, because the bus is late");
        scenario.group("bus-1").hosts().forEach(SimHost::resume);
        scenario.trade(5_000);
        scenario.awaitLog(oms, "from the bus again");

        scenario.forgetHistory();
        scenario.trade(2_000);
        assertThat(scenario.sentBy(matching)).noneMatch(NodeMessage.Picked.class::isInstance);
        scenario.healAndAudit();
    }

    @Test
    void aConnectionToMatchingThatDiedBeforeTheBusDelaysNoFillForLong() {
        Scenario scenario = new Scenario(3);
        SimReplica oms = scenario.awaitLeader("oms-1");
        List<SimLink> asking = new ArrayList<>();
        scenario.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.GetEnd && link.local().equals(oms.host())) {
                asking.add(link);
            }
        });
        scenario.trade(100);
        scenario.waitSeconds(1);

        asking.get(asking.size() - 1).silence();
        scenario.group("bus-1").hosts().forEach(SimHost::pause);
        scenario.trade(100);

        assertThat(scenario.exchange.hasSettledEveryResult()).isFalse();
        assertThat(scenario.world.runUntil(scenario.exchange::hasSettledEveryResult, World.SECONDS))
                .isTrue();
        scenario.healAndAudit();
    }

    @Test
    void tradesAndTheTrimStillWaitForTheBus() {
        Scenario scenario = new Scenario(3);
        SimReplica oms = scenario.awaitLeader("oms-1");
        SimReplica matching = scenario.awaitLeader("matching-1");
        NodeStatus.Output results = scenario.output(matching, "results-1");
        NodeStatus.Output trades = scenario.output(oms, "trades-1");

        scenario.world
                .network()
                .cut(
                        scenario.group("matching-1").hosts(),
                        scenario.group("bus-1").hosts());
        scenario.trade(500);
        scenario.waitSeconds(3);

        assertThat(scenario.output(oms, "trades-1").last().id())
                .isGreaterThan(trades.last().id());
        assertThat(received(scenario, "bus-1", "trades-1")).isEqualTo(trades.last());
        assertThat(scenario.output(matching, "results-1").trimmed().id())
                .isLessThanOrEqualTo(results.last().id());
        scenario.healAndAudit();
        scenario.waitSeconds(2);
        NodeStatus.Output refilled = scenario.output(scenario.awaitLeader("matching-1"), "results-1");
        assertThat(refilled.trimmed()).isEqualTo(refilled.last());
    }

    @Test
    void aBusThatIsOnlySlowDelaysNoFillForLong() {
        Scenario scenario = new Scenario(3);
        for (SimHost bus : scenario.group("bus-1").hosts()) {
            scenario.group("matching-1")
                    .hosts()
                    .forEach(from -> scenario.world.network().narrow(from, bus, 2_000));
        }

        scenario.trade(3_000);

        assertThat(scenario.world.runUntil(scenario.exchange::hasSettledEveryResult, World.SECONDS / 2))
                .isTrue();
        assertThat(received(scenario, "bus-1", "results-1").id())
                .isLessThan(received(scenario, "oms-1", "results-1").id() / 2);
    }

    /** Nobody else has seen them, so the survivor is admitted without them, and gives their IDs to other results. */
    @Test
    void resultsThatStillAwaitTheirReceiptsAreDroppedAtAForcedAdmission() {
        Scenario scenario = new Scenario(3);
        SimReplica matching = scenario.awaitLeader("matching-1");
        SimReplica survivor = scenario.peersOf(matching).get(0);
        scenario.group("bus-1").hosts().forEach(SimHost::crash);
        scenario.trade(100);
        scenario.waitSeconds(1);
        Position settled = received(scenario, "oms-1", "results-1");

        scenario.isolateFromPeers(survivor);
        long orderId = received(scenario, "matching-1", "orders-1-1").id();
        scenario.exchange.wiretap().listen((link, message) -> {
            boolean confirms =
                    message instanceof NodeMessage.Tail tail && tail.tail().id() > orderId;
            if (link.local().equals(matching.host()) && (confirms || message instanceof NodeMessage.Append)) {
                link.silence();
            }
        });
        scenario.forgetHistory();
        scenario.exchange.traders().send(100);
        scenario.world.runFor(50 * World.MILLIS);
        assertThat(scenario.sentBy(matching)).anyMatch(NodeMessage.Picked.class::isInstance);
        assertThat(received(scenario, "oms-1", "results-1")).isEqualTo(settled);

        scenario.peersOf(survivor).forEach(peer -> scenario.replaceDisk(peer, SimDisk.Backup.EMPTY));
        scenario.world.network().mendAll();
        scenario.group("matching-1").hosts().forEach(SimHost::start);
        scenario.waitSeconds(3);
        for (String stream : List.of("results-1", "receipts-1-1")) {
            scenario.exchange.wiretap().stream(stream)
                    .forgetAfter(received(scenario, "oms-1", stream).id());
        }
        scenario.exchange.wiretap().forgetFencesAt("matching-1");
        scenario.await(scenario.exchange.operator().control(survivor, NodeMessage.ForceAdmission::new));
        scenario.trade(100);

        scenario.exchange.await("the survivor's results are settled", scenario.exchange::hasSettledEveryResult);
    }

    private static Position received(Scenario scenario, String group, String stream) {
        return Positions.of(scenario.statusOf(scenario.awaitLeader(group))).received(stream);
    }
}
