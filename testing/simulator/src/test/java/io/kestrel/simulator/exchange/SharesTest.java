package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.simulator.exchange.TradingFloor.Raw;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.greedy.Greed;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No one key can stop the venue, take more than its share of it, or keep what was revoked. */
class SharesTest {
    private static final int GREEDY = TradingFloor.FIRST_ACCOUNT;
    private static final int BYSTANDER = GREEDY + 1;
    private static final Key KEY = SimKeys.of(Scope.TRADE, "" + GREEDY);
    private static final TraderMessage LOGON =
            new TraderMessage.Logon(1, TraderMessage.Logon.token(7, 1), true, false, 0, 0, false, 60_000);

    @ParameterizedTest
    @EnumSource
    void aBystanderIsServedBesideAGreedyClientAndThroughFailovers(Greed greed) {
        TradingFloor floor = new TradingFloor();
        Seat bystander = floor.logOn(BYSTANDER, WATCHED);
        Greedy greedy = new Greedy(floor.exchange, greed, GREEDY, 32);

        for (String group : List.of("oms-1", "bus-1")) {
            for (int i = 0; i < 10; i++) {
                floor.world.runFor(30 * World.MILLIS);
                int answered = bystander.answers.size();
                List<Object> replies = new ArrayList<>();
                bystander.order(1, true, IOC);
                bystander.session.query(OmsCall.GetBalances.of(BYSTANDER), replies::add);
                floor.exchange.operator().callOms(1, new OmsCall.GetVenue(), OmsReply.Venue.class, replies::add);
                floor.world.runFor(100 * World.MILLIS);

                assertThat(bystander.answers).hasSize(answered + 1);
                assertThat(replies).hasSize(2);
            }
            var leader = floor.exchange.awaitLeader(floor.exchange.group(group)).host();
            leader.crash();
            leader.start();
            floor.world.runFor(World.SECONDS);
        }

        assertThat(greedy.client().sentFrames() + greedy.client().closedLinks()).isGreaterThan(100);
        assertThat(bystander.answers).containsOnly(Outcome.ACCEPTED);
        assertThat(bystander.disconnects).isEmpty();
        assertThat(statusOf(floor.exchange, "bus-1").inputs()).hasSizeLessThan(20);
        assertThat(statusOf(floor.exchange, "bus-1").outputs()).hasSizeLessThan(20);
        if (greed == Greed.PRYING) {
            assertThat(greedy.client().receivedFrames()).isZero();
        }
    }

    @Test
    void refusedRequestsAreReadAtAboutTwoThousandASecond() {
        TradingFloor floor = new TradingFloor();
        Greedy greedy = new Greedy(floor.exchange, Greed.REFUSALS, GREEDY, 20);
        floor.world.runFor(10 * World.SECONDS);
        greedy.leave();

        // It offered 40,000 a second.
        assertThat(venueOf(floor).lastReportId()).isBetween(10_000L, 30_000L);
    }

    @Test
    void aBookThatOutgrowsItsCapacityBesideADeadFollowerIsAnsweredAtThePaceOfRefusals() {
        TradingFloor floor = new TradingFloor();
        floor.change(1, new OmsChange.SetCapacity(Capacity.OPEN_ORDERS, 8_000, false));
        Seat bystander = floor.logOn(BYSTANDER, WATCHED);
        Seat greedy = floor.logOn(GREEDY, WATCHED);
        Group oms = floor.exchange.group("oms-1");
        SimHost follower = oms.others(floor.exchange.awaitLeader(oms)).get(0).host();

        greedy.order(20_000, true, GTC);
        follower.crash();
        floor.world.runFor(5 * World.SECONDS);
        bystander.order(1, true, GTC);
        floor.world.runFor(100 * World.MILLIS);
        assertThat(bystander.answers).containsExactly(Outcome.ACCEPTED);
        assertThat(greedy.answers.size()).isLessThan(greedy.sent);

        // Of 15,000 refusals, 5,000 go at once and the rest at 1,000 a second.
        floor.world.runFor(6 * World.SECONDS);
        assertThat(greedy.answers.size()).isEqualTo(greedy.sent);
        assertThat(Collections.frequency(greedy.answers, Outcome.ACCEPTED)).isEqualTo(5_000);
        assertThat(Collections.frequency(greedy.answers, Outcome.TOO_MANY_ORDERS))
                .isEqualTo(15_000);
        assertThat(greedy.disconnects).isEmpty();
    }

