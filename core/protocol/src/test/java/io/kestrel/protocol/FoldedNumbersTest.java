package io.kestrel.protocol;

import static io.kestrel.protocol.FoldedNumbers.fold;
import static io.kestrel.protocol.FoldedNumbers.unfold;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FoldedNumbersTest {
    @Test
    void everyGenerationCountsExactlyInADouble() {
        for (int generation = 1; generation <= Generations.LAST; generation++) {
            long number = Generations.start(generation) + 57;
            assertThat(fold(number)).isLessThan(1L << 53);
            assertThat(fold(number) == number).isEqualTo(generation <= 32);
            assertThat(fold(number + 1)).isEqualTo(fold(number) + 1);
            assertThat(unfold(fold(number), number + 1_000)).isEqualTo(number);
            assertThat(unfold(fold(number), number - 9)).isEqualTo(number);
            assertThat(unfold(number, number)).isEqualTo(number);
        }
    }

    @Test
    void aNumberFromAnyEarlierGenerationIsALeapBehind() {
        for (int now = 2; now <= Generations.LAST; now++) {
            long latest = Generations.start(now) + 57;
            for (int then = 1; then < now; then++) {
                long held = unfold(fold(Generations.start(then) + 57), latest);
                assertThat(Eras.hasLeapt(held, latest))
                        .as("%d in %d", then, now)
                        .isTrue();
            }
        }
    }
}
