package io.kestrel.cli.access;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.secrets.Bundle;
import io.kestrel.operations.secrets.OwnKeys;
import io.kestrel.platform.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bundle", description = "Write all that one host's nodes need, and nothing more.")
public final class BundleCommand extends ClusterCommand {
    @Parameters(paramLabel = "NODE", arity = "1..*")
    private List<String> names;

    @Option(
            names = "--to",
            paramLabel = "FOLDER",
            required = true,
            description = "An earlier bundle's files in it are replaced.")
    private Path folder;

    @Option(
            names = "--serial",
            paramLabel = "N",
            description = "First give the nodes this key and new certificates, as after a revocation.")
    private @Nullable Integer serial;

    @Override
    public void run(Cluster cluster) throws IOException {
        List<NodeConfig> nodes =
                names.stream().distinct().map(cluster.config()::node).toList();
        if (serial != null && (serial < 1 || serial > 999_999_999)) {
            throw new IllegalArgumentException("--serial must be from 1 to 999999999");
        }
        Bundle bundle = new Bundle(cluster, nodes);
        List<Identity> keys = new ArrayList<>();
        for (NodeConfig node : nodes) {
            if (serial != null && !node.needsSecret()) {
                keys.add(new Identity(OwnKeys.scopeOf(node), node.name(), serial));
            }
        }
        if (!keys.isEmpty()) {
            requireUnrevoked(cluster, keys);
        }
        for (Identity key : keys) {
            Serials.note(cluster, key);
        }
        bundle.issueKeys(serial == null ? OptionalInt.empty() : OptionalInt.of(serial));
        bundle.writeTo(folder).forEach(System.out::println);
        if (bundle.holdsSecret()) {
            nodes.stream()
                    .filter(node -> !node.needsSecret())
                    .forEach(
                            node -> System.err.println(
                                    "kestrel: " + node.name()
                                            + " is bundled with a replica, so a break-in there exposes the cluster's secret; give it a host or a user of its own"));
        }
    }

    /** A bundle may be needed to start the cluster, so one that does not answer is no obstacle. */
    private static void requireUnrevoked(Cluster cluster, List<Identity> keys) {
        List<Identity> revoked;
        try {
            revoked = cluster.venue()
                    .groups()
                    .get(0)
                    .within(Duration.ofSeconds(10))
                    .revocations();
        } catch (KestrelException e) {
            System.err.println("kestrel: cannot check that this serial is not revoked: " + e.getMessage());
            return;
        }
        for (Identity key : keys) {
            if (revoked.contains(key)) {
                throw new IllegalArgumentException(
                        "serial " + key.serial() + " of " + key.subject() + " is revoked; give a new --serial");
            }
        }
    }
}
