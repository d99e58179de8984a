package io.kestrel.gateway.session.submit;

import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReportCursor;
import io.kestrel.config.Tuning;
import io.kestrel.gateway.session.TraderPort;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One gateway loop's traders, before a leader whose speed and round trip the test sets. */
class SubmitterTest {
    private static final Member LEADER = new Member("leader", new Address("leader", 1));
    private static final long RETENTION_BYTES = 1L << 30;

    private final World world = new World(1);
    private final List<Trader> traders = new ArrayList<>();
    private long roundTripNs = 2 * MILLIS;
    private long requestNs = 2_000;
    private long deadlineMs;
    private boolean takesShed;
    private long busyUntilNs;
    private @Nullable Platform gateway;
    private @Nullable Submitter submitter;

    SubmitterTest() {
        world.addHost(
                        "leader",
                        (platform, disk, scratchpad) ->
                                platform.network().listen(LEADER.address(), Link.MAX_FRAME_BYTES, new Leader()))
                .start();
        world.addHost("gateway", (platform, disk, scratchpad) -> {
                    Key key = new Key(new Identity(Scope.NODE, "gateway", 0), "");
                    Submitter started = new Submitter(platform, List.of(LEADER), key, 16 << 20, 1);
                    gateway = platform;
                    submitter = started;
                    platform.add(nowNs -> {
                        started.poll(nowNs);
                        return false;
                    });
                })
                .start();
        world.runFor(100 * MILLIS);
    }

    @Test
    void aBusyTraderKeepsUpWhileRoundTripsAreLong() {
        roundTripNs = 300 * MILLIS;
        Trader busy = new Trader(10_000);
        Trader light = new Trader(10);

        trade(10);

        assertThat(busy.worstWaitMs()).isLessThan(1_500);
        assertThat(light.worstWaitMs()).isLessThan(320);
    }

    /** The rates follow the generator's law, and add up to a tenth more than the leader takes. */
    @Test
    void anOverloadDoesNotFallOnLightTraders() {
        IntStream.rangeClosed(1, 2_000).forEach(rank -> new Trader(2_900 / Math.pow(rank, 0.7)));
        requestNs = (long) (1.1
                * SECONDS
                / traders.stream().mapToDouble(trader -> trader.rate).sum());

        trade(30);

        double share = equalShare((double) SECONDS / requestNs);
        // What a trader sends beyond an equal share piles up, and nothing else costs it more than a second.
        assertThat(traders)
                .allSatisfy(trader -> assertThat(trader.worstWaitMs())
                        .isLessThan(1_000 + (long) (30_000 * Math.max(0, 1 - share / trader.rate))));
        // Rounds give the very busiest somewhat more than that.
        assertThat(traders)
                .allSatisfy(trader -> assertThat(trader.worstWaitMs()).isLessThan(22_000));
        assertThat(traders.subList(99, traders.size()))
                .allSatisfy(trader -> assertThat(trader.worstWaitMs()).isLessThan(1_000));
    }

    /** The rates add up to thrice what the leader can serve, and it refuses a request in a fifth of the time. */
    @Test
    void inAnOverloadNoRequestWaitsMuchBeyondItsDeadline() {
        deadlineMs = 2_000;
        IntStream.rangeClosed(1, 300).forEach(rank -> new Trader(24_000 / Math.pow(rank, 0.7)));
        requestNs = (long) (3.0
                * SECONDS
                / traders.stream().mapToDouble(trader -> trader.rate).sum());

        trade(8);

        assertThat(traders)
                .allSatisfy(trader -> assertThat(trader.worstWaitMs()).isLessThan(deadlineMs + 1_000));
    }

    /** Even to refuse them all would take the leader a fifth longer than it has. */
    @Test
    void whenRefusalsAloneAreTooManyTheBusyWaitAlikeAndTheLightHardlyAtAll() {
        deadlineMs = 1_000;
        IntStream.rangeClosed(1, 300).forEach(rank -> new Trader(24_000 / Math.pow(rank, 0.7)));
        requestNs = (long) (6.0
                * SECONDS
                / traders.stream().mapToDouble(trader -> trader.rate).sum());
        Trader light = new Trader(10);

        trade(10);

        assertThat(light.worstWaitMs()).isLessThan(1_000);
        assertThat(traders)
                .allSatisfy(trader -> assertThat(trader.worstWaitMs()).isLessThan(5_000));
    }

