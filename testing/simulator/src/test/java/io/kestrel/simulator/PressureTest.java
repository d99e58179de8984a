package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a new leader makes of disks and receivers that it has not heard. */
class PressureTest {
    private static final String VENUE_IS = "pressure on the venue is now ";

    private final Scenario scenario = new Scenario(3);
    private final SimReplica first = scenario.awaitLeader("oms-1");
    private final SimReplica second = scenario.peersOf(first).get(0);

    @Test
    void aFormerLeaderForgetsItsReceiversPressure() {
        fillBus(true);
        scenario.awaitLog(first, VENUE_IS + "FULL");
        scenario.handOver(second);
        fillBus(false);
        scenario.awaitLog(second, VENUE_IS + "NONE");
        scenario.waitSeconds(1);
        scenario.group("bus-1").hosts().forEach(SimHost::crash);
        scenario.forgetHistory();

        scenario.handOver(first);
        scenario.waitSeconds(2);

        assertThat(scenario.logOf(first)).noneMatch(line -> line.startsWith("pressure on"));
        scenario.healAndAudit();
    }

    @Test
    void aNewLeaderDoesNotReopenAFullVenue() {
        fillBus(true);
        scenario.awaitLog(first, VENUE_IS + "FULL");
        scenario.waitSeconds(1);

        scenario.handOver(second);
        scenario.waitSeconds(2);

        assertThat(scenario.logOf(second)).noneMatch(line -> line.startsWith("pressure on"));
        fillBus(false);
        scenario.healAndAudit();
    }

    @Test
    void aLeaderThatHasNotHeardTheBusTakesBackWhatItRaisedItself() {
        scenario.group("bus-1").hosts().forEach(SimHost::crash);
        scenario.handOver(second);
        List<SimReplica> full = scenario.peersOf(second);
        full.forEach(replica -> replica.host().disk().setNearlyFull(true));
        scenario.awaitLog(second, VENUE_IS + "FULL");

        full.forEach(replica -> replica.host().disk().setNearlyFull(false));

        scenario.awaitLog(second, VENUE_IS + "NONE");
        scenario.healAndAudit();
    }

    @Test
    void soDoesItTakeBackWhatAnEarlierLeaderRaisedForTheGroupsOwnLackOfRoom() {
        scenario.group("bus-1").hosts().forEach(SimHost::crash);
        List<SimReplica> full = scenario.peersOf(first);
        full.forEach(replica -> replica.host().disk().setNearlyFull(true));
        scenario.awaitLog(first, VENUE_IS + "FULL");
        scenario.waitSeconds(1);
        first.host().crash();

        full.forEach(replica -> replica.host().disk().setNearlyFull(false));

        scenario.awaitLog(scenario.awaitSuccessorOf(first), VENUE_IS + "NONE");
        scenario.healAndAudit();
    }

    @Test
    void aNewLeaderKeepsThePressureOfABusThatItHasNotHeard() {
        fillBus(true);
        scenario.awaitLog(first, VENUE_IS + "FULL");
        scenario.waitSeconds(1);
        scenario.group("bus-1").hosts().forEach(SimHost::crash);

        scenario.handOver(second);
        scenario.waitSeconds(3);

        assertThat(scenario.logOf(second)).noneMatch(line -> line.startsWith("pressure on"));
        fillBus(false);
        scenario.healAndAudit();
    }

    @Test
    void aMemberThatANewLeaderHasNotHeardHasNoRoom() {
        List<SimReplica> full = scenario.peersOf(first);
        full.forEach(replica -> replica.host().disk().setNearlyFull(true));
        scenario.awaitLog(first, VENUE_IS + "FULL");
        scenario.waitSeconds(1);
        second.host().crash();

        first.host().crash();
        first.host().start();
        scenario.waitSeconds(5);

        assertThat(scenario.awaitLeader("oms-1")).isEqualTo(first);
        assertThat(scenario.group("oms-1").replicas()).flatMap(scenario::logOf).doesNotContain(VENUE_IS + "NONE");
        full.forEach(replica -> replica.host().disk().setNearlyFull(false));
        scenario.healAndAudit();
    }

    @Test
    void aDeadMemberHasNoRoomEither() {
        List<SimReplica> followers = scenario.peersOf(first);
        followers.get(0).host().crash();
        followers.get(1).host().disk().setNearlyFull(true);

        scenario.awaitLog(first, VENUE_IS + "FULL");

        followers.get(0).host().start();
        scenario.awaitLog(first, VENUE_IS + "NONE");
        followers.get(1).host().disk().setNearlyFull(false);
        scenario.healAndAudit();
    }

    @Test
    void aChangeOfLeaderDoesNotCloseAHealthyVenue() {
        for (String group : List.of("oms-1", "matching-1", "bus-1")) {
            SimReplica old = scenario.awaitLeader(group);
            old.host().crash();
            scenario.awaitSuccessorOf(old);
        }
        scenario.waitSeconds(2);

        assertThat(scenario.logOf(scenario.awaitLeader("oms-1"))).noneMatch(line -> line.startsWith("pressure on"));
    }

    private void fillBus(boolean full) {
        scenario.group("bus-1").hosts().forEach(host -> host.disk().setNearlyFull(full));
    }
}
