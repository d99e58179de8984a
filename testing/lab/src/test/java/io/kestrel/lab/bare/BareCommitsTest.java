package io.kestrel.lab.bare;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.check.Waits;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BareCommitsTest {
    @Test
    void everyOrderAfterTheWarmUpIsTimedAndNoLogIsLeft(@TempDir Path parent) throws IOException {
        Waits waits = BareCommits.time(parent, 5_000, 1, 1);

        assertThat(waits.count()).isEqualTo(5_000);
        assertThat(waits.p50Us()).isPositive();
        assertThat(parent).isEmptyDirectory();
    }
}