    @Test
    void atThriceCapacityTheHeavyAreShedAndNobodyWaitsLong() {
        double capacity = offerAfterSomeCalm(3);
        double share = equalShare(capacity);
        trade(2);
        assertThat(traders)
                .allSatisfy(trader -> assertThat(trader.worstWaitMs()).isLessThan(1_500));
        traders.forEach(Trader::forgetWaits);
        long servedBefore = served();

        trade(4);

        assertThat(traders)
                .allSatisfy(trader -> assertThat(trader.worstWaitMs()).isLessThan(250));
        assertThat((served() - servedBefore) / 4.0).isGreaterThan(0.8 * capacity);
        assertThat(traders)
                .filteredOn(trader -> trader.rate < 0.7 * share)
                .isNotEmpty()
                .allMatch(trader -> trader.shed == 0);

        requestNs /= 6;
        trade(1);
        long refused = traders.stream().mapToLong(trader -> trader.shed).sum();
        trade(1);
        assertThat(traders.stream().mapToLong(trader -> trader.shed).sum()).isEqualTo(refused);
    }

    /** A round of turns takes longer than a heavy trader's requests may wait, so nearly all wait to be shed at once. */
    @Test
    void theHeaviestKeepsUpAmongManyThatAreShed() {
        Trader heaviest = new Trader(100_000);
        IntStream.range(0, 300).forEach(crowd -> new Trader(600));
        offerAfterSomeCalm(6);
        trade(4);
        heaviest.forgetWaits();

        trade(3);

        assertThat(heaviest.worstWaitMs()).isLessThan(150);
    }

    @Test
    void aHeavyTraderThatSlowsDownToItsShareIsServedAgain() {
        IntStream.range(0, 600).forEach(crowd -> new Trader(400));
        Trader reformed = new Trader(5_000);
        offerAfterSomeCalm(6);
        trade(3);
        reformed.slowTo(40);
        trade(1);
        long shed = reformed.shed;

        trade(3);

        assertThat(reformed.shed).isPositive().isEqualTo(shed);
    }

    @Test
    void whenRefusalsAloneAreTooManyTheLightAreServedPromptly() {
        offerAfterSomeCalm(3);
        List<Trader> light = traders.subList(125, 127);
        trade(3);
        requestNs *= 6;
        trade(3);
        light.forEach(Trader::forgetWaits);

        trade(3);

        assertThat(light).allSatisfy(trader -> {
            assertThat(trader.shed).isZero();
            assertThat(trader.worstWaitMs()).isLessThan(250);
        });
    }

    @Test
    void aFailoverWithinAnOverloadMakesNobodyHeavyOrLight() {
        double share = equalShare(offerAfterSomeCalm(3));
        trade(3);

        busyUntilNs = world.nowNs() + 2 * SECONDS;
        trade(4);
        Trader heaviest = traders.get(0);
        heaviest.forgetWaits();
        trade(4);

        assertThat(traders)
                .filteredOn(trader -> trader.rate < 0.7 * share)
                .isNotEmpty()
                .allMatch(trader -> trader.shed == 0);
        assertThat(heaviest.worstWaitMs()).isLessThan(250);
    }

    @Test
    void aBurstIsNotShed() {
        offerAfterSomeCalm(3);
        trade(0.7);
        requestNs /= 100;
        trade(2);

        assertThat(traders).anyMatch(trader -> trader.worstWaitMs() > 500).allMatch(trader -> trader.shed == 0);
    }

    @Test
    void norIsWhatPilesUpInAFailover() {
        offerAfterSomeCalm(0.75);
        busyUntilNs = world.nowNs() + SECONDS;
        trade(6);

        assertThat(traders).anyMatch(trader -> trader.worstWaitMs() > 2_000).allMatch(trader -> trader.shed == 0);
    }

    @Test
    void norIsOneTradersFloodWhileTheVenueHasRoom() {
        takesShed = true;
        Trader flood = new Trader(1_000_000);
        requestNs = 500;

        trade(7);

        assertThat(flood.worstWaitMs()).isGreaterThan(1_000);
        assertThat(flood.shed).isZero();
    }

    @Test
    void norIsATraderThatAsksToWait() {
        offerAfterSomeCalm(3);
        Trader heaviest = traders.get(0);
        heaviest.lane.neverShed();
        trade(3);

        assertThat(heaviest.shed).isZero();
        assertThat(traders.get(1).shed).isPositive();
    }

    @Test
    void aTraderIsNotSlowedDownForBeingShed() {
        Report refusal = new Report();
        refusal.kind = Report.Kind.REFUSED;
        refusal.outcome = Outcome.OVERLOADED;
        offerAfterSomeCalm(3);
        Submitter.Lane heaviest = traders.get(0).lane;
        assertThat(heaviest.isWaste(refusal)).isTrue();

        trade(2);

        assertThat(heaviest.isWaste(refusal)).isFalse();
    }

    @Test
    void norIsAnythingUnderEarlierRules() {
        offerAfterSomeCalm(3);
        takesShed = false;
        trade(3);

        assertThat(traders).allMatch(trader -> trader.shed == 0);
    }

