package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.config.Tuning;
import io.kestrel.platform.Address;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsChange;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a switchover under load needs of the replicas. See journal/bug-switchover-outrun-by-the-load.md. */
class DistantSiteTest {
    private static final long ROUND_TRIP_NS = 200 * World.MILLIS;
    private static final Tuning LARGE_FILES =
            new Tuning(1_000, 256 << 10, 1 << 20, 1 << 20, 16 << 20, 100, 1L << 30, 1L << 30);

    @ParameterizedTest
    @CsvSource({"gateway-1, true", "another, false"})
    void aCallerAtTheOtherSiteCausesNoElection(String distant, boolean stays) {
        var scenario = new Scenario(ExchangeSize.of(3), standbyWith(distant));
        SimReplica leader = scenario.awaitLeader("oms-1");
        long term = scenario.statusOf(leader).term();

        scenario.world
                .network()
                .cut(List.of(leader.host()), scenario.exchange.gateways().subList(0, 1));
        scenario.waitSeconds(3);

        assertThat(scenario.statusOf(leader).term() == term).isEqualTo(stays);
        scenario.healAndAudit();
    }

    @Test
    void aDistantMemberFetchesALargeSnapshotInAFewRoundTrips() {
        var scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, LARGE_FILES), standbyWith("another"));
        SimReplica far = takeFarAway(scenario);
        scenario.exchange.operator().change(1, new OmsChange.AddAccounts(new AccountRange(10_000, 99_999, 1)));
        // An account takes memory once it has held something.
        for (int first = 10_000; first < 100_000; first += 10_000) {
            for (long amount : new long[] {1, -1}) {
                List<OmsChange.Movement> movements = IntStream.range(first, first + 10_000)
                        .mapToObj(account -> new OmsChange.Movement(account, 0, amount))
                        .toList();
                scenario.exchange.operator().change(1, new OmsChange.Transfer("move" + first + amount, movements));
                scenario.exchange.await("the funds have moved", scenario.exchange.operator()::isIdle);
            }
        }
        scenario.trade(10_000);
        startFetching(scenario, far);

        assertThat(roundTripsUntil(scenario, () -> scenario.statusOf(far).appliedIndex() > 0))
                .isLessThan(7);
    }

    @Test
    void aDistantMemberIsSentMegabytesOfOutputAtOnceAndInWholeSegments() {
        var scenario = new Scenario(new ExchangeSize(3, 1, 1, 1, LARGE_FILES), standbyWith("another"));
        SimReplica far = takeFarAway(scenario);
        scenario.trade(60_000);
        startFetching(scenario, far);
        List<Long> sentNs = new ArrayList<>();
        scenario.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Messages && link.remote().equals(far.host())) {
                sentNs.add(scenario.world.nowNs());
            }
        });

        scenario.awaitLog(far, "installed a snapshot");

        // Reports and requests each have over 2 MiB. Each block costs its receiver two syncs.
        assertThat(sentNs).hasSizeBetween(6, 12);
        assertThat(IntStream.range(1, sentNs.size()).filter(i -> sentNs.get(i) - sentNs.get(i - 1) > ROUND_TRIP_NS / 2))
                .as("the waits for a round trip")
                .hasSize(1);
    }

    private static SimReplica takeFarAway(Scenario scenario) {
        SimReplica far = scenario.peersOf(scenario.awaitLeader("oms-1")).get(0);
        scenario.replaceDisk(far, SimDisk.Backup.EMPTY);
        for (SimReplica peer : scenario.peersOf(far)) {
            scenario.world.network().delay(peer.host(), far.host(), ROUND_TRIP_NS);
        }
        scenario.waitSeconds(90);
        return far;
    }

    private static void startFetching(Scenario scenario, SimReplica far) {
        scenario.snapshot(scenario.awaitLeader("oms-1"));
        far.host().start();
        scenario.exchange.await(
                "it fetches",
                () -> far.status()
                        .filter(status -> status.waitingFor().startsWith("a snapshot"))
                        .isPresent());
    }

    private static long roundTripsUntil(Scenario scenario, BooleanSupplier done) {
        long startNs = scenario.world.nowNs();
        scenario.exchange.await("it has fetched", done);
        return (scenario.world.nowNs() - startNs) / ROUND_TRIP_NS;
    }

    private static Sites standbyWith(String gateway) {
        var node = new NodeConfig(gateway, NodeConfig.GATEWAY, new Address(gateway, 1), Path.of(gateway));
        var keeper = new NodeConfig("keeper", NodeConfig.KEEPER, new Address("keeper", 1), Path.of("keeper"));
        return new Sites(List.of(), "standby", List.of(node), Map.of("standby", keeper), true);
    }
}
