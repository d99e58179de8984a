package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReportCursor;
import io.kestrel.client.TraderOptions;
import io.kestrel.gateway.session.Session;
import io.kestrel.gateway.session.TraderPort;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue's own fault cancels no order of a trader that returns. */
class GracePeriodTest {
    private static final TraderOptions PROTECTED = TraderOptions.DEFAULT.withCancelOnDisconnect();

    private final TradingFloor floor = new TradingFloor();
    private final Port port = new Port();

    @ParameterizedTest
    @CsvSource({
        "exception, true",
        "exception, false",
        "unavailable, true",
        "unavailable, false",
        "silenced, true",
        "silenced, false",
        "pause, true",
        "pause, false",
        "unanswered logon, true",
        "unanswered logon, false"
    })
    void aTraderHasFiveSecondsToReturn(String fault, boolean returns) {
        Session session = inheritAnOrder();
        switch (fault) {
            case "exception" -> session.fail(new ArithmeticException());
            case "unavailable" -> session.close(CloseCause.UNAVAILABLE, "out of room");
            case "silenced" -> session.onSilenced();
            case "pause" -> {
                floor.gatewayHost.pause();
                floor.world.runFor(World.SECONDS);
                floor.gatewayHost.resume();
                floor.world.runFor(100 * World.MILLIS);
            }
            default -> port.answersLogon = false;
        }
        session.finish(false);
        floor.world.runFor(4_800 * World.MILLIS);
        if (returns) {
            floor.logOn(FIRST_ACCOUNT, OTHER);
        }
        floor.world.runFor(World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(returns ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"leaves", "leaves, and then the venue fails", "MALFORMED", "SILENT", "SLOW_READER"})
    void theTradersOwnFaultCancelsAtOnceEvenAfterAnOldSilence(String fault) {
        Session session = inheritAnOrder();
        session.onSilenced();
        floor.world.runFor(3 * World.SECONDS);
        switch (fault) {
            case "leaves" -> session.finish(false);
            case "leaves, and then the venue fails" -> {
                session.expectFinish();
                session.close(CloseCause.UNAVAILABLE, "out of room");
            }
            default -> session.close(CloseCause.valueOf(fault), "");
        }
        floor.world.runFor(200 * World.MILLIS);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    /** The longer hold also outlasts her first logon. */
    @ParameterizedTest
    @CsvSource({"8, true", "15, true", "8, false"})
    void theTimeDoesNotRunWhileLogonsAreHeldBack(int seconds, boolean returns) {
        Seat alice = restAnOrder();
        List<SimHost> group = floor.exchange.group("oms-1").hosts();
        hold(1);
        floor.world.network().cut(List.of(floor.gatewayHost), group);
        floor.world.network().cut(group, List.of(floor.gatewayHost));
        hold(3);
        floor.await("she is sent away", () -> !alice.disconnects.isEmpty());
        if (!returns) {
            alice.session.close();
        }
        floor.world.network().mendAll();
        hold(seconds);
        floor.world.runFor(7 * World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(returns ? 1 : 0);
    }

    @Test
    void aTraderWhoseGatewayDiesInAHoldReturnsAtAnotherAndIsStillProtected() {
        restAnOrder();
        hold(1);
        floor.gatewayHost.cutPower();
        hold(1);
        Seat back = floor.open(FIRST_ACCOUNT, PROTECTED, OTHER);
        hold(15);
        floor.await("she is logged on", back.session::isLoggedOn);
        floor.world.runFor(7 * World.SECONDS);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(1);

        back.session.close();
        floor.world.runFor(World.SECONDS);
        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @Test
    void aTraderThatLeavesInAHoldAndLogsOnAgainHasLostItsOrders() {
        Seat alice = restAnOrder();
        hold(1);
        alice.session.close();
        floor.world.runFor(10 * World.MILLIS);
        floor.open(FIRST_ACCOUNT, PROTECTED, WATCHED);
        hold(2);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlyAnswerNeverComesBeforeTheLogons(boolean answered) {
        port.answersLogon = answered;
        Session session = logOn();
        Request order = TradingFloor.request(true, GTC);
        order.account = FIRST_ACCOUNT;
        for (order.number = 1; order.number <= 5; order.number++) {
            session.submit(order);
            floor.world.runFor(100 * World.MILLIS);
        }

        assertThat(port.messages.stream().anyMatch(TraderMessage.AcceptedEarly.class::isInstance))
                .isEqualTo(answered);
    }

    private Seat restAnOrder() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, PROTECTED, WATCHED);
        alice.order(1, true, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
        return alice;
    }

    private Session inheritAnOrder() {
        restAnOrder();
        return logOn();
    }

    private Session logOn() {
        var logon = new TraderMessage.Logon(
                TraderMessage.VERSION,
                TraderMessage.Logon.token(9, 1),
                true,
                false,
                0,
                0,
                true,
                5_000,
                0,
                false,
                true,
                false);
        Session session = floor.sessions()
                .logOn(
                        new Identity(Scope.TRADE, "" + FIRST_ACCOUNT, 1),
                        Identity.origin(Scope.TRADE, 1),
                        logon,
                        port,
                        floor.gatewayNs());
        floor.await("it is logged on", session::isLoggedOn);
        floor.world.runFor(100 * World.MILLIS);
        return session;
    }

    private void hold(int seconds) {
        for (int half = 0; half < 2 * seconds; half++) {
            SimReplica leader = floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
            var unused = floor.exchange
                    .operator()
                    .control(leader, call -> new NodeMessage.HoldInput(call, NodeMessage.HoldInput.MAX_MILLIS));
            floor.world.runFor(500 * World.MILLIS);
        }
    }

    private static final class Port implements TraderPort {
        final List<TraderMessage> messages = new ArrayList<>();
        boolean answersLogon = true;

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {}

        @Override
        public boolean hasAnsweredLogon() {
            return answersLogon;
        }

        @Override
        public void sendReport(long streamId, Reader report) {}

        @Override
        public void send(TraderMessage message) {
            messages.add(message);
        }

        @Override
        public void close(TraderMessage.Closed closed) {}

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public void pauseReads(boolean paused) {}
    }
}
