package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore rewrites the file only on the hosts where it runs. */
class FileFromBeforeARestoreTest {
    @Test
    void itIsNeitherHandedOutNorActedOn(@TempDir Path dir, @TempDir Path oldDir) throws IOException {
        Path home = dir.resolve("cluster");
        try (TestCluster local = new TestCluster(home).up("--replicas 1");
                TestCluster old = new TestCluster(oldDir)) {
            local.ok("bundle oms-1-a --to " + oldDir);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("down");
            local.ok("restore --from " + dir.resolve("backup"));
            local.ok("bundle oms-1-a --to " + dir.resolve("host"));
            String restored = Files.readString(Cluster.fileIn(dir.resolve("host")));
            local.ok("down");

            old.run("bundle oms-1-a --to " + dir.resolve("host")).failedWith(2, "is of generation 2");
            assertThat(Cluster.fileIn(dir.resolve("host"))).hasContent(restored);

            local.ok("up");
            for (String command :
                    List.of("bundle oms-1-a --to " + dir.resolve("new"), "rotate secret add", "bust --trade 1-1-1")) {
                old.run(command).failedWith(1, "restored to generation 2");
            }
            assertThat(dir.resolve("new")).doesNotExist();
        }
    }
}
