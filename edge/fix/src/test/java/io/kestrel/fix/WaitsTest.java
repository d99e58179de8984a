package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The firm's clock agrees with the session's here, so that a message's true arrival is its SendingTime. */
class WaitsTest {
    private static final int BYTES = 150;
    private static final int FULL_SOCKET = 64 << 10;

    private final Waits waits = new Waits();

    @Test
    void aSlowLogonHidesNothingOfALaterPause() {
        sinceMs(BYTES, 1_001, 1_000, 3_300);

        assertThat(sinceMs(BYTES, 8_011, 8_000, 11_000)).isEqualTo(8_000);
    }

    @Test
    void aPauseThatIsOverAgesNoMessageInWholeSeconds() {
        sinceMs(BYTES, 1_000, 1_020, 1_030);

        assertThat(sinceMs(BYTES, 5_000, 5_840, 5_850)).isEqualTo(5_840);
    }

    @Test
    void aFirmWhoseSocketIsNeverEmptyIsAsOldAsItsBacklog() {
        for (long sentMs = 1_001; sentMs < 60_000; sentMs += 10) {
            assertThat(sinceMs(BYTES, sentMs, 1_000, sentMs + 50)).isBetween(sentMs - 1, sentMs);
        }
    }

    /** The gateway takes a message each millisecond, and the socket runs empty after each window. */
    @Test
    void aPileThatComesAWindowAtATimeIsAsOldAsItsSending() {
        for (long nowMs = 1_001; nowMs < 19_000; nowMs++) {
            assertThat(sinceMs(BYTES, 1_001, nowMs - nowMs % 500, nowMs)).isBetween(1_000L, 1_010L);
        }

        assertThat(sinceMs(BYTES, 19_011, 19_010, 19_011)).isEqualTo(19_010);
    }

    @Test
    void aClockThatIsSetBackAgesNothingWhileNothingWaits() {
        sinceMs(BYTES, 100_001, 100_000, 100_001);

        for (long nowMs = 100_011; nowMs < 100_900; nowMs += 10) {
            assertThat(sinceMs(BYTES, nowMs - 60_000, nowMs - 1, nowMs)).isEqualTo(nowMs - 1);
        }
    }

    @Test
    void aClockThatIsSetBackAgesNothingLongAfterAPause() {
        sinceMs(BYTES, 100_001, 100_000, 100_001);
        sinceMs(BYTES, 90_100, 100_050, 100_400);
        for (long nowMs = 100_500; nowMs < 108_000; nowMs += 100) {
            sinceMs(BYTES, nowMs - 10_000, nowMs - 1, nowMs);
        }

        long sinceMs = sinceMs(BYTES, 98_000, 107_999, 108_000);

        assertThat(sinceMs).isGreaterThan(107_980);
    }

    @Test
    void wholeSecondsAgeNothingAfterAPause() {
        sinceMs(BYTES, 1_000, 999, 1_000);
        sinceMs(BYTES, 2_000, 2_000, 2_300);
        sinceMs(BYTES, 2_000, 2_499, 2_500);

        long sinceMs = sinceMs(BYTES, 2_000, 2_749, 2_750);

        assertThat(sinceMs).isGreaterThan(2_730);
    }

    @Test
    void aBacklogThatTricklesInAfterAFullSocketKeepsItsAge() {
        sinceMs(BYTES, 1_001, 1_000, 1_001);
        sinceMs(FULL_SOCKET, 2_001, 2_000, 9_000);
        waits.onQuestion(1, 9_000);

        for (long nowMs = 9_101; nowMs < 12_000; nowMs += 100) {
            assertThat(sinceMs(BYTES, nowMs - 7_000, nowMs - 1, nowMs)).isLessThan(nowMs - 6_990);
            waits.onAnswer(0, nowMs - 7_000, nowMs);
        }
    }

    @Test
    void afterAFullSocketAClockThatIsSetBackAgesMessagesOnlyUntilATestRequestIsAnswered() {
        sinceMs(BYTES, 100_001, 100_000, 100_001);
        sinceMs(FULL_SOCKET, 90_101, 100_050, 100_400);
        waits.onQuestion(1, 100_410);
        waits.onAnswer(1, 90_450, 100_490);

        for (long nowMs = 100_501; nowMs < 108_000; nowMs += 100) {
            assertThat(sinceMs(BYTES, nowMs - 10_000, nowMs - 1, nowMs)).isBetween(nowMs - 40, nowMs);
        }
    }

    @Test
    void wholeSecondsAgeNothingSoonAfterAFullSocket() {
        sinceMs(BYTES, 1_000, 999, 1_000);
        sinceMs(FULL_SOCKET, 2_000, 2_000, 2_100);
        sinceMs(BYTES, 2_000, 2_499, 2_500);

        assertThat(sinceMs(BYTES, 2_000, 2_749, 2_750)).isEqualTo(2_749);
    }

    @Test
    void wholeSecondsMakeNoMessageOfABacklogYounger() {
        sinceMs(BYTES, 1_000, 1_990, 2_700);

        assertThat(sinceMs(BYTES, 2_000, 1_990, 2_700)).isLessThanOrEqualTo(2_000);
    }

    @Test
    void aMessageThatWasHeldUpOnItsWayMakesNoneBehindItYounger() {
        sinceMs(BYTES, 1_001, 1_000, 1_001);
        sinceMs(BYTES, 2_001, 5_000, 9_000);

        assertThat(sinceMs(BYTES, 5_001, 5_000, 9_000)).isBetween(5_000L, 5_003L);
    }

