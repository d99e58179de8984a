package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.NodeClient;
import io.kestrel.client.OmsClient;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway runs from its bundle alone, and the test then tries what that bundle allows. */
class BundleTest {
    private static final Duration CALL = Duration.ofSeconds(20);

    @Test
    void aGatewaysBundleTradesAndCanDoNothingElseUntilItIsRevoked(@TempDir Path dir, @TempDir Path hostDir)
            throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--tls --replicas 1");
                TestCluster host = new TestCluster(hostDir);
                Cluster cluster = local.open()) {
            Files.writeString(dir.resolve("secrets/kafka.properties"), "password=hush");
            local.ok("bundle gateway-1 --to " + hostDir);
            assertHoldsOnlyItsOwn(
                    hostDir,
                    Files.readString(dir.resolve("secrets/cluster.secret")).strip());
            local.run("bundle gateway-1 --to " + dir).failedWith(2, "the cluster's own folder");
            local.ok("stop gateway-1");
            local.ok("stop gateway-2");
            host.ok("start gateway-1");
            local.ok("await gateway-1");
            host.run("node gateway-2").failedWith(2, "is missing");
            host.run("key admin me").failedWith(2, "cluster.secret is missing");

            NodeConfig gateway = cluster.config().node("gateway-1");
            try (Cluster bundled = host.open();
                    Connections own = new Connections(
                            bundled.secrets().ownKeys().keyOf(gateway).orElseThrow(),
                            bundled.secrets().nodeTls(gateway))) {
                try (SteadyTrading trading = new SteadyTrading(local)) {
                    List<String> history = local.ok("history");
                    assertMayChangeNothing(bundled.config(), own);
                    assertMayPublishNothing(bundled, gateway);
                    trading.verify();
                    assertThat(local.ok("history")).isEqualTo(history);
                }
                Key check = Keys.parse(Files.readAllLines(hostDir.resolve("secrets/nodes/gateway-1.access"))
                        .get(1));
                try (Cluster posing = bundled.actingWith(check)) {
                    for (String node : List.of("oms-1-a", "ledger-1")) {
                        assertThatThrownBy(() -> posing.node(node).status(CALL)).hasMessageContaining("wrong key");
                    }
                }

                local.ok("revoke gateway gateway-1 --serial 1");
                for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "ledger-1")) {
                    assertThatThrownBy(
                                    () -> own.node(cluster.config().node(node).member())
                                            .status(CALL))
                            .hasMessageContaining("revoked");
                }
            }
            host.ok("stop gateway-1");
            local.ok("bundle gateway-1 --serial 2 --to " + hostDir);
            local.run("bundle gateway-1 --serial 1 --to " + hostDir).failedWith(2, "serial 1 of gateway-1 is revoked");
            host.ok("start gateway-1");
            local.ok("await gateway-1");
            try (TestTrader trader = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(trader.buy(1, 1, 1)).isEqualTo(Outcome.ACCEPTED);
            }

            // The secret's holder is known with no replica to ask.
            List.of("oms-1-a", "matching-1-a", "bus-1-a").forEach(node -> local.ok("stop " + node));
            try (Cluster again = local.open()) {
                assertThat(again.node("gateway-1").status(CALL).role()).isEqualTo("serving");
                assertThat(again.node("ledger-1").status(CALL).role()).isEqualTo("serving");
            }
        }
    }

    private static void assertHoldsOnlyItsOwn(Path folder, String secret) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            assertThat(all.filter(Files::isRegularFile))
                    .allSatisfy(file -> assertThat(file).content().doesNotContain(secret))
                    .map(file -> folder.relativize(file).toString())
                    .containsExactlyInAnyOrder(
                            "cluster.toml",
                            "secrets/authority.pem",
                            "secrets/nodes/gateway-1.access",
                            "secrets/nodes/gateway-1.pem",
                            "secrets/nodes/gateway-1.key");
        }
    }

    private static void assertMayChangeNothing(ClusterConfig config, Connections own) {
        OmsClient oms = own.oms(config.members("oms-1"));
        Identity trader = new Identity(Scope.TRADE, "1", 1);
        assertThat(oms.venue().state()).isEqualTo(TradingState.OPEN);
        for (OmsChange change : List.of(
                new OmsChange.Transfer("gift", List.of(new OmsChange.Movement(1, 0, 1_000))),
                new OmsChange.Revoke(trader),
                new OmsChange.SetRules(5))) {
            assertThatThrownBy(() -> oms.change(change)).hasMessageContaining("needs an admin key");
        }
        assertThatThrownBy(() -> own.group(config.members("oms-1"))
                        .call(false, OmsCall.CODEC.encode(new OmsCall.SetMemory(1, 1, 1)), CALL))
                .hasMessageContaining("may not send this");
        assertThatThrownBy(() -> own.group(config.members("bus-1"))
                        .call(false, BusCall.CODEC.encode(new BusCall.Commit("trades-1", "ledger-1", 1)), CALL))
                .hasMessageContaining("needs a read or admin key");
        List<LongFunction<NodeMessage.Control>> controls = List.of(
                call -> new NodeMessage.IssueKey(call, trader),
                call -> new NodeMessage.Revoke(call, new Identity(Scope.ADMIN, "operator", 1)),
                call -> new NodeMessage.ChangeMembers(call, List.of()),
                call -> new NodeMessage.ReadSnapshot(call, 0),
                NodeMessage.ForceAdmission::new);
        for (String group : config.replicatedGroups()) {
            NodeClient replica = own.node(config.members(group).get(0));
            controls.forEach(control -> assertThatThrownBy(() -> replica.control(control, CALL))
                    .hasMessageContaining("needs an admin key"));
            assertThatThrownBy(() -> replica.read("trades-1", 0, 1, CALL, block -> {}))
                    .hasMessageContaining("needs a read or admin key");
        }
        assertThatThrownBy(
                        () -> own.node(config.node("ledger-1").member()).query(new UnsafeBuffer(new byte[] {3}), CALL))
                .hasMessageContaining("needs a read or admin key");
    }

    /** A fence, an append or a frame of replication only costs the link. */
    private static void assertMayPublishNothing(Cluster bundled, NodeConfig gateway) throws IOException {
        Key key = bundled.secrets().ownKeys().keyOf(gateway).orElseThrow();
        Epoch epoch = new Epoch(bundled.config().id(), 1, 1_000);
        List<DirectBuffer> frames = List.of(
                NodeMessage.CODEC.encode(new NodeMessage.Fence("results-1", 1, epoch)),
                NodeMessage.CODEC.encode(new NodeMessage.Append(
                        "results-1", 1, epoch, Block.of(Position.START, 1, new UnsafeBuffer(new byte[] {1, 7})))),
                new UnsafeBuffer(new byte[] {1}));
        try (EventLoop loop =
                EventLoop.client("bundle", bundled.secrets().nodeTls(gateway), Throwable::printStackTrace)) {
            for (DirectBuffer frame : frames) {
                CompletableFuture<String> end = new CompletableFuture<>();
                loop.execute(() -> loop.network()
                        .connect(bundled.config().node("bus-1-a").address(), key, new Link.Listener() {
                            @Override
                            public void onOpen(Link link) {
                                link.send(frame);
                            }

                            @Override
                            public void onFrame(Link link, DirectBuffer answer) {
                                end.complete("answered");
                            }

                            @Override
                            public void onClose(Link link, String cause) {
                                end.complete(cause);
                            }
                        }));
                assertThat(end).succeedsWithin(CALL).asString().startsWith("closed by");
            }
        }
    }
}
