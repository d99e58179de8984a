package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.growth.Growth;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.NodeMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedGroupsKeysTest {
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

                local.ok(
                        "add-instrument --instrument 9 --symbol EARLY --base 1 --quote 2 --tick 1 --lot 1 --matching-group 2");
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

    private static void askForAKey(Cluster cluster, String admin) throws IOException {
        try (Connections own = new Connections(cluster.key(new Identity(Scope.ADMIN, admin, 1)), Tls.NONE)) {
            own.node(cluster.config().node("matching-2-a").member())
                    .control(
                            call -> new NodeMessage.IssueKey(call, new Identity(Scope.TRADE, "1", 7)),
                            TestCluster.PATIENCE);
        }
    }
}
