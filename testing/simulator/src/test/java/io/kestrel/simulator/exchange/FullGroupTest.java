package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first of two order-management groups has no room, so its traders cannot cancel. */
class FullGroupTest {
    private final TradingFloor floor = new TradingFloor(2, 1L << 30);
    private final List<SimHost> full = floor.exchange.group("oms-1").hosts();
    private final Seat seller = floor.logOn(FIRST_ACCOUNT, WATCHED);
    private final Seat buyer = floor.logOn(FIRST_ACCOUNT + 1, WATCHED);

    FullGroupTest() {
        seller.order(1, false, TimeInForce.GTC);
        floor.await("it rests", () -> seller.answers.size() == 1);
        full.forEach(host -> host.disk().setNearlyFull(true));
        floor.world.runFor(3 * World.SECONDS);
    }

    @Test
    void theOtherGroupTakesOnlyCancelsUntilThereIsRoom() {
        assertThat(buyAfterSeconds(20)).isEqualTo(Outcome.CANCEL_ONLY);

        full.forEach(host -> host.disk().setNearlyFull(false));

        assertThat(buyAfterSeconds(3)).isEqualTo(Outcome.ACCEPTED);
    }

    @Test
    void orUntilTheFullGroupCountsAsLost() {
        full.forEach(SimHost::crash);

        assertThat(buyAfterSeconds(5)).isEqualTo(Outcome.CANCEL_ONLY);
        assertThat(buyAfterSeconds(11)).isEqualTo(Outcome.ACCEPTED);
    }

    @Test
    void aNewLeaderOfMatchingKnowsBeforeItHasHeardTheFullGroup() {
        full.forEach(SimHost::pause);
        floor.exchange.awaitLeader(floor.exchange.group("matching-1")).host().crash();

        assertThat(buyAfterSeconds(5)).isEqualTo(Outcome.CANCEL_ONLY);
        assertThat(buyAfterSeconds(12)).isEqualTo(Outcome.ACCEPTED);
    }

    private Outcome buyAfterSeconds(int seconds) {
        floor.world.runFor(seconds * World.SECONDS);
        buyer.order(1, true, TimeInForce.IOC);
        floor.await("the buy is answered", () -> buyer.answers.size() == buyer.sent);
        return buyer.answers.get(buyer.answers.size() - 1);
    }
}