    /** The rates follow the generator's law, but for a few light traders. Returns the capacity. */
    private double offerAfterSomeCalm(double timesCapacity) {
        takesShed = true;
        IntStream.rangeClosed(1, 125).forEach(rank -> new Trader(24_000 / Math.pow(rank, 0.7)));
        IntStream.rangeClosed(1, 10).forEach(rank -> new Trader(40 * rank));
        requestNs = 500;
        trade(5);
        requestNs = (long) (timesCapacity
                * SECONDS
                / traders.stream().mapToDouble(trader -> trader.rate).sum());
        return (double) SECONDS / requestNs;
    }

    private long served() {
        return traders.stream()
                .mapToLong(trader -> trader.applied - trader.shed)
                .sum();
    }

    @Test
    void floodsFromAFewKeysKeepANewcomersWaitShort() {
        IntStream.range(0, 4).forEach(flood -> new Trader(1_000_000));
        Trader light = new Trader(100);

        trade(2);

        assertThat(light.worstWaitMs()).isLessThan(25);
    }

    @Test
    void aFloodTakesLittleOfAnOverloadedLeader() {
        requestNs = 20_000;
        Trader flood = new Trader(1_000_000);
        IntStream.range(0, 500).forEach(other -> new Trader(100));

        trade(10);

        assertThat(flood.applied).isLessThan(10 * SECONDS / requestNs / 10);
        assertThat(traders.subList(1, traders.size()))
                .allSatisfy(other -> assertThat(other.worstWaitMs()).isLessThan(1_000));
    }

    @Test
    void longRoundTripsGiveNoMoreToAnAccountThatHasUsedUpItsShare() {
        roundTripNs = 150 * MILLIS;
        Trader flood = new Trader(1_000_000, 1 << 20);
        trade(5);
        long before = flood.applied;

        trade(5);

        assertThat(flood.applied - before).isLessThan(5 * 12_000);
    }

    @Test
    void lateRequestsGiveAnAccountNoMoreThanItsShare() {
        deadlineMs = 1;
        Trader flood = new Trader(1_000_000, 1 << 20);

        trade(10);

        assertThat(flood.applied).isBetween(100_000L, 50_000 + 10 * 11_000L);
    }

    /** A request's reports take about 64 bytes. Only the first rounds go faster. */
    @Test
    void aBrokerNeedsMinutesToPushOthersReportsOut() {
        Trader broker = new Trader(1_000_000, AccountShare.ofBroker(requireNonNull(gateway), Tuning.DEFAULT, 32, 32));

        trade(1);

        assertThat(Tuning.DEFAULT.mostReportBytes() / (64 * broker.applied))
                .as("seconds of reports")
                .isBetween(850L, 1_000L);
    }

    @Test
    void soDoesOneWhoseAccountsAreDividedUnevenly() {
        for (int session = 0; session < 16; session++) {
            int accounts = session == 0 ? 985 : 1;
            new Trader(
                    session == 0 ? 200_000 : 10_000,
                    AccountShare.ofBroker(requireNonNull(gateway), Tuning.DEFAULT, accounts, 1_000));
        }

        trade(2);

        long perSecond = traders.stream().mapToLong(trader -> trader.applied).sum() / 2;
        KnownBug.expectFailure(
                "D4",
                "seconds of reports",
                () -> assertThat(Tuning.DEFAULT.mostReportBytes() / (64 * perSecond))
                        .as("seconds of reports")
                        .isGreaterThan(850L));
    }

    @Test
    void aSlowPaceIsNotForgiven() {
        Tuning tight = new Tuning(75, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 0, 1L << 30, 1L << 30);
        Trader broker = new Trader(1_000_000, AccountShare.ofBroker(requireNonNull(gateway), tight, 1, 32));

        trade(20);

        assertThat(broker.applied / 20).as("requests a second").isBetween(450L, 750L);
    }

    @Test
    void theLongestClientOrderIdsCountThreeTimes() {
        AccountShare share = new AccountShare(requireNonNull(gateway), RETENTION_BYTES);
        long saved = share.savedRequests();

        for (int request = 1; request <= 1_000; request++) {
            share.onClientOrderId(64);
            assertThat(share.hasRoomAfter(request)).isTrue();
        }

        assertThat(saved - share.savedRequests()).isEqualTo(3_000);
    }

    @Test
    void aBatchsWaitForALeaderIsNotAddedToTheLogsTime() {
        SimHost leader = world.hosts().get(0);
        LogClock clock = requireNonNull(submitter).clock;
        leader.crash();
        new Trader(10);
        trade(3);

        leader.start();

        assertThat(world.runUntil(clock::isCurrent, 5 * SECONDS)).isTrue();
        assertThat(clock.timeAt(requireNonNull(gateway).nanoTime()) - world.nowNs() / MILLIS)
                .isBetween(-10L, 0L);
    }

