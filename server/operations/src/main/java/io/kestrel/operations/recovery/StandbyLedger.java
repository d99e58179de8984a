package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.standby.FarRows;
import io.kestrel.operations.standby.Keeper;
import io.kestrel.protocol.Block;
import io.kestrel.requests.RequestSource;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** The ledger that the standby site's keeper fills. It needs no bus for that, so it may have confirmed changes that nothing else has. */
final class StandbyLedger implements LaterMessages, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final RecordSource rows;
    private final IntFunction<RequestSource> requests;
    private final Runnable closer;
    private final Map<String, Long> lastIds = new HashMap<>();

    private StandbyLedger(RecordSource rows, IntFunction<RequestSource> requests, Runnable closer) {
        this.rows = rows;
        this.requests = requests;
        this.closer = closer;
    }

    /** It is empty if there is none, or if it is not {@code wanted}. Otherwise this throws unless it can be read. */
    static StandbyLedger open(Cluster cluster, boolean wanted) throws IOException {
        Sites sites = cluster.config().sites();
        if (!wanted || !exists(cluster)) {
            return new StandbyLedger(
                    new Copies(List.of()),
                    group -> {
                        throw new IllegalStateException("there is no standby's ledger to read");
                    },
                    () -> {});
        }
        NodeConfig keeper = sites.keeperAt(sites.standby());
        try {
            StandbyLedger ledger = reach(cluster, keeper);
            for (String stream : Ledgers.streams(cluster.config())) {
                ledger.awaitEnd(cluster, keeper, stream);
            }
            return ledger;
        } catch (KestrelException e) {
            throw unread(cluster, e);
        }
    }

    static boolean exists(Cluster cluster) throws IOException {
        Sites sites = cluster.config().sites();
        return sites.hasStandby() && !new SiteFolders(cluster).isOutdated(Keeper.ledgerAmong(sites.waiting()));
    }

    static KestrelException unread(Cluster cluster, KestrelException cause) {
        Sites sites = cluster.config().sites();
        return new KestrelException(
                "the ledger of the standby site must be read, since it may have confirmed changes that nothing else has: "
                        + cause.getMessage() + "\nSee that "
                        + sites.keeperAt(sites.standby()).name()
                        + " runs, and run this again. If that site is lost too, add --without-standby.",
                cause);
    }

    /** Only for one that {@link #exists}. */
    RequestSource requests(int omsGroup) {
        return requests.apply(omsGroup);
    }

    RecordSource rows() {
        return rows;
    }

    /** Zero for a stream that ledgers do not post. */
    long lastId(String stream) {
        return lastIds.getOrDefault(stream, 0L);
    }

    LostChanges changesAfter(String stream, long afterId) throws IOException {
        return new LostChanges(this, stream, afterId, lastId(stream));
    }

    @Override
    public List<String> read(String stream, long afterId, long lastId, Consumer<Block> visitor) {
        var progress = new Remains.Progress(afterId, visitor);
        rows.forEach(stream, afterId, Math.min(lastId, lastId(stream)), progress);
        progress.passOver(lastId);
        return progress.passed;
    }

    @Override
    public void close() {
        closer.run();
    }

    private static StandbyLedger reach(Cluster cluster, NodeConfig keeper) throws IOException {
        if (!cluster.isLocal(keeper) || runs(cluster, keeper)) {
            var client = new LedgerClient(cluster.node(keeper.name()));
            return new StandbyLedger(client, client::requests, () -> {});
        }
        FarRows stored = FarRows.ofStoppedKeeper(cluster.config());
        return new StandbyLedger(stored, stored::requests, stored::close);
    }

    private static boolean runs(Cluster cluster, NodeConfig keeper) throws IOException {
        return cluster.process(keeper.name()).isRunning() || Ports.isListening(keeper);
    }

    /** A keeper that is starting, or is behind its logs, gets time. */
    private void awaitEnd(Cluster cluster, NodeConfig keeper, String stream) throws IOException {
        Optional<Long> lastId = Await.value(PATIENCE, () -> {
            try {
                return Optional.of(rows.lastId(stream));
            } catch (KestrelException e) {
                if (!runs(cluster, keeper)) {
                    throw e;
                }
                return Optional.empty();
            }
        });
        lastIds.put(stream, lastId.orElseGet(() -> rows.lastId(stream)));
    }
}
