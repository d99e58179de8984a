package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.database.Archive;
import io.kestrel.ledger.database.Backfill;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/**
 * Sets aside what a node held when the venue left its site. A replica's folder is then that of a former member. A ledger's stays good
 * after a switchover, but after a promotion elsewhere it has trades that were given up.
 */
public record SiteFolders(Cluster cluster) {
    /** Call it before a stopped node's folder is written. */
    public void prepare(NodeConfig node) throws IOException {
        if (!concerns(node)) {
            return;
        }
        int moves = cluster.config().sites().moves().size();
        if (isOutdated(node)) {
            setAside(node, "before-move-" + moves);
        }
        boolean moved = !unseenMoves(node).isEmpty();
        for (Path note : notesOf(node)) {
            if (moved || !Files.exists(note)) {
                PrivateFiles.folder(requireNonNull(note.getParent()));
                DurableFiles.sync(note.resolveSibling(".."));
                DurableFiles.write(note, moves + "\n");
            }
        }
    }

    /** If so, nobody may read the node's folder or its database. */
    public boolean isOutdated(NodeConfig node) throws IOException {
        String site = cluster.config().sites().of(node);
        return concerns(node)
                && unseenMoves(node).stream()
                        .anyMatch(move -> node.isReplica()
                                || (move.promotion() && !move.to().equals(site)));
    }

    private boolean concerns(NodeConfig node) {
        return cluster.config().sites().hasStandby()
                && (node.isReplica() || node.group().equals(NodeConfig.LEDGER));
    }

    private List<Sites.Move> unseenMoves(NodeConfig node) throws IOException {
        List<Sites.Move> moves = cluster.config().sites().moves();
        int least = moves.size();
        for (Path note : notesOf(node)) {
            int seen =
                    Files.exists(note) ? Integer.parseInt(Files.readString(note).strip()) : moves.size();
            if (seen > moves.size()) {
                throw new IllegalArgumentException(
                        cluster.file() + " is from before the venue last changed its site; copy the current file here");
            }
            least = Math.min(least, seen);
        }
        return moves.subList(least, moves.size());
    }

    /** Each says how many moves there had been when the folder was last used. A ledger's rows may outlive either of its two. */
    private List<Path> notesOf(NodeConfig node) {
        Path hosts = cluster.file().resolveSibling("generations").resolve(node.name() + ".moves");
        return node.isReplica() ? List.of(hosts) : List.of(node.dataDir().resolve("moves"), hosts);
    }

    private void setAside(NodeConfig node, String name) throws IOException {
        if (!node.jdbcUrl().isEmpty()) {
            requireEmptyDatabase(node);
        }
        try (FileDisk locked = FileDisk.lock(node.dataDir())) {
            setAside(Archive.of(node), name);
            SharedScratchpad.delete(
                    node.hosting().witnessDir(), cluster.config().id(), node.name());
            Restorer.setAside(node, node.dataDir().resolve(name));
            locked.syncFolder();
        }
    }

    /** It stays on its own storage. */
    private static void setAside(Archive archive, String name) throws IOException {
        if (archive.exists() && !Files.notExists(archive.folder())) {
            Path folder = archive.folder();
            Files.move(folder, folder.resolveSibling(folder.getFileName() + "." + name));
            DurableFiles.sync(requireNonNull(folder.getParent()));
        }
    }

    private void requireEmptyDatabase(NodeConfig ledger) {
        try (Backfill database = new Backfill(ledger, cluster.config().id(), Streams.changes(1))) {
            if (database.cursor().id() > 0) {
                throw new KestrelException(
                        ledger.name()
                                + "'s database may have trades that a promotion has given up. Keep it, and give the ledger an empty one");
            }
        } catch (SQLException e) {
            throw new KestrelException(ledger.name() + "'s database: " + e.getMessage(), e);
        }
    }
}
