package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.World;
import org.junit.jupiter.api.Test;

class LostReportsTest {
    @Test
    void requestsSentAfterTheLogonKeepTheirAnswersAndFills() {
        TradingFloor floor = new TradingFloor(1, 64 << 10);
        Seat alice = floor.logOn(TradingFloor.FIRST_ACCOUNT, WATCHED);
        alice.order(1, false, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
        floor.gatewayHost.crash();
        Seat bob = floor.logOn(TradingFloor.FIRST_ACCOUNT + 1, OTHER);
        for (int i = 0; i < 20; i++) {
            bob.order(1_000, true, IOC);
            floor.world.runFor(200 * World.MILLIS);
        }
        bob.order(1, false, GTC);

        alice.order(300, true, GTC);
        floor.gatewayHost.start();
        floor.await("all are answered", () -> alice.answers.size() == 301 && !alice.snapshots.isEmpty());
        floor.world.runFor(World.SECONDS);

        assertThat(alice.lostAfter).isEqualTo(1);
        assertThat(alice.answers).containsOnly(Outcome.ACCEPTED);
        assertThat(alice.reports).hasSize(302).containsOnlyOnce(Report.Kind.FILL);
    }
}
