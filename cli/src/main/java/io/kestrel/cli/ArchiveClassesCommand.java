package io.kestrel.cli;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.Creation;
import io.kestrel.operations.Layout;
import io.kestrel.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;

/** Runs most of what a node runs as it starts. The launcher has Java save the classes when this process ends. */
@Command(
        name = "archive-classes",
        description =
                "Save the nodes' classes beside the jar, which nearly halves a node's start. A build does this itself.")
final class ArchiveClassesCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
        Path folder = Files.createTempDirectory("kestrel-classes-");
        try {
            Path file = Cluster.fileIn(folder);
            Creation.describe(file, new Layout());
            Kestrel.commandLine("node").parseArgs("node", "--config", file.toString(), "oms-1-a");
            Cluster.open(file).close();
            WarmUp.run(folder, "oms", Duration.ZERO, () -> false);
        } finally {
            IoUtil.delete(folder.toFile(), true);
        }
        return 0;
    }
}
