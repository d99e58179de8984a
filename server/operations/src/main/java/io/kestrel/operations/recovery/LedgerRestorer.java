package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Backfill;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gives this machine's stopped ledgers whatever a backup has of the record and they lack. No row is taken away. */
public final class LedgerRestorer {
    private final Cluster cluster;
    private final ClusterConfig config;
    private final Backup backup;
    private final Consumer<String> report;
    private final List<NodeConfig> stopped = new ArrayList<>();

    @FunctionalInterface
    private interface Step {
        void take(String name, String stream, Backfill database) throws IOException, SQLException;
    }

    public LedgerRestorer(Cluster cluster, Backup backup, Consumer<String> report) throws IOException {
        backup.requireOf(cluster.config());
        this.cluster = cluster;
        this.config = cluster.config();
        this.backup = backup;
        this.report = report;
        for (NodeProcess process : cluster.localProcesses()) {
            if (process.node().group().equals(NodeConfig.LEDGER) && !process.isRunning()) {
                stopped.add(process.node());
            }
        }
    }

    /** A ledger that the plan has given up, and whose database still cannot be opened, gets its rows from the others once it is mended. */
    void leaveOutLost(Plan plan) {
        stopped.removeIf(ledger -> plan.unreadLedgers().contains(ledger.name()) && !opens(ledger));
    }

    /** Whether it is a stopped ledger of this machine that has not been left out. */
    boolean restores(NodeConfig ledger) {
        return stopped.contains(ledger);
    }

    private boolean opens(NodeConfig ledger) {
        try (Backfill database = new Backfill(ledger, config.id(), Streams.changes(1))) {
            database.cursor();
            return true;
        } catch (SQLException e) {
            report.accept(ledger.name() + " is left out, since its database cannot be opened: " + e.getMessage()
                    + "\nGive it an empty one before you start it.");
            return false;
        }
    }

    /** For a cluster that has lost nothing but its ledgers' databases. */
    public void restoreAlone() throws IOException {
        if (stopped.isEmpty()) {
            throw new KestrelException("stop a ledger on this machine first; the others will copy the record from it");
        }
        restore();
    }

    void restore() throws IOException {
        restoreRequests();
        forEachStream((name, stream, database) -> fill(name, backup.published(stream), database));
    }

    /** Each stream then jumps to where the plan starts it. */
    void restoreAndJump(Plan plan) throws IOException {
        restoreRequests();
        try (StandbyLedger standby = StandbyLedger.open(cluster, plan.readsStandby() && !stopped.isEmpty())) {
            fillAndJump(plan, standby);
        }
    }

    private void fillAndJump(Plan plan, StandbyLedger standby) throws IOException {
        forEachStream((name, stream, database) -> {
            Manifest.Published saved = backup.published(stream);
            fill(name, saved, database);
            long postedId = database.cursor().id();
            if (postedId < saved.after().id()) {
                if (!Generations.isStart(saved.after().id())) {
                    report.accept(name + "its database has lost "
                            + Wiring.range(postedId, saved.after().id())
                            + ", which are older than the backup's messages");
                }
                database.giveUpThrough(saved.after());
                fill(name, saved, database);
            }
            database.copy(standby.rows(), saved.last().id(), standby.lastId(stream));
            postedId = database.cursor().id();
            if (postedId > saved.last().id() && !Generations.isStart(postedId)) {
                report.accept(name + "it holds " + Wiring.range(saved.last().id(), postedId)
                        + ", which the restored balances lack");
            }
            database.skipTo(plan.startOf(stream));
        });
    }

    /** A ledger that has posted IDs of the plan's generation shows that it was used. */
    void requireUnspent(Plan plan) throws IOException {
        forEachStream((name, stream, database) -> {
            if (database.cursor().id() > Generations.start(plan.generation())) {
                throw GenerationRecord.spent(
                        plan, name + "ID " + database.cursor().id() + " is already posted");
            }
        });
    }

    /** Statements would lack the trades of a group that is left out. */
    void requireEveryGroupInTheFile() throws IOException {
        forEachStream((name, stream, database) -> {
            int posted = database.lastOmsGroup();
            if (posted > config.groups("oms")) {
                throw new KestrelException(
                        name + "its database has posted for oms-" + posted
                                + " too, which the cluster's file lacks. Nothing was changed; restore with a file that has that group.");
            }
        });
    }

    private void restoreRequests() throws IOException {
        for (NodeConfig ledger : stopped) {
            for (int group = 1; group <= config.groups("oms"); group++) {
                if (Ledgers.posting(config, Streams.trades(group)).contains(ledger)) {
                    new SavedRequests(backup.folder(), config.id(), group).giveTo(ledger);
                }
            }
        }
    }

    private void fill(String name, Manifest.Published saved, Backfill database) throws IOException, SQLException {
        long postedId = database.cursor().id();
        if (backup.hasRecordOf(saved.name())) {
            try (InputStream record = Files.newInputStream(Backup.recordIn(backup.folder(), saved.name()))) {
                database.load(record, saved.last());
            }
        }
        if (database.cursor().id() >= saved.after().id()) {
            backup.read(saved, database::post);
        }
        if (database.cursor().id() > postedId) {
            report.accept(
                    name + "posted " + Wiring.range(postedId, database.cursor().id()) + " from the backup");
        }
    }

    private void forEachStream(Step step) throws IOException {
        for (NodeConfig ledger : stopped) {
            for (String stream : Ledgers.streams(config)) {
                if (Ledgers.posting(config, stream).contains(ledger)) {
                    try (Backfill database = new Backfill(ledger, config.id(), stream)) {
                        step.take(ledger.name() + ", " + stream + ": ", stream, database);
                    } catch (SQLException e) {
                        throw new KestrelException(
                                ledger.name() + "'s database: " + e.getMessage()
                                        + "\nMend it or empty it, and run this again.",
                                e);
                    }
                }
            }
        }
    }
}
