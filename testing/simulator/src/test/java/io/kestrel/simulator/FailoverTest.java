package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void allThreeLeadersAndAGatewayDieInOneBurst(int replicas) {
        var scenario = new Scenario(replicas);
        List<SimReplica> leaders = Stream.of("oms-1", "matching-1", "bus-1")
                .map(scenario::awaitLeader)
                .toList();
        scenario.exchange.traders().send(500);
        scenario.world.runFor(2 * World.MILLIS);

        leaders.forEach(leader -> leader.host().crash());
        scenario.exchange.gateways().get(0).crash();

        assertThat(scenario.exchange.traders().unanswered()).isPositive();
        scenario.trade(100);
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void everyMachineLosesPowerInOneBurst(int replicas) {
        var scenario = new Scenario(replicas);
        scenario.exchange.traders().send(500);
        scenario.world.runFor(3 * World.MILLIS);

        scenario.exchange.replicas().forEach(replica -> replica.host().cutPower());

        assertThat(scenario.exchange.traders().unanswered()).isPositive();
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1", "bus-1"})
    void followersReplaceAKilledOrStoppedLeaderWithoutWaitingForItsSilence(String group) {
        var scenario = new Scenario(3);
        for (Consumer<SimHost> fault : List.<Consumer<SimHost>>of(SimHost::crash, SimHost::stopBySignal)) {
            SimReplica leader = scenario.awaitLeader(group);
            scenario.exchange.traders().send(50);
            scenario.world.runFor(2 * World.MILLIS);

            fault.accept(leader.host());

            assertThat(scenario.world.runUntil(() -> hasSuccessor(scenario, leader), 40 * World.MILLIS))
                    .isTrue();
            scenario.healAndAudit();
            // A killed process's sockets can outlast its restart here, and until they close no digest reaches the node.
            scenario.waitSeconds(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1", "bus-1"})
    void byDefaultAStallOfSixtyMillisecondsIsBorneAndALongerOneEndsWithinAHundred(String group) {
        var tuning = ExchangeSize.of(3).tuning().withElectionTimeoutMs(Tuning.DEFAULT.electionTimeoutMs());
        var scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, tuning));
        SimReplica leader = scenario.awaitLeader(group);
        long term = scenario.statusOf(leader).term();

        leader.host().pause();
        scenario.world.runFor(60 * World.MILLIS);
        leader.host().resume();
        scenario.trade(50);
        assertThat(scenario.statusOf(leader).term()).isEqualTo(term);

        leader.host().pause();
        assertThat(scenario.world.runUntil(() -> hasSuccessor(scenario, leader), 100 * World.MILLIS))
                .isTrue();
        scenario.healAndAudit();
    }

    /** The same faults and the same 40 ms as above, with no second between them. */
    @Test
    void soTheyDoWhenFaultsComeBackToBack() {
        var scenario = new Scenario(3);
        List<Boolean> inTime = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            for (Consumer<SimHost> fault : List.<Consumer<SimHost>>of(SimHost::crash, SimHost::stopBySignal)) {
                SimReplica leader = scenario.awaitLeader(
                        List.of("oms-1", "matching-1", "bus-1").get(round % 3));
                scenario.exchange.traders().send(50);
                scenario.world.runFor(2 * World.MILLIS);
                fault.accept(leader.host());
                inTime.add(scenario.world.runUntil(() -> hasSuccessor(scenario, leader), 40 * World.MILLIS));
                assertThat(scenario.world.runUntil(() -> hasSuccessor(scenario, leader), 5 * World.SECONDS))
                        .isTrue();
                scenario.healAndAudit();
            }
        }

        assertThat(inTime).containsOnly(true);
    }

    private static boolean hasSuccessor(Scenario scenario, SimReplica leader) {
        return scenario.peersOf(leader).stream().anyMatch(peer -> peer.hasRole("leader"));
    }

    /** A turn's time is read at its start, so a deadline of "now" that is set within it would wait for the next. */
    @Test
    void eachStepOfAFailoverIsTakenInTheTurnThatAllowsIt() {
        var scenario = new Scenario(3);
        SimReplica old = scenario.awaitLeader("oms-1");
        scenario.peersOf(old).forEach(peer -> peer.host().setStepNs(1));
        Map<String, Long> firstNs = new HashMap<>();
        BiConsumer<SimHost, String> note =
                (host, step) -> firstNs.putIfAbsent(host + " " + step, scenario.world.nowNs());
        scenario.world
                .trace()
                .onEvent((host, event) ->
                        firstNs.putIfAbsent(host + " " + event.split(" ", -1)[0], scenario.world.nowNs()));
        scenario.world.trace().onSend((link, frame) -> note.accept(link.local(), stepOf(frame)));
        scenario.world.trace().onReceive((link, frame) -> note.accept(link.local(), "got " + stepOf(frame)));

        old.host().crash();
        SimReplica next = scenario.awaitSuccessorOf(old);
        scenario.trade(10);

        assertThat(firstNs.get(next + " vote asked"))
                .isNotNull()
                .isEqualTo(firstNs.get(next + " got pre-vote granted"));
        assertThat(firstNs.get(next + " Fence")).isNotNull().isEqualTo(firstNs.get(next + " leading"));
        assertThat(firstNs.get(next + " SubscribeFor")).isEqualTo(firstNs.get(next + " leading"));
    }

    @Test
    void aFollowerThatSeesTheLeaderGoLastGrantsThePreVoteThatItHadRefused() {
        var scenario = new Scenario(3);
        SimReplica old = scenario.awaitLeader("matching-1");
        List<SimReplica> members = scenario.group("matching-1").replicas();
        SimReplica late = members.get((members.indexOf(old) + 2) % 3);
        List<String> steps = new ArrayList<>();
        scenario.world.trace().onReceive((link, frame) -> steps.add(link.local() + " got " + stepOf(frame)));
        scenario.world.trace().onSend((link, frame) -> steps.add(link.local() + " " + stepOf(frame)));
        scenario.world.network().cut(List.of(old.host()), List.of(late.host()));
        List<SimLink> fromOld = scenario.world.network().linksOf(late.host()).stream()
                .filter(link -> link.identity().subject().equals(old.name()))
                .toList();
        old.host().crash();
        scenario.exchange.await("it is asked", () -> steps.contains(late + " got pre-vote asked"));
        assertThat(steps).doesNotContain(late + " pre-vote granted");

        steps.clear();
        fromOld.forEach(SimLink::close);
        scenario.awaitSuccessorOf(old);

        assertThat(steps)
                .filteredOn(step -> step.startsWith(late.name()) && step.contains("pre-vote"))
                .startsWith(late + " pre-vote granted");
    }

    private static String stepOf(DirectBuffer frame) {
        try {
            if ((frame.getByte(0) & 0xFF) >= NodeMessage.FIRST_TAG) {
                return NodeMessage.CODEC.decode(frame).getClass().getSimpleName();
            }
            PeerMessage message = PeerMessage.CODEC.decode(frame);
            if (message instanceof PeerMessage.AskVote ask) {
                return ask.pre() ? "pre-vote asked" : "vote asked";
            }
            return message instanceof PeerMessage.Vote vote && vote.pre() && vote.granted() ? "pre-vote granted" : "";
        } catch (MalformedException ofATrader) {
            return "";
        }
    }

    @Test
    void aBrokenLifelineOrAStoppedFollowerCausesNoElection() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("matching-1");
        SimHost follower = scenario.peersOf(leader).get(0).host();
        long term = scenario.statusOf(leader).term();

        scenario.world.network().linksOf(leader.host()).stream()
                .filter(link -> link.isTied() && link.remote().equals(follower))
                .findFirst()
                .orElseThrow()
                .reset();
        scenario.trade(100);
        follower.stopBySignal();
        scenario.trade(100);

        scenario.healAndAudit();
        assertThat(scenario.statusOf(scenario.awaitLeader("matching-1")).term()).isEqualTo(term);
    }

    @Test
    void aFollowerThatCannotHearItsLeaderDoesNotUnseatIt() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("matching-1");
        long term = scenario.statusOf(leader).term();

        scenario.world
                .network()
                .cut(
                        List.of(leader.host()),
                        List.of(scenario.peersOf(leader).get(0).host()));
        scenario.trade(200);
        scenario.waitSeconds(5);
        scenario.healAndAudit();

        assertThat(scenario.statusOf(scenario.awaitLeader("matching-1")).term()).isEqualTo(term);
    }

    @Test
    void aLeaderThatCannotHearItsFollowersMakesWayForOneThatCan() {
        var scenario = new Scenario(3);
        SimReplica deaf = scenario.awaitLeader("matching-1");

        scenario.world.network().cut(scenario.group("matching-1").hosts(), List.of(deaf.host()));
        scenario.trade(200);

        assertThat(scenario.awaitLeader("matching-1")).isNotEqualTo(deaf);
        scenario.healAndAudit();
    }

    @Test
    void batchesThatReachALeaderInItsNextTermAreConfirmedOnce() {
        var scenario = new Scenario(3);
        SimReplica returning = scenario.peersOf(scenario.awaitLeader("oms-1")).get(0);
        SimReplica other = scenario.awaitLeader("oms-1");
        scenario.handOver(returning);
        scenario.world
                .network()
                .cut(scenario.exchange.gateways(), scenario.group("oms-1").hosts());
        scenario.exchange.traders().send(20);
        scenario.world.runFor(10 * World.MILLIS);

        scenario.handOver(other);
        scenario.handOver(returning);

        assertThat(scenario.exchange.traders().unanswered()).isEqualTo(20);
        scenario.healAndAudit();
    }

    @Test
    void aNewLeaderGetsItsFollowersDigestsThoughTheirIdleLinksDiedInSilence() {
        var scenario = new Scenario(3);
        SimReplica successor = scenario.peersOf(scenario.awaitLeader("bus-1")).get(0);
        SimReplica third = scenario.peersOf(scenario.awaitLeader("bus-1")).get(1);
        scenario.world.network().linksOf(third.host()).stream()
                .filter(link -> link.remote().equals(successor.host())
                        && link.identity().subject().equals(third.name()))
                .forEach(SimLink::silence);
        scenario.waitSeconds(5);

        SimReplica leader = scenario.awaitLeader("bus-1");
        leader.host().crash();
        scenario.world.runFor(250 * World.MILLIS);

        assertThat(scenario.group("bus-1").leader()).isPresent();
        scenario.healAndAudit();
    }

    @Test
    void addingAMemberDoesNotProlongALostLead() {
        var scenario = new Scenario(5);
        SimReplica leader = scenario.awaitLeader("matching-1");
        List<SimReplica> peers = scenario.peersOf(leader);
        scenario.await(scenario.changeMembers(leader, scenario.peersOf(peers.get(0))));
        peers.subList(0, 3).forEach(peer -> peer.host().pause());
        scenario.world.runFor(80 * World.MILLIS);

        var growth = scenario.changeMembers(leader, scenario.group("matching-1").replicas());
        scenario.world.runFor(240 * World.MILLIS);

        assertThat(scenario.statusOf(leader).members()).hasSize(5);
        assertThat(leader.hasRole("leader")).isFalse();
        assertThat(growth).isNotCompleted();
        scenario.healAndAudit();
    }

    /** A fourth member, unlike a fifth, counts from the moment that it is logged. */
    @Test
    void norDoesAddingAFourth() {
        var scenario = new Scenario(5);
        SimReplica leader = scenario.awaitLeader("matching-1");
        List<SimReplica> peers = scenario.peersOf(leader);
        List<SimReplica> four = scenario.peersOf(peers.get(0));
        scenario.resize(four, List.of(leader, peers.get(2), peers.get(3)));
        peers.subList(1, 3).forEach(peer -> peer.host().pause());
        scenario.world.runFor(80 * World.MILLIS);

        var growth = scenario.changeMembers(leader, four);
        scenario.world.runFor(240 * World.MILLIS);

        assertThat(scenario.statusOf(leader).members()).hasSize(4);
        assertThat(leader.hasRole("leader")).isFalse();
        assertThat(growth).isNotCompleted();
        peers.forEach(peer -> peer.host().resume());
        scenario.waitSeconds(2);
        // The audit expects every replica to be a member.
        scenario.resize(four, scenario.group("matching-1").replicas());
        scenario.healAndAudit();
    }

    @Test
    void aDeposedLeaderAnswersNoQuery() {
        var scenario = new Scenario(3);
        SimReplica old = scenario.awaitLeader("oms-1");
        scenario.isolateFromPeers(old);
        scenario.world
                .network()
                .cut(
                        scenario.peersOf(old).stream().map(SimReplica::host).toList(),
                        List.of(scenario.exchange.operator().host()));
        scenario.trade(10);
        assertThat(old.hasRole("leader")).isTrue();

        scenario.exchange.query();

        scenario.waitSeconds(1);
        scenario.healAndAudit();
    }

    @Test
    void aNodeThatKnowsOnlyFormerMembersFetchesItsOutputFromTheLeader() {
        var scenario = new Scenario(5);
        SimReplica first = scenario.awaitLeader("matching-1");
        SimReplica away = scenario.peersOf(first).get(0);
        SimReplica former = scenario.peersOf(first).get(1);
        SimReplica next = scenario.peersOf(first).get(2);
        SimReplica newest = scenario.peersOf(first).get(3);
        scenario.resize(List.of(away, first, former, next), List.of(away, first, former));
        away.host().crash();
        scenario.resize(List.of(away, first, former, next), List.of(away, first, former, next, newest));
        scenario.handOver(next);
        scenario.resize(List.of(away, first, next, newest), List.of(away, next, newest));
        scenario.exchange.settlement().host().crash();
        scenario.waitSeconds(10);
        scenario.trade(2_000);

        away.host().start();

        scenario.awaitLog(away, "installed a snapshot");
        scenario.resize(List.of(away, first, next, newest), List.of(away, first, former, next, newest));
        scenario.healAndAudit();
    }

    @Test
    void aGroupShrinksToThreeAndGrowsBackUnderLoad() {
        var scenario = new Scenario(5);
        SimReplica leader = scenario.awaitLeader("matching-1");
        List<SimReplica> leaving = scenario.peersOf(leader).subList(0, 2);
        List<SimReplica> members = new ArrayList<>(scenario.group("matching-1").replicas());
        for (SimReplica replica : leaving) {
            members.remove(replica);
            scenario.await(scenario.changeMembers(leader, members));
            scenario.replaceDisk(replica, SimDisk.Backup.EMPTY);
            scenario.trade(200);
        }
        assertThat(scenario.statusOf(leader).members()).hasSize(3);

        for (SimReplica replica : leaving) {
            replica.host().start();
            members.add(replica);
            scenario.await(scenario.changeMembers(leader, members));
            scenario.trade(200);
        }

        scenario.healAndAudit();
    }
}
