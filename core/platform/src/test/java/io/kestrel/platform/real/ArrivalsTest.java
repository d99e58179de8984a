package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalsTest {
    private final Arrivals arrivals = new Arrivals();
    private final List<Integer> begun = new ArrayList<>();

    @Test
    void aLoneConnectionBeginsInItsOwnTurn() {
        arrive(1);

        assertThat(arrivals.poll(0)).isFalse();
        assertThat(begun).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1000, 400000, 1", "10000, 400000, 10", "1000, 5000000, 13"})
    void aCrowdIsSpreadEvenlyOverTheTurnsOfItsLongestWait(int crowd, long turnNs, int mostInATurn) {
        arrive(crowd);

        for (long nowNs = 0; nowNs <= Arrivals.LONGEST_WAIT_NS; nowNs += turnNs) {
            int before = begun.size();
            arrivals.poll(nowNs);
            assertThat(begun.size() - before).isLessThanOrEqualTo(mostInATurn);
        }

        assertThat(begun).hasSize(crowd).isSorted();
    }

    private void arrive(int count) {
        IntStream.range(0, count).forEach(number -> arrivals.add(0, () -> begun.add(number)));
    }
}
