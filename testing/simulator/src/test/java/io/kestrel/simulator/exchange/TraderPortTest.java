package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.Point;
import io.kestrel.gateway.session.Session;
import io.kestrel.gateway.session.TraderPort;
import io.kestrel.gateway.session.submit.Deadline;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway's session does for a format that, as FIX does, keeps its own state and holds reports back. */
class TraderPortTest {
    private final TradingFloor floor = new TradingFloor(1, 64 << 10);
    private final Port port = new Port();
    private int attempt = 1;

    @Test
    void aWatcherOfAnAccountThatHasNoRoomIsSentAwayUntilThereIsSome() {
        floor.fillResendWindows();
        logOn(Scope.WATCH);
        assertThat(port.messages).singleElement().asString().contains("UNAVAILABLE", "overloaded");

        port.messages.clear();
        floor.change(1, new OmsChange.SetCapacity(Capacity.RESEND_WINDOWS, 0, false));

        assertThat(logOn(Scope.WATCH).isLoggedOn()).isTrue();
    }

    @Test
    void requestsSinceAnUnfinishedSnapshotKeepTheirReports() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
        trimReports();
        ReportCursor cursor = alice.session.cursor();
        port.snapshot = new Point(1, cursor.lastReport(), cursor.streamId());
        alice.order(1, true, IOC);
        floor.await("the order has ended", () -> alice.reports.contains(Report.Kind.CANCELLED));
        alice.session.close();

        logOn().sendReportsAfter(ReportCursor.START);
        floor.world.runFor(2 * World.SECONDS);

