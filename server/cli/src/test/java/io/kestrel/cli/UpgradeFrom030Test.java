package io.kestrel.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeFrom030Test {
    @Test
    void aClusterThatIsStoppedUnderLoadLosesNothing(@TempDir Path dir) throws IOException {
        StoppedUpgrade.onTheBuiltInBus("0.3.0", dir);
    }
}
