package io.kestrel.simulator.fault;

import io.kestrel.simulator.check.Violation;
import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;

/** The whole bus is out of reach, and leaders of the other groups die meanwhile. Traders must get their fills and funds all the same. */
public enum BusOutage {
    KILLED,
    FROZEN,
    CUT_FROM_MATCHING,
    CUT_FROM_ORDER_MANAGEMENT;

    private static final long LONGEST_NS = World.SECONDS;

    /** The exchange must be healthy, and its streams' budgets ample. */
    public void play(Exchange exchange) {
        World world = exchange.world();
        List<SimHost> bus = hostsOf(exchange, "bus");
        exchange.traders().send(20);
        world.runFor(world.random().nextLong(10 * World.MILLIS));
        world.trace().event("bus", "* is " + this);
        switch (this) {
            case KILLED -> bus.forEach(SimHost::crash);
            case FROZEN -> bus.forEach(SimHost::pause);
            case CUT_FROM_MATCHING -> world.network().cut(hostsOf(exchange, "matching"), bus);
            case CUT_FROM_ORDER_MANAGEMENT -> world.network().cut(bus, hostsOf(exchange, "oms"));
        }
        trade(exchange);
        for (String kind : List.of("matching", "oms")) {
            SimHost leader =
                    exchange.awaitLeader(world.pick(exchange.groups(kind))).host();
            exchange.traders().send(20);
            world.runFor(world.random().nextLong(10 * World.MILLIS));
            leader.crash();
            trade(exchange);
            leader.start();
        }
        exchange.auditWithoutTheBus();
        world.network().mendAll();
        bus.forEach(SimHost::resume);
        bus.forEach(SimHost::start);
        exchange.awaitOutput();
        exchange.awaitTrading();
    }

    private void trade(Exchange exchange) {
        exchange.trade(40);
        if (!exchange.world().runUntil(exchange::hasSettledEveryResult, LONGEST_NS)) {
            throw new Violation(Violation.Rule.PROGRESS, "results waited for over a second while the bus was " + this);
        }
    }

    private static List<SimHost> hostsOf(Exchange exchange, String kind) {
        return exchange.groups(kind).stream()
                .flatMap(group -> group.hosts().stream())
                .toList();
    }
}
