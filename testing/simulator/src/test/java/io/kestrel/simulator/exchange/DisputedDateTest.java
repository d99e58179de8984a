package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.simulator.world.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What needs an operator's word on the date, what does not, and what that word does. */
class DisputedDateTest {
    private static final long DAY_MS = 86_400_000;
    private static final String OMS = "oms-1";
    private static final String MATCHING = "matching-1";
    private static final String BOTH = OMS + " " + MATCHING;
    private static final String ALL = BOTH + " bus-1";

    private final DatedFloor venue = new DatedFloor(1, 7);
    private final Exchange exchange = venue.floor.exchange;

    @Test
    void anOrdinaryNightNeedsNoOperator() {
        List<String> logged = new ArrayList<>();
        venue.world.trace().onEvent((host, event) -> logged.add(event));
        // A leap second, which reaches the hosts one by one, and a slew that takes it back.
        for (SimHost host : hosts(ALL)) {
            host.jumpWallClock(-1_000);
            venue.world.runFor(300 * MILLIS);
        }
        for (int step = 0; step < 30; step++) {
            hosts(ALL).forEach(host -> host.jumpWallClock(100));
            venue.world.runFor(100 * MILLIS);
        }
        for (SimHost host : hosts(ALL)) {
            host.cutPower();
            host.start();
            venue.world.runFor(2 * SECONDS);
        }
        hosts(ALL).forEach(SimHost::crash);
        venue.world.runFor(900 * SECONDS);
        hosts(ALL).forEach(SimHost::start);

        assertTradesAndClosesAt(2_000);
        assertThat(logged).noneMatch(event -> event.contains("set-time"));
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS, 2_000})
    void aJumpMisdatesNothingAndClosesNoDayUntilTheClocksAreBack(long byMs) {
        jump(BOTH, byMs);

        assertTradesAt(0);
        assertNoDayCloses(0, "date_disputed");
        assertNoDayCloses(byMs, "date_disputed");

        jump(BOTH, -byMs);
        assertTradesAndClosesAt(0);
        assertThat(venue.closingsMs()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void theDateOutlivesACrashOfEveryProcessAndARollingReboot(long byMs) {
        restart(BOTH, SimHost::crash, byMs);
        assertTradesAt(0);
        for (SimHost host : hosts(BOTH)) {
            host.cutPower();
            host.start();
            venue.world.runFor(2 * SECONDS);
        }

        assertTradesAt(0);
        assertNoDayCloses(byMs, "date_disputed");
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void theOperatorsWordMovesTheDateForEveryLaterLeader(long byMs) {
        assertTradesAndClosesAt(0);
        jump(ALL, byMs);

        assertThat(setTime(OMS)).isBetween(byMs - 10, byMs + 10);
        assertThat(alarmsOf(MATCHING)).singleElement().asString().contains("order management's", "set-time");
        setTime(MATCHING);
        setTime("bus-1");
        assertTradesAndClosesAt(byMs);

        for (String group : List.of(OMS, MATCHING)) {
            SimHost leader = exchange.awaitLeader(exchange.group(group)).host();
            leader.crash();
            leader.start();
        }
        assertTradesAndClosesAt(byMs);
    }

    @ParameterizedTest
    @CsvSource({"oms-1, 1", "oms-1, -1", "matching-1, 1", "matching-1, -1"})
    void aMemberThatMissedTheOperatorsWordDoesNotBringBackTheOldDate(String group, long wrongDays) {
        jump(ALL, wrongDays * DAY_MS);
        Stream.of(OMS, MATCHING, "bus-1").forEach(this::setTime);
        assertTradesAt(wrongDays * DAY_MS);
        hosts(group).get(2).crash();
        jump(ALL, -wrongDays * DAY_MS);
        Stream.of(OMS, MATCHING, "bus-1").forEach(this::setTime);
        venue.sell(venue.trueMs() + DAY_MS / 2);
        venue.settle();

        hosts(group).subList(0, 2).forEach(SimHost::cutPower);
        venue.world.runFor(3 * SECONDS);
        hosts(group).forEach(SimHost::start);
        venue.world.runFor(3 * SECONDS);

        assertTradesAndClosesAt(0);
        assertThat(venue.seller.reports).doesNotContain(Report.Kind.CANCELLED);
    }

    @Test
    void clocksThatDisagreeCannotBeTaken() {
        hosts(OMS).get(0).jumpWallClock(DAY_MS);
        hosts(OMS).get(1).jumpWallClock(2 * DAY_MS);
        venue.world.runFor(SECONDS);

        assertThatThrownBy(() -> setTime(OMS)).hasMessageContaining("no majority of its hosts' clocks agree");
        assertTradesAt(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void matchingsOwnClocksDateNothingEvenAfterItsReboot(long byMs) {
        restart(MATCHING, SimHost::cutPower, byMs);

        assertTradesAndClosesAt(0);
    }

    @Test
    void noDayClosesWhileMatchingHasKeptAnotherDate() {
        restart(OMS, SimHost::cutPower, 300_000);

        assertThat(closing(300_000))
                .isInstanceOfSatisfying(
                        OmsReply.Failed.class,
                        failed -> assertThat(failed.cause()).contains("matching-1 disputes", "kestrel set-time"));

        jump(OMS, -300_000);
        setTime(OMS);
        assertTradesAndClosesAt(0);
    }

    @Test
    void aShortPowerCutNeedsNoOperator() {
        restart(BOTH, SimHost::cutPower, 500_000);

        assertTradesAndClosesAt(500_000);
    }

    @Test
    void aDateAfterALongPowerCutIsAGuessThroughFurtherOnesUntilItIsConfirmed() {
        restart(BOTH, SimHost::cutPower, DAY_MS);
        assertTradesAt(DAY_MS);
        assertNoDayCloses(DAY_MS, "date_guessed");
        restart(BOTH, SimHost::cutPower, 0);
        assertNoDayCloses(DAY_MS, "date_guessed");

        assertThat(setTime(OMS)).isBetween(-10L, 10L);
        assertTradesAndClosesAt(DAY_MS);
        restart(BOTH, SimHost::cutPower, 0);
        assertTradesAndClosesAt(DAY_MS);
    }

    @Test
    void aGuessIsOneAlthoughThePowerFailsAgainAtTheElection() {
        for (long afterUs = 0; afterUs < 6_000; afterUs += 400) {
            hosts(OMS).forEach(SimHost::cutPower);
            hosts(OMS).forEach(host -> host.jumpWallClock(DAY_MS));
            boolean[] elected = {false};
            venue.world.trace().onEvent((host, event) -> elected[0] |= event.startsWith("elected"));
            hosts(OMS).forEach(SimHost::start);
            assertThat(venue.world.runUntil(() -> elected[0], 10 * SECONDS)).isTrue();
            venue.world.runFor(afterUs * 1_000);
            restart(OMS, SimHost::cutPower, 0);

            assertThat(closing(hosts(OMS).get(0).epochMillis() - venue.trueMs()))
                    .isInstanceOf(OmsReply.Failed.class);
            setTime(OMS);
        }
    }

    @Test
    void aRebootOntoSlowClocksPutsNoEntryBeforeTheLast() {
        assertTradesAt(0);
        restart(BOTH, SimHost::cutPower, -DAY_MS);

        trade();
        assertThat(venue.trades().stream().map(trade -> trade.timeMs).toList()).isSorted();
        assertNoDayCloses(-DAY_MS, "date_disputed");
    }

    /** The outage was ten seconds, and the order had nine to live. */
    @ParameterizedTest
    @CsvSource({"matching-1, matching-1", "oms-1, oms-1", "oms-1 matching-1, matching-1", "oms-1 matching-1, oms-1"})
    void anOrderHasExpiredAlthoughOneGroupRebootsOntoSlowClocks(String rebooted, String slow) {
        sellThroughAnOutage(rebooted, slow);

        assertBuysNothing();
    }

    @Test
    void ifAllHaveItExpiresOnceTheirClocksAreSet() {
        sellThroughAnOutage(BOTH, BOTH);
        jump(OMS, 15_000);

        assertBuysNothing();
    }

    private void sellThroughAnOutage(String rebooted, String slow) {
        venue.sell(venue.trueMs() + 9_000);
        venue.settle();
        hosts(rebooted).forEach(SimHost::cutPower);
        venue.world.runFor(10 * SECONDS);
        hosts(slow).forEach(host -> host.jumpWallClock(-15_000));
        hosts(rebooted).forEach(SimHost::start);
        exchange.awaitLeader(exchange.group(OMS));
    }

    private void assertBuysNothing() {
        venue.buy();
        venue.settle();
        assertThat(venue.trades()).isEmpty();
        assertThat(venue.seller.reports).contains(Report.Kind.CANCELLED);
    }

    @Test
    void inADisputeAnOrderThatHasExpiredByTheClocksDoesNotEnter() {
        jump(OMS, DAY_MS);

        venue.sell(venue.trueMs() + DAY_MS / 2);
        assertBuysNothing();

        venue.sell(venue.trueMs() + 2 * DAY_MS);
        venue.settle();
        venue.buy();
        venue.settle();
        assertThat(venue.trades()).hasSize(1);
    }

    /** The final audit excuses any early expiry once a clock has jumped. */
    @ParameterizedTest
    @CsvSource({
        "oms-1, 1, 60000, 0",
        "oms-1, 3, -60000, 0",
        "oms-1, 3, 60000, 60000",
        "matching-1, 1, 60000, 0",
        "matching-1, 3, -60000, 0"
    })
    void noOrderExpiresEarlierThanMostClocksSayNorOnceTheyAreBack(String group, int clocks, long byMs, long earlyMs) {
        List<SimHost> wrong = hosts(group).subList(0, clocks);
        wrong.forEach(host -> host.jumpWallClock(byMs));
        assertRestsAlmostUntilItsExpiryLess(earlyMs);

        wrong.forEach(host -> host.jumpWallClock(-byMs));
        assertRestsAlmostUntilItsExpiryLess(0);
    }

    private void assertRestsAlmostUntilItsExpiryLess(long earlyMs) {
        venue.world.runFor(2 * SECONDS);
        int before = venue.trades().size();
        venue.sell(venue.trueMs() + earlyMs + 1_000);
        venue.world.runFor(900 * MILLIS);
        venue.buy();
        venue.settle();

        assertThat(venue.trades()).hasSize(before + 1);
    }

    private void assertTradesAndClosesAt(long aheadMs) {
        assertTradesAt(aheadMs);
        assertThat(closing(aheadMs)).isInstanceOf(OmsReply.DaysClosed.class);
        venue.world.runFor(SECONDS);
        assertThat(alarmsOf(BOTH)).isEmpty();
    }

    private void assertTradesAt(long aheadMs) {
        venue.sell(0);
        venue.settle();
        long fromMs = venue.trueMs() + aheadMs;
        int before = venue.trades().size();
        venue.buy();
        venue.settle();

        List<Trade> trades = venue.trades();
        assertThat(trades).hasSize(before + 1);
        assertThat(trades.get(before).timeMs).isBetween(fromMs - 10, fromMs + 100);
    }

    private void trade() {
        venue.sell(0);
        venue.settle();
        venue.buy();
        venue.settle();
    }

    private void assertNoDayCloses(long readerAheadMs, String alarm) {
        assertThat(closing(readerAheadMs))
                .isInstanceOfSatisfying(
                        OmsReply.Failed.class,
                        failed -> assertThat(failed.cause()).contains("kestrel set-time"));
        assertThat(alarmsOf(OMS)).singleElement().asString().contains("kestrel set-time");
        assertThat(exchange.awaitLeader(exchange.group(OMS)).measure().values().getOrDefault(Metric.ALARM, Map.of()))
                .containsEntry(alarm, 1L);
    }

    private OmsReply closing(long readerAheadMs) {
        List<OmsReply> replies = new ArrayList<>();
        venue.closeDays(venue.trueMs() + readerAheadMs, replies::add);
        exchange.await("the reader is answered", () -> !replies.isEmpty());
        return replies.get(0);
    }

    /** Returns how far the date has moved. */
    private long setTime(String group) {
        var done = exchange.operator().control(exchange.awaitLeader(exchange.group(group)), NodeMessage.SetTime::new);
        exchange.await("the operator is answered", done::isDone);
        venue.world.runFor(700 * MILLIS);
        return NodeMessage.SetTime.Done.CODEC.decode(done.join()).movedMs();
    }

    private void jump(String groups, long byMs) {
        hosts(groups).forEach(host -> host.jumpWallClock(byMs));
        venue.world.runFor(SECONDS);
    }

    private void restart(String groups, Consumer<SimHost> stop, long jumpMs) {
        hosts(groups).forEach(stop);
        hosts(groups).forEach(host -> host.jumpWallClock(jumpMs));
        hosts(groups).forEach(SimHost::start);
        venue.world.runFor(3 * SECONDS);
    }

    private List<String> alarmsOf(String groups) {
        return replicas(groups)
                .flatMap(replica -> replica.status().orElseThrow().alarms().stream())
                .toList();
    }

    private List<SimHost> hosts(String groups) {
        return replicas(groups).map(SimReplica::host).toList();
    }

    private Stream<SimReplica> replicas(String groups) {
        return exchange.replicas().stream().filter(replica -> groups.contains(replica.group()));
    }
}
