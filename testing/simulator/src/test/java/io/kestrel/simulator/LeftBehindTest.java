package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restarts and long waits leave nothing behind. */
class LeftBehindTest {
    /** The venue is quiet, so no snapshot is ever due by the log's size. */
    @Test
    void aHundredRestartsLeaveFewLogFiles() {
        var tuning = new Tuning(100, 256 << 10, 512 << 10, 512, 1 << 10, 100, 1L << 30, 16 << 10);
        var scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, tuning));
        SimHost host =
                scenario.peersOf(scenario.awaitLeader("matching-1")).get(0).host();

        for (int restart = 0; restart < 100; restart++) {
            host.crash();
            host.start();
            scenario.world.runFor(300 * World.MILLIS);

            assertThat(host.disk().paths())
                    .filteredOn(path -> path.contains("log-"))
                    .hasSizeLessThan(20);
        }
        scenario.healAndAudit();
    }

    @Test
    void aHundredInstalledSnapshotsLeaveNoStateAndFewFiles() {
        var tuning = new Tuning(100, 2 << 10, 1 << 10, 512, 1 << 10, 100, 1L << 30, 16 << 10);
        var scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, tuning));
        SimReplica leader = scenario.awaitLeader("matching-1");
        SimReplica behind = scenario.peersOf(leader).get(0);

        for (int install = 0; install < 100; install++) {
            var replaced = (MatchingMachine) behind.machine();
            assertThat(replaced.stateBytes()).isPositive();
            scenario.forgetHistory();
            scenario.isolateFromPeers(behind);
            scenario.world.network().linksOf(behind.host()).forEach(SimLink::reset);
            scenario.trade(500);
            // So long does the leader keep its log for a member that is away.
            scenario.waitSeconds(8);
            scenario.snapshot(leader);
            scenario.world.network().mendAll();
            scenario.awaitLog(behind, "installed a snapshot");

            assertThat(replaced.stateBytes()).isZero();
            assertThat(behind.host().disk().paths())
                    .filteredOn(path -> !path.contains("streams/"))
                    .hasSizeLessThan(25);
            assertThat(behind.host().disk().usedBytes())
                    .isLessThan(2 * leader.host().disk().usedBytes());

            // Until the leader has heard of it, it keeps its log, and the next round would need no snapshot.
            scenario.exchange.await(
                    "it keeps up", () -> scenario.statusOf(leader).keepingUp().contains(behind.name()));
        }
        scenario.healAndAudit();
    }

    @Test
    void aMemberThatWasBrieflyAwayNeedsNoSnapshot() {
        var tuning = new Tuning(100, 2 << 10, 1 << 10, 512, 1 << 10, 100, 1L << 30, 16 << 10);
        var scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, tuning));
        SimReplica leader = scenario.awaitLeader("matching-1");
        SimReplica behind = scenario.peersOf(leader).get(0);
        List<String> events = new ArrayList<>();
        scenario.world.trace().onEvent((host, event) -> events.add(event));

        for (int absence = 0; absence < 5; absence++) {
            scenario.isolateFromPeers(behind);
            scenario.world.network().linksOf(behind.host()).forEach(SimLink::reset);
            scenario.trade(500);
            scenario.world.network().mendAll();
            scenario.waitSeconds(1);
        }

        assertThat(events).noneMatch(event -> event.startsWith("installed a snapshot"));
        scenario.healAndAudit();
    }

    @Test
    void resultsThatLackTheirReceiptsAreLoggedOnceAndThenWait() {
        var scenario = new Scenario(3);
        SimReplica oms = scenario.awaitLeader("oms-1");
        scenario.group("matching-1").replicas().forEach(member -> scenario.cut(member, "oms-1"));
        long resultId = scenario.output(scenario.awaitLeader("bus-1"), "results-1")
                .last()
                .id();
        scenario.exchange.traders().send(100);
        scenario.waitSeconds(1);
        assertThat(scenario.output(scenario.awaitLeader("bus-1"), "results-1")
                        .last()
                        .id())
                .isGreaterThan(resultId);
        scenario.forgetHistory();

        scenario.waitSeconds(2);

        assertThat(scenario.sentBy(oms))
                .filteredOn(message -> message instanceof NodeMessage.SubscribeFor)
                .hasSizeLessThan(3);
        scenario.healAndAudit();
    }
}