    @Test
    void aMillisecondThatFallsOnTheSecondAgesNoLaterMessage() {
        sinceMs(BYTES, 1_501, 1_500, 1_501);
        waits.sinceMs(BYTES, 2_000, true, 1_999, 2_000);
        sinceMs(FULL_SOCKET, 2_001, 1_999, 2_030);

        for (long nowMs = 2_051; nowMs < 2_900; nowMs += 20) {
            assertThat(sinceMs(BYTES, nowMs, nowMs - 1, nowMs)).isEqualTo(nowMs - 1);
        }
    }

    @Test
    void norIsItsOwnMessageYoungerThanItSays() {
        sinceMs(BYTES, 1_001, 1_000, 1_001);
        sinceMs(FULL_SOCKET, 1_700, 1_699, 5_000);

        assertThat(waits.sinceMs(BYTES, 2_000, true, 5_100, 5_101)).isBetween(2_000L, 2_002L);
    }

    /** After a logon with milliseconds, or else padded with zeros throughout. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wholeSecondsDoNotKeepABurstGoing(boolean padded) {
        waits.sinceMs(BYTES, padded ? 0 : 501, true, 500, 501);

        assertThat(sinceMsLongAfterABurstInWholeSeconds(padded)).isEqualTo(5_949);
    }

    @Test
    void norDoPaddedOnesAfterALogonInMilliseconds() {
        sinceMs(BYTES, 501, 500, 501);

        expectAged("mullion-2", sinceMsLongAfterABurstInWholeSeconds(true), 5_949);
    }

    /** A heartbeat without a fraction, or a first message whose milliseconds happen to be zero. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneDoubtedTimeAgesNoLaterMessageInMilliseconds(boolean first) {
        if (!first) {
            sinceMs(BYTES, 1_501, 1_500, 1_501);
        }
        waits.sinceMs(BYTES, 2_000, first, 1_999, 2_000);
        sinceMs(FULL_SOCKET, 2_001, 1_999, 2_030);
        for (long nowMs = 2_051; nowMs < 5_900; nowMs += 20) {
            sinceMs(BYTES, nowMs, nowMs - 1, nowMs);
        }

        expectAged("mullion-4", sinceMs(BYTES, 5_950, 5_949, 5_950), 5_949);
    }

    private static void expectAged(String bug, long sinceMs, long arrivedMs) {
        KnownBug.expectFailure(
                bug,
                "a fresh message",
                () -> assertThat(sinceMs).as("a fresh message").isGreaterThanOrEqualTo(arrivedMs));
    }

    private long sinceMsLongAfterABurstInWholeSeconds(boolean padded) {
        waits.sinceMs(BYTES, 1_000, padded, 1_001, 1_002);
        waits.sinceMs(FULL_SOCKET, 2_000, padded, 2_020, 2_050);
        for (long nowMs = 2_150; nowMs < 5_900; nowMs += 100) {
            waits.sinceMs(BYTES, nowMs - nowMs % 1_000, padded, nowMs - 1, nowMs);
        }
        return waits.sinceMs(BYTES, 5_000, padded, 5_949, 5_950);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogonInWholeSecondsMakesNoPileInMillisecondsYounger(boolean padded) {
        waits.sinceMs(BYTES, 1_000, padded, 1_849, 1_850);
        sinceMs(FULL_SOCKET, 4_305, 4_300, 5_500);

        assertThat(sinceMs(BYTES, 4_305, 5_599, 5_600)).isLessThanOrEqualTo(4_305);
    }

    @Test
    void aPileBehindALogonThatWaitedIsAsOldAsItsSending() {
        waits.onRead(1_305, true, 1_306);
        sinceMs(BYTES, 1_305, 1_300, 3_300);
        sinceMs(FULL_SOCKET, 1_305, 1_300, 3_301);

        assertThat(sinceMs(BYTES, 1_305, 3_399, 3_400)).isBetween(1_300L, 1_310L);
    }

    @Test
    void soIsOneWhoseLogonWaitedInTheSocket() {
        waits.onRead(1_305, true, 3_300);
        sinceMs(BYTES, 1_305, 1_300, 3_300);
        sinceMs(FULL_SOCKET, 1_305, 1_300, 3_301);

        long sinceMs = sinceMs(BYTES, 1_305, 3_399, 3_400);

        KnownBug.expectFailure(
                "mullion-3", "its age", () -> assertThat(sinceMs).as("its age").isBetween(1_300L, 1_310L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAnswerInWholeSecondsAmongMillisecondsShowsNoStepBack(boolean padded) {
        sinceMs(BYTES, 1_001, 1_000, 1_001);
        waits.onQuestion(1, 1_900);
        waits.sinceMs(BYTES, 1_000, padded, 1_900, 1_901);
        waits.onAnswer(1, 1_000, 1_901);
        sinceMs(FULL_SOCKET, 2_001, 2_000, 9_000);

        assertThat(sinceMs(BYTES, 2_101, 9_100, 9_101)).isLessThanOrEqualTo(2_103);
    }

    @Test
    void aLogonsWaitAgesNoFreshMessage() {
        waits.onRead(1_305, true, 1_306);
        sinceMs(BYTES, 1_305, 1_300, 3_300);

        assertThat(sinceMs(BYTES, 3_310, 3_309, 3_311)).isEqualTo(3_309);
    }

    /** A time on the second is written without a fraction. */
    private long sinceMs(int bytes, long sentMs, long lastEmptyMs, long nowMs) {
        return waits.sinceMs(bytes, sentMs, sentMs % 1_000 != 0, lastEmptyMs, nowMs);
    }
}
