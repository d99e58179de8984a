package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.ApplicationAdapter;
import quickfix.MemoryStore;
import quickfix.Message;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.OrigSendingTime;
import quickfix.field.SendingTime;
import quickfix.field.TestReqID;

class EngineTest {
    private static final long START_MS = Instant.parse("2020-02-02T12:00:00Z").toEpochMilli();
    private static final String TO_TRADER = "8=FIX.4.4\u000149=KESTREL\u000156=FIRM\u0001";

    private final SessionNotes sessionNotes = new FakeKeeper().load();
    private final HeldOutput outbox = new HeldOutput(sessionNotes);
    private Engine engine;
    private long elapsedMs;
    /** When the socket was last empty. */
    private long emptyMs;

    private long stepMs;
    private int sequence;

    @BeforeEach
    void logOn() throws Exception {
        Message logon = fromTrader(MsgType.LOGON, 0);
        logon.setInt(EncryptMethod.FIELD, 0);
        logon.setInt(HeartBtInt.FIELD, 5);
        var clock =
                new SessionClock(() -> START_MS + elapsedMs + stepMs, () -> TimeUnit.MILLISECONDS.toNanos(elapsedMs));
        engine = new Engine(logon.toString(), 1, clock, new MemoryStore(), new ApplicationAdapter(), outbox);
        receive(logon.toString());
        assertThat(sent()).contains("35=A");
    }

