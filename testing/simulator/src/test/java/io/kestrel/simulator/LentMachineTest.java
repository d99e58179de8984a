package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Address;
import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.Image;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.StateMachine;
import io.kestrel.replication.WritePace;
import io.kestrel.replication.raft.Replica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A replica's loop leaves its machine alone while the second thread has it. */
class LentMachineTest {
    private static final List<Member> ALONE = List.of(new Member("a", new Address("a", 1)));
    private static final ReplicaSettings SETTINGS =
            new ReplicaSettings("site", "group", "a", ALONE, 100 * World.MILLIS, 8 << 10, 1 << 20, Map.of());
    private static final Key KEY = new Key(new Identity(Scope.NODE, "a", 0), "");

    private final World world = new World(1);
    private final List<String> events = new ArrayList<>();

    @Test
    void aSnapshotThatIsAskedForMeanwhileWaitsForTheDelivery() {
        SimHost host = world.addHost("a", (platform, disk, pad) -> {
            Replica.format(SETTINGS, disk, pad);
            Recorder machine = new Recorder(platform.computeWorker("apply"), events);
            Replica replica = new Replica(platform, SETTINGS, KEY, disk, pad, machine);
            platform.add(nowNs -> cycle(replica, nowNs));
        });
        // A slow processor lends its machine for every command.
        host.setStepNs(1);

        host.start();
        world.runFor(3 * World.SECONDS);

        assertThat(events).containsExactly("proposed", "asked", "applied", "delivered", "imaged");
    }

    private boolean cycle(Replica replica, long nowNs) {
        replica.receive(nowNs);
        if (replica.isLeading() && events.isEmpty()) {
            events.add("proposed");
            replica.propose(new UnsafeBuffer(new byte[8]));
        }
        replica.forward(nowNs);
        boolean more = replica.apply(nowNs);
        if (!replica.isMachineAtRest() && !events.contains("asked")) {
            events.add("asked");
            assertThat(replica.control(new NodeMessage.TakeSnapshot(1))).isEmpty();
            more |= replica.apply(nowNs);
        }
        return replica.send(nowNs) || more;
    }

    private record Recorder(ComputeWorker worker, List<String> events) implements StateMachine {
        @Override
        public void apply(long index, long timeMs, DirectBuffer command) {
            events.add("applied");
        }

        @Override
        public void deliver() {
            events.add("delivered");
        }

        @Override
        public DirectBuffer answerAgain(DirectBuffer query, int extent) {
            return query;
        }

        @Override
        public long digest() {
            return 1;
        }

        @Override
        public Image image() {
            events.add("imaged");
            return Image.of(new UnsafeBuffer(new byte[8]));
        }

        @Override
        public void makeDurable(WritePace pace, Runnable done) {
            done.run();
        }

        @Override
        public void restore(InputStream image) {
            events.add("restored");
        }

        @Override
        public void reset() {
            events.add("reset");
        }
    }
}
