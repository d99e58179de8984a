package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Request;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import org.junit.jupiter.api.Test;

/** How the results that gathered during a bus outage share the way to the traders with new orders' answers. */
class RefillTest {
    private static final int ORDERS_PER_MS = 50;
    private static final int OUTAGE_MS = 1_500;
    private static final int BACKLOG = ORDERS_PER_MS * OUTAGE_MS;

    /** What a report costs the slowest stage on its way. A simulated stage takes no time, so the test keeps its queue. */
    private static final long REPORT_NS = 4_000;

    private final TradingFloor floor = new TradingFloor();
    private final Seat busy =
            floor.logOn(TradingFloor.FIRST_ACCOUNT, TraderOptions.DEFAULT.withMaxUnanswered(BACKLOG), WATCHED);
    private final Seat newcomer = floor.logOn(TradingFloor.FIRST_ACCOUNT + 1, WATCHED);

    @Test
    void newOrdersAreAnsweredPromptlyAndTheRefillStillEndsSoon() {
        gatherBacklog();
        floor.exchange.group("bus-1").hosts().forEach(SimHost::start);
        long refillMs = 0;
        long queuedNs = 0;
        long longestQueueNs = 0;

        while (executions() < BACKLOG && refillMs < OUTAGE_MS) {
            int before = executions();
            newcomer.order(1, true, GTC);
            floor.world.runFor(MILLIS);
            queuedNs = Math.max(0, queuedNs - MILLIS) + (executions() - before) * REPORT_NS;
            longestQueueNs = Math.max(longestQueueNs, queuedNs);
            refillMs += executions() > 0 ? 1 : 0;
        }

        assertThat(longestQueueNs).isLessThan(75 * MILLIS);
        assertThat(newcomer.session.unanswered()).isLessThan(50);
        assertThat(refillMs).isLessThan(OUTAGE_MS / 3);
        assertThat(unhurriedFrames()).isBetween(BACKLOG / 2L, (long) BACKLOG);
    }

    @Test
    void aRefillRunsFreeWhileNoOrdersCome() {
        gatherBacklog();
        floor.world.runFor(3 * SECONDS / 2);
        floor.exchange.group("bus-1").hosts().forEach(SimHost::start);
        floor.await("the refill begins", () -> executions() > 0);

        floor.world.runFor(150 * MILLIS);

        assertThat(executions()).isEqualTo(BACKLOG);
    }

    @Test
    void theResultsOfOneRequestAreNotHeldBack() {
        busy.order(BACKLOG, true, GTC);
        floor.await("the orders rest", () -> busy.session.unanswered() == 0);
        Request cancelAll = TradingFloor.request(true, GTC);
        cancelAll.action = Action.CANCEL_ALL;
        assertThat(busy.session.send(cancelAll)).isPositive();

        floor.world.runFor(200 * MILLIS);

        assertThat(executions()).isEqualTo(BACKLOG);
        assertThat(unhurriedFrames()).isZero();
    }

    /** Each order finds no seller, so it has one result. Matching is kept from serving them itself. */
    private void gatherBacklog() {
        floor.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.GetEnd question
                    && question.stream().equals("results-1")) {
                link.silence();
            }
        });
        floor.exchange.group("bus-1").hosts().forEach(SimHost::crash);
        for (int ms = 0; ms < OUTAGE_MS; ms += 10) {
            busy.order(10 * ORDERS_PER_MS, true, IOC);
            floor.world.runFor(10 * MILLIS);
        }
        floor.await("the orders are answered", () -> busy.session.unanswered() == 0);
        assertThat(executions()).isZero();
    }

    private long unhurriedFrames() {
        return floor.world.network().linksOf(floor.gatewayHost).stream()
                .mapToLong(SimLink::unhurriedFrames)
                .sum();
    }

    private int executions() {
        return busy.reports.size() - busy.answers.size();
    }
}
