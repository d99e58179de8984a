package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class TwoTutorsTest {
    @Test
    void aVoterThatTwoCandidatesOfferTheirSnapshotsFetchesOne() {
        var scenario = new Scenario(5);
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica away = scenario.peersOf(leader).get(0);
        List<SimReplica> candidates = scenario.peersOf(leader).subList(2, 4);
        scenario.peersOf(leader).subList(0, 2).forEach(replica -> replica.host().crash());
        scenario.waitSeconds(9);
        scenario.trade(4_000);
        scenario.waitSeconds(2);
        candidates.forEach(scenario::snapshot);
        leader.host().crash();
        candidates.forEach(candidate -> scenario.world.network().delay(candidate.host(), away.host(), 40 * World.MILLIS));
        away.host().disk().setSlow(true);
        scenario.forgetHistory();

        away.host().start();

        scenario.awaitLog(away, "installed a snapshot");
        assertThat(candidates).flatMap(scenario::logOf).noneMatch(line -> line.startsWith("elected"));
        away.host().disk().setSlow(false);
        scenario.healAndAudit();
    }
}
