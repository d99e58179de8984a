package io.kestrel.ledger;

import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Archiver;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.files.Sealer;
import io.kestrel.ledger.statement.DaybookVolumes;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Moves a running ledger's old days to its archive: their rows, and their volumes of the daybook, which says where days end. */
final class Archiving {
    private static final long REST_NS = 2_000_000_000;

    private final Archiver archiver;
    private final Bookkeeping bookkeeping;
    private final NodeConfig ledger;
    private final NodeConfig.Archive place;
    private long restNs = REST_NS;

    Archiving(Archiver archiver, Bookkeeping bookkeeping, NodeConfig ledger) {
        this.archiver = archiver;
        this.bookkeeping = bookkeeping;
        this.ledger = ledger;
        place = ledger.archive().orElseThrow();
    }

    /** Rests as long as it last worked, or longer, and then moves a few files. Returns what an operator must see to, or nothing. */
    String step(List<String> streams, List<NodeConfig> otherHolders) {
        LockSupport.parkNanos(restNs);
        long startNs = System.nanoTime();
        LocalDate firstKept = LocalDate.now(ZoneOffset.UTC).minusDays(place.afterDays());
        boolean moved = false;
        try {
            archiver.archive().relist();
            Sealer.makeFolder(archiver.archive().folder());
            SharedArchives.requireSeparate(ledger, otherHolders);
            for (String stream : streams) {
                Optional<DaybookVolumes> shelf = bookkeeping.shelf(Streams.source(stream));
                if (shelf.isPresent()) {
                    moved |= archiver.step(stream, shelf.get().daysBefore(firstKept, stream));
                    moved |= shelf.get().archiveOne(firstKept);
                }
            }
            return "";
        } catch (IOException | SQLException e) {
            return "old days cannot be moved to " + place.dir() + ": " + Database.explain(e);
        } finally {
            long tookNs = System.nanoTime() - startNs;
            restNs = moved ? tookNs : Math.max(REST_NS, Bookkeeping.REST_FACTOR * tookNs);
        }
    }
}
