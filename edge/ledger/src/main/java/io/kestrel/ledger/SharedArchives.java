package io.kestrel.ledger;

import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Archive;
import io.kestrel.ledger.database.SqliteFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Finds the archives that would make one copy out of two, as far as this host can see them. */
final class SharedArchives {
    private SharedArchives() {}

    /** Each ledger makes its own folder before it looks, so of two that share, at least one keeps its rows. */
    static void requireSeparate(NodeConfig own, List<NodeConfig> others) throws IOException {
        Path place = own.archive().orElseThrow().dir();
        for (NodeConfig other : others) {
            Optional<Path> database = SqliteFile.folderOf(other);
            if (database.isPresent()
                    && shareADevice(place, database.get())
                    && !haveOneDataDir(own, other)
                    && !shareTheirDatabasesDevice(own, other)) {
                throw sharing("database", database.get());
            }
            if (other.archive().isEmpty()) {
                continue;
            }
            Path beside = place.resolve(other.name());
            Path theirs = Archive.folderOf(other).orElseThrow();
            if (Files.exists(beside)) {
                throw sharing("archive", beside);
            } else if (shareADevice(place, theirs) && !shareTheirDatabasesDevice(own, other)) {
                throw sharing("archive", theirs);
            }
        }
    }

    /** Then, as in a cluster on one machine, moving the rows makes nothing worse. */
    private static boolean shareTheirDatabasesDevice(NodeConfig one, NodeConfig other) throws IOException {
        Optional<Path> ours = SqliteFile.folderOf(one);
        Optional<Path> theirs = SqliteFile.folderOf(other);
        return ours.isPresent()
                && theirs.isPresent()
                && shareADevice(ours.get(), theirs.get())
                && !haveOneDataDir(one, other);
    }

    /** One data_dir in two ledgers' entries is a path on two hosts. */
    private static boolean haveOneDataDir(NodeConfig own, NodeConfig other) throws IOException {
        return Files.exists(other.dataDir()) && Files.isSameFile(own.dataDir(), other.dataDir());
    }

    private static boolean shareADevice(Path own, Path other) throws IOException {
        return Files.exists(other) && Files.getAttribute(own, "unix:dev").equals(Files.getAttribute(other, "unix:dev"));
    }

    private static IOException sharing(String what, Path theirs) {
        return new IOException(
                "another ledger's " + what + ", " + theirs
                        + ", is on the same storage; move an archive to separate storage, and change that ledger's archive_dir");
    }
}
