package io.kestrel.simulator.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NewOrder;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.World;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
    private final TradingFloor floor = new TradingFloor();

    @ParameterizedTest
    @ValueSource(longs = {50, 510, 777, 1_010, 1_250, 6_010})
    void aQuietMarketReportsAnExpiryWithinHalfASecond(long lifeMs) {
        Seat alice = floor.logOn(TradingFloor.FIRST_ACCOUNT, TradingFloor.WATCHED);
        floor.world.runFor(World.SECONDS);
        long expiryMs = floor.desk.epochMillis() + lifeMs;
        NewOrder order = NewOrder.limit(1, true, 100, 1, TimeInForce.GTC).withExpiry(Instant.ofEpochMilli(expiryMs));
        assertThat(alice.session.send(order.request())).isPositive();

        floor.await("it is cancelled", () -> alice.reports.contains(Report.Kind.CANCELLED));

        assertThat(floor.desk.epochMillis() - expiryMs).isBetween(0L, 500L);
    }
}
