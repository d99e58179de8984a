package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.Outcome;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway's first batch to a new leader, whose wait no earlier batch can show. */
class FirstBatchTest {
    @Test
    void itsWaitInTheSocketHidesNoStepBack() {
        TradingFloor floor = new TradingFloor();
        TradingFloor.Seat alice = floor.logOn(
                TradingFloor.FIRST_ACCOUNT, TraderOptions.DEFAULT.withDeadlineMs(1_500), TradingFloor.WATCHED);
        floor.world.runFor(World.SECONDS);
        Group group = floor.exchange.group("oms-1");
        SimHost former = floor.exchange.awaitLeader(group).host();
        List<SimHost> others =
                group.hosts().stream().filter(host -> !host.equals(former)).toList();

        // No leader may be found before the gateway has the order and is paused.
        others.forEach(SimHost::pause);
        former.crash();
        alice.order(1, true, GTC);
        floor.world.runFor(3 * World.MILLIS);
        floor.gatewayHost.pause();
        others.forEach(SimHost::resume);
        others.forEach(host -> host.jumpWallClock(-60_000));
        floor.world.runFor(World.SECONDS);

        others.forEach(SimHost::pause);
        floor.gatewayHost.resume();
        floor.world.runFor(World.SECONDS);
        others.forEach(SimHost::resume);
        floor.await("it is answered", () -> !alice.answers.isEmpty());

        assertThat(alice.answers).containsExactly(Outcome.EXPIRED);
    }
}
