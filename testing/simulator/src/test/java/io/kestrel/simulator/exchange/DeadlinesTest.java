package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order's time runs from the moment that the client was given it, whatever it then waits for. */
class DeadlinesTest {
    private static final int DEADLINE_MS = 400;

    private final TradingFloor floor = new TradingFloor();
    private final TraderOptions options = TraderOptions.DEFAULT.withDeadlineMs(DEADLINE_MS);

    @ParameterizedTest
    @CsvSource({
        "desk, 60000", "desk, -60000", "watched, 60000", "watched, -60000",
        "oms-1, 60000", "oms-1, -60000", "matching-1, 60000", "matching-1, -60000"
    })
    void wrongClocksNeitherRefuseATimelyOrderNorLetALateOneIn(String where, long aheadMs) {
        hostsOf(where).forEach(host -> host.jumpWallClock(aheadMs));
        assertThatOnlyTimelyOrdersRest();
    }

    @ParameterizedTest
    @CsvSource({"desk", "watched", "oms-1", "matching-1"})
    void norDoSlowProcessors(String where) {
        hostsOf(where).forEach(host -> host.setStepNs(200 * World.MICROS));
        assertThatOnlyTimelyOrdersRest();
    }

    private void assertThatOnlyTimelyOrdersRest() {
        floor.world.runFor(2 * World.SECONDS);
        // Order management learns matching's time from a receipt.
        rest(floor.logOn(FIRST_ACCOUNT + 1, OTHER));
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        for (int order = 1; order <= 3; order++) {
            rest(alice);
        }

        holdUp(floor.exchange.group("oms-1").hosts(), () -> alice.order(1, true, GTC));
        floor.await("it is answered", () -> alice.answers.size() == 4);
        holdUp(floor.exchange.group("matching-1").hosts(), () -> alice.order(1, true, GTC));
        floor.await("it is cancelled", () -> alice.reports.contains(Report.Kind.CANCELLED));

        assertThat(alice.answers.subList(2, 5)).containsExactly(Outcome.ACCEPTED, Outcome.EXPIRED, Outcome.ACCEPTED);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"desk, 60000", "desk, -60000", "watched, 60000", "watched, -60000", "oms-1, 60000", "matching-1, -60000"
    })
    void wrongClocksSpareAVenuesFirstOrderToo(String where, long aheadMs) {
        assertThat(firstOrdersReports(where, aheadMs)).containsExactly(Report.Kind.ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"oms-1, -60000", "matching-1, 60000"})
    void evenIfMatchingsClocksAreTheLaterOnes(String where, long aheadMs) {
        assertThat(firstOrdersReports(where, aheadMs)).containsExactly(Report.Kind.ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"oms-1, -60000", "matching-1, 60000", "matching-1, 700"})
    void aStepInAQuietMarketCostsNoLaterOrder(String where, long aheadMs) {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        rest(alice);
        hostsOf(where).forEach(host -> host.jumpWallClock(aheadMs));
        floor.world.runFor(3 * World.SECONDS);
        long atRest = lastReceipt();
        floor.world.runFor(3 * World.SECONDS);
        assertThat(lastReceipt()).isEqualTo(atRest);

        rest(alice);
        floor.world.runFor(World.SECONDS);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(2);
    }

    @Test
    void norDoesItCostOneThatIsSentBeforeTheGroupsHaveComparedTheirTimes() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        hostsOf("matching-1").forEach(host -> host.jumpWallClock(60_000));

        for (int order = 0; order < 10; order++) {
            rest(alice);
            floor.world.runFor(100 * World.MILLIS);
        }

        assertThat(alice.reports).containsOnly(Report.Kind.ACCEPTED);
    }

    /** The pause is too short for an election, so the block is not sent again with a fresh time. */
    @ParameterizedTest
    @CsvSource({"0", "60000"})
    void aStepBackInAQuietMarketLengthensNoLaterDeadline(long beforeMs) {
        rest(floor.logOn(FIRST_ACCOUNT + 1, OTHER));
        for (long stepMs : new long[] {beforeMs, -60_000}) {
            hostsOf("matching-1").forEach(host -> host.jumpWallClock(stepMs));
            floor.world.runFor(3 * World.SECONDS);
        }
        Seat alice = floor.logOn(FIRST_ACCOUNT, options.withDeadlineMs(40), WATCHED);
        hostsOf("matching-1").forEach(SimHost::pause);
        alice.order(1, true, GTC);
        floor.world.runFor(70 * World.MILLIS);
        hostsOf("matching-1").forEach(SimHost::resume);
        floor.world.runFor(World.SECONDS);

        assertThat(alice.reports).containsExactly(Report.Kind.ACCEPTED, Report.Kind.CANCELLED);
    }

    /** The gateway has yet to hear of the step, and the order waits in the leader's socket, or in the gateway for a leader. */
    @ParameterizedTest
    @CsvSource({"-60000, false", "-1500, false", "-60000, true", "-1500, true"})
    void aStepBackThatTheGatewayHasMissedLengthensNoDeadline(long stepMs, boolean crash) {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        rest(alice);
        List<SimHost> members = hostsOf("oms-1");
        floor.world.network().cut(members, hostsOf("watched"));
        members.forEach(host -> host.jumpWallClock(stepMs));
        hostsOf("matching-1").forEach(host -> host.jumpWallClock(stepMs));
        floor.gatewayHost.pause();
        floor.world.runFor(700 * World.MILLIS);

        members.forEach(crash ? SimHost::crash : SimHost::pause);
        floor.gatewayHost.resume();
        floor.world.network().mendAll();
        floor.world.runFor(20 * World.MILLIS);
        // More than two rounds, so that some wait in a backlog.
        alice.order(2_000, true, GTC);
        floor.world.runFor(1_200 * World.MILLIS);
        members.forEach(crash ? SimHost::start : SimHost::resume);
        floor.await("all are answered", () -> alice.answers.size() == alice.sent);
        floor.world.runFor(2 * World.SECONDS);
        rest(alice);

        assertThat(floor.orders(FIRST_ACCOUNT).size()).isEqualTo(2);
    }

    /** As above, the pause is too short for an election. */
    @ParameterizedTest
    @CsvSource({"100", "250", "400", "550", "700"})
    void norDoesOneOfMatchingThatOrderManagementHasMissed(long laterMs) {
        rest(floor.logOn(FIRST_ACCOUNT + 1, OTHER));
        Seat alice = floor.logOn(FIRST_ACCOUNT, options.withDeadlineMs(40), WATCHED);
        floor.world.runFor(4 * World.SECONDS);
        hostsOf("matching-1").forEach(host -> host.jumpWallClock(-60_000));
        floor.world.runFor(laterMs * World.MILLIS);
        hostsOf("matching-1").forEach(SimHost::pause);
        alice.order(1, true, GTC);
        floor.world.runFor(70 * World.MILLIS);
        hostsOf("matching-1").forEach(SimHost::resume);
        floor.world.runFor(World.SECONDS);

        assertThat(alice.reports).containsExactly(Report.Kind.ACCEPTED, Report.Kind.CANCELLED);
    }

    private long lastReceipt() {
        return floor.exchange.wiretap().stream(Streams.receipts(1, 1)).lastId();
    }

    private List<Report.Kind> firstOrdersReports(String where, long aheadMs) {
        hostsOf(where).forEach(host -> host.jumpWallClock(aheadMs));
        floor.world.runFor(2 * World.SECONDS);
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        rest(alice);
        floor.world.runFor(World.SECONDS);
        return alice.reports;
    }

    /** The clocks end up behind by more than the outage, by less, or are set right after having been ahead. */
    @ParameterizedTest
    @CsvSource({"0, -60000, 3", "0, -15000, 1", "0, -9900, 3", "0, -9900, 1", "60000, -60000, 3"})
    void ordersThatWaitOutAnOutageOfMatchingAreLateWhateverItsClocksSayThen(long beforeMs, long stepMs, int clocks) {
        List<SimHost> members = floor.exchange.group("matching-1").hosts();
        members.forEach(host -> host.jumpWallClock(beforeMs));
        floor.world.runFor(2 * World.SECONDS);
        rest(floor.logOn(FIRST_ACCOUNT + 1, OTHER));
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        members.forEach(SimHost::crash);
        alice.order(3, true, GTC);
        floor.world.runFor(10 * World.SECONDS);

        members.subList(0, clocks).forEach(host -> host.jumpWallClock(stepMs));
        members.subList(0, 2).forEach(SimHost::start);
        floor.await("all are answered", () -> alice.answers.size() == 3);
        floor.world.runFor(World.SECONDS);
        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();

        for (int order = 0; order < 3; order++) {
            rest(alice);
        }
        floor.world.runFor(World.SECONDS);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(3);
    }

    @Test
    void aVenuesFirstOrderKeepsItsDeadline() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);

        holdUp(floor.exchange.group("matching-1").hosts(), () -> alice.order(1, true, GTC));
        floor.await("it is answered", () -> alice.answers.size() == 1);
        floor.world.runFor(World.SECONDS);

        assertThat(floor.orders(FIRST_ACCOUNT)).isEmpty();
    }

    @Test
    void aResendThroughAnotherGatewayKeepsItsFirstDeadlineAndACancelStillApplies() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED, OTHER);
        rest(alice);
        boolean watched = floor.readings().values().toString().contains("trade=1");
        (watched ? floor.gatewayHost : floor.exchange.gateways().get(0)).pause();

        alice.order(1, true, GTC);
        Request cancel = new Request();
        cancel.action = Action.CANCEL;
        cancel.instrument = 1;
        cancel.target = 1;
        alice.session.send(cancel);
        floor.await("both are answered", () -> alice.reports.contains(Report.Kind.CANCELLED));

        assertThat(alice.disconnects).isNotEmpty();
        assertThat(alice.answers).containsExactly(Outcome.ACCEPTED, Outcome.EXPIRED, Outcome.ACCEPTED);
    }

    @Test
    void whatWaitsInAFrozenGatewaysSocketExpiresAndWhatFollowsDoesNot() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        rest(alice);

        holdUp(List.of(floor.gatewayHost), () -> alice.order(1, true, GTC));
        rest(alice);

        assertThat(alice.answers).containsExactly(Outcome.ACCEPTED, Outcome.EXPIRED, Outcome.ACCEPTED);
    }

    @Test
    void aSessionsFirstOrderKeepsItsDeadlineWhileThereIsNoLeader() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        floor.world.runFor(100 * World.MILLIS);
        List<SimHost> members = floor.exchange.group("oms-1").hosts();
        members.forEach(SimHost::crash);
        floor.world.runFor(100 * World.MILLIS);

        alice.order(1, true, GTC);
        floor.world.runFor((DEADLINE_MS + 100) * World.MILLIS);
        members.forEach(SimHost::start);
        floor.await("it is answered", () -> alice.answers.size() == 1);

        assertThat(alice.disconnects).isEmpty();
        assertThat(alice.answers).containsExactly(Outcome.EXPIRED);
    }

    @Test
    void aResendKeepsItsDeadlineIfAFollowerTellsOfTheLoginBeforeTheLeaderDoes() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        floor.gatewayHost.crash();
        alice.order(1, true, GTC);
        floor.world.runFor((DEADLINE_MS + 100) * World.MILLIS);
        SimHost leader = floor.exchange.group("oms-1").leader().orElseThrow().host();
        floor.world.network().delay(leader, floor.gatewayHost, 20 * World.MILLIS);

        floor.gatewayHost.start();
        floor.await("it is answered", () -> alice.answers.size() == 1);
        rest(alice);

        assertThat(alice.answers).containsExactly(Outcome.EXPIRED, Outcome.ACCEPTED);
    }

    @Test
    void aLogonThatWasHeldUpOnItsWayIsMadeUpForByTheJavaClientsNextReading() {
        floor.world.network().delay(floor.desk, floor.gatewayHost, 300 * World.MILLIS);
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        floor.world.network().delay(floor.desk, floor.gatewayHost, 0);
        floor.world.runFor(World.SECONDS);
        rest(alice);

        holdUp(List.of(floor.gatewayHost), () -> alice.order(1, true, GTC));
        floor.await("it is answered", () -> alice.answers.size() == 2);

        assertThat(alice.answers).containsExactly(Outcome.ACCEPTED, Outcome.EXPIRED);
    }

    @Test
    void aLoginsWaitForOrderManagementLengthensNoDeadline() {
        floor.logOn(FIRST_ACCOUNT + 1, WATCHED).session.close();
        floor.gatewayHost.crash();
        floor.gatewayHost.start();
        floor.world.runFor(World.SECONDS);
        SimReplica leader = floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
        var unused = floor.exchange.operator().control(leader, call -> new NodeMessage.HoldInput(call, 800));
        floor.world.runFor(10 * World.MILLIS);
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);

        holdUp(List.of(floor.gatewayHost), () -> alice.order(1, true, GTC));
        floor.await("it is answered", () -> alice.answers.size() == 1);

        assertThat(alice.answers).containsExactly(Outcome.EXPIRED);
    }

    @Test
    void aTraderIsNotSlowedForBeingLate() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, options, WATCHED);
        rest(alice);
        holdUp(List.of(floor.gatewayHost), () -> alice.order(40_000, true, IOC));
        long startNs = floor.world.nowNs();

        rest(alice);

        assertThat(floor.world.nowNs() - startNs).isLessThan(DEADLINE_MS * World.MILLIS);
        assertThat(alice.answers)
                .containsOnly(Outcome.ACCEPTED, Outcome.EXPIRED)
                .endsWith(Outcome.ACCEPTED);
    }

    private void rest(Seat seat) {
        seat.order(1, true, GTC);
        floor.await("the order is answered", () -> seat.answers.size() == seat.sent);
    }

    private void holdUp(List<SimHost> hosts, Runnable send) {
        hosts.forEach(SimHost::pause);
        send.run();
        floor.world.runFor((DEADLINE_MS + 100) * World.MILLIS);
        hosts.forEach(SimHost::resume);
    }

    private List<SimHost> hostsOf(String where) {
        return switch (where) {
            case "desk" -> List.of(floor.desk);
            case "watched" -> List.of(floor.gatewayHost);
            default -> floor.exchange.group(where).hosts();
        };
    }
}
