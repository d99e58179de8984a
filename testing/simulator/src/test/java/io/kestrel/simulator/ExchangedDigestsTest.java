package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A wrong state shows in the next exchange with a peer. Check entries are 100 ms apart, so each case is tried at four
 * points between two of them, of which a check alone could catch only one in time.
 */
class ExchangedDigestsTest {
    private static final int NOTICED_WITHIN_MS = 20;

    private final Scenario scenario = new Scenario(
            new ExchangeSize(3, 1, 1, 1, new Tuning(100, 64 << 10, 1 << 30, 4 << 10, 16 << 10, 100, 1 << 30, 1 << 20)));
    private final SimReplica leader = scenario.awaitLeader("oms-1");
    private final SimReplica follower = scenario.peersOf(leader).get(0);
    private final SimReplica third = scenario.peersOf(leader).get(1);

    @ParameterizedTest
    @ValueSource(ints = {110, 135, 160, 185})
    void aFollowerThatDivergedJustBeforeItsLeaderDiedDoesNotLeadBesideOneThatReplays(int afterMs) {
        scenario.trade(5_000);
        third.host().crash();
        third.host().setStepNs(500 * World.MICROS);
        third.host().start();
        scenario.waitSeconds(1);
        tradeFor(afterMs);
        scenario.forgetHistory();

        // The leader learns of no difference, so the follower must see it for itself.
        scenario.world.network().cut(List.of(follower.host()), List.of(leader.host()));
        DivergenceTest.inventMoney(follower);
        tradeFor(NOTICED_WITHIN_MS);
        leader.host().crash();

        scenario.waitSeconds(1);

        assertThat(scenario.statusOf(third).appliedIndex())
                .isLessThan(scenario.statusOf(third).commitIndex() - 100);
        assertThat(scenario.statusOf(follower).waitingFor()).contains("whose state has diverged");
        assertThat(scenario.logOf(follower)).noneMatch(line -> line.startsWith("leading"));
        scenario.world.network().mendAll();
        leader.host().start();
        third.host().setStepNs(0);
        scenario.awaitLog(follower, "has diverged");
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {110, 135, 160, 185})
    void aLeaderStopsServingAsSoonAsItsOnlyFollowerDiffers(int afterMs) {
        third.host().crash();
        tradeFor(afterMs);

        DivergenceTest.inventMoney(follower);
        tradeFor(NOTICED_WITHIN_MS);

        assertThat(leader.hasRole("leader")).isFalse();
        assertThat(scenario.statusOf(leader).waitingFor()).contains("whose state has diverged");
        third.host().start();
        scenario.awaitLog(follower, "has diverged");
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {110, 135, 160, 185})
    void aThirdMemberDecidesAtOnce(int afterMs) {
        tradeFor(afterMs);

        DivergenceTest.inventMoney(follower);
        tradeFor(2 * NOTICED_WITHIN_MS);

        assertThat(scenario.logOf(follower)).anyMatch(line -> line.contains("has diverged"));
        assertThat(leader.hasRole("leader")).isTrue();
        scenario.healAndAudit();
    }

    @Test
    void aFollowerThatCannotHearTheVerdictDoesNotInterruptItsLeaderAtEveryExchange() {
        scenario.world.network().cut(List.of(third.host()), List.of(follower.host()));

        DivergenceTest.inventMoney(follower);
        tradeFor(500);

        assertThat(follower.host().isRunning()).isTrue();
        // Once for the first difference, and at most once for each check.
        assertThat(scenario.logOf(leader))
                .filteredOn("no longer leading"::equals)
                .hasSizeBetween(1, 7);
    }

    @Test
    void aFollowerThatDiffersServesNoReader() {
        third.host().crash();
        tradeFor(500);
        DivergenceTest.inventMoney(follower);
        tradeFor(NOTICED_WITHIN_MS);
        scenario.forgetHistory();
        long lastId = scenario.output(follower, "reports-1").last().id();

        var read = scenario.exchange.operator().read(follower, "reports-1", lastId - 1, lastId);
        scenario.waitSeconds(1);

        assertThat(read).isNotCompleted();
        assertThat(scenario.sentBy(follower))
                .doesNotHaveAnyElementsOfTypes(NodeMessage.Messages.class, NodeMessage.Picked.class);
    }

    @Test
    void aThirdMemberWithAnEmptyDiskCanStillFetchWhatItNeedsToDecide() {
        var compacting = new Scenario(3);
        List<SimReplica> followers = compacting.peersOf(compacting.awaitLeader("oms-1"));
        compacting.trade(2_000);
        compacting.replaceDisk(followers.get(1), SimDisk.Backup.EMPTY);
        DivergenceTest.inventMoney(followers.get(0));
        compacting.exchange.traders().send(5);
        compacting.waitSeconds(1);

        followers.get(1).host().start();

        compacting.awaitLog(followers.get(1), "installed a snapshot");
        compacting.awaitLog(followers.get(0), "has diverged");
        compacting.healAndAudit();
    }

    private void tradeFor(int millis) {
        for (int i = 0; i < millis; i++) {
            scenario.exchange.traders().send(1);
            scenario.world.runFor(World.MILLIS);
        }
    }
}
