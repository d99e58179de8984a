package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway reads from both followers. Which of them it has chosen is random, so each test takes them in turn. */
public class SecondFollowerTest {
    private static final int ALICE = TradingFloor.FIRST_ACCOUNT;

    private final TradingFloor floor = new TradingFloor();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void noAnswerWaitsForAFollowerThatHasStopped(int follower) {
        Seat alice = settled();
        floor.world.network().cut(List.of(follower(follower)), List.of(floor.gatewayHost));
        long cutNs = floor.world.nowNs();
        trade(alice, 10);

        // Leaving a follower takes at least 40 ms.
        assertThat(floor.world.nowNs() - cutNs).isLessThan(30 * World.MILLIS);
        floor.world.network().mendAll();
        floor.world.runFor(World.SECONDS);
        assertThat(alice.answers).hasSize(20).containsOnly(Outcome.ACCEPTED);
        assertThat(alice.disconnects).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLogonWaitsOnlyBrieflyForAFrozenFollower(int follower) {
        logsOnDespite(follower, SimHost::pause);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLogonWaitsOnlyBrieflyForADeadFollower(int follower) {
        logsOnDespite(follower, SimHost::crash);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLogonWaitsOnlyBrieflyForAFollowerThatIsCutOffFromItsGroup(int follower) {
        logsOnDespite(
                follower, cut -> floor.world.network().cut(List.of(follower(1 - follower), leader()), List.of(cut)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFrozenFollowerIsLeftEvenWhileNobodyTrades(int follower) {
        assertThat(quietLogonNs(follower, 0)).isLessThan(800 * World.MILLIS);
    }

    @Test
    void aLogonWaitsOnlyBrieflyForAFrozenFollowerWhileNobodyTrades() {
        long worseNs =
                Math.max(quietLogonNs(0, World.SECONDS), new SecondFollowerTest().quietLogonNs(1, World.SECONDS));
        assertThat(worseNs).isLessThan(150 * World.MILLIS);
    }

    private long quietLogonNs(int frozenFollower, long quietNs) {
        settled();
        floor.world.runFor(quietNs);
        follower(frozenFollower).pause();
        long frozenNs = floor.world.nowNs();
        floor.logOn(ALICE + 1, WATCHED);
        return floor.world.nowNs() - frozenNs;
    }

    /** With thousands of accounts, that would stall the one follower that a new leader's commits need. */
    @Test
    void whenOneFollowerComesToLeadTheOtherIsNotToldTheAccountsAgain() {
        Seat alice = settled();
        List<SimHost> told = subscriptions();
        for (int round = 1; round <= 6; round++) {
            SimHost old = leader();
            told.clear();

            old.crash();
            tradeFor(alice, World.SECONDS);
            trade(floor.logOn(ALICE + round, WATCHED), 1);

            assertThat(told).isEmpty();
            old.start();
            floor.world.runFor(5 * World.SECONDS);
            tradeFor(alice, World.SECONDS);
        }
        assertThat(alice.answers).containsOnly(Outcome.ACCEPTED);
        assertThat(alice.disconnects).isEmpty();
    }

    @Test
    void aLeaderThatIsNearerThanTheFollowersIsReadBesideOneOfThemUntilTheyAreAsNear() {
        Seat alice = settled();
        moveFollowersAway(alice, 30 * World.MILLIS);
        assertThat(sourcesOf(alice)).hasSize(2).contains(leader());
        long startNs = floor.world.nowNs();
        trade(alice, 1);
        assertThat(floor.world.nowNs() - startNs).isLessThan(30 * World.MILLIS);

        moveFollowersAway(alice, 0);

        assertThat(sourcesOf(alice)).containsExactlyInAnyOrder(follower(0), follower(1));
    }

    @Test
    void whenThatLeaderDiesNobodyIsToldTheAccountsUntilItsSuccessorHasSettled() {
        Seat alice = settled();
        List<SimHost> told = subscriptions();
        for (int round = 0; round < 4; round++) {
            SimHost old = leader();
            floor.world.network().delay(old, floor.gatewayHost, 0);
            moveFollowersAway(alice, 2 * World.MILLIS);
            assertThat(sourcesOf(alice)).hasSize(2).contains(old);
            told.clear();

            old.crash();
            tradeFor(alice, World.SECONDS);

            assertThat(told).isEmpty();
            old.start();
        }
        assertThat(alice.answers).containsOnly(Outcome.ACCEPTED);
        assertThat(alice.disconnects).isEmpty();
    }

    private void moveFollowersAway(Seat seat, long delayNs) {
        List.of(0, 1).forEach(i -> floor.world.network().delay(follower(i), floor.gatewayHost, delayNs));
        tradeFor(seat, 5 * World.SECONDS);
    }

    private Set<SimHost> sourcesOf(Seat seat) {
        Set<SimHost> senders = new HashSet<>();
        floor.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Picked && link.remote().equals(floor.gatewayHost)) {
                senders.add(link.local());
            }
        });
        trade(seat, 1);
        floor.world.runFor(100 * World.MILLIS);
        return senders;
    }

    /** The members that the gateway tells of all its accounts from now on. */
    private List<SimHost> subscriptions() {
        List<SimHost> told = new ArrayList<>();
        floor.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.SubscribeAccounts && link.local().equals(floor.gatewayHost)) {
                told.add(link.remote());
            }
        });
        return told;
    }

