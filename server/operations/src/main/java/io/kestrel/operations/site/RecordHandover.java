package io.kestrel.operations.site;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Bus;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.StoredRecord;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.standby.Keeper;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Whether the last switchover has brought the record to the site that serves. The bus owns that fact, as it outlives any one disk: the
 * old ledgers' cursors are retired only once all the new ledgers have the record. Until then the first new ledger must show by its own
 * storage that the keeper has filled it.
 */
public record RecordHandover(Cluster cluster) {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    boolean isPending(Bus bus) {
        return followsASwitchover() && !isNoted() && includeAnOldLedgers(cursorsOn(bus));
    }

    /** Whether the switchover has yet to register the new ledgers, whose cursors would hold the trim meanwhile. */
    public boolean precedesNewLedgers(Bus bus) {
        return isPending(bus)
                && !cursorsOn(bus).contains(Ledgers.cursorOf(firstLedger().name()));
    }

    /** Call it once the keeper has given the first ledger the record, with this ID of the first group's changes. */
    void onFilled(long changeId) throws IOException {
        DurableFiles.write(filledFile(), changeId + "\n");
    }

    /** The mark is lost with the ledger's folder, and the ID shows a database that was lost by itself. */
    boolean isFilled() throws IOException {
        if (!wasFilled()) {
            return false;
        }
        try (StoredRecord database =
                new StoredRecord(firstLedger(), cluster.config().id())) {
            return database.exists()
                    && database.lastId(Streams.changes(1))
                            >= Long.parseLong(Files.readString(filledFile()).strip());
        }
    }

    boolean wasFilled() {
        return Files.exists(filledFile());
    }

    private Path filledFile() {
        return firstLedger().dataDir().resolve(noteFile().getFileName());
    }

    /** A restore gives this site the record, but can bring the old site's cursors back with its backup. */
    public void onRestore() throws IOException {
        if (followsASwitchover()) {
            note();
        }
    }

    /** Once the handover is done, they would only hold the trim. */
    public void retireOldCursors() {
        if (isNoted() && includeAnOldLedgers(cursorsOn(cluster.bus()))) {
            new SiteSteps(cluster).retireOtherLedgers();
        }
    }

    private static List<String> cursorsOn(Bus bus) {
        return bus.call(new BusCall.Describe(Streams.trades(1)), PATIENCE).consumers().stream()
                .map(BusCall.Cursor::consumer)
                .toList();
    }

    private boolean includeAnOldLedgers(List<String> cursors) {
        return cluster.config().sites().waiting().stream()
                .anyMatch(node ->
                        node.group().equals(NodeConfig.LEDGER) && cursors.contains(Ledgers.cursorOf(node.name())));
    }

    /** The first ledger would register itself, and take all that has been trimmed for lost. */
    public void requireMayPost(NodeConfig ledger, Bus bus) throws IOException {
        if (followsASwitchover() && ledger.equals(firstLedger()) && !isNoted() && !isFilled()) {
            if (isPending(bus)) {
                throw new SiteSteps(cluster).unfinishedMove();
            }
            note();
        }
    }

    /** Whether this host has seen the handover done. That lets its ledger start without the bus. */
    boolean isNoted() {
        return Files.exists(noteFile());
    }

    void note() throws IOException {
        PrivateFiles.folder(requireNonNull(noteFile().getParent()));
        DurableFiles.write(noteFile(), "");
    }

    private Path noteFile() {
        return cluster.file()
                .resolveSibling("generations")
                .resolve("handover-" + cluster.config().sites().moves().size());
    }

    private boolean followsASwitchover() {
        return cluster.config()
                .sites()
                .lastMove()
                .filter(move -> !move.promotion())
                .isPresent();
    }

    NodeConfig firstLedger() {
        return Keeper.ledgerAmong(cluster.config().nodes());
    }
}
