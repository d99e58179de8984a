package io.kestrel.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeFrom020Test {
    @Test
    void aClusterThatIsStoppedUnderLoadLosesNothing(@TempDir Path dir) throws IOException {
        StoppedUpgrade.onTheBuiltInBus("0.2.0", dir);
    }
}
