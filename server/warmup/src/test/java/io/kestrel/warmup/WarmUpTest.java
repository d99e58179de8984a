package io.kestrel.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"matching", "bus", "gateway"})
    void tradesThroughAFailover(String kind) throws IOException {
        assertThat(WarmUp.run(folder, kind, false, Duration.ZERO, () -> false)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms", "gateway"})
    void tradesWithSecondGroupsIfTheClusterHasSeveral(String kind) throws IOException {
        assertThat(WarmUp.run(folder, kind, true, Duration.ZERO, () -> false)).isPositive();
        assertThat(folder.resolve("oms-2-a")).isNotEmptyDirectory();
        assertThat(folder.resolve("matching-2-a")).isNotEmptyDirectory();
    }

    @Test
    void aVenueGoesOnTradingOnceItsCrashedLeaderIsBackAndLeads() throws IOException {
        try (PracticeVenue venue = new PracticeVenue(folder, "oms", 1)) {
            venue.failOver(100);
            venue.handBack();
            long before = venue.trades();

            venue.trade(5_000);

            assertThat(venue.trades()).isGreaterThan(before);
        }
    }

    @Test
    void aVenueThatCannotStartSaysWhy() throws IOException {
        Files.createFile(folder.resolve("bus-1-a"));

        assertThatThrownBy(() -> WarmUp.run(folder, "oms", false, Duration.ZERO, () -> false))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("bus-1-a");
    }

    @AfterEach
    void leavesNoThread() throws InterruptedException {
        List<Thread> left = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("practice"))
                .toList();
        for (Thread thread : left) {
            thread.join(30_000);
        }
        assertThat(left).noneMatch(Thread::isAlive);
    }
}
