package io.kestrel.simulator;

import static io.kestrel.simulator.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.bus.BusMachine;
import io.kestrel.config.Tuning;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.ConsumerList;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.routing.GroupLink;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that were applied before their commit, and then were not committed. */
class EarlyApplyTest {
    private static final String UNDID = "undid entries";

    /** With no snapshot and a whole log, a replay would be of all that was ever traded. */
    private static Scenario withoutSnapshots(int replicas) {
        var tuning = new Tuning(100, 64 << 10, 1 << 30, 4 << 10, 16 << 10, 100, 1 << 30, 1 << 20);
        return new Scenario(new ExchangeSize(replicas, 1, 1, 1, tuning));
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1", "bus-1"})
    void nothingOfThemLeavesADeposedLeaderWhichThenStandsInWithoutAReplay(String group) {
        Scenario scenario = withoutSnapshots(3);
        scenario.trade(3_000);
        scenario.exchange.drainAndAudit();
        SimReplica old = scenario.awaitLeader(group);
        List<Long> heldBytes = heldBytesOf(scenario, old);
        scenario.isolateFromPeers(old);
        scenario.exchange.traders().send(100);
        scenario.world.runFor(50 * MILLIS);
        NodeStatus alone = scenario.statusOf(old);
        assertThat(alone.lastIndex()).isGreaterThan(alone.commitIndex());
        assertThat(heldBytesOf(scenario, old)).isEqualTo(heldBytes);
        old.host().pause();
        SimReplica successor = scenario.awaitSuccessorOf(old);
        scenario.trade(20);
        // A replay would now take seconds.
        old.host().setStepNs(200 * World.MICROS);

        successor.host().crash();
        scenario.world.network().mendAll();
        old.host().resume();

        scenario.exchange.traders().send(20);
        assertThat(scenario.world.runUntil(
                        () -> scenario.group(group).leader().isPresent()
                                && scenario.statusOf(old).appliedIndex() > alone.lastIndex()
                                && scenario.exchange.traders().unanswered() == 0,
                        World.SECONDS))
                .isTrue();
        assertThat(scenario.logOf(old)).anyMatch(line -> line.startsWith(UNDID));
        old.host().setStepNs(0);
        scenario.healAndAudit();
    }

    @Test
    void aLoneSurvivorUndoesThemAndSoHasADigestAndASnapshot() {
        Scenario scenario = withoutSnapshots(3);
        SimReplica survivor = scenario.awaitLeader("oms-1");
        scenario.peersOf(survivor).forEach(peer -> peer.host().pause());
        scenario.exchange.traders().send(20);

        scenario.awaitLog(survivor, UNDID);

        assertThat(scenario.statusOf(survivor).digest()).isNotEqualTo(NodeStatus.NO_DIGEST);
        scenario.snapshot(survivor);
        scenario.healAndAudit();
    }

    @Test
    void aSnapshotThatIsAskedForMeanwhileHasNothingOfThem() {
        Scenario scenario = withoutSnapshots(3);
        SimReplica old = scenario.awaitLeader("oms-1");
        scenario.isolateFromPeers(old);
        scenario.exchange.traders().send(20);
        scenario.world.runFor(20 * MILLIS);

        scenario.snapshot(old);

        old.host().crash();
        scenario.awaitSuccessorOf(old);
        scenario.healAndAudit();
    }

    /** Its sender would trim the stream by it, and order management would copy it. */
    @Test
    void aCursorThatHasMovedEarlyIsToldToNobody() {
        Scenario scenario = withoutSnapshots(3);
        SimReplica old = scenario.awaitLeader("bus-1");
        scenario.exchange.settlement().host().pause();
        scenario.trade(200);
        scenario.waitSeconds(1);
        long committedId = ((BusMachine) old.machine()).consumedId("trades-1");
        ConsumerList committed = ((BusMachine) old.machine()).list();
        long lastId = scenario.output(old, "trades-1").last().id();
        var commit = new BusCall.Commit("trades-1", "ledger", lastId);
        scenario.isolateFromPeers(old);
        scenario.forgetHistory();

        scenario.exchange.operator().call("bus-1", false, BusCall.CODEC.encode(commit), reply -> {});
        scenario.world.runFor(80 * MILLIS);

        assertThat(old.machine().trimLimit("trades-1")).isEqualTo(lastId).isGreaterThan(committedId);
        assertThat(((BusMachine) old.machine()).list()).isEqualTo(committed);
        assertThat(scenario.sentBy(old))
                .flatMap(sent ->
                        sent instanceof NodeMessage.Tail tail && tail.stream().equals("trades-1")
                                ? List.of(tail.consumedId())
                                : List.of())
                .containsOnly(committedId);
        scenario.group("bus-1").others(old).forEach(peer -> peer.host().pause());
        scenario.awaitLog(old, UNDID);
        assertThat(old.machine().trimLimit("trades-1")).isEqualTo(committedId);
    }

    /** Order management is told where such a stream ends. After a cut the bus would seem to have lost its tail, and refuse the publisher. */
    @Test
    void aGuestsBlockWaitsForItsCommit() {
        Scenario scenario = withoutSnapshots(3);
        SimReplica old = scenario.awaitLeader("bus-1");
        var epoch = new Epoch(scenario.statusOf(old).inputs().get(0).fence().cluster(), 1, 1);
        Block first = Block.of(Position.START, 1, new UnsafeBuffer(new byte[] {1, 7}));
        Block second = Block.of(first.last(), 1, first.messages());
        Queue<NodeMessage> unsent = new ArrayDeque<>(
                List.of(new NodeMessage.Fence("news", 1, epoch), new NodeMessage.Append("news", 1, epoch, first)));
        SimHost.Program guest = (platform, disk, scratchpad) -> {
            var key = new Key(new Identity(Scope.PUBLISH, "guest", 1), "");
            GroupLink bus = GroupLink.watching(platform, scenario.group("bus-1").members(), key);
            platform.add(nowNs -> {
                bus.poll(nowNs);
                if (bus.hasLeader() && !unsent.isEmpty()) {
                    bus.send(unsent.remove());
                }
                return false;
            });
        };
        scenario.world.addHost("guest", guest).start();
        scenario.waitSeconds(1);
        scenario.isolateFromPeers(old);

        unsent.add(new NodeMessage.Append("news", 1, epoch, second));
        scenario.world.runFor(50 * MILLIS);

        assertThat(unsent).isEmpty();
        var described = old.machine().onQuery(BusCall.CODEC.encode(new BusCall.Describe("news")));
        assertThat(BusCall.Cursors.CODEC.decode(described).tail()).isEqualTo(first.last());
    }

    /** A majority had computed the lost entries, and that says nothing of those that take their indexes. */
    @Test
    void aReplicaThatDivergesJustAfterACutReleasesNothing() {
        Scenario scenario = withoutSnapshots(3);
        SimReplica old = scenario.awaitLeader("oms-1");
        long committedIndex = loseEntriesThatAFollowerHasComputed(scenario, old, entry -> {});
        scenario.world.trace().onEvent((host, event) -> {
            if (host.equals(old.name()) && event.startsWith(UNDID)) {
                DivergenceTest.inventMoney(old);
            }
        });
        SimReplica successor = scenario.awaitSuccessorOf(old);
        List<SimHost> third = scenario.peersOf(old).stream()
                .filter(peer -> !peer.equals(successor))
                .map(SimReplica::host)
                .toList();

        scenario.world.network().mendAll();
        // Its verdict would stop the replica before any command.
        scenario.world.network().cut(third, List.of(old.host()));
        old.host().resume();

        scenario.awaitLog(old, UNDID);
        scenario.waitSeconds(1);
        assertThat(scenario.statusOf(old).commitIndex()).isGreaterThan(committedIndex + 2);
        // The successor's first entry is a check, which has no output.
        assertThat(scenario.statusOf(old).appliedIndex()).isBetween(committedIndex, committedIndex + 1);
        scenario.world.network().mendAll();
        scenario.awaitLog(old, "has diverged");
        scenario.healAndAudit();
    }

    /** The leader's second thread is still on one of them, so the follower's later digests have yet to be compared. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6})
    void aCutDuringAStretchLeavesNoDigestToStartAFalseDispute(int hungAt) {
        Scenario scenario = withoutSnapshots(3);
        SimReplica old = scenario.awaitLeader("oms-1");
        loseEntriesThatAFollowerHasComputed(
                scenario, old, entry -> old.host().disk().setHung("apply", entry >= hungAt));
        long staleLastIndex = scenario.statusOf(old).lastIndex();
        scenario.world.network().mendAll();
        old.host().resume();
        scenario.exchange.traders().send(20);
        // Commands must take the lost entries' places to the end, since a later check would hide the dispute.
        scenario.exchange.await("the cut", () -> {
            scenario.exchange.traders().send(1);
            return scenario.statusOf(old).commitIndex() > staleLastIndex;
        });
        assertThat(scenario.logOf(old)).noneMatch(line -> line.startsWith(UNDID));
        long commitIndex = scenario.statusOf(old).commitIndex();

        old.host().disk().setHung("apply", false);

        // The next check would settle it, so a dispute is brief.
        old.host().setStepNs(20 * World.MICROS);
        for (long endNs = scenario.world.nowNs() + 100 * MILLIS; scenario.world.nowNs() < endNs; ) {
            scenario.world.runFor(20 * World.MICROS);
            assertThat(scenario.statusOf(old).waitingFor()).doesNotContain("diverged");
        }
        old.host().setStepNs(0);
        assertThat(scenario.statusOf(old).appliedIndex()).isGreaterThanOrEqualTo(commitIndex);
        assertThat(scenario.logOf(old)).anyMatch(line -> line.startsWith(UNDID));
        scenario.healAndAudit();
    }

    /** A majority of such opinions would have a sound leader discard its snapshot as diverged. */
    @Test
    void aDeposedLeadersQueryIsNotAnsweredFromItsSuccessorsEntries() {
        Scenario scenario = withoutSnapshots(5);
        SimReplica old = scenario.awaitLeader("oms-1");
        SimReplica asked = scenario.peersOf(old).get(0);
        List<SimHost> others =
                scenario.peersOf(old).stream().skip(1).map(SimReplica::host).toList();
        List<PeerMessage> sent = new ArrayList<>();
        scenario.world.trace().onReceive((link, frame) -> {
            if (List.of(link.local(), link.remote()).containsAll(List.of(old.host(), asked.host()))
                    && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG) {
                sent.add(PeerMessage.CODEC.decode(frame));
            }
        });
        // The query's round is answered only after the orders, which reach one follower, have been applied.
        others.forEach(host -> scenario.world.network().delay(host, old.host(), 60 * MILLIS));
        scenario.exchange.query();
        scenario.world.runFor(20 * MILLIS);
        scenario.world.network().cut(List.of(old.host()), others);
        asked.host().disk().setHung("apply", true);
        scenario.exchange.traders().send(20);
        scenario.exchange.await("it asks", () -> sent.stream().anyMatch(PeerMessage.AskOpinion.class::isInstance));
        old.host().pause();
        // It would ask the successor too, whose question would take the place of this one.
        scenario.exchange.operator().host().pause();
        long askedIndex = scenario.statusOf(old).lastIndex();
        scenario.world.network().cut(List.of(asked.host()), others);
        scenario.awaitSuccessorOf(old);
        scenario.trade(200);
        scenario.exchange.await("the cut", () -> scenario.statusOf(asked).commitIndex() > askedIndex);

        asked.host().disk().setHung("apply", false);
        scenario.exchange.await("it is past", () -> scenario.statusOf(asked).appliedIndex() > askedIndex);
        old.host().resume();

        scenario.world.runFor(100 * MILLIS);
        assertThat(sent).doesNotHaveAnyElementsOfTypes(PeerMessage.Opinion.class);
        scenario.healAndAudit();
    }

    /**
     * One follower applies entries that it never syncs, and the other never gets them. The leader is then paused, and those two go on.
     *
     * @return the last entry that the leader had committed
     */
    private static long loseEntriesThatAFollowerHasComputed(
            Scenario scenario, SimReplica leader, IntConsumer beforeEach) {
        SimReplica unsynced = scenario.peersOf(leader).get(0);
        SimReplica unreached = scenario.peersOf(leader).get(1);
        scenario.exchange.await(
                "all have the whole log",
                () -> scenario.group(leader.group()).replicas().stream()
                        .allMatch(each -> scenario.statusOf(each).appliedIndex()
                                == scenario.statusOf(leader).lastIndex()));
        long committedIndex = scenario.statusOf(leader).commitIndex();
        scenario.world.network().cut(List.of(leader.host()), List.of(unreached.host()));
        unsynced.host().disk().setStuck(true);
        for (int entry = 0; entry < 10; entry++) {
            beforeEach.accept(entry);
            scenario.exchange.traders().send(2);
            scenario.world.runFor(5 * MILLIS);
        }
        assertThat(scenario.statusOf(leader).commitIndex()).isEqualTo(committedIndex);
        scenario.isolateFromPeers(leader);
        leader.host().pause();
        unsynced.host().crash();
        unsynced.host().disk().setStuck(false);
        unsynced.host().start();
        scenario.awaitSuccessorOf(leader);
        return committedIndex;
    }

    /** It counts what is in a buffer, released or not. */
    private static List<Long> heldBytesOf(Scenario scenario, SimReplica replica) {
        return scenario.statusOf(replica).outputs().stream()
                .map(NodeStatus.Output::heldBytes)
                .toList();
    }
}
