package io.kestrel.operations.secrets;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Vouchers;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Credentials;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Proof;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.KeyCheck;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Proofs;
import io.kestrel.platform.real.Tls;
import io.kestrel.platform.real.certificates.Renewed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A running node's own key, and how it checks its callers': by the cluster's secret, or else by asking a replica. */
public final class NodeKeys implements KeyCheck, Credentials {
    private final NodeConfig node;
    private final Key own;
    private final Tls tls;
    private final Supplier<Optional<Key>> recoveryCheck;
    private final @Nullable Supplier<Keys> secret;
    private volatile @Nullable Vouchers vouchers;
    private volatile Predicate<Identity> revoked = key -> false;

    /** A node that has a key of its own never reads the secret, even if that is there. Its own key changes only at a restart. */
    public NodeKeys(Secrets secrets, NodeConfig node, Tls tls) throws IOException {
        this.tls = tls;
        this.node = node;
        recoveryCheck = renewed(
                List.of(secrets.ownKeys().fileOf(node)), () -> secrets.ownKeys().recoveryCheckOf(node));
        Optional<Key> given = secrets.ownKeys().keyOf(node);
        if (given.isPresent()) {
            own = given.get();
            secret = null;
        } else if (node.isReplica() || secrets.hasSecret()) {
            secret = renewed(secrets.secretFiles(), secrets::keys);
            // A gateway or a ledger may still have replicas of 0.4.0, which know only this scope.
            own = secret.get()
                    .issue(new Identity(node.isService() ? OwnKeys.scopeOf(node) : Scope.NODE, node.name(), 1));
        } else {
            throw new IllegalArgumentException(secrets.ownKeys().fileOf(node)
                    + " is missing; copy here what kestrel bundle " + node.name() + " writes");
        }
    }

    public Key own() {
        return own;
    }

    public boolean holdsSecret() {
        return secret != null;
    }

    /** Call it before listening, unless this {@link #holdsSecret}. */
    public void askThrough(Vouchers replicas) {
        vouchers = replicas;
    }

    /** Any thread may ask the list. */
    public void learnRetirementsFrom(Predicate<Identity> revocations) {
        revoked = revocations;
    }

    @Override
    public String serverName() {
        return node.isReplica() ? "" : node.name();
    }

    @Override
    public boolean isRetired(Identity origin) {
        return revoked.test(origin);
    }

    @Override
    public CompletableFuture<DirectBuffer> welcome(Proof proof) {
        if (secret != null) {
            return secret.get().welcome(proof);
        }
        Optional<DirectBuffer> welcome = recoveryCheck.get().flatMap(check -> Proofs.welcomeIfOf(check, proof));
        if (welcome.isPresent()) {
            return CompletableFuture.completedFuture(welcome.get());
        }
        Identity caller = Proofs.claim(proof).identity();
        return requireNonNull(vouchers)
                .ask(
                        proof,
                        node.group().equals(NodeConfig.API) || caller.scope().isOfAccount());
    }

    @Override
    public DirectBuffer vouch(Proof proof, String asker, Predicate<Identity> retired) {
        String server = Proofs.server(proof);
        if (!server.isEmpty() && !server.equals(asker)) {
            throw new MalformedException("wrong key: the proof is for another server");
        }
        if (retired.test(Proofs.claim(proof).origin())) {
            throw new MalformedException(RETIRED);
        }
        return requireNonNull(secret).get().vouch(proof);
    }

    @Override
    public Key issue(Identity identity) {
        return requireNonNull(secret).get().issue(identity);
    }

    @Override
    public Summary summary() {
        return new Summary(
                own.identity().scope(),
                own.tag(),
                secret == null ? List.of() : secret.get().tags(),
                tls.issuer(),
                tls.trusted());
    }

    private static <T> Supplier<T> renewed(List<Path> files, Reading<T> reading) {
        return new Renewed<>(files, () -> {
            try {
                return reading.read();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private interface Reading<T> {
        T read() throws IOException;
    }
}
