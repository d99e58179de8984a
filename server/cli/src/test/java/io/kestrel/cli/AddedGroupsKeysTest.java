package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.growth.Growth;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedGroupsKeysTest {
    private static final String LISTING =
            "add-instrument --instrument 9 --symbol EARLY --base 1 --quote 2 --tick 1 --lot 1 --matching-group 2";

    @Test
    void aGroupThatIsNotSetUpIssuesNoKeyToARevokedAdmin(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1")) {
            local.ok("revoke admin gone --serial 1");
            try (Cluster cluster = local.open()) {
                Growth.describe(cluster, "matching", List.of(), 0, 0);
            }
            local.ok("format matching-2-a");
            local.ok("start matching-2-a");
            local.leaderOf("matching-2");

            try (Cluster grown = local.open()) {
                askForAKey(grown, "staying");
                assertThatThrownBy(() -> askForAKey(grown, "gone"))
                        .isInstanceOf(KestrelException.class)
                        .hasMessageContaining("key is revoked");

                local.ok(LISTING);
                assertThat(Await.until(
                                TestCluster.PATIENCE,
                                () -> !grown.node("matching-2-a")
                                        .status(TestCluster.PATIENCE)
                                        .inputs()
                                        .isEmpty()))
                        .isTrue();
                for (int attempt = 0; attempt < 10; attempt++) {
                    assertThatThrownBy(() -> askForAKey(grown, "gone")).hasMessageContaining("key is revoked");
                }
            }
        }
    }

    @Test
    void norIfItsFirstOrderComesWhileTheFirstGroupIsAway(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --oms-groups 2")) {
            local.ok("revoke admin gone --serial 1");
            local.ok("deposit --account 2 --asset 2 --amount 100 --id funds");
            try (Cluster cluster = local.open()) {
                Growth.describe(cluster, "matching", List.of(), 0, 0);
            }
            local.ok("stop oms-2-a");
            local.ok("start oms-2-a");
            local.ok(LISTING);

            try (Cluster grown = local.open();
                    Trader trader = Trader.connect(
                            grown.config().gatewayAddresses(),
                            grown.tradeKey(2),
                            Tls.NONE,
                            TraderOptions.DEFAULT.withoutDeadline(),
                            new TraderListener() {})) {
                var order = trader.buy(9, 5, 1, TimeInForce.IOC);
                local.ok("stop oms-1-a");
                local.ok("format matching-2-a");
                local.ok("start matching-2-a");
                Await.until(Duration.ofSeconds(5), order::isDone);
                local.ok("start oms-1-a");

                assertThat(order).succeedsWithin(TestCluster.PATIENCE).matches(Trader.Answer::isAccepted);
                assertThatThrownBy(() -> askForAKey(grown, "gone")).hasMessageContaining("key is revoked");
            }
        }
    }

    private static void askForAKey(Cluster cluster, String admin) throws IOException {
        try (Connections own = new Connections(cluster.key(new Identity(Scope.ADMIN, admin, 1)), Tls.NONE)) {
            own.node(cluster.config().node("matching-2-a").member())
                    .control(
                            call -> new NodeMessage.IssueKey(call, new Identity(Scope.TRADE, "1", 7)),
                            TestCluster.PATIENCE);
        }
    }
}
