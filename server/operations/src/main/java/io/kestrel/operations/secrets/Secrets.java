package io.kestrel.operations.secrets;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;

/** The folder {@code secrets} beside a cluster's file. */
public final class Secrets {
    /** That of UTF-8, as {@link #readPrivate} reads it. */
    private static final String BYTE_ORDER_MARK = "\\xEF\\xBB\\xBF";

    private final Path folder;
    private final ClusterConfig config;

    public Secrets(Path clusterFile, ClusterConfig config) {
        this.folder = clusterFile.resolveSibling("secrets");
        this.config = config;
    }

    /** Makes the secret of a new cluster, its processes' own keys, and its certificates if it needs them. */
    public void create() throws IOException {
        Files.createDirectory(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        use(Keys.newClusterSecret());
        for (NodeConfig node : config.nodes()) {
            if (!node.isReplica()) {
                ownKeys().issue(node, 1);
            }
        }
        if (config.usesTls()) {
            certificates().issue(config.nodes());
        }
    }

    public Path folder() {
        return folder;
    }

    public boolean hasSecret() {
        return Files.exists(folder.resolve("cluster.secret"));
    }

    /** The first exists only once a rotation has begun. */
    List<Path> secretFiles() {
        return List.of(ringFile(), folder.resolve("cluster.secret"));
    }

    public Path kafkaProperties() {
        return folder.resolve("kafka.properties");
    }

    public OwnKeys ownKeys() {
        return new OwnKeys(this, config);
    }

    public Keys keys() throws IOException {
        return new Keys(secretInUse(), ring());
    }

    String secretInUse() throws IOException {
        return readPrivate(folder.resolve("cluster.secret")).strip();
    }

    void use(String secret) throws IOException {
        DurableFiles.write(folder.resolve("cluster.secret"), secret + "\n");
    }

    /** During a rotation every secret, oldest first. Otherwise none. */
    List<String> ring() throws IOException {
        return Files.exists(ringFile())
                ? readPrivate(ringFile())
                        .lines()
                        .map(line -> URLDecoder.decode(line, StandardCharsets.UTF_8))
                        .toList()
                : List.of();
    }

    /** A secret that an operator wrote may have any characters, so each is escaped. */
    void setRing(List<String> all) throws IOException {
        DurableFiles.write(
                ringFile(),
                all.size() < 2
                        ? ""
                        : all.stream()
                                .map(secret -> URLEncoder.encode(secret, StandardCharsets.UTF_8) + "\n")
                                .collect(Collectors.joining()));
    }

    Path ringFile() {
        return folder.resolve("rotation.secrets");
    }

    /** For tools, which check the nodes' certificates and show none. */
    public Tls clientTls() {
        return certificates().forClient();
    }

    public Tls nodeTls(NodeConfig node) throws IOException {
        return certificates().forNode(node);
    }

    public Certificates certificates() {
        return new Certificates(folder, config, ownKeys()::has);
    }

    /** Reads a file that holds one key, as {@code kestrel key} prints it. */
    public static Key readKey(Path file) throws IOException {
        try {
            return Keys.parse(readPrivate(file).replaceFirst("^" + BYTE_ORDER_MARK, ""));
        } catch (MalformedException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    static String readPrivate(Path file) throws IOException {
        requirePrivate(file);
        return Files.readString(file, StandardCharsets.ISO_8859_1);
    }

    public static void requirePrivate(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " is missing, or this user may not read it");
        }
        if (PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                .substring(3)
                .matches(".*[rw].*")) {
            throw new IllegalArgumentException(file + " is open to other users; run chmod 600 on it");
        }
    }
}
