package io.kestrel.operations;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;

/** A cluster as an operator holds it: its file, the secrets beside the file, and the nodes on this machine. */
public final class Cluster {
    private final Path file;
    private final ClusterConfig config;

    private Cluster(Path file, ClusterConfig config) {
        this.file = file;
        this.config = config;
    }

    /** The file of the local cluster in a folder. */
    public static Path fileIn(Path dir) {
        return dir.resolve("cluster.toml").toAbsolutePath().normalize();
    }

    public static Cluster open(Path file) throws IOException {
        return new Cluster(file.toAbsolutePath().normalize(), ClusterFile.read(file));
    }

    public ClusterConfig config() {
        return config;
    }

    public NodeProcess process(String node) {
        return new NodeProcess(file, config.node(node));
    }

    /** Stops every node on this machine and keeps the data. */
    public void down() throws IOException {
        NodeProcess.stop(
                config.nodes().stream().map(node -> process(node.name())).toList());
    }
}
