package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.KnownBug;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RandomSeedsTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final long SEEDS = Long.getLong("kestrel.test.seeds", 2_048);

    @Test
    void everySeedKeepsThePromisesAndTogetherTheyReachEveryRareSituation() {
        Batch batch = new Batch(1, SEEDS, 5).run(CORES, verdict -> {});

        assertThat(batch.failures().stream().map(Batch::describe)).isEmpty();
        assertThat(batch.reached())
                .allSatisfy((situation, seeds) ->
                        assertThat(seeds).as("%s", situation).isPositive());
    }

    @Test
    void soDoSeedsThatHaltOrLoseAGroup() {
        Batch batch = new Batch(Simulation.LAST_PLAIN_SEED + 1, SEEDS / 4, 5).run(CORES, verdict -> {});

        // In that seed a follower fetches one snapshot after another, with far more output than state.
        String known = "seed 2056 failed: PROGRESS: waited in vain until bus-1 has all its members";
        List<String> failures = batch.failures().stream().map(Batch::describe).toList();
        assertThat(failures).allMatch(failure -> failure.startsWith(known));
        KnownBug.expectFailure("S12", () -> assertThat(failures).isEmpty());
    }

    @Test
    void soDoSeedsWhoseRequestsExpire() {
        Batch batch = new Batch(Simulation.LAST_PATIENT_SEED + 1, SEEDS / 8, 5).run(CORES, verdict -> {});
        assertThat(batch.failures()).map(Batch::describe).isEmpty();

        List<String> events = new ArrayList<>();
        Simulation.run(
                Simulation.LAST_PATIENT_SEED + 1,
                exchange -> exchange.world().trace().onEvent((host, event) -> events.add(event)));
        assertThat(events).anyMatch(event -> event.endsWith("is refused: expired"));
    }

    @Test
    void aSeedAlwaysGivesTheSameHistoryWhoeverWatches() {
        Map<Long, Long> hashes = new HashMap<>();
        new Batch(1, 40, 40).run(CORES, verdict -> hashes.put(verdict.seed(), verdict.hash()));
        Map<Long, Long> again = new HashMap<>();
        new Batch(1, 40, 40).run(CORES, verdict -> again.put(verdict.seed(), verdict.hash()));
        StringWriter trace = new StringWriter();

        long replayed = Simulation.run(1, new TracePrinter(new PrintWriter(trace), true))
                .hash();

        assertThat(again).isEqualTo(hashes).containsEntry(1L, replayed);
        assertThat(hashes.values()).doesNotHaveDuplicates();
        assertThat(trace.toString()).contains("elected in term 1", "-> bus-1-", "heals everything");
    }
}
