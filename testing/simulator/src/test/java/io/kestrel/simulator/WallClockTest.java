package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trades and transfers are dated by most members' clocks. */
class WallClockTest {
    private static final long YEAR_MS = 365L * 86_400_000;
    private static final List<String> GROUPS = List.of("oms-1", "matching-1");

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MS, -YEAR_MS, 5_000})
    void oneWrongClockMisdatesNothingAndIsNamed(long errorMs) {
        var scenario = new Scenario(3);
        for (String group : GROUPS) {
            SimReplica wrong = scenario.peersOf(scenario.awaitLeader(group)).get(0);
            wrong.host().jumpWallClock(errorMs);
            scenario.handOver(wrong);
            assertDates(scenario, 0);

            scenario.waitSeconds(1);
            assertThat(metric(wrong, Metric.CLOCK_OFFSET_SECONDS, "") / 1_000_000)
                    .isBetween(errorMs - 100, errorMs + 100);
            assertThat(scenario.exchange.replicas())
                    .filteredOn(replica -> replica.group().equals(group))
                    .filteredOn(replica -> metric(replica, Metric.ALARM, "clock_differs") == 1)
                    .containsExactly(wrong);
            assertThat(wrong.measure().isReady()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000})
    void aNewGroupTakesNoDateFromTwoClocksThatDiffer(long errorMs) {
        var world = new World(1);
        var exchange = new Exchange(world, ExchangeSize.of(3));
        List<SimReplica> members = exchange.group("oms-1").replicas();
        members.get(0).host().jumpWallClock(errorMs);
        members.subList(0, 2).forEach(member -> member.host().start());
        world.runFor(5 * World.SECONDS);

        assertThat(members.subList(0, 2))
                .allSatisfy(member ->
                        assertThat(member.status().orElseThrow().waitingFor()).contains("correct the clock"));

        long fromMs = members.get(2).host().epochMillis();
        exchange.open();
        exchange.trade(50);
        exchange.drainAndAudit();
        long toMs = members.get(2).host().epochMillis();
        assertThat(exchange.wiretap().stream("trades-1").decode(in -> new Trade().read(in).timeMs))
                .isNotEmpty()
                .allSatisfy(timeMs -> assertThat(timeMs).isBetween(fromMs, toMs));
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MS, -YEAR_MS})
    void ofTwoClocksTheOneNearerTheLogCountsAlsoAfterARestart(long errorMs) {
        var scenario = new Scenario(3);
        for (String group : GROUPS) {
            SimReplica old = scenario.awaitLeader(group);
            SimReplica wrong = scenario.peersOf(old).get(0);
            wrong.host().jumpWallClock(errorMs);
            scenario.group(group).hosts().forEach(host -> host.crash());
            scenario.waitSeconds(5);
            scenario.peersOf(old).forEach(peer -> peer.host().start());
            if (!scenario.awaitLeader(group).equals(wrong)) {
                scenario.waitSeconds(1);
                scenario.handOver(wrong);
            }
            assertDates(scenario, 0, old.host()::start);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MS, -YEAR_MS})
    void aJumpOfMostClocksAndTheirReturnMisdateNothing(long errorMs) {
        var scenario = new Scenario(5);
        List<SimReplica> majority = new ArrayList<>();
        for (String group : GROUPS) {
            majority.addAll(scenario.peersOf(scenario.awaitLeader(group)).subList(0, 3));
        }
        long term = scenario.statusOf(scenario.awaitLeader("matching-1")).term();

        majority.forEach(replica -> replica.host().jumpWallClock(errorMs));
        scenario.waitSeconds(1);
        assertDates(scenario, 0);
        majority.forEach(replica -> replica.host().jumpWallClock(-errorMs));
        scenario.waitSeconds(1);
        assertDates(scenario, 0);

        assertThat(scenario.statusOf(scenario.awaitLeader("matching-1")).term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MS, -YEAR_MS})
    void twoWrongClocksOfFiveMisdateNothingWhileTwoRightOnesAreDown(long errorMs) {
        var scenario = new Scenario(5);
        List<SimReplica> down = new ArrayList<>();
        for (String group : GROUPS) {
            List<SimReplica> followers = scenario.peersOf(scenario.awaitLeader(group));
            followers.subList(0, 2).forEach(replica -> replica.host().jumpWallClock(errorMs));
            down.addAll(followers.subList(2, 4));
        }
        scenario.waitSeconds(1);
        down.forEach(replica -> replica.host().crash());
        scenario.waitSeconds(5);

        assertDates(scenario, 0, () -> down.forEach(replica -> replica.host().start()));
    }

    /** A member that wakes from a pause answers as late, and its reading fits the wrong clock as well as the right ones. */
    @ParameterizedTest
    @ValueSource(longs = {20_000, -20_000})
    void aLateAnswerIsNoSecondVoteForTheLeadersWrongClock(long errorMs) {
        var scenario = new Scenario(3);
        for (String group : GROUPS) {
            SimReplica wrong = scenario.awaitLeader(group);
            SimReplica late = scenario.peersOf(wrong).get(0);
            wrong.host().jumpWallClock(errorMs);
            scenario.waitSeconds(1);
            scenario.world.network().delay(wrong.host(), late.host(), 300 * World.MILLIS);
            scenario.world.network().delay(late.host(), wrong.host(), 300 * World.MILLIS);
        }
        scenario.waitSeconds(3);

        for (int round = 0; round < 5; round++) {
            int trades = tradeTimes(scenario).size();
            long fromMs = scenario.exchange.operator().host().epochMillis() - 10;
            scenario.trade(20);
            scenario.world.runFor(100 * World.MILLIS);
            long toMs = scenario.exchange.operator().host().epochMillis() + 10;
            assertThat(tradeTimes(scenario).stream().skip(trades))
                    .allMatch(timeMs -> timeMs >= fromMs && timeMs <= toMs);
        }
        assertThat(tradeTimes(scenario)).isNotEmpty();
    }

    @Test
    void aCorrectionThatNoEntryShowsOutlastsAPauseOfTheWholeGroup() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("matching-1");
        List<SimHost> hosts = scenario.group("matching-1").hosts();
        hosts.forEach(host -> host.jumpWallClock(YEAR_MS));
        scenario.waitSeconds(3);
        long lastIndex = scenario.statusOf(leader).lastIndex();
        // Its calls would have the correction logged.
        scenario.group("oms-1").hosts().forEach(SimHost::pause);
        hosts.forEach(host -> host.jumpWallClock(-YEAR_MS));
        scenario.waitSeconds(2);
        assertThat(scenario.statusOf(leader).lastIndex()).isEqualTo(lastIndex);
        hosts.forEach(SimHost::pause);
        scenario.group("oms-1").hosts().forEach(SimHost::resume);
        scenario.cut(scenario.awaitLeader("oms-1"), "matching-1");
        scenario.exchange.traders().send(100);
        scenario.world.runFor(3_100 * World.MILLIS);

        // The leader wakes first, and has forgotten the others' clocks.
        leader.host().resume();
        scenario.world.runFor(5 * World.MILLIS);
        scenario.world.network().mendAll();
        scenario.world.runFor(10 * World.MILLIS);
        hosts.forEach(SimHost::resume);

        assertDates(scenario, 0);
    }

    /** It first saw the log's last entry at its start, so the log's time is behind by that entry's age. */
    @Test
    void aMemberThatRestartedInAQuietTimeKeepsWhatAllClocksGave() {
        var scenario = new Scenario(3);
        SimReplica old = scenario.awaitLeader("oms-1");
        SimReplica slow = scenario.peersOf(old).get(0);
        // Sessions would keep the log busy.
        scenario.world.hosts().stream()
                .filter(host -> host.name().startsWith("gateway"))
                .forEach(SimHost::crash);
        slow.host().jumpWallClock(-5_000);
        scenario.waitSeconds(25);
        for (SimReplica follower : scenario.peersOf(old)) {
            follower.host().crash();
            follower.host().start();
            scenario.waitSeconds(1);
        }
        slow.host().pause();
        old.host().crash();
        scenario.waitSeconds(4);
        slow.host().resume();
        scenario.awaitLeader("oms-1");
        int changes = changeTimes(scenario).size();
        long fromMs = scenario.exchange.operator().host().epochMillis() - 100;

        scenario.exchange.topUp();
        scenario.waitSeconds(2);

        assertThat(changeTimes(scenario).stream().skip(changes))
                .isNotEmpty()
                .allSatisfy(timeMs -> assertThat(timeMs).isGreaterThan(fromMs));
    }

    @Test
    void aMemberThatWasPausedKeepsWhatAllClocksGaveIfTheLogWasQuiet() {
        assertThat(msEarlyAfterAPause(false)).isLessThan(100);
    }

    /** The entry that waited in its socket seems new, so the log's time is behind by the pause. */
    @Test
    void andIfAnEntryWaitedForIt() {
        assertThat(msEarlyAfterAPause(true)).isLessThan(100);
    }

    /** Returns how early a transfer is dated, once a paused member has taken over beside one with a slow clock. */
    private static long msEarlyAfterAPause(boolean entryWaits) {
        var scenario = new Scenario(3);
        SimReplica old = scenario.awaitLeader("oms-1");
        SimReplica slow = scenario.peersOf(old).get(0);
        SimReplica paused = scenario.peersOf(old).get(1);
        // Sessions would keep the log busy.
        scenario.exchange.gateways().forEach(SimHost::crash);
        slow.host().jumpWallClock(-5_000);
        scenario.waitSeconds(25);
        paused.host().pause();
        if (entryWaits) {
            scenario.exchange.topUp();
        }
        scenario.world.runFor(40 * World.MILLIS);
        old.host().pause();
        slow.host().pause();
        scenario.waitSeconds(4);
        paused.host().resume();
        scenario.waitSeconds(1);
        slow.host().resume();
        scenario.exchange.await("the paused member leads", () -> paused.hasRole("leader"));
        int changes = changeTimes(scenario).size();
        long fromMs = scenario.exchange.operator().host().epochMillis();

        scenario.exchange.topUp();
        scenario.waitSeconds(2);

        return fromMs - changeTimes(scenario).get(changes);
    }

    @Test
    void aSmallCorrectionPutsNoTimesOutOfOrder() {
        var scenario = new Scenario(3);
        scenario.group("matching-1").hosts().forEach(host -> host.jumpWallClock(-900));
        for (int round = 0; round < 20; round++) {
            scenario.trade(20);
            scenario.world.runFor(100_000_000);
        }
        assertThat(tradeTimes(scenario)).isSorted();
        assertDates(scenario, -900);
    }

    private static void assertDates(Scenario scenario, long errorMs) {
        assertDates(scenario, errorMs, () -> {});
    }

    /** The operator's clock is right. */
    private static void assertDates(Scenario scenario, long errorMs, Runnable beforeAudit) {
        LongSupplier clock = scenario.exchange.operator().host()::epochMillis;
        int trades = tradeTimes(scenario).size();
        int changes = changeTimes(scenario).size();
        long fromMs = clock.getAsLong() + errorMs - 10;
        scenario.exchange.topUp();
        scenario.trade(100);
        scenario.waitSeconds(1);
        beforeAudit.run();
        scenario.exchange.drainAndAudit();
        long toMs = clock.getAsLong() + errorMs + 10;

        assertThat(tradeTimes(scenario).stream().skip(trades))
                .isNotEmpty()
                .allSatisfy(timeMs -> assertThat(timeMs).isBetween(fromMs, toMs));
        assertThat(changeTimes(scenario).stream().skip(changes))
                .isNotEmpty()
                .allSatisfy(timeMs -> assertThat(timeMs).isBetween(fromMs, toMs));
    }

    private static List<Long> tradeTimes(Scenario scenario) {
        return scenario.exchange.wiretap().stream("trades-1").decode(in -> new Trade().read(in).timeMs);
    }

    private static List<Long> changeTimes(Scenario scenario) {
        return scenario.exchange.wiretap().stream("changes-1")
                .decode(in -> Change.CODEC.read(in).timeMs());
    }

    private static long metric(SimReplica replica, Metric metric, String label) {
        return replica.measure().values().getOrDefault(metric, Map.of()).getOrDefault(label, 0L);
    }
}
