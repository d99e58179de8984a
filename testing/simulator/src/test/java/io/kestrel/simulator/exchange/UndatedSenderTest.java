package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.routing.GroupLink;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A matching group that is called as order management of 0.6.0 does, with no date. */
class UndatedSenderTest {
    private static final String STREAM = "orders-1-1";

    private final World world = new World(1);
    private final ClusterConfig config = ExchangeSize.of(3).config("simulated");
    private final List<SimReplica> matching = config.nodes().stream()
            .filter(node -> node.group().equals("matching-1"))
            .map(node -> new SimReplica(world, config, node))
            .toList();

    /** In a dispute, orders expire by the later time. */
    @Test
    void clocksThatAreSetForwardDisputeItsDate() {
        config.members("bus-1").forEach(away -> world.addHost(away.name(), (platform, disk, scratchpad) -> {}));
        config.members("oms-1").stream()
                .skip(1)
                .forEach(away -> world.addHost(away.name(), (platform, disk, scratchpad) -> {}));
        matching.forEach(member -> member.host().start());
        world.addHost("oms-1-a", sender()).start();
        world.runFor(4 * SECONDS);
        assertThat(alarms()).isEmpty();

        matching.forEach(member -> member.host().jumpWallClock(60_000));
        world.runFor(2 * SECONDS);

        assertThat(alarms()).singleElement().asString().contains("s behind", "kestrel set-time");
    }

    private SimHost.Program sender() {
        var epoch = new Epoch(config.id(), 1, 1);
        Block nothing = Block.of(Position.START, 0, new UnsafeBuffer(new byte[0]));
        return (platform, disk, scratchpad) -> {
            GroupLink link =
                    GroupLink.watching(platform, config.members("matching-1"), SimKeys.of(Scope.NODE, "oms-1-a"));
            long[] nextNs = {platform.nanoTime()};
            platform.add(nowNs -> {
                link.poll(nowNs);
                if (nowNs - nextNs[0] >= 0) {
                    nextNs[0] = nowNs + 100 * MILLIS;
                    link.send(new NodeMessage.Append(STREAM, 1, epoch, nothing, 1, 0, false, 0, 0, 0));
                    link.send(new NodeMessage.Fence(STREAM, 1, epoch));
                }
                return false;
            });
        };
    }

    private List<String> alarms() {
        return matching.stream()
                .flatMap(member -> member.status().orElseThrow().alarms().stream())
                .toList();
    }
}
