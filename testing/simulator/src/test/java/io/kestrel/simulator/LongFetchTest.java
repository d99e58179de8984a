package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.OmsChange;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A snapshot has many pieces, and a follower with a slow disk takes seconds to fetch it. */
class LongFetchTest {
    private final Scenario scenario = new Scenario(3);
    private final SimReplica leader = scenario.awaitLeader("oms-1");
    private final SimReplica empty = scenario.peersOf(leader).get(0);
    private final long offeredIndex;

    LongFetchTest() {
        scenario.replaceDisk(empty, SimDisk.Backup.EMPTY);
        scenario.waitSeconds(9);
        scenario.trade(1_000);
        scenario.exchange.operator().change(1, new OmsChange.AddAccounts(new AccountRange(1_001, 11_000, 1)));
        // An account takes memory once it has held something.
        for (long amount : new long[] {1, -1}) {
            List<OmsChange.Movement> movements = IntStream.rangeClosed(1_001, 11_000)
                    .mapToObj(account -> new OmsChange.Movement(account, 0, amount))
                    .toList();
            scenario.exchange.operator().change(1, new OmsChange.Transfer("move" + amount, movements));
            scenario.exchange.await("the funds have moved", scenario.exchange.operator()::isIdle);
        }
        scenario.waitSeconds(5);
        scenario.snapshot(leader);
        offeredIndex = scenario.statusOf(leader).snapshotIndex();
        empty.host().disk().setSlow(true);
        empty.host().start();
    }

    @Test
    void itGoesOnAfterEachSilenceOfTheLeader() {
        requireAnEndDespite(replica -> {
            scenario.isolateFromPeers(replica);
            scenario.world.runFor(400 * World.MILLIS);
            scenario.world.network().mendAll();
        });
    }

    @Test
    void itGoesOnOverEachNewLink() {
        requireAnEndDespite(
                replica -> scenario.world.network().linksOf(replica.host()).forEach(SimLink::reset));
    }

    @Test
    void itGoesOnFromTheSameMemberAfterEachChangeOfLeader() {
        SimReplica other = scenario.peersOf(leader).get(1);
        scenario.snapshot(other);
        awaitFetch();
        int handovers = 0;
        for (; handovers < 30 && scenario.statusOf(empty).appliedIndex() == 0; handovers++) {
            scenario.handOver(handovers % 2 == 0 ? other : leader);
            scenario.trade(200);
        }

        assertThat(handovers).isBetween(2, 29);
        empty.host().disk().setSlow(false);
        scenario.awaitLog(empty, "readmitted");
        assertThat(scenario.logOf(empty))
                .filteredOn(line -> line.startsWith("installed a snapshot"))
                .hasSize(1);
    }

    @Test
    void aNewLeaderKeepsItsLogForAFetchFromTheOldOne() {
        awaitFetch();
        empty.host().disk().setHung("snapshots", true);
        scenario.handOver(scenario.peersOf(leader).get(1));
        scenario.trade(2_000);
        scenario.snapshot(scenario.peersOf(leader).get(1));
        empty.host().disk().setHung("snapshots", false);
        empty.host().disk().setSlow(false);

        scenario.awaitLog(empty, "readmitted");
        assertThat(scenario.logOf(empty))
                .filteredOn(line -> line.startsWith("installed a snapshot"))
                .containsExactly("installed a snapshot at " + offeredIndex);
    }

    @Test
    void itTurnsToTheNewLeaderIfTheOldOneFallsSilent() {
        awaitFetch();
        scenario.handOver(scenario.peersOf(leader).get(1));
        scenario.world.network().cut(List.of(leader.host()), List.of(empty.host()));
        empty.host().disk().setSlow(false);

        scenario.awaitLog(empty, "readmitted");
    }

    @Test
    void theLeaderDoesNotCountOnAnAdmittedFollowerThatIsFetching() {
        empty.host().disk().setSlow(false);
        scenario.awaitLog(empty, "readmitted");
        scenario.waitSeconds(1);
        empty.host().crash();
        scenario.waitSeconds(9);
        scenario.trade(1_000);
        scenario.snapshot(leader);
        empty.host().disk().setSlow(true);
        empty.host().start();
        awaitFetch();
        scenario.world.runFor(200 * World.MILLIS);

        assertThat(scenario.statusOf(empty).waitingFor()).startsWith("a snapshot");
        assertThat(scenario.statusOf(leader).keepingUp()).hasSize(2).doesNotContain(empty.name());
    }

    @Test
    void itEndsUnderALoadThatOutgrowsTheKeptLog() {
        assertThat(appliedUnderLoad()).isPositive();
        assertThat(scenario.logOf(empty))
                .filteredOn(line -> line.startsWith("installed a snapshot"))
                .hasSize(1);
    }

    /** This leader has no memory in which to keep the log for as long as the fetch takes. */
    @Test
    void itEndsAlsoIfTheLeaderHasNoMemoryToSpare() {
        leader.limitMemory(5_000_000);

        long appliedIndex = appliedUnderLoad();

        assertThat(appliedIndex).isPositive();
    }

    @Test
    void aLeaderThatIsShortOfDiskKeepsNoMoreLogForIt() {
        awaitFetch();
        empty.host().disk().setStuck(true);
        scenario.trade(2_000);
        long snapshotIndex = scenario.statusOf(leader).snapshotIndex();
        scenario.trade(2_000);
        assertThat(scenario.statusOf(leader).snapshotIndex()).isEqualTo(snapshotIndex);

        // It has nobody to hand over to.
        scenario.peersOf(leader).get(1).host().disk().setNearlyFull(true);
        scenario.waitSeconds(2);
        assertThat(scenario.statusOf(leader).snapshotIndex()).isEqualTo(snapshotIndex);
        leader.host().disk().setNearlyFull(true);
        scenario.waitSeconds(3);

        assertThat(scenario.statusOf(empty).appliedIndex()).isZero();
        assertThat(leader.hasRole("leader")).isTrue();
        assertThat(scenario.statusOf(leader).snapshotIndex()).isGreaterThan(snapshotIndex);
    }

    private void awaitFetch() {
        scenario.exchange.await(
                "it fetches",
                () -> empty.status()
                        .filter(status -> status.waitingFor().startsWith("a snapshot"))
                        .isPresent());
    }

    private long appliedUnderLoad() {
        for (long endNs = scenario.world.nowNs() + 4 * World.SECONDS; scenario.world.nowNs() < endNs; ) {
            scenario.trade(500);
        }
        long appliedIndex = scenario.statusOf(empty).appliedIndex();

        empty.host().disk().setSlow(false);
        scenario.awaitLog(empty, "readmitted");
        return appliedIndex;
    }

    private void requireAnEndDespite(Consumer<SimReplica> fault) {
        int faults = 0;
        for (; faults < 30 && scenario.statusOf(empty).appliedIndex() == 0; faults++) {
            scenario.world.runFor(500 * World.MILLIS);
            fault.accept(empty);
        }

        assertThat(faults).isLessThan(30);
        empty.host().disk().setSlow(false);
        scenario.awaitLog(empty, "readmitted");
        scenario.handOver(empty);
        scenario.trade(20);
    }
}
