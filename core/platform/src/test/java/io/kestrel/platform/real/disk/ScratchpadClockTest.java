package io.kestrel.platform.real.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Scratchpad;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchpadClockTest {
    /** Of the witness, the tick and the date. */
    private static final List<Integer> PLACES =
            List.of(0, Scratchpad.WITNESS_BYTES, Scratchpad.CAPACITY - Scratchpad.DATE_BYTES);

    @Test
    void anotherTimeNamespaceGetsTheWitnessButNoTimes(@TempDir Path folder) throws IOException {
        SharedScratchpad pad = SharedScratchpad.open(folder, "cluster", "oms-1-a");
        PLACES.forEach(place -> pad.write(place, new UnsafeBuffer(new byte[] {1})));

        pad.useClock("monotonic 0 0");
        pad.useClock("monotonic 0 0");
        assertThat(PLACES).map(place -> (int) pad.read()[place]).containsExactly(1, 1, 1);

        pad.useClock("monotonic 172800 0");
        assertThat(PLACES).map(place -> (int) pad.read()[place]).containsExactly(1, 0, 0);
    }
}
