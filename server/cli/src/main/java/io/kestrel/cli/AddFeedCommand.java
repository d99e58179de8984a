package io.kestrel.cli;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.NewFeeds;
import io.kestrel.platform.Address;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "add-feed", description = "Add a process that serves market data to anyone who can reach its port.")
final class AddFeedCommand extends ClusterCommand {
    @Option(
            names = "--host",
            converter = HostArgument.class,
            paramLabel = "HOST",
            description = "Default: that of the first gateway.")
    private @Nullable String host;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The first of its three ports. Default: above all others.")
    private int port;

    @Override
    void run(Cluster cluster) throws IOException {
        NodeConfig feed = NewFeeds.add(cluster, host, port);
        try (Cluster grown = cluster.reopen()) {
            boolean started = NewFeeds.startHere(grown, feed);
            System.out.println(feed.name()
                    + (started ? " serves " : " will serve ")
                    + (grown.config().usesTls() ? "wss://" : "ws://")
                    + new Address(feed.address().host(), feed.ports().webSocket()));
            if (!started) {
                System.out.println(
                        "Copy the file and its certificate to " + feed.address().host() + ", and start it there.");
            }
        }
    }
}