        assertThat(port.messages)
                .filteredOn(TraderMessage.ReportsLost.class::isInstance)
                .hasSize(1);
        assertThat(port.reports).containsExactly(Report.Kind.ACCEPTED, Report.Kind.CANCELLED);
    }

    @Test
    void aDropCopyGetsAllThatIsKeptAfterTheSnapshot() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
        trimReports();
        alice.order(1, true, IOC);
        floor.await("the order has ended", () -> alice.reports.contains(Report.Kind.CANCELLED));

        port.replaysAll = true;
        logOn(Scope.WATCH).sendReportsAfter(ReportCursor.START);
        floor.world.runFor(2 * World.SECONDS);

        assertThat(port.messages)
                .filteredOn(TraderMessage.ReportsLost.class::isInstance)
                .hasSize(1);
        assertThat(port.reports).containsExactly(Report.Kind.ACCEPTED, Report.Kind.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 2"})
    void aDropCopyGetsAnotherSnapshotOnlyForALossThatTheFirstDoesNotInclude(boolean losesLater, int snapshots) {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        trimReports();
        alice.order(1, true, IOC);
        floor.await("the order has ended", () -> alice.reports.contains(Report.Kind.CANCELLED));
        port.replaysAll = true;
        port.stallsAtSnapshot = true;
        logOn(Scope.WATCH).sendReportsAfter(ReportCursor.START);
        floor.await("the snapshot has begun", () -> port.queuedBytes > 0);
        int inSnapshot = alice.reports.size();
        // More reports than the gateway holds for it.
        for (int i = 0; losesLater && i < 25; i++) {
            alice.order(1_000, true, IOC);
            floor.world.runFor(200 * World.MILLIS);
        }
        trimReports();
        alice.order(1, true, IOC);
        floor.world.runFor(200 * World.MILLIS);

        port.stallsAtSnapshot = false;
        port.queuedBytes = 0;
        floor.world.runFor(2 * World.SECONDS);

        assertThat(port.messages)
                .filteredOn(TraderMessage.ReportsLost.class::isInstance)
                .hasSize(snapshots);
        assertThat(port.reports.subList(0, port.reportsBeforeLoss))
                .isEqualTo(alice.reports.subList(inSnapshot, inSnapshot + (losesLater ? port.reportsBeforeLoss : 0)));
        assertThat(port.reports.subList(port.reportsBeforeLoss, port.reports.size()))
                .containsExactly(Report.Kind.ACCEPTED, Report.Kind.CANCELLED);
    }

    @Test
    void aDropCopyWhoseStatusesOutlastTheKeptReportsGetsAllThatCameMeanwhile() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        trimReports();
        port.replaysAll = true;
        port.stallsAtSnapshot = true;
        logOn(Scope.WATCH).sendReportsAfter(ReportCursor.START);

        for (int part = 0; part < 2; part++) {
            floor.await("a part of a snapshot", () -> port.queuedBytes > 0);
            alice.order(1, true, IOC);
            trimReports();
            alice.order(1, true, IOC);
            floor.world.runFor(200 * World.MILLIS);
            port.queuedBytes = 0;
        }
        floor.world.runFor(World.SECONDS);

        assertThat(port.messages)
                .filteredOn(TraderMessage.ReportsLost.class::isInstance)
                .hasSize(1);
        assertThat(port.reports).isEqualTo(alice.reports.subList(2, 10));
    }

    @Test
    void aDropCopyGetsThemAllAlthoughTheyAreMoreThanTheGatewayHolds() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        trimReports();
        port.replaysAll = true;
        port.stallsAtSnapshot = true;
        logOn(Scope.WATCH).sendReportsAfter(ReportCursor.START);
        floor.await("a part of a snapshot", () -> port.queuedBytes > 0);

        for (int batch = 0; batch < 25; batch++) {
            alice.order(1_000, true, IOC);
            floor.world.runFor(200 * World.MILLIS);
        }
        trimReports();
        port.stallsAtSnapshot = false;
        port.queuedBytes = 0;
        floor.world.runFor(2 * World.SECONDS);

        assertThat(port.reports.size()).isGreaterThan(30_000);
        KnownBug.expectFailure(
                "readers-1",
                "but was: 2",
                () -> assertThat(port.messages)
                        .filteredOn(TraderMessage.ReportsLost.class::isInstance)
                        .hasSize(1));
    }

    @Test
    void aPortThatTracksRequestsIsToldWhichAreStillPending() {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        trimReports();
        floor.exchange
                .group("matching-1")
                .replicas()
                .forEach(replica -> replica.host().pause());
        alice.order(2, false, GTC);
        floor.world.runFor(World.SECONDS);
        alice.session.close();

        logOn().sendReportsAfter(ReportCursor.START);
        floor.world.runFor(World.SECONDS);

        assertThat(port.pending).containsExactly(2L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 4"})
    void aWatcherGetsNothingFromAfterItsOwnKeysRevocation(int revokedSerial, int reports) {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        logOn(Scope.WATCH).sendReportsAfter(ReportCursor.START);

        floor.gatewayHost.pause();
        floor.change(1, new OmsChange.Revoke(new Identity(Scope.WATCH, "" + FIRST_ACCOUNT, revokedSerial)));
        alice.order(2, true, IOC);
        floor.await("the orders have ended", () -> alice.reports.size() == 4);
        floor.gatewayHost.resume();
        floor.world.runFor(2 * World.SECONDS);

        assertThat(port.reports).hasSize(reports);
        assertThat(port.messages)
                .filteredOn(TraderMessage.Closed.class::isInstance)
                .hasSize(reports == 0 ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 6", "0, 6, 6", "0, 6, 7", "6, 0, 2", "60, 6, 7"})
    void aStoredDeadlineRunsOnThroughStepsBackAndNewProcesses(int backBefore, int backAfter, int awaySeconds) {
        Group group = floor.exchange.group("oms-1");
        Session first = logOn();
        group.hosts().forEach(host -> host.jumpWallClock(-1_000L * backBefore));
        floor.world.runFor(2 * World.SECONDS);
        Deadline stored = first.deadlineAfter(floor.gatewayNs(), 600_000);
        long storedNs = floor.world.nowNs();

        floor.gatewayHost.crash();
        group.hosts().forEach(host -> host.jumpWallClock(-1_000L * backAfter));
        floor.exchange.awaitLeader(group).host().crash();
        floor.world.runFor(awaySeconds * World.SECONDS);

        assertThat(timeLeftAtANewGateway(stored) + (floor.world.nowNs() - storedNs) / World.MILLIS)
                .isBetween(599_900L, 600_050L);
    }

    @Test
    void oneFromTheFutureIsLateEvenIfNoMemberHasSeenTheStep() {
        Deadline stored = logOn().deadlineAfter(floor.gatewayNs(), 5_000);
        List<SimHost> members = floor.exchange.group("oms-1").hosts();

        floor.gatewayHost.crash();
        members.forEach(SimHost::crash);
        members.forEach(host -> host.jumpWallClock(-60_000));
        floor.world.runFor(6 * World.SECONDS);
        members.forEach(SimHost::start);

        assertThat(timeLeftAtANewGateway(stored)).isNegative();
    }

    private long timeLeftAtANewGateway(Deadline stored) {
        floor.gatewayHost.start();
        floor.world.runFor(World.SECONDS);
        port.messages.clear();
        attempt++;
        Session next = logOn();
        return next.carryOver(stored) - next.deadlineAfter(floor.gatewayNs(), 0).timeMs();
    }

    @Test
    void aPortThatOnlyHoldsReportsBackIsNoSlowReader() {
        port.queuedBytes = Integer.MAX_VALUE;
        List<OmsReply> replies = new ArrayList<>();
        logOn().query(new OmsCall.GetAssets(0), replies::add);
        floor.world.runFor(World.SECONDS);

        assertThat(replies).singleElement().isInstanceOf(OmsReply.Assets.class);
    }

    /** A socket takes nothing more until a third of its buffer is free, which may take a steady reader minutes. */
    @Test
    void aTraderIsSlowOnlyOnceNothingThatWaitsForItShrinks() {
        holdAReportBack();
        for (int read = 0; read < 2; read++) {
            floor.world.runFor(20 * World.SECONDS);
            port.outstandingBytes--;
        }
        assertThat(port.messages).singleElement().isInstanceOf(TraderMessage.LoggedOn.class);

        floor.world.runFor(31 * World.SECONDS);
        assertThat(port.messages).last().asString().contains("nothing was read");
    }

    @Test
    void theTimeThatAConfirmationMayWaitInTheGatewayIsNoStall() {
        holdAReportBack();
        floor.world.runFor(20 * World.SECONDS);
        port.messagesWait = true;
        floor.world.runFor(31 * World.SECONDS);
        assertThat(port.messages).singleElement().isInstanceOf(TraderMessage.LoggedOn.class);

        port.messagesWait = false;
        floor.world.runFor(11 * World.SECONDS);
        assertThat(port.messages).last().asString().contains("nothing was read");
    }

    @ParameterizedTest
    @ValueSource(strings = {"logon", "missed report", "live report", "reply"})
    void anExceptionInWorkForOneSessionEndsOnlyThat(String work) {
        Seat bystander = floor.logOn(FIRST_ACCOUNT + 1, TradingFloor.WATCHED);
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);

        port.failsAt = work.equals("logon") ? "logon" : "report";
        Session session = logOn();
        switch (work) {
            case "missed report" -> session.sendReportsAfter(ReportCursor.START);
            case "live report" -> {
                session.sendReportsAfter(alice.session.cursor());
                floor.logOn(FIRST_ACCOUNT + 2, OTHER).order(1, true, IOC);
            }
            case "reply" -> session.query(new OmsCall.GetAssets(0), reply -> port.failAt("report"));
            default -> {}
        }
        floor.world.runFor(World.SECONDS);
        bystander.order(1, false, GTC);
        floor.await("the bystander is answered", () -> bystander.answers.size() == 1);

        assertThat(port.messages).last().extracting("cause").isEqualTo(CloseCause.UNAVAILABLE);
        assertThat(bystander.disconnects).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplyWaitsUntilTheInstrumentsOfItsOrdersAreKnown(boolean ofOne) {
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
        port.namesSymbols = true;
        Session watcher = logOn(Scope.WATCH);
        assertThat(watcher.listings().of(1).id()).isZero();

        List<Integer> known = new ArrayList<>();
        watcher.query(
                ofOne ? new OmsCall.GetOrder(FIRST_ACCOUNT, 1) : new OmsCall.GetOpenOrders(FIRST_ACCOUNT, 0),
                reply -> known.add(watcher.listings().of(1).id()));
        floor.await("it is answered", () -> !known.isEmpty());

        assertThat(known).containsExactly(1);
    }

    private void holdAReportBack() {
        port.queuedBytes = Integer.MAX_VALUE;
        port.outstandingBytes = 1_000;
        Seat alice = floor.logOn(FIRST_ACCOUNT, OTHER);
        alice.order(1, false, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
        logOn().sendReportsAfter(ReportCursor.START);
    }

    private void trimReports() {
        Seat bob = floor.logOn(FIRST_ACCOUNT + 1, OTHER);
        for (int i = 0; i < 20; i++) {
            bob.order(1_000, true, IOC);
            floor.world.runFor(200 * World.MILLIS);
        }
        floor.world.runFor(World.SECONDS);
    }

    private Session logOn() {
        return logOn(Scope.TRADE);
    }

    private Session logOn(Scope scope) {
        var logon = new TraderMessage.Logon(
                TraderMessage.VERSION, TraderMessage.Logon.token(9, attempt), true, false, 0, 0, false, 5_000);
        Session session = floor.sessions()
                .logOn(
                        new Identity(scope, "" + FIRST_ACCOUNT, 1),
                        Identity.origin(scope, 1),
                        logon,
                        port,
                        floor.gatewayNs());
        floor.await("it is logged on", () -> !port.messages.isEmpty());
        return session;
    }

    private static final class Port implements TraderPort {
        final List<TraderMessage> messages = new ArrayList<>();
        final List<Report.Kind> reports = new ArrayList<>();
        final List<Long> pending = new ArrayList<>();
        Point snapshot = Point.START;
        int reportsBeforeLoss;
        long queuedBytes;
        long outstandingBytes;
        boolean messagesWait;
        boolean replaysAll;
        boolean namesSymbols;
        boolean stallsAtSnapshot;
        String failsAt = "";

        void failAt(String work) {
            if (work.equals(failsAt)) {
                throw new ArithmeticException(work);
            }
        }

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {
            failAt("logon");
            messages.add(loggedOn);
        }

        @Override
        public void sendReport(long streamId, Reader report) {
            failAt("report");
            reports.add(new Report().read(report).kind);
        }

        @Override
        public void send(TraderMessage message) {
            messages.add(message);
            reportsBeforeLoss = message instanceof TraderMessage.ReportsLost ? reports.size() : reportsBeforeLoss;
            if (stallsAtSnapshot && message instanceof TraderMessage.Snapshot) {
                queuedBytes = Integer.MAX_VALUE;
            }
        }

        @Override
        public boolean namesSymbols() {
            return namesSymbols;
        }

        @Override
        public boolean replaysAllThatIsKept() {
            return replaysAll;
        }

        @Override
        public boolean tracksRequests() {
            return !replaysAll;
        }

        @Override
        public void onPending(List<Long> requests, long lastReport) {
            pending.addAll(requests);
        }

        @Override
        public Point unfinishedSnapshot() {
            return snapshot;
        }

        @Override
        public void close(TraderMessage.Closed closed) {
            messages.add(closed);
        }

        @Override
        public long queuedBytes() {
            return queuedBytes;
        }

        @Override
        public long unreadBytes() {
            return 0;
        }

        @Override
        public long outstandingBytes() {
            return outstandingBytes;
        }

        @Override
        public boolean mayHoldConfirmation() {
            return messagesWait;
        }

        @Override
        public void pauseReads(boolean paused) {}
    }
}
