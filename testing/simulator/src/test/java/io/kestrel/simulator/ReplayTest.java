package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.Group;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.fault.Silence;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member has seconds of log to replay, because its processor is slow and no snapshot was ever due by size. */
class ReplayTest {
    private static final long SLOW_STEP_NS = 500 * World.MICROS;

    private final Scenario scenario = new Scenario(
            new ExchangeSize(3, 1, 1, 1, new Tuning(100, 64 << 10, 1 << 30, 4 << 10, 16 << 10, 100, 1 << 30, 1 << 20)));
    private final SimReplica leader = scenario.awaitLeader("oms-1");
    private final SimReplica current = scenario.peersOf(leader).get(0);
    private final SimReplica replaying = scenario.peersOf(leader).get(1);

    ReplayTest() {
        scenario.trade(6_500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theElectionWaitsForAFollowersReplayAndOutputFollowsItAtOnce(boolean rebooted) {
        Silence silence = new Silence(scenario.exchange);
        restartSlowly(rebooted);

        leader.host().crash();
        scenario.waitSeconds(1);

        assertThat(scenario.statusOf(current).waitingFor()).isEqualTo(replaying + " to replay its log");
        awaitReplay(replaying, scenario.statusOf(replaying).commitIndex());
        silence.requireShort("the replay ends");
        finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outputDoesNotWaitForTheReplayOfAMinority(boolean rebooted) {
        Silence silence = new Silence(scenario.exchange);
        restartSlowly(rebooted);

        silence.requireShort("a follower replays");

        assertThat(isReplaying(replaying)).isTrue();
        assertThat(replaying.hasRole("recovering")).isEqualTo(rebooted);
        finish();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void theElectionAlsoWaitsForAVoterThatLacksMuchOfTheLog(boolean needsSnapshot, boolean byAll) {
        scenario.snapshot(replaying);
        replaying.host().crash();
        if (needsSnapshot) {
            scenario.trade(6_500);
            List.of(leader, current).forEach(scenario::snapshot);
        }
        scenario.trade(6_500);
        scenario.trade(6_500);
        List.of(leader.host(), current.host()).forEach(byAll ? SimHost::cutPower : SimHost::crash);
        if (byAll) {
            scenario.replaceDisk(leader, SimDisk.Backup.EMPTY);
            leader.host().setStepNs(SLOW_STEP_NS);
            leader.host().start();
        }
        scenario.forgetHistory();
        replaying.host().setStepNs(SLOW_STEP_NS);
        List.of(current.host(), replaying.host()).forEach(SimHost::start);

        Group group = scenario.group("oms-1");
        assertThat(scenario.world.runUntil(
                        () -> group.replicas().stream().anyMatch(this::wasElected), 60 * World.SECONDS))
                .isTrue();

        assertThat(scenario.world.runUntil(() -> group.leader().isPresent(), World.SECONDS))
                .as("the winner serves")
                .isTrue();
        assertThat(scenario.logOf(replaying).stream().anyMatch(line -> line.startsWith("installed a snapshot")))
                .isEqualTo(needsSnapshot);
        finish();
    }

    @Test
    void nothingLeavesALeaderThatDivergesBesideAReplay() {
        restartSlowly(false);
        current.host().crash();
        scenario.world.runFor(200 * World.MILLIS);
        Position published = scenario.output(leader, "changes-1").last();
        DivergenceTest.inventMoney(leader);
        scenario.exchange.traders().send(20);
        scenario.world.runFor(200 * World.MILLIS);
        scenario.await(scenario.exchange.operator().control(leader, NodeMessage.TakeSnapshot::new));
        scenario.forgetHistory();

        scenario.exchange.query();
        scenario.waitSeconds(2);

        assertThat(isReplaying(replaying)).isTrue();
        assertThat(scenario.sentBy(leader)).doesNotHaveAnyElementsOfTypes(NodeMessage.Reply.class);
        assertThat(scenario.statusOf(leader).snapshotIndex()).isZero();
        assertThat(scenario.output(scenario.awaitLeader("bus-1"), "changes-1").last())
                .isEqualTo(published);
        assertThat(scenario.statusOf(leader).waitingFor()).startsWith("a majority to confirm its state");
        current.host().start();
        replaying.host().setStepNs(0);
        scenario.awaitLog(leader, "has diverged");
        finish();
    }

    @Test
    void aReplicaThatDivergedWhileIdleDoesNotLeadBesideOneThatReplays() {
        restartSlowly(false);
        // Leases and trims are commands too. A check follows each within 100 ms.
        for (long lastIndex = 0; lastIndex < scenario.statusOf(leader).lastIndex(); ) {
            lastIndex = scenario.statusOf(leader).lastIndex();
            scenario.world.runFor(110 * World.MILLIS);
        }
        leader.host().crash();
        DivergenceTest.inventMoney(current);

        requireNeverLeads(current, 2);
    }

    @Test
    void aReplicaThatDivergedUnderLoadDoesNotLeadBesideOneThatReplays() {
        restartSlowly(false);
        DivergenceTest.inventMoney(current);
        scenario.exchange.traders().send(20);
        scenario.world.runFor(150 * World.MILLIS);
        leader.host().crash();

        requireNeverLeads(current, 2);
    }

    /** Only one member has applied these entries. */
    @Test
    void aReplicaThatDivergedAfterItsLastCheckDoesNotLeadBesideOneThatReplays() {
        restartSlowly(false);
        // A check follows these commands at once, and the next is not due for 100 ms.
        scenario.exchange.topUp();
        scenario.exchange.await("it is checked", scenario.exchange.operator()::isIdle);
        long checkedIndex = scenario.statusOf(current).appliedIndex();
        scenario.exchange.topUp();
        scenario.exchange.await("it is committed", scenario.exchange.operator()::isIdle);
        assertThat(scenario.statusOf(leader).commitIndex()).isGreaterThan(checkedIndex);
        leader.host().crash();
        DivergenceTest.inventMoney(current);

        boolean led = scenario.world.runUntil(() -> current.hasRole("leader"), 2 * World.SECONDS);

        assertThat(isReplaying(replaying)).isTrue();
        assertThat(led).as("the corrupted replica leads").isFalse();
        requireNeverLeads(current, 0);
    }

    @Test
    void aReplayGoesNoFasterThanTheDiskTakesItsOutput() {
        for (int i = 0; i < 4; i++) {
            scenario.trade(9_625);
        }
        replaying.host().crash();
        replaying.host().disk().setStuck(true);
        replaying.host().start();
        scenario.waitSeconds(1);

        // The limit is 1 MiB here. The reports alone are half as much again.
        assertThat(scenario.statusOf(replaying).appliedIndex())
                .isLessThan(scenario.statusOf(leader).appliedIndex() * 4 / 5);
        assertThat(isReplaying(replaying)).isTrue();
        replaying.host().disk().setStuck(false);
        finish();
    }

    @Test
    void aStateThatWasNeverComparedWaitsForTheReplay() {
        restartSlowly(false);
        scenario.isolateFromPeers(current);
        leader.host().crash();
        DivergenceTest.inventMoney(current);
        scenario.snapshot(current);
        current.host().crash();
        scenario.world.network().mendAll();
        current.host().start();
        current.tamper(machine -> {}); // The simulator's own comparison of digests would end the run.

        requireNeverLeads(current, 2);
    }

    @Test
    void afterAPowerCutTheFirstMajorityToHaveReplayedServes() {
        Silence silence = new Silence(scenario.exchange);
        scenario.group("oms-1").hosts().forEach(host -> host.cutPower());
        replaying.host().setStepNs(SLOW_STEP_NS);
        scenario.group("oms-1").hosts().forEach(host -> host.start());

        scenario.exchange.await("an election", () -> wasElected(current) || wasElected(leader));
        scenario.world.runFor(300 * World.MILLIS);

        assertThat(scenario.group("oms-1").leader()).isPresent();
        scenario.trade(20);
        silence.requireShort("power returns");
        assertThat(isReplaying(replaying)).isTrue();
        finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenAllMustReplayNobodyIsElectedUntilItCanServe(boolean rebooted) {
        List<SimHost> hosts = scenario.group("oms-1").hosts();
        hosts.forEach(rebooted ? SimHost::cutPower : SimHost::crash);
        hosts.forEach(host -> host.setStepNs(SLOW_STEP_NS));
        scenario.forgetHistory();
        long startNs = scenario.world.nowNs();

        hosts.forEach(SimHost::start);

        scenario.exchange.await(
                "an election",
                () -> scenario.group("oms-1").replicas().stream()
                        .anyMatch(replica ->
                                scenario.logOf(replica).stream().anyMatch(line -> line.startsWith("elected"))));
        long electedNs = scenario.world.nowNs();
        scenario.awaitLeader("oms-1");
        assertThat(electedNs - startNs).as("the replay").isGreaterThan(3 * World.SECONDS);
        assertThat(scenario.world.nowNs() - electedNs).isLessThan(World.SECONDS);
        finish();
    }

    @Test
    void aMemberThatReplaysAndHasTheLongerLogIsNotElectedBesideOneThatIsReady() {
        scenario.snapshot(current);
        scenario.isolateFromPeers(current);
        scenario.exchange.traders().send(5);
        scenario.world.runFor(50 * World.MILLIS);
        assertThat(scenario.statusOf(replaying).lastIndex())
                .isGreaterThan(scenario.statusOf(current).lastIndex());
        scenario.group("oms-1").hosts().forEach(SimHost::crash);
        scenario.world.network().mendAll();
        scenario.forgetHistory();
        replaying.host().setStepNs(SLOW_STEP_NS);

        List.of(replaying.host(), current.host()).forEach(SimHost::start);

        requireOutputRightAfterALateElection();
    }

    /** Both would vote for it, and for a while they cannot elect each other. */
    @Test
    void aMemberThatReplaysLeavesTheElectionToAReadyMajority() {
        List<SimReplica> ready = scenario.peersOf(replaying);
        ready.forEach(scenario::snapshot);
        scenario.exchange.await(
                "the logs are equal",
                () -> ready.stream()
                        .allMatch(replica -> scenario.statusOf(replica).lastIndex()
                                == scenario.statusOf(replaying).lastIndex()));
        ready.forEach(replica -> replica.host().crash());
        restartSlowly(false);
        scenario.world.network().cut(List.of(leader.host()), List.of(current.host()));
        scenario.world.network().cut(List.of(current.host()), List.of(leader.host()));
        ready.forEach(replica -> replica.host().start());
        scenario.waitSeconds(1);

        scenario.world.network().mendAll();

        scenario.awaitLeader("oms-1");
        assertThat(isReplaying(replaying)).isTrue();
        assertThat(wasElected(replaying)).as("it was elected").isFalse();
        finish();
    }

    @Test
    void aLeaderThatIsToldToStopBesideAReplayHasNobodyElectedEarly() {
        restartSlowly(false);

        leader.stop();

        requireOutputRightAfterALateElection();
    }

    @Test
    void aSnapshotOfAStateThatWasComparedWaitsForOneOtherReplayAndNoLonger() {
        scenario.waitSeconds(1);
        // With no gateway there are no leases, and so the state stays as it is.
        scenario.exchange.gateways().forEach(SimHost::crash);
        scenario.waitSeconds(15);
        scenario.snapshot(current);
        long committedIndex = scenario.statusOf(leader).commitIndex();
        scenario.group("oms-1").hosts().forEach(SimHost::cutPower);
        leader.host().setStepNs(SLOW_STEP_NS);
        replaying.host().setStepNs(2 * SLOW_STEP_NS);
        scenario.forgetHistory();

        scenario.group("oms-1").hosts().forEach(SimHost::start);

        scenario.waitSeconds(1);
        // A power cut may lose the news that the last few entries were committed.
        awaitReplay(leader, committedIndex - 100);
        assertThat(scenario.group("oms-1").replicas())
                .flatMap(scenario::logOf)
                .noneMatch(line -> line.startsWith("leading"));
        assertThat(scenario.world.runUntil(
                        () -> scenario.group("oms-1").leader().isPresent(), World.SECONDS))
                .isTrue();
        assertThat(isReplaying(replaying)).isTrue();
        finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWasReplayedIsTakenBackIfAForcedAdmissionGaveItUp(boolean fromASnapshot) {
        if (fromASnapshot) {
            scenario.snapshot(leader);
        }
        scenario.exchange.drainAndAudit();
        current.host().crash();
        // The simulator must not see the entries that are to be lost, or it would hold the group to them.
        List.of(leader, replaying).forEach(replica -> replica.tamper(machine -> {}));
        scenario.group("bus-1").hosts().forEach(SimHost::crash);
        scenario.waitSeconds(1);
        Position kept = scenario.output(leader, "changes-1").last();
        scenario.exchange.topUp();
        scenario.exchange.topUp();
        scenario.waitSeconds(1);
        Position lost = scenario.output(leader, "changes-1").last();
        assertThat(lost.id()).isGreaterThan(kept.id());
        leader.host().crash();
        scenario.replaceDisk(replaying, SimDisk.Backup.EMPTY);
        List.of(current, replaying).forEach(replica -> replica.host().start());
        scenario.waitSeconds(1);
        // The command prepares every member that runs.
        scenario.await(
                scenario.exchange.operator().control(current, call -> new NodeMessage.KeepRevoked(call, List.of())));
        scenario.await(scenario.exchange.operator().control(replaying, NodeMessage.ForceAdmission::new));
        assertThat(scenario.awaitLeader("oms-1")).isEqualTo(current);
        scenario.isolateFromPeers(leader);
        leader.host().start();
        leader.tamper(machine -> {});
        scenario.waitSeconds(1);
        assertThat(scenario.output(leader, "changes-1").last()).isEqualTo(lost);

        scenario.world
                .network()
                .mend(scenario.group("oms-1").hosts(), scenario.group("oms-1").hosts());

        scenario.awaitLog(leader, "went back to entry");
        scenario.waitSeconds(2);
        Position agreed = scenario.output(current, "changes-1").last();
        assertThat(agreed).isNotEqualTo(lost);
        assertThat(scenario.await(scenario.exchange.operator().read(leader, "changes-1", kept.id(), agreed.id())))
                .isEqualTo(agreed);
        scenario.handOver(leader);
    }

    @Test
    void theLogContradictsAReplicaThatDivergesAsItReplays() {
        List<SimReplica> others = scenario.peersOf(current);
        long loggedIndex = scenario.statusOf(current).lastIndex();
        scenario.group("oms-1").hosts().forEach(host -> host.crash());
        scenario.group("oms-1").hosts().forEach(host -> host.setStepNs(SLOW_STEP_NS));
        current.host().setStepNs(SLOW_STEP_NS / 5);
        scenario.group("oms-1").hosts().forEach(host -> host.start());
        scenario.exchange.await(
                current + " is far ahead", () -> scenario.statusOf(current).appliedIndex() > 3_000);

        Set<Long> checks = new HashSet<>();
        scenario.world.trace().onSend((link, frame) -> {
            if (link.local().equals(current.host())
                    && link.remote().equals(leader.host())
                    && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG
                    && PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Digest digest
                    && digest.index() <= loggedIndex) {
                checks.add(digest.index());
            }
        });
        DivergenceTest.inventMoney(current);
        current.host().setStepNs(0);
        scenario.waitSeconds(1);

        assertThat(checks)
                .as("a later check, and one that logs what the majority had there")
                .hasSizeGreaterThan(1);

        assertThat(others).allMatch(this::isReplaying);
        assertThat(scenario.statusOf(current).waitingFor()).contains("whose state has diverged");
        assertThat(scenario.logOf(current)).noneMatch(line -> line.startsWith("leading"));
    }

    @Test
    void aWinnerWithMuchToReplayGivesWayToAMemberWithASnapshot() {
        scenario.peersOf(replaying).forEach(scenario::snapshot);
        scenario.handOver(replaying);
        scenario.isolateFromPeers(replaying);
        scenario.exchange.traders().send(5);
        scenario.world.runFor(20 * World.MILLIS);
        scenario.group("oms-1").hosts().forEach(host -> host.cutPower());
        scenario.world.network().mendAll();
        scenario.forgetHistory();
        replaying.host().setStepNs(SLOW_STEP_NS);
        scenario.group("oms-1").hosts().forEach(host -> host.start());

        scenario.awaitLog(replaying, "by all members");
        scenario.waitSeconds(1);

        assertThat(scenario.group("oms-1").leader()).isPresent().get().isNotEqualTo(replaying);
        assertThat(isReplaying(replaying)).isTrue();
        finish();
    }

    @Test
    void aLeaderServesUntilTheMemberThatIsToTakeOverHasReplayed() {
        Silence silence = new Silence(scenario.exchange);
        restartSlowly(false);

        scenario.await(scenario.exchange
                .operator()
                .control(leader, call -> new NodeMessage.TransferLeadership(call, replaying.name())));
        silence.requireShort("a handover is asked for");
        assertThat(leader.hasRole("leader")).isTrue();
        replaying.host().setStepNs(0);

        assertThat(scenario.awaitSuccessorOf(leader)).isEqualTo(replaying);
        finish();
    }

    @Test
    void noMemberIsSpareBesideOneThatReplays() {
        restartSlowly(false);

        assertThat(scenario.statusOf(leader).keepingUp()).containsOnly(leader.name(), current.name());
        var removal = scenario.changeMembers(leader, List.of(leader, replaying));
        scenario.exchange.await("the operator has an answer", removal::isDone);
        assertThat(removal).isCompletedExceptionally();

        finish();
        assertThat(scenario.statusOf(leader).keepingUp()).hasSize(3);
    }

    @Test
    void aSnapshotIsDueAfterFiveSecondsOfApplying() {
        assertThat(scenario.statusOf(replaying).snapshotIndex()).isZero();
        replaying.host().setStepNs(SLOW_STEP_NS / 5);
        for (int i = 0; i < 60; i++) {
            scenario.trade(2_500);
        }

        assertThat(scenario.statusOf(replaying).snapshotIndex()).isPositive();
        assertThat(scenario.statusOf(current).snapshotIndex()).isZero();
    }

    private void restartSlowly(boolean rebooted) {
        if (rebooted) {
            replaying.host().cutPower();
        } else {
            replaying.host().crash();
        }
        // It must still be replaying when the test ends, and one that has rebooted is given longer to rejoin first.
        replaying.host().setStepNs(rebooted ? 2 * SLOW_STEP_NS : SLOW_STEP_NS);
        replaying.host().start();
        scenario.world.runFor((rebooted ? 3_000 : 1_000) * World.MILLIS);
        scenario.forgetHistory();
    }

    private boolean isReplaying(SimReplica replica) {
        return scenario.statusOf(replica).appliedIndex()
                < scenario.statusOf(replica).commitIndex() - 100;
    }

    /** The applied index counts only agreed entries, so it cannot tell the replay's end from the election's. */
    private void awaitReplay(SimReplica replica, long index) {
        BooleanSupplier replays = () -> scenario.statusOf(replica).waitingFor().equals("the replay of its log");
        assertThat(scenario.world.runUntil(replays, World.SECONDS)).isTrue();
        assertThat(scenario.world.runUntil(() -> !replays.getAsBoolean(), 60 * World.SECONDS))
                .isTrue();
        assertThat(scenario.world.runUntil(() -> scenario.statusOf(replica).appliedIndex() >= index, World.SECONDS))
                .isTrue();
    }

    private boolean wasElected(SimReplica replica) {
        return scenario.logOf(replica).stream().anyMatch(line -> line.startsWith("elected"));
    }

    private void requireOutputRightAfterALateElection() {
        long startNs = scenario.world.nowNs();
        scenario.exchange.await("an election", () -> wasElected(current) || wasElected(replaying));
        assertThat(scenario.world.nowNs() - startNs).as("the replay").isGreaterThan(2 * World.SECONDS);
        assertThat(scenario.world.runUntil(
                        () -> scenario.group("oms-1").leader().isPresent(), World.SECONDS))
                .as("the winner serves")
                .isTrue();
        finish();
    }

    private void requireNeverLeads(SimReplica diverged, int waitSeconds) {
        scenario.waitSeconds(waitSeconds);
        assertThat(isReplaying(replaying)).isTrue();
        replaying.host().setStepNs(0);
        scenario.exchange.await("an election", () -> wasElected(diverged) || wasElected(replaying));
        scenario.waitSeconds(1);
        leader.host().start();
        scenario.awaitLog(diverged, "has diverged");
        assertThat(scenario.logOf(diverged)).noneMatch(line -> line.startsWith("leading"));
        finish();
    }

    private void finish() {
        scenario.world.hosts().forEach(host -> host.setStepNs(0));
        scenario.healAndAudit();
    }
}
