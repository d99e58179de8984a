package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.platform.Address;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.exchange.TradingFloor.Raw;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway that is heard by all, but short of processor time. */
class SlowGatewayTest {
    private static final TraderOptions PROTECTED = TraderOptions.DEFAULT.withCancelOnDisconnect();

    private final TradingFloor floor = new TradingFloor();

    @Test
    void itsTradersMoveOnceAndKeepTheirOrders() {
        List<Seat> seats = IntStream.range(0, 20)
                .mapToObj(at -> floor.logOn(FIRST_ACCOUNT + at, PROTECTED, WATCHED, OTHER))
                .toList();
        seats.forEach(this::rest);

        floor.gatewayHost.setProcessorPercent(20);
        floor.world.runFor(10 * World.SECONDS);

        assertThat(floor.readings().values().toString()).contains("trade=0");
        assertThat(seats).allSatisfy(seat -> assertThat(seat.disconnects).hasSizeLessThan(2));
        assertThat(seats)
                .anySatisfy(seat ->
                        assertThat(seat.disconnects).singleElement().asString().contains("is slow"));
        for (Seat seat : seats) {
            assertThat(floor.orders(seat.session.account())).hasSize(1);
        }
    }

    @Test
    void oneWhoKnowsNoOtherGatewayIsLeftAloneOnceBack() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, PROTECTED, WATCHED);
        rest(alice);

        floor.gatewayHost.setProcessorPercent(20);
        floor.world.runFor(10 * World.SECONDS);

        assertThat(alice.disconnects).hasSize(1);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(1);
    }

    @Test
    void oneWhoNeverComesBackLosesItsProtectedOrders() {
        rest(floor.logOn(FIRST_ACCOUNT, WATCHED));
        floor.world.runFor(100 * World.MILLIS);
        Raw raw = floor.connect(SimKeys.of(Scope.TRADE, "" + FIRST_ACCOUNT));
        raw.send(new TraderMessage.Logon(1, TraderMessage.Logon.token(7, 1), true, false, 0, 0, true, 60_000));

        floor.gatewayHost.setProcessorPercent(20);
        floor.world.runFor(4 * World.SECONDS);
        assertThat(raw.messages).last().isInstanceOf(TraderMessage.Closed.class);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(1);
        floor.world.runFor(3 * World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @Test
    void nobodyMovesWhenEveryGatewayIsShort() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, WATCHED);

        floor.gatewayHost.setProcessorPercent(20);
        floor.exchange.gateways().forEach(other -> other.setProcessorPercent(45));
        floor.world.runFor(5 * World.SECONDS);

        assertThat(alice.disconnects).isEmpty();
    }

    @Test
    void watchersThatWereSentAwayCostNoLaterTraderItsOrders() {
        sendAway(Scope.WATCH, FIRST_ACCOUNT + 1);
        floor.world.runFor(6 * World.SECONDS);

        Seat alice = floor.logOn(FIRST_ACCOUNT, PROTECTED, WATCHED);
        rest(alice);
        floor.world.runFor(8 * World.SECONDS);

        assertThat(alice.disconnects).isEmpty();
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(1);
    }

    @Test
    void aWatcherThatIsSentAwayLeavesTheTraderWithItsTokenAlone() {
        Raw trader = logOn(Scope.TRADE, FIRST_ACCOUNT, OTHER);
        sendAway(Scope.WATCH, FIRST_ACCOUNT);
        floor.world.runFor(6 * World.SECONDS);

        Request order = TradingFloor.request(true, GTC);
        order.account = FIRST_ACCOUNT;
        order.number = 1;
        Writer frame = new Writer().u8(TraderMessage.REQUESTS);
        order.write(frame);
        trader.link().send(frame.view());
        floor.world.runFor(World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(1);
    }

    /** The first connection's logout, which is still to come, would end the second without a word. */
    @Test
    void theTokenOfATraderThatWasSentAwayGetsInNoMore() {
        sendAway(Scope.TRADE, FIRST_ACCOUNT);

        assertThat(logOn(Scope.TRADE, FIRST_ACCOUNT, WATCHED).messages)
                .singleElement()
                .extracting("cause")
                .isEqualTo(CloseCause.SUPERSEDED);
    }

    private void sendAway(Scope scope, int account) {
        Raw raw = logOn(scope, account, WATCHED);
        floor.gatewayHost.setProcessorPercent(20);
        floor.await("it is sent away", () -> raw.messages.toString().contains("is slow"));
        floor.gatewayHost.setProcessorPercent(100);
    }

    /** Always with the same token. */
    private Raw logOn(Scope scope, int account, Address gateway) {
        Raw raw = floor.connect(SimKeys.of(scope, "" + account), gateway);
        raw.send(new TraderMessage.Logon(1, TraderMessage.Logon.token(7, 1), true, false, 0, 0, false, 60_000));
        floor.await("the logon is answered", () -> !raw.messages.isEmpty());
        return raw;
    }

    private void rest(Seat seat) {
        seat.order(1, true, GTC);
        floor.await("the order rests", () -> seat.answers.size() == 1);
    }
}
