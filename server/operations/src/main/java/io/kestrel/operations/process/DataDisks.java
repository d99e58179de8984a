package io.kestrel.operations.process;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.Hosting;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.SqliteFile;
import io.kestrel.platform.real.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Refuses a data folder, database or archive whose file system cannot keep what a node promises, before anything is written to it. */
public final class DataDisks {
    private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs", "devtmpfs", "rootfs");
    private static final String THROWAWAY = ".throwaway";

    private DataDisks() {}

    /** Lets the cluster that is about to be made in this folder keep its data in memory, as a benchmark may. */
    public static void markThrowaway(Path dir) throws IOException {
        Files.write(Files.createDirectories(dir).resolve(THROWAWAY), new byte[0]);
    }

    public static void requireFit(Path clusterFile, NodeConfig node) throws IOException {
        if (node.group().equals(NodeConfig.GATEWAY) || node.isService()) {
            return;
        }
        // Whatever its database is, a ledger keeps its copy of the requests here.
        requireLasting(clusterFile, node.name() + "'s data folder", node.dataDir());
        if (node.group().equals(NodeConfig.LEDGER)) {
            Optional<Path> database = SqliteFile.of(node);
            if (database.isPresent()) {
                String origin = node.jdbcUrl().isEmpty() ? "'s database" : "'s jdbc_url";
                requireLasting(clusterFile, node.name() + origin, database.get());
            }
            if (node.archive().isPresent()) {
                requireLasting(
                        clusterFile,
                        node.name() + "'s archive_dir",
                        node.archive().get().dir());
            }
        }
        if (node.isReplica() || node.isKeeper()) {
            FileDisk.requireDirectIo(nearestExisting(node.dataDir()));
            // A witness that outlived a power cut, or was copied with its disk, would vouch for a disk that is old.
            Path witnesses = node.hosting().witnessDir();
            if (!witnesses.equals(Hosting.PLAIN.witnessDir())
                    && !(Files.isDirectory(witnesses)
                            && IN_MEMORY.contains(Files.getFileStore(witnesses).type()))) {
                throw new IllegalArgumentException(node.name() + "'s witness_dir " + witnesses
                        + " must be an existing folder on tmpfs, which a reboot empties");
            }
        }
    }

    private static void requireLasting(Path clusterFile, String what, Path path) throws IOException {
        String type = Files.getFileStore(nearestExisting(path)).type();
        if (IN_MEMORY.contains(type) && !Files.exists(clusterFile.resolveSibling(THROWAWAY))) {
            throw new IllegalArgumentException(
                    what + " " + path + " is on " + type + ", which a reboot empties; put it on a disk");
        }
    }

    private static Path nearestExisting(Path path) {
        Path nearest = path.toAbsolutePath();
        while (!Files.exists(nearest)) {
            nearest = requireNonNull(nearest.getParent());
        }
        return nearest;
    }
}
