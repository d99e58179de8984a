package io.kestrel.operations.secrets;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Writes all that some nodes' host needs, and nothing more. It replaces an earlier bundle's files, each whole, and touches no others. */
public final class Bundle {
    private final Cluster cluster;
    private final Secrets secrets;
    private final List<NodeConfig> nodes;

    /** Fails if the file has missed a restore, since no replica would start with it. */
    public Bundle(Cluster cluster, List<NodeConfig> nodes) throws IOException {
        new LoggedGroups(cluster).requireThisGeneration();
        this.cluster = cluster;
        this.secrets = cluster.secrets();
        this.nodes = nodes;
    }

    public boolean holdsSecret() {
        return nodes.stream().anyMatch(NodeConfig::needsSecret);
    }

    /** Gives those that are no replicas the key with this serial, or without one the first, if they have none. */
    public void issueKeys(OptionalInt serial) throws IOException {
        if (serial.isPresent() && holdsSecret()) {
            throw new IllegalArgumentException(
                    "a replica makes its key from the cluster's secret, so it takes no --serial");
        }
        OwnKeys own = secrets.ownKeys();
        for (NodeConfig node : nodes) {
            if (!node.needsSecret() && (serial.isPresent() || !own.has(node))) {
                if (!own.areInUse()) {
                    cluster.status().requireNoOldReleaseBeside(List.of());
                }
                own.replace(node, serial.orElse(1));
            }
        }
    }

    /** Returns the files that it has written. */
    public List<Path> writeTo(Path folder) throws IOException {
        Path file = folder.resolve(cluster.file().getFileName());
        Secrets there = new Secrets(file, cluster.config());
        if (Files.exists(there.folder()) && Files.isSameFile(there.folder(), secrets.folder())) {
            throw new IllegalArgumentException(folder + " is the cluster's own folder; name another");
        }
        if (Files.exists(file)) {
            requireNotNewer(file);
        }
        if (there.hasSecret() && !holdsSecret()) {
            throw new IllegalArgumentException(
                    there.folder() + " holds the cluster's secret, which only replicas need; name another folder");
        }
        Map<Path, byte[]> texts = new LinkedHashMap<>();
        for (Path needed : neededSecrets()) {
            if (!Files.exists(needed)) {
                throw new IllegalArgumentException(
                        needed
                                + " is missing; run this where the cluster was created, after kestrel certify if the node is new");
            }
            texts.put(there.folder().resolve(secrets.folder().relativize(needed)), Files.readAllBytes(needed));
        }
        Files.createDirectories(folder);
        PrivateFiles.folder(there.folder());
        PrivateFiles.folder(there.folder().resolve("nodes"));
        for (Map.Entry<Path, byte[]> text : texts.entrySet()) {
            DurableFiles.write(text.getKey(), text.getValue());
        }
        for (NodeConfig node : nodes) {
            if (node.hosting().listen().isPresent()) {
                DurableFiles.write(markOf(file, node), node.address().toString());
            }
        }
        DurableFiles.write(file, clusterFile());
        return Stream.concat(texts.keySet().stream(), Stream.of(file)).toList();
    }

    private void requireNotNewer(Path file) throws IOException {
        ClusterConfig theirs = ClusterFile.read(file);
        ClusterConfig own = cluster.config();
        if (!theirs.id().equals(own.id())) {
            throw new IllegalArgumentException(file + " is of another cluster");
        }
        if (theirs.generation() > own.generation()
                || theirs.sites().moves().size() > own.sites().moves().size()) {
            throw new IllegalArgumentException(file + " is of generation " + theirs.generation()
                    + ", and from after a restore or a move that this file has missed; copy the current file here");
        }
    }

    /** Whether the node was bundled into this file's folder, and has not moved since. */
    public static boolean isBeside(Path clusterFile, NodeConfig node) throws IOException {
        Path mark = markOf(clusterFile, node);
        return Files.exists(mark)
                && Files.readString(mark).equals(node.address().toString());
    }

    private static Path markOf(Path clusterFile, NodeConfig node) {
        return clusterFile.resolveSibling(node.name() + ".here");
    }

    private List<Path> neededSecrets() {
        List<Path> files = new ArrayList<>(holdsSecret() ? secrets.secretFiles() : List.of());
        files.removeIf(file -> file.equals(secrets.ringFile()) && !Files.exists(file));
        Certificates certificates = secrets.certificates();
        for (NodeConfig node : nodes) {
            if (cluster.config().usesTls()) {
                files.addAll(List.of(
                        certificates.authority(), certificates.privateKeyOf(node), certificates.certificateOf(node)));
            }
            if (!node.needsSecret()) {
                files.add(secrets.ownKeys().fileOf(node));
            }
            if ((node.needsSecret() || node.group().equals(NodeConfig.LEDGER))
                    && Files.exists(secrets.kafkaProperties())) {
                files.add(secrets.kafkaProperties());
            }
        }
        return files;
    }

    /** A database's password is among its URL's parameters, which only that ledger and the commands on a replica's host need. */
    private String clusterFile() throws IOException {
        List<String> others = cluster.config().everyNode().stream()
                .map(NodeConfig::jdbcUrl)
                .filter(url -> url.contains("?")
                        && nodes.stream().noneMatch(node -> node.jdbcUrl().equals(url)))
                .toList();
        return holdsSecret() || others.isEmpty()
                ? Files.readString(cluster.file())
                : ClusterFile.writeWithoutParameters(
                        cluster.config(), requireNonNull(cluster.file().getParent()), others);
    }
}
