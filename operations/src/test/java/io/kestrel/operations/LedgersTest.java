package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.Ledgers;
import io.kestrel.protocol.BusCall;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which ledgers a cluster's file calls for. */
class LedgersTest {
    private static final Path HOME = Path.of("/srv/kestrel");
    private static final Path FILE = Cluster.fileIn(HOME);

    @Test
    void aGroupThatIsPlacedOnOneLedgerIsStillPostedByOneForEachReplica() {
        String five = ClusterFile.write(new Layout().replicas(5).toConfig(HOME), HOME);
        String three = ClusterEdits.withoutNode(ClusterEdits.withoutNode(five, "oms-1-d"), "oms-1-e");
        ClusterConfig config =
                ClusterFile.parse(three + "\n[[stream]]\nname = 'trades-1'\nledger = 'ledger-4'\n", FILE);

        assertThat(Ledgers.posting(config, "changes-1"))
                .extracting(NodeConfig::name)
                .containsExactly("ledger-4", "ledger-5", "ledger-1");
    }

    @Test
    void ledgersThatShareADatabaseCountAsOne() {
        String own = ClusterFile.write(new Layout().toConfig(HOME), HOME);
        String shared = own.replace("group = \"ledger\"", "group = \"ledger\"\njdbc_url = 'jdbc:postgresql://db/x'");

        assertThat(Ledgers.lacking(ClusterFile.parse(own, FILE))).isZero();
        assertThat(Ledgers.lacking(ClusterFile.parse(shared, FILE))).isEqualTo(2);
        assertThat(Ledgers.lacking(new Layout().replicas(1).toConfig(HOME))).isZero();
    }

    @Test
    void fiveLedgersOnTwoDatabasesLackEnoughToMakeAMajority() {
        String file = ClusterFile.write(new Layout().replicas(5).toConfig(HOME), HOME);
        for (int ledger = 1; ledger <= 5; ledger++) {
            String name = "name = \"ledger-" + ledger + "\"";
            file = file.replace(name, name + "\njdbc_url = 'jdbc:postgresql://db" + ledger % 2 + "/x" + ledger + "'");
        }

        assertThat(Ledgers.lacking(ClusterFile.parse(file, FILE))).isEqualTo(2);
    }

    @Test
    void everyLedgersCursorIsReserved() {
        assertThat(Stream.of("ledger-2", "ledger", "books").map(Ledgers::cursorOf))
                .allMatch(BusCall::isReserved)
                .allMatch(Ledgers::isCursor);
    }
}