    /** If all disks get room together, a follower that sees it first may take over. */
    @ParameterizedTest
    @ValueSource(strings = {"the leader first", "together", "after a change of leader"})
    void refusalsTakeABoundedPartOfFullDisks(String roomReturns) {
        TradingFloor floor = new TradingFloor(1, 1L << 30, 128 << 20);
        Seat bystander = floor.logOn(BYSTANDER, WATCHED);
        List<SimHost> hosts = floor.exchange.group("oms-1").hosts();
        hosts.forEach(host -> host.disk().setNearlyFull(true));
        floor.world.runFor(World.SECONDS);
        Greedy greedy = new Greedy(floor.exchange, Greed.ORDERS, GREEDY, 20);

        floor.world.runFor(2 * World.SECONDS);
        bystander.order(1, true, IOC);
        floor.await("the bystander is refused", () -> bystander.answers.size() == 1);
        floor.world.runFor(15 * World.SECONDS);
        long reports = venueOf(floor).lastReportId();
        bystander.order(1, true, IOC);
        floor.world.runFor(3 * World.SECONDS);

        assertThat(venueOf(floor).lastReportId()).isEqualTo(reports).isLessThan(25_000);
        greedy.leave();
        SimHost leader =
                floor.exchange.awaitLeader(floor.exchange.group("oms-1")).host();
        if (roomReturns.equals("the leader first")) {
            leader.disk().setNearlyFull(false);
            floor.world.runFor(World.SECONDS);
        } else if (roomReturns.equals("after a change of leader")) {
            leader.crash();
            leader.start();
            floor.world.runFor(2 * World.SECONDS);
        }
        assertThat(bystander.answers).hasSize(1);
        hosts.forEach(host -> host.disk().setNearlyFull(false));
        floor.await("the bystander is served", () -> bystander.answers.size() == 2);
        assertThat(bystander.answers).containsExactly(Outcome.OVERLOADED, Outcome.ACCEPTED);
    }

    @Test
    void aBatchThatReachesANewLeaderBeforeItsFirstTurnGetsNoRoomOnFullDisks() {
        TradingFloor floor = new TradingFloor(1, 1L << 30, 128 << 20);
        Seat bystander = floor.logOn(BYSTANDER, WATCHED);
        Group group = floor.exchange.group("oms-1");
        group.hosts().forEach(host -> host.disk().setNearlyFull(true));
        floor.world.runFor(World.SECONDS);
        SimHost old = floor.exchange.awaitLeader(group).host();
        old.crash();
        old.start();
        bystander.order(1, true, IOC);

        for (int micros = 0; micros < 1_000_000 && group.leader().isEmpty(); micros++) {
            floor.world.runFor(World.MICROS);
        }
        SimHost heir = group.leader().orElseThrow().host();
        heir.spend(30 * World.MILLIS);
        floor.world.runFor(World.SECONDS / 2);

        assertThat(bystander.answers).isEmpty();
        group.hosts().forEach(host -> host.disk().setNearlyFull(false));
        floor.await("the bystander is answered", () -> bystander.answers.size() == 1);
    }

    @Test
    void whileFullDisksHoldRequestsBackOrdersGoOnlyWithTheirGateway() {
        TradingFloor floor = new TradingFloor(1, 1L << 30, 128 << 20);
        Seat bystander = floor.logOn(BYSTANDER, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);
        bystander.order(1, true, GTC);
        floor.await("the order rests", () -> bystander.answers.size() == 1);
        floor.exchange.group("oms-1").hosts().forEach(host -> host.disk().setNearlyFull(true));
        floor.world.runFor(World.SECONDS);
        List<String> events = new ArrayList<>();
        floor.world.trace().onEvent((host, event) -> events.add(event));
        Greedy greedy = new Greedy(floor.exchange, Greed.ORDERS, GREEDY, 20);
        floor.world.runFor(17 * World.SECONDS);
        floor.await(
                "the greedy trader, who is slowed, has used up the room for refusals",
                () -> events.stream().anyMatch(event -> event.contains("no room for more refusals")));
        greedy.leave();
        bystander.order(1, true, IOC);
        floor.world.runFor(7 * World.SECONDS);
        assertThat(bystander.answers).as("requests are held back").hasSize(1);
        assertThat(bystander.disconnects).isEmpty();
        assertThat(floor.orders(BYSTANDER)).hasSize(1);

        floor.gatewayHost.cutPower();
        floor.world.runFor(7 * World.SECONDS);
        assertThat(floor.orders(BYSTANDER)).isEmpty();
    }

