package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.ClusterConfig;
import io.kestrel.oms.OmsMachine;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Pressure;
import io.kestrel.replication.DivergedException;
import io.kestrel.replication.OlderSnapshot;
import io.kestrel.simulator.Site.Machine;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the log says who is a member, and how many groups there are. */
class MembersTest {
    private final Site site = new Site("oms-1");
    private final ClusterConfig firstFile = file("a1", "b1", "c1");
    private final Machine a = site.new Machine("a1", firstFile).format().start();
    private final Machine b = site.new Machine("b1", firstFile).format().start();
    private final Machine c = site.new Machine("c1", firstFile).format().start();

    private final Machine matching = site.startOnlyNodeOf("matching-1", firstFile);

    @Test
    void aReplacedHostIsRefusedAndToldWhyAlsoAfterTheOthersRestartWithOldFiles() {
        handOver(b, a, b, c);
        a.host.crash();
        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();
        change(b, b, c);
        change(b, next, b, c);
        site.await("the replacement follows", () -> next.follows(b));
        for (Machine restarted : List.of(b, c)) {
            assertThat(restarted.control(NodeMessage.TakeSnapshot::new)).isCompleted();
            site.world.runFor(World.SECONDS);
            restarted.host.crash();
            restarted.start();
        }
        handOver(b, next, b, c);
        next.host.crash();

        a.start();
        site.world.runFor(3 * World.SECONDS);

        assertThat(b.status().members()).contains(next.member);
        assertThat(a.status().leader()).isEmpty();
        assertThat(a.status().waitingFor()).contains("has a at a2:1");
        c.host.crash();
        site.world.runFor(3 * World.SECONDS);
        assertThat(Stream.of(a, b)).noneMatch(Machine::leads);
    }

    @Test
    void aReplacementCountsOnlyOnceItsMoveIsLogged() {
        handOver(b, a, b, c);
        a.host.crash();

        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();
        site.world.runFor(3 * World.SECONDS);

        assertThat(next.status().role()).isEqualTo("recovering");
        assertThat(next.status().waitingFor()).contains("run kestrel members");
        assertThat(b.askStatus().keepingUp()).containsExactly("b", "c");
    }

    @Test
    void noOneChangePutsAnotherProcessInAMembersPlace() {
        handOver(b, a, b, c);
        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();

        var move = b.control(call -> new NodeMessage.ChangeMembers(call, rollOf(next, b, c)));

        assertThatThrownBy(move::join).hasMessageContaining("remove it and then add it");
    }

    @Test
    void aFollowerThatMissedAMoveFollowsTheMovedLeader() {
        handOver(b, a, b, c);
        ClusterConfig five = file("a2", "b1", "c1", "d1", "e1");
        Machine d = site.new Machine("d1", five).start();
        Machine e = site.new Machine("e1", five).start();
        change(b, a, b, c, d);
        site.await("d follows", () -> d.follows(b));
        change(b, a, b, c, d, e);
        site.await("e follows", () -> e.follows(b) && c.follows(b));
        c.host.crash();
        a.host.crash();
        Machine next = site.new Machine("a2", five).start();
        change(b, b, c, d, e);
        change(b, next, b, c, d, e);
        site.await("the replacement follows", () -> next.follows(b));
        handOver(next, next, b, d, e);

        c.start();

        site.await("c follows", () -> c.follows(next));
        assertThat(c.status().members()).contains(next.member);
    }

    @Test
    void aGroupThatMovesWithItsDisksElectsALeaderWhoLogsTheNewAddresses() {
        handOver(b, a, b, c);
        ClusterConfig elsewhere = file("a2", "b2", "c2");
        List<Machine> moved = Stream.of(a, b, c)
                .map(old -> {
                    old.host.crash();
                    Machine next = site.new Machine(old.member.name() + "2", elsewhere);
                    next.host.disk().restore(old.host.disk().backup(), "the old host's disk");
                    return next;
                })
                .toList();

        moved.forEach(Machine::start);

        handOver(moved.get(0), moved.toArray(Machine[]::new));
        assertThat(moved.get(0).status().members()).isEqualTo(elsewhere.members("oms-1"));
    }

