package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.oms.OmsMachine;
import io.kestrel.replication.BrokenStateError;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.buffer.Buffers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrokenStateTest {
    /** Links and queries catch only exceptions, which they blame on the caller. */
    @Test
    void aCheckThatFailsWhileACallerLooksAtTheMachineIsNoException() {
        World world = new World(1);
        List<MachineAdapter> made = new ArrayList<>();
        world.addHost(
                        "a",
                        (platform, disk, pad) -> made.add(new MachineAdapter(
                                platform.computeWorker("apply"),
                                new Buffers(platform, disk, "oms-1", 1 << 10, 1 << 10),
                                outboxes -> new OmsMachine(1, outboxes),
                                applied -> {})))
                .start();
        MachineAdapter adapter = made.get(0);
        adapter.beginStretch(true);
        adapter.stage();
        adapter.machine().dropOldestMark();

        adapter.deliverStaged();

        assertThatThrownBy(adapter::machine).isInstanceOf(BrokenStateError.class);
    }
}
