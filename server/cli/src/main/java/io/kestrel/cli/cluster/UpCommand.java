package io.kestrel.cli.cluster;

import io.kestrel.cli.common.Ownership;
import io.kestrel.cli.status.StatusCommand;
import io.kestrel.cli.status.StatusTable;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.growth.NewLedgers;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.options.ClusterOption;
import io.kestrel.options.LayoutOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "up",
        description = "Create the cluster if D is new, start every stopped node, and wait until it can trade.")
public final class UpCommand implements Callable<Integer> {
    @Mixin
    private ClusterOption target;

    @Mixin
    private LayoutOptions layout;

    @Mixin
    private StandbyOption standby;

    @Override
    public Integer call() throws IOException {
        Optional<Path> newDir = target.newDir();
        if (newDir.isEmpty()) {
            try (Cluster old = target.open()) {
                Ownership.requireFor(old.file());
                layout.requireAgreement(old);
                NewLedgers.addIfLocal(old)
                        .forEach(ledger -> System.out.println(
                                "added " + ledger.name() + " to the cluster's file, as the record had only one copy"));
            }
        }
        try (Cluster cluster =
                newDir.isPresent() ? Cluster.create(newDir.get(), layout.toLastingLayout()) : target.open()) {
            standby.applyTo(cluster, cluster.localProcesses());
            cluster.up();
            cluster.awaitWarm();
            ClusterStatus status = cluster.status();
            StatusCommand.loadClasses(cluster.config(), status);
            System.out.print(StatusTable.of(
                    cluster.config(),
                    status,
                    StandbyStatus.ask(cluster, Duration.ofSeconds(1)).join()));
        }
        return 0;
    }
}
