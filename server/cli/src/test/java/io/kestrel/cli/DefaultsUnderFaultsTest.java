package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What users get unless they choose otherwise: production's flags, deadlines, and a trader that takes over only once. */
@Tag("production-flags")
class DefaultsUnderFaultsTest {
    private static final long FUNDS = 1_000_000_000;

    /** An order may be late by as long as a reading of the trader's clock took to arrive. */
    private static final long LATEST_FILL_MS = Request.DEFAULT_DEADLINE_MS + 1_500;

    private static final long FREEZE_MS = LATEST_FILL_MS + 2_000;

    @Test
    void everyOrderTradesOnceAndInTimeOrIsToldThatItWasLate(@TempDir Path dir) throws Exception {
        try (TestCluster local = new TestCluster(dir).up("");
                Cluster cluster = local.open()) {
            local.ok("deposit --account 1 --asset 0 --id cash --amount " + FUNDS);
            local.ok("deposit --account 2 --asset 1 --id stock --amount " + FUNDS);
            try (TestTrader seller = new TestTrader(cluster, cluster.tradeKey(2))) {
                assertThat(seller.sell(1, 1, FUNDS)).isEqualTo(Outcome.ACCEPTED);
            }
            long fills;
            try (Buyer buyer = new Buyer(cluster)) {
                buyer.awaitNewFills();
                for (String group : List.of("matching-1", "oms-1", "bus-1")) {
                    crash(local, local.leaderOf(group));
                    buyer.awaitNewFills();
                }
                crash(local, "gateway-1", "gateway-2");
                buyer.awaitNewFills();
                for (String group : List.of("matching-1", "oms-1")) {
                    long lateBefore = buyer.late();
                    freeze(cluster, group);
                    buyer.awaitNewFills();
                    assertThat(buyer.late()).as("late orders without %s", group).isGreaterThan(lateBefore);
                }
                fills = buyer.finish();
            }

            local.ok("verify");
            assertThat(Printed.firstColumns(4, local.ok("balances")))
                    .containsExactlyInAnyOrder(
                            "account,asset,available,frozen",
                            "1,0," + (FUNDS - fills) + ",0",
                            "1,1," + fills + ",0",
                            "2,0," + fills + ",0",
                            "2,1,0," + (FUNDS - fills));
        }
    }

    private static void crash(TestCluster local, String... nodes) throws IOException {
        for (String node : nodes) {
            local.process(node).kill();
            local.process(node).awaitExit();
        }
        for (String node : nodes) {
            local.process(node).start();
            local.awaitStatus(node, status -> status.node(node).isHealthy());
        }
    }

    private static void freeze(Cluster cluster, String group) throws IOException, InterruptedException {
        List<NodeProcess> members = cluster.config().members(group).stream()
                .map(member -> cluster.process(member.name()))
                .toList();
        try {
            for (NodeProcess member : members) {
                member.pause();
            }
            Thread.sleep(FREEZE_MS);
        } finally {
            for (NodeProcess member : members) {
                member.resume();
            }
        }
    }

    /** Buys a lot each millisecond without waiting for answers, and notes how each order ends. */
    private static final class Buyer implements TraderListener, AutoCloseable {
        private static final int MOST_OPEN = 20_000;

        private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
        private final Map<Long, Long> openSinceMs = new HashMap<>();
        private final List<String> breaches = new ArrayList<>();
        private final Trader trader;
        private long lastSent;
        private long lastFilled;
        private long lastReport;
        private long fills;
        private long late;

        Buyer(Cluster cluster) {
            trader = Trader.connect(cluster.config().gatewayAddresses(), cluster.tradeKey(1), this);
            var unused = sender.scheduleWithFixedDelay(this::buy, 0, 1, TimeUnit.MILLISECONDS);
        }

        private synchronized void buy() {
            if (openSinceMs.size() < MOST_OPEN) {
                var unused = trader.buy(1, 1, 1, TimeInForce.IOC);
                openSinceMs.put(++lastSent, System.currentTimeMillis());
            }
        }

        @Override
        public synchronized void onReport(Report report) {
            if (report.number != ++lastReport || (report.kind != Report.Kind.ACCEPTED && !endsItsOrder(report))) {
                breaches.add(report.toString());
            }
        }

        private boolean endsItsOrder(Report report) {
            Long sentMs = openSinceMs.remove(report.request);
            if (sentMs == null) {
                return false;
            }
            if (report.kind == Report.Kind.FILL) {
                fills++;
                lastFilled = report.request;
                return report.timeMs - sentMs <= LATEST_FILL_MS;
            }
            late++;
            return report.kind == Report.Kind.REFUSED
                    ? report.outcome == Outcome.EXPIRED
                    : report.kind == Report.Kind.CANCELLED && report.reason == CancelReason.DEADLINE;
        }

        @Override
        public synchronized void onEnded(CloseCause cause, String detail) {
            breaches.add(cause + ": " + detail);
        }

        synchronized long late() {
            return late;
        }

        void awaitNewFills() throws IOException {
            long wanted;
            synchronized (this) {
                wanted = lastSent + 1_000;
            }
            await("new orders fill", () -> lastFilled >= wanted);
        }

        /** Returns the number of fills, once every order has ended. */
        long finish() throws IOException, InterruptedException {
            sender.shutdown();
            assertThat(sender.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
            await("every order ends", openSinceMs::isEmpty);
            return fills;
        }

        private void await(String what, BooleanSupplier condition) throws IOException {
            boolean reached = Await.until(TestCluster.PATIENCE, () -> {
                synchronized (this) {
                    assertThat(breaches).isEmpty();
                    return condition.getAsBoolean();
                }
            });
            assertThat(reached).as(what).isTrue();
        }

        @Override
        public void close() {
            sender.shutdownNow();
            trader.close();
        }
    }
}
