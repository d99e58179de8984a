package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Submission;
import io.kestrel.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Report numbers after a forced admission. */
class DoubtedReportsTest {
    private static final long ANN = 1L << Submission.ATTEMPT_BITS;
    private static final long BOB = 2L << Submission.ATTEMPT_BITS;
    private static final long CAROL = 3L << Submission.ATTEMPT_BITS;

    @ParameterizedTest
    @CsvSource({"3, false", "4, true"})
    void aSecondProgramThatMayHoldLostReportsIsToldOnce(int rules, boolean leaps) {
        TestOms oms = Exchange.underRules(rules, 1, 1, 3).groupOf(1);
        refuse(oms, resume(oms, ANN + 1, 0).session, 1);
        force(oms, 7);

        Report first = resume(oms, ANN + 2, 1);
        assertThat(first.lastReport).isEqualTo(1);
        refuse(oms, first.session, 2);
        assertThat(resume(oms, ANN + 3, 2).lastReport).isEqualTo(2);

        Report second = resume(oms, BOB + 1, 2);
        assertThat(Eras.hasLeapt(2, second.lastReport)).isEqualTo(leaps);
        refuse(oms, second.session, 3);
        assertThat(resume(oms, CAROL + 1, second.lastReport + 1).lastReport).isEqualTo(second.lastReport + 1);
    }

    @Test
    void theLastClientIsJudgedByTheLatestAdmission() {
        TestOms oms = Exchange.underRules(8, 1, 1, 3).groupOf(1);
        refuse(oms, resume(oms, ANN + 1, 0).session, 1);
        force(oms, 7);
        refuse(oms, resume(oms, ANN + 2, 1).session, 2);
        force(oms, 8);
        long lastReport = resume(oms, ANN + 3, 2).lastReport;

        KnownBug.expectFailure(
                "anvil-4",
                "its last report",
                () -> assertThat(lastReport).as("its last report").isEqualTo(2));
    }

    private static void force(TestOms oms, long era) {
        oms.machine.startEra(era, oms.timeMs);
        while (oms.machine.isPaused()) {
            oms.machine.resume();
        }
    }

    private static void refuse(TestOms oms, long session, long request) {
        oms.submit(batch -> Submission.request(batch, session, Requests.of(1, request, Action.NEW, 99, 0)));
        assertThat(oms.reports()).singleElement().matches(report -> report.kind == Report.Kind.REFUSED);
    }

    private static Report resume(TestOms oms, long token, long heldReport) {
        oms.submit(batch -> Submission.login(batch, 1, token, 1, 77, Submission.TAKE_OVER, heldReport));
        return oms.reports().get(0);
    }
}
