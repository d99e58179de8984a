package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Order management keeps its leader, and answers nothing for longer than a gateway's lease. */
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
        stallFollowers(new TradingFloor(), SimDisk::setStuck, dies);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSameHoldsIfTheFollowersLogButDoNotApply(boolean dies) {
        stallFollowers(TradingFloor.withElectionTimeoutMs(1_000), (disk, hung) -> disk.setHung("apply", hung), dies);
    }

    @Test
    void aGroupWhoseFollowersDoNotApplyFallsSilentSoThatMatchingPullsItsQuotes() {
        TradingFloor floor = TradingFloor.withElectionTimeoutMs(1_000);
        Seat quoter = floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);
        quoter.order(1, true, TimeInForce.GTC);
        Seat busy = floor.logOn(FIRST_ACCOUNT + 1, WATCHED);
        SimReplica matching = floor.exchange.awaitLeader(floor.exchange.group("matching-1"));
        floor.await("it rests", () -> quoter.session.unanswered() == 0);
        Group oms = floor.exchange.group("oms-1");

        oms.others(floor.exchange.awaitLeader(oms))
                .forEach(follower -> follower.host().disk().setHung("apply", true));
        busy.order(1_000, true, TimeInForce.IOC);

        floor.world.runFor(15 * World.SECONDS);
        assertThat(((MatchingMachine) matching.machine()).restingOrders()).isOne();
        floor.world.runFor(4 * World.SECONDS);
        assertThat(((MatchingMachine) matching.machine()).restingOrders()).isZero();
    }

    private static void stallFollowers(TradingFloor floor, BiConsumer<SimDisk, Boolean> stall, boolean dies) {
        Seat quoter = floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);
        quoter.order(1, true, TimeInForce.GTC);
        List<Seat> busy = IntStream.rangeClosed(1, 96)
                .mapToObj(n -> floor.logOn(FIRST_ACCOUNT + n, WATCHED))
                .toList();
        SimReplica leader = floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
        List<SimReplica> followers = floor.exchange.group("oms-1").others(leader);

        followers.forEach(follower -> stall.accept(follower.host().disk(), true));
        busy.forEach(seat -> seat.order(1_000, true, TimeInForce.IOC));
        floor.world.runFor(8 * World.SECONDS);
        assertThat(leader.hasRole("leader")).isTrue();
        if (dies) {
            floor.gatewayHost.crash();
        }
        followers.forEach(follower -> stall.accept(follower.host().disk(), false));
        floor.world.runFor(6 * World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(dies ? 0 : 1);
    }
}
