package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A member with an empty disk must fetch a snapshot and the reports that it lacks, over a poor link. */
class NarrowLinkTest {
    private static final int KEPT_BYTES = 256 << 10;
    private static final Tuning TUNING =
            new Tuning(100, 8 << 10, 32 << 10, 16 << 10, 32 << 10, 100, 1L << 30, KEPT_BYTES);

    private final Scenario scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, TUNING));
    private final SimReplica leader = scenario.awaitLeader("oms-1");
    private final SimReplica empty = scenario.peersOf(leader).get(0);

    @Test
    void framesThatTakeSecondsEachArrive() {
        rebuild(3_000, peer -> scenario.world.network().narrow(peer.host(), empty.host(), 12_000));

        assertThat(scenario.world.runUntil(this::isRebuilt, 120 * World.SECONDS))
                .as("%s", scenario.logOf(empty))
                .isTrue();
    }

    @Test
    void aPeerThatTakesOverASecondToAnswerIsWaitedFor() {
        rebuild(3_000, peer -> scenario.world.network().delay(peer.host(), empty.host(), 700 * World.MILLIS));

        assertThat(scenario.world.runUntil(this::isRebuilt, 60 * World.SECONDS)).isTrue();
    }

    @Test
    void aTrimThatMovesOnDoesNotRefuseEveryFetch() {
        rebuild(20_000, peer -> scenario.world.network().delay(peer.host(), empty.host(), 400 * World.MILLIS));
        long lastId = scenario.output(leader, "reports-1").last().id();

        while (scenario.output(leader, "reports-1").trimmed().id() < lastId && !hasFetchedReports()) {
            scenario.exchange.traders().send(60);
            scenario.world.runFor(100 * World.MILLIS);
        }

        assertThat(hasFetchedReports()).isTrue();
    }

    private void rebuild(int requests, Consumer<SimReplica> worsenLinkFrom) {
        scenario.replaceDisk(empty, SimDisk.Backup.EMPTY);
        scenario.waitSeconds(9);
        scenario.trade(requests);
        scenario.snapshot(leader);
        scenario.peersOf(empty).forEach(worsenLinkFrom);
        empty.host().start();
    }

    private boolean hasFetchedReports() {
        return scenario.logOf(empty).stream().anyMatch(line -> line.startsWith("fetched reports-1"));
    }

    private boolean isRebuilt() {
        return empty.hasRole("follower") && hasFetchedReports();
    }
}
