package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deadlines and expiries keep their moments when clocks move while a group is away. */
class ClocksInOutagesTest {
    private final TradingFloor floor = new TradingFloor();
    private final List<SimHost> oms = floor.exchange.group("oms-1").hosts();
    private final List<SimHost> matching = floor.exchange.group("matching-1").hosts();
    private final Seat alice = floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withDeadlineMs(400), WATCHED);
    private final Seat bob = floor.logOn(FIRST_ACCOUNT + 1, OTHER);

    @ParameterizedTest
    @ValueSource(longs = {-15_000, -9_900})
    void anOrderHasExpiredAlthoughMatchingReturnsWithOneSlowClockOfTwo(long stepMs) {
        buyAfterAnExpiryInAnOutage(stepMs, 1);

        assertThat(alice.reports).doesNotContain(Report.Kind.FILL).contains(Report.Kind.CANCELLED);
    }

    @Test
    void anOrderHasExpiredAlthoughMatchingReturnsWithBothClocksSlow() {
        buyAfterAnExpiryInAnOutage(-15_000, 2);

        assertThat(alice.reports).doesNotContain(Report.Kind.FILL).contains(Report.Kind.CANCELLED);
    }

    private void buyAfterAnExpiryInAnOutage(long stepMs, int clocks) {
        Request sell = TradingFloor.request(false, GTC);
        sell.expiryMs = floor.desk.epochMillis() + 4_000;
        alice.session.send(sell);
        floor.await("it rests", () -> alice.answers.size() == 1);
        matching.forEach(SimHost::crash);
        floor.world.runFor(10 * World.SECONDS);

        bob.order(1, true, IOC);
        matching.subList(0, clocks).forEach(host -> host.jumpWallClock(stepMs));
        matching.subList(0, 2).forEach(SimHost::start);
        floor.await("the buy is answered", () -> bob.answers.size() == 1);
        floor.world.runFor(World.SECONDS);
    }

    @ParameterizedTest
    @CsvSource({"-60000, false", "-60000, true", "-12000, false"})
    void aWaitingOrderStaysLateWhenBothGroupsAreSetBack(long stepMs, boolean leaderDies) {
        rest(bob);
        matching.forEach(SimHost::crash);
        alice.order(1, true, GTC);
        floor.world.runFor(5 * World.SECONDS);
        oms.forEach(host -> host.jumpWallClock(stepMs));
        matching.forEach(host -> host.jumpWallClock(stepMs));
        floor.world.runFor(2 * World.SECONDS);
        bob.order(1, true, GTC);
        floor.world.runFor(World.SECONDS);
        if (leaderDies) {
            floor.exchange.group("oms-1").leader().orElseThrow().host().crash();
        }

        matching.forEach(SimHost::start);
        floor.await("it is answered", () -> alice.answers.size() == 1);
        floor.world.runFor(World.SECONDS);
        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();

        rest(alice);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"300, 1", "300, 2", "-60000, 1"})
    void aReceiptThatWaitedForOrderManagementCostsNoLaterOrder(long stepMs, int pauses) {
        rest(alice);
        oms.forEach(host -> host.jumpWallClock(stepMs));
        floor.world.runFor(2 * World.SECONDS);
        alice.order(1, true, IOC);
        for (int pause = 0; pause < pauses; pause++) {
            matching.forEach(SimHost::pause);
            floor.world.runFor(30 * World.MILLIS);
            // So that two receipts wait.
            bob.order(1, true, IOC);
            floor.world.runFor(10 * World.MILLIS);
            oms.forEach(SimHost::pause);
            matching.forEach(SimHost::resume);
            floor.world.runFor(700 * World.MILLIS);
            oms.forEach(SimHost::resume);
        }
        floor.world.runFor(5 * World.SECONDS);
        long atRest = lastOrderSent();
        floor.world.runFor(5 * World.SECONDS);
        assertThat(lastOrderSent()).isEqualTo(atRest);

        rest(alice);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(2);
    }

    private long lastOrderSent() {
        return floor.exchange.wiretap().stream(Streams.orders(1, 1)).lastId();
    }

    private void rest(Seat seat) {
        seat.order(1, true, GTC);
        floor.await("the order is answered", () -> seat.answers.size() == seat.sent);
        floor.world.runFor(World.SECONDS);
    }
}
