package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterEdits;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.operations.growth.NewLedgers;
import io.kestrel.operations.recovery.SiteFolders;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue comes back to a site that still has folders, or processes, from before it left. */
class LeftBehindTest {
    @TempDir
    Path dir;

    private final PortBlock ports = PortBlock.reserve();

    @AfterEach
    void freePorts() {
        ports.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppedLedgerIsReadUnlessThereWasAPromotion(boolean promotion) throws IOException {
        try (Cluster first = create()) {
            new SiteFolders(first).prepare(first.config().node("ledger-2"));
            move(promotion, "standby");
            move(false, Sites.FIRST);

            try (Cluster back = first.reopen();
                    var record = new LedgerRecord(back)) {
                assertThat(record.daybooks())
                        .filteredOn(LedgerClient.class::isInstance)
                        .hasSize(promotion ? 1 : 0);
            }
        }
    }

    @Test
    void aProcessOutlivesOneMoveButNotTwo() throws IOException {
        try (Cluster first = create()) {
            List<String> exits = new ArrayList<>();
            var watch = new FileWatch(first, line -> {});
            watch.onOvertaken(exits::add);

            move(false, "standby");
            watch.look();
            assertThat(exits).isEmpty();
            move(false, Sites.FIRST);
            watch.look();
            assertThat(exits).singleElement().asString().contains("moved twice");
        }
    }

    @Test
    void aNewLedgerWantsNoRequestsThatTheOthersHaveDeleted() throws IOException {
        try (Cluster first = create()) {
            Path file = Cluster.fileIn(dir);
            DurableFiles.edit(
                    file, Files.readString(file).replaceAll("name = .ledger-.*\n", "$0request_retention_days = 2\n"));

            try (Cluster edited = first.reopen()) {
                String name =
                        NewLedgers.add(edited, List.of("127.0.0.1"), 0).get(0).name();
                try (Cluster grown = edited.reopen()) {
                    assertThat(grown.config().node(name).requestRetentionDays()).isEqualTo(2);
                }
            }
        }
    }

    @Test
    void aLedgerThatTakesARemovedOnesNameGetsAnotherKey() throws IOException {
        try (Cluster first = create()) {
            Path file = Cluster.fileIn(dir);
            DurableFiles.edit(file, ClusterEdits.withoutNode(Files.readString(file), "ledger-2"));

            try (Cluster smaller = first.reopen()) {
                NodeConfig successor =
                        NewLedgers.add(smaller, List.of("127.0.0.1"), 0).get(0);

                assertThat(successor.name()).isEqualTo("ledger-2");
                assertThat(smaller.secrets()
                                .ownKeys()
                                .keyOf(successor)
                                .orElseThrow()
                                .identity()
                                .serial())
                        .isEqualTo(2);
            }
        }
    }

    private Cluster create() throws IOException {
        return Cluster.create(dir, new Layout().port(ports.first()).gateways(1).standby(true));
    }

    private void move(boolean promotion, String to) throws IOException {
        Path file = Cluster.fileIn(dir);
        DurableFiles.edit(file, ClusterEdits.withMove(Files.readString(file), new Sites.Move(promotion, to)));
    }
}
