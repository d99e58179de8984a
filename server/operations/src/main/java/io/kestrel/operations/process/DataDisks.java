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

/** Refuses a data folder, database or archive whose file system cannot keep what a node promises, before anything is written to it. */
public final class DataDisks {
    private static final String THROWAWAY = ".throwaway";

    private DataDisks() {}

    /** Lets the cluster that is about to be made in this folder keep its data in memory, as a benchmark may. */
    public static void markThrowaway(Path dir) throws IOException {
        Files.write(Files.createDirectories(dir).resolve(THROWAWAY), new byte[0]);
    }

    public static void requireFit(Path clusterFile, NodeConfig node) throws IOException {
        requireFit(clusterFile, node, Mounts.own());
    }

    static void requireFit(Path clusterFile, NodeConfig node, Mounts mounts) throws IOException {
        if (node.group().equals(NodeConfig.GATEWAY) || node.isService()) {
            return;
        }
        // Whatever its database is, a ledger keeps its copy of the requests here.
        requireLasting(clusterFile, mounts, node.name() + "'s data folder", node.dataDir());
        if (node.group().equals(NodeConfig.LEDGER)) {
            Optional<Path> database = SqliteFile.of(node);
            if (database.isPresent()) {
                String origin = node.jdbcUrl().isEmpty() ? "'s database" : "'s jdbc_url";
                requireLasting(clusterFile, mounts, node.name() + origin, database.get());
                if (mounts.hasOneAt(database.get())) {
                    throw new IllegalArgumentException(node.name() + origin + " " + database.get()
                            + " is a file that is mounted alone, so its lock and write-ahead log would not go with"
                            + " it; mount its folder instead");
                }
            }
            if (node.archive().isPresent()) {
                requireLasting(
                        clusterFile,
                        mounts,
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
                            && mounts.memoryTypeOf(witnesses).isPresent())) {
                throw new IllegalArgumentException(node.name() + "'s witness_dir " + witnesses
                        + " must be an existing folder on tmpfs, which a reboot empties");
            }
        }
    }

    private static void requireLasting(Path clusterFile, Mounts mounts, String what, Path path) throws IOException {
        Optional<String> type = mounts.memoryTypeOf(nearestExisting(path));
        if (type.isPresent() && !Files.exists(clusterFile.resolveSibling(THROWAWAY))) {
            throw new IllegalArgumentException(
                    what + " " + path + " is on " + type.get() + ", which a reboot empties; put it on a disk");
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
