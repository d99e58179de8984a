package io.kestrel.cli.cluster;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.HostArgument;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.growth.NewServices;
import io.kestrel.platform.Address;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that add a process for which no order waits. */
public final class AddServiceCommands {
    private AddServiceCommands() {}

    abstract static class Add extends ClusterCommand {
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

        void add(Cluster cluster, String group, String scheme, String path) throws IOException {
            NodeConfig node = NewServices.add(cluster, group, host, port);
            try (Cluster grown = cluster.reopen()) {
                boolean started = NewServices.startHere(grown, node);
                int served =
                        node.api().map(NodeConfig.Api::port).orElse(node.ports().webSocket());
                System.out.println(node.name()
                        + (started ? " serves " : " will serve ")
                        + scheme
                        + (grown.config().usesTls() ? "s://" : "://")
                        + new Address(node.address().host(), served)
                        + path);
                if (!started) {
                    System.out.println("Copy the file and its certificate to "
                            + node.address().host() + ", and start it there.");
                }
                grown.config().sites().waiting().stream()
                        .filter(twin -> !cluster.config().sites().waiting().contains(twin))
                        .forEach(twin -> System.out.println(
                                "Its twin at the standby site is " + twin.name() + ", at " + twin.address()));
            }
        }
    }

    @Command(name = "add-feed", description = "Add a process that serves market data to anyone who can reach its port.")
    public static final class Feed extends Add {
        @Override
        public void run(Cluster cluster) throws IOException {
            add(cluster, NodeConfig.FEED, "ws", "");
        }
    }

    @Command(name = "add-api", description = "Add a process that serves the HTTP API, whose market data needs no key.")
    public static final class Api extends Add {
        @Override
        public void run(Cluster cluster) throws IOException {
            add(cluster, NodeConfig.API, "http", "/v1/");
        }
    }
}
