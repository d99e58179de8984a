package io.kestrel.cli.process;

import io.kestrel.client.Bus;
import io.kestrel.client.Connections;
import io.kestrel.client.RevokedKeys;
import io.kestrel.config.Sites;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.database.SqliteFile;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.site.FarLedgerWatch;
import io.kestrel.operations.site.RecordHandover;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.disk.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.ToLongFunction;

/** Runs a ledger, which reads the bus as any consumer does. */
final class LedgerProcess {
    private LedgerProcess() {}

    /** {@code isLeaving} says that a switchover is taking the venue from this ledger's site. */
    @SuppressWarnings("try") // The folder and the database are only held, against the site's keeper and other ledgers.
    static void run(NodeStart start, boolean isLeaving) throws IOException {
        Cluster cluster = start.cluster();
        EventLoop loop = start.loop();
        try (FileDisk folder = FileDisk.lock(start.node().dataDir());
                Closeable database = SqliteFile.claim(start.node());
                Connections connections =
                        new Connections(start.key(), cluster.secrets().nodeTls(start.node()));
                Bus bus = cluster.busOver(connections)) {
            connections.doze();
            loop.execute(() -> loop.doze(true));
            if (!isLeaving) {
                new RecordHandover(cluster).requireMayPost(start.node(), bus);
            }
            Sites sites = start.config().sites();
            ToLongFunction<String> releaseLimit = isLeaving
                    ? new FarLedgerWatch(
                            connections.node(sites.keeperAt(sites.standby()).member()))::recordedId
                    : Ledger.NO_LIMIT;
            RevokedKeys revoked = start.followRevocations();
            var revocations = new Ledger.Revocations(revoked::contains, revoked::isCurrent);
            Ledger ledger = loop.call(() ->
                    new Ledger(loop, start.config(), start.node().name(), bus, connections, revocations, releaseLimit));
            start.watch().onGrowth(loop, grown -> ledger.onGrowth(grown, cluster.busOver(connections, grown)));
            start.probes().add(loop, ledger::measure);
            start.serve(revoked);
        }
    }
}
