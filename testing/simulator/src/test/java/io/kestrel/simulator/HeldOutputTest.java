package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Output that only one member still has, which that member computed anew after a reboot. The leader starts from a snapshot
 * and has lost a file of it, and the third member needs that snapshot.
 */
class HeldOutputTest {
    private static final Tuning TUNING = new Tuning(100, 2 << 10, 1 << 10, 512, 1 << 10, 100, 1L << 30, 16 << 10);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itReachesTheMembersThatWaitForIt(boolean snapshotEndsAtACheck) {
        var scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, TUNING));
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica rebooted = scenario.peersOf(leader).get(0);
        SimReplica behind = scenario.peersOf(leader).get(1);
        behind.host().crash();
        scenario.trade(500);
        scenario.waitSeconds(1);
        // With no gateway there are no leases, and so the deposits are the last commands.
        scenario.exchange.gateways().forEach(SimHost::crash);
        scenario.waitSeconds(15);
        scenario.group("bus-1").hosts().forEach(SimHost::crash);
        // A check follows the first deposits at once, and the next is not due for 100 ms.
        for (int i = 0; i < 2; i++) {
            scenario.exchange.topUp();
            scenario.exchange.await("they are committed", scenario.exchange.operator()::isIdle);
        }
        scenario.waitSeconds(snapshotEndsAtACheck ? 1 : 0);
        scenario.snapshot(leader);
        scenario.waitSeconds(1);
        NodeStatus status = scenario.statusOf(leader);
        assertThat(status.lastIndex() - status.snapshotIndex()).isEqualTo(snapshotEndsAtACheck ? 0 : 1);
        Position held = scenario.output(leader, "changes-1").last();
        leader.host().crash();
        rebooted.host().cutPower();
        leader.host().disk().paths().stream()
                .filter(path -> path.contains("changes-1"))
                .forEach(leader.host().disk()::erase);
        scenario.forgetHistory();

        scenario.group("oms-1").hosts().forEach(SimHost::start);

        assertThat(scenario.world.runUntil(
                        () -> scenario.group("oms-1").leader().isPresent(), 5 * World.SECONDS))
                .as("a leader serves")
                .isTrue();
        assertThat(scenario.logOf(behind)).anyMatch(line -> line.startsWith("installed a snapshot"));
        assertThat(scenario.output(behind, "changes-1").last()).isEqualTo(held);
        scenario.healAndAudit();
    }

    /** Here the rebooted member leads, and no majority has its state without the three that wait for its output. */
    @Test
    void itReachesAMajorityThatIsInstallingAnotherMembersSnapshot() {
        var scenario = new Scenario(new ExchangeSize(5, 1, 1, 1, TUNING));
        SimReplica rebooted = scenario.awaitLeader("oms-1");
        SimReplica tutor = scenario.peersOf(rebooted).get(0);
        List<SimReplica> behind = scenario.peersOf(rebooted).subList(1, 4);
        SimHost emptied = behind.get(0).host();
        behind.subList(1, 3).forEach(replica -> replica.host().crash());
        scenario.trade(500);
        scenario.waitSeconds(1);
        scenario.exchange.gateways().forEach(SimHost::crash);
        scenario.waitSeconds(15);
        scenario.group("bus-1").hosts().forEach(SimHost::crash);
        scenario.exchange.topUp();
        scenario.waitSeconds(1);
        scenario.snapshot(tutor);
        scenario.waitSeconds(1);
        Position held = scenario.output(tutor, "changes-1").last();
        tutor.host().crash();
        rebooted.host().cutPower();
        emptied.cutPower();
        emptied.disk().restore(SimDisk.Backup.EMPTY, "an empty disk");
        tutor.host().disk().paths().stream()
                .filter(path -> path.contains("changes-1"))
                .forEach(tutor.host().disk()::erase);
        scenario.forgetHistory();
        behind.subList(1, 3).forEach(replica -> replica.host().cutPower());
        // While it replays, it votes and does not stand.
        rebooted.host().disk().setHung("apply", true);
        scenario.group("oms-1").hosts().forEach(SimHost::start);
        scenario.exchange.await(
                "the three have that snapshot in memory",
                () -> behind.stream()
                        .allMatch(replica -> scenario.statusOf(replica).commitIndex()
                                == scenario.statusOf(tutor).snapshotIndex()));

        tutor.host().pause();
        rebooted.host().disk().setHung("apply", false);
        scenario.waitSeconds(1);
        tutor.host().disk().setNearlyFull(true);
        tutor.host().resume();

        assertThat(scenario.world.runUntil(
                        () -> scenario.group("oms-1").leader().isPresent(), 5 * World.SECONDS))
                .as("a leader serves")
                .isTrue();
        for (SimReplica replica : behind) {
            scenario.awaitLog(replica, "installed a snapshot");
            assertThat(scenario.output(replica, "changes-1").last().id()).isGreaterThanOrEqualTo(held.id());
        }
        scenario.healAndAudit();
    }
}
