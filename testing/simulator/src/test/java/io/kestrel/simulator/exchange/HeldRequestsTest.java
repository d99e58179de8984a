package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancel-on-disconnect while order management holds every gateway's batches back. */
class HeldRequestsTest {
    private final TradingFloor floor = new TradingFloor();
    private final Seat alice = floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);

    HeldRequestsTest() {
        alice.order(1, true, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
    }

    @Test
    void aConnectedTraderKeepsItsSessionAndItsOrders() {
        hold(1);
        for (int other = 1; other <= 40; other++) {
            floor.open(FIRST_ACCOUNT + other, TraderOptions.DEFAULT, WATCHED);
        }
        alice.order(1, true, GTC);
        hold(6);
        leader().host().crash();
        floor.world.runFor(20 * World.MILLIS);
        hold(6);

        floor.await("the order is answered", () -> alice.answers.size() == 2);
        assertThat(alice.disconnects).isEmpty();
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(2);
    }

    @Test
    void theOrdersGoWhenTheGatewayDies() {
        hold(7);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(1);
        floor.gatewayHost.cutPower();
        hold(6);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @Test
    void theOrdersGoWhenTheTraderLeaves() {
        floor.exchange.awaitTrading();
        floor.logOn(FIRST_ACCOUNT + 1, WATCHED);
        hold(1);
        alice.session.close();
        hold(2);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @Test
    void theOrdersGoWhenTheTraderLeavesABacklogBehind() {
        hold(1);
        leaveABacklog(alice);
        alice.session.close();
        hold(1);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @Test
    void theBacklogOfATraderWithNothingToCancelIsEnteredAfterItHasLeft() {
        Seat bob = floor.logOn(FIRST_ACCOUNT + 1, WATCHED);
        hold(1);
        leaveABacklog(bob);
        bob.order(1, true, GTC);
        bob.session.close();
        hold(3);
        floor.world.runFor(2 * World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT + 1)).hasSize(1);
    }

    /** The gateway has stopped reading her, so it would not hear her heartbeats either. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOrdersOfAPausedTraderGoOnlyWithHerHost(boolean dies) {
        floodUntilPaused();
        if (dies) {
            floor.desk.cutPower();
        }
        hold(8);

        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(dies ? 0 : 1);
    }

    @Test
    void theOrdersOfAPausedTraderGoWhenSheFreezes() {
        floodUntilPaused();
        floor.desk.pause();
        hold(8);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inheritedOrdersGoWhenTheirPausedHeirFreezes(boolean freezes) {
        Seat heir = floor.logOn(FIRST_ACCOUNT, WATCHED);
        hold(1);
        heir.order(20_000, true, GTC);
        hold(2);
        if (freezes) {
            floor.desk.pause();
        }
        hold(8);

        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(freezes ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20_000})
    void theOrdersGoWhenSheFreezesBehindMoreThanCanBeHeld(int poolBytes) {
        overrun(poolBytes);
        floor.desk.pause();
        hold(8);

        assertThat(floor.orders(FIRST_ACCOUNT + 1)).isEmpty();
    }

    /** The largest pool has no room for a whole read, but holds all that she sends. */
    @ParameterizedTest
    @CsvSource({"0, 1", "20000, 1", "700000, 0"})
    void ifSheLivesSheLosesNoOrderAndNoRequest(int poolBytes, int disconnects) {
        Seat carol = overrun(poolBytes);
        hold(20);
        assertThat(carol.disconnects).isEmpty();

        floor.await("all are answered", () -> carol.answers.size() == carol.sent);
        floor.world.runFor(7 * World.SECONDS);
        assertThat(carol.disconnects).hasSize(disconnects);
        assertThat(carol.answers).containsOnly(Outcome.ACCEPTED);
        assertThat(carol.reports).doesNotContain(Report.Kind.CANCELLED);
    }

    /** Her refused orders are taken at 1,000 a second, so the backlog moves all the while. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void behindAMovingBacklogHerOrdersGoIfSheFreezesAndOtherwiseSheLosesNothing(boolean freezes) {
        floor.limitReadingAhead(20_000);
        Seat carol = floor.logOn(FIRST_ACCOUNT + 1, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);
        carol.order(1, true, GTC);
        for (int order = 0; order < 30_000; order++) {
            Request unknown = TradingFloor.request(true, GTC);
            unknown.instrument = 9_999;
            assertThat(carol.session.send(unknown)).isPositive();
            if (order % 100 == 0) {
                floor.world.runFor(World.MILLIS);
            }
        }
        floor.await("the backlog moves", () -> carol.answers.size() > 100);
        if (freezes) {
            floor.desk.pause();
            floor.world.runFor(7L * TraderOptions.DEFAULT.heartbeatMs() * World.MILLIS);
        } else {
            floor.world.runFor(40 * World.SECONDS);
            assertThat(carol.answers).hasSize(30_001);
            assertThat(carol.disconnects).isNotEmpty();
        }

        assertThat(floor.orders(FIRST_ACCOUNT + 1)).hasSize(freezes ? 0 : 1);
    }

    private Seat overrun(int poolBytes) {
        floor.limitReadingAhead(poolBytes);
        Seat carol = floor.logOn(
                FIRST_ACCOUNT + 1,
                TraderOptions.DEFAULT.withCancelOnDisconnect().withDeadlineMs(0),
                WATCHED);
        carol.order(1, true, GTC);
        floor.await("the order rests", () -> carol.answers.size() == 1);
        hold(1);
        carol.order(20_000, true, GTC);
        hold(1);
        carol.order(5_000, true, GTC);
        hold(1);
        return carol;
    }

    @Test
    void whatIsReadFromAPausedTraderIsEnteredInItsTurn() {
        floodUntilPaused();
        hold(4);

        floor.await("all are answered", () -> alice.answers.size() == alice.sent);
        assertThat(alice.disconnects).isEmpty();
    }

    @Test
    void theLogonOfAClientThatHasGoneOustsNobody() {
        floor.world.network().cut(List.of(floor.gatewayHost), List.of(leader().host()));
        Seat gone = floor.open(FIRST_ACCOUNT, TraderOptions.DEFAULT, WATCHED);
        floor.world.runFor(100 * World.MILLIS);
        gone.session.close();
        Seat successor = floor.logOn(FIRST_ACCOUNT, TradingFloor.OTHER);
        floor.world.network().mendAll();
        floor.world.runFor(2 * World.SECONDS);

        assertThat(successor.end).isNull();
        assertThat(successor.disconnects).isEmpty();
    }

    /** The client's host has died, so no close comes. */
    @ParameterizedTest
    @CsvSource({"cut, 1100", "cut while following, 1100", "paused, 1100", "paused, 0", "on its way, 0"})
    void theLateLogonOfASilentClientOustsNobody(String fault, long afterSuccessorMs) {
        if (!fault.equals("cut")) {
            floor.logOn(FIRST_ACCOUNT + 2, WATCHED);
        }
        TradingFloor.Raw dead = floor.connect(SimKeys.of(Scope.TRADE, "" + FIRST_ACCOUNT));
        if (fault.equals("paused")) {
            floor.world.runFor(10 * World.MILLIS);
            floor.gatewayHost.pause();
        } else if (fault.equals("on its way")) {
            ((SimLink) dead.link()).stall(500 * World.MILLIS);
        } else {
            floor.world
                    .network()
                    .cut(
                            List.of(floor.gatewayHost),
                            floor.exchange.group("oms-1").hosts());
        }
        dead.send(takeOver(9));
        floor.world.runFor(100 * World.MILLIS);
        Seat successor = floor.logOn(FIRST_ACCOUNT, TradingFloor.OTHER);
        floor.world.runFor(afterSuccessorMs * World.MILLIS);
        floor.world.network().mendAll();
        floor.gatewayHost.resume();
        floor.await("the late logon is answered", () -> !dead.messages.isEmpty());

        assertThat(dead.messages)
                .singleElement()
                .isInstanceOfSatisfying(
                        TraderMessage.Closed.class,
                        closed -> assertThat(closed.cause().isRetryable()).isTrue());
        floor.world.runFor(World.SECONDS);
        assertThat(successor.end).isNull();
        assertThat(successor.disconnects).isEmpty();
    }

    /** Its gateway has seen the successor's login by the time that it passes this one on. */
    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void aTakeOverThatIsLateAtItsGatewayAndAgainAtTheLogOustsNobody(long beforeSuccessorMs) {
        floor.logOn(FIRST_ACCOUNT + 2, WATCHED);
        TradingFloor.Raw dead = floor.connect(SimKeys.of(Scope.TRADE, "" + FIRST_ACCOUNT));
        ((SimLink) dead.link()).stall(700 * World.MILLIS);
        dead.send(takeOver(9));
        floor.world.runFor(beforeSuccessorMs * World.MILLIS);
        Seat successor = floor.logOn(FIRST_ACCOUNT, TradingFloor.OTHER);
        hold(2);
        floor.await("the late logon is answered", () -> !dead.messages.isEmpty());

        assertThat(dead.messages).singleElement().extracting("cause").isEqualTo(CloseCause.UNAVAILABLE);
        assertThat(successor.end).isNull();
    }

    @Test
    void aTakeOverThatFollowsTheAnswerToAnotherNeedsOneConnectionEvenAtAnIdleGateway() {
        floor.world.runFor(15 * World.SECONDS);
        for (int client = 1; client <= 20; client++) {
            TradingFloor.Raw next = floor.connect(
                    SimKeys.of(Scope.TRADE, "" + FIRST_ACCOUNT), client % 2 == 0 ? WATCHED : TradingFloor.OTHER);
            next.send(takeOver(client));
            floor.await("the logon is answered", () -> !next.messages.isEmpty());

            assertThat(next.messages).first().isInstanceOf(TraderMessage.LoggedOn.class);
        }
    }

    @Test
    void ofTwoHeldTakeOversOneWins() {
        hold(1);
        Seat one = floor.open(FIRST_ACCOUNT, TraderOptions.DEFAULT, WATCHED);
        Seat other = floor.open(FIRST_ACCOUNT, TraderOptions.DEFAULT, TradingFloor.OTHER);
        floor.world.runFor(2 * World.SECONDS);

        assertThat(List.of(one, other))
                .filteredOn(seat -> seat.session.isLoggedOn())
                .hasSize(1);
        assertThat(List.of(one, other))
                .filteredOn(seat -> seat.end == CloseCause.SUPERSEDED)
                .hasSize(1);
    }

    private static TraderMessage takeOver(long client) {
        return new TraderMessage.Logon(
                TraderMessage.VERSION, TraderMessage.Logon.token(client, 1), true, false, 0, 0, false, 5_000);
    }

    /** Too little to be paused for, since a simulated link that is paused does not show its close. */
    private void leaveABacklog(Seat seat) {
        while (floor.readings()
                        .values()
                        .getOrDefault(Metric.QUEUE_BYTES, Map.of())
                        .getOrDefault("backlog", 0L)
                == 0) {
            seat.order(100, true, IOC);
            floor.world.runFor(5 * World.MILLIS);
        }
    }

    private void floodUntilPaused() {
        hold(1);
        for (int order = 0; order < 20_000; order++) {
            alice.order(1, true, GTC);
        }
        hold(2);
    }

    private SimReplica leader() {
        return floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
    }

    /** The hold outlasts this by half a second. */
    private void hold(int seconds) {
        for (int half = 0; half < 2 * seconds; half++) {
            var unused = floor.exchange
                    .operator()
                    .control(leader(), call -> new NodeMessage.HoldInput(call, NodeMessage.HoldInput.MAX_MILLIS));
            floor.world.runFor(500 * World.MILLIS);
        }
    }
}