    private void tradeFor(Seat seat, long lengthNs) {
        for (long endNs = floor.world.nowNs() + lengthNs; floor.world.nowNs() < endNs; ) {
            trade(seat, 1);
        }
    }

    /** The quicker follower passes the logon's answer before it has heard of the account. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    public void aFollowerThatHearsOfAnAccountLateHidesNoneOfItsReports(int follower) {
        Seat alice = settled();
        floor.world.network().delay(floor.gatewayHost, follower(follower), 35 * World.MILLIS);
        floor.world.network().delay(follower(1 - follower), floor.gatewayHost, 10 * World.MILLIS);
        for (int account = ALICE + 1; account < ALICE + 10; account++) {
            long startNs = floor.world.nowNs();
            Seat seat = floor.logOn(account, WATCHED);
            trade(seat, 2);

            assertThat(floor.world.nowNs() - startNs).isLessThan(200 * World.MILLIS);
            assertThat(seat.disconnects).isEmpty();
        }
        assertThat(alice.disconnects).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void followersWhoseStreamsDifferEndTheSessions(int follower) {
        Seat alice = settled();
        SimHost wrong = follower(follower);
        boolean[] altered = {false};
        floor.world.trace().onReceive((link, frame) -> {
            if (!altered[0]
                    && link.local().equals(floor.gatewayHost)
                    && link.remote().equals(wrong)
                    && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Picked picked
                    && picked.excerpt().messages().capacity() > 0) {
                altered[0] = true;
                DirectBuffer other = NodeMessage.CODEC.encode(withOtherChecksum(picked));
                other.getBytes(0, frame.byteArray(), 0, frame.capacity());
            }
        });
        trade(alice, 1);
        floor.world.runFor(3 * World.SECONDS);
        trade(alice, 1);

        assertThat(alice.disconnects).first().asString().contains("two members' reports differ");
        assertThat(alice.answers).hasSize(12).containsOnly(Outcome.ACCEPTED);
    }

    private static NodeMessage withOtherChecksum(NodeMessage.Picked picked) {
        Excerpt sent = picked.excerpt();
        Position last = new Position(sent.last().id(), sent.last().checksum() ^ 1);
        return new NodeMessage.Picked(
                picked.subscription(),
                new Excerpt(sent.after(), last, sent.lastPickedId(), sent.checksum(), sent.messages()));
    }

    @Test
    void aLoopWithNoTradersReadsOnceAndSeldomAsksWhereTheStreamEnds() {
        Seat elsewhere = floor.logOn(ALICE, TradingFloor.OTHER);
        floor.world.runFor(World.SECONDS);
        List<SimHost> senders = new ArrayList<>();
        List<SimHost> asked = new ArrayList<>();
        floor.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Picked && link.remote().equals(floor.gatewayHost)) {
                senders.add(link.local());
            } else if (message instanceof NodeMessage.GetEnd && link.local().equals(floor.gatewayHost)) {
                asked.add(link.remote());
            }
        });
        for (long endNs = floor.world.nowNs() + World.SECONDS; floor.world.nowNs() < endNs; ) {
            trade(elsewhere, 1);
        }

        assertThat(senders.stream().distinct()).hasSize(1);
        assertThat(asked).hasSizeBetween(9, 18);
    }

    @Test
    void aLoopPollsLessOftenOnlyWhileAnswersAreSlow() {
        floor.world.hosts().forEach(host -> host.disk().setLongestLatencyNs(500 * World.MICROS));
        Seat alice = settled();
        // On these disks, three commits and the agreement on each take 2 to 4.6 ms.
        assertThat(pollIntervalAfterTrading(alice)).isBetween(170 * World.MICROS, 385 * World.MICROS);

        floor.world.network().delay(floor.gatewayHost, leader(), 30 * World.MILLIS);
        assertThat(pollIntervalAfterTrading(alice)).isBetween(395 * World.MICROS, 400 * World.MICROS);

        floor.world.network().delay(floor.gatewayHost, leader(), 0);
        assertThat(pollIntervalAfterTrading(alice)).isLessThan(385 * World.MICROS);
    }

    private long pollIntervalAfterTrading(Seat seat) {
        for (int round = 0; round < 30; round++) {
            trade(seat, 64);
        }
        return floor.sessions().pollIntervalNs();
    }

    private void logsOnDespite(int follower, Consumer<SimHost> fault) {
        Seat alice = settled();
        fault.accept(follower(follower));
        long faultNs = floor.world.nowNs();
        trade(alice, 1);
        Seat bob = floor.logOn(ALICE + 1, WATCHED);

        assertThat(floor.world.nowNs() - faultNs).isLessThan(150 * World.MILLIS);
        assertThat(bob.disconnects).isEmpty();
    }

    private Seat settled() {
        Seat alice = floor.logOn(ALICE, WATCHED);
        floor.world.runFor(World.SECONDS);
        trade(alice, 10);
        return alice;
    }

    private void trade(Seat seat, int orders) {
        seat.order(orders, true, GTC);
        floor.await("all are answered", () -> seat.session.unanswered() == 0);
    }

    private SimHost leader() {
        return floor.exchange.awaitLeader(floor.exchange.group("oms-1")).host();
    }

    private SimHost follower(int index) {
        Group oms = floor.exchange.group("oms-1");
        return oms.others(floor.exchange.awaitLeader(oms)).get(index).host();
    }
}