    @AfterEach
    void close() {
        engine.close();
        SessionClock.ofSystem().use();
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, -20_000, 3_600_000, -3_600_000})
    void aStepOfTheWallClockMovesNoHeartbeatAndNoTimeout(long byMs) {
        stepMs = byMs;
        pass(1_000);
        assertThat(sent()).isEmpty();
        receive(fromTrader(MsgType.HEARTBEAT, 0).toString());
        pass(5_000);
        assertThat(sent()).contains("35=0");
        assertThat(outbox.isDisconnected()).isFalse();

        pass(15_000);
        assertThat(outbox.isDisconnected()).isTrue();
    }

    @Test
    void aFirmWhoseMessagesWaitForTheirTurnIsNotSilentAndGetsItsHeartbeats() {
        for (int interval = 0; interval < 10; interval++) {
            elapsedMs += 5_000;
            engine.tick(true);
            assertThat(sent()).contains("35=0");
        }
        receive(fromTrader(MsgType.HEARTBEAT, 45_000).toString());
        pass(1_000);

        assertThat(outbox.isDisconnected()).isFalse();
    }

    @Test
    void aMessageThatIsMinutesOldStillEndsTheSession() {
        receive(fromTrader(MsgType.HEARTBEAT, 180_000).toString());
        assertThat(sent()).contains("373=10", "35=5");
    }

    @Test
    void theTimeThatMessagesHaveWaitedForTheirTurnDoesNotMakeThemOld() {
        for (int interval = 0; interval < 40; interval++) {
            elapsedMs += 5_000;
            engine.tick(true);
        }
        receive(fromTrader(MsgType.HEARTBEAT, 200_000).toString());
        receive(fromTrader(MsgType.HEARTBEAT, 0).toString());
        assertThat(sent()).doesNotContain("373=10");

        receive(fromTrader(MsgType.HEARTBEAT, 330_000).toString());
        assertThat(sent()).contains("373=10", "35=5");
    }

    @Test
    void aWaitThatIsOverExcusesNoLaterMessage() {
        for (int wait = 0; wait < 40; wait++) {
            elapsedMs += 5_000;
            engine.tick(true);
            receive(fromTrader(MsgType.HEARTBEAT, 5_000).toString());
            emptyMs = elapsedMs;
        }
        assertThat(sent()).doesNotContain("373=10");

        receive(fromTrader(MsgType.HEARTBEAT, 130_000).toString());
        assertThat(sent()).contains("373=10", "35=5");
    }

    @Test
    void aSlowClockKeepsNoAllowance() {
        receive(fromTrader(MsgType.HEARTBEAT, 100_000).toString());
        elapsedMs += 100_000;
        engine.tick(true);
        receive(fromTrader(MsgType.HEARTBEAT, 100_000).toString());
        pass(1_000);
        assertThat(sent()).doesNotContain("373=10");
        receive(fromTrader(MsgType.HEARTBEAT, 200_000).toString());

        assertThat(sent()).contains("373=10");
    }

    @ParameterizedTest
    @ValueSource(longs = {100_000, -100_000})
    void aFirmWhoseClockIsOffIsExcusedItsWholeWait(long lagMs) {
        receive(fromTrader(MsgType.HEARTBEAT, lagMs).toString());
        elapsedMs += 300_000;
        engine.tick(true);
        receive(fromTrader(MsgType.HEARTBEAT, lagMs + 300_000).toString());
        receive(fromTrader(MsgType.HEARTBEAT, lagMs + 299_000).toString());

        assertThat(sent()).doesNotContain("373=10");
    }

    @Test
    void theAnswerToTheGatewaysLogoutEndsTheSessionInSilence() {
        receive(fromTrader(MsgType.HEARTBEAT, 180_000).toString());
        assertThat(sent()).contains("35=5");
        receive(fromTrader(MsgType.LOGOUT, 0).toString());

        assertThat(engine.logoutSequence()).isZero();
        assertThat(outbox.isDisconnected()).isTrue();
        assertThat(sent()).isEmpty();
    }

    @Test
    void aLogoutThatIsItselfTooOldGetsOneLogout() {
        receive(fromTrader(MsgType.LOGOUT, 180_000).toString());
        engine.answerLogout();

        assertThat(sent()).containsOnlyOnce("\u000135=5");
    }

    @Test
    void aBacklogThatDrainsSlowlyIsExcusedToItsEnd() {
        elapsedMs += 200_000;
        for (int message = 0; message < 100; message++) {
            engine.tick(true);
            receive(fromTrader(MsgType.HEARTBEAT, elapsedMs - message).toString());
            elapsedMs += 4_000;
        }

        assertThat(sent()).doesNotContain("373=10");
    }

    @Test
    void aSilentFirmIsAskedBeforeItIsGivenUp() {
        pass(7_500);
        assertThat(sent()).contains("35=1");
        pass(4_500);

        assertThat(outbox.isDisconnected()).isTrue();
    }

    @Test
    void aMessageInALeapSecondIsTaken() {
        elapsedMs += TimeUnit.HOURS.toMillis(12);
        emptyMs = elapsedMs;
        Message probe = fromTrader(MsgType.TEST_REQUEST, 0);
        probe.getHeader().setString(SendingTime.FIELD, "20200202-23:59:60.250");
        probe.setString(TestReqID.FIELD, "leap");
        receive(probe.toString());

        assertThat(sent()).contains("112=leap");
        assertThat(outbox.isDisconnected()).isFalse();
    }

    @Test
    void aResendIsNeverDatedBeforeItsOriginal() {
        engine.send(Replies.news("Headline", "Text"));
        String stored = sent();
        stepMs = -20_000;
        String again = engine.asDuplicate(stored);
        assertThat(Fields.first(again, SendingTime.FIELD)).isEqualTo("20200202-11:59:40.000");
        assertThat(Fields.first(again, OrigSendingTime.FIELD)).isEqualTo("20200202-11:59:40.000");
    }

    @Test
    void aSequenceResetToAHighNumberDoesNotHoldTheLoop() {
        Message reset = fromTrader(MsgType.SEQUENCE_RESET, 0);
        sequence = 500_000_000;
        reset.setInt(NewSeqNo.FIELD, sequence + 1);
        long beforeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        receive(reset.toString());
        long usedNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNs;
        Message probe = fromTrader(MsgType.TEST_REQUEST, 0);
        probe.setString(TestReqID.FIELD, "after");
        receive(probe.toString());

        assertThat(sent()).contains("112=after").doesNotContain("35=2");
        assertThat(TimeUnit.NANOSECONDS.toMillis(usedNs)).isLessThan(200);
    }

    private void receive(String message) {
        engine.receive(message, TimeUnit.MILLISECONDS.toNanos(emptyMs));
    }

    /** With nothing in the socket. */
    private void pass(long ms) {
        elapsedMs += ms;
        emptyMs = elapsedMs;
        engine.tick(false);
    }

    private String sent() {
        sessionNotes.save(() -> {});
        StringBuilder sent = new StringBuilder();
        outbox.releaseMessages(sent::append);
        return sent.toString();
    }

    private Message fromTrader(String type, long ageMs) {
        Message message = Engine.sessionMessage(type, TO_TRADER, ++sequence);
        Instant time = Instant.ofEpochMilli(START_MS + elapsedMs - ageMs);
        message.getHeader().setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.ofInstant(time, ZoneOffset.UTC), true);
        return message;
    }
}
