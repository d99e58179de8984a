package io.kestrel.monitoring.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TallyTest {
    @Test
    void quantilesAreOfTheWaitsSinceTheLastLook() {
        Tally growth = tally(120, 100, 10).since(tally(20, 10, 0));

        assertThat(growth.requests()).isEqualTo(100);
        assertThat(growth.quantileMs(0.45)).isCloseTo(0.05, within(1e-9));
        assertThat(growth.quantileMs(0.95)).isCloseTo(0.15, within(1e-9));
        assertThat(growth.since(growth).quantileMs(0.5)).isNull();
    }

    @Test
    void aRestartedGatewayCountsFromZero() {
        assertThat(tally(5, 1, 0).since(tally(20, 10, 0))).isEqualTo(tally(5, 1, 0));
    }

    @Test
    void aStuckGatewaysPageIsNoTally() {
        assertThat(Tally.parse("kestrel_healthy{node=\"gateway-1\"} 0.0\n")).isEmpty();
    }

    /** The first two buckets end at 0.1 and 0.2 ms. */
    private static Tally tally(long requests, long inFirstBucket, long inSecondBucket) {
        List<Long> waits =
                new ArrayList<>(Collections.nCopies(Tally.ZERO.waits().size(), inFirstBucket + inSecondBucket));
        waits.set(0, inFirstBucket);
        return new Tally(requests, 0, waits);
    }
}
