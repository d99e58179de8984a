package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.fault.Nemesis;
import io.kestrel.simulator.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Traders send more than order management applies, until some of it is shed. They go on through random faults, and all is audited. */
class OverloadSeedsTest {
    private static final int MOST_UNANSWERED = 30_000;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("overloadSeeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsShedKeepsThePromises(long seed) {
        World world = new World(seed);
        var tuning = new Tuning(100, 256 << 10, 1 << 20, 16 << 10, 64 << 10, 100, 1L << 30, 1L << 30);
        var exchange = new Exchange(world, new ExchangeSize(3, 1, 1 + (int) seed % 2, 1, tuning));
        exchange.open();
        exchange.trade(20);
        // Nobody is shed who has only just logged on.
        world.runFor(5 * World.SECONDS);

        setStepNs(exchange, World.MICROS);
        long endNs = world.nowNs() + 5 * World.SECONDS;
        while (exchange.traders().pressureRefusals() == 0 && world.nowNs() < endNs) {
            flood(exchange);
        }
        assertThat(exchange.traders().pressureRefusals()).isPositive();

        Nemesis nemesis = new Nemesis(exchange, true);
        nemesis.start();
        for (endNs = world.nowNs() + world.random().nextLong(World.SECONDS); world.nowNs() < endNs; ) {
            flood(exchange);
        }
        setStepNs(exchange, 0);
        nemesis.heal();
        exchange.awaitTrading();
        exchange.drainAndAudit();
    }

    private static void flood(Exchange exchange) {
        if (exchange.traders().unanswered() < MOST_UNANSWERED) {
            exchange.traders().send(300);
        }
        exchange.world().runFor(10 * World.MILLIS);
    }

    private static void setStepNs(Exchange exchange, long ns) {
        exchange.group("oms-1").replicas().forEach(replica -> {
            replica.host().setStepNs(ns);
            replica.host().setComputingSlowdown(2_000);
        });
    }
}
