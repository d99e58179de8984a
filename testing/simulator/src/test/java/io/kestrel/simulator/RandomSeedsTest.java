package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Result;
import io.kestrel.simulator.check.Wiretap;
import io.kestrel.simulator.exchange.Exchange;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomSeedsTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final long SEEDS = Long.getLong("kestrel.test.seeds", 2_048);

    @Test
    void everySeedKeepsThePromisesAndTogetherTheyReachEveryRareSituation() {
        SeedRange batch = new SeedRange(1, SEEDS, 5).run(CORES, verdict -> {});

        assertThat(batch.failures().stream().map(SeedRange::describe)).isEmpty();
        assertThat(batch.reached())
                .allSatisfy((situation, seeds) ->
                        assertThat(seeds).as("%s", situation).isPositive());
    }

    @Test
    void soDoSeedsThatHaltOrLoseAGroup() {
        SeedRange batch = new SeedRange(Simulation.LAST_PLAIN_SEED + 1, SEEDS / 4, 5).run(CORES, verdict -> {});

        assertThat(batch.failures().stream().map(SeedRange::describe)).isEmpty();
    }

    @Test
    void soDoFurtherSeedsThatAllHaltOrLoseAGroup() {
        assertThat(LongStream.rangeClosed(
                                Simulation.LAST_PLAIN_SEED + SEEDS / 4 + 1, Simulation.LAST_PLAIN_SEED + SEEDS)
                        .filter(seed -> Simulation.halts(seed) || Simulation.losesGroup(seed))
                        .parallel()
                        .mapToObj(Simulation::run)
                        .filter(verdict -> verdict.failure().isPresent())
                        .map(SeedRange::describe))
                .isEmpty();
    }

    @Test
    void soDoSeedsWithTheDefaultDeadline() {
        SeedRange batch = new SeedRange(Simulation.LAST_HASTY_SEED + 1, SEEDS / 32, 5).run(CORES, verdict -> {});

        assertThat(batch.failures()).map(SeedRange::describe).isEmpty();
    }

    @Test
    void soDoSeedsWhoseRequestsExpire() {
        SeedRange batch = new SeedRange(Simulation.LAST_PATIENT_SEED + 1, SEEDS / 8, 5).run(CORES, verdict -> {});
        assertThat(batch.failures()).map(SeedRange::describe).isEmpty();

        // About half of the seeds have a late request, and any change of timing decides anew which do.
        assertThat(LongStream.rangeClosed(1, 16)
                        .filter(RandomSeedsTest::hasALateRequest)
                        .limit(3))
                .hasSize(3);
    }

    @Test
    void soDoSeedsWithPartialFaults() {
        SeedRange batch = new SeedRange(Simulation.LAST_WHOLE_FAULTS_SEED + 1, SEEDS / 16, 5).run(CORES, verdict -> {});
        assertThat(batch.failures()).map(SeedRange::describe).isEmpty();
    }

    /** In one an intact member gave up its vote, in one an empty member waited for two that ran, and in one a frame stayed slow. */
    @ParameterizedTest
    @ValueSource(longs = {47_005_482, 47_009_316, 60_005_082})
    void soDoSeedsThatOnceLeftAGroupWithoutALeader(long seed) {
        assertThat(Simulation.run(seed).failure()).isEmpty();
    }

    private static boolean hasALateRequest(long nth) {
        List<String> events = new ArrayList<>();
        Simulation.run(
                Simulation.LAST_PATIENT_SEED + nth,
                exchange -> exchange.world().trace().onEvent((host, event) -> events.add(event)));
        return events.stream().anyMatch(event -> event.endsWith("is refused: expired"));
    }

    @Test
    void soDoSeedsWithExpiriesWatchersAndBusts() {
        SeedRange batch = new SeedRange(Simulation.LAST_UNWATCHED_SEED + 1, SEEDS / 16, 5).run(CORES, verdict -> {});

        assertThat(batch.failures()).map(SeedRange::describe).isEmpty();
        assertThat(LongStream.rangeClosed(1, 8).anyMatch(RandomSeedsTest::hasAnExpiryAndABust))
                .isTrue();
    }

    private static boolean hasAnExpiryAndABust(long nth) {
        List<Exchange> seen = new ArrayList<>();
        Simulation.run(Simulation.LAST_UNWATCHED_SEED + nth, seen::add);
        Wiretap wiretap = seen.get(0).wiretap();
        return wiretap.stream("results-1").decode(in -> new Result().read(in)).stream()
                        .anyMatch(result -> result.reason == CancelReason.EXPIRED && result.to.indirect)
                && wiretap.stream("changes-1").decode(Change.CODEC::read).stream()
                        .anyMatch(change -> change.event() instanceof Change.Transferred moved
                                && !moved.reversal().isEmpty());
    }

    @Test
    void aSeedAlwaysGivesTheSameHistoryWhoeverWatches() {
        Map<Long, Long> hashes = new HashMap<>();
        new SeedRange(1, 40, 40).run(CORES, verdict -> hashes.put(verdict.seed(), verdict.hash()));
        Map<Long, Long> again = new HashMap<>();
        new SeedRange(1, 40, 40).run(CORES, verdict -> again.put(verdict.seed(), verdict.hash()));
        StringWriter trace = new StringWriter();

        long replayed = Simulation.run(1, new TracePrinter(new PrintWriter(trace), true))
                .hash();

        assertThat(again).isEqualTo(hashes).containsEntry(1L, replayed);
        assertThat(hashes.values()).doesNotHaveDuplicates();
        assertThat(trace.toString()).contains("elected in term 1", "-> bus-1-", "heals everything");
    }
}
