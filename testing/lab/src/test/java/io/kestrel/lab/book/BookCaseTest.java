package io.kestrel.lab.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookCaseTest {
    @Test
    void eachHardCaseDoesWhatItsNameSays() {
        assertThat(play(BookCase.SWEEP)).containsExactly(1000, 0);
        assertThat(play(BookCase.CANCEL_ALL)).containsExactly(1000, 0);
        assertThat(play(BookCase.CANCEL_ALL_ELSEWHERE)).containsExactly(300, 1000);
        assertThat(play(BookCase.SPARSE)).containsExactly(300, 1000);
        assertThat(play(BookCase.SCATTERED)).containsExactly(300, 1000);
        assertThat(play(BookCase.CROWDED)).containsExactly(300, 1000);
        assertThat(play(BookCase.FOK_SHORT)).containsExactly(400, 1000);
        assertThat(play(BookCase.FOK_OWN)).containsExactly(400, 1101);
    }

    @Test
    void aSnapshotIsTakenWhileTradingAndChecked(@TempDir Path folder) throws IOException {
        BookTrial trial = BookCase.STEADY.trial(20_000, 50_000, 256);
        BookPass pass = new BookPass();
        pass.play(trial.setup());

        BookPass.Snapshot taken = pass.playThroughSnapshot(trial.timed(), Files.createFile(folder.resolve("image")));

        assertThat(taken.during().requests()).isBetween(1000L, 49_000L);
    }

    @Test
    void everyCaseGivesTheReferenceResultsWhenItNeedsManySlices() {
        for (BookCase flow : BookCase.values()) {
            BookTrial trial = flow.trial(30_000, 300, 100);
            BookPass pass = new BookPass();
            pass.play(trial.setup());
            pass.play(trial.timed());

            assertThat(new Expected(pass.checksum(), new BareTrial(trial).play().checksum()))
                    .as("%s", flow)
                    .isEqualTo(Expected.of(trial));
        }
    }

    /** The timed results, and the orders left. */
    private static long[] play(BookCase flow) {
        BookTrial trial = flow.trial(1000, 600, 256);
        BookPass pass = new BookPass();
        pass.play(trial.setup());
        return new long[] {pass.play(trial.timed()).results(), pass.size().orders()};
    }
}
