package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One seller fills every order that reaches the book, so its reports say when each did. */
@Tag("production-flags")
class InterfacesUnderFaultsTest {
    private static final long FUNDS = 1_000_000_000_000L;

    /** An order may be late by as long as a reading of the trader's clock took to arrive. */
    private static final long LATEST_FILL_MS = TimedBuyers.DEADLINE_MS + 1_500;

    private static final long FREEZE_MS = LATEST_FILL_MS + 1_500;
    private static final List<String> GATEWAYS = List.of("gateway-1", "gateway-2");

    private record Fill(long quantity, long timeMs) {}

    private final Queue<Fill> fills = new ConcurrentLinkedQueue<>();
    private final TraderListener listener = new TraderListener() {
        @Override
        public void onReport(Report report) {
            if (report.kind == Report.Kind.FILL) {
                fills.add(new Fill(report.quantity, report.timeMs));
            }
        }
    };

    @Test
    void noOrderTradesLateOrTwice(@TempDir Path dir) throws Exception {
        try (TestCluster local = new TestCluster(dir).up("");
                Cluster cluster = local.open();
                Trader seller = Trader.connect(
                        cluster.config().gatewayAddresses(),
                        cluster.tradeKey(9),
                        Tls.NONE,
                        TraderOptions.DEFAULT.withoutDeadline(),
                        listener)) {
            for (TimedBuyers.Way way : TimedBuyers.Way.values()) {
                cluster.venue()
                        .groups()
                        .get(0)
                        .change(new OmsChange.Transfer(
                                way.name(), List.of(new OmsChange.Movement(way.account, 0, FUNDS))));
            }
            local.ok("deposit --account 9 --asset 1 --id stock --amount " + FUNDS);
            assertThat(seller.sell(1, 1, FUNDS, TimeInForce.GTC).join().isAccepted())
                    .isTrue();

            try (TimedBuyers buyers = new TimedBuyers(cluster)) {
                awaitNewFills(buyers);
                for (String group : List.of("matching-1", "oms-1")) {
                    List<String> members = cluster.config().members(group).stream()
                            .map(Member::name)
                            .toList();
                    freeze(cluster, members, buyers);
                    String leader = local.leaderOf(group);
                    // The leader is left without its majority.
                    freeze(
                            cluster,
                            members.stream()
                                    .filter(name -> !name.equals(leader))
                                    .toList(),
                            buyers);
                    crash(local, List.of(local.leaderOf(group)), buyers);
                }
                freeze(cluster, GATEWAYS, buyers);
                crash(local, GATEWAYS, buyers);
                buyers.stop();

                assertThat(fills.stream()
                                .filter(fill ->
                                        fill.timeMs - buyers.sentMs.getOrDefault(fill.quantity, 0L) > LATEST_FILL_MS))
                        .as("late fills")
                        .isEmpty();
                assertThat(fills.stream().map(Fill::quantity)).doesNotHaveDuplicates();
            }
        }
    }

    private void crash(TestCluster local, List<String> nodes, TimedBuyers buyers) throws IOException {
        for (String node : nodes) {
            local.process(node).kill();
            local.process(node).awaitExit();
        }
        for (String node : nodes) {
            local.process(node).start();
            local.awaitStatus(node, status -> status.node(node).isHealthy());
        }
        awaitNewFills(buyers);
    }

    private void freeze(Cluster cluster, List<String> nodes, TimedBuyers buyers)
            throws IOException, InterruptedException {
        List<NodeProcess> processes = nodes.stream().map(cluster::process).toList();
        try {
            for (NodeProcess process : processes) {
                process.pause();
            }
            Thread.sleep(FREEZE_MS);
        } finally {
            for (NodeProcess process : processes) {
                process.resume();
            }
        }
        awaitNewFills(buyers);
    }

    private void awaitNewFills(TimedBuyers buyers) throws IOException {
        long least = buyers.nextQuantity();
        for (TimedBuyers.Way way : TimedBuyers.Way.values()) {
            assertThat(Await.until(
                            TestCluster.PATIENCE.multipliedBy(2),
                            () -> fills.stream().anyMatch(fill -> fill.quantity > least && way.hasSent(fill.quantity))))
                    .as("a new order fills over %s", way)
                    .isTrue();
        }
    }
}
