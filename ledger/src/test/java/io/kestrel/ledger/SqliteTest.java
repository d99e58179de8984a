package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SqliteTest extends PostingContract {
    @Override
    String url() {
        return "jdbc:sqlite:" + folder.resolve("ledger.db");
    }

    @Test
    void aLedgerPostsEveryGroupsTradesAndAnswersForThem() throws Exception {
        var keys = new Keys(Keys.newClusterSecret());
        var ledger = new NodeConfig(
                "ledger-a",
                "ledger",
                new Address("127.0.0.1", PostgresTest.freePort()),
                folder.resolve("odd? name#%41"));
        var config = ClusterConfig.of(
                CLUSTER,
                0,
                0,
                Tuning.DEFAULT,
                List.of(
                        ledger,
                        new NodeConfig("oms-1-a", "oms-1", ledger.address(), folder),
                        new NodeConfig("oms-2-a", "oms-2", ledger.address(), folder)));
        Duration timeout = Duration.ofSeconds(30);
        Position end = GeneratedBus.positionOf(5_000);

        try (EventLoop loop = EventLoop.server("ledger-a", keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
                var operator = new Connections(keys.issue(new Identity(Scope.READ, "reader", 1)), Tls.NONE);
                var trader = new Connections(keys.issue(new Identity(Scope.TRADE, "1", 1)), Tls.NONE)) {
            loop.call(() -> new Ledger(loop, config, "ledger-a", new GeneratedBus(5_000, 0, id -> {}), key -> false));
            NodeClient node = operator.node(ledger.member());
            while (!node.status(timeout).inputs().stream()
                    .allMatch(input -> input.tail().equals(end))) {
                Thread.sleep(10);
            }

            assertThat(node.status(timeout).role()).isEqualTo("serving");
            assertThat(node.status(timeout).inputs())
                    .extracting(NodeStatus.Input::name)
                    .containsExactly("trades-1", "trades-2");
            assertThat(Audit.of(node, 2, timeout)).isEqualTo(new Audit("trades-2", end, ""));
            assertThat(ledger.dataDir().resolve("ledger.db")).exists();
            assertThatThrownBy(() -> Audit.of(node, 3, timeout)).hasMessageContaining("does not post trades-3");
            assertThatThrownBy(() -> trader.node(ledger.member()).status(timeout))
                    .isInstanceOf(KestrelException.class);
        }
    }

    @Test
    void anUnknownKindOfDatabaseIsRefusedWithoutShowingItsPassword() {
        assertThatThrownBy(() -> Database.at("jdbc:other://host/db?password=secret"))
                .hasMessageContaining("must start with")
                .hasMessageNotContaining("secret");
    }
}
