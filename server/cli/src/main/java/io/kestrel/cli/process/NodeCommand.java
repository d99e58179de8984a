package io.kestrel.cli.process;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.Jvm;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.recovery.GenerationRecord;
import io.kestrel.operations.recovery.SiteFolders;
import io.kestrel.operations.site.FarLedgerWatch;
import io.kestrel.operations.site.SiteSteps;
import io.kestrel.platform.Collector;
import io.kestrel.platform.real.cores.Urgency;
import io.kestrel.protocol.Streams;
import java.io.Closeable;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Run one replica, gateway, ledger, feed or API in the foreground, logging to standard error.")
public final class NodeCommand extends ClusterCommand {
    @Parameters(paramLabel = "NODE")
    private String name;

    @Option(
            names = "--jvm-flags",
            description = "Only print the JVM flags and environment that the node should run with.")
    private boolean onlyFlags;

    @Override
    public void run(Cluster filed) throws IOException {
        NodeConfig node = filed.config().node(name);
        try (Cluster cluster = filed.runBy(node)) {
            FarLedgerWatch.requireMayStart(filed.config().sites(), node);
            run(cluster, node, filed.config().sites().waiting().contains(node));
        }
    }

    @SuppressWarnings("try") // The claim is only held.
    private void run(Cluster cluster, NodeConfig node, boolean isLeaving) throws IOException {
        Ports.requireReachable(cluster.config(), node);
        if (onlyFlags) {
            Jvm.nodeFlags(cluster.config(), node).forEach(System.out::println);
            Jvm.NODE_ENVIRONMENT.forEach((variable, value) -> System.out.println(variable + "=" + value));
            return;
        }
        Collector.requireSound();
        try (Closeable claim = cluster.process(name).claim()) {
            if (node.isReplica() && !Streams.kind(node.group()).equals("bus")) {
                new GenerationRecord(cluster.file())
                        .markStarted(cluster.config().generation());
            }
            if (node.group().equals(NodeConfig.LEDGER)) {
                new SiteSteps(cluster).requireMoveFinished();
            }
            new SiteFolders(cluster).prepare(node);
            NodeStart start = NodeStart.of(cluster, node);
            start.watchOtherSite(isLeaving);
            if (start.hasSpareCores()) {
                Urgency.enable();
            }
            switch (node.group()) {
                case NodeConfig.GATEWAY -> GatewayProcess.run(start);
                case NodeConfig.LEDGER -> LedgerProcess.run(start, isLeaving);
                case NodeConfig.FEED -> FeedProcess.run(start);
                case NodeConfig.KEEPER -> KeeperProcess.run(start);
                case NodeConfig.API -> ApiProcess.run(start);
                default -> ReplicaProcess.run(start);
            }
        }
    }
}
