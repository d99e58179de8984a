package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BrokerListener;
import io.kestrel.client.BrokerOptions;
import io.kestrel.client.BrokerSession;
import io.kestrel.client.TraderOptions;
import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.BrokerCursor;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers on the production client, gateways and replicas. */
class BrokerSessionsTest {
    private static final int LAST_ACCOUNT = FIRST_ACCOUNT + TradingFloor.ACCOUNTS - 1;
    private static final Key KEY = SimKeys.of(Scope.BROKER, FIRST_ACCOUNT + "-" + LAST_ACCOUNT);
    private static final BrokerOptions PATIENT =
            BrokerOptions.DEFAULT.withTrading(TraderOptions.DEFAULT.withoutDeadline());
    private static final long AMPLE = 1L << 30;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("broker.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRequestAndReportComesOnceThroughFaults(long seed) {
        TradingFloor floor = new TradingFloor(1 + (int) (seed % 2), AMPLE, AMPLE, seed);
        World world = floor.world;
        List<Desk> desks = List.of(
                ready(floor, PATIENT.withAccounts(FIRST_ACCOUNT, 500)),
                ready(floor, PATIENT.withAccounts(501, LAST_ACCOUNT)));
        for (int fault = 0; fault < 10; fault++) {
            trade(world, desks, world.spread(1, 20));
            Runnable undo = strike(floor);
            trade(world, desks, world.spread(1, 40));
            world.runFor(world.spread(World.MILLIS, 4 * World.SECONDS));
            undo.run();
            floor.await("a broker is back", () -> desks.stream().anyMatch(desk -> desk.session.isLoggedOn()));
        }
        for (Desk desk : desks) {
            desk.awaitAnswers();
        }
        floor.exchange.awaitOutput();
        for (Desk desk : desks) {
            floor.await(
                    "every report has come", () -> desk.numbers().lastReports().equals(desk.each(desk::lastReport)));
            assertThat(desk.answers)
                    .hasSize(desk.sent)
                    .allSatisfy((name, outcome) -> assertThat(outcome).isEqualTo(Outcome.ACCEPTED));
            assertThat(desk.numbers().lastRequests()).isEqualTo(desk.each(desk.session::lastRequest));
            assertThat(desk.count(Report.Kind.ACCEPTED)).isEqualTo(desk.sent);
            assertThat(desk.count(Report.Kind.FILL)).isPositive();
            assertThat(desk.losses).isZero();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBusyAccountThatFoundNoRoomTradesOnceThereIsSome(long seed) {
        TradingFloor floor = new TradingFloor(1, AMPLE, AMPLE, seed);
        floor.fillResendWindows();
        List<Outcome> outcomes = new ArrayList<>();
        BrokerSession session = floor.loop().openBroker(List.of(WATCHED, OTHER), KEY, PATIENT, new BrokerListener() {
            @Override
            public void onAnswer(Report answer) {
                outcomes.add(answer.outcome);
            }
        });
        floor.await("the broker is ready", session::isReady);
        int sent = 0;
        for (int afterRefusal = 0, afterRoom = 0; afterRoom < 100; ) {
            Request order = TradingFloor.request(true, TimeInForce.GTC);
            order.account = FIRST_ACCOUNT;
            order.quantity = ++sent;
            assertThat(session.send(order)).isPositive();
            afterRefusal += outcomes.isEmpty() ? 0 : 1;
            afterRoom += afterRefusal > 50 && floor.exchange.operator().isIdle() ? 1 : 0;
            if (afterRefusal == 50) {
                floor.exchange.operator().change(1, new OmsChange.SetCapacity(Capacity.RESEND_WINDOWS, 0, false));
            }
            if (seed % 2 == 0 && afterRefusal == 50 + seed) {
                (seed % 4 == 0 ? floor.gatewayHost : floor.exchange.gateways().get(0)).crash();
            }
            floor.world.runFor(World.MILLIS / 10);
        }
        floor.await("every request is answered", () -> session.unanswered() == 0);

        assertThat(outcomes).hasSize(sent).containsOnly(Outcome.OVERLOADED, Outcome.ACCEPTED);
        assertThat(floor.orders(FIRST_ACCOUNT))
                .map(order -> (int) order.open())
                .isEqualTo(IntStream.rangeClosed(1, sent)
                        .filter(lots -> outcomes.get(lots - 1) == Outcome.ACCEPTED)
                        .boxed()
                        .toList());
    }

    @Test
    void aCursorBeforeTheStreamsStartIsMalformedAndOustsNobody() {
        TradingFloor floor = new TradingFloor();
        Desk first = ready(floor, PATIENT);
        long epoch = first.session.cursor().marks().get(0).epoch();
        BrokerCursor negative = new BrokerCursor(List.of(new BrokerCursor.Mark(1, epoch, -1)));

        TradingFloor.Raw second = floor.connect(KEY);
        second.send(new TraderMessage.BrokerLogon(1, 1L << 40 | 1, true, 5_000, 0, false, 0, 0, true, negative));
        floor.world.runFor(World.SECONDS);

        assertThat(second.messages).singleElement().extracting("cause").isEqualTo(CloseCause.MALFORMED);
        assertThat(first.session.isLoggedOn()).isTrue();
    }

    @Test
    void aLaterRunGetsExactlyTheReportsAfterItsCursorAndGoesOnWithEachAccountsNumber() {
        TradingFloor floor = new TradingFloor(2, AMPLE);
        Desk earlier = ready(floor, PATIENT);
        trade(floor.world, List.of(earlier), 30);
        earlier.awaitAnswers();
        floor.world.runFor(World.SECONDS);

        int kept = earlier.reports.size() / 3;
        Desk later = ready(floor, PATIENT.withResumeAfter(BrokerCursor.parse(earlier.cursors.get(kept - 1))));
        floor.world.runFor(World.SECONDS);
        assertThat(earlier.end).isEqualTo(CloseCause.SUPERSEDED);
        assertThat(later.reports)
                .containsExactlyInAnyOrderElementsOf(earlier.reports.subList(kept, earlier.reports.size()));
        assertThat(later.each(later.session::lastRequest)).isEqualTo(earlier.each(earlier.session::lastRequest));

        Desk whole = ready(floor, PATIENT.withResumeAfter(BrokerCursor.START));
        floor.await("all have come again", () -> whole.reports.size() == earlier.reports.size());
    }

    @Test
    void aBrokerThatWasOustedWhileAwayDoesNotComeBack() {
        TradingFloor floor = new TradingFloor();
        Desk away = new Desk(floor, KEY, PATIENT, WATCHED);
        floor.await("it is ready", away.session::isReady);
        floor.gatewayHost.crash();
        Desk successor = ready(floor, PATIENT.withAccounts(200, 300));
        away.order(150, true);
        floor.gatewayHost.start();

        assertThat(away.awaitEnd()).isEqualTo(CloseCause.SUPERSEDED);
        assertThat(successor.end).isNull();
        assertThat(floor.orders(150)).isEmpty();
    }

    @Test
    void itsAccountsAreClosedToTradersUntilItsKeyIsRevoked() {
        TradingFloor floor = new TradingFloor();
        TradingFloor.Seat before = floor.logOn(FIRST_ACCOUNT, WATCHED);
        before.order(2, true, TimeInForce.GTC);
        floor.await("they rest", () -> before.answers.size() == 2);

        Desk desk = ready(floor, PATIENT);
        assertThat(desk.order(FIRST_ACCOUNT, true)).isEqualTo(3);
        desk.awaitAnswers();
        TradingFloor.Seat during = floor.open(FIRST_ACCOUNT, TraderOptions.DEFAULT, OTHER);
        floor.await(
                "both traders are out",
                () -> before.end == CloseCause.SUPERSEDED && during.end == CloseCause.SUPERSEDED);

        floor.change(1, new OmsChange.Revoke(KEY.identity()));
        assertThat(desk.awaitEnd()).isEqualTo(CloseCause.REVOKED_KEY);
        assertThat(new Desk(floor, KEY, PATIENT, WATCHED).awaitEnd()).isEqualTo(CloseCause.REVOKED_KEY);
        assertThat(floor.logOn(FIRST_ACCOUNT, WATCHED).session.nextRequest()).isEqualTo(4);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(3);
    }

    @Test
    void aLogonForOneGroupsAccountClosesTheKeysAccountsInEveryGroup() {
        TradingFloor floor = new TradingFloor(2, AMPLE);
        TradingFloor.Seat before = floor.logOn(FIRST_ACCOUNT, WATCHED);

        Desk desk = ready(floor, PATIENT.withAccounts(FIRST_ACCOUNT + 1, FIRST_ACCOUNT + 1));
        TradingFloor.Seat during = floor.open(FIRST_ACCOUNT + 2, TraderOptions.DEFAULT, OTHER);
        desk.order(FIRST_ACCOUNT + 1, true);
        floor.world.runFor(World.SECONDS);

        assertThat(before.end).isEqualTo(CloseCause.SUPERSEDED);
        assertThat(during.end).isEqualTo(CloseCause.SUPERSEDED);
        assertThat(desk.answers.values()).containsExactly(Outcome.ACCEPTED);
    }

    @Test
    void aSessionForOneGroupsAccountGoesOnWithoutTheKeysOtherGroup() {
        TradingFloor floor = new TradingFloor(2, AMPLE);
        Desk desk = ready(floor, PATIENT.withAccounts(FIRST_ACCOUNT + 1, FIRST_ACCOUNT + 1));
        floor.exchange.group("oms-1").hosts().forEach(SimHost::crash);
        floor.world.runFor(30 * World.SECONDS);

        List<OmsReply> replies = new ArrayList<>();
        desk.order(FIRST_ACCOUNT + 1, true);
        desk.session.query(new OmsCall.GetNumbers(FIRST_ACCOUNT + 1, FIRST_ACCOUNT + 1), replies::add);
        desk.session.query(new OmsCall.GetInstruments(0), replies::add);
        floor.world.runFor(2 * World.SECONDS);

        assertThat(desk.answers.values()).containsExactly(Outcome.ACCEPTED);
        assertThat(replies).hasExactlyElementsOfTypes(OmsReply.Numbers.class, OmsReply.Instruments.class);

        Desk another = new Desk(floor, KEY, PATIENT.withAccounts(FIRST_ACCOUNT + 3, FIRST_ACCOUNT + 3), WATCHED);
        floor.world.runFor(5 * World.SECONDS);
        assertThat(another.session.isReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakeOverThatAnotherGroupHasMissedHoldsOnceThatIsBack(boolean newGateway) {
        TradingFloor floor = new TradingFloor(2, AMPLE);
        BrokerOptions options = PATIENT.withAccounts(FIRST_ACCOUNT + 1, FIRST_ACCOUNT + 1);
        Desk earlier = new Desk(floor, KEY, options, OTHER);
        floor.await("it is ready", earlier.session::isReady);
        BrokerCursor cursor = earlier.session.cursor();
        earlier.order(FIRST_ACCOUNT + 1, true);
        floor.world.runFor(World.SECONDS);
        floor.exchange.group("oms-1").hosts().forEach(SimHost::crash);
        if (newGateway) {
            floor.gatewayHost.crash();
            floor.gatewayHost.start();
        }

        Desk later = new Desk(floor, KEY, options.withResumeAfter(cursor), WATCHED);
        floor.await("it is ready", later.session::isReady);
        assertThat(earlier.awaitEnd()).isEqualTo(CloseCause.SUPERSEDED);
        floor.exchange.group("oms-1").hosts().forEach(SimHost::start);
        floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
        floor.gatewayHost.crash();
        floor.gatewayHost.start();
        later.order(FIRST_ACCOUNT + 1, true);
        later.awaitAnswers();

        assertThat(later.count(Report.Kind.ACCEPTED)).isEqualTo(2);
        assertThat(later.end).isNull();
        TradingFloor.Seat trader = floor.open(FIRST_ACCOUNT, TraderOptions.DEFAULT, OTHER);
        floor.await("a trader is still shut out", () -> trader.end == CloseCause.SUPERSEDED);
    }

    @Test
    void aKeysFirstLogonWaitsForEveryGroupHoweverOftenItIsTried() {
        TradingFloor floor = new TradingFloor(2, AMPLE);
        // It teaches the gateway where the accounts are.
        Key other = SimKeys.of(Scope.BROKER, FIRST_ACCOUNT + "-" + (FIRST_ACCOUNT + 2));
        floor.await("it is ready", new Desk(floor, other, PATIENT, WATCHED).session::isReady);
        floor.exchange.group("oms-1").hosts().forEach(SimHost::crash);

        Key key = SimKeys.of(Scope.BROKER, FIRST_ACCOUNT + "-" + (FIRST_ACCOUNT + 1));
        Desk desk = new Desk(floor, key, PATIENT.withAccounts(FIRST_ACCOUNT + 1, FIRST_ACCOUNT + 1), WATCHED);
        floor.world.runFor(8 * World.SECONDS);
        assertThat(desk.session.isReady()).isFalse();

        floor.exchange.group("oms-1").hosts().forEach(SimHost::start);
        floor.await("it is ready", desk.session::isReady);
    }

    @Test
    void trimmedReportsAndACursorOfAnotherEpochAreCalledLost() {
        TradingFloor floor = new TradingFloor(1, 4 << 10);
        Desk earlier = ready(floor, PATIENT);
        BrokerCursor old = earlier.session.cursor();
        trade(floor.world, List.of(earlier), 600);
        earlier.awaitAnswers();
        floor.world.runFor(5 * World.SECONDS);
        long endId = earlier.session.cursor().marks().get(0).streamId();

        for (BrokerCursor cursor : List.of(old, BrokerCursor.parse("1.5." + endId))) {
            Desk later = ready(floor, PATIENT.withResumeAfter(cursor));
            later.order(FIRST_ACCOUNT, true);
            later.awaitAnswers();
            assertThat(later.losses).isOne();
            assertThat(later.answers.values()).containsExactly(Outcome.ACCEPTED);
        }
        BrokerOptions ahead = PATIENT.withResumeAfter(BrokerCursor.parse("1.0." + 2 * endId));
        assertThat(new Desk(floor, KEY, ahead, WATCHED).awaitEnd()).isEqualTo(CloseCause.AHEAD);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "revocation", "time", "disk"})
    void aBrokerPushesOutNoReportsUnlessTheyAreOldOrADiskIsShort(String cause) {
        TradingFloor floor = new TradingFloor(1, 64 << 10);
        Desk busy = ready(floor, PATIENT.withAccounts(200, 300));
        trade(floor.world, List.of(busy), 600);
        busy.awaitAnswers();
        floor.world.runFor(2 * World.SECONDS);
        Group group = floor.exchange.group("oms-1");
        SimHost leader = floor.exchange.awaitLeader(group).host();
        if (cause.equals("disk")) {
            group.hosts().stream()
                    .filter(host -> !host.equals(leader))
                    .limit(1)
                    .forEach(host -> host.disk().setNearlyFull(true));
        } else if (cause.equals("revocation")) {
            floor.change(1, new OmsChange.Revoke(KEY.identity()));
        } else if (cause.equals("time")) {
            floor.world.hosts().forEach(SimHost::pause);
            floor.world.runFor(900 * World.SECONDS);
            floor.world.hosts().forEach(SimHost::resume);
        }
        floor.world.runFor(5 * World.SECONDS);

        Desk other = new Desk(
                floor,
                SimKeys.of(Scope.BROKER, "400-400"),
                PATIENT.withResumeAfter(BrokerCursor.START),
                WATCHED,
                OTHER);
        floor.await("it is ready", other.session::isReady);
        floor.world.runFor(World.SECONDS);
        assertThat(other.losses).isEqualTo(cause.equals("time") || cause.equals("disk") ? 1 : 0);
    }

    @Test
    void norDoItsFillsInAGroupWithoutBrokers() {
        TradingFloor floor = new TradingFloor(2, 32 << 10);
        TradingFloor.Seat maker = floor.logOn(FIRST_ACCOUNT, WATCHED);
        Request large = TradingFloor.request(false, TimeInForce.GTC);
        large.quantity = 1_000_000;
        maker.session.send(large);
        floor.await("it rests", () -> maker.answers.size() == 1);
        Desk taker = new Desk(floor, SimKeys.of(Scope.BROKER, "200-200"), PATIENT, WATCHED);
        floor.await("it is ready", taker.session::isReady);
        IntStream.range(0, 5_000).forEach(order -> taker.order(200, true));
        taker.awaitAnswers();
        floor.world.runFor(3 * World.SECONDS);

        Desk other = new Desk(
                floor, SimKeys.of(Scope.BROKER, "401-401"), PATIENT.withResumeAfter(BrokerCursor.START), WATCHED);
        floor.await("it is ready", other.session::isReady);
        floor.world.runFor(World.SECONDS);
        assertThat(other.losses).isZero();
    }

    @Test
    void aRangeMustExistAndHaveFewSessions() {
        TradingFloor floor = new TradingFloor();
        Key beyond = SimKeys.of(Scope.BROKER, FIRST_ACCOUNT + "-" + (LAST_ACCOUNT + 1));
        assertThat(new Desk(floor, beyond, PATIENT, WATCHED).awaitEnd()).isEqualTo(CloseCause.UNKNOWN_ACCOUNT);

        IntStream.range(200, 216).forEach(account -> ready(floor, PATIENT.withAccounts(account, account)));
        assertThat(new Desk(floor, KEY, PATIENT.withAccounts(300, 300), WATCHED).awaitEnd())
                .isEqualTo(CloseCause.NOT_ALLOWED);
        ready(floor, PATIENT);
    }

    @Test
    void aKeyReachesNoAccountBeyondItsRange() {
        TradingFloor floor = new TradingFloor();
        Key key = SimKeys.of(Scope.BROKER, "200-300");
        assertThat(endOf(logOn(floor, key, 200, 301))).isEqualTo(CloseCause.NOT_ALLOWED);
        assertThat(endOf(logOn(floor, SimKeys.of(Scope.TRADE, "200-300"), 0, 0)))
                .isEqualTo(CloseCause.NOT_ALLOWED);

        TradingFloor.Raw raw = logOn(floor, key, 0, 0);
        raw.send(new TraderMessage.Query(1, new OmsCall.GetBalances(300, -1, 301)));
        raw.send(new TraderMessage.Query(2, new OmsCall.GetNumbers(300, 301)));
        raw.send(new TraderMessage.Query(3, new OmsCall.GetOpenOrders(199, 0)));
        raw.link().send(requests(301, 1));
        floor.world.runFor(World.SECONDS);
        assertThat(raw.messages.subList(1, 4))
                .allMatch(message -> ((TraderMessage.Reply) message).reply() instanceof OmsReply.Failed);
        assertThat(endOf(raw)).isEqualTo(CloseCause.NOT_ALLOWED);
        assertThat(floor.orders(301)).isEmpty();
    }

    @Test
    void aBrokerThatStopsReadingLosesNothingAndHoldsLittleMemory() {
        TradingFloor floor = new TradingFloor();
        floor.world.network().setSocketBufferBytes(16 << 10);
        Desk earlier = ready(floor, PATIENT);
        // Their reports are more than the 4 MiB that a connection may leave unread.
        for (int round = 0; round < 100; round++) {
            IntStream.rangeClosed(FIRST_ACCOUNT, LAST_ACCOUNT)
                    .forEach(account -> earlier.order(account, account % 2 == 0));
            earlier.awaitAnswers();
        }
        floor.world.runFor(World.SECONDS);

        Desk later = new Desk(floor, KEY, PATIENT.withResumeAfter(BrokerCursor.START), WATCHED);
        floor.world.runUntil(later.session::isLoggedOn, World.SECONDS);
        floor.desk.pause();
        floor.world.runFor(World.SECONDS);
        assertThat(floor.world.network().linksOf(floor.gatewayHost).stream()
                        .mapToLong(SimLink::queuedBytes)
                        .max()
                        .orElseThrow())
                .isBetween(4L << 20, (4L << 20) + 1_000);
        floor.desk.resume();
        floor.await("it has caught up", () -> later.reports.equals(earlier.reports));
    }

    private static Runnable strike(TradingFloor floor) {
        World world = floor.world;
        Group group = world.pick(floor.exchange.groups().stream()
                .filter(any -> !any.name().startsWith("bus"))
                .toList());
        SimHost host = switch (world.random().nextInt(5)) {
            case 0 -> floor.gatewayHost;
            case 1 -> floor.exchange.gateways().get(0);
            case 2 -> world.pick(group.hosts());
            default -> floor.exchange.awaitLeader(group).host();
        };
        switch (world.random().nextInt(4)) {
            case 0 -> host.pause();
            case 1 -> world.network().cut(List.of(host), world.hosts());
            default -> host.crash();
        }
        return () -> {
            world.network().mendAll();
            host.resume();
            host.start();
        };
    }

    /** Half of the orders are of one account, which so has more unanswered than its resend window holds. */
    private static void trade(World world, List<Desk> desks, long millis) {
        for (long left = millis; left > 0; left--) {
            for (Desk desk : desks) {
                AccountRange range = desk.session.accounts();
                for (int i = 0; i < 10; i++) {
                    desk.order(
                            range.first()
                                    + (world.chance(0.5) ? 0 : world.random().nextInt(range.size())),
                            world.chance(0.5));
                }
            }
            world.runFor(World.MILLIS);
        }
    }

    @Test
    void aSlowLogonDoesNotExpireAFirstOrderThatComesLater() {
        TradingFloor floor = new TradingFloor();
        floor.world.runFor(World.SECONDS);
        SimReplica leader = floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
        List<SimHost> members = floor.exchange.group("oms-1").hosts();
        members.forEach(host -> host.disk().setStuck(true));
        Desk desk = new Desk(
                floor, KEY, BrokerOptions.DEFAULT.withTrading(TraderOptions.DEFAULT.withDeadlineMs(100)), WATCHED);
        floor.world.runFor(250 * World.MILLIS);
        members.forEach(host -> host.disk().setStuck(false));
        floor.await("the broker is ready", desk.session::isReady);
        floor.world.runFor(World.SECONDS);

        desk.order(FIRST_ACCOUNT, true);
        desk.awaitAnswers();

        assertThat(leader.hasRole("leader")).isTrue();
        assertThat(desk.answers.values()).containsExactly(Outcome.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 60_000})
    void anIdleBrokersDeadlineKeepsItsLengthAfterTheClocksHaveStepped(long stepMs) {
        assertThat(isLateAfterAStep(stepMs, 3_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100, 200, 300, 400, 500, 700, 900})
    void soDoesOneThatIsSentRightAfterAStepBack(long laterMs) {
        assertThat(isLateAfterAStep(-60_000, laterMs)).isTrue();
    }

    /** Whether an order is cancelled that has 1 s to live, and waits 3 s for matching. */
    private static boolean isLateAfterAStep(long stepMs, long laterMs) {
        TradingFloor floor = new TradingFloor();
        Desk desk = new Desk(
                floor, KEY, BrokerOptions.DEFAULT.withTrading(TraderOptions.DEFAULT.withDeadlineMs(1_000)), WATCHED);
        floor.await("the broker is ready", desk.session::isReady);
        List<SimHost> matching = floor.exchange.group("matching-1").hosts();
        floor.world.runFor(World.SECONDS);
        floor.exchange.group("oms-1").hosts().forEach(host -> host.jumpWallClock(stepMs));
        matching.forEach(host -> host.jumpWallClock(stepMs));
        floor.world.runFor(laterMs * World.MILLIS);

        matching.forEach(SimHost::pause);
        desk.order(FIRST_ACCOUNT, true);
        floor.world.runFor(3 * World.SECONDS);
        matching.forEach(SimHost::resume);
        desk.awaitAnswers();
        floor.world.runFor(2 * World.SECONDS);

        assertThat(desk.answers.values()).containsExactly(Outcome.ACCEPTED);
        return desk.count(Report.Kind.CANCELLED) == 1;
    }

    private static Desk ready(TradingFloor floor, BrokerOptions options) {
        Desk desk = new Desk(floor, KEY, options, WATCHED, OTHER);
        floor.await("the broker is ready", desk.session::isReady);
        return desk;
    }

    private static TradingFloor.Raw logOn(TradingFloor floor, Key key, int first, int last) {
        TradingFloor.Raw raw = floor.connect(key);
        raw.send(new TraderMessage.BrokerLogon(1, 1, true, 10_000, 0, false, first, last, false, BrokerCursor.START));
        floor.await("the logon is answered", () -> !raw.messages.isEmpty());
        return raw;
    }

    private static CloseCause endOf(TradingFloor.Raw raw) {
        return ((TraderMessage.Closed) raw.messages.get(raw.messages.size() - 1)).cause();
    }

    private static DirectBuffer requests(int account, long number) {
        Request request = TradingFloor.request(true, TimeInForce.GTC);
        request.account = account;
        request.number = number;
        Writer frame = new Writer().u8(TraderMessage.REQUESTS);
        request.write(frame);
        return frame.view();
    }

    /** A broker's session and all that it has heard. It checks that each account's reports count on without a gap. */
    private static final class Desk implements BrokerListener {
        final BrokerSession session;
        final List<String> reports = new ArrayList<>();
        final List<String> cursors = new ArrayList<>();
        final Map<String, Outcome> answers = new HashMap<>();
        int sent;
        int losses;

        @Nullable
        CloseCause end;

        private final TradingFloor floor;
        private final boolean resumes;
        private final Map<Integer, Long> lastReports = new HashMap<>();

        @SuppressWarnings("NullAway") // Callbacks come later.
        Desk(TradingFloor floor, Key key, BrokerOptions options, Address... gateways) {
            this.floor = floor;
            resumes = options.resumeAfter().isPresent();
            session = floor.loop().openBroker(List.of(gateways), key, options, this);
        }

        long order(int account, boolean buy) {
            Request request = TradingFloor.request(buy, TimeInForce.GTC);
            request.account = account;
            sent++;
            long number = session.send(request);
            assertThat(number).as("the session has ended as %s", end).isPositive();
            return number;
        }

        void awaitAnswers() {
            floor.await("every request is answered", () -> session.unanswered() == 0);
        }

        CloseCause awaitEnd() {
            floor.await("the session ends", () -> end != null);
            return requireNonNull(end);
        }

        OmsReply.Numbers numbers() {
            List<OmsReply> replies = new ArrayList<>();
            session.query(
                    new OmsCall.GetNumbers(
                            session.accounts().first(), session.accounts().last()),
                    replies::add);
            floor.await("the numbers are read", () -> !replies.isEmpty());
            return (OmsReply.Numbers) replies.get(0);
        }

        List<Long> each(IntToLongFunction number) {
            return IntStream.rangeClosed(
                            session.accounts().first(), session.accounts().last())
                    .mapToLong(number)
                    .boxed()
                    .toList();
        }

        long lastReport(int account) {
            return lastReports.getOrDefault(account, 0L);
        }

        long count(Report.Kind kind) {
            return reports.stream()
                    .filter(report -> report.startsWith(kind.name().toLowerCase(Locale.ROOT)))
                    .count();
        }

        @Override
        public void onReport(Report report) {
            if (lastReports.containsKey(report.account) || (!resumes && report.request == 1)) {
                assertThat(report.number).isEqualTo(lastReport(report.account) + 1);
            }
            lastReports.put(report.account, report.number);
            reports.add(report.toString());
            cursors.add(session.cursor().toString());
        }

        @Override
        public void onAnswer(Report answer) {
            assertThat(answers.put(answer.account + "/" + answer.request, answer.outcome))
                    .isNull();
        }

        @Override
        public void onReportsLost(int omsGroup) {
            losses++;
        }

        @Override
        public void onEnded(CloseCause cause, String detail) {
            end = cause;
        }
    }
}