    @Test
    void aFloodOfFundedOrdersLeavesAnAbsentTradersReportsAtWhicheverGatewayItComes() {
        TradingFloor floor = new TradingFloor(1, 8 << 20);
        Seat bystander = floor.logOn(BYSTANDER, WATCHED);
        bystander.order(1, true, IOC);
        floor.await("the order has ended", () -> bystander.reports.size() == 2);
        bystander.session.close();

        long answers = 0;
        for (Address gateway : List.of(WATCHED, OTHER, new Address("gateway-2", 1), WATCHED, OTHER)) {
            Seat greedy = floor.logOn(GREEDY, gateway);
            for (long endNs = floor.world.nowNs() + World.SECONDS; floor.world.nowNs() < endNs; ) {
                greedy.order(greedy.answers.size() + 2_000 - greedy.sent, true, IOC);
                floor.world.runFor(10 * World.MILLIS);
            }
            assertThat(greedy.answers).containsOnly(Outcome.ACCEPTED);
            answers += greedy.answers.size();
            greedy.session.close();
        }
        Raw returned = floor.connect(SimKeys.of(Scope.TRADE, "" + BYSTANDER));
        returned.send(new TraderMessage.Logon(1, TraderMessage.Logon.token(7, 1), true, true, 0, 0, false, 60_000));
        floor.world.runFor(World.SECONDS);

        assertThat(returned.reportNumbers).containsExactly(1L, 2L);
        // A burst of 50,000, and 10,000 a second, or up to twice that while it moves.
        assertThat(answers).isBetween(90_000L, 150_000L);
    }

    @Test
    void queriesYieldToOrdersAndOnlyToThem() {
        long besideOrders = bytesAnswered(1);

        // A reply counts 5 ns a byte, and a key has a tenth of the time.
        assertThat(besideOrders).isBetween(1_000_000L, 24_000_000L);
        assertThat(bytesAnswered(0)).isGreaterThan(2 * besideOrders);
    }

    @Test
    void aTraderWithManyHoldingsIsGivenNoEmptyPageOfBalances() {
        TradingFloor floor = new TradingFloor();
        for (int first = 1_000; first < 13_000; first += 1_000) {
            floor.change(
                    1,
                    new OmsChange.ListInstruments(IntStream.range(first, first + 1_000)
                            .mapToObj(id -> new Instrument(id, "X" + id, "1", "1", 1).withAssets(id, 999))
                            .toList()));
        }
        floor.change(
                1,
                new OmsChange.Transfer(
                        "many",
                        IntStream.range(10_000, 13_000)
                                .mapToObj(asset -> new OmsChange.Movement(BYSTANDER, asset, 1))
                                .toList()));
        Seat seat = floor.logOn(BYSTANDER, WATCHED);
        List<OmsReply> replies = new ArrayList<>();

        seat.session.query(new OmsCall.GetBalances(BYSTANDER, 1, BYSTANDER), replies::add);
        floor.await("the page has come", () -> !replies.isEmpty());

        assertThat(((OmsReply.Balances) replies.get(0)).balances().get(0).asset())
                .isEqualTo(10_000);
    }

    @Test
    void aPublisherThatNobodyConsumesFillsItsShareAndTradingGoesOn() {
        long budgetBytes = 256 << 10;
        Exchange exchange = new Exchange(new World(1), ExchangeSize.of(3, budgetBytes));
        exchange.open();
        Greedy greedy = new Greedy(exchange, Greed.PUBLISHING, GREEDY, 24);
        exchange.world().runFor(5 * World.SECONDS);
        exchange.trade(50);
        greedy.leave();

        assertThat(exchange.traders().pressureRefusals()).isZero();
        assertThat(statusOf(exchange, "bus-1").outputs().stream()
                        .filter(output -> BusCall.isGuestStream(output.name()))
                        .mapToLong(NodeStatus.Output::heldBytes)
                        .sum())
                .isBetween(budgetBytes / 16, budgetBytes / 8);
        exchange.drainAndAudit();
    }

    @Test
    void aSecondConnectionWithALiveTokenIsRefusedAndTheFirstGoesOn() {
        TradingFloor floor = new TradingFloor();
        Raw first = logOn(floor, floor.connect(KEY));
        Raw second = logOn(floor, floor.connect(KEY));

        assertThat(second.messages).singleElement().isInstanceOf(TraderMessage.Closed.class);
        first.send(new TraderMessage.Query(1, new OmsCall.GetInstruments(0)));
        floor.await("the first is answered", () -> first.messages.size() == 2);
        assertThat(first.messages.get(1)).isInstanceOf(TraderMessage.Reply.class);
    }