    @Test
    void afterAPowerCutAnEmptyReplacementCompletesTheElectionByAll() {
        handOver(a, a, b, c);
        Stream.of(a, b, c).forEach(machine -> machine.host.cutPower());
        b.start();
        c.start();
        site.world.runFor(2 * World.SECONDS);

        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();
        site.world.runFor(10 * World.SECONDS);
        assertThat(Stream.of(next, b, c)).as("before the operator names it").noneMatch(Machine::leads);

        Stream.of(b, c).forEach(machine -> invite(machine, next));

        handOver(b, next, b, c);
        assertThat(b.status().members()).isEqualTo(rollOf(next, b, c));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butAReplacedHostWithAnEmptyDiskDoesNot(boolean filesAreOld) {
        Machine next = replaceA();
        if (!filesAreOld) {
            Stream.of(b, c).forEach(machine -> machine.file = next.file);
        }
        Stream.of(b, c).forEach(this::snapshot);
        a.host.disk().restore(SimDisk.Backup.EMPTY, "a new disk");
        Stream.of(next, b, c).forEach(machine -> machine.host.cutPower());

        Stream.of(a, b, c).forEach(Machine::start);
        site.world.runFor(10 * World.SECONDS);

        assertThat(Stream.of(a, b, c)).noneMatch(Machine::leads);
        next.start();
        handOver(b, next, b, c);
    }

    @Test
    void aMemberWhoseSnapshotAnOlderReleaseWroteRefusesAReplacedHostDespiteAnOldFile() throws IOException {
        Machine next = replaceA();
        stopWithAnOlderSnapshot(c);
        c.start();
        site.world.runFor(World.SECONDS);

        a.start();
        site.world.runFor(World.SECONDS);

        handOver(c, next, b, c);
        assertThat(c.status().members()).contains(next.member);
    }

    @Test
    void andIfItIsElectedFirstItGoesByItsFile() throws IOException {
        Machine next = replaceA();
        c.file = next.file;
        stopWithAnOlderSnapshot(c);
        next.host.crash();
        stopWithAnOlderSnapshot(b);
        b.file = next.file;

        Stream.of(a, c, b).forEach(Machine::start);

        handOver(c, b, c);
        assertThat(c.status().members()).contains(next.member);
    }

    @Test
    void butAReplacedHostThatHasItsDiskDoesNot() {
        handOver(b, a, b, c);
        a.host.crash();
        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();
        change(b, b, c);
        change(b, next, b, c);
        site.await("the replacement follows", () -> next.follows(b));
        Stream.of(next, b, c).forEach(machine -> machine.host.cutPower());

        Stream.of(a, b, c).forEach(Machine::start);
        site.world.runFor(10 * World.SECONDS);

        assertThat(Stream.of(a, b, c)).noneMatch(Machine::leads);
        next.start();
        handOver(b, next, b, c);
    }

    @Test
    void aForcedSurvivorFindsTheReplacementsOfALostMajority() {
        handOver(c, a, b, c);
        a.host.crash();
        b.host.crash();
        Machine nextA = site.new Machine("a2", file("a2", "b2", "c1")).start();
        Machine nextB = site.new Machine("b2", file("a2", "b2", "c1")).start();
        site.world.runFor(2 * World.SECONDS);
        assertThat(Stream.of(nextA, nextB, c)).noneMatch(Machine::leads);

        assertThat(c.control(NodeMessage.ForceAdmission::new)).isCompleted();

        site.await("both follow", () -> c.leads() && nextA.follows(c) && nextB.follows(c));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupOutlivesOneLossJustAfterAnInvitedNodeHasJoined(boolean ofTheLeader) {
        handOver(b, a, b, c);
        Machine d = site.new Machine("d1", file("a1", "b1", "c1", "d1")).start();
        invite(b, d);
        site.world.runFor(3 * World.SECONDS);
        assertThat(b.askStatus().keepingUp()).contains("d");
        assertThat(b.status().members()).isEqualTo(rollOf(a, b, c));

        d.host.disk().setStuck(true);
        change(b, a, b, c, d);
        (ofTheLeader ? b : a).host.crash();
        site.world.runFor(World.SECONDS);
        d.host.disk().setStuck(false);

        Machine other = ofTheLeader ? a : b;
        handOver(c, other, c, d);
        change(c, other, c, d);
    }

    @Test
    void aJoinerDoesNotCommitItsOwnAddition() {
        Machine next = addJustAsTheOtherDies();

        site.world.runFor(3 * World.SECONDS);

        assertThat(b.status().commitIndex()).isLessThan(b.status().lastIndex());
        assertThat(Stream.of(next, b)).noneMatch(Machine::leads);
        c.start();
        handOver(next, next, b, c);
    }

    @Test
    void andTheGroupGoesOnIfTheDeadMemberReturnsEmpty() {
        Machine next = addJustAsTheOtherDies();
        site.world.runFor(3 * World.SECONDS);

        c.host.disk().restore(SimDisk.Backup.EMPTY, "a new disk");
        c.start();

        handOver(next, next, b, c);
    }

    @Test
    void orIfTheOtherTwoAreForced() {
        Machine next = addJustAsTheOtherDies();
        site.world.runFor(3 * World.SECONDS);

        Stream.of(b, next)
                .forEach(machine -> assertThat(machine.control(NodeMessage.ForceAdmission::new))
                        .isCompleted());

        site.await("one leads the other", () -> (b.leads() && next.follows(b)) || (next.leads() && b.follows(next)));
    }

    @Test
    void onceThatIsCommittedItCountsAlsoAfterRestarts() {
        handOver(b, a, b, c);
        a.host.crash();
        change(b, b, c);
        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();
        invite(b, next);
        site.world.runFor(3 * World.SECONDS);
        change(b, next, b, c);
        // Half of the time between two checks.
        site.world.runFor(50 * World.MILLIS);
        Stream.of(next, b, c).forEach(machine -> machine.host.crash());

        Stream.of(next, c).forEach(Machine::start);

        handOver(next, next, c);
    }

    private Machine addJustAsTheOtherDies() {
        handOver(b, a, b, c);
        a.host.crash();
        change(b, b, c);
        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();
        invite(b, next);
        site.await("the replacement follows", () -> next.follows(b));
        site.world.runFor(World.SECONDS);
        long seenIndex = b.status().lastIndex();
        c.host.crash();
        var unused = b.control(call -> new NodeMessage.ChangeMembers(call, rollOf(next, b, c), seenIndex, List.of()));
        assertThat(b.status().members()).contains(next.member);
        return next;
    }

    @Test
    void anInvitedNodeJoinsBesideADeadMember() {
        handOver(b, a, b, c);
        a.host.crash();
        Machine d = site.new Machine("d1", file("b1", "c1", "d1")).start();
        invite(b, d);
        site.world.runFor(3 * World.SECONDS);

        change(b, a, b, c, d);
        change(b, b, c, d);

        handOver(d, b, c, d);
    }

    @Test
    void anInvitedCopyOfADivergedLeaderOutvotesNobody() {
        handOver(b, a, b, c);
        a.host.crash();
        Machine d = site.new Machine("d1", file("a1", "b1", "c1", "d1")).start();
        invite(b, d);
        site.await("d follows", () -> d.follows(b));
        Stream.of(b, d).forEach(wrong -> {
            wrong.node().machine().onCommand(OmsCall.CODEC.encode(new OmsCall.SetPressure(0, Pressure.FULL)), 0);
            wrong.host.expectStops(DivergedException.class::isInstance);
        });

        b.node().onGrowth(site.file(List.of("a1", "b1", "c1"), "matching-1", "matching-2", "bus-1"));
        site.world.runFor(3 * World.SECONDS);

        assertThat(c.host.isRunning()).isTrue();
        assertThat(b.leads()).isFalse();
        a.start();
        site.await("b stops", () -> !b.host.isRunning());
    }

    @Test
    void anInvitedNodeCountsForNothingAndIsLetGo() {
        handOver(b, a, b, c);
        Machine d = site.new Machine("d1", file("a1", "b1", "c1", "d1")).start();
        invite(b, d);
        site.world.runFor(11 * World.SECONDS);
        assertThat(b.askStatus().keepingUp()).containsExactlyInAnyOrder("a", "b", "c");

        invite(b, d);
        site.world.runFor(3 * World.SECONDS);
        assertThat(b.askStatus().keepingUp()).contains("d");
        a.host.crash();
        c.host.crash();
        long committed = b.status().commitIndex();
        var unused = b.control(call -> new NodeMessage.ChangeMembers(call, rollOf(a, b, c)));
        site.world.runFor(3 * World.SECONDS);

        assertThat(Stream.of(b, d)).noneMatch(Machine::leads);
        assertThat(b.status().commitIndex()).isEqualTo(committed);
    }

    @Test
    void aLateCopyOfAChangeUndoesNoLaterOne() {
        handOver(b, a, b, c);
        Machine d = site.new Machine("d1", file("a1", "b1", "c1", "d1")).start();
        long seenIndex = b.status().lastIndex();
        change(b, a, b, c, d);
        site.await("d follows", () -> d.follows(b));
        change(b, a, b, c);

        var late = b.control(call -> new NodeMessage.ChangeMembers(call, rollOf(a, b, c, d), seenIndex, List.of()));

        assertThatThrownBy(late::join).hasMessageContaining("have changed since");
        assertThat(b.status().members()).isEqualTo(rollOf(a, b, c));
    }

    @Test
    void aFollowerWhoseDiskIsStuckIsNotKeepingUp() {
        handOver(b, a, b, c);
        assertThat(b.askStatus().keepingUp()).containsExactlyInAnyOrder("a", "b", "c");

        a.host.disk().setStuck(true);
        change(b, a, b, c);
        site.world.runFor(3 * World.SECONDS);

        assertThat(b.askStatus().keepingUp()).containsExactlyInAnyOrder("b", "c");
    }

    @Test
    void aLeaderWithAnOldFileLowersNoCountOfGroups() {
        handOver(a, a, b, c);
        a.node().onGrowth(site.file(List.of("a1", "b1", "c1"), "matching-1", "matching-2", "oms-2", "bus-1"));
        site.await("the log has the new groups", () -> counts(b).omsGroups() == 2);

        handOver(b, a, b, c);
        site.world.runFor(5 * World.SECONDS);

        assertThat(counts(b).omsGroups()).isEqualTo(2);
        assertThat(counts(b).matchingGroups()).isEqualTo(2);
    }

    @Test
    void aFoundersOldDiskDoesNotLeadBesideTheGroupThatGrewFromIt() {
        Machine founder = site.new Machine("d1", file("d1")).format().start();
        site.await("the founder leads", founder::leads);
        SimDisk.Backup alone = founder.host.disk().backup();
        founder.file = file("d1", "e1", "f1");
        Machine e = join(site, founder, "e1");
        Machine f = join(site, founder, "f1");
        swapDisk(founder, alone);
        site.world.network().cut(List.of(e.host, f.host), List.of(founder.host));

        assertNoneIsElected(founder.start());

        site.world.network().mendAll();
        handOver(founder, founder, e, f);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butAFounderThatRebootsBeforeItHasGrownLeadsOnceANewNodeRuns(boolean invited) {
        Machine founder = site.new Machine("d1", file("d1")).format().start();
        site.await("the founder leads", founder::leads);
        founder.file = file("d1", "e1", "f1");
        Machine e = site.new Machine("e1", founder.file).start();
        invite(founder, e);
        site.await("e follows", () -> e.follows(founder));
        Stream.of(founder, e).forEach(machine -> machine.host.cutPower());
        assertNoneIsElected(founder.start());
        assertThat(founder.status().waitingFor()).contains("e at e1:1, f at f1:1");

        (invited ? e : site.new Machine("f1", founder.file)).start();

        site.await("the founder leads", founder::leads);
    }

    @Test
    void soDoesAGroupThatWasOnceForced() {
        handOver(a, a, b, c);
        Stream.of(a, b, c).forEach(machine -> machine.host.cutPower());
        Stream.of(a.start(), b.start())
                .forEach(machine -> assertThat(machine.control(NodeMessage.ForceAdmission::new))
                        .isCompleted());
        handOver(a, a, b, c.start());
        Stream.of(a, b, c).forEach(machine -> machine.file = file("a1", "b1", "c1", "d1", "e1"));
        List<Machine> all =
                List.of(a, b, c, site.new Machine("d1", a.file).start(), site.new Machine("e1", a.file).start());
        site.world.runFor(3 * World.SECONDS);
        all.forEach(machine -> machine.host.cutPower());

        all.forEach(Machine::start);

        handOver(a, a, b, c);
    }

    @Test
    void soDoesOneWhoseJoinersHaveOldDisksAndNeverHeardOfAMember() {
        handOver(a, a, b, c);
        a.file = file("a1", "b1", "c1", "d1", "e1");
        Machine d = join(site, a, "d1");
        Machine e = join(site, a, "e1");
        Stream.of(d, e).forEach(machine -> machine.host.cutPower());
        change(a, a, b, c, d);
        change(a, a, b, c);
        a.file = file("a1", "b1", "d1", "e1", "f1");
        Machine f = join(site, a, "f1");
        change(a, a, b, f);
        site.world.runFor(World.SECONDS);
        c.host.cutPower();
        List<Machine> all = List.of(a, b, d, e, f);
        all.forEach(machine -> machine.file = a.file);
        all.forEach(machine -> machine.host.cutPower());

        all.forEach(Machine::start);

        handOver(a, a, b, f);
    }

    enum Loss {
        OLD,
        EMPTY,
        FORMATTED
    }

    @ParameterizedTest
    @EnumSource
    void aMemberThatLostItsDiskElectsNobodyWithTwoReplacedHosts(Loss loss) {
        handOver(c, a, b, c);
        SimDisk.Backup old = c.host.disk().backup();
        List<Machine> successors = replaceAAndB();
        swapDisk(c, loss == Loss.OLD ? old : SimDisk.Backup.EMPTY);
        if (loss == Loss.FORMATTED) {
            c.format();
        }

        assertNoneIsElected(a.start(), b.start(), c.start());

        successors.forEach(Machine::start);
        handOver(c, successors.get(0), successors.get(1), c);
        assertThat(c.status().members()).containsExactlyInAnyOrderElementsOf(c.file.members("oms-1"));
    }

    @Test
    void norDoesOneWhoseFileWentBackWithItsDisk() {
        goBackBehindTwoReplacements();
        matching.host.crash();

        assertNoneIsElected(a.start(), b.start(), c.start());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItBesideAGroupThatRemembersAndOneThatDoesNot(boolean allRebooted) {
        Machine bus = site.startOnlyNodeOf("bus-1", firstFile);
        goBackBehindTwoReplacements();
        if (allRebooted) {
            Stream.of(bus, matching).forEach(machine -> machine.host.cutPower());
            Stream.of(bus, matching).forEach(Machine::start);
        }

        assertNoneIsElected(a.start(), b.start(), c.start());
        assertThat(Stream.of(a, b, c))
                .anyMatch(old -> old.status().waitingFor().contains("its log lacks a change of them"));

        Stream.of(a, b, c).forEach(machine -> machine.host.crash());
        assertNoneIsElected(a.start(), b.start(), c.start());
    }

    @Test
    void aRebootedGroupSaysThatItWaitsForAnotherWhichNeedsNoLeader() {
        handOver(a, a, b, c);
        Stream.of(a, b, c, matching).forEach(machine -> machine.host.cutPower());

        assertNoneIsElected(a.start(), b.start(), c.start());
        assertThat(Stream.of(a, b, c))
                .anyMatch(member -> member.status().waitingFor().startsWith("most nodes of another group"));

        matching.start();
        handOver(a, a, b, c);
        site.await("matching leads", matching::leads);
    }

    /** One of the two may have missed a change, and the other may have an old disk. */
    @Test
    void rebootedMembersOfAnotherGroupConfirmNothingUntilAllHaveAnswered() {
        Site venue = new Site("matching-1");
        ClusterConfig file = venue.file(List.of("a1", "b1", "c1"), "oms-1");
        List<Machine> others = Stream.of("a1", "b1", "c1")
                .map(host -> venue.new Machine(host, file).format().start())
                .toList();
        Machine asker = venue.startOnlyNodeOf("oms-1", file);
        venue.await("both have leaders", () -> asker.leads() && others.stream().anyMatch(Machine::leads));
        asker.host.cutPower();
        others.forEach(other -> other.host.cutPower());

        Stream.of(others.get(0), others.get(1), asker).forEach(Machine::start);

        assertThat(venue.world.runUntil(asker::leads, 10 * World.SECONDS)).isFalse();
        others.get(2).start();
        venue.await("it leads", asker::leads);
    }

    @Test
    void aNodeThatHasLostItsDiskVouchesForNobody() {
        goBackBehindTwoReplacements();
        swapDisk(matching, SimDisk.Backup.EMPTY);
        matching.start();

        assertNoneIsElected(a.start(), b.start(), c.start());
    }

    @Test
    void aWholeVenueThatGoesBackResumesAsAfterAPowerCutUntilItHearsOfLaterMembers() {
        Machine bus = site.startOnlyNodeOf("bus-1", firstFile);
        handOver(c, a, b, c);
        SimDisk.Backup ofBus = bus.host.disk().backup();
        SimDisk.Backup ofMatching = matching.host.disk().backup();
        goBackBehindTwoReplacements();
        SimDisk.Backup current = bus.host.disk().backup();
        swapDisk(bus, ofBus);
        swapDisk(matching, ofMatching);

        Stream.of(bus, matching, a, b, c).forEach(Machine::start);

        site.await("one of them leads", () -> Stream.of(a, b, c).anyMatch(Machine::leads));
        swapDisk(bus, current);
        bus.start();
        site.await("it has stopped", () -> Stream.of(a, b, c).noneMatch(Machine::leads));
    }

    @Test
    void aSecondChangeWaitsUntilTheOtherGroupsHaveTheFirstWhereverTheyAre() {
        handOver(c, a, b, c);
        matching.host.crash();
        // As in a switchover, only the operator knows where the group is now.
        ClusterConfig moved = site.withOnlyNodeAt(firstFile, "matching-1", "elsewhere");
        Machine remembers = site.new Machine("matching-1-a", "elsewhere", moved).format();
        var others = List.of(new NodeMessage.ChangeMembers.Group("matching-1", List.of(remembers.member)));
        assertThat(c.control(call -> new NodeMessage.ChangeMembers(call, rollOf(b, c), 0, others)))
                .isCompleted();
        LongFunction<NodeMessage.Control> second = call -> new NodeMessage.ChangeMembers(call, rollOf(c), 0, others);

        site.world.runFor(3 * World.SECONDS);
        assertThatThrownBy(c.control(second)::join)
                .hasMessageContaining("matching-1 must first commit the last change");
        remembers.start();
        site.world.runFor(5 * World.SECONDS);
        assertThat(c.control(second)).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBusThatGoesBackAloneElectsNobody(boolean allRebooted) {
        var bus = new OutgrownBus();
        if (allRebooted) {
            bus.others.forEach(other -> other.host.cutPower());
            bus.others.forEach(Machine::start);
        }

        assertThat(bus.venue.world.runUntil(bus.founder.start()::leads, 10 * World.SECONDS))
                .as("it leads alone")
                .isFalse();
        assertThat(bus.founder.status().waitingFor()).contains("its log lacks a change of them");
    }

    @Test
    void norDoesOneWhoseFileIsOfAnotherGeneration() {
        var bus = new OutgrownBus();
        ClusterConfig file = bus.alone;
        bus.founder.file = new ClusterConfig(
                file.id(),
                file.generation() + 1,
                file.instruments(),
                file.accounts(),
                file.kafka(),
                file.tuning(),
                file.nodes(),
                file.tlsOnLoopback(),
                file.placement(),
                file.zones(),
                file.sites());

        assertThat(bus.venue.world.runUntil(bus.founder.start()::leads, 10 * World.SECONDS))
                .as("it leads alone")
                .isFalse();
    }

    @Test
    void norDoesOneThatNobodyAnswersUnlessARestoreNeedsItAndItStaysOutOnceAGroupThatRemembersReturns() {
        var bus = new OutgrownBus();
        bus.others.forEach(other -> other.host.cutPower());
        assertThat(bus.venue.world.runUntil(bus.founder.start()::leads, 10 * World.SECONDS))
                .as("it leads alone")
                .isFalse();
        assertThat(bus.founder.control(NodeMessage.ElectUnconfirmed::new)).isCompleted();
        bus.venue.await("it leads for the restore", bus.founder::leads);

        bus.others.get(0).start();

        bus.venue.await("it has stopped", () -> !bus.founder.leads());
        assertThat(bus.venue.world.runUntil(bus.founder::leads, 10 * World.SECONDS))
                .isFalse();
    }

    /** A bus has grown from one member to three. All are off, and the founder has its first disk and file again. */
    private static final class OutgrownBus {
        final Site venue = new Site("bus-1");
        final ClusterConfig alone = venue.file(List.of("a1"), "oms-1", "matching-1");
        final List<Machine> others = Stream.of("oms-1", "matching-1")
                .map(group -> venue.startOnlyNodeOf(group, alone))
                .toList();
        final Machine founder = venue.new Machine("a1", alone).format().start();

        OutgrownBus() {
            venue.await("the founder leads", founder::leads);
            SimDisk.Backup old = founder.host.disk().backup();
            founder.file = venue.file(List.of("a1", "b1", "c1"), "oms-1", "matching-1");
            List.of(join(venue, founder, "b1"), join(venue, founder, "c1")).forEach(member -> member.host.cutPower());
            swapDisk(founder, old);
            founder.file = alone;
        }
    }

    private void goBackBehindTwoReplacements() {
        handOver(c, a, b, c);
        SimDisk.Backup old = c.host.disk().backup();
        replaceAAndB();
        swapDisk(c, old);
        c.file = firstFile;
    }

    /** Leaves the old hosts with the disks that they had before, and the new ones without power. */
    private List<Machine> replaceAAndB() {
        SimDisk.Backup ofB = b.host.disk().backup();
        c.file = file("a2", "b2", "c1");
        a.host.cutPower();
        change(c, b, c);
        Machine nextA = join(site, c, "a2");
        swapDisk(b, ofB);
        change(c, nextA, c);
        List<Machine> successors = List.of(nextA, join(site, c, "b2"));
        successors.forEach(machine -> machine.host.cutPower());
        return successors;
    }

    @Test
    void twoOldDisksOfFiveElectNobodyWithAMemberThatMissedTheGrowth() {
        handOver(b, a, b, c);
        SimDisk.Backup ofA = a.host.disk().backup();
        SimDisk.Backup ofB = b.host.disk().backup();
        c.host.cutPower();
        a.file = file("a1", "b1", "c1", "d1", "e1");
        b.file = a.file;
        Machine d = join(site, b, "d1");
        Machine e = join(site, b, "e1");
        Stream.of(d, e).forEach(machine -> machine.host.cutPower());
        swapDisk(a, ofA);
        swapDisk(b, ofB);

        assertNoneIsElected(a.start(), b.start(), c.start());

        handOver(c, a, b, c, d.start(), e.start());
        assertThat(c.status().members()).hasSize(5);
    }

    @Test
    void aFormattedMemberDoesNotElectAReplacedHostThatIsStillAdmitted() {
        Machine next = replaceA();
        c.file = next.file;
        Stream.of(next, b).forEach(machine -> machine.host.crash());
        swapDisk(c, SimDisk.Backup.EMPTY);

        assertNoneIsElected(a.start(), c.format().start());

        handOver(c, next.start(), b.start(), c);
    }

    @Test
    void aLeaverWithTheBestLogWinsAfterAPowerCutInMidChange() {
        handOver(a, a, b, c);
        b.file = file("b1", "c1", "d1");
        c.file = b.file;
        Machine d = site.new Machine("d1", b.file).start();
        invite(a, d);
        site.world.runFor(3 * World.SECONDS);
        Stream.of(b, d).forEach(machine -> machine.host.cutPower());
        swapDisk(c, SimDisk.Backup.EMPTY);
        var unused = a.control(call -> new NodeMessage.ChangeMembers(call, rollOf(a, b, c, d)));
        a.host.cutPower();

        Stream.of(a, b, c, d).forEach(Machine::start);

        site.await("the leaver leads", a::leads);
        handOver(b, a, b, c, d);
        change(b, b, c, d);
    }

    private void assertNoneIsElected(Machine... running) {
        assertThat(site.world.runUntil(() -> Stream.of(running).anyMatch(Machine::leads), 10 * World.SECONDS))
                .as("one of them leads")
                .isFalse();
    }

    static void swapDisk(Machine machine, SimDisk.Backup disk) {
        machine.host.cutPower();
        machine.host.disk().restore(disk, "another disk");
    }

    /** Starts an empty node with the leader's file, and makes it a member. */
    static Machine join(Site site, Machine leader, String host) {
        Machine joiner = site.new Machine(host, leader.file).start();
        invite(leader, joiner);
        site.world.runFor(3 * World.SECONDS);
        List<Member> roll = Stream.concat(leader.status().members().stream(), Stream.of(joiner.member))
                .toList();
        assertThat(leader.control(call -> new NodeMessage.ChangeMembers(call, roll)))
                .isCompleted();
        site.world.runFor(World.SECONDS);
        return joiner;
    }

    private Machine replaceA() {
        handOver(b, a, b, c);
        a.host.crash();
        Machine next = site.new Machine("a2", file("a2", "b1", "c1")).start();
        change(b, b, c);
        change(b, next, b, c);
        site.await("the replacement follows", () -> next.follows(b) && c.follows(b));
        return next;
    }

    private void snapshot(Machine machine) {
        assertThat(machine.control(NodeMessage.TakeSnapshot::new)).isCompleted();
        site.world.runFor(World.SECONDS);
    }

    private void stopWithAnOlderSnapshot(Machine machine) throws IOException {
        snapshot(machine);
        machine.host.crash();
        OlderSnapshot.rewrite(machine.host.disk().root());
    }

    private static OmsCall.SetMemory counts(Machine machine) {
        return ((OmsMachine) machine.node().machine()).capacities().memory();
    }

    private ClusterConfig file(String... hosts) {
        return site.file(List.of(hosts), "matching-1", "bus-1");
    }

    private void handOver(Machine to, Machine... running) {
        site.await(
                "all follow one leader",
                () -> Stream.of(running)
                        .anyMatch(leader -> leader.leads()
                                && Stream.of(running).allMatch(each -> each.leads() || each.follows(leader))));
        site.world.runFor(World.SECONDS);
        Machine leader = Stream.of(running).filter(Machine::leads).findFirst().orElseThrow();
        assertThat(leader.control(call -> new NodeMessage.TransferLeadership(call, to.member.name())))
                .isCompleted();
        site.await(to.host + " leads", to::leads);
        site.world.runFor(World.SECONDS);
    }

    private static void invite(Machine leader, Machine joiner) {
        assertThat(leader.control(call -> new NodeMessage.Invite(call, joiner.member)))
                .isCompleted();
    }

    private void change(Machine leader, Machine... members) {
        long seenIndex = leader.status().lastIndex();
        assertThat(leader.control(call -> new NodeMessage.ChangeMembers(call, rollOf(members), seenIndex, List.of())))
                .isCompleted();
    }

    private static List<Member> rollOf(Machine... members) {
        return Stream.of(members).map(machine -> machine.member).toList();
    }
}
