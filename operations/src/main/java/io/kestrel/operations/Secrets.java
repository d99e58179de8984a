package io.kestrel.operations;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The folder {@code secrets} beside a cluster's file. */
public final class Secrets {
    private final Path folder;

    Secrets(Path clusterFile) {
        this.folder = clusterFile.resolveSibling("secrets");
    }

    /** Makes the secret of a new cluster. */
    void create() throws IOException {
        Files.createDirectory(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        DurableFiles.write(folder.resolve("cluster.secret"), Keys.newClusterSecret() + "\n");
    }

    Path folder() {
        return folder;
    }

    public Keys keys() throws IOException {
        return new Keys(readPrivate(folder.resolve("cluster.secret")));
    }

    /** For tools, which check the nodes' certificates and show none. */
    public Tls clientTls() {
        return Tls.NONE;
    }

    public Tls nodeTls(NodeConfig node) {
        return Tls.NONE;
    }

    /** Reads a file that holds one key, as {@code kestrel key} prints it. */
    static Key readKey(Path file) throws IOException {
        try {
            return Keys.parse(readPrivate(file));
        } catch (MalformedException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    private static String readPrivate(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " is missing, or this user may not read it");
        }
        if (PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                .substring(3)
                .matches(".*[rw].*")) {
            throw new IllegalArgumentException(file + " is open to other users; run chmod 600 on it");
        }
        return Files.readString(file, StandardCharsets.ISO_8859_1);
    }
}
