package io.kestrel.oms;

import static io.kestrel.protocol.Submission.TAKE_OVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Submission;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who gets an account after a recovery that may have lost logins. */
class RecoveredSessionsTest {
    private static final long ANN = 1L << Submission.ATTEMPT_BITS;
    private static final long BOB = -2L << Submission.ATTEMPT_BITS;
    private static final long GATEWAY = 77;

    enum Recovery {
        RESTORE,
        FORCED_ADMISSION
    }

    private TestOms oms = new Exchange(1, 2, 3).groupOf(1);

    /** Bob's take-over was lost. What either holds in reports or stream IDs makes no difference. */
    @ParameterizedTest
    @EnumSource
    void nobodyReturnsWithoutTakingOver(Recovery recovery) {
        login(ANN + 1, TAKE_OVER);
        long annsId = oms.venue().lastReportId();
        recover(recovery);

        for (long ahead : new long[] {0, 9}) {
            assertThat(resume(ANN + 2, ahead, annsId + ahead).outcome).isEqualTo(Outcome.FENCED);
            assertThat(resume(BOB + 2, ahead, annsId + ahead).outcome).isEqualTo(Outcome.FENCED);
        }
        assertThat(login(BOB + 3, TAKE_OVER).session).isEqualTo(2);
        assertThat(resume(ANN + 3, 20, annsId + 20).outcome).isEqualTo(Outcome.FENCED);
        assertThat(resume(BOB + 4, 0).session).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource
    void norToAnAccountWhoseEveryLoginWasLost(Recovery recovery) {
        recover(recovery);

        assertThat(resume(ANN + 2, 0).outcome).isEqualTo(Outcome.FENCED);
        assertThat(login(BOB + 2, TAKE_OVER).session).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void aSuccessorTakesOverWhateverItAndItsGatewayHaveSeen(Recovery recovery) {
        login(ANN + 1, TAKE_OVER);
        long caughtUpId = oms.venue().lastReportId();
        login(ANN + 2, 0);
        recover(recovery);
        oms.submit(batch -> Submission.login(batch, 1, BOB + 2, 1, GATEWAY, TAKE_OVER, 0, 1, caughtUpId));

        assertThat(oms.reports().get(0).kind).isEqualTo(Report.Kind.LOGGED_IN);
    }

    /** A gateway sends a new leader all that it has not had confirmed. */
    @ParameterizedTest
    @EnumSource
    void aCopyOfATakeOverThatWasKeptIsNoNewOne(Recovery recovery) {
        login(ANN + 1, TAKE_OVER);
        login(BOB + 1, TAKE_OVER);
        recover(recovery);

        assertThat(login(ANN + 1, TAKE_OVER).outcome).isEqualTo(Outcome.FENCED);
        login(BOB + 1, TAKE_OVER);
        assertThat(resume(BOB + 2, 0).outcome).isEqualTo(Outcome.FENCED);
    }

    /** Their logs must replay as they ran. */
    @Nested
    class TheFourthRulesGuess {
        @BeforeEach
        void start() {
            oms = Exchange.underRules(4, 1, 2, 3).groupOf(1);
        }

        @Test
        void aRestoreDoesNotLetTheOustedClientBackIn() {
            login(ANN + 1, TAKE_OVER);
            login(BOB + 1, TAKE_OVER);
            oms.machine.startGeneration(2);

            assertThat(login(ANN + 2, 0).outcome).isEqualTo(Outcome.FENCED);
            assertThat(login(BOB + 2, 0).session).isEqualTo(3);
        }

        @Test
        void aRestoreTellsEarlierClientsFromOneWhoseLoginItHasLost() {
            long carol = 3L << Submission.ATTEMPT_BITS;
            long dave = 4L << Submission.ATTEMPT_BITS;
            login(ANN + 1, TAKE_OVER);
            long annsId = oms.venue().lastReportId();
            login(BOB + 1, TAKE_OVER);
            login(carol + 1, TAKE_OVER);
            long davesId = oms.venue().lastReportId() + 1;
            oms.machine.startGeneration(2);

            assertThat(resume(ANN + 2, annsId).outcome).isEqualTo(Outcome.FENCED);
            assertThat(resume(dave + 2, davesId).session).isEqualTo(4);
        }

        @Test
        void aTakeOverThatARestoreHasLostStandsWhoeverReturnsFirst() {
            long carol = 3L << Submission.ATTEMPT_BITS;
            long sinceRestore = Generations.start(2);
            login(ANN + 1, TAKE_OVER);
            oms.machine.startGeneration(2);

            assertThat(resume(ANN + 2, 0, 0).session).isEqualTo(2);
            assertThat(resume(ANN + 3, sinceRestore, 0).session).isEqualTo(3);
            assertThat(resume(BOB + 2, 9, 0).session).isEqualTo(4);
            assertThat(resume(ANN + 4, sinceRestore, 0).outcome).isEqualTo(Outcome.FENCED);
            assertThat(resume(carol + 2, 5, 0).outcome).isEqualTo(Outcome.FENCED);

            login(ANN + 5, TAKE_OVER);
            assertThat(resume(carol + 3, 20, 0).outcome).isEqualTo(Outcome.FENCED);
        }

        @Test
        void theLastHolderReturnsAndAStreamIdAloneOustsNobody() {
            long carol = 3L << Submission.ATTEMPT_BITS;
            login(ANN + 1, TAKE_OVER);
            long annsId = oms.venue().lastReportId();
            oms.machine.startGeneration(2);
            oms.leapReportsTo(Generations.start(2));

            assertThat(resume(ANN + 2, annsId).session).isEqualTo(2);
            assertThat(resume(ANN + 3, oms.venue().lastReportId()).session).isEqualTo(3);
            assertThat(resume(carol + 2, annsId + 5).outcome).isEqualTo(Outcome.FENCED);
            login(ANN + 5, TAKE_OVER);
            assertThat(resume(carol + 3, annsId + 20).outcome).isEqualTo(Outcome.FENCED);
        }

        /** One that has caught up holds the ID of its last report, which may be from before its own login. */
        @Test
        void aHigherStreamIdShowsNoTakeOver() {
            oms.machine.startGeneration(2);
            oms.leapReportsTo(Generations.start(2));

            assertThat(resume(BOB + 2, 1, 2).session).isEqualTo(1);
            assertThat(resume(ANN + 2, 1, 4).outcome).isEqualTo(Outcome.FENCED);
        }
    }

    private void recover(Recovery recovery) {
        if (recovery == Recovery.RESTORE) {
            oms.machine.startGeneration(2);
        } else {
            oms.machine.startEra(1_800_000_000, oms.timeMs);
        }
    }

    private Report resume(long token, long streamId) {
        return resume(token, 0, streamId);
    }

    private Report resume(long token, long lastReport, long streamId) {
        oms.submit(batch -> Submission.login(batch, 1, token, 1, GATEWAY, 0, lastReport, 0, streamId));
        return oms.reports().get(0);
    }

    private Report login(long token, int options) {
        oms.submit(batch -> Submission.login(batch, 1, token, 1, GATEWAY, options));
        return oms.reports().get(0);
    }
}
