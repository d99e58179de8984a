package io.kestrel.simulator;

import static io.kestrel.simulator.MembersTest.join;
import static io.kestrel.simulator.MembersTest.swapDisk;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.simulator.Site.Machine;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group grows from one member to three. Then its founder's disk and file go back, as does the only other group, and it elects itself. */
class OldRollTest {
    private final Site site = new Site("oms-1");
    private final ClusterConfig firstFile = file("a1");
    private final Machine founder = site.new Machine("a1", firstFile).format().start();
    private final Machine matching = site.startOnlyNodeOf("matching-1", firstFile);
    private final SimDisk.Backup alone;
    private final SimDisk.Backup ofMatching;

    OldRollTest() {
        site.await("the founder leads", founder::leads);
        site.world.runFor(World.SECONDS);
        alone = founder.host.disk().backup();
        ofMatching = matching.host.disk().backup();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsLeaderIsStoppedByTheMembersWhateverItsTermAndNobodyLosesAnEntry(boolean fromSnapshots) {
        List<Machine> members = grow();
        if (fromSnapshots) {
            members.forEach(this::snapshot);
        }
        members.forEach(member -> member.host.crash());
        goBack(5);
        long strayIndex = founder.status().commitIndex();

        members.forEach(Machine::start);

        site.await("the members have a leader", () -> members.stream().anyMatch(Machine::leads));
        assertNever(
                "the founder leads or follows", () -> !founder.status().leader().isEmpty());
        assertThat(members)
                .anyMatch(Machine::leads)
                .allMatch(member -> member.status().members().size() == 3);
        assertThat(founder.status().role()).isEqualTo("recovering");
        assertThat(founder.status().waitingFor()).contains("two histories");
        assertThat(founder.status().members()).containsExactly(founder.member);
        assertThat(founder.status().commitIndex()).isGreaterThanOrEqualTo(strayIndex);

        swapDisk(founder, SimDisk.Backup.EMPTY);
        founder.start();
        site.await("it rejoins once emptied", () -> members.stream().anyMatch(founder::follows));
    }

    @Test
    void aMemberDoesNotFollowItsLeader() {
        List<Machine> members = grow();
        Machine b = members.get(0);
        // Once the founder has left, nobody dials it, and so it learns nothing before it sends its log.
        assertThat(founder.control(call -> new NodeMessage.TransferLeadership(call, "b")))
                .isCompleted();
        site.await("b leads", b::leads);
        site.world.runFor(World.SECONDS);
        assertThat(b.control(call -> new NodeMessage.ChangeMembers(call, List.of(b.member, members.get(1).member))))
                .isCompleted();
        members.get(1).host.crash();
        goBack(5);
        long term = b.status().term();
        long lastIndex = b.status().lastIndex();

        assertThat(founder.control(call -> new NodeMessage.Invite(call, b.member)))
                .isCompleted();

        assertNever("the member follows", () -> !b.status().leader().isEmpty());
        assertThat(b.status().lastIndex()).isEqualTo(lastIndex);
        assertThat(b.status().term())
                .isEqualTo(term)
                .isLessThan(founder.status().term());
        assertThat(founder.leads()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void whoeverItAdmittedDoesNotHelpToElectAMemberThatLags(int earlierElections) {
        restart(earlierElections);
        requireNoHelpFromTheFounder(grow());
    }

    /** The members then no longer know who led so long ago, and can only doubt the founder. */
    @Test
    void norDoesItAfterMoreElectionsThanAreRemembered() {
        List<Machine> members = grow();
        for (int i = 0; i < Lineage.REIGNS_KEPT / 2 + 4; i++) {
            handOver(founder, members.get(0));
            handOver(members.get(0), founder);
        }
        snapshot(members.get(1));
        requireNoHelpFromTheFounder(members);
    }

    private void requireNoHelpFromTheFounder(List<Machine> members) {
        Machine lagging = members.get(1);
        lagging.host.crash();
        assertThat(founder.control(call -> new NodeMessage.HoldInput(call, 0))).isCompleted();
        members.get(0).host.crash();
        goBack(0);

        lagging.start();

        assertNever("it is elected", () -> lagging.status().leader().equals("c"));
    }

    @Test
    void aMemberThatMerelyMissedTwoChangesKeepsItsVote() {
        List<Machine> members = grow();
        Machine b = members.get(0);
        Machine lagging = members.get(1);
        lagging.host.crash();
        founder.file = file("a1", "b1", "c1", "d1", "e1");
        Machine d = join(site, founder, "d1");
        Stream.of(join(site, founder, "e1"), founder).forEach(machine -> machine.host.crash());
        site.world.runFor(World.SECONDS);

        lagging.start();

        site.await("it follows", () -> lagging.follows(b) || lagging.follows(d));
    }

    @Test
    void soDoesOneThatAlsoMissedManyElections() {
        List<Machine> members = grow();
        Machine lagging = members.get(1);
        lagging.host.crash();
        founder.file = file("a1", "b1", "c1", "d1", "e1");
        Machine d = join(site, founder, "d1");
        Machine e = join(site, founder, "e1");
        for (int i = 0; i < 20; i++) {
            handOver(founder, d);
            handOver(d, founder);
        }
        for (Machine member : List.of(d, e)) {
            snapshot(member);
            member.host.crash();
        }
        Stream.of(founder, members.get(0)).forEach(machine -> machine.host.crash());

        Stream.of(d, e, lagging).forEach(Machine::start);

        // The others bring it up to date before the election, so it may win.
        site.await("it has voted", () -> lagging.follows(d) || lagging.follows(e) || lagging.leads());
    }

    @Test
    void soDoesOneWhoseOwnReignWasLost() {
        List<Machine> members = grow();
        Machine b = members.get(0);
        Machine lagging = members.get(1);
        site.world.trace().onEvent((host, event) -> {
            if (host.equals("c1") && event.startsWith("elected")) {
                site.world.network().cut(List.of(lagging.host), List.of(founder.host, b.host));
                site.world.network().cut(List.of(founder.host, b.host), List.of(lagging.host));
            }
        });
        var unused = founder.control(call -> new NodeMessage.TransferLeadership(call, "c"));
        site.await("it is elected", () -> lagging.status().leader().equals("c"));

        long lostTerm = lagging.status().term();
        site.await("another leads", () -> founder.leads() || b.leads());
        lagging.host.crash();
        site.world.network().mendAll();
        Machine leader = founder.leads() ? founder : b;
        assertThat(leader.status().term()).isGreaterThan(lostTerm);
        leader.file = file("a1", "b1", "c1", "d1", "e1");
        Machine d = join(site, leader, "d1");
        Machine e = join(site, leader, "e1");
        Stream.of(founder, b).forEach(machine -> machine.host.crash());

        lagging.start();

        site.await("it follows", () -> lagging.follows(d) || lagging.follows(e));
    }

    private void handOver(Machine from, Machine to) {
        assertThat(from.control(call -> new NodeMessage.TransferLeadership(call, to.member.name())))
                .isCompleted();
        site.await(to.host + " leads", to::leads);
        site.world.runFor(15 * World.MILLIS);
    }

    @Test
    void ifItChangesItsMembersTooBothSidesStopUntilOneIsForced() {
        List<Machine> members = grow();
        members.forEach(member -> member.host.crash());
        goBack(0);
        founder.file = file("a1", "d1", "e1", "f1");
        List<Machine> others = Stream.of("d1", "e1", "f1")
                .map(host -> join(site, founder, host))
                .toList();
        List<Machine> all = Stream.of(List.of(founder), members, others)
                .flatMap(List::stream)
                .toList();

        members.forEach(Machine::start);
        site.world.runFor(World.SECONDS);

        assertNever("one leads", () -> all.stream().anyMatch(Machine::leads));
        assertThat(all).allMatch(machine -> machine.status().waitingFor().contains("two histories"));
        assertThat(members).allMatch(machine -> machine.status().members().size() == 3);
        assertThat(others).allMatch(machine -> machine.status().members().size() == 4);

        members.forEach(OldRollTest::force);
        site.await("a forced member leads", () -> members.stream().anyMatch(Machine::leads));
    }

    @Test
    void aGroupThatIsFormattedAnewIsNotStoppedByAHostOfTheOldOne() {
        List<Machine> members = grow();
        members.forEach(member -> member.host.crash());
        swapDisk(founder, SimDisk.Backup.EMPTY);
        founder.file = firstFile;
        site.await("it leads", founder.format().start()::leads);

        members.get(0).start();

        assertNever("it stops", () -> !founder.leads());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReceiverRefusesItsLeaderWhateverItsTermAndStopsIt(boolean fromASnapshot) {
        Machine bus = site.startOnlyNodeOf("bus-1", firstFile);
        site.await("the bus is fenced", () -> fencedTerm(bus) > 0);
        grow().forEach(member -> member.host.crash());
        long term = fencedTerm(bus);
        if (fromASnapshot) {
            snapshot(bus);
        }
        bus.host.crash();
        goBack(5);

        bus.start();

        requireRefusalBy(bus, term);

        force(founder);
        site.await(
                "the operator's word counts",
                () -> founder.leads() && fencedTerm(bus) == founder.status().term());
    }

    /** A notice of the roll goes only to the nodes in the sender's file. A fence finds the receiver's leader anywhere. */
    @Test
    void soDoesOneWhoseLeaderIsNotInTheSendersFile() {
        Machine bus = site.startOnlyNodeOf("bus-1", firstFile);
        site.await("the bus is fenced", () -> fencedTerm(bus) > 0);
        bus.file = site.withNodeAt(firstFile, "bus-1", "x1");
        Machine unlisted = join(site, bus, "x1");
        handOver(bus, unlisted);
        site.world.runFor(World.SECONDS);
        grow().forEach(member -> member.host.crash());
        long term = fencedTerm(unlisted);
        Stream.of(bus, unlisted).forEach(machine -> machine.host.crash());
        goBack(5);

        Stream.of(bus, unlisted).forEach(Machine::start);

        requireRefusalBy(unlisted, term);
    }

    private void requireRefusalBy(Machine receiver, long fencedTerm) {
        site.await("the founder stops", () -> !founder.leads());
        assertNever("it leads again", founder::leads);
        assertThat(fencedTerm(receiver))
                .isEqualTo(fencedTerm)
                .isLessThan(founder.status().term());
        assertThat(founder.status().waitingFor()).contains("two histories");
    }

    private static long fencedTerm(Machine receiver) {
        return receiver.status().inputs().stream()
                .filter(input -> !input.name().startsWith("results"))
                .mapToLong(input -> input.fence().term())
                .max()
                .orElse(0);
    }

    private List<Machine> grow() {
        founder.file = file("a1", "b1", "c1");
        return List.of(join(site, founder, "b1"), join(site, founder, "c1"));
    }

    /** Each restart raises its term. */
    private void goBack(int restarts) {
        swapDisk(founder, alone);
        swapDisk(matching, ofMatching);
        matching.start();
        founder.file = firstFile;
        restart(1 + restarts);
        site.world.runFor(World.SECONDS);
    }

    private void restart(int times) {
        for (int i = 0; i < times; i++) {
            founder.host.crash();
            site.await("the founder leads", founder.start()::leads);
        }
    }

    private void snapshot(Machine machine) {
        assertThat(machine.control(NodeMessage.TakeSnapshot::new)).isCompleted();
        site.world.runFor(World.SECONDS);
    }

    private static void force(Machine machine) {
        assertThat(machine.control(NodeMessage.ForceAdmission::new)).isCompleted();
    }

    private void assertNever(String what, BooleanSupplier condition) {
        assertThat(site.world.runUntil(condition, 5 * World.SECONDS)).as(what).isFalse();
    }

    private ClusterConfig file(String... hosts) {
        return site.file(List.of(hosts), "matching-1", "bus-1");
    }
}
