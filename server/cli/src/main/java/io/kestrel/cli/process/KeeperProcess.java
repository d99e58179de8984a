package io.kestrel.cli.process;

import io.kestrel.client.Connections;
import io.kestrel.client.RevokedKeys;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.RowsDesk;
import io.kestrel.ledger.database.SqliteFile;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.DataDisks;
import io.kestrel.operations.recovery.SiteFolders;
import io.kestrel.operations.standby.Keeper;
import io.kestrel.operations.standby.KeeperFolder;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.metrics.Metric;
import java.io.Closeable;
import java.io.IOException;

/** Runs a standby site's keeper. */
final class KeeperProcess {
    private KeeperProcess() {}

    static void run(NodeStart start) throws IOException {
        // In a switchover it runs as before the move, so the file is read afresh.
        try (FileDisk disk = FileDisk.lock(start.node().dataDir());
                Cluster filed = start.cluster().reopen()) {
            new KeeperFolder(start.node()).requireNeeded(filed.config().sites());
            NodeConfig ledger = Keeper.ledgerAmong(start.config().sites().waiting());
            DataDisks.requireFit(filed.file(), ledger);
            new SiteFolders(filed).prepare(ledger);
            keep(start, disk, ledger);
        }
    }

    @SuppressWarnings("try") // The ledger's folder and database are only held, against the ledgers.
    private static void keep(NodeStart start, FileDisk disk, NodeConfig ledger) throws IOException {
        EventLoop loop = start.loop();
        try (FileDisk folder = FileDisk.lock(ledger.dataDir());
                Closeable database = SqliteFile.claim(ledger);
                Connections connections =
                        new Connections(start.key(), start.cluster().secrets().nodeTls(start.node()))) {
            RevokedKeys revoked = start.followRevocations();
            Keeper keeper = loop.call(() -> new Keeper(loop, start.config(), disk, start.key(), connections));
            start.watch().onGrowth(loop, keeper::onGrowth);
            start.probes()
                    .add(
                            loop,
                            readings -> readings.readyIf(
                                    keeper.status().waitingFor().isEmpty()));
            start.probes()
                    .add(
                            loop,
                            readings -> readings.add(
                                    Metric.ALARM,
                                    "record_damaged",
                                    !keeper.status().alarms().isEmpty()));
            start.answerWith(
                    NodeConfig.KEEPER,
                    keeper::status,
                    revoked,
                    status -> new RowsDesk(loop, keeper::readRows, keeper::requests, revoked::contains, status));
            start.serve(revoked);
        }
    }
}
