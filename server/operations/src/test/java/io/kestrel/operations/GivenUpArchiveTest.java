package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.ClusterEdits;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.StoredRecord;
import io.kestrel.ledger.database.Archiver;
import io.kestrel.ledger.database.Backfill;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Piece;
import io.kestrel.operations.recovery.SiteFolders;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ledger has moved a day to its archive, and then the venue leaves its site. */
class GivenUpArchiveTest {
    private static final String TRADES = Streams.trades(1);
    private static final int COUNT = 4096;

    @TempDir
    Path dir;

    private Path archive;
    private NodeConfig ledger;

    @BeforeEach
    void archiveADay() throws IOException, SQLException {
        try (PortBlock ports = PortBlock.reserve()) {
            Cluster.create(dir, new Layout().port(ports.first()).gateways(1).standby(true))
                    .close();
        }
        archive = Files.createDirectory(dir.resolve("old"));
        Path file = Cluster.fileIn(dir);
        Files.writeString(file, Files.readString(file).replaceFirst("name = .ledger-1.\n", "$0archive_dir = 'old'\n"));
        try (Cluster cluster = Cluster.open(file)) {
            String id = cluster.config().id();
            ledger = cluster.config().node("ledger-1");
            new SiteFolders(cluster).prepare(ledger);
            try (var backfill = new Backfill(ledger, id, TRADES);
                    var tables = new Tables(Database.of(ledger), id)) {
                backfill.post(trades());
                var days = new TreeMap<>(Map.of((long) COUNT, LocalDate.EPOCH));
                assertThat(new Archiver(tables, tables.database().archive(), id).step(TRADES, days))
                        .isTrue();
            }
        }
    }

    @Test
    void aSwitchoverKeepsIt() throws IOException {
        move(false);

        assertThat(readAfterAStart()).isInstanceOf(Piece.Held.class);
    }

    @Test
    void aPromotionSetsItAside() throws IOException {
        move(true);

        assertThat(readAfterAStart()).isEqualTo(new Piece.End(0, ""));
        assertThat(archive.resolve("ledger-1.before-move-1").resolve(TRADES)).isNotEmptyDirectory();
    }

    @Test
    void alsoOnAHostThatHasKeptOnlyItsDataDisks() throws IOException {
        move(true);
        Files.delete(dir.resolve("generations/ledger-1.moves"));

        assertThat(readAfterAStart()).isEqualTo(new Piece.End(0, ""));
    }

    @Test
    void storageThatIsMountedLateDoesNotBringItBack() throws IOException {
        move(true);
        Path away = Files.move(archive, dir.resolve("unmounted"));

        assertThatThrownBy(this::readAfterAStart).hasMessageContaining("archive_dir is not a folder");
        Files.move(away, archive);
        assertThat(readAfterAStart()).isEqualTo(new Piece.End(0, ""));
    }

    private void move(boolean promotion) throws IOException {
        Path file = Cluster.fileIn(dir);
        DurableFiles.edit(file, ClusterEdits.withMove(Files.readString(file), new Sites.Move(promotion, "standby")));
    }

    private Piece readAfterAStart() throws IOException {
        try (Cluster cluster = Cluster.open(Cluster.fileIn(dir))) {
            new SiteFolders(cluster).prepare(ledger);
            try (var record = new StoredRecord(ledger, cluster.config().id())) {
                return record.read(TRADES, 0);
            }
        }
    }

    private static Block trades() {
        var out = new Writer();
        for (int i = 0; i < COUNT; i++) {
            new Trade().write(out.beginMessage());
            out.endMessage();
        }
        return Block.of(Position.START, COUNT, out.view());
    }
}
