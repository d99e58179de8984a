package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Puts real processes through every kind of recovery, in an order drawn from a seed, with business and a full check after
 * each. Try others with {@code -Dchain.seeds=2,3,4}.
 */
class RecoveryChainTest {
    private static final String BUS = "bus-1-a";
    private static final String OMS = "oms-1-a";

    private enum Step {
        ADD_OMS,
        ADD_MATCHING,
        RESTORE_WHOLE,
        RESTORE,
        RESTORE_WITHOUT_BUS,
        RESTORE_RECORD,
        REFILL_LOST_TAIL,
        RESTORE_ON_LOST_TAIL,
        FORCE_STALE_OMS,
        FORCE_DIVERGED_OMS,
        REBUILD_BUS
    }

    private record Saved(Path folder, Dealings.State state) {}

    @TempDir
    Path dir;

    private final List<Saved> backups = new ArrayList<>();
    private final List<Path> oldBuses = new ArrayList<>();

    static LongStream seeds() {
        return Stream.of(System.getProperty("chain.seeds", "1").split(",", -1)).mapToLong(Long::parseLong);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noIdGetsASecondContentAndEveryStatementAddsUp(long seed) throws IOException {
        Random random = new Random(seed);
        List<Step> steps = new ArrayList<>(List.of(Step.values()));
        Collections.shuffle(steps, random);
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            create(local);
            Chain chain = new Chain(local, new Dealings(local, random), random);
            chain.onlookers.register();
            chain.dealings.doBusiness();
            chain.backUp();
            chain.dealings.revoke(Onlookers.LEAKED);
            chain.dealings.doBusiness();
            for (Step step : steps) {
                try {
                    chain.take(step);
                    chain.perhapsRestart();
                    chain.dealings.check();
                    chain.onlookers.check();
                    chain.dealings.doBusiness();
                } catch (AssertionError | RuntimeException e) {
                    throw new AssertionError("seed " + seed + " failed at " + step + " of " + steps, e);
                }
            }
        }
    }

    /** Nothing is trimmed but by a recovery, so every message can be compared, however slow the machine. */
    private static void create(TestCluster local) throws IOException {
        Layout layout = new Layout().port(local.port()).replicas(1).gateways(1);
        Cluster.create(local.dir(), layout.instruments(1).accounts(2)).close();
        Path file = Cluster.fileIn(local.dir());
        Files.writeString(
                file, Files.readString(file).replaceFirst("(?m)^#? ?trim_margin_ms = .*", "trim_margin_ms = 3600000"));
        try (Cluster cluster = local.open()) {
            assertThat(cluster.config().tuning().trimMarginMs()).isEqualTo(3_600_000);
            cluster.up();
        }
    }

    private final class Chain {
        final TestCluster local;
        final Dealings dealings;
        final Random random;
        final Disks disks;
        final Onlookers onlookers;

        Chain(TestCluster local, Dealings dealings, Random random) {
            this.local = local;
            this.dealings = dealings;
            this.random = random;
            this.disks = new Disks(local, dir);
            this.onlookers = new Onlookers(local);
        }

        void take(Step step) throws IOException {
            switch (step) {
                case ADD_OMS -> local.ok("add-group oms");
                case ADD_MATCHING -> local.ok("add-group matching");
                case RESTORE_WHOLE -> restoreWhole();
                case RESTORE -> restore(pick(backups), false);
                case RESTORE_WITHOUT_BUS -> restore(pick(backups), true);
                case RESTORE_RECORD -> restoreRecord();
                case REFILL_LOST_TAIL -> refillLostTail();
                case RESTORE_ON_LOST_TAIL -> restoreOnLostTail();
                case FORCE_STALE_OMS -> forceStaleOms();
                case FORCE_DIVERGED_OMS -> forceDivergedOms();
                case REBUILD_BUS -> rebuildBus();
            }
        }

        void perhapsRestart() {
            if (random.nextInt(5) == 0) {
                local.ok("down");
                local.ok("up");
            }
        }

