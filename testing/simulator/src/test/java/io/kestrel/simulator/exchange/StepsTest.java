package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.world.World.MICROS;
import static io.kestrel.simulator.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts the steps of an order: the messages between zones that it waits for, one after another. Such a message takes so long here
 * that all else is lost in the rounding. Each group's members are in three zones, and its leader is in the first, with all other hosts.
 */
public class StepsTest {
    private static final long STEP_NS = 6 * MILLIS;
    private static final long LOOK_NS = 200 * MICROS;
    private static final int REQUESTS = 200;

    private final World world = new World(1);
    private final List<Long> answers = new ArrayList<>();
    private final List<Long> trades = new ArrayList<>();
    private long submittedNs;

    @ParameterizedTest(name = "{0} replicas")
    @CsvSource({"3, 6, 8", "5, 6, 8"})
    public void anOrderTakesNoMoreStepsThanItDid(int replicas, long mostForAnAnswer, long mostForATrade) {
        Exchange exchange = openAcrossZones(replicas);

        for (int i = 0; i < REQUESTS; i++) {
            timeOneRequest(exchange);
        }

        exchange.drainAndAudit();
        assertThat(trades).hasSizeGreaterThan(10);
        // Three commits, and four. Fewer would mean that something has not been waited for.
        assertThat(ninthDecileOf(answers)).as("an answer's steps").isBetween(6L, mostForAnAnswer);
        assertThat(ninthDecileOf(trades)).as("a trade's steps").isBetween(8L, mostForATrade);
    }

    private Exchange openAcrossZones(int replicas) {
        Exchange exchange = new Exchange(world, ExchangeSize.of(replicas));
        world.network().setDelays(21 * MICROS, 0);
        world.hosts().forEach(host -> host.disk().setLongestLatencyNs(51 * MICROS));
        exchange.open();
        for (Group group : exchange.groups()) {
            SimReplica first = group.replicas().get(0);
            SimReplica leader = exchange.awaitLeader(group);
            if (!leader.equals(first)) {
                var unused = exchange.operator()
                        .control(leader, call -> new NodeMessage.TransferLeadership(call, first.name()));
                exchange.await(first + " leads", () -> first.hasRole("leader"));
            }
        }
        for (SimHost from : world.hosts()) {
            world.hosts().forEach(to -> world.network().delay(from, to, zoneOf(from) == zoneOf(to) ? 0 : STEP_NS));
        }
        exchange.trade(200);
        world.runFor(World.SECONDS);
        exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Submit && submittedNs == 0) {
                submittedNs = world.nowNs();
            }
        });
        return exchange;
    }

    /** Members d and e share the zones of b and c. */
    private static int zoneOf(SimHost host) {
        int member = host.name().matches("(oms|matching|bus)-\\d-[a-e]")
                ? host.name().charAt(host.name().length() - 1) - 'a'
                : 0;
        return member > 2 ? member - 2 : member;
    }

    /** From the gateway's send until the trader has its answer, and until the bus's leader can serve a trade. */
    private void timeOneRequest(Exchange exchange) {
        SimReplica bus = exchange.awaitLeader(exchange.group("bus-1"));
        long lastTradeId = lastTradeIdAt(bus);
        long lastOrderId = exchange.wiretap().stream("orders-1-1").highestId();
        long answerNs = 0;
        long tradeNs = 0;
        submittedNs = 0;
        exchange.traders().send(1);
        for (long endNs = world.nowNs() + 30 * STEP_NS; world.nowNs() < endNs; world.runFor(LOOK_NS)) {
            if (answerNs == 0 && exchange.traders().unanswered() == 0) {
                answerNs = world.nowNs() - submittedNs;
            }
            if (tradeNs == 0
                    && exchange.wiretap().stream("trades-1").highestId() > lastTradeId
                    && lastTradeIdAt(bus) > lastTradeId) {
                tradeNs = world.nowNs() - submittedNs;
            }
        }
        assertThat(answerNs).as("the wait for an answer").isPositive();
        // A refusal takes only one commit.
        if (exchange.wiretap().stream("orders-1-1").highestId() > lastOrderId) {
            answers.add(answerNs / STEP_NS);
        }
        if (tradeNs > 0) {
            trades.add(tradeNs / STEP_NS);
        }
    }

    private static long lastTradeIdAt(SimReplica bus) {
        return bus.status().orElseThrow().outputs().stream()
                .filter(output -> output.name().equals("trades-1"))
                .mapToLong(output -> output.last().id())
                .sum();
    }

    private static long ninthDecileOf(List<Long> steps) {
        return steps.stream().sorted().skip(steps.size() * 9L / 10).findFirst().orElseThrow();
    }
}
