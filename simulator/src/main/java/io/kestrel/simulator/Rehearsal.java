package io.kestrel.simulator;

import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.exchange.Replica;
import io.kestrel.simulator.exchange.Shape;
import io.kestrel.simulator.world.World;
import java.util.List;

/**
 * Fails over a tiny simulated exchange, which shares nothing with the process but its code. The JVM loads and links that
 * code on first use, and that would otherwise be half of a real node's first failover.
 */
public final class Rehearsal {
    private Rehearsal() {}

    public static void run() {
        Exchange exchange = new Exchange(new World(1), Shape.of(3));
        exchange.open();
        exchange.trade(20);
        List<Replica> leaders =
                exchange.groups().stream().map(exchange::awaitLeader).toList();
        exchange.traders().send(20);
        leaders.forEach(leader -> leader.host().crash());
        exchange.trade(20);
    }
}
