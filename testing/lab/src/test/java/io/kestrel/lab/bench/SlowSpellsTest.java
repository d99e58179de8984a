package io.kestrel.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowSpellsTest {
    private final SlowSpells spells =
            new SlowSpells(List.of("commit", "apply"), List.of(path(0, 5, 1)), Instant.parse("2026-01-01T09:00:00Z"));

    private static long[] path(long dueMs, long commitMs, long applyMs) {
        return new long[] {dueMs * 1_000, (dueMs + commitMs) * 1_000, (dueMs + commitMs + applyMs) * 1_000};
    }

    private List<String> rows(long[]... slowest) {
        return spells.table("trade", List.of(slowest)).stream()
                .skip(1)
                .map(row -> row.strip().replaceAll(" +", " "))
                .toList();
    }

    @Test
    void waitsThatOverlapAreOneSpellAndTheLargestComesFirst() {
        assertThat(rows(path(2_020, 15, 1), path(1_000, 5, 9), path(2_000, 39, 1), path(2_001, 12, 1)))
                .containsExactly(
                        "09:00:02.000 UTC 40 75% 40.0 commit, 17.0", "09:00:01.000 UTC 14 25% 14.0 apply, 8.0");
    }

    @Test
    void theStageThatGrewMostIsNamedThoughAnotherIsLonger() {
        assertThat(rows(path(0, 6, 4))).containsExactly("09:00:00.000 UTC 10 100% 10.0 apply, 3.0");
    }
}