    @Test
    void aRevokedKeyHearsNothingMoreThoughItsConnectionsSharedAToken() {
        for (var secondGateway : List.of(WATCHED, OTHER)) {
            for (int closing = 0; closing < 2; closing++) {
                TradingFloor floor = new TradingFloor();
                rest(floor, 1);
                List<Raw> both =
                        List.of(logOn(floor, floor.connect(KEY)), logOn(floor, floor.connect(KEY, secondGateway)));
                both.get(closing).link().close();
                floor.world.runFor(100 * World.MILLIS);
                floor.change(1, new OmsChange.Revoke(KEY.identity()));
                Seat taker = floor.logOn(BYSTANDER, WATCHED);
                taker.order(1, false, IOC);
                floor.await("the order has filled", () -> taker.reports.size() == 2);
                floor.world.runFor(100 * World.MILLIS);

                assertThat(both.get(1 - closing).reportNumbers).isEmpty();
                assertThat(both.get(1 - closing).messages).last().isInstanceOf(TraderMessage.Closed.class);
            }
        }
    }

    /** The first connection's login is reported late, after a spell in which nobody had asked for the account's reports. */
    @Test
    void aLogonThatReusesATokenDoesNotTakeTheEarlierOnesAnswer() {
        TradingFloor floor = new TradingFloor();
        rest(floor, 100);
        Seat taker = floor.logOn(BYSTANDER, OTHER);
        Raw first = floor.connect(KEY);
        Raw second = floor.connect(KEY);
        floor.world.runFor(100 * World.MILLIS);
        boolean[] submitted = {false};
        floor.world
                .trace()
                .onSend((link, frame) -> submitted[0] |= link.local().equals(floor.gatewayHost)
                        && link.identity().scope() == Scope.NODE
                        && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Submit);
        first.send(LOGON);
        while (!submitted[0]) {
            floor.world.runFor(10 * World.MICROS);
        }
        floor.world.network().linksOf(floor.gatewayHost).stream()
                .filter(link -> link.identity().scope() == Scope.NODE)
                .forEach(link -> link.peer().stall(80 * World.MILLIS));

        for (Runnable step : List.<Runnable>of(
                () -> {},
                first.link()::close,
                () -> taker.order(10, false, IOC),
                () -> second.send(LOGON),
                () -> taker.order(10, false, IOC))) {
            step.run();
            floor.world.runFor(15 * World.MILLIS);
        }
        floor.await("the second is told", () -> !second.messages.isEmpty());

        assertThat(second.messages).singleElement().extracting("cause").isEqualTo(CloseCause.SUPERSEDED);
    }

    /** What the leader sends a greedy reader in a second. */
    private static long bytesAnswered(int ordersPerStep) {
        TradingFloor floor = new TradingFloor();
        Seat bystander = floor.logOn(BYSTANDER, WATCHED);
        new Greedy(floor.exchange, Greed.READER_QUERIES, GREEDY, 200);
        var leader = floor.exchange.awaitLeader(floor.exchange.group("oms-1")).host();
        long[] bytes = {0};
        floor.world.trace().onSend((link, frame) -> {
            bytes[0] += link.local().equals(leader) && link.identity().scope() == Scope.READ ? frame.capacity() : 0;
        });
        for (int i = 0; i < 100; i++) {
            bystander.order(ordersPerStep, true, IOC);
            floor.world.runFor(10 * World.MILLIS);
        }
        return bytes[0];
    }

    private static void rest(TradingFloor floor, int orders) {
        Seat maker = floor.logOn(GREEDY, WATCHED);
        maker.order(orders, true, GTC);
        floor.await("the orders rest", () -> maker.answers.size() == orders);
        maker.session.close();
    }

    private static Raw logOn(TradingFloor floor, Raw raw) {
        raw.send(LOGON);
        floor.await("the logon is answered", () -> !raw.messages.isEmpty());
        return raw;
    }

    private static NodeStatus statusOf(Exchange exchange, String group) {
        return exchange.awaitLeader(exchange.group(group)).status().orElseThrow();
    }

    private static OmsReply.Venue venueOf(TradingFloor floor) {
        List<OmsReply.Venue> venue = new ArrayList<>();
        floor.exchange.operator().callOms(1, new OmsCall.GetVenue(), OmsReply.Venue.class, venue::add);
        floor.await("the venue is read", () -> !venue.isEmpty());
        return venue.get(0);
    }
}
