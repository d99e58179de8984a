package io.kestrel.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Pressure;
import io.kestrel.replication.InlinePlatform;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two members' times for the same log, as percentages of four quarters of a second. */
class StaminaTest {
    private static final long QUARTER_NS = 250_000_000;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            95 95 95 95  | 20 20 20 20  | true
            95 95 95 95  | 70 70 70 70  | false
            40 40 40 40  | 5 5 5 5      | false
            10 99 99 99  | 10 10 10 10  | false
            99 99 99 99  | 99 0 0 0     | false
            """)
    void aLeaderIsOutdoneOnlyIfItLaboursThroughoutAndTheFollowerNever(String leader, String follower, boolean outdone) {
        Stamina own = after(leader);
        var theirs = new PeerMessage.Fitness(
                1, 0, 0, Pressure.NONE, false, 0, after(follower).applyingPercent(), 0, false, 0);

        assertThat(own.isLabouring() && own.isMuchQuicker(theirs)).isEqualTo(outdone);
        assertThat(own.isMuchQuicker(PeerMessage.Fitness.UNKNOWN)).isFalse();
    }

    private static Stamina after(String percents) {
        Platform platform = new InlinePlatform();
        ReplayCost cost = new ReplayCost();
        Stamina stamina = new Stamina(platform, cost);
        long nowNs = platform.nanoTime();
        for (String percent : percents.split(" ", -1)) {
            cost.record(QUARTER_NS * Integer.parseInt(percent) / 100, 1);
            nowNs += QUARTER_NS;
            stamina.poll(nowNs);
        }
        return stamina;
    }
}
