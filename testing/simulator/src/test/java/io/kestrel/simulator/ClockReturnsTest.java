package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Change.Basis;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.testkit.KnownBug;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closing overrules the dates that lie ahead of it, so a group may write one by itself only when those are false. */
class ClockReturnsTest {
    private static final long DAY_MS = 86_400_000;

    private final Scenario scenario = new Scenario(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupClosesAtTheRightTimeOnceItsClocksAreBack(boolean handsOver) {
        jump(0);
        jump(DAY_MS);
        if (handsOver) {
            scenario.handOver(scenario.peersOf(scenario.awaitLeader("oms-1")).get(0));
        }
        assertThat(closingsMs()).isEmpty();
        long fromMs = nowMs();
        jump(-DAY_MS);
        assertThat(closingsMs())
                .singleElement()
                .satisfies(timeMs -> assertThat(timeMs).isBetween(fromMs, nowMs()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itClosesOnceMatchingsClocksAreBackAlthoughNothingTradesThen(boolean ownJumpedToo) {
        jump(0);
        jump(ownJumpedToo ? DAY_MS : 0);
        jump("matching-1", DAY_MS);
        jump(ownJumpedToo ? -DAY_MS : 0);
        assertThat(closingsMs()).hasSize(ownJumpedToo ? 1 : 0);

        long fromMs = nowMs();
        scenario.group("matching-1").hosts().forEach(host -> host.jumpWallClock(-DAY_MS));
        scenario.waitSeconds(10);
        assertThat(closingsMs())
                .filteredOn(timeMs -> timeMs >= fromMs)
                .singleElement()
                .satisfies(timeMs -> assertThat(timeMs).isLessThan(nowMs()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1 matching-1", "matching-1 oms-1"})
    void groupsThatFallBehindAndAreSetOneAfterTheOtherCloseNothing(String order) {
        jump(0);
        for (long byMs : new long[] {-DAY_MS, DAY_MS}) {
            List.of(order.split(" ")).forEach(group -> jump(group, byMs));
        }
        assertThat(closingsMs()).isEmpty();
    }

    @Test
    void clocksThatFallBehindCloseNothingHoweverOften() {
        jump(0);
        for (int round = 0; round < 2; round++) {
            jump(-DAY_MS);
            jump(DAY_MS);
        }
        assertThat(closingsMs()).isEmpty();
    }

    @Test
    void aLogThatIsReplayedUnderClocksThatAreBehindClosesNothing() {
        restartUnderClocksThatAreBehind(SimHost::cutPower);
        assertThat(closingsMs()).isEmpty();
    }

    @Test
    void norDoesItIfOnlyTheProcessesHaveRestarted() {
        restartUnderClocksThatAreBehind(SimHost::crash);
        KnownBug.expectFailure(
                "D2", "Expecting empty", () -> assertThat(closingsMs()).isEmpty());
    }

    @Test
    void ifOnlyTheProcessesHaveRestartedAReaderVoidsTheClosingOnceTheClocksAreSet() {
        restartUnderClocksThatAreBehind(SimHost::crash);
        jump(DAY_MS);

        assertAReaderVoidsTheReturn();
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1"})
    void soDoesOneAfterSlowClocksWereSetTwiceAndAllHaveRestarted(String first) {
        setSlowClocksTwice(first, SimHost::crash);

        assertAReaderVoidsTheReturn();
    }

    @Test
    void soDoesOneAfterAllHaveRebooted() {
        setSlowClocksTwice("oms-1", SimHost::cutPower);
        KnownBug.expectFailure("D2", "[RETURN, READER]", this::assertAReaderVoidsTheReturn);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneWhoseLeaderWasStoppedWhileTheClocksWereBehind(boolean reboots) {
        LongStream.of(0, DAY_MS).forEach(this::jump);
        var absent = scenario.peersOf(scenario.awaitLeader("oms-1")).get(0);
        Consumer<SimHost> stop = reboots ? SimHost::cutPower : SimHost::crash;
        stop.accept(absent.host());
        LongStream.of(-DAY_MS, DAY_MS).forEach(this::jump);
        absent.host().start();
        scenario.waitSeconds(10);
        scenario.handOver(absent);

        assertAReaderVoidsTheReturn();
    }

    @Test
    void aLeaderThatMissedAReturnVoidsNothingByAnOlderOne() {
        LongStream.of(0, DAY_MS, -DAY_MS, DAY_MS).forEach(this::jump);
        assertAReaderVoidsTheReturn();
        var absent = scenario.peersOf(scenario.awaitLeader("oms-1")).get(0);
        absent.host().crash();
        LongStream.of(DAY_MS, -DAY_MS).forEach(this::jump);
        absent.host().start();
        scenario.waitSeconds(10);
        scenario.handOver(absent);

        assertThat(basesAfterAReader()).endsWith(Basis.RETURN, Basis.READER);
    }

    @Test
    void aReaderWhoAgreesWithClocksThatHaveComeBackVoidsNothing() {
        LongStream.of(0, DAY_MS, -DAY_MS, DAY_MS, DAY_MS, -DAY_MS).forEach(this::jump);

        assertThat(basesAfterAReader()).containsExactly(Basis.RETURN, Basis.RETURN, Basis.READER);
    }

    private void assertAReaderVoidsTheReturn() {
        assertThat(basesAfterAReader()).containsExactly(Basis.RETURN, Basis.READER_AGAINST_RETURNS);
    }

    private void setSlowClocksTwice(String first, Consumer<SimHost> stop) {
        LongStream.of(0, DAY_MS, -DAY_MS).forEach(byMs -> jump(first, byMs));
        hosts().forEach(stop);
        hosts().forEach(host -> host.jumpWallClock(DAY_MS));
        hosts().forEach(SimHost::start);
        scenario.awaitLeader("oms-1");
        jump(0);
    }

    /** Its clock is that of order management. */
    private List<Basis> basesAfterAReader() {
        scenario.exchange.operator().closeDays(1, hosts().get(0).epochMillis());
        scenario.waitSeconds(1);
        return changes()
                .flatMap(change -> change.marks().stream())
                .flatMap(mark -> mark instanceof Change.Closed closed ? Stream.of(closed.basis()) : Stream.empty())
                .toList();
    }

    private void restartUnderClocksThatAreBehind(Consumer<SimHost> stop) {
        jump(0);
        jump(DAY_MS);
        hosts().forEach(stop);
        hosts().forEach(host -> host.jumpWallClock(-DAY_MS));
        hosts().forEach(SimHost::start);
        scenario.awaitLeader("oms-1");
        jump(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1"})
    void itClosesAlthoughEveryMemberHasRestartedSinceTheJump(String jumper) {
        jump(0);
        jump(jumper, DAY_MS);
        // What is replayed is then too old to pass for the present.
        scenario.waitSeconds(65);
        hosts().forEach(SimHost::crash);
        hosts().forEach(SimHost::start);
        scenario.awaitLeader("oms-1");

        assertClosesAtTheReturnOf(jumper);
    }

    @Test
    void aFollowerHasItCloseIfTheLeadersHostHasRebootedSinceTheJump() {
        jump(0);
        jump(DAY_MS);
        var rebooted = scenario.peersOf(scenario.awaitLeader("oms-1")).get(0);
        rebooted.host().cutPower();
        rebooted.host().start();
        scenario.waitSeconds(10);
        scenario.handOver(rebooted);

        assertClosesAtTheReturnOf("oms-1");
        assertThat(scenario.awaitLeader("oms-1")).isEqualTo(rebooted);
    }

    /** The entries of the jump's first minutes then have the times that right clocks would show. */
    @Test
    void aReplayDuringAJumpIsNoReturn() {
        jump(0);
        jump(100_000);
        for (int step = 0; step < 4; step++) {
            scenario.waitSeconds(25);
            jump(0);
        }
        hosts().forEach(SimHost::crash);
        hosts().forEach(SimHost::start);
        scenario.awaitLeader("oms-1");
        jump(0);
        assertThat(closingsMs()).isEmpty();

        jump(-100_000);
        assertThat(closingsMs()).hasSize(1);
    }

    private void assertClosesAtTheReturnOf(String group) {
        jump(0);
        assertThat(closingsMs()).isEmpty();
        long fromMs = nowMs();
        jump(group, -DAY_MS);
        jump(0);
        assertThat(closingsMs()).isNotEmpty().allMatch(timeMs -> timeMs >= fromMs && timeMs <= nowMs());
        List<Long> written = closingsMs();
        jump(0);
        assertThat(closingsMs()).isEqualTo(written);
    }

    private void jump(long byMs) {
        jump("oms-1", byMs);
    }

    /** Then it trades for some seconds. */
    private void jump(String group, long byMs) {
        scenario.group(group).hosts().forEach(host -> host.jumpWallClock(byMs));
        for (int second = 0; second < 4; second++) {
            scenario.waitSeconds(1);
            scenario.trade(10);
        }
        scenario.waitSeconds(1);
    }

    private List<SimHost> hosts() {
        return scenario.group("oms-1").hosts();
    }

    private long nowMs() {
        return scenario.exchange.operator().host().epochMillis();
    }

    private Stream<Change> changes() {
        return scenario.exchange.wiretap().stream("changes-1").decode(Change.CODEC::read).stream();
    }

    private List<Long> closingsMs() {
        return changes().filter(Change::isClosing).map(Change::timeMs).toList();
    }
}
