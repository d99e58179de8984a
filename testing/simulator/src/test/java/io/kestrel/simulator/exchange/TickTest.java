package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.exchange.TradingFloor.Raw;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time that judges deadlines passes from leader to leader, and loses none. */
public class TickTest {
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    private final TradingFloor floor = new TradingFloor();
    private final World world = floor.world;
    private final Group group = floor.exchange.group("oms-1");
    private final List<SimHost> oms = group.hosts();
    private final List<SimHost> matching = floor.exchange.group("matching-1").hosts();

    /** For each confirmation, how far its time was beyond the true time. */
    private final List<Long> aheadMs = new ArrayList<>();

    public TickTest() {
        floor.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Submitted submitted) {
                aheadMs.add(submitted.timeMs() - link.local().trueEpochMillis());
            }
        });
    }

    @Test
    void leadersThatDieInQuickSuccessionLoseNoTimeAndGainLittle() {
        Seat alice = logOn(4_000);
        for (int failover = 0; failover < 12; failover++) {
            SimHost leader = floor.exchange.awaitLeader(group).host();
            leader.cutPower();
            alice.order(1, true, GTC);
            floor.await("it is answered", () -> alice.answers.size() == alice.sent);
            leader.start();
            floor.await("it is back", group::isLevel);
        }

        assertThatNoTimeWasLost();
        assertThat(gainedMs()).isLessThan(100);
        assertThat(restingOrders()).isEqualTo(12);
    }

    /** Only the first leader still has a tick, and it is behind the second's. */
    @Test
    public void aBoundOnAnEarlierLeadersTickIsNotGoneOnFrom() {
        Seat alice = logOn(4_000);
        rest(alice);
        SimHost first = floor.exchange.awaitLeader(group).host();
        List<SimHost> others = oms.stream().filter(host -> !host.equals(first)).toList();
        // Their only readings are slow ones, so whichever leads next gains more than the first leader's own tick has.
        others.forEach(SimHost::cutPower);
        others.forEach(other -> world.network().delay(other, first, 60 * MILLIS));
        others.forEach(SimHost::start);
        floor.await("they are back", group::isLevel);
        first.crash();
        rest(alice);
        assertThat(gainedMs()).isBetween(50L, 1_000L);

        others.forEach(SimHost::cutPower);
        oms.forEach(SimHost::start);
        rest(alice);

        assertThatNoTimeWasLost();
        assertThat(gainedMs()).isGreaterThan(DAY_MS);
    }

    @Test
    void itOutlastsACrashOfEveryMember() {
        Seat alice = logOn(4_000);
        rest(alice);

        oms.forEach(SimHost::crash);
        alice.order(1, true, GTC);
        oms.forEach(host -> host.jumpWallClock(DAY_MS));
        world.runFor(SECONDS);
        oms.forEach(SimHost::start);

        assertThat(answersOf(alice)).containsOnly(Outcome.ACCEPTED);
        assertThat(restingOrders()).isEqualTo(2);
        assertThatNoTimeWasLost();
    }

    /** By the wall clocks no time has passed. One order waits in order management, and one in the gateway. */
    @Test
    public void aRebootOfEveryMemberExpiresWhatWasOnItsWayAndNothingLater() {
        Seat alice = logOn(1_000);
        matching.forEach(SimHost::cutPower);
        alice.order(1, true, GTC);
        world.runFor(100 * MILLIS);
        oms.forEach(SimHost::cutPower);
        alice.order(1, true, GTC);
        world.runFor(1_500 * MILLIS);

        for (List<SimHost> hosts : List.of(oms, matching)) {
            hosts.forEach(host -> host.jumpWallClock(-1_600));
            hosts.forEach(SimHost::start);
        }

        assertThat(answersOf(alice)).containsExactlyInAnyOrder(Outcome.ACCEPTED, Outcome.EXPIRED);
        assertThat(restingOrders()).isZero();
        rest(alice);
        assertThat(restingOrders()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadlineInUnixTimeKeepsItsMoment(boolean afterALeap) {
        rest(logOn(1_000));
        if (afterALeap) {
            oms.forEach(SimHost::cutPower);
            oms.forEach(SimHost::start);
            world.runFor(2 * SECONDS);
            assertThat(gainedMs()).isGreaterThan(DAY_MS);
        }
        floor.gatewayHost.jumpWallClock(-DAY_MS);
        int account = FIRST_ACCOUNT + 1;
        Raw raw = floor.connect(SimKeys.of(Scope.TRADE, "" + account));
        raw.send(new TraderMessage.Logon(
                1, TraderMessage.Logon.token(1, 1), true, false, 0, 0, false, 60_000, 0, false));
        floor.await("it is logged on", () -> !raw.messages.isEmpty());

        Writer frame = new Writer().u8(TraderMessage.REQUESTS);
        Request request = TradingFloor.request(true, GTC);
        request.account = account;
        for (long leftMs : new long[] {-1, 50, -DAY_MS, 1L << 60}) {
            request.number++;
            request.deadlineMs = floor.desk.trueEpochMillis() + leftMs;
            request.write(frame);
        }
        raw.link().send(frame.view());
        world.runFor(SECONDS);

        assertThat(floor.orders(account)).map(OmsReply.Order::request).containsExactly(2L, 4L);
    }

    @Test
    void aSlowWayBackFromMatchingAgesNoOrder() {
        Seat alice = logOn(100);
        rest(alice);
        matching.forEach(from -> oms.forEach(to -> world.network().delay(from, to, 200 * MILLIS)));
        world.runFor(2 * SECONDS);

        rest(alice);

        assertThat(restingOrders()).isEqualTo(2);
    }

    @Test
    public void aStandingQueueBeforeMatchingExpiresEveryOrder() {
        Seat alice = logOn(100);
        oms.forEach(from -> matching.forEach(to -> world.network().delay(from, to, 200 * MILLIS)));
        matching.forEach(host -> host.jumpWallClock(-700));

        for (int order = 0; order < 100; order++) {
            alice.order(1, true, GTC);
            world.runFor(50 * MILLIS);
        }

        assertThat(answersOf(alice)).containsOnly(Outcome.ACCEPTED);
        assertThat(restingOrders()).isZero();
    }

    @Test
    public void ordersThatWaitedForSuspendedHostsOfOrderManagementAreLate() {
        Seat alice = logOn(400);
        Seat bob = floor.logOn(FIRST_ACCOUNT + 1, TraderOptions.DEFAULT.withDeadlineMs(400), OTHER);
        rest(alice);

        oms.forEach(SimHost::pause);
        world.runFor(300 * MILLIS);
        alice.order(1, true, GTC);
        world.runFor(500 * MILLIS);
        oms.forEach(host -> host.holdMonotonicClockBack(800 * MILLIS));
        oms.forEach(SimHost::resume);

        assertThat(answersOf(alice)).containsExactly(Outcome.ACCEPTED, Outcome.EXPIRED);
        assertThat(alice.disconnects).singleElement().asString().contains("time has fallen behind");
        world.runFor(SECONDS);
        rest(alice);
        rest(bob);
        assertThat(restingOrders()).isEqualTo(2);
        assertThat(bob.reports).containsExactly(Report.Kind.ACCEPTED);
    }

    @Test
    public void matchingCountsWaitsAgainAfterItsHostsWereSuspended() {
        Seat alice = logOn(40);
        rest(alice);
        matching.forEach(SimHost::pause);
        world.runFor(250 * MILLIS);
        matching.forEach(host -> host.holdMonotonicClockBack(250 * MILLIS));
        matching.forEach(SimHost::resume);
        world.runFor(SECONDS);

        // Too short for an election, so the block is not sent again with a fresh time.
        matching.forEach(SimHost::pause);
        alice.order(1, true, GTC);
        world.runFor(70 * MILLIS);
        matching.forEach(SimHost::resume);
        rest(alice);

        assertThat(restingOrders()).isEqualTo(2);
    }

    /** It shows when the confirmation was sent, and not when its entry was made. */
    @Test
    void aSlowFirstCommitShortensNoDeadline() {
        SimHost leader = floor.exchange.awaitLeader(group).host();
        oms.forEach(follower -> world.network().delay(follower, leader, 45 * MILLIS));
        Seat alice = logOn(30);
        oms.forEach(follower -> world.network().delay(follower, leader, 0));

        alice.order(1, true, GTC);

        assertThat(answersOf(alice)).containsExactly(Outcome.ACCEPTED);
    }

    private Seat logOn(int lifeMs) {
        return floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withDeadlineMs(lifeMs), WATCHED);
    }

    private void rest(Seat seat) {
        seat.order(1, true, GTC);
        floor.await("it is answered", () -> seat.answers.size() == seat.sent);
    }

    private List<Outcome> answersOf(Seat seat) {
        floor.await("all are answered", () -> seat.answers.size() == seat.sent);
        return seat.answers;
    }

    private int restingOrders() {
        world.runFor(SECONDS);
        return floor.orders(FIRST_ACCOUNT).size();
    }

    private long gainedMs() {
        return aheadMs.get(aheadMs.size() - 1) - aheadMs.get(0);
    }

    /** The tick and the true time are each rounded down. */
    private void assertThatNoTimeWasLost() {
        long mostMs = Long.MIN_VALUE;
        for (long each : aheadMs) {
            mostMs = Math.max(mostMs, each);
            assertThat(each).isGreaterThanOrEqualTo(mostMs - 1);
        }
    }
}
