package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteClockTest {
    private static final long MS = 1_000_000;

    private final RemoteClock clock = new RemoteClock();

    /** Drift within the last second is not allowed for, so either bound may be a millisecond short. */
    @ParameterizedTest
    @ValueSource(longs = {-900, -20, 0, 20, 900})
    void theBoundsHoldAndStayCloseThroughDriftAndSlowReadings(long partsPerMillion) {
        SplittableRandom random = new SplittableRandom(partsPerMillion);
        long originNs = random.nextLong(1L << 50);
        LongUnaryOperator remoteMs = ns -> RemoteClock.millisOf(originNs + ns + ns / 1_000 * partsPerMillion / 1_000);
        long slackMs = partsPerMillion == 0 ? 0 : 1;
        long nowNs = -3_000_000 * MS;
        for (int reading = 0; reading < 20_000; reading++) {
            long wayNs = reading % 4 == 0 ? MS / 4 : 300 * MS;
            long askedNs = nowNs;
            long readNs = askedNs + random.nextLong(wayNs);
            nowNs = readNs + random.nextLong(wayNs);
            clock.onReading(remoteMs.applyAsLong(readNs), askedNs, nowNs);
            nowNs += random.nextLong(200 * MS);

            long trueMs = remoteMs.applyAsLong(nowNs);
            assertThat(clock.leastMs(nowNs)).isBetween(trueMs - 8, trueMs + slackMs);
            assertThat(clock.mostMs(nowNs)).isBetween(trueMs - slackMs, trueMs + 8);
        }
    }

    @Test
    void aReadingThatContradictsTheOthersReplacesThem() {
        clock.onReading(5_000, 0, 0);

        clock.onReading(4_000, 100 * MS, 110 * MS);
        assertThat(clock.leastMs(110 * MS)).isEqualTo(3_999);
        assertThat(clock.mostMs(110 * MS)).isEqualTo(4_011);

        clock.onReading(9_000, 200 * MS, 210 * MS);
        assertThat(clock.leastMs(210 * MS)).isEqualTo(8_999);
        assertThat(clock.mostMs(210 * MS)).isEqualTo(9_011);
    }
}
