package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.monitoring.Https;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The secret, the authority and every certificate are replaced under a load whose every effect is checked. */
class RotationTest {
    private static final String AWAY = "matching-1-c";
    private static final String WITHOUT = " --without " + AWAY;

    @Test
    void everythingRotatesUnderLoadWithANodeDownAndNothingOldComesBack(@TempDir Path dir, @TempDir Path oldDir)
            throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--tls");
                TestCluster old = new TestCluster(oldDir);
                Cluster before = local.open()) {
            local.ok("bundle " + AWAY + " --to " + oldDir);
            local.ok("deposit --account 20 --asset 0 --amount 700 --id first");
            Key oldTrader = Keys.parse(local.ok("key trade 19").get(0));
            Path oldAdmin = local.keyFile("admin anna");
            local.run("rotate secret use").failedWith(2, "no new secret");
            try (OpenEndedLoad load = new OpenEndedLoad(local, 2_000)) {
                local.ok("stop " + AWAY);
                rotateAuthority(local, oldDir);
                load.awaitMoreAnswers(500);
                assertThat(old.ok("status")).anyMatch(line -> line.matches("gateway-1 .*TLS.*"));

                assertThat(local.ok("rotate secret add")).isEqualTo(local.ok("rotate secret add"));
                local.run("rotate secret retire --scope all").failedWith(2, "no earlier secret");
                local.run("rotate secret use").failedWith(1, AWAY + " does not answer");
                Path own = dir.resolve("secrets/nodes/gateway-1.access");
                String oldKey = Files.readString(own);
                local.ok("rotate secret use" + WITHOUT);
                // As if the step had died before it came to this file.
                Files.writeString(own, oldKey);
                local.ok("rotate secret use" + WITHOUT);
                local.run("rotate secret retire --scope node" + WITHOUT).failedWith(1, "oms-1-a still uses a key");

                local.ok("start " + AWAY);
                local.ok("await " + AWAY);
                local.ok("restart");
                assertThat(local.ok("rotate secret retire --scope node").get(0))
                        .contains("trade", "admin")
                        .doesNotContain("gateway");
                load.awaitMoreAnswers(2_000);
                load.finishAndCheck();
            }
            local.ok("balances --key-file " + oldAdmin);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            try (TestTrader trader = new TestTrader(before, oldTrader)) {
                local.ok("rotate secret retire --scope admin");
                local.run("balances --key-file " + oldAdmin).failedWith(1, "retired");
                assertThat(trader.buy(1, 1, 1)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);

                String ring = Files.readString(dir.resolve("secrets/rotation.secrets"));
                assertThat(local.ok("rotate secret retire --scope all").get(0)).contains("deleted");
                assertThat(trader.awaitEnd()).isEqualTo(CloseCause.NOT_ALLOWED);
                assertThat(dir.resolve("secrets/rotation.secrets")).isEmptyFile();
                Files.writeString(dir.resolve("secrets/rotation.secrets"), ring);
            }

            // Neither the old file nor a backup from before the retirement brings the secret back.
            local.ok("down");
            local.ok("restore --accept-data-loss --save-missing " + dir + " --from " + dir.resolve("backup"));
            local.ok("up");
            local.run("balances --key-file " + oldAdmin).failedWith(1, "retired");
            assertThatThrownBy(() -> new TestTrader(before, oldTrader).close()).hasMessageContaining("retired");
            new TestTrader(before, Keys.parse(local.ok("key trade 19").get(0))).close();
            assertThat(local.ok("keys"))
                    .anyMatch(row -> row.matches("trade,19,1," + oldTrader.tag() + ",.+Z,retired"))
                    .anyMatch(row -> row.matches("trade,19,1,.*,valid"))
                    .anyMatch(row -> row.matches("gateway,gateway-1,1,.*,valid"))
                    .contains("trade,1,1,,,not_revoked");
        }
    }

    @Test
    void aLedgerThatStartsWithoutOrderManagementServesNoRetiredRecoveryKey(
            @TempDir Path dir, @TempDir Path oldDir, @TempDir Path staleDir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1");
                TestCluster old = new TestCluster(oldDir)) {
            local.ok("bundle oms-1-a --to " + oldDir);
            Path own = dir.resolve("secrets/nodes/ledger-1.access");
            String oldCheck = Files.readAllLines(own).get(1);
            local.ok("rotate secret add");
            local.ok("rotate secret use");
            local.ok("bundle oms-1-a --to " + staleDir);
            local.run("rotate secret retire --scope admin").failedWith(1, "ledger-1 still uses a key");
            local.ok("down");
            local.ok("up");
            local.ok("rotate secret retire --scope all");
            // As 0.5.0 left the file.
            Files.writeString(own, oldCheck + "\n", StandardOpenOption.APPEND);

            local.ok("down");
            local.ok("start ledger-1");

            local.awaitStatus(
                    "the ledger", status -> status.node("ledger-1").role().equals("serving"));
            assertThat(old.awaitStatus("any", status -> true).node("ledger-1").role())
                    .isNotEqualTo("serving");

            // A replica that still has the old secret, and knows of no retirement.
            try (TestCluster stale = new TestCluster(staleDir)) {
                stale.ok("start oms-1-a");
                for (int attempt = 0; attempt < 3; attempt++) {
                    assertThat(old.awaitStatus(
                                            "the replica",
                                            status -> status.node("oms-1-a")
                                                    .role()
                                                    .equals("recovering"))
                                    .node("ledger-1")
                                    .role())
                            .isNotEqualTo("serving");
                }
            }
        }
    }

    private static void rotateAuthority(TestCluster local, Path oldDir) throws IOException {
        Path authority = local.dir().resolve("secrets/authority.pem");
        local.ok("rotate authority add");
        local.ok("rotate authority add");
        assertThat(Tls.certificatesIn(authority)).hasSize(2);
        local.run("rotate authority retire").failedWith(2, "not in use");
        local.ok("rotate authority use" + WITHOUT);
        // As if the step had died between a node's key and its certificate.
        String certificate = "secrets/nodes/" + AWAY + ".pem";
        Files.copy(oldDir.resolve(certificate), local.dir().resolve(certificate), StandardCopyOption.REPLACE_EXISTING);
        local.run("node " + AWAY).failedWith(2, "is not the key of");
        local.ok("rotate authority use" + WITHOUT);
        local.ok("rotate authority retire" + WITHOUT);
        assertThat(Tls.certificatesIn(authority))
                .hasSize(1)
                .doesNotContainAnyElementsOf(Tls.certificatesIn(oldDir.resolve("secrets/authority.pem")));

        // Every port shows the new certificate, and no process has restarted.
        try (Cluster cluster = local.open()) {
            var sockets = Https.trusting(cluster.secrets().certificates()).getSocketFactory();
            for (Address address : cluster.config().node("gateway-1").addresses()) {
                try (SSLSocket socket = (SSLSocket) sockets.createSocket(address.host(), address.port())) {
                    socket.startHandshake();
                }
            }
        }
    }
}
