package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Change;
import io.kestrel.simulator.world.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closing overrules the dates that lie ahead of it, so a group may write one by itself only when those are false. */
class ClockReturnsTest {
    private static final long DAY_MS = 86_400_000;

    private final Scenario scenario = new Scenario(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupClosesAtTheRightTimeOnceItsClocksAreBack(boolean handsOver) {
        jump(0);
        jump(DAY_MS);
        if (handsOver) {
            scenario.handOver(scenario.peersOf(scenario.awaitLeader("oms-1")).get(0));
        }
        assertThat(closingsMs()).isEmpty();
        long fromMs = nowMs();
        jump(-DAY_MS);
        assertThat(closingsMs())
                .singleElement()
                .satisfies(timeMs -> assertThat(timeMs).isBetween(fromMs, nowMs()));
    }

    @Test
    void clocksThatFallBehindCloseNothingHoweverOften() {
        jump(0);
        for (int round = 0; round < 2; round++) {
            jump(-DAY_MS);
            jump(DAY_MS);
        }
        assertThat(closingsMs()).isEmpty();
    }

    @Test
    void aLogThatIsReplayedUnderClocksThatAreBehindClosesNothing() {
        jump(0);
        jump(DAY_MS);
        hosts().forEach(SimHost::crash);
        hosts().forEach(host -> host.jumpWallClock(-DAY_MS));
        hosts().forEach(SimHost::start);
        scenario.awaitLeader("oms-1");
        jump(0);
        assertThat(closingsMs()).isEmpty();
    }

    /** Then it trades for some seconds. */
    private void jump(long byMs) {
        hosts().forEach(host -> host.jumpWallClock(byMs));
        for (int second = 0; second < 4; second++) {
            scenario.waitSeconds(1);
            scenario.trade(10);
        }
        scenario.waitSeconds(1);
    }

    private List<SimHost> hosts() {
        return scenario.group("oms-1").hosts();
    }

    private long nowMs() {
        return scenario.exchange.operator().host().epochMillis();
    }

    private List<Long> closingsMs() {
        return scenario.exchange.wiretap().stream("changes-1").decode(Change.CODEC::read).stream()
                .filter(change -> change.marks().contains(new Change.Closed()))
                .map(Change::timeMs)
                .toList();
    }
}
