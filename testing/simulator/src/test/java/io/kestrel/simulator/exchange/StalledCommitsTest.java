package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Order management keeps its leader, and commits nothing for longer than a gateway's lease. */
public class StalledCommitsTest {
    @Test
    public void stallsThatKeepReturningDoNotKeepADeadGatewaysLease() {
        TradingFloor floor = new TradingFloor();
        Seat quoter = floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);
        quoter.order(1, true, TimeInForce.GTC);
        floor.await("it rests", () -> quoter.session.unanswered() == 0);
        floor.gatewayHost.crash();

        for (int round = 0; round < 3; round++) {
            for (boolean stuck : List.of(true, false)) {
                floor.exchange
                        .group("oms-1")
                        .hosts()
                        .forEach(host -> host.disk().setStuck(stuck));
                floor.world.runFor(1_500 * World.MILLIS);
            }
        }

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayWithAFullWindowLosesItsLeaseOnlyIfItDies(boolean dies) {
        TradingFloor floor = new TradingFloor();
        Seat quoter = floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);
        quoter.order(1, true, TimeInForce.GTC);
        List<Seat> busy = IntStream.rangeClosed(1, 96)
                .mapToObj(n -> floor.logOn(FIRST_ACCOUNT + n, WATCHED))
                .toList();
        SimReplica leader = floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
        List<SimReplica> followers = floor.exchange.group("oms-1").others(leader);

        followers.forEach(follower -> follower.host().disk().setStuck(true));
        busy.forEach(seat -> seat.order(1_000, true, TimeInForce.IOC));
        floor.world.runFor(8 * World.SECONDS);
        assertThat(leader.hasRole("leader")).isTrue();
        if (dies) {
            floor.gatewayHost.crash();
        }
        followers.forEach(follower -> follower.host().disk().setStuck(false));
        floor.world.runFor(6 * World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(dies ? 0 : 1);
    }
}
