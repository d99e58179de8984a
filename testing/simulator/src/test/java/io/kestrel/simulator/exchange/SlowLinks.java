package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.world.World.MILLIS;

import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Gives links lasting delays, and adds them up along a trade's way. Hosts are picked by how their names begin. */
record SlowLinks(Exchange exchange) {
    private static final long LONGEST_NS = 300 * MILLIS;

    /** A group must be able to hold an election within its timeout. */
    private static final long LONGEST_IN_A_GROUP_NS = 20 * MILLIS;

    void delay(String from, String to, LongSupplier delayNs) {
        for (SimHost sender : hosts(from)) {
            hosts(to).forEach(receiver -> exchange.world().network().delay(sender, receiver, delayNs.getAsLong()));
        }
    }

    /** Slows some directions between groups, either alike for all their hosts or differently for each pair. */
    void draw() {
        World world = exchange.world();
        List<String> parties = Stream.concat(
                        exchange.groups().stream().map(Group::name), Stream.of("traders", "gateway", "ledger"))
                .toList();
        double share = world.random().nextDouble(0.1, 0.6);
        for (String from : parties) {
            for (String to : parties) {
                if (world.chance(share)) {
                    long mostNs = world.spread(5 * MILLIS, from.equals(to) ? LONGEST_IN_A_GROUP_NS : LONGEST_NS);
                    boolean alike = world.chance(0.5);
                    delay(from, to, () -> alike ? mostNs : world.random().nextLong(mostNs));
                }
            }
        }
    }

    /** From an order to its fills' reports. */
    long toTradersNs() {
        return toSettlementNs() + along("oms", "gateway", "traders");
    }

    /** From an order to its trade in the ledger. */
    long toLedgerNs() {
        return toSettlementNs() + along("oms", "bus", "ledger") + within("bus");
    }

    private long toSettlementNs() {
        return along("traders", "gateway", "oms", "matching")
                + within("matching")
                + Math.max(along("matching", "oms"), along("matching", "bus", "oms") + within("bus"))
                + 2 * within("oms");
    }

    /** A commit is two steps within a group, and the agreement on its outcome two more. */
    private long within(String kind) {
        return 4 * along(kind, kind);
    }

    /** Each step counts with its slowest link, since a stream's messages wait for those before them. */
    private long along(String... way) {
        long sumNs = 0;
        for (int step = 1; step < way.length; step++) {
            long slowestNs = 0;
            for (SimHost from : hosts(way[step - 1])) {
                for (SimHost to : hosts(way[step])) {
                    slowestNs = Math.max(slowestNs, exchange.world().network().lastingDelayNs(from, to));
                }
            }
            sumNs += slowestNs;
        }
        return sumNs;
    }

    private List<SimHost> hosts(String prefix) {
        return exchange.world().hosts().stream()
                .filter(host -> host.name().startsWith(prefix))
                .toList();
    }
}
