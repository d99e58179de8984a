package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However the links' lasting delays differ, a trade waits for little more than those on its way add up to. */
@Execution(ExecutionMode.CONCURRENT)
public class SlowLinksTest {
    private static final Tuning TUNING =
            new Tuning(100, 256 << 10, 1 << 20, 16 << 10, 64 << 10, 100, 1L << 30, 1L << 30);

    /** For the syncs, the loops' turns and the network's usual delays. */
    private static final long WORK_MS = 50;

    /** A long delay starts with a silence, which may cause a handover as a cut would. */
    private static final long SETTLING_NS = 3 * SECONDS;

    @ParameterizedTest
    @CsvSource({
        "gateway, oms",
        "oms, gateway",
        "oms-1, matching",
        "matching-1, oms",
        "matching, oms-1",
        "matching-1, bus",
        "bus-1, oms",
        "bus, oms-1",
        "bus, matching",
        "oms-1, bus"
    })
    void oneSlowDirectionAmongSeveralGroups(String from, String to) {
        SlowLinks links = open(new World(1), new ExchangeSize(3, 2, 2, 2, TUNING));

        links.delay(from, to, () -> 200 * MILLIS);

        requirePromptTrades(links);
    }

    @Test
    public void receiptsThatComeAfterTheirResults() {
        SlowLinks links = open(new World(1), new ExchangeSize(3, 1, 1, 1, TUNING));

        links.delay("matching", "oms", () -> 50 * MILLIS);

        requirePromptTrades(links);
    }

    /** Each move to another member stops a gateway's reports for a round trip. With 170 ms, those are all equal. */
    @ParameterizedTest
    @CsvSource({"100", "170"})
    public void aGatewayThatHearsTheLeaderFirstStopsMoving(long toLeaderMs) {
        SlowLinks links = open(new World(1), new ExchangeSize(3, 1, 1, 1, TUNING));
        Exchange exchange = links.exchange();
        links.delay("gateway", "oms", () -> 100 * MILLIS);
        links.delay("oms", "gateway", () -> 100 * MILLIS);
        String leader = exchange.awaitLeader(exchange.group("oms-1")).name();
        links.delay("gateway", leader, () -> toLeaderMs * MILLIS);
        links.delay(leader, "gateway", () -> 30 * MILLIS);
        TradeWaits.keepTrading(exchange, 2 * SECONDS);

        requirePromptTrades(links);
    }

    @Test
    public void aGatewayDoesNotReturnToDistantFollowers() {
        SlowLinks links = open(new World(1), new ExchangeSize(3, 1, 1, 1, TUNING));
        Exchange exchange = links.exchange();
        Group oms = exchange.group("oms-1");
        oms.others(exchange.awaitLeader(oms))
                .forEach(follower -> links.delay(follower.name(), "gateway", () -> 200 * MILLIS));
        TradeWaits.keepTrading(exchange, SETTLING_NS);
        // The leader's reports would hide a move, but logons would wait for it.
        List<String> subscribedAt = new ArrayList<>();
        exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.SubscribeAccounts) {
                subscribedAt.add(link.remote().name());
            }
        });

        assertThat(TradeWaits.measure(exchange, 3 * SECONDS).toTraders.ms())
                .isPositive()
                .isLessThan(WORK_MS);
        assertThat(subscribedAt).isEmpty();
    }

    /** The round trip is longer than a leader may be silent. Whether followers seemed nearer depended on their probes' phase. */
    @ParameterizedTest
    @ValueSource(longs = {0, 100, 200, 300, 400})
    public void aGroupThatIsAllFarAwayKeepsItsLeader(long phaseMs) {
        assertThat(handoversOfADistantGroup(300, phaseMs, 0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {220, 260, 350, 420, 600})
    void norDoesALateAnswerToAnOlderProbeMoveIt(long delayMs) {
        assertThat(List.of(0L, 100L, 200L, 300L, 400L))
                .flatMap(phaseMs -> handoversOfADistantGroup(delayMs, phaseMs, 1_170))
                .isEmpty();
    }

    private static List<String> handoversOfADistantGroup(long delayMs, long phaseMs, long restartGapMs) {
        SlowLinks links = open(new World(1), new ExchangeSize(3, 1, 1, 1, TUNING));
        Exchange exchange = links.exchange();
        List<String> handovers = new ArrayList<>();
        exchange.world().trace().onEvent((host, event) -> {
            if (event.startsWith("handing over")) {
                handovers.add(host + " " + event);
            }
        });
        // Members that have started apart are probed at different times.
        for (int i = 0; restartGapMs > 0 && i < 3; i++) {
            SimHost member = exchange.group("oms-1").hosts().get(i);
            member.crash();
            member.start();
            exchange.world().runFor(restartGapMs * MILLIS);
        }
        links.delay("oms", "matching", () -> delayMs * MILLIS);
        links.delay("matching", "oms", () -> delayMs * MILLIS);
        TradeWaits.keepTrading(exchange, 2 * SECONDS + phaseMs * MILLIS);
        SimHost leader = exchange.awaitLeader(exchange.group("oms-1")).host();
        leader.crash();
        leader.start();
        TradeWaits.keepTrading(exchange, 4 * SECONDS);

        return handovers;
    }

    /** Order management settles results before the bus has committed them, so trades queue behind their results. */
    @Test
    void aTradeDoesNotWaitForTheResultsOfLaterOnes() {
        SlowLinks links = open(new World(1), new ExchangeSize(3, 1, 1, 1, TUNING));
        links.delay("bus", "bus", () -> 20 * MILLIS);
        TradeWaits.keepTrading(links.exchange(), SECONDS);

        requirePromptTrades(links);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("slowLinkSeeds", 40));
    }

    /** A failover leaves a backlog, which must not last. */
    @ParameterizedTest
    @MethodSource("seeds")
    @ValueSource(longs = 91)
    void randomDelaysBeforeAndAfterAFailover(long seed) {
        World world = new World(seed);
        int[] groups = world.random().ints(3, 1, 3).toArray();
        SlowLinks links = open(world, new ExchangeSize(3, groups[0], groups[1], groups[2], TUNING));
        Exchange exchange = links.exchange();
        links.draw();
        TradeWaits.keepTrading(exchange, SECONDS);
        requirePromptTrades(links);

        SimHost leader = exchange.awaitLeader(world.pick(exchange.groups())).host();
        leader.crash();
        leader.start();
        TradeWaits.keepTrading(exchange, SETTLING_NS);

        requirePromptTrades(links);
    }

    private static SlowLinks open(World world, ExchangeSize shape) {
        Exchange exchange = new Exchange(world, shape);
        exchange.open();
        exchange.trade(50);
        exchange.drainAndAudit();
        return new SlowLinks(exchange);
    }

    private static void requirePromptTrades(SlowLinks links) {
        TradeWaits waits = TradeWaits.measure(links.exchange(), 3 * SECONDS);

        assertThat(waits.trades).isGreaterThan(20);
        assertThat(waits.toTraders.ms())
                .as("to the traders, %s", waits.toTraders)
                .isLessThan(links.toTradersNs() / MILLIS + WORK_MS);
        assertThat(waits.toLedger.ms())
                .as("to the ledger, %s", waits.toLedger)
                .isLessThan(links.toLedgerNs() / MILLIS + WORK_MS);
    }
}
