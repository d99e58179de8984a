package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.exchange.Replica;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.Rehearsal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's side of backup and of judging a survivor. */
class UpkeepTest {
    private static final String RESULTS = "results-1";

    @Test
    void aHoldThatNobodyReleasesEndsByItself() {
        var scenario = new Scenario(3);
        Replica leader = scenario.awaitLeader("oms-1");
        scenario.await(scenario.exchange.operator().control(leader, call -> new NodeMessage.HoldInput(call, 1000)));
        long heldId = scenario.output(leader, "orders-1-1").last().id();

        scenario.exchange.traders().send(20);
        scenario.world.runFor(World.SECONDS / 2);
        assertThat(scenario.output(leader, "orders-1-1").last().id()).isEqualTo(heldId);

        scenario.exchange.drainAndAudit();
        assertThat(scenario.output(leader, "orders-1-1").last().id()).isGreaterThan(heldId);
    }

    @Test
    void aRehearsalReachesTheEndOfTheLogFindsOtherContentAndChangesNothing() {
        var scenario = new Scenario(3);
        Replica survivor = scenario.awaitLeader("matching-1");
        scenario.snapshot(survivor);
        scenario.trade(20);
        scenario.exchange.drainAndAudit();
        // A restarted node replays as far as the last check, so the crash comes between a result and the next one.
        for (long id = scenario.output(survivor, RESULTS).last().id();
                scenario.output(survivor, RESULTS).last().id() == id; ) {
            scenario.waitSeconds(1);
            id = scenario.output(survivor, RESULTS).last().id();
            scenario.trade(1);
        }
        Position last = scenario.output(survivor, RESULTS).last();
        scenario.group("matching-1").hosts().forEach(host -> host.crash());
        survivor.host().start();
        scenario.waitSeconds(1);
        NodeStatus before = scenario.statusOf(survivor);
        assertThat(scenario.output(survivor, RESULTS).last().id()).isLessThan(last.id());
        NodeStatus.Input same = tail(last);
        NodeStatus.Input other = tail(new Position(last.id(), ~last.checksum()));

        Rehearsal.Findings findings = Rehearsal.Findings.CODEC.decode(scenario.await(scenario.exchange
                .operator()
                .control(survivor, call -> new NodeMessage.Rehearse(call, List.of(same, other)))));

        assertThat(findings.positions().output(RESULTS).last()).isEqualTo(last);
        assertThat(findings.contradicted()).containsExactly(other);
        assertThat(scenario.statusOf(survivor).digest()).isEqualTo(before.digest());
        scenario.healAndAudit();
    }

    private static NodeStatus.Input tail(Position position) {
        return new NodeStatus.Input(RESULTS, position, new Epoch("", 0, 0), 0);
    }
}
