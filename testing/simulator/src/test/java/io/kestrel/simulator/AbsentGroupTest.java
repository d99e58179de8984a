package io.kestrel.simulator;

import static io.kestrel.simulator.MembersTest.swapDisk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.simulator.Site.Machine;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Members change while the bus is away, and the bus is later the only group to say who they are. */
class AbsentGroupTest {
    private final Site site = new Site("oms-1");
    private final ClusterConfig firstFile = file("a1", "b1", "c1");
    private final Machine a = site.new Machine("a1", firstFile).format().start();
    private final Machine b = site.new Machine("b1", firstFile).format().start();
    private final Machine c = site.new Machine("c1", firstFile).format().start();
    private final Machine matching = site.startOnlyNodeOf("matching-1", firstFile);
    private final Machine bus = site.startOnlyNodeOf("bus-1", firstFile);

    AbsentGroupTest() {
        leaderAmong(a, b, c);
        bus.host.crash();
    }

    @Test
    void aSecondReplacementCompletesItsElectionButJoinsOnlyOnceTheBusHasTheFirst() {
        List<SimDisk.Backup> old = disksOf(a, b, c);
        Machine nextA = replaceInAnElection(a, file("a2", "b1", "c1"), b, c);
        assertThat(leaderAmong(nextA, b, c).status().members()).contains(nextA.member);

        Machine nextB = replaceInAnElection(b, file("a2", "b2", "c1"), nextA, c);

        Machine leader = leaderAmong(nextA, c);
        assertThat(leader.status().members()).containsExactly(nextA.member, b.member, c.member);
        var others = List.of(new NodeMessage.ChangeMembers.Group("bus-1", List.of(bus.member)));
        List<Member> withoutB = List.of(nextA.member, c.member);
        assertThatThrownBy(leader.control(call -> new NodeMessage.ChangeMembers(call, withoutB, 0, others))::join)
                .hasMessageContaining("bus-1 must first commit the last change");
        bus.start();
        site.world.runFor(5 * World.SECONDS);
        assertThat(leader.control(call -> new NodeMessage.ChangeMembers(call, withoutB, 0, others)))
                .isCompleted();

        Stream.of(nextA, nextB, matching).forEach(machine -> machine.host.cutPower());
        startFrom(old);
        assertThat(elects(a, b, c)).isFalse();
    }

    @Test
    void itJoinsInTheElectionIfEveryOtherGroupShowsTheFirst() {
        Machine nextA = replaceInAnElection(a, file("a2", "b1", "c1"), b, c);
        leaderAmong(nextA, b, c);
        bus.start();
        site.world.runFor(5 * World.SECONDS);

        Machine nextB = replaceInAnElection(b, file("a2", "b2", "c1"), nextA, c);

        assertThat(leaderAmong(nextA, nextB, c).status().members()).contains(nextB.member);
    }

    @Test
    void aMemberThatMovedWithItsDiskDoesNotLogASecondChangeByWinning() {
        Machine nextA = replaceInAnElection(a, file("a2", "b1", "c1"), b, c);
        Machine leader = leaderAmong(nextA, b, c);
        assertThat(leader.control(call -> new NodeMessage.TransferLeadership(call, "b")))
                .isCompleted();
        site.await("b leads", b::leads);
        site.world.runFor(World.SECONDS);
        Stream.of(nextA, c).forEach(machine -> machine.host.cutPower());
        var unused =
                b.control(call -> new NodeMessage.ChangeMembers(call, b.status().members()));
        Machine moved = moveWithItsDisk(b, file("a2", "b2", "c1"));
        Stream.of(nextA, c).forEach(survivor -> name(moved, survivor.start()));

        site.await("it says why it waits", () -> moved.status().waitingFor().startsWith("every other group to show"));
        assertThat(elects(nextA, moved, c)).isFalse();

        swapDisk(moved, SimDisk.Backup.EMPTY);
        moved.start();
        Stream.of(nextA, c).forEach(survivor -> name(moved, survivor));
        leaderAmong(nextA, c);
    }