        Saved backUp() {
            Saved saved = new Saved(dir.resolve("backup-" + backups.size()), dealings.state());
            local.ok("backup --hold-ms 1000 --to " + saved.folder);
            backups.add(saved);
            return saved;
        }

        private void restoreWhole() throws IOException {
            Saved saved = backUp();
            List<Long> ends = dealings.lastIds("results", "trades");
            local.ok("down");
            local.ok("restore --from " + saved.folder);
            local.ok("up");
            assertThat(dealings.lastIds("results", "trades")).isEqualTo(ends);
        }

        private void restore(Saved saved, boolean busLost) throws IOException {
            local.ok("down");
            if (busLost) {
                oldBuses.clear();
            }
            if (busLost && random.nextBoolean()) {
                disks.erase("ledger-1");
                dealings.forgetStatement();
            }
            local.ok("restore --accept-data-loss --from " + saved.folder + (busLost ? " --bus-lost" : ""));
            local.ok("up");
            if (busLost) {
                perhapsRestart();
                local.ok("repair-bus --consumers-from " + saved.folder);
            }
            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups()).allMatch(oms -> oms.venue().state() == TradingState.HALTED);
                assertThat(dealings.lastIds("results", "trades"))
                        .containsOnly(Generations.start(cluster.config().generation()));
            }
            dealings.returnTo(saved.state);
            local.ok("resume");
        }

        private void restoreRecord() throws IOException {
            Saved saved = backUp();
            local.ok("stop ledger-1");
            disks.erase("ledger-1");
            if (random.nextBoolean()) {
                // It then records what the bus no longer has as a gap.
                local.ok("up");
                local.ok("stop ledger-1");
            }
            local.ok("restore --record-only --from " + saved.folder);
            local.ok("up");
        }

        private void refillLostTail() throws IOException {
            publishATail();
            disks.force(BUS, pick(oldBuses));
            local.ok("repair-bus");
        }

        private void restoreOnLostTail() throws IOException {
            Saved saved = backUp();
            publishATail();
            local.ok("stop matching-1-a");
            disks.force(BUS, pick(oldBuses));
            restore(saved, false);
        }

        private void publishATail() throws IOException {
            oldBuses.add(disks.copyOf(BUS));
            dealings.doBusiness();
        }

        private void forceStaleOms() throws IOException {
            Path stale = disks.copyOf(OMS);
            local.ok("deposit --account 1 --asset 0 --amount 7 --id lost");
            local.ok("verify");
            assertThat(disks.force(OMS, stale))
                    .anyMatch(line -> line.contains("WILL BE LOST") && line.contains("lost: "));
            local.ok("up");
            local.ok("repair-bus");
        }

        /** The last survivor has a deposit that was never published, under IDs that the one before gave to others. */
        private void forceDivergedOms() throws IOException {
            Path agreeing = disks.copyOf(OMS);
            local.ok("stop " + BUS);
            local.ok("deposit --account 1 --asset 0 --amount 11 --id unpublished");
            Path diverged = disks.copyOfStopped(OMS);
            local.ok("start " + BUS);
            disks.force(OMS, agreeing);
            perhapsRestart();
            local.ok("deposit --account 1 --asset 0 --amount 13 --id overtaken");
            local.ok("verify");
            assertThat(disks.force(OMS, diverged))
                    .anyMatch(line -> line.contains("WILL BE LOST") && line.contains("overtaken: "));
            dealings.move(1, 0, 11);
            local.ok("up");
            local.ok("repair-bus");
        }

        private void rebuildBus() throws IOException {
            // Its stamps have no generation, so its old disks must not come back.
            oldBuses.clear();
            disks.rebuild(BUS);
            onlookers.register();
            perhapsRestart();
            local.ok("repair-bus");
        }

        private <T> T pick(List<T> from) {
            return from.get(random.nextInt(from.size()));
        }
    }
}
