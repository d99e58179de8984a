package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;

/** A follower with a slow disk must fetch a small snapshot and far more output. */
class MuchOutputTest {
    private static final Tuning KEEPS_REPORTS =
            new Tuning(100, 8 << 10, 8 << 10, 16 << 10, 64 << 10, 100, 1L << 30, 1L << 30);

    private final Scenario scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, KEEPS_REPORTS));
    private final SimReplica leader = scenario.awaitLeader("oms-1");
    private final SimReplica empty = scenario.peersOf(leader).get(0);

    @Test
    void theLeaderKeepsItsLogUntilTheFetchEnds() {
        scenario.replaceDisk(empty, SimDisk.Backup.EMPTY);
        scenario.waitSeconds(9);
        scenario.trade(30_000);
        scenario.snapshot(leader);
        long snapshotIndex = scenario.statusOf(leader).snapshotIndex();
        empty.host().disk().setSlow(true);
        empty.host().start();
        scenario.exchange.await(
                "it fetches", () -> scenario.statusOf(empty).waitingFor().startsWith("a snapshot"));
        empty.host().disk().setStuck(true);

        scenario.trade(4_000);

        assertThat(scenario.statusOf(leader).snapshotIndex()).isEqualTo(snapshotIndex);
    }

    @Test
    void itTakesSnapshotsAgainOnceOnlyOutputIsLeftToFetch() {
        scenario.replaceDisk(empty, SimDisk.Backup.EMPTY);
        scenario.waitSeconds(9);
        scenario.trade(10_000);
        scenario.snapshot(leader);
        long snapshotIndex = scenario.statusOf(leader).snapshotIndex();
        empty.host().disk().setHung("segment-writer", true);
        empty.host().start();
        scenario.exchange.await(
                "it has loaded the snapshot",
                () -> empty.status().filter(status -> status.appliedIndex() > 0).isPresent());

        scenario.trade(3_000);
        assertThat(scenario.statusOf(leader).snapshotIndex()).isGreaterThan(snapshotIndex);
        empty.host().disk().setHung("segment-writer", false);

        scenario.awaitLog(empty, "readmitted");
        assertThat(scenario.logOf(empty))
                .filteredOn(line -> line.startsWith("installed a snapshot"))
                .hasSize(1);
    }
}