    /** Their old hosts would need only an old disk of the third member, which is a minority. */
    @Test
    void mostMembersDoNotMoveWithTheirDisksInOneElection() {
        c.host.cutPower();
        a.host.cutPower();
        ClusterConfig file = file("a2", "b2", "c1");
        Machine nextB = moveWithItsDisk(b, file);
        Machine nextA = moveWithItsDisk(a, file);
        c.file = file;
        c.start();
        Stream.of(nextA, nextB).forEach(moved -> name(moved, c));

        assertThat(elects(nextA, nextB, c)).isFalse();
        assertThat(Stream.of(nextA, nextB, c))
                .anyMatch(member -> member.status().waitingFor().contains("Move one at a time"));
    }

    /** This states the fault model. To the originals and the bus, it is a power cut with matching away. */
    @Test
    void theOriginalsOfAGroupThatMovedAsAWholeResumeIfOnlyTheBusAnswers() {
        Stream.of(a, b, c).forEach(machine -> machine.host.cutPower());
        Machine[] moved = Stream.of(a, b, c)
                .map(old -> moveWithItsDisk(old, file("a2", "b2", "c2")))
                .toArray(Machine[]::new);
        leaderAmong(moved);
        Stream.concat(Stream.of(moved), Stream.of(matching)).forEach(machine -> machine.host.cutPower());

        Stream.of(bus, a, b, c).forEach(Machine::start);

        assertOldHostsElectOnlyWithoutMatching();
    }

    /** So does this. A change that names no other groups waits for none, like those of release 0.6.0. */
    @Test
    void soDoHostsFromBeforeTwoChangesByAnEarlierRelease() {
        List<SimDisk.Backup> old = disksOf(a, b, c);
        Machine leader = leaderAmong(a, b, c);
        leader.file = file("a1", "b1", "c1", "d1", "e1");
        Machine d = MembersTest.join(site, leader, "d1");
        Machine e = MembersTest.join(site, leader, "e1");
        Stream.of(d, e, matching).forEach(machine -> machine.host.cutPower());

        bus.start();
        startFrom(old);

        assertOldHostsElectOnlyWithoutMatching();
    }

    private void assertOldHostsElectOnlyWithoutMatching() {
        assertThat(elects(a, b, c)).isTrue();
        Stream.of(a, b, c).forEach(machine -> machine.host.cutPower());
        Stream.of(matching, a, b, c).forEach(Machine::start);
        assertThat(elects(a, b, c)).isFalse();
    }

    private Machine replaceInAnElection(Machine lost, ClusterConfig file, Machine... survivors) {
        lost.host.cutPower();
        Stream.of(survivors).forEach(survivor -> survivor.host.cutPower());
        Machine next = site.new Machine(lost.member.name() + "2", file).start();
        for (Machine survivor : survivors) {
            survivor.file = file;
            name(next, survivor.start());
        }
        return next;
    }

    private Machine moveWithItsDisk(Machine old, ClusterConfig file) {
        old.host.cutPower();
        Machine next = site.new Machine(old.member.name() + "2", file);
        next.host.disk().restore(old.host.disk().backup(), "the old host's disk");
        return next.start();
    }

    private static void name(Machine replacement, Machine survivor) {
        assertThat(survivor.control(call -> new NodeMessage.Invite(call, replacement.member)))
                .isCompleted();
    }

    private static List<SimDisk.Backup> disksOf(Machine... machines) {
        return Stream.of(machines).map(machine -> machine.host.disk().backup()).toList();
    }

    private void startFrom(List<SimDisk.Backup> disks) {
        List<Machine> first = List.of(a, b, c);
        for (int i = 0; i < first.size(); i++) {
            swapDisk(first.get(i), disks.get(i));
            first.get(i).file = firstFile;
        }
        first.forEach(Machine::start);
    }

    private boolean elects(Machine... running) {
        return site.world.runUntil(() -> Stream.of(running).anyMatch(Machine::leads), 8 * World.SECONDS);
    }

    private Machine leaderAmong(Machine... running) {
        site.await("one leads", () -> Stream.of(running).anyMatch(Machine::leads));
        site.world.runFor(3 * World.SECONDS);
        Machine leader = Stream.of(running).filter(Machine::leads).findFirst().orElseThrow();
        site.await(
                "the others follow", () -> Stream.of(running).allMatch(each -> each.leads() || each.follows(leader)));
        return leader;
    }

    private ClusterConfig file(String... hosts) {
        return site.file(List.of(hosts), "matching-1", "bus-1");
    }
}
