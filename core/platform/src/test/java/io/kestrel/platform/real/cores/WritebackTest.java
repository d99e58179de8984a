package io.kestrel.platform.real.cores;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritebackTest {
    private static final long FROM_BYTES = 100_000;
    private static final long TO_BYTES = 10 << 20;

    @Test
    void aQuickDiskGetsOnlySmallSteps() {
        assertThat(stepsThatEachTake(100_000)).containsOnly(Writeback.STEP_BYTES);
    }

    @Test
    void aDistantDiskGetsStepsThatKeepUp() {
        long stepNs = 5_000_000;

        assertThat(stepsThatEachTake(stepNs))
                .hasSizeLessThan((int) (TO_BYTES * Writeback.MOST_NS_PER_BYTE / stepNs) + 3);
    }

    @Test
    void itLeavesTheFileAsItIsAndPassesOverAMissingOne(@TempDir Path folder) throws IOException {
        String text = "x".repeat(300_000);
        Path file = Files.writeString(folder.resolve("file"), text);

        Writeback.write(file, 0, text.length());
        Writeback.write(folder.resolve("missing"), 0, text.length());

        assertThat(file).hasContent(text);
        assertThat(folder.resolve("missing")).doesNotExist();
    }

    private static List<Long> stepsThatEachTake(long ns) {
        List<Long> sizes = new ArrayList<>();
        AtomicLong nowNs = new AtomicLong();
        AtomicLong reachedBytes = new AtomicLong(FROM_BYTES);
        Writeback.walk(FROM_BYTES, TO_BYTES, nowNs::get, (from, bytes) -> {
            assertThat(from).isLessThanOrEqualTo(reachedBytes.getAndSet(from + bytes));
            nowNs.addAndGet(ns);
            sizes.add(bytes);
        });
        assertThat(reachedBytes).hasValueGreaterThanOrEqualTo(TO_BYTES);
        return sizes;
    }
}
