package io.kestrel.operations.secrets;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Proofs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files {@code nodes/NAME.access}, with which a process that is no replica needs no cluster secret. The first line is its key. The
 * next lets it check the same secret's recovery key while no replica runs, and opens no other process.
 */
public final class OwnKeys {
    private final Secrets secrets;
    private final ClusterConfig config;

    OwnKeys(Secrets secrets, ClusterConfig config) {
        this.secrets = secrets;
        this.config = config;
    }

    /** Each is named after its group. */
    public static Scope scopeOf(NodeConfig node) {
        return node.isReplica() ? Scope.NODE : Scope.valueOf(node.group().toUpperCase(Locale.ROOT));
    }

    public boolean has(NodeConfig node) {
        return Files.exists(fileOf(node));
    }

    public boolean areInUse() {
        return config.nodes().stream().anyMatch(this::has);
    }

    public Optional<Key> keyOf(NodeConfig node) throws IOException {
        return read(node).stream().findFirst();
    }

    /** Never of another secret than its own key, since it cannot know after a restart that one has been retired. */
    Optional<Key> recoveryCheckOf(NodeConfig node) throws IOException {
        List<Key> keys = read(node);
        return keys.stream()
                .skip(1)
                .filter(check -> check.tag().equals(keys.get(0).tag()))
                .findFirst();
    }

    /** Derives it from the secret in use. */
    public void issue(NodeConfig node, int serial) throws IOException {
        Keys keys = secrets.keys();
        Stream<Key> lines = Stream.of(
                keys.issue(new Identity(scopeOf(node), node.name(), serial)),
                Proofs.boundTo(node.name(), keys.issue(Identity.RECOVERY)));
        Files.createDirectories(fileOf(node).getParent());
        DurableFiles.write(
                fileOf(node), lines.map(key -> Keys.format(key) + "\n").collect(Collectors.joining()));
    }

    /** Gives a running cluster's node another key, unless it has that one. Its certificate comes first, since the key is of no use without it. */
    void replace(NodeConfig node, int serial) throws IOException {
        if (keyOf(node).filter(key -> key.identity().serial() == serial).isEmpty()) {
            if (config.usesTls()) {
                secrets.certificates().issue(List.of(node), any -> true);
            }
            issue(node, serial);
        }
    }

    Path fileOf(NodeConfig node) {
        return secrets.folder().resolve("nodes/" + node.name() + ".access");
    }

    private List<Key> read(NodeConfig node) throws IOException {
        if (node.isReplica() || !has(node)) {
            return List.of();
        }
        try {
            List<Key> keys =
                    Secrets.readPrivate(fileOf(node)).lines().map(Keys::parse).toList();
            if (keys.isEmpty() || !keys.get(0).identity().subject().equals(node.name())) {
                throw new MalformedException("not the key of " + node.name());
            }
            return keys;
        } catch (MalformedException e) {
            throw new IllegalArgumentException(fileOf(node) + ": " + e.getMessage(), e);
        }
    }
}
