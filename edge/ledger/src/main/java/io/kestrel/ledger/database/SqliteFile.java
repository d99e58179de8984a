package io.kestrel.ledger.database;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.real.disk.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** Which file a ledger's SQLite database is. The trim counts it as a copy, so no other ledger may have it too. */
public final class SqliteFile {
    private SqliteFile() {}

    /** Where the file is or will be, behind any links. Empty for a ledger with another kind of database. */
    public static Optional<Path> of(NodeConfig ledger) throws IOException {
        return Database.of(ledger) instanceof SqliteDatabase sqlite
                ? Optional.of(realPath(sqlite.file()))
                : Optional.empty();
    }

    /** The folder that the cluster's file gives for it, which may be another host's. Empty if there is none, or it is refused. */
    public static Optional<Path> folderOf(NodeConfig ledger) {
        try {
            return Database.of(ledger) instanceof SqliteDatabase sqlite
                    ? Optional.ofNullable(sqlite.file().getParent())
                    : Optional.empty();
        } catch (IllegalArgumentException refused) {
            return Optional.empty();
        }
    }

    /** Keeps every other ledger from the file, whatever they call it, until the result is closed or the process ends. */
    public static Closeable claim(NodeConfig ledger) throws IOException {
        Optional<Path> found = of(ledger);
        if (found.isEmpty()) {
            return () -> {};
        }
        Path file = found.get();
        String database = ledger.name() + "'s database " + file;
        // Each name of a file would have a lock and a write-ahead log of its own.
        if (Files.exists(file) && (!Files.isRegularFile(file) || (int) Files.getAttribute(file, "unix:nlink") > 1)) {
            throw new IllegalArgumentException(database + " must be a plain file with no other hard link;"
                    + " remove the other link, or give the ledger a file of its own in jdbc_url");
        }
        Files.createDirectories(requireNonNull(file.getParent()));
        // A lock on the file itself would end whenever SQLite closed it.
        return FileDisk.tryLock(file.resolveSibling(file.getFileName() + ".lock"), file.toString())
                .orElseThrow(
                        () -> new IllegalArgumentException(database + " is in use by another ledger, and one file is"
                                + " one copy. Leave it to that one, and change or remove this ledger's jdbc_url"));
    }

    /**
     * Takes only a URL that means one file to every process. Any other could be in memory, be deleted when it is closed,
     * or depend on the working directory. Settings can turn off syncs and locks, or become part of the file's name.
     */
    static Path named(String url) {
        String name = url.substring(SqliteDatabase.PREFIX.length()).trim();
        try {
            if (name.matches("(file:)?/[^?]*")) {
                return name.startsWith("/") ? Path.of(name) : Path.of(URI.create(name));
            }
        } catch (IllegalArgumentException malformed) {
            // Refused below, like the rest.
        }
        throw new IllegalArgumentException("a ledger's jdbc_url for SQLite must be " + SqliteDatabase.PREFIX
                + "/WHOLE/PATH, with no '?' and no settings, since nothing else is sure to be one lasting file."
                + " If the ledger has run with this URL, give the whole path of the file that has its rows."
                + " A relative name led to the folder that the ledger was started from");
    }

    private static Path realPath(Path path) throws IOException {
        try {
            return path.toRealPath();
        } catch (NoSuchFileException notYet) {
            return Files.isSymbolicLink(path)
                    ? realPath(path.resolveSibling(Files.readSymbolicLink(path)))
                    : realPath(requireNonNull(path.getParent())).resolve(path.getFileName());
        }
    }
}
