package io.kestrel.cli.cluster;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.HostArgument;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.growth.NewSite;
import io.kestrel.operations.recovery.Promotion;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.operations.site.Switchover;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a cluster with two sites. */
public final class SiteCommands {
    private SiteCommands() {}

    @Command(name = "add-site", description = "Add a standby site to the cluster's file, with a twin of every node.")
    public static final class Add extends ClusterCommand {
        @Parameters(paramLabel = "SITE")
        private String site;

        @Option(
                names = "--hosts",
                converter = HostArgument.class,
                paramLabel = "HOST",
                split = ",",
                description = "One for each of the cluster's hosts, in the file's order. Default: the same hosts.")
        private List<String> hosts = new ArrayList<>();

        @Option(names = "--port", paramLabel = "P", description = "The first port. Default: the one above all others.")
        private int port;

        @Override
        public void run(Cluster cluster) throws IOException {
            NewSite.add(cluster, site, hosts, port)
                    .forEach(node -> System.out.println("added " + node.name() + " at " + node.address()));
            System.out.println(
                    "Next, give every host the new file, restart the running nodes one at a time, and start keeper-"
                            + site + ".");
        }
    }

    /** A command that needs some nodes stopped, on hosts where it cannot stop them. */
    abstract static class MoveCommand extends ClusterCommand {
        @Option(
                names = "--stopped",
                paramLabel = "NODE",
                split = ",",
                description = "Confirms that these nodes, whose hosts do not answer, are stopped.")
        Set<String> saidStopped = new HashSet<>();
    }

    @Command(name = "switchover", description = "Move the venue to its standby site while it trades. Nothing is lost.")
    public static final class Switch extends MoveCommand {
        @Option(names = "--to", paramLabel = "SITE", required = true)
        private String site;

        @Override
        public void run(Cluster cluster) throws IOException {
            new Switchover(cluster, saidStopped, System.out::println).to(site);
        }
    }

    @Command(
            name = "promote",
            description = "Have the standby site serve after the other is lost. The venue comes up halted.")
    public static final class Promote extends MoveCommand {
        @Parameters(paramLabel = "SITE")
        private String site;

        @Option(names = "--accept-data-loss", description = "Gives up whatever the standby had yet to receive.")
        private boolean acceptsLoss;

        @Option(names = "--old-site-is-stopped", description = "Confirms that the other site is not merely cut off.")
        private boolean oldSiteStopped;

        @Option(
                names = "--accept-lost-log",
                paramLabel = "GROUP:ENTRY",
                split = ",",
                description =
                        "Gives up a log from this entry on, or a stream's range from this ID, where the keeper cannot mend it. The refusal names them.")
        private Set<String> lostLogs = new HashSet<>();

        @Override
        public void run(Cluster cluster) throws IOException {
            try (Cluster recovering = cluster.reopenForRecovery()) {
                Promotion promotion = new Promotion(recovering, site, saidStopped, System.out::println);
                if (!acceptsLoss || !oldSiteStopped || cluster.hasGivenKey()) {
                    throw new IllegalArgumentException(
                            "nothing was changed. A promotion takes no --key-file, and needs --accept-data-loss and --old-site-is-stopped; "
                                    + StandbyStatus.of(recovering).summary());
                }
                promotion.run(lostLogs);
            }
            System.out.println(site
                    + " serves. A promotion leaves the venue halted: make up for what is lost, and then run resume.");
        }
    }
}
