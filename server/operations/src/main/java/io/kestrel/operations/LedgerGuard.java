package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Audit;
import io.kestrel.ledger.database.Ledgers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Keeps a ledger running while it alone holds some rows, since it may come back on another database. */
final class LedgerGuard {
    private static final Duration CATCH_UP = Duration.ofSeconds(15);

    /** Long, because a ledger that does not answer is taken to hold no rows. */
    private static final Duration ANSWER = Duration.ofMinutes(10);

    /** Longer than a ledger waits for a replica to check the key, which is longer than {@code status} waits. */
    private static final Duration HANDSHAKE = Duration.ofSeconds(6);

    private final Cluster cluster;

    LedgerGuard(Cluster cluster) {
        this.cluster = cluster;
    }

    void requireAnotherCopyOf(NodeConfig ledger) throws IOException {
        ClusterStatus status = statusOnceHeardFrom(ledger);
        for (String stream : Ledgers.streams(cluster.config())) {
            List<NodeConfig> others = Ledgers.posting(cluster.config(), stream).stream()
                    .filter(other -> !other.equals(ledger))
                    .toList();
            Optional<Audit> own =
                    extent(status, ledger, stream).filter(it -> it.cursor().id() > 0);
            if (own.isPresent()
                    && !others.isEmpty()
                    && !anyHolds(status, others, own.get())
                    && !Await.until(CATCH_UP, () -> anyHolds(cluster.status(), others, own.get()))) {
                throw new KestrelException("no other running ledger holds all that " + ledger.name() + " holds of "
                        + stream + ". Start the others, and let them copy it first");
            }
        }
    }

    /** One that is silent only while it waits for a replica to check the key runs, and may have any rows. */
    private ClusterStatus statusOnceHeardFrom(NodeConfig ledger) throws IOException {
        ClusterStatus status = cluster.status();
        if (!status.node(ledger.name()).role().equals("unreachable")) {
            return status;
        }
        try {
            cluster.node(ledger.name()).status(HANDSHAKE);
            return cluster.status();
        } catch (KestrelException e) {
            rethrowIfOfTheKey(e);
            return status;
        }
    }

    private static void rethrowIfOfTheKey(KestrelException failure) {
        if (String.valueOf(failure.getMessage()).contains("revoked")) {
            throw failure;
        }
    }

    private boolean anyHolds(ClusterStatus status, List<NodeConfig> others, Audit own) {
        return others.stream()
                .flatMap(other -> extent(status, other, own.stream()).stream())
                .anyMatch(theirs -> theirs.covers(own));
    }

    /** Empty if the ledger offers no rows, as it is down or cannot read its database. One that refuses the key may have any. */
    private Optional<Audit> extent(ClusterStatus status, NodeConfig ledger, String stream) {
        if (status.node(ledger.name()).doubtsKey()) {
            throw new KestrelException(status.node(ledger.name()).summary());
        }
        try {
            return status.node(ledger.name()).role().equals("serving")
                    ? Optional.of(new LedgerClient(cluster.node(ledger.name())).extent(stream, ANSWER))
                    : Optional.empty();
        } catch (KestrelException e) {
            rethrowIfOfTheKey(e);
            return Optional.empty();
        }
    }
}
