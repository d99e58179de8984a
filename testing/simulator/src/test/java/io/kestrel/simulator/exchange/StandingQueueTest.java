package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.Outcome;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway whose link to order management has for seconds taken longer than its orders have to live. */
class StandingQueueTest {
    @Test
    void itsOrdersExpire() {
        assertThat(answersAroundAStepOf(0)).containsOnly(Outcome.EXPIRED);
    }

    @Test
    void theyDoSoThroughAStepBack() {
        assertThat(answersAroundAStepOf(-6_000)).containsOnly(Outcome.EXPIRED);
    }

    private static List<Outcome> answersAroundAStepOf(long stepMs) {
        TradingFloor floor = new TradingFloor();
        TradingFloor.Seat alice = floor.logOn(
                TradingFloor.FIRST_ACCOUNT, TraderOptions.DEFAULT.withDeadlineMs(1_000), TradingFloor.WATCHED);
        floor.world.runFor(2 * World.SECONDS);
        floor.exchange
                .group("oms-1")
                .hosts()
                .forEach(host -> floor.world.network().delay(floor.gatewayHost, host, 2 * World.SECONDS));

        orderForFiveSeconds(floor, alice);
        floor.exchange.replicas().forEach(replica -> replica.host().jumpWallClock(stepMs));
        orderForFiveSeconds(floor, alice);

        floor.await("all are answered", () -> alice.answers.size() == alice.sent);
        return alice.answers;
    }

    private static void orderForFiveSeconds(TradingFloor floor, TradingFloor.Seat seat) {
        for (int i = 0; i < 100; i++) {
            seat.order(1, true, GTC);
            floor.world.runFor(50 * World.MILLIS);
        }
    }
}
