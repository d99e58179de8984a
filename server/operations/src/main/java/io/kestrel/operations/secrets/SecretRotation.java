package io.kestrel.operations.secrets;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/** Replaces the cluster's secret in three steps. Each may be interrupted, and run again. */
public final class SecretRotation {
    private final Cluster cluster;
    private final Secrets secrets;
    private final Holders holders;

    public SecretRotation(Cluster cluster, Holders holders) {
        this.cluster = cluster;
        this.secrets = cluster.secrets();
        this.holders = holders;
    }

    /** Makes the next secret, unless one is waiting, and returns its tag. A gateway or ledger that has no key of its own gets one. */
    public String add() throws IOException {
        new Bundle(cluster, cluster.config().everyNode()).issueKeys(OptionalInt.empty());
        List<String> ring = ring();
        if (newest(ring).equals(secrets.secretInUse())) {
            ring.add(Keys.newClusterSecret());
            secrets.setRing(ring);
        }
        return Keys.tagOf(newest(ring));
    }

    /** From now on keys derive from the newest secret. Returns its tag. */
    public String use() throws IOException {
        List<String> ring = ring();
        if (ring.size() == 1) {
            throw new IllegalArgumentException("there is no new secret; run kestrel rotate secret add");
        }
        String tag = Keys.tagOf(newest(ring));
        holders.require((node, has) -> node.needsSecret()
                ? has.heldSecrets().contains(tag) ? "" : "lacks the new secret. Copy a new bundle to its host"
                : has.heldSecrets().isEmpty()
                        ? ""
                        : "still runs on the cluster's secret. Copy a new bundle to its host, and restart it");
        secrets.use(newest(ring));
        for (NodeConfig node : cluster.config().everyNode()) {
            Optional<Key> old = secrets.ownKeys().keyOf(node);
            if (old.isPresent()) {
                secrets.ownKeys().issue(node, old.get().identity().serial());
            }
        }
        return tag;
    }

    /** Has every group refuse these scopes' keys from earlier secrets. Returns the scopes that are left; with none, those secrets are deleted here. */
    public Set<Scope> retire(Set<Scope> scopes) throws IOException {
        List<String> ring = ring();
        List<String> older = ring.subList(0, ring.indexOf(secrets.secretInUse()));
        List<String> tags = older.stream().map(Keys::tagOf).toList();
        if (tags.isEmpty()) {
            throw new IllegalArgumentException("no earlier secret is left here; a rotation goes add, use, retire");
        }
        // A node without the secret checks the recovery key, which is an admin's, of the secret that its own key is
        // from.
        boolean admins = scopes.contains(Scope.ADMIN);
        if (admins || scopes.stream().anyMatch(Scope::isOfNode)) {
            holders.require((node, has) ->
                    (scopes.contains(has.scope()) || (admins && !node.needsSecret())) && tags.contains(has.secret())
                            ? "still uses a key from the secret " + has.secret()
                                    + ". Copy a new bundle to its host, and restart it"
                            : "");
        }
        Set<Identity> revoked = Set.copyOf(cluster.venue().groups().get(0).revocations());
        Set<Scope> left = EnumSet.allOf(Scope.class);
        left.removeIf(scope -> scopes.contains(scope) || revoked.containsAll(origins(Set.of(scope), tags)));
        // The last step also completes any that reached only the first group.
        revoke(origins(left.isEmpty() ? EnumSet.allOf(Scope.class) : scopes, tags));
        if (left.isEmpty()) {
            secrets.setRing(ring.subList(older.size(), ring.size()));
        }
        return left;
    }

    private void revoke(List<Identity> origins) throws IOException {
        new LoggedGroups(cluster).requireInFile();
        List<String> unconfirmed = origins.stream()
                .flatMap(origin ->
                        StandbyStatus.unconfirmed(() -> cluster.venue().changeEverywhere(new OmsChange.Revoke(origin)))
                                .stream())
                .toList();
        List<String> failures = new Maintenance(cluster, line -> {}).revokeOnReplicas(origins);
        if (!failures.isEmpty()) {
            throw new KestrelException(
                    String.join("\n", failures) + "\nOnce these groups have leaders, run this again");
        }
        Maintenance.awaitRevocationDelay();
        if (!unconfirmed.isEmpty()) {
            throw new KestrelException(unconfirmed.get(0));
        }
    }

    private static List<Identity> origins(Set<Scope> scopes, List<String> tags) {
        return scopes.stream()
                .flatMap(scope -> tags.stream().map(tag -> Identity.origin(scope, tag)))
                .toList();
    }

    private List<String> ring() throws IOException {
        List<String> ring = new ArrayList<>(secrets.ring());
        if (!ring.contains(secrets.secretInUse())) {
            ring.add(secrets.secretInUse());
        }
        return ring;
    }

    private static String newest(List<String> ring) {
        return ring.get(ring.size() - 1);
    }
}
