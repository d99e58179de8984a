package io.kestrel.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeFrom040OnKafkaTest {
    @Test
    void aClusterThatIsStoppedUnderLoadLosesNothing(@TempDir Path dir, @TempDir Path brokers) throws IOException {
        StoppedUpgrade.onKafka("0.4.0", dir, brokers);
    }
}
