package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.log.ForeignDataException;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    static Stream<Arguments> everyGroup() {
        return Stream.of("oms-1", "matching-1", "bus-1")
                .flatMap(group -> Stream.of(Arguments.of(group, 3), Arguments.of(group, 5)));
    }

    @ParameterizedTest
    @CsvSource({"oms-1,false", "oms-1,true", "matching-1,false", "matching-1,true", "bus-1,false", "bus-1,true"})
    void aRolledBackNodeCannotElectTheOneThatMissedTheCommit(String group, boolean reboots) {
        var scenario = new Scenario(3);
        SimReplica a = scenario.awaitLeader(group);
        SimReplica b = scenario.peersOf(a).get(0);
        SimReplica c = scenario.peersOf(a).get(1);
        SimDisk.Backup oldDisk = b.host().disk().backup();
        c.host().pause();
        scenario.world.network().cut(List.of(a.host()), List.of(c.host()));
        scenario.trade(100);

        a.host().crash();
        if (reboots) {
            b.host().cutPower();
        }
        scenario.replaceDisk(b, oldDisk);
        b.host().start();
        c.host().resume();
        scenario.waitSeconds(5);

        assertThat(scenario.group(group).leader()).isEmpty();
        assertThat(scenario.statusOf(b).role()).isEqualTo("recovering");
        assertThat(scenario.statusOf(c).waitingFor()).contains("no answer from " + a);
        scenario.healAndAudit();
    }

    @Test
    void oldDisksElectNobodyHoweverOftenTheyArePutBackAndTheTrueOnesStillDo() {
        var scenario = new Scenario(3);
        List<SimReplica> members = new ArrayList<>(scenario.peersOf(scenario.awaitLeader("oms-1")));
        members.add(scenario.awaitLeader("oms-1"));
        List<SimDisk.Backup> oldDisks = disksOf(members);
        scenario.trade(100);
        scenario.exchange.drainAndAudit();
        members.forEach(member -> member.host().crash());
        List<SimDisk.Backup> trueDisks = disksOf(members);

        for (int time = 0; time < 3; time++) {
            startOn(oldDisks, members, scenario);
            scenario.waitSeconds(3);
            assertThat(scenario.group("oms-1").leader()).isEmpty();
        }

        startOn(trueDisks, members, scenario);
        scenario.healAndAudit();
    }

    private static List<SimDisk.Backup> disksOf(List<SimReplica> members) {
        return members.stream().map(member -> member.host().disk().backup()).toList();
    }

    private static void startOn(List<SimDisk.Backup> disks, List<SimReplica> members, Scenario scenario) {
        for (int at = 0; at < members.size(); at++) {
            scenario.replaceDisk(members.get(at), disks.get(at));
        }
        members.forEach(member -> member.host().start());
    }

    @ParameterizedTest
    @MethodSource("everyGroup")
    void anyMajorityResumesAfterProcessCrashes(String group, int replicas) {
        var scenario = new Scenario(replicas);
        List<SimHost> hosts = new ArrayList<>(scenario.group(group).hosts());
        for (int round = 0; round < replicas; round++) {
            hosts.forEach(SimHost::crash);
            Collections.rotate(hosts, 1);

            hosts.subList(0, replicas / 2 + 1).forEach(SimHost::start);

            scenario.awaitLeader(group);
            scenario.trade(50);
        }
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @MethodSource("everyGroup")
    void allMembersTogetherResumeAfterRebootsThoughOneDiskIsOld(String group, int replicas) {
        var scenario = new Scenario(replicas);
        SimReplica forgetful = scenario.awaitLeader(group);
        SimReplica late = scenario.peersOf(forgetful).get(0);
        SimDisk.Backup oldDisk = forgetful.host().disk().backup();
        scenario.trade(100);
        scenario.group(group).hosts().forEach(SimHost::cutPower);
        scenario.replaceDisk(forgetful, oldDisk);

        scenario.peersOf(late).forEach(replica -> replica.host().start());
        scenario.waitSeconds(3);
        assertThat(scenario.group(group).leader()).isEmpty();
        scenario.forgetHistory();
        late.host().start();

        SimReplica leader = scenario.awaitLeader(group);
        assertThat(leader).isNotEqualTo(forgetful);
        assertThat(scenario.logOf(leader)).noneMatch(line -> line.contains("stepping down"));
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @MethodSource("everyGroup")
    void anEmptyDiskIsRefilledFromASnapshotBeforeItVotes(String group, int replicas) {
        var scenario = new Scenario(replicas);
        scenario.trade(1_000);
        SimReplica emptied = scenario.awaitLeader(group);
        scenario.replaceDisk(emptied, SimDisk.Backup.EMPTY);
        // Heartbeats then arrive at every stage of the installation.
        emptied.host().disk().setSlow(true);

        emptied.host().start();
        scenario.exchange.await("it is admitted", emptied::isAdmitted);
        scenario.awaitLog(emptied, "readmitted");

        assertThat(scenario.logOf(emptied)).anyMatch(line -> line.contains("installed a snapshot"));
        scenario.healAndAudit();
    }

    @Test
    void aNodeThatHasForgottenTheSuccessorCannotHelpTheOldLeaderCommit() {
        var scenario = new Scenario(3);
        SimReplica old = scenario.awaitLeader("matching-1");
        scenario.isolateFromPeers(old);
        scenario.trade(10);
        SimReplica successor = scenario.awaitSuccessorOf(old);
        SimReplica forgetful = scenario.peersOf(old).stream()
                .filter(peer -> !peer.equals(successor))
                .findFirst()
                .orElseThrow();
        long commitIndex = scenario.statusOf(old).commitIndex();

        // After a mere crash, its links' resets could wait behind its slow death until the old leader had given up.
        forgetful.host().cutPower();
        scenario.replaceDisk(forgetful, SimDisk.Backup.EMPTY);
        scenario.cut(successor, "matching-1");
        scenario.world.network().linksOf(old.host()).forEach(SimLink::reset);
        scenario.world.network().mend(List.of(old.host()), List.of(forgetful.host()));
        scenario.world.network().mend(List.of(forgetful.host()), List.of(old.host()));
        forgetful.host().start();
        scenario.awaitLog(forgetful, "following " + old);
        scenario.waitSeconds(1);

        assertThat(scenario.statusOf(forgetful).lastIndex()).isGreaterThan(commitIndex);
        assertThat(scenario.statusOf(old).commitIndex()).isEqualTo(commitIndex);
        scenario.healAndAudit();
    }

    @Test
    void aForeignFolderIsRefusedAndLeftAlone() {
        var scenario = new Scenario(3);
        SimReplica replica = scenario.awaitLeader("matching-1");
        replica.host().expectStops(ForeignDataException.class::isInstance);
        SimDisk disk = replica.host().disk();
        for (SimDisk.Backup foreign : List.of(
                scenario.peersOf(replica).get(0).host().disk().backup(),
                scenario.exchange.diskOfAnotherCluster(replica))) {
            scenario.replaceDisk(replica, foreign);
            List<String> files = disk.paths();

            replica.host().start();

            assertThat(replica.host().isRunning()).isFalse();
            assertThat(disk.paths()).isEqualTo(files);
        }
        scenario.replaceDisk(replica, SimDisk.Backup.EMPTY);
        scenario.healAndAudit();
    }

    @Test
    void afterLosingMostDisksAGroupWaitsForTheOperator() {
        loseMostDisksAndAdmitTheSurvivor(new Scenario(3));
    }

    @Test
    void aSurvivorWithALongLogAsksForTheOperatorToo() {
        var scenario = new Scenario(3);
        scenario.trade(5_000);
        loseMostDisksAndAdmitTheSurvivor(scenario);
    }

    private static void loseMostDisksAndAdmitTheSurvivor(Scenario scenario) {
        SimReplica survivor = scenario.awaitLeader("matching-1");
        scenario.peersOf(survivor).forEach(peer -> scenario.replaceDisk(peer, SimDisk.Backup.EMPTY));
        survivor.host().cutPower();
        scenario.group("matching-1").hosts().forEach(SimHost::start);
        scenario.waitSeconds(3);
        assertThat(scenario.group("matching-1").leader()).isEmpty();
        assertThat(scenario.statusOf(survivor).waitingFor()).contains("most members have lost data");

        scenario.await(scenario.exchange.operator().control(survivor, NodeMessage.ForceAdmission::new));

        assertThat(scenario.awaitLeader("matching-1")).isEqualTo(survivor);
        scenario.healAndAudit();
    }

    @Test
    void aForcedAdmissionOutlastsAFirstTermThatAdmitsNobody() {
        var scenario = new Scenario(3);
        SimReplica survivor = scenario.awaitLeader("matching-1");
        List<SimReplica> peers = scenario.peersOf(survivor);
        peers.forEach(peer -> scenario.replaceDisk(peer, SimDisk.Backup.EMPTY));
        scenario.group("matching-1").hosts().forEach(SimHost::start);
        scenario.waitSeconds(3);
        var unusedAnswer = scenario.exchange.operator().control(survivor, NodeMessage.ForceAdmission::new);
        AtomicBoolean crashed = new AtomicBoolean();
        // At the election itself, because a wait for it may end only after the peers are admitted.
        scenario.world.trace().onEvent((host, event) -> {
            if (host.equals(survivor.name()) && event.startsWith("elected") && !crashed.getAndSet(true)) {
                scenario.world.after(0, () -> peers.forEach(peer -> peer.host().crash()));
            }
        });
        scenario.exchange.await("its election", crashed::get);
        scenario.waitSeconds(1);
        assertThat(peers)
                .allMatch(peer -> scenario.logOf(peer).stream().noneMatch(line -> line.startsWith("readmitted")));

        peers.forEach(peer -> peer.host().start());

        assertThat(scenario.awaitLeader("matching-1")).isEqualTo(survivor);
        scenario.healAndAudit();
    }

    @Test
    void nothingIsAnsweredBeforeItIsSynced() {
        var scenario = new Scenario(3);
        List<SimHost> matching = scenario.group("matching-1").hosts();
        matching.forEach(host -> host.disk().setStuck(true));

        scenario.exchange.traders().send(20);
        scenario.waitSeconds(1);
        matching.forEach(SimHost::cutPower);
        matching.forEach(host -> host.disk().setStuck(false));

        assertThat(scenario.exchange.traders().unanswered()).isPositive();
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @MethodSource("everyGroup")
    void aLeaderWithAStuckDiskIsReplaced(String group, int replicas) {
        var scenario = new Scenario(replicas);
        SimReplica leader = scenario.awaitLeader(group);

        leader.host().disk().setStuck(true);
        scenario.trade(50);
        scenario.awaitSuccessorOf(leader);

        assertThat(scenario.statusOf(leader).waitingFor()).contains("stuck");
        leader.host().disk().setStuck(false);
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1", "bus-1"})
    void startsOnAFullDiskCostNoVote(String group) {
        var scenario = new Scenario(3);
        List<SimReplica> followers = scenario.peersOf(scenario.awaitLeader(group));
        SimHost full = followers.get(1).host();
        followers.get(0).host().crash();
        scenario.trade(50);
        full.crash();
        full.disk().setFull(true);
        for (int start = 0; start < 3; start++) {
            full.start();
            scenario.exchange.await("the full disk stops the node", () -> !full.isRunning());
        }

        full.disk().setFull(false);
        full.start();
        scenario.waitSeconds(1);

        assertThat(scenario.logOf(followers.get(1))).noneMatch(line -> line.startsWith("recovering"));
        scenario.trade(50);
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedSyncCostsTheVote(boolean atAStart) {
        var scenario = new Scenario(3);
        SimReplica failing = scenario.awaitLeader("matching-1");
        if (atAStart) {
            failing.host().crash();
        }
        failing.host().disk().setNextSyncFails(true);
        failing.host().start();
        scenario.trade(50);
        assertThat(failing.host().isRunning()).isFalse();

        failing.host().start();

        scenario.awaitLog(failing, "nothing proves that its disk is not old");
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @MethodSource("everyGroup")
    void aFailedSyncStopsTheNode(String group, int replicas) {
        var scenario = new Scenario(replicas);
        SimReplica leader = scenario.awaitLeader(group);

        leader.host().disk().setNextSyncFails(true);
        scenario.trade(50);

        assertThat(leader.host().isRunning()).isFalse();
        scenario.healAndAudit();
    }
}