    /** The rate that equal turns give each of the busiest, when the others have all that they ask for. */
    private double equalShare(double capacity) {
        double left = capacity;
        int sharing = traders.size();
        for (double rate :
                traders.stream().mapToDouble(trader -> trader.rate).sorted().toArray()) {
            if (rate < left / sharing) {
                left -= rate;
                sharing--;
            }
        }
        return left / sharing;
    }

    private void trade(double seconds) {
        for (int step = 0; step < 100 * seconds; step++) {
            for (int tenth = 0; tenth < 10; tenth++) {
                for (int at = tenth; at < traders.size(); at += 10) {
                    traders.get(at).sendDue();
                }
                world.runFor(MILLIS);
            }
        }
    }

    /** Takes requests one after another, and confirms each batch a round trip after its last. */
    private final class Leader implements Link.Listener {
        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            if (!(NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Submit submit)) {
                link.send(NodeMessage.CODEC.encode(new NodeMessage.Leadership(1, true, List.of(LEADER))));
                return;
            }
            busyUntilNs = Math.max(busyUntilNs, world.nowNs());
            int waitedMs = (int) ((busyUntilNs - world.nowNs()) / MILLIS);
            int shedEnd = 0;
            List<Trader> senders = new ArrayList<>();
            Submission submission = new Submission();
            Reader items = new Reader().wrap(submit.batch());
            for (Reader item = new Reader(); items.nextMessage(item); ) {
                if (submission.read(item).kind == Submission.Kind.SHED) {
                    shedEnd = items.position() + submission.shedBytes;
                    continue;
                }
                Trader sender = traders.get(submission.account - 1);
                senders.add(sender);
                boolean shed = items.position() <= shedEnd;
                sender.shed += shed ? 1 : 0;
                boolean late = deadlineMs != 0 && submission.request.deadlineMs < busyUntilNs / MILLIS;
                busyUntilNs += shed ? requestNs / 16 : late ? requestNs / 5 : requestNs;
            }
            int bytes = submit.batch().capacity();
            world.after(busyUntilNs + roundTripNs - world.nowNs(), () -> {
                senders.forEach(Trader::onApplied);
                link.send(NodeMessage.CODEC.encode(
                        new NodeMessage.Submitted(bytes, world.nowNs() / MILLIS, 0).afterWaiting(waitedMs, takesShed)));
            });
        }

        @Override
        public void onClose(Link link, String cause) {}
    }

    /** Has requests due at an even rate, and keeps them while it is not read. */
    private final class Trader implements TraderPort {
        /** About what one read of a socket brings. */
        private static final int READ_REQUESTS = 5_000;

        double rate;
        private long startNs = world.nowNs();
        private final Request request = new Request();
        private final Submitter.Lane lane;
        private boolean paused;
        long applied;
        long shed;
        private long countedFromNs;
        private long worstWaitNs;

        Trader(double rate) {
            this(rate, RETENTION_BYTES);
        }

        Trader(double rate, long retentionBytes) {
            this(rate, new AccountShare(requireNonNull(gateway), retentionBytes));
        }

        Trader(double rate, AccountShare share) {
            this.rate = rate;
            traders.add(this);
            request.account = traders.size();
            request.instrument = 1;
            request.price = 10_000;
            request.quantity = 1;
            lane = requireNonNull(submitter).lane(request.account, this, share, () -> applied);
        }

        void sendDue() {
            for (int left = paused ? 0 : READ_REQUESTS;
                    left > 0 && dueNs(request.number + 1) <= world.nowNs();
                    left--) {
                request.number++;
                request.deadlineMs = deadlineMs == 0 ? 0 : dueNs(request.number) / MILLIS + deadlineMs;
                assertThat(lane.submit(request)).isTrue();
            }
        }

        void onApplied() {
            if (dueNs(++applied) >= countedFromNs) {
                worstWaitNs = Math.max(worstWaitNs, world.nowNs() - dueNs(applied));
            }
        }

        /** The waits of its earlier requests then mean nothing. */
        void slowTo(double newRate) {
            rate = newRate;
            startNs = world.nowNs() - (long) (request.number * SECONDS / rate);
        }

        /** Only requests that are due from now on count. */
        void forgetWaits() {
            worstWaitNs = 0;
            countedFromNs = world.nowNs();
        }

        /** Counts a request that is still waiting. */
        long worstWaitMs() {
            return Math.max(worstWaitNs, world.nowNs() - dueNs(applied + 1)) / MILLIS;
        }

        private long dueNs(long number) {
            return startNs + (long) (number * SECONDS / rate);
        }

        @Override
        public void pauseReads(boolean nowPaused) {
            paused = nowPaused;
        }

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {}

        @Override
        public void sendReport(long streamId, Reader report) {}

        @Override
        public void send(TraderMessage message) {}

        @Override
        public void close(TraderMessage.Closed closed) {}

        @Override
        public long queuedBytes() {
            return 0;
        }
    }
}
