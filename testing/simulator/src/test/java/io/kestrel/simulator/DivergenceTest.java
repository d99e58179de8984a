package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.replication.DivergedException;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DivergenceTest {
    @Test
    void aDivergedReplicaStopsBeforeItCanLead() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica diverged = scenario.peersOf(leader).get(0);
        inventMoney(diverged);

        scenario.await(scenario.exchange
                .operator()
                .control(leader, call -> new NodeMessage.TransferLeadership(call, diverged.name())));
        scenario.awaitLog(diverged, "has diverged");

        assertThat(scenario.logOf(diverged))
                .anyMatch(line -> line.startsWith("elected"))
                .noneMatch(line -> line.startsWith("leading"));
        scenario.healAndAudit();
    }

    /** A new leader's first entry is a check, and its followers' digests come a round trip after its own. */
    @Test
    void aStateThatChangesWhileIdleIsDisputedBeforeAnyPeerContradictsIt() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica diverged = scenario.peersOf(leader).get(0);
        // With no gateway there are no leases, and so no commands.
        scenario.exchange.gateways().forEach(SimHost::crash);
        scenario.waitSeconds(15);
        delayAnswers(scenario, scenario.peersOf(diverged), diverged);
        inventMoney(diverged);
        boolean[] contradicted = {false};
        scenario.world
                .trace()
                .onReceive((link, frame) -> contradicted[0] |= link.local().equals(diverged.host())
                        && scenario.group("oms-1").hosts().contains(link.remote())
                        && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG
                        && PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Digest);

        scenario.await(scenario.exchange
                .operator()
                .control(leader, call -> new NodeMessage.TransferLeadership(call, diverged.name())));
        scenario.exchange.await(
                "a dispute",
                () -> contradicted[0]
                        || scenario.statusOf(diverged).waitingFor().contains("whose state has diverged"));

        assertThat(contradicted[0]).as("a peer's digest came first").isFalse();
        scenario.awaitLog(diverged, "has diverged");
        scenario.healAndAudit();
    }

    @Test
    void twoReplicasThatDifferWaitForTheThird() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica diverged = scenario.peersOf(leader).get(0);
        leader.host().crash();
        inventMoney(diverged);
        scenario.waitSeconds(3);
        assertThat(scenario.group("oms-1").leader()).isEmpty();

        leader.host().start();

        scenario.awaitLog(diverged, "has diverged");
        scenario.healAndAudit();
    }

    @Test
    void aDivergedStateDoesNotComeBackFromItsSnapshot() {
        var scenario = new Scenario(5);
        SimReplica diverged = scenario.peersOf(scenario.awaitLeader("oms-1")).get(0);
        scenario.trade(500);
        scenario.waitSeconds(2);
        inventMoney(diverged);
        scenario.snapshot(diverged);

        scenario.trade(20);

        scenario.awaitLog(diverged, "has diverged");
        scenario.healAndAudit();
    }

    /** With five members, a follower shares the leader's fault. The simulator checks that no ID gets two contents. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatDivergesPublishesNothingWrong(int members) {
        var scenario = new Scenario(members);
        SimReplica leader = scenario.awaitLeader("oms-1");
        inventMoney(leader);
        scenario.peersOf(leader).subList(0, members / 2 - 1).forEach(DivergenceTest::inventMoney);
        List<SimReplica> sound = scenario.peersOf(leader).subList(members / 2 - 1, members - 1);
        delayAnswers(scenario, sound, leader);
        delayDigests(scenario, sound);

        scenario.exchange.traders().send(20);

        scenario.awaitLog(leader, "has diverged");
        scenario.exchange.topUp();
        scenario.healAndAudit();
    }

    /** The orders are applied while the query's round is on its way, and their digests are a round trip later. */
    @Test
    void aQueryThatReadsBeyondWhatIsAgreedWaits() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("oms-1");
        delayAnswers(scenario, scenario.peersOf(leader), leader);
        scenario.exchange.await(
                "all is agreed",
                () -> scenario.statusOf(leader).appliedIndex()
                        == scenario.statusOf(leader).lastIndex());
        inventMoney(leader);
        delayDigests(scenario, scenario.peersOf(leader));
        scenario.exchange.traders().send(20);
        scenario.world.runFor(5 * World.MILLIS);
        scenario.forgetHistory();

        scenario.exchange.query();

        scenario.awaitLog(leader, "has diverged");
        assertThat(scenario.sentBy(leader)).doesNotHaveAnyElementsOfTypes(NodeMessage.Reply.class);
        scenario.healAndAudit();
    }

    private static void delayAnswers(Scenario scenario, List<SimReplica> followers, SimReplica leader) {
        followers.forEach(
                follower -> scenario.world.network().delay(follower.host(), leader.host(), 20 * World.MILLIS));
    }

    /** Otherwise each comes with its acknowledgement, and the dispute stops the leader as it commits. */
    private static void delayDigests(Scenario scenario, List<SimReplica> followers) {
        for (SimReplica follower : followers) {
            follower.host().disk().setHung("apply", true);
            scenario.world.after(80 * World.MILLIS, () -> follower.host().disk().setHung("apply", false));
        }
    }

    static void inventMoney(SimReplica replica) {
        OmsChange gift = new OmsChange.Transfer("gift", List.of(new OmsChange.Movement(2, 0, 1)));
        DirectBuffer command = OmsCall.CODEC.encode(new OmsCall.Admin(new Identity(Scope.ADMIN, "nobody", 0), gift));
        replica.tamper(machine -> machine.onCommand(command, 0));
        replica.host().expectStops(DivergedException.class::isInstance);
    }
}
