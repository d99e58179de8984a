package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReportCursor;
import io.kestrel.client.TraderOptions;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.gateway.Gateway;
import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.exchange.TradingFloor.Raw;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class GatewayTest {
    private static final int ALICE = TradingFloor.FIRST_ACCOUNT;
    private static final int BOB = ALICE + 1;

    @Test
    void aTraderStaysConnectedThroughALeadersDeath() {
        TradingFloor floor = new TradingFloor();
        Seat alice = floor.logOn(ALICE, WATCHED);
        for (int i = 0; i < 100; i++) {
            alice.order(5, true, GTC);
            floor.world.runFor(World.MILLIS);
            if (i == 50) {
                floor.exchange.awaitLeader(floor.exchange.group("oms-1")).host().crash();
            }
        }
        floor.await("all are answered", () -> alice.answers.size() == 500);

        assertThat(alice.answers).containsOnly(Outcome.ACCEPTED);
        assertThat(alice.disconnects).isEmpty();
        assertThat(floor.orders(ALICE)).hasSize(500);
    }

    @Test
    void aResubmittedBatchNeitherRevivesASkipNorRepeatsAnswers() {
        TradingFloor floor = new TradingFloor();
        Raw raw = rawLogOn(floor, ALICE);
        var oms = floor.exchange.group("oms-1");
        var leader = floor.exchange.awaitLeader(oms);
        var followers = oms.replicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
        followers.forEach(follower -> follower.host().pause());

        Writer frame = new Writer().u8(TraderMessage.REQUESTS);
        Request request = TradingFloor.request(true, GTC);
        request.account = ALICE;
        for (int number = 0; number <= 100; number++) {
            request.number = number == 0 ? 101 : number;
            request.write(frame);
        }
        raw.link().send(frame.view());
        floor.world.runFor(World.SECONDS);
        followers.forEach(follower -> follower.host().resume());
        floor.await("all are answered", () -> raw.reportNumbers.contains(100L));
        floor.world.runFor(World.SECONDS);

        assertThat(raw.reportNumbers).filteredOn(number -> number == 0).hasSize(1);
        assertThat(floor.orders(ALICE)).hasSize(100);
    }

    @Test
    void eachResendGetsItsOwnReplyThoughItsBatchIsResubmitted() {
        TradingFloor floor = new TradingFloor();
        Raw raw = rawLogOn(floor, ALICE);
        var oms = floor.exchange.group("oms-1");
        var leader = floor.exchange.awaitLeader(oms);
        var followers = oms.replicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
        Request refused = TradingFloor.request(true, GTC);
        refused.quantity = 0;
        Request altered = TradingFloor.request(true, GTC);

        // The followers log the original and one resend, which the gateway resubmits once the leader has died.
        followers.forEach(follower -> follower.host().pause());
        raw.link().send(requests(ALICE, refused));
        raw.link().send(requests(ALICE, refused));
        floor.world.runFor(10 * World.MILLIS);
        leader.host().crash();
        raw.link().send(requests(ALICE, altered));
        raw.link().send(requests(ALICE, refused));
        followers.forEach(follower -> follower.host().resume());
        floor.world.runFor(2 * World.SECONDS);

        assertThat(raw.unnumbered)
                .extracting(report -> report.outcome)
                .containsExactly(Outcome.INVALID_QUANTITY, Outcome.OTHER_CONTENT, Outcome.INVALID_QUANTITY);
        assertThat(floor.orders(ALICE)).isEmpty();
    }

    @Test
    void aFrozenGatewayIsLeftAndCannotOustItsOwnClientOnWaking() {
        TradingFloor floor = new TradingFloor();
        Seat alice = floor.logOn(ALICE, TraderOptions.DEFAULT.withHeartbeatMs(50), WATCHED, OTHER);
        var frozen = floor.world.network().linksOf(floor.desk).get(0).remote();
        frozen.pause();
        alice.order(10, true, GTC);
        floor.await("all are answered", () -> alice.answers.size() == 10);
        frozen.resume();
        floor.world.runFor(World.SECONDS);

        assertThat(alice.disconnects).singleElement().asString().contains("nothing was heard");
        assertThat(alice.session.isLoggedOn()).isTrue();
        assertThat(floor.orders(ALICE)).hasSize(10);
    }

    @Test
    void aTraderWithUnansweredRequestsLeavesASilentGatewayWithinAboutASecond() {
        TradingFloor floor = new TradingFloor();
        Seat alice = floor.logOn(ALICE, TraderOptions.DEFAULT.withHeartbeatMs(60_000), WATCHED, OTHER);
        floor.world.network().linksOf(floor.desk).get(0).remote().pause();
        alice.order(10, true, GTC);
        floor.world.runFor(1_100 * World.MILLIS);

        assertThat(alice.answers).hasSize(10);
        assertThat(alice.disconnects).singleElement().asString().contains("probe");
    }

    @Test
    void aGatewayThatOnlyWaitsForOrderManagementIsKeptEvenByATraderItHasStoppedReading() {
        TradingFloor floor = new TradingFloor();
        TraderOptions options = TraderOptions.DEFAULT.withHeartbeatMs(60_000).withMaxUnanswered(1 << 20);
        Seat flood = floor.logOn(ALICE, options, WATCHED);
        Seat light = floor.logOn(BOB, options, WATCHED);
        var group = floor.exchange.group("oms-1").replicas();
        group.forEach(replica -> replica.host().pause());
        flood.order(120_000, true, IOC);
        light.order(1, true, GTC);
        floor.world.runFor(2_500 * World.MILLIS);
        group.forEach(replica -> replica.host().resume());
        floor.await("all are answered", () -> flood.session.unanswered() + light.session.unanswered() == 0);

        assertThat(flood.disconnects).isEmpty();
        assertThat(light.disconnects).isEmpty();
    }

    @Test
    void aCrowdOfReconnectsSharesAFewScansAndThoseWhoMissedNothingNeedNone() {
        TradingFloor floor = new TradingFloor();
        List<Seat> buyers = IntStream.range(BOB, ALICE + TradingFloor.ACCOUNTS)
                .mapToObj(account -> floor.open(account, TraderOptions.DEFAULT, WATCHED))
                .toList();
        floor.await("all are logged on", () -> buyers.stream().allMatch(seat -> seat.session.isLoggedOn()));
        buyers.forEach(seat -> seat.order(1, true, GTC));
        floor.await("all are answered", () -> buyers.stream().allMatch(seat -> seat.answers.size() == 1));
        floor.gatewayHost.crash();
        floor.gatewayHost.start();
        floor.await(
                "all are back",
                () -> buyers.stream().allMatch(seat -> !seat.disconnects.isEmpty() && seat.session.isLoggedOn()));
        assertThat(floor.scans()).isZero();

        floor.gatewayHost.crash();
        Seat seller = floor.logOn(ALICE, OTHER);
        seller.order(buyers.size(), false, IOC);
        floor.await("all are filled", () -> seller.reports.size() == 2 * buyers.size());
        floor.gatewayHost.start();
        floor.await("all have heard", () -> buyers.stream().allMatch(seat -> seat.reports.size() == 2));
        assertThat(buyers)
                .allSatisfy(seat -> assertThat(seat.reports).containsExactly(Report.Kind.ACCEPTED, Report.Kind.FILL));
        assertThat(floor.scans()).isBetween(1L, buyers.size() / 10L);
    }

    @Test
    void aWrongStreamIdCostsOnlyASecondScan() {
        TradingFloor floor = new TradingFloor();
        traded(floor, ALICE, 20).session.close();
        for (long streamId : new long[] {0, 15, Long.MAX_VALUE}) {
            Seat again =
                    floor.logOn(ALICE, TraderOptions.DEFAULT.withResumeAfter(new ReportCursor(5, streamId)), WATCHED);
            floor.await("the rest has come", () -> again.reports.size() == 15);
            assertThat(again.lostAfter).isNegative();
        }
    }

    @Test
    void aResumePastTheKeptReportsGetsAnErrorAndASnapshot() {
        TradingFloor floor = new TradingFloor(1, 64 << 10);
        traded(floor, ALICE, 1_500).session.close();
        Seat bob = floor.logOn(BOB, OTHER);
        for (int i = 0; i < 20; i++) {
            bob.order(1_000, true, IOC);
            floor.world.runFor(200 * World.MILLIS);
        }

        Seat again = floor.logOn(ALICE, TraderOptions.DEFAULT.withResumeAfter(new ReportCursor(3, 0)), WATCHED);
        floor.await("the snapshot is whole", () -> again.snapshots.stream().anyMatch(part -> !part.more()));
        assertThat(again.lostAfter).isEqualTo(3);
        assertThat(again.snapshots.stream().flatMap(part -> part.orders().stream()))
                .hasSize(1_500);
        assertThat(again.snapshots.stream().flatMap(part -> part.balances().stream()))
                .extracting(OmsReply.Balance::frozen)
                .containsExactly(150_000L, 0L);
        bob.order(1, false, IOC);
        floor.await("reports go on", () -> again.reports.equals(List.of(Report.Kind.FILL)));
    }

    @Test
    void aRestartedProgramCanResendToLearnItsAnswers() {
        TradingFloor floor = new TradingFloor();
        traded(floor, ALICE, 100).session.close();
        Seat again = floor.logOn(ALICE, TraderOptions.DEFAULT.withFirstRequest(1), WATCHED);
        again.order(99, true, GTC);
        again.order(2, false, IOC);
        floor.await("all are answered", () -> again.answers.size() == 101);

        int tooOld = 100 - Report.RESEND_WINDOW;
        assertThat(again.answers.subList(0, tooOld)).containsOnly(Outcome.TOO_OLD);
        assertThat(again.answers.subList(tooOld, 99)).containsOnly(Outcome.ACCEPTED);
        assertThat(again.answers.subList(99, 101)).containsExactly(Outcome.OTHER_CONTENT, Outcome.ACCEPTED);
    }

    @Test
    void anOustedClientDoesNotFightBackEvenIfItWasAwayAtTheTime() {
        TradingFloor floor = new TradingFloor();
        Seat first = floor.logOn(ALICE, OTHER);
        Seat second = floor.logOn(ALICE, WATCHED);
        floor.await("the first is told", () -> first.end == CloseCause.SUPERSEDED);

        floor.gatewayHost.crash();
        Seat third = floor.logOn(ALICE, OTHER);
        floor.gatewayHost.start();
        floor.await("the second is told", () -> second.end == CloseCause.SUPERSEDED);
        third.order(1, true, GTC);
        floor.await("the third trades", () -> third.answers.size() == 1);
    }

    @Test
    void aSlowReaderHasABoundedQueueAndThenGetsEveryReport() {
        TradingFloor floor = new TradingFloor();

        floor.world.network().setSocketBufferBytes(4 << 10);
        Raw alice = rawLogOn(floor, ALICE);
        Request large = TradingFloor.request(true, GTC);
        large.quantity = 1_000_000;
        alice.link().send(requests(ALICE, large));
        floor.await("the order rests", () -> alice.reportNumbers.size() == 1);
        alice.link().pauseReads(true);

        Seat bob = floor.logOn(BOB, WATCHED);
        for (int round = 1; round <= 10; round++) {
            int reports = 2 * 25_000 * round;
            bob.order(25_000, false, IOC);
            floor.await("the other trader is served", () -> bob.reports.size() == reports);
        }
        assertThat(((SimLink) alice.link()).peer().queuedBytes()).isBetween(4L << 20, (4L << 20) + 100);

        alice.link().pauseReads(false);
        floor.await("the slow reader has caught up", () -> alice.reportNumbers.size() == 250_001);
        assertThat(alice.reportNumbers).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aFloodingTraderIsHeldBackAndALightOneGoesAhead() {
        TradingFloor floor = new TradingFloor();
        Seat flood = floor.logOn(ALICE, TraderOptions.DEFAULT.withMaxUnanswered(1 << 20), WATCHED);
        Seat light = floor.logOn(BOB, WATCHED);
        var group = floor.exchange.group("oms-1").replicas();
        group.forEach(replica -> replica.host().pause());
        flood.order(120_000, true, IOC);
        floor.world.runFor(50 * World.MILLIS);
        light.order(1, true, GTC);
        floor.world.runFor(20 * World.MILLIS);
        group.forEach(replica -> replica.host().resume());
        floor.await("the light trader is answered", () -> light.answers.size() == 1);

        // It follows only the part of the flood that had filled the window.
        assertThat(light.lastSequence).isLessThan(60_000);
        floor.await("the flood is answered", () -> flood.answers.size() == 120_000);
        assertThat(flood.answers).containsOnly(Outcome.ACCEPTED);
        assertThat(flood.disconnects).isEmpty();
    }

    @Test
    void aDeadGroupDelaysOnlyItsOwnAccounts() {
        TradingFloor floor = new TradingFloor(2, 1L << 30);
        Seat bob = floor.logOn(BOB, WATCHED);
        var group = floor.exchange.group("oms-2").replicas();
        group.forEach(replica -> replica.host().crash());
        bob.order(10, true, GTC);
        floor.gatewayHost.crash();
        floor.gatewayHost.start();
        assertThat(traded(floor, ALICE, 10).answers).containsOnly(Outcome.ACCEPTED);
        assertThat(bob.answers).isEmpty();

        group.forEach(replica -> replica.host().start());
        floor.await("the other group is back", () -> bob.answers.size() == 10);
    }

    @Test
    void ordersAreCancelledWhenTheConnectionOrItsGatewayIsLost() {
        TradingFloor floor = new TradingFloor();
        List<Seat> seats = Stream.of(ALICE, BOB)
                .map(account -> floor.logOn(account, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED))
                .toList();
        seats.forEach(seat -> seat.order(3, true, GTC));
        floor.world.runFor(2 * Submission.LEASE_MS * World.MILLIS);
        assertThat(floor.orders(ALICE)).hasSize(3);

        seats.get(0).session.close();
        floor.await("the leaver's orders are gone", () -> floor.orders(ALICE).isEmpty());
        assertThat(floor.orders(BOB)).hasSize(3);
        floor.gatewayHost.crash();
        floor.await(
                "the dead gateway's orders are gone", () -> floor.orders(BOB).isEmpty());
    }

    @Test
    void aGatewayWhoseFileLacksAGroupSendsItsTradersOn() {
        TradingFloor floor = new TradingFloor(2, 1L << 30);
        ClusterConfig usual = floor.usual;
        Address address = new Address("behind", 1);
        List<NodeConfig> nodes = new ArrayList<>(usual.nodes());
        nodes.removeIf(node -> node.group().equals("oms-2"));
        nodes.add(new NodeConfig("behind", NodeConfig.GATEWAY, address, Path.of("behind")));
        ClusterConfig old =
                ClusterConfig.of(usual.id(), ExchangeSize.INSTRUMENTS, ExchangeSize.ACCOUNTS, usual.tuning(), nodes);
        floor.world
                .addHost("behind", (platform, disk, scratchpad) -> {
                    Key key = SimKeys.of(Scope.NODE, "behind");
                    var unused = new Gateway(platform, old, "behind", key, caller -> false);
                    // Simulated leaders know no memory, and so do not log the number of groups themselves.
                    OmsCall groups = new OmsCall.SetMemory(0, 0, 1, 2);
                    TradingFloor.callOnce(platform, usual.members("oms-1"), key, groups);
                })
                .start();
        floor.world.runFor(5 * World.SECONDS);

        Seat bob = floor.open(BOB, TraderOptions.DEFAULT, address);
        floor.world.runFor(World.SECONDS);

        assertThat(bob.end).isNull();
        assertThat(bob.disconnects).first().asString().contains("lacks oms-2");
    }

    @Test
    void unknownAccountsRevokedKeysAndImpossibleResumesEndTheSession() {
        TradingFloor floor = new TradingFloor();
        Seat stranger = floor.open(5_000, TraderOptions.DEFAULT, WATCHED);
        floor.await("the stranger is told", () -> stranger.end == CloseCause.UNKNOWN_ACCOUNT);
        floor.change(1, new OmsChange.AddAccounts(new AccountRange(5_000, 5_000, 1)));
        Seat added = floor.logOn(5_000, WATCHED);

        floor.change(1, new OmsChange.Revoke(SimKeys.of(Scope.TRADE, "5000").identity()));
        Seat late = floor.open(5_000, TraderOptions.DEFAULT, WATCHED);
        Seat ahead = floor.open(ALICE, TraderOptions.DEFAULT.withResumeAfter(new ReportCursor(1, 0)), WATCHED);
        floor.await("all are told", () -> added.end != null && late.end != null && ahead.end != null);
        assertThat(Arrays.asList(added.end, late.end, ahead.end))
                .containsExactly(CloseCause.REVOKED_KEY, CloseCause.REVOKED_KEY, CloseCause.AHEAD);
    }

    @Test
    void aKeyActsAndAsksOnlyAsItsOwnAccount() {
        TradingFloor floor = new TradingFloor();
        Raw alice = rawLogOn(floor, ALICE);
        for (OmsCall.Query query : List.of(
                OmsCall.GetBalances.of(BOB),
                new OmsCall.GetBalances(ALICE, -1, BOB),
                new OmsCall.GetOpenOrders(BOB, 0),
                new OmsCall.GetNotes(ALICE, 0))) {
            alice.send(new TraderMessage.Query(1, query));
        }
        alice.link().send(requests(BOB, TradingFloor.request(true, GTC)));
        assertThat(awaitClose(floor, alice).cause()).isEqualTo(CloseCause.NOT_ALLOWED);
        assertThat(alice.messages.subList(1, 5))
                .allMatch(message -> ((TraderMessage.Reply) message).reply() instanceof OmsReply.Failed);

        Raw admin = floor.connect(SimKeys.of(Scope.ADMIN, "" + ALICE));
        admin.send(logon(TraderMessage.VERSION, 1));
        assertThat(awaitClose(floor, admin).cause()).isEqualTo(CloseCause.NOT_ALLOWED);
    }

    @Test
    void aReplicasRequestWithAHighTagIsNotTakenForATraders() {
        TradingFloor floor = new TradingFloor();
        Raw admin = floor.connect(SimKeys.of(Scope.ADMIN, "operator"));

        admin.link().send(NodeMessage.CODEC.encode(new NodeMessage.GetExtent(1, "trades-1")));
        // This would get a trader's refusal if the link stayed open.
        admin.send(logon(TraderMessage.VERSION, 1));

        floor.world.runFor(World.SECONDS);
        assertThat(admin.messages).isEmpty();
    }

    @Test
    void malformedFramesGetAnErrorAndHarmNobodyElse() {
        TradingFloor floor = new TradingFloor();
        Seat bob = floor.logOn(BOB, WATCHED);
        Raw newer = floor.connect(SimKeys.of(Scope.TRADE, "" + ALICE));
        newer.send(logon(2, 1));
        assertThat(awaitClose(floor, newer).detail()).isEqualTo("this gateway speaks version 1, not 2");

        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 200; i++) {
            Raw raw = i % 2 == 0 ? rawLogOn(floor, ALICE) : floor.connect(SimKeys.of(Scope.TRADE, "" + ALICE));
            byte[] junk = new byte[random.nextInt(1, 30)];
            random.nextBytes(junk);
            junk[0] = (byte) random.nextInt(10);
            raw.link().send(new UnsafeBuffer(junk));
            raw.link().send(new UnsafeBuffer(new byte[1]));
            assertThat(awaitClose(floor, raw).cause()).isIn(CloseCause.MALFORMED, CloseCause.NOT_ALLOWED);
        }
        assertThat(bob.disconnects).isEmpty();
    }

    private static Seat traded(TradingFloor floor, int account, int orders) {
        Seat seat = floor.logOn(account, WATCHED);
        seat.order(orders, true, GTC);
        floor.await("all are answered", () -> seat.answers.size() == orders);
        return seat;
    }

    private static Raw rawLogOn(TradingFloor floor, int account) {
        Raw raw = floor.connect(SimKeys.of(Scope.TRADE, "" + account));
        raw.send(logon(TraderMessage.VERSION, floor.world.nowNs()));
        floor.await("the logon is answered", () -> !raw.messages.isEmpty());
        assertThat(raw.messages.get(0)).isInstanceOf(TraderMessage.LoggedOn.class);
        return raw;
    }

    private static TraderMessage.Closed awaitClose(TradingFloor floor, Raw raw) {
        floor.await(
                "the gateway closes the link",
                () -> raw.messages.stream().anyMatch(TraderMessage.Closed.class::isInstance));
        return (TraderMessage.Closed) raw.messages.get(raw.messages.size() - 1);
    }

    private static TraderMessage.Logon logon(int version, long client) {
        return new TraderMessage.Logon(version, TraderMessage.Logon.token(client, 1), true, false, 0, 0, false, 60_000);
    }

    private static DirectBuffer requests(int account, Request first) {
        first.account = account;
        first.number = 1;
        Writer frame = new Writer().u8(TraderMessage.REQUESTS);
        first.write(frame);
        return frame.view();
    }
}
