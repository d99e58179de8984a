package io.kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Caller;
import io.kestrel.client.RevokedKeys;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.node.Node;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.simulator.exchange.Shape;
import io.kestrel.simulator.world.Host;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What other processes learn from the first order-management group when they start. */
class FirstGroupTest {
    private static final String STREAM = "trades-1";
    private static final Key ADMIN = new Key(new Identity(Scope.ADMIN, "operator", 0), "");
    private static final ClusterConfig CONFIG = ClusterConfig.of(
            "site",
            1,
            1,
            Shape.of(3).tuning(),
            Stream.of("oms-1-a", "oms-2-a", "matching-1-a", "bus-1-a", "bus-1-b", "bus-1-c")
                    .map(name -> new NodeConfig(
                            name, name.substring(0, name.length() - 2), new Address(name, 1), Path.of(name)))
                    .toList());

    @Test
    void aRetirementInALostTailStandsThoughTheCopyComesBeforeTheLogIsApplied() throws IOException {
        for (long seed = 1; seed <= 4; seed++) {
            Nodes nodes = new Nodes(seed);
            nodes.world.runFor(5 * World.SECONDS);

            // Nothing follows the registration in the log, so no member knows at its start that it was committed.
            assertThat(consumersAfterLosingARetirement(nodes, 0))
                    .as("seed " + seed)
                    .doesNotContain("risk");
        }
    }

    /** With some seeds the bus's leader first asks just before order management starts its rules. */
    @Test
    void aRetirementInALostTailStandsThoughTheRulesThatCopyItHaveOnlyJustStarted() throws IOException {
        for (long seed = 1; seed <= 8; seed++) {
            assertThat(consumersAfterLosingARetirement(new Nodes(seed), World.SECONDS))
                    .as("seed " + seed)
                    .doesNotContain("risk");
        }
    }

    private static List<String> consumersAfterLosingARetirement(Nodes nodes, long keptNs) {
        for (String stream : CONFIG.publishedStreams()) {
            nodes.consumersAfter(new BusCall.Retire(stream, BusHolds.SETUP));
        }
        assertThat(nodes.consumersAfter(new BusCall.Register(STREAM, "risk"))).contains("risk");
        nodes.world.runFor(keptNs);
        List<Host> bus = nodes.hosts("bus");
        List<SimDisk.Backup> disks =
                bus.stream().map(host -> host.disk().backup()).toList();
        assertThat(nodes.consumersAfter(new BusCall.Retire(STREAM, "risk"))).doesNotContain("risk");

        bus.forEach(Host::cutPower);
        bus.forEach(host -> host.disk().restore(disks.get(bus.indexOf(host)), "without the retirement"));
        bus.forEach(Host::start);
        nodes.world.runFor(3 * World.SECONDS);
        return nodes.consumersAfter(new BusCall.Describe(STREAM));
    }

    @Test
    void aLedgerThatStartsWhileTheFirstGroupIsDownKnowsTheRevocationsOnceThatIsBack() throws IOException {
        Nodes nodes = new Nodes(1);
        nodes.hosts("oms-1").forEach(Host::crash);
        Platform ledger = requireNonNull(nodes.client);
        RevokedKeys revoked = new RevokedKeys(ledger, CONFIG.members("oms-1"), keyOf("ledger-1"));
        RevokedKeys second = new RevokedKeys(ledger, CONFIG.members("oms-2"), keyOf("ledger-1"), revoked);
        ledger.add(revoked::poll);
        ledger.add(second::poll);
        nodes.world.runFor(5 * World.SECONDS);

        assertThat(second.isKnown()).isTrue();
        KnownBug.expectFailure("L15", () -> assertThat(revoked.isCurrent()).isTrue());

        nodes.hosts("oms-1").forEach(Host::start);
        assertThat(nodes.world.runUntil(revoked::isCurrent, 20 * World.SECONDS)).isTrue();
    }

    private static Key keyOf(String node) {
        return new Key(new Identity(Scope.NODE, node, 0), "");
    }

    private static final class Nodes {
        final World world;

        @Nullable
        Platform client;

        private @Nullable Caller bus;

        Nodes(long seed) throws IOException {
            world = new World(seed);
            for (NodeConfig node : CONFIG.nodes()) {
                String name = node.name();
                Host host = world.addHost(
                        name,
                        (platform, disk, pad) -> new Node(platform, CONFIG, name, keyOf(name), disk, pad)
                                .withStateBytes(1 << 28)
                                .awaitingSetup());
                Node.format(CONFIG, name, host.disk().root(), host.scratchpad());
            }
            world.addHost("client", (platform, disk, pad) -> {
                Caller caller = new Caller(platform, CONFIG.members("bus-1"), ADMIN);
                client = platform;
                bus = caller;
                platform.add(nowNs -> {
                    caller.poll(nowNs);
                    return false;
                });
            });
            world.hosts().forEach(Host::start);
            world.runFor(3 * World.SECONDS);
        }

        List<Host> hosts(String prefix) {
            return world.hosts().stream()
                    .filter(host -> host.name().startsWith(prefix))
                    .toList();
        }

        List<String> consumersAfter(BusCall call) {
            List<BusCall.Cursors> answers = new ArrayList<>();
            requireNonNull(bus).call(call instanceof BusCall.Describe, BusCall.CODEC.encode(call), new Caller.Answer() {
                @Override
                public void onReply(DirectBuffer body) {
                    answers.add(BusCall.Cursors.CODEC.decode(body));
                }

                @Override
                public void onRejected(String cause) {
                    throw new AssertionError(cause);
                }
            });
            assertThat(world.runUntil(() -> !answers.isEmpty(), 20 * World.SECONDS))
                    .as("%s", call)
                    .isTrue();
            assertThat(answers.get(0).error()).isEmpty();
            return answers.get(0).consumers().stream()
                    .map(BusCall.Cursor::consumer)
                    .toList();
        }
    }
}
